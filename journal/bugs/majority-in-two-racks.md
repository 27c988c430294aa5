# `majority` stayed active in two racks

- **Found by:** A model that tested operations.
- **Symptom:** After a node restarted in the rack of another replica, those two acknowledged writes alone.
- **Cause:** `has_shared_rack` was computed only when the planner changed the assignments.
- **Fix:** Each pass of the planner compares it with the present racks.
- **Test:** `majority_ends_when_a_node_moves_into_the_rack_of_another_replica`.
- **Cost:** The change takes effect with the elected controller's next pass.
