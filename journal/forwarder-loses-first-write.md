# A guest behind a forwarder to the Unix socket overwrites its successor (open)

- **Found by:** A model that tested fences.
- **Symptom:** A long-lived forwarder, such as `ssh -L`, drops a guest's first write and closes its socket. After `volume detach` and a successor's write, the guest reconnects, and its resent write replaces the successor's data.
- **Cause:** A Unix connection that ends without any write ends a new client's attachment, so nothing remains to fence. That rule assumes that the peer is no proxy.
- **Fix:** None. Suspending such a process (3f08356) [locked out fio](probing-process-stayed-writer.md), so 84ab376 added the rule. Untried: suspend it, but let a new process of the same gateway become the writer.
- **Test:** `forwarder_that_drops_the_first_write_of_its_guest_is_fenced_by_a_successor`, an expected failure.
