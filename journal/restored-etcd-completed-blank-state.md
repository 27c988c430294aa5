# A reinstalled gateway took a restored etcd's clients for complete

- **Found by:** a model that tested [the wait for gateways](fence-of-absent-gateway-unknown.md).
- **Symptom:** The gateway started with an empty `state_dir` before the restore was detected. The rebuild did not name it, and its fenced client was admitted.
- **Cause:** It wrote the marker as soon as etcd was not marked as outdated.
- **Fix:** After a gap, it waits until every node has checked etcd.
- **Test:** `restored_etcd_does_not_complete_a_blank_state_directory`.
- **Cost:** While a node has been down since a restart of all of etcd, a gateway with a new `state_dir` polls every 2 s, and a rebuild needs `--lost-gateway` for it.
- **Open:** If no witness counter shows the restore, the nodes confirm etcd and the marker is written. That state equals a reinstallation beside a restarted etcd. Start such a gateway only after the rebuild.
  `restore_that_no_witness_shows_does_not_complete_a_blank_state_directory` is expected to fail.
