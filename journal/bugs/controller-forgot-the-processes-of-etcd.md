# An election counted as a restart of etcd unless a controller ran throughout

- **Found by:** A review by a model.
- **Symptom:** No connection outlasted an election, and the controller restarted meanwhile. Status said "all of etcd has restarted", and volumes with a dead node waited.
- **Cause:** A controller kept the start times of etcd's processes only in memory.
- **Fix:** It stores each member's last process and first term in its `state_dir`. A lost or old file only makes the election count as a restart.
- **Rejected:** A key in etcd, which every controller could use. It needs a format, and so would not help before the finalization.
- **Test:** `election_that_no_controller_and_no_connection_outlasts_is_no_etcd_restart`, which also restarts two members.
- **Cost:** One small file for each member, written once for each of its processes. Until a controller that has seen those processes runs, the election still counts as a restart.
