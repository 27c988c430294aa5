# A rebuilt record lacked the racks of its nodes

- **Found by** a review by a model.
- **Symptom.** After `cluster rebuild`, the record of a volume with two replicas in one rack had no `racks` until the planner's next pass. An owner of that version counts each node as a rack, so it could acknowledge writes in one rack only. The test shows the record; no run has shown such a write.
- **Cause.** A rebuild derives the assignments from the replicas, which know no racks. Only the planner stored those.
- **Fix.** The rebuild sets them in the same write, with the planner's function.
- **Test.** `moves::rebuilt_record_has_the_racks_of_nodes_that_share_one`.
- **Cost.** None.
