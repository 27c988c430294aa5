# A reload failed a block status, or failed for a streamed read

- **Found by:** A tester (a model).
- **Symptom:** A block status with two contexts got EIO if the second was slow at a reload. A stalled read whose reply had begun made the reload fail.
- **Cause:** Neither could be withdrawn once a part of its reply was sent.
- **Fix:** A block status is answered only when all its contexts have a result. A stalled segment of a streamed read is withdrawn, and the successor continues there.
- **Test:** `block_status_with_a_stalled_context_passes_to_the_successor`, `streamed_read_is_suspended_between_and_within_its_segments`.
- **Cost:** A block status whose contexts exceed the connection's memory is still sent in parts, and can fail so.
