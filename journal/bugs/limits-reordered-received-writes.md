# Under I/O limits, a write that its client had given up replaced a later one

- **Found by:** A tester (a model).
- **Symptom:** A TCP client of a volume with 10 IOPS sent 32 writes and lost its link. A second client then read one of those blocks and overwrote another. Two seconds later, the first client's writes replaced both.
- **Cause:** Connections took turns at the limiter for each admitted prefix, so a later request passed writes that the gateway had received.
- **Fix:** A connection keeps the limiter until the last write of its received batch is admitted. It releases the limiter between the steps in which an allocating zero write is paid for, since a tester (a model) showed that one of those otherwise blocked all reads for 32 s. A write that is still in the network or in a socket's buffer can take effect later, since the gateway cannot tell it from a new one. Only a detach excludes that.
- **Test:** `throttled_writes_are_not_passed_by_a_later_read_of_another_connection`, `read_passes_the_payment_for_an_allocating_zero_write_of_another_connection`.
- **Cost:** The other connections of a throttled volume wait for a whole batch of writes.
