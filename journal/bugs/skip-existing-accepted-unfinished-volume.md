# `--skip-existing` accepted a volume that was then deleted

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Two nodes were down, and `volume create` was interrupted. Its repetition exited with 0, and the first request deleted the volume 60 s later.
- **Cause:** The CLI accepted a record without a generation, which its creator deletes at its timeout.
- **Fix:** It waits until each such volume has a generation, and creates those that disappear.
- **Test:** `skip_existing_waits_for_an_unfinished_creation`.
- **Cost:** The command fails after 60 s without progress.
