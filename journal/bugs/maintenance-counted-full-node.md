# A rack was called safe to stop although a substitute was full

- **Found by** a model that tested the operator's tools.
- **Symptom.** With one node 97% full, `node maintenance start` approved the stop of another rack, and the guest got ENOSPC.
- **Cause.** A replica on a full node is in sync, and so counted towards `min_write_replicas`, although it takes no write that needs new blocks.
- **Fix.** Such a replica still counts as a copy, but not as a writer.
- **Test.** `maintenance::tests::replica_on_a_full_node_cannot_take_the_writes_of_a_stopped_one`.
- **Cost.** A rolling restart waits until the full node has space, or its replicas have moved.
