# A partial write failed on a block that a member could read

**Found by** the simulator, in seed 90285162 at 84cf177, once a lost block needed faults on all members at one time.

**Symptom.** A write of three sectors got an I/O error, "no valid copy", although the only member had restarted and could read the block.

**Cause.** The owner reads the rest of a partly written block. That member had answered with a read error, and stayed excluded while the read waited for
the others. A client's read asks every member again before it fails, but this read did not.

**Fix.** It makes the same last pass.

**Test.** `partial_write_reads_a_member_again_whose_read_errors_have_ended`.

**Cost.** One more read on each member before a partial write to a lost block fails.
