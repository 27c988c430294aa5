# A restored registration stalled guests

- **Found by** a model that tested the operator's tools.
- **Symptom.** The daemons had restarted since the snapshot of etcd. A rebuild right after the restore stalled a guest for 6 s.
- **Cause.** The snapshot held their predecessors' registrations. A process that had once registered never replaced another, so it waited for the restored lease to expire.
- **Fix.** It replaces a holder of its own lock unless it was registered under its present lease. That exception keeps two clones of a running machine from replacing each other in turn.
  After a reboot the lock differs and proves nothing, so a process also replaces an entry whose revision is below that of its own last write.
  Each replacement raises the revision, so two processes cannot replace each other in turn. A process that starts after the restore waits for the lease, as after any reboot.
- **Tests.** `etcd_usage::daemon_replaces_the_restored_registration_*`.
- **Cost.** None.
