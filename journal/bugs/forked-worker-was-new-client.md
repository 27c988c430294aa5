# A guest behind `socat` wrote after its detach

- **Found by:** A review by a model. A tester (a model) reproduced it with QEMU.
- **Symptom:** A guest opened a plain name through `socat` with `fork`. After `volume detach` and a successor's write, it reconnected and overwrote that.
- **Cause:** Each connection came from a new process, and a binding ended with its process.
- **Fix:** A process that was forked without `exec`, and has its parent's name and session, inherits the binding of a sibling that has exited. That binding lasts while the parent runs. The workers still write one at a time. A snapshot's name is bound in the same way.
- **Test:** `guest_behind_a_forking_forwarder_is_fenced_on_a_plain_name`, `workers_of_a_forwarder_write_one_at_a_time_and_lose_the_volume_together`, `reader_behind_a_forking_forwarder_does_not_reach_a_later_snapshot_of_its_name`.
- **Second fix:** At first all siblings shared their bindings, so two running workers of a process pool could both write across a gateway's crash. A tester (a model) found that.
  A worker is now a client of its own if the bound sibling is connected, or still runs after 1 s. `running_sibling_of_an_interrupted_writer_only_reads` tests that. A forwarder whose workers outlast their connections by more than that is not recognized.
- **Third fix:** A tester (a model) found two faults of that. A worker that started beside a connected sibling had lost its parent, so its guest wrote after a detach. And every program that forks a worker for each job was refused after one detach.
  Each worker now has its own binding, which lasts while the forwarder runs, and passes to a later worker once it has exited. A process counts as a worker only if it holds an accepted connection, so a program that is started for each connection counts too, and a process pool does not.
  The tests are `guest_that_started_beside_another_client_of_its_forwarder_is_fenced_on_a_plain_name`, `guest_behind_a_program_for_each_connection_is_fenced_on_a_plain_name`, `later_job_of_a_forking_program_opens_a_plain_name_after_a_detach` and `worker_inherits_first_a_lost_attachment_and_then_that_of_the_writer`.
- **Wrong guess:** That nothing distinguishes a pool's worker from a forwarder's. Their descriptors do.
- **Fourth fix:** A forwarder that was restarted, or that belonged to another user and was not `socat`, still let its guest write after a detach.
  On a volume's name, all recognized forwarders now have the host's first process as their parent, so a binding outlasts them. Common forwarders are recognized by name, also if they do not fork.
  A forked copy whose descriptors are hidden counts as a worker while its parent runs. A binding that has lost the volume also passes from a worker that still runs, as the session of a broken tunnel does. The first test then failed once, and an orphan that holds an accepted connection now counts as a worker too.
  The tests are `guest_behind_a_restarted_forwarder_is_fenced_on_a_plain_name`, `guest_whose_former_worker_still_runs_is_fenced_on_a_plain_name` and `forked_worker_with_hidden_descriptors_counts_as_that_of_a_forwarder`.
  A tester (a model) found that two forwarders then shared a writer's id, so one's guest overwrote the other's. Only a refused id now passes between forwarders: `guest_is_fenced_by_a_successor_behind_another_forwarder`.
- **Wrong guess:** That a restarted forwarder must be served because a new guest could be behind it. That guest can use an attachment, so the refusal costs only availability.
- **Cost:** After a forwarded client has lost a volume, that name is refused to all forwarders until the host restarts. Another user's process pool is refused until its own restart, if a worker that omitted `NBD_CMD_DISC` has lost the volume.
  A forking server that opens a volume while it holds a client's connection counts as a forwarder.

Three expected failures remain. In each pair of runs, the gateway sees the same processes and the same bytes.

| test | the run that must be refused | the run that must be served |
| --- | --- | --- |
| `guest_behind_a_restarted_unrecognized_forwarder_is_fenced_on_a_plain_name` | A detached guest reconnects through a restarted program that relays its bytes, and resends a write | A detached program is restarted, and writes by itself |
| `worker_of_a_new_guest_opens_a_plain_name_after_the_detach_of_its_sibling` | A detached guest reconnects through a forwarder | A new guest connects through it. It is refused too |
| `guest_is_fenced_by_a_successor_behind_the_same_forwarder` | A second guest connects through the forwarder of a disconnected one, which later resends a write | The disconnected guest reconnects and exits, and a new one follows it |

A refusal of both runs in the first row would make every detach final for all programs of the host, and so end the plain names.

| option | problem |
| --- | --- |
| Pass an exited process's id to the host's next one | Every killed QEMU would keep its attachment, and after a detach no process of that host could open the name |
| Bind the forwarder's listening address | A QEMU with a monitor has one too, and `ssh -L` has only port 22. Nothing would end that binding |
| Follow the accepted connection to its peer | The guest of a forwarder is usually on another host |
| Refuse every recognized forwarder at once | It would also cover the host's restart, but version 0.2.0 allowed `ssh -L`, and a guest that never loses its volume is safe |
| Ask whether a hidden worker's user owns an accepted connection | Root always does, and `/proc` shows no owner of a Unix socket |
| Recognize QEMU by its cookies | Only releases before 8.1 derive them from an address in their process |
- **Open:** A tester (a model) found that a sole guest is locked out after a restart of its forwarder. It cannot be told from a successor behind another forwarder, so it replaces itself, and its former id is then refused. The fix stays, since the former behaviour lost flushed writes. Test: `only_guest_keeps_reconnecting_after_a_restart_of_its_forwarder`, an expected failure.
