# `volume quorum` and `--former-disk` did not name what they risk

- **Found by:** A review by a model.
- **Symptom:** Choosing `majority` printed no risk, and the preview of a former disk named no volume.
- **Cause:** Neither command had the text or the query.
- **Fix:** The first says that two lost disks can lose flushed writes. The second lists the volumes, from `GET /v1/nodes/NODE/former-disk`.
- **Test:** The test of former disks in `old_disks`, for the preview.
- **Cost:** None.
