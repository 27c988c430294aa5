# A client that never received an export fenced the suspended guest

- **Found by:** a model that tested the clients.
- **Symptom:** The guest stayed fenced after a full `state_dir` refused a Unix process that kept running, or after a TCP client left while `state_dir` hung.
- **Cause:** Only a TCP client whose save had failed counted as refused. The others stayed suspended, and so did not revert their displacement.
- **Fix:** Every connection that ends before its export counts as refused, which leaves its client as it was before.
- **Tests:** `refused_unix_process_does_not_fence_the_suspended_guest`, `tcp_client_that_leaves_before_its_export_does_not_fence_the_suspended_guest`.
- **Cost:** None known.
