# A guest behind a forwarder to the Unix socket overwrites its successor

- **Found by:** A model that tested fences.
- **Symptom:** A long-lived forwarder, such as `ssh -L`, drops a guest's first write and closes its socket. After `volume detach` and a successor's write, the guest reconnects, and its resent write replaces the successor's data.
- **Cause:** A Unix connection that ends without any write ends a new client's attachment, so nothing remains to fence. That rule assumes that the peer is no proxy.
- **Attempt:** Suspending such a process (3f08356) [locked out fio](probing-process-stayed-writer.md), so 84ab376 added the rule.
- **Fix:** The two differ only in whether they write after their return. So the process is suspended but blocks no writer, and the next writer leaves it read-only exports.
  A detach, a deletion or another gateway's client fences it. The simulator's guests now drop requests and report such closes, which showed that a reader that closed in this way
  could reach a later volume of the name. It is suspended too.
- **Tests:** `forwarder_that_drops_the_first_write_of_its_guest_is_fenced_by_a_successor`, `forwarder_only_reads_after_a_successor_on_its_own_socket`.
  `consecutive_fio_jobs_write_as_processes_and_as_threads` guards fio. The simulator missed a planted omission of the preemption on an attachment's socket in 30,000 seeds.
- **Cost:** A running process that only read and omitted `NBD_CMD_DISC` counts as a client, and cannot write after another one has.
- **Limit:** A forwarder that starts a process for each connection, such as `socat` with `fork`, is a new client each time. NBD on a Unix socket carries nothing else that identifies its guest.
