# Status omitted attachments

- **Found by:** A model that tested the web page.
- **Symptom:** A dead gateway with a snapshot attachment raised no warning. The page showed no snapshot attachment, and "0 attached" for an attachment without a connection.
- **Cause:** The controller's view lacked snapshot attachments, and the count was of owners.
- **Fix:** The view follows them. The summary counts volumes with any attachment, and the page lists those of snapshots.
- **Test:** `snapshot_attachment_is_counted_and_its_dead_gateway_is_named`, and a browser test.
- **Cost:** None.
