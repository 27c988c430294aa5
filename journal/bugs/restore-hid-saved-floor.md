# A saved floor did not show a restore of etcd

- **Found by:** A model that reviewed the saved floors.
- **Symptom:** etcd was restored without a report, and [no witness counter showed it](restore-hidden-by-absent-node.md). Old data was served, even by the gateway that had acknowledged the later writes.
- **Cause:** A floor whose generation was not in the head's ancestry counted as obsolete, and a release deleted the floor.
- **Fix:** A floor also has its generation's number and epoch, and the last promotion's epoch. If its generation is missing and no other promotion has followed, it applies to the last generation that can be its ancestor.
  A gateway keeps it after a release, and compares it with the record at its start and in each term of etcd.
- **Failed attempt:** Every erased generation counted as a loss. Seed 72 of `space` then refused a volume that had lost no write. Writes also survive if the members had only prepared that generation.
- **Tests:** `saved_floor_shows_a_restore_that_hides_the_only_node_with_its_generation`, and `floor_of_a_released_volume_shows_a_restore_of_etcd_and_of_every_node` on real processes.
  The tests in `metadata_restore` that kill all daemons now delete the floors, so that they still depend on the nodes' evidence.
- **Cost:** A gateway keeps 256 bytes for each existing volume that it has served, and reads those records when it starts. A deliberate restore of etcd and of all nodes needs a promotion of each volume that was written since.
- **Not fixed:** Another gateway serves the old data until that floor is added, unless the restored record [waits for its gateway](proof-ignored-absent-gateway.md). While that gateway is down, the running processes equal a cluster after a power loss.
- **Regression:** [A floor that a rebuild had given up returned](given-up-floor-returned.md).
