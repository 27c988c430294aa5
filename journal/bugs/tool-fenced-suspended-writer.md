# `qemu-img info` fenced a suspended writer

- **Found by:** A model that tested the clients.
- **Symptom:** After a link outage during which a tool had opened the volume, the guest needed `volume unfence`.
- **Cause:** NBD does not tell whether a client will write, so each new client displaces a suspended writer.
- **Fix:** The fence names the attachment that caused it. That attachment's gateway reverts it if it has seen every connection end without a write. Any other writer, detach or rebuild makes it permanent.
- **Rejected:** Fencing at the first write. That write would need etcd.
- **Tests:** `suspended_writer_resumes_after_clients_that_sent_no_write`. `suspended_writer_stays_fenced_after_a_write_or_a_detach` guards the fence.
- **Cost:** The guest is refused, and retries, while the tool is attached.
