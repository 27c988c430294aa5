# A writer that an unavailable volume refused made a suspended process read-only

- **Found by:** the simulator, in seed 125162 of `--attachments`.
- **Symptom:** A Unix process that had sent no write got only read-only exports, although no other client had been served.
- **Cause:** A new writer preempts when it is attached, and its refusal reverts that only for a suspended entry. The process had reconnected in between, so its entry was active.
- **Fix:** A preempted process waits while the client that preempted it is opening the volume.
- **Tests:** `suspended_process_that_returns_beside_a_refused_writer_keeps_write_access`, `writer_without_an_export_preempts_no_suspended_process`.
- **Cost:** That connection is refused if the other client is still opening after 10 s.
- **Open:** A refused TCP writer whose name is also attached from another address stays suspended, so its preemption is not reverted. `refused_writer_with_another_address_preempts_no_suspended_process` is expected to fail.
