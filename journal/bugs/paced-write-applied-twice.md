# A takeover repeated a paced write over a later acknowledged one

**Found by:** a tester (a model).

**Symptom:** Without any fault, a block returned to an earlier write after a later one was acknowledged. It needed a paced bulk write, an overlapping small write, and a change of the attachments.

**Cause:** A small write could pass the waiting parts of a paced request if it overlapped none of those. It was then answered while that request, whose sequenced part it had replaced, was not. The next owner repeats every unanswered request whole.

**Fix:** A write passes only requests that it does not overlap in any part.

**Test:** `write_passes_a_partly_sequenced_paced_one_only_if_they_do_not_overlap`.

**Cost:** Such an overlapping write waits for the rest of the paced one.
