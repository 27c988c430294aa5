# A failed write of the snapshot bindings was not repeated

- **Found by:** a model that read the code.
- **Symptom:** After a brief failure of `state_dir`, the file lacked a reader's binding until another reader came or left. A crash and a loss of etcd would have lost it.
- **Cause:** Only the volumes' files had a retry timer.
- **Fix:** The write is repeated every second.
- **Test:** `failed_write_of_the_snapshot_bindings_is_repeated`.
- **Cost:** None.
