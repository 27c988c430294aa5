# Failed reads of a snapshot raised no alert

- **Found by:** A model that read the code.
- **Symptom:** A backup client got EIO, and `MirrorvolRequestsFailing` stayed silent.
- **Cause:** Only the requests of volumes were metered.
- **Fix:** A snapshot's failed requests count in `mirrorvol_request_errors_total` and in the gateway's failure rate.
- **Test:** `failed_read_of_a_snapshot_is_counted_as_a_request_error`.
- **Cost:** None.
