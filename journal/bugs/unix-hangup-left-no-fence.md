# A running process that closed without `NBD_CMD_DISC` got no fence

- **Found by:** A model that read the code.
- **Symptom:** It could reconnect after a successor had written, and resend an old write.
- **Cause:** Every close of a Unix socket counted as the end of the client. The simulator never let such a guest close its last connection.
- **Fix:** The attachment is suspended until the process returns or exits, as over TCP. The simulator's guests now close any connection. The project's own NBD client sends the command when it is dropped.
- **Test:** `running_process_that_closes_without_a_disconnect_command_is_fenced_by_a_successor`.
- **Cost:** Such a process counts as a client while it runs.
