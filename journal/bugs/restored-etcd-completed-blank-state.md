# A reinstalled gateway took a restored etcd's clients for complete

- **Found by:** a model that tested [the wait for gateways](fence-of-absent-gateway-unknown.md).
- **Symptom:** The gateway started with an empty `state_dir` before the restore was detected. The rebuild did not name it, and its fenced client was admitted.
- **Cause:** It wrote the marker as soon as etcd was not marked as outdated.
- **Fix:** After a gap, it waits until every node has checked etcd.
- **Test:** `restored_etcd_does_not_complete_a_blank_state_directory`.
- **Cost:** While a node has been down since a restart of all of etcd, a gateway with a new `state_dir` polls every 2 s, and a rebuild needs `--lost-gateway` for it.

## Without a witness

- **Symptom:** If no witness counter showed the restore, the nodes confirmed etcd and the marker was written all the same.
- **Cause:** That state equals a reinstallation beside a restarted etcd. Only the later rebuild distinguishes them.
- **Fix:** After a gap, a known gateway notes in its `KnownGateway` entry that it has taken its clients from this etcd. If a rebuild follows and that note is still there, it removes the marker.
- **Test:** `restore_that_no_witness_shows_does_not_complete_a_blank_state_directory`. It waited until no gateway was awaited, which the fix prevents, so it now waits for the gateways' reports.
- **Cost:** A backup that follows such a reinstallation has the note too, so its restore needs `--lost-gateway` for that gateway.
- **Open:** A gateway whose first start followed the backup counts as new, so its fenced clients are still admitted. Start no stopped gateway before the rebuild.
  A note for every new gateway would close that, but would also cover all those of an upgraded cluster, whose next restore would have to give up their fences. The nodes would have to save an id of each `state_dir`.
  `backup_from_before_a_gateways_first_start_does_not_complete_its_blank_state_directory` is expected to fail.
