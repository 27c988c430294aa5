# A client that never received an export fences the suspended guest (open)

- **Found by:** a model that tested the clients.
- **Symptom:** The guest stays fenced after a full `state_dir` refused a Unix process that keeps running, or after a TCP client left while `state_dir` hung.
- **Cause:** `reply_after_save` notes `CloseCause::Refused` only for a TCP client whose save has failed. No fix was attempted.
- **Test (expected failure, Unix case):** `refused_unix_process_does_not_fence_the_suspended_guest`.
