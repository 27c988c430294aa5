# A process with only read-only exports preempted a suspended one

- **Found by:** A model that [checked the changed tests](checked-test-changes.md), in seed 44242 of `--attachments`. It was not reproduced on real processes.
- **Symptom:** A Unix process that has sent no write loses its connection while a reader reconnects. Both then get read-only exports. No data is lost.
- **Cause:** Inferred from the trace. The gateway's swap makes the reader the writer and preempts the first process, but the gateway accepts the reader as read-only without awaiting that swap.
- **Fix:** An attached reader stays one while any writer is suspended. That rule had excluded the writers that have sent no write.
- **Test:** `process_with_only_read_only_exports_preempts_no_suspended_process`.
- **Cost:** Such a reader must end its attachment before it can write.
- **Open:** Of seeds 0 to 199,999, two still fail the same check, because a writer preempts when it is attached and not when it gets an export. In 102337 that is `volume attach`,
  and in 125162 a process that was refused while the volume was unavailable. `writer_without_an_export_preempts_no_suspended_process` and
  `unused_socket_preempts_no_suspended_process` are expected to fail. The simulator's `is_preemptible` and `is_preempted` describe
  [the preemption itself](forwarder-loses-first-write.md), so they stay.
