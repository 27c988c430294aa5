# A resumed guest repeated a write that another client had replaced

- **Found by:** A tester (a model).
- **Symptom:** A guest of a shared volume was paused while its write stalled. Another client read that write, replaced it and flushed. The resumed guest's write then took effect again.
- **Cause:** A withdrawn write can still take effect, and its repetition was checked only against other gateways' writes.
- **Fix:** The request table keeps the ranges of a device's withdrawn and timed-out writes. A repetition fails if another connection has written to its range since the first attempt.
- **Test:** `resumed_guest_repeats_no_write_that_another_client_has_replaced`, `repeated_write_fails_only_if_another_connection_has_replaced_it`.
- **Cost:** That write gets EIO. Reporting success instead would be wrong after a partial overlap, and delaying the other client would last as long as the pause.
  A restart of the gateway forgets the ranges: `resumed_guest_repeats_no_replaced_write_after_a_reload` is an expected failure. After a crash, the new process learns of the write only when its guest returns, and an NBD client does not mark a resent one.
- **Still open:** A tester (a model) found that a migration repeats the write too. The ranges are kept for each connection, so the destination's device takes the write for a new one. No fix was attempted.
  `migrated_guest_repeats_no_write_that_another_client_has_replaced` is an expected failure. It uses a scripted front end, not QEMU.
