# A key without a prefix ran again after an unnoticed restore of etcd

- **Found by:** A review by a model.
- **Symptom:** A repeated deletion, revert or detach took effect a second time.
- **Cause:** The restore had erased the record of the key, and such a key was trusted unless a rebuild had shown a loss.
- **Fix:** Every key needs the prefix. The timer of 24 hours is gone.
- **Test:** `unreported_restore_lets_no_request_run_again`.
- **Cost:** A client must start its keys with the header `mirrorvol-key-prefix`.
