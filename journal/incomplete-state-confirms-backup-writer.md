# A gateway with incomplete state admits a fenced writer from an etcd backup (open)

- **Found by:** a model that tested the clients.
- **Symptom:** Lost data. A TCP writer is fenced after an etcd backup, while a reader keeps the epoch unchanged. Its gateway loses its runtime files, and its `state_dir` is damaged or blank. After `cluster rebuild --restored`, without `--lost-gateway`, the gateway serves that writer, which overwrites its successor's flushed write.
- **Cause (by reading):** If `has_complete_state` is false, `verify_backup_entries` confirms an `is_from_backup` entry that the gateway does not know. `admit_openings` applies the `StateLost` refusal only to new clients.
- **Suggested fix (not attempted):** Fence an unknown backup writer if the state is incomplete, or keep `is_from_backup` and apply `check_new_client` to the entry.
- **Test (expected failure):** `fenced_writer_from_the_backup_is_refused_by_a_gateway_with_incomplete_state`. It checks the admission, not the overwrite.
