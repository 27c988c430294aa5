# A process with only read-only exports preempts a suspended one (open)

- **Found by:** A model that [checked the changed tests](checked-test-changes.md), in seed 44242 of `--attachments`. It was not reproduced on real processes.
- **Symptom:** A Unix process that has sent no write loses its connection while a reader reconnects. Both then get read-only exports. No data is lost.
- **Cause:** Inferred from the trace. The gateway's swap makes the reader the writer and preempts the first process, but the gateway accepts the reader as read-only without awaiting that swap.
- **Fix:** None was attempted. A preemption ends with the process, or by `volume unfence`.
- **Test:** `process_with_only_read_only_exports_preempts_no_suspended_process`, an expected failure.
