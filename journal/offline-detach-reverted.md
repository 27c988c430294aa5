# A loss of etcd reverts a detach that reached no replica

- **Found by:** A model that fixed the detach of a stopped gateway's guest.
- **Symptom:** With the gateway and all nodes stopped, `volume detach` exits with 0. After a loss of etcd and a rebuild, the guest writes again.
- **Cause:** The detach is only in etcd. The replicas show no later owner, so the gateway restores its saved client.
- **Fix:** None; the bug is open.
- **Test:** `rebuild_does_not_revert_a_detach_that_reached_no_replica` is expected to fail. It accepts a refused detach or a fenced guest.
