# A gateway with incomplete state admitted a fenced writer from an etcd backup

- **Found by:** a model that tested the clients.
- **Symptom:** Lost data. A TCP writer was fenced after an etcd backup, while a reader kept the epoch unchanged. Its gateway lost its runtime files, and its `state_dir` was damaged or blank. After `cluster rebuild --restored` the gateway served that writer, which overwrote its successor's flushed write.
- **Cause:** The gateway confirmed a backup's entry that it did not know, and only new clients were refused for a lost `state_dir`.
- **Fix:** The gateway saves which of its entries it has only from etcd, until it accepts a connection under one. It fences those if a rebuild awaits its lost files.
- **Rejected:** Fencing only unknown entries with `is_from_backup`. A gateway that starts before the rebuild knows them by then, and a record that the rebuild leaves unchanged has no such mark.
- **Tests:** `fenced_writer_from_the_backup_is_refused_by_a_gateway_with_incomplete_state`, `fenced_writer_from_the_backup_is_refused_by_a_gateway_that_saved_it_before_the_rebuild`.
- **Cost:** The rightful guests of such a gateway are fenced too, and need a restart or `volume unfence`.
