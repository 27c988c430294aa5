# A loss or restore of etcd reverted the cluster's format

- **Found by** a model that tested the operator's tools.
- **Symptom.** The key `format` stayed missing or old until a process started, so it did not stop a daemon of an older release.
- **Cause.** Each process established the format only once.
- **Fix.** A controller repeats that after each new connection to etcd and each election.
- **Test.** `etcd_usage::format_is_stored_again_after_a_loss_of_etcd`.
- **Cost.** One read for each controller at those events.
