# A finished resync leaked permits of the scheduler

- **Found by** a model that reviewed the design.
- **Symptom.** Only the simulator has shown it. Leaked permits count as I/O in flight until a restart, and enough of them stop a node's resyncs under load.
- **Cause.** If the stream overwrote a region's unproven blocks during their comparison, the resync ended without the reply, and dropped its permit.
- **Fix.** The last phase waits for running comparisons. The end of a resync asserts that none is left.
- **Test.** `lost_block_scenarios::resync_waits_for_the_proof_of_a_region_that_the_stream_has_overwritten`.
- **Cost.** One round trip in that case.
