# A short delay of etcd failed attachments and backups

- **Found by:** Models that tested backups and followed leads.
- **Symptom:** `volume attach`, `volume detach` and the open of a snapshot failed with "the outcome of a write is unknown".
- **Cause:** The transport repeats a slow call. If the repetition met a conflict, the callers gave up, although their changes are idempotent.
- **Fix:** They use a client that reports that as a conflict, and apply the change to the present value.
- **Test:** `attachments_and_opens_succeed_while_etcd_answers_late`.
- **Cost:** None.
