# A late mount hides the only current replicas

**Found by** a model that tested the core.

**Symptom.** Two nodes start on unmounted data directories, are resynced, and acknowledge writes without the third node. The operator follows the runbook's
"Unmounted disk" on both before the third is in sync. The volume is then unavailable, and status says "Mount the former disk". No wrong data is served.

**Cause.** The writes exist only below the mount points. Unmounting recovers them, but neither `list_unavailable_options` nor that section says so, and the section has no precondition.

**Open.** Suggested fix: require one node at a time, with its volumes healthy. State in both texts that the former disk can be the directory below the mount point.

**Test.** `status_suggests_unmounting_if_all_members_have_changed_disks`, an expected failure that covers only the status text.
