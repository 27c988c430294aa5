# After a loss of etcd, a fenced Unix process counted as a new client

- **Found by:** a model that worked on [the same bug of TCP clients](fence-of-absent-gateway-unknown.md).
- **Symptom:** The process was served by a second gateway of its host while the first was down, and by its own if that had lost both its directories. A snapshot's reader reached a later snapshot in the same way.
- **Cause:** Only TCP clients were refused while a gateway was awaited.
- **Fix:** So is every process that started before the rebuild. A later one cannot have a lost fence.
  A gateway converts the rebuild's Unix time to its boot clock once, and takes it to be at most 10 s old. That bounds the effect of a wrong clock.
- **Rejected:** Refusing all Unix clients, which keeps every host from starting a guest until the last gateway has returned.
- **Tests:** `unix_fence_of_a_stopped_gateway_holds_on_a_second_gateway_of_its_host`, `unix_fence_and_snapshot_binding_hold_after_a_loss_of_etcd_and_of_the_gateways_files`.
- **Cost:** While a gateway is awaited, a process cannot open a further volume by name if it started before the rebuild, or over 10 s before its gateway's last start.
- **Limit (by reading):** If the gateway's clock is ahead of the controller's, a process counts as later if it started within that difference, and within 10 s, before the rebuild's end. Its attachment, its fence, the loss of etcd and the rebuild must all fit in that time.
  Using only the time at which the gateway reads the rebuild needs no clock, but refuses a guest that starts just after the command, until that guest exits.
