# A resync's write p99 exceeded 10 ms because its sources did not pace it

- **Found by:** A model that compared `scripts/demo` with 6563faf.
- **Symptom:** The p99 during the resync missed the promised 10 ms in most runs, and some had about ten additional ejections. One stall of a node ejects it from all its busy volumes.
- **Cause:** Since the [single pacer](../one-pacer.md), a source applied no rate to the resync of a volume with recent writes.
- **Fix:** A source paces again, unless the target is within 20% of its minimum rate. That alone brought back the bug that the single pacer had fixed: requests that waited at a slow source
  held the target's permits, and the test below reached 74% of the minimum. So such a target may have three times as much in flight.
- **Test:** `slow_source_limits_a_resync_to_no_less_than_its_minimum_rate` fails without either part.
- **Cost:** A resync can be slower. `scripts/demo` ran alternately on an idle machine with 32 cores. The second row has only the first part of the fix.

| | resync write p99, ms | ejections | time to full redundancy, s |
| --- | --- | --- | --- |
| before | 12.9, 9.5, 11.5, 12.5, 10.1 | 24, 24, 24, 34, 24 | 3.5, 3.0, 2.9, 3.2, 3.8 |
| with the change | 7.2, 6.5, 10.9, 6.3, 10.5 | 24 in each | 3.3, 3.5, 4.3, 3.1, 4.4 |
