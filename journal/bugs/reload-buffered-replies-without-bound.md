# Each reload buffered more replies of a paused client

- **Found by:** A tester (a model).
- **Symptom:** With 16 paused clients and large reads, three reloads raised the gateway's memory from 29 MiB to 2.4 GiB.
- **Cause:** During a suspension each reply counted as written, which freed the window for further segments and commands. The kept bytes were charged to nothing.
- **Fix:** A suspension starts no further segment, also of a streamed read. No command starts until the kept bytes are sent.
- **Test:** `replies_for_a_paused_client_do_not_grow_with_each_suspension`, `streamed_read_is_suspended_between_its_segments`.
- **Cost:** None.
