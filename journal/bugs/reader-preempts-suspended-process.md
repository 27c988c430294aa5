# A process with only read-only exports preempted a suspended one

- **Found by:** A model that [checked the changed tests](../checked-test-changes.md), in seed 44242 of `--attachments`. It was not reproduced on real processes.
- **Symptom:** A Unix process that has sent no write loses its connection while a reader reconnects. Both then get read-only exports. No data is lost.
- **Cause:** Inferred from the trace. The gateway's swap makes the reader the writer and preempts the first process, but the gateway accepts the reader as read-only without awaiting that swap.
- **Fix:** An attached reader stays one while any writer is suspended. That rule had excluded the writers that have sent no write.
- **Test:** `process_with_only_read_only_exports_preempts_no_suspended_process`.
- **Cost:** Such a reader must end its attachment before it can write.
- **Open:** Of seeds 0 to 199,999, seed 102337 still fails the same check, and `unused_socket_preempts_no_suspended_process` is expected to fail. There `volume attach` preempts before a process has opened its socket.
  That socket admits its first writer without etcd, and no other client displaces it, so the suspended process cannot get a writable export beside it.
  The simulator's `is_preemptible` and `is_preempted` describe [the preemption itself](forwarder-loses-first-write.md), so they stay.
