# A gateway without its `state_dir` reported that it had no floor

- **Found by:** A model that tested the [wait for a gateway](proof-ignored-absent-gateway.md) on real processes.
- **Symptom:** After a reboot and a rollback of every disk, a gateway started with an unmounted `state_dir` or an empty `floors` file. Old data was served.
- **Cause:** A generation named only the gateway, so any process of that name ended the wait for its floor.
- **Fix:** The file has a random id and an entry count, and a generation stores that id. A missing or incomplete file gets a new id.
  A gateway with another id ends the wait neither on request, nor with its takeover, nor with its release. `gateway remove` accepts a running gateway for exactly those volumes.
- **Rejected:** `state.marker`. A blank directory gets one as soon as etcd is trusted, and the former directory has one although it lacks the floors of the time in between.
- **Tests:** `rollback_of_every_disk_is_refused_while_the_state_dir_is_not_mounted` and `removal_of_a_running_gateway_ends_the_wait_for_its_truncated_floor_file` on real processes, and `durable_file_keeps_its_id_only_with_every_entry`.
  The tests that deleted the floors, so as to depend on the nodes alone, now remove the entries and keep the id.
- **Cost:** If a gateway crashes and loses its `state_dir`, and a volume's members all restart, that volume waits for `gateway remove`. Each generation stores 8 more bytes.
- **Not fixed:** An old copy of the file has the right id. It [equals a power loss](../rollback-of-every-copy.md) before the next copy.
