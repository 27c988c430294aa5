# A guest behind `socat` wrote after its detach

- **Found by:** A review by a model. A tester (a model) reproduced it with QEMU.
- **Symptom:** A guest opened a plain name through `socat` with `fork`. After `volume detach` and a successor's write, it reconnected and overwrote that.
- **Cause:** Each connection came from a new process, and a binding ended with its process.
- **Fix:** A process that was forked without `exec`, and has its parent's name and session, shares the parent's bindings. They last while either runs. The workers still write one at a time. A snapshot's name is bound in the same way.
- **Test:** `guest_behind_a_forking_forwarder_is_fenced_on_a_plain_name`, `workers_of_a_forwarder_write_one_at_a_time_and_lose_the_volume_together`, `reader_behind_a_forking_forwarder_does_not_reach_a_later_snapshot_of_its_name`.
- **Cost:** Once such a forwarder has lost a volume, it must be restarted, like any other process.
- **Still open:** A forwarder that is restarted, or that starts a program for each connection, looks exactly like a guest that was killed and restarted.
  Passing an exited process's id to the host's next one would refuse both. Every run of fio and every killed QEMU would then keep its attachment, and after a detach or a deletion no process of that host could open the name.
  `guest_behind_a_restarted_forwarder_is_fenced_on_a_plain_name` is the expected failure.
