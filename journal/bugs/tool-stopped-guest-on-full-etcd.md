# `qemu-img info` stopped a shared volume's guest while etcd was full

- **Found by:** A tester (a model).
- **Symptom:** The tool was refused, and the guest's requests failed after 30 s.
- **Cause:** The gateway released the volume to list the new writer, once a read of etcd had succeeded. A full etcd answers reads, and refused the next takeover.
- **Fix:** A gateway with other connections first writes the record. It also keeps a volume whose members only the present owner could prove.
- **Test:** `new_writer_does_not_end_the_ownership_while_the_metadata_store_is_full`, `new_writer_does_not_end_the_ownership_of_an_unavailable_volume`.
- **Cost:** One more write to etcd for such a writer.
