# A takeover after a rebuild dropped a write that an intact replica held

- **Found by:** The simulator (seed 302003951 of `restores` with snapshots).
- **Symptom:** With `min_write_replicas` 1, A had stored a write and B had not. C acknowledged it in a generation of its own, and was then lost together with etcd.
  After `cluster rebuild --lost-node C`, an owner that reached only B continued without that write.
- **Cause:** B had never restarted, so its position counted as exact. That holds only for the writes that its own generation acknowledged.
- **Wrong guess:** The seed was first taken for an error of the oracle, because it fails at the rebuild, before any read, and A has the write. Stopping A after the rebuild showed the loss.
- **Fix:** A rebuild that gives up a node or a history sets `min_takeover_position` to the last write of the remaining intact replicas. The oracle skips, in that one commit, the members below that position.
- **Test:** `takeover_after_a_rebuild_keeps_a_write_that_a_lost_node_has_acknowledged`, and the planted bug `rebuild-forgets-writes-of-lost-successor`.
- **Cost:** Until the next commit, the volume needs a replica with that write, or the removal of its node.
