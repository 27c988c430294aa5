# A deep chain of clones overflowed the stack

- **Found by:** A tester (a model).
- **Symptom:** One read through about 135 clones that were not flat aborted the gateway. `volume flatten` then aborted each controller.
- **Cause:** The reader of each ancestor called that of the next, so a poll recursed through the whole chain. Nothing bounded its depth.
- **Fix:** A reader keeps its ancestors in a list and walks it in a loop, with one buffer. No ancestor refers to another, so dropping them does not recurse either. A new chain ends at 64 clones.
- **Test:** `new_chain_has_a_bounded_depth_and_an_existing_deeper_one_reads_and_flattens`, with 192 clones.
- **Cost:** The 65th clone of a chain needs a `volume flatten` first.
