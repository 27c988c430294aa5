# A rebuild fenced the guests of a node that failed together with etcd

- **Found by:** A model that tested the recovery.
- **Symptom:** Their connections closed, and their sockets were deleted.
- **Cause:** The rebuild first fences an owner with a prepared generation. The gateway took that epoch for an owner that it had missed.
- **Fix:** The record names the epoch of the last real owner.
- **Test:** `guest_survives_the_loss_of_etcd_together_with_a_node`.
- **Cost:** None.
