# `cluster status` called a revoked etcd member silent

- **Found by:** A model that read the code.
- **Symptom:** It said "does not answer. Start or reconnect it." about a running member.
- **Cause:** Only the refusal of a separate cluster reached `EtcdHealth`.
- **Fix:** The connector records whether its last attempt found a revoked certificate, and the warning names the renewal.
- **Test:** `cluster_status_names_the_revocation_of_a_running_member`.
- **Cost:** None.
