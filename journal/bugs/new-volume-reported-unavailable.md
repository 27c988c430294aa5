# A new volume was reported as unavailable after its first owner crashed

- **Found by:** The simulator, in seed 94745806.
- **Symptom:** The first owner crashed after it had prepared generation 1. The next owner reported `unavailable` and awaited no node, although all three had answered. Its client left at that time, so the record kept that state.
- **Cause:** A replica with another owner's prepared entry follows no writes until the record has been read again. The takeover awaited that read only for members of the head, and a new volume has no head.
- **Fix:** Before generation 1, `has_unverified_member` counts each blank replica.
- **Test:** `new_volume_is_not_unavailable_while_its_replicas_await_verification`.
- **Cost:** After such a crash, generation 1 awaits the read of etcd for every replica that has answered, and not only for `min_write_replicas` of them.
