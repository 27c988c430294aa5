# A test of unconfirmed snapshots raced with its own command

- **Found by:** A review by a model, from a test that failed once under load.
- **Symptom:** `snapshot_that_is_taken_after_its_controller_died_is_unconfirmed` saw the snapshot become ready.
- **Cause:** By reading, the test. It left `snapshot create` running, which repeats its request at the restarted controller, and so rightly confirms the snapshot.
- **Fix:** The test ends the command after the controller. Its assertions are unchanged.
- **Test:** That test.
- **Cost:** None.
