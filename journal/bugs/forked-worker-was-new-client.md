# A guest behind `socat` wrote after its detach

- **Found by:** A review by a model. A tester (a model) reproduced it with QEMU.
- **Symptom:** A guest opened a plain name through `socat` with `fork`. After `volume detach` and a successor's write, it reconnected and overwrote that.
- **Cause:** Each connection came from a new process, and a binding ended with its process.
- **Fix:** A process that was forked without `exec`, and has its parent's name and session, inherits the binding of a sibling that has exited. That binding lasts while the parent runs. The workers still write one at a time. A snapshot's name is bound in the same way.
- **Test:** `guest_behind_a_forking_forwarder_is_fenced_on_a_plain_name`, `workers_of_a_forwarder_write_one_at_a_time_and_lose_the_volume_together`, `reader_behind_a_forking_forwarder_does_not_reach_a_later_snapshot_of_its_name`.
- **Second fix:** At first all siblings shared their bindings, so two running workers of a process pool could both write across a gateway's crash. A tester (a model) found that.
  A worker is now a client of its own if the bound sibling is connected, or still runs after 1 s. `running_sibling_of_an_interrupted_writer_only_reads` tests that. A forwarder whose workers outlast their connections by more than that is not recognized.
- **Cost:** Once such a forwarder has lost a volume, it must be restarted, like any other process. So must any program that forks a worker for each job, if one ends without `NBD_CMD_DISC` and is then replaced or detached. Nothing distinguishes the two.
- **Still open:** A forwarder that is restarted, or that starts a program for each connection, looks exactly like a guest that was killed and restarted.
  Passing an exited process's id to the host's next one would refuse both. Every run of fio and every killed QEMU would then keep its attachment, and after a detach or a deletion no process of that host could open the name.
  `guest_behind_a_restarted_forwarder_is_fenced_on_a_plain_name` is the expected failure.
