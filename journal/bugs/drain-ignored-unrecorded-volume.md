# A drain ignored a volume without a record

- **Found by:** A tester (a model).
- **Symptom:** Between two rebuilds, `node drain --wait` and `node maintenance start` approved the nodes of a running guest, and the preview of `node remove` named no risk.
- **Cause:** All three read only the records.
- **Fix:** They also ask the running target nodes for replicas that have a history, and neither a record nor a tombstone.
- **Test:** `nodes_of_a_volume_without_a_record_are_neither_drained_nor_stopped`.
- **Cost:** One query of each target node for each such request.
