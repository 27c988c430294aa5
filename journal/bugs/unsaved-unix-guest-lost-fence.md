# A Unix guest that `state_dir` lacked overwrote its successor

- **Found by:** a model that tested the clients.
- **Symptom:** With `state_dir` full, a guest was admitted and detached, and a successor wrote. After a crash of the gateway and a loss of etcd, the guest attached as a new client.
- **Cause:** `lacks_fence_of` examined only the writers in the file.
- **Fix:** It examines every fence, so that gateway refuses the successor.
- **Test:** `successor_of_an_unsaved_unix_guest_is_refused_until_the_fence_is_saved`.
- **Cost:** The gateway refuses writable connections until the fence is saved or the fenced process exits.
- **Second symptom:** The fence was still lost if the successor used another gateway.
- **Second fix:** The gateway keeps a copy of the file beside `nbd_socket`, which lasts as long as any Unix client. It refuses a writer that neither file has.
  The tests are `fence_of_an_unsaved_unix_guest_survives_a_rebuild` and `unix_writer_is_refused_if_no_file_can_save_it`. The cost is one more unsynced write for each change.
