# A rebuild reverted `--revoke` and a takeover

- **Found by:** a model that tested the clients.
- **Symptom:** A gateway stopped with a suspended writer, and etcd was lost. The writer resumed despite `migration --revoke`, `share --revoke` or `volume takeover`, and overwrote its successor's block.
- **Cause:** The saved clients had the newest epoch, but neither the permit nor the reservation.
- **Fix:** They record both, and such clients are restored as fenced.
- **Tests:** `rebuild_does_not_revert_*` in `attachments_revocation.rs`.
- **Cost:** A writer that was suspended under a permit is fenced after those faults, even if the permit was never revoked.
