# `--lost-node` reverted a volume under its guest

- **Found by:** A model that tested recovery.
- **Symptom:** An open connection read data that it had overwritten, and the preview showed no loss.
- **Cause:** The gateway restored its attachments whenever the rebuilt epoch followed its own. Epochs say nothing about the history.
- **Fix:** A rebuild that gives up a node of the volume says so, fences the recorded clients, and lists the generations whose writes all remain. A gateway restores its attachments only if its last head is one of them, and otherwise fences them.
- **Test:** `lost_node_option_does_not_revert_a_volume_under_an_open_connection`, `lost_node_option_keeps_the_connection_to_a_current_replica`.
- **Cost:** Under `majority`, the clients are fenced whenever two members are lost.
