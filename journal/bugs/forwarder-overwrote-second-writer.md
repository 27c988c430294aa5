# A forwarder overwrote a second guest on an attachment's socket

- **Found by:** A review by a model. A tester (a model) reproduced it with QEMU.
- **Symptom:** A forwarder closed its connection, a second guest wrote and flushed through the same socket, and the forwarder's resent write replaced that data.
- **Cause:** A close without `NBD_CMD_DISC` removed the process's binding, because fio's parent closes so before its children write.
- **Fix:** The binding stays, and excludes nobody. The next writable export demotes it. The demotion is undone if that process ends with `NBD_CMD_DISC` and without a write, so `qemu-img info` locks no guest out.
  Demoting at the first write instead would put a change of the host table on the data path.
- **Test:** `writer_that_hung_up_returns_only_if_no_other_process_may_have_written`, `forwarder_that_closed_its_connection_does_not_overwrite_a_later_writer_of_its_socket`.
- **Cost:** A process that hung up also stays read-only if the next one is killed before its first write.
