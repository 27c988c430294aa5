# A resync without a link kept a volume read-only

- **Found by:** A tester (a model).
- **Symptom:** A returned replica could not reach its source, and another node died. The volume took no write, and got no replacement in a free rack.
- **Cause:** A resyncing replica counted toward `min_write_replicas` until `node_replacement_delay`.
- **Fix:** A read-only volume stops counting it after 15 s without progress on its node.
- **Test:** `read_only_volume_gets_a_replacement_beside_a_resync_without_progress`.
- **Cost:** If no resync can progress, a volume gets up to three needless replicas.
