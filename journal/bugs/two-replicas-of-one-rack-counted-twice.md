# Two paths counted two replicas of one rack as two

- **Found by:** A review by a model.
- **Symptom:** By the code. A replica that garbage collection assigned again counted as a rack of its own until the next planning pass, so its rack alone could acknowledge writes. And a change of the settings succeeded once two replicas of one rack had stored it.
- **Cause:** The first path changed the assignments without the record's racks, and the second counted nodes.
- **Fix:** Both use the record's racks.
- **Test:** `replica_that_is_assigned_again_counts_for_its_rack`, `confirmations_of_one_rack_count_once`.
- **Cost:** None.
