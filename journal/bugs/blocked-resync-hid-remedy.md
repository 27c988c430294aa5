# Status advised only waiting for a blocked resync

- **Found by:** A model that tested the core.
- **Symptom:** A read-only volume's options omitted the stopped member whose start would have ended the wait.
- **Cause:** Any replica that was behind replaced the other options.
- **Fix:** The remedies for stopped and full nodes follow that option.
- **Test:** `read_only_volume_names_its_stopped_node_beside_a_pending_resync`.
