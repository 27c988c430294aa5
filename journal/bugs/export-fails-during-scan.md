# An export failed if its controller restarted during the scan

- **Found by:** A tester (a model).
- **Symptom:** `backup export` ended with "no controller could serve the request".
- **Cause:** The command resumed only after the first frame, and the controller sends nothing before it has scanned the snapshot.
- **Fix:** It also tries again once a connection has ended before the response.
- **Test:** `export_continues_after_a_restart_of_its_controller_during_the_scan`.
- **Cost:** None.
