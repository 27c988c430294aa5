# A reset TCP reader reached a later volume, or fenced the guest

- **Found by:** A model that tested the clients.
- **Symptom:** The reader returned the bytes of a recreated volume. After a reset of both clients, it returned first and became the writer.
- **Cause:** [To keep the table from filling](suspended-readers-filled-table.md), a reader's hangup ended its attachment. Killed jobs with writable exports still filled it.
- **Fix:** A named reader is suspended. Inactive TCP clients have their own bound of 1,024, which refuses only new TCP clients, and `volume unfence` clears it.
- **Test:** `named_reader_that_was_reset_neither_fences_the_writer_nor_reaches_a_later_volume`, which replaces `killed_read_job_leaves_no_entry`,
  and `inactive_tcp_clients_refuse_only_new_tcp_clients_until_an_unfence`.
- **Cost:** A killed read job counts as a client until `volume unfence` or `volume detach`.
- **Later:** Anonymous readers needed [another fix](anonymous-reader-reached-later-volume.md).
