# The resync of a `majority` volume waited without a reason in status

- **Found by:** The simulator (952000326 `space --snapshots` at 5bf58777, and six more of that kind).
- **Symptom:** A volume with `majority` and `min_write_replicas` 1 stayed degraded. Its wiped member had finished its copy and remained `resyncing`, and status gave no reason.
- **Cause:** etcd had restarted. The member's former disk could have been promoted and acknowledged writes by itself before a restore, so the confirmation rightly waits for it, and no generation is committed. The other two kept serving, and status explained waits only for unavailable volumes.
- **Fix:** The status of a degraded volume names such a disk, and the command that gives it up. The modelled operator follows that advice only if the disks suffice for `min_write_replicas`.
- **Test:** `degraded_majority_names_the_former_disk_that_its_confirmation_needs`.
- **Cost:** None. The wait remains.
