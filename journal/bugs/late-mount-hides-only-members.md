# A late mount hides the only current replicas

**Found by** a model that tested the core.

**Symptom.** Two nodes start on unmounted data directories, are resynced, and acknowledge writes without the third node. The operator follows the runbook's
"Unmounted disk" on both before the third is in sync. The volume is then unavailable, and status says "Mount the former disk". No wrong data is served.

**Cause.** The writes exist only below the mount points. Unmounting recovers them, but neither `list_unavailable_options` nor that section said so, and the section had no precondition.

**Fix.** That section requires one node at a time. It and the status text state that the former disk can be the directory below the mount point, and how to return to it.

**Test.** `status_suggests_unmounting_if_all_members_have_changed_disks`.

**Cost.** None. The volume still refuses I/O until the unmount, since the mounted disks lack acknowledged writes.
