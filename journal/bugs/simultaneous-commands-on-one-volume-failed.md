# Most of 130 simultaneous commands on one volume failed

- **Found by** a tester (a model).
- **Symptom.** 55 of 130 attachments and 213 of 260 snapshots failed, many with "etcd rejected the request". On a loaded machine, 5 of 130 snapshots succeeded, and most failed because etcd no longer answered in time.
- **Cause.** Each successful swap of the record fails all concurrent ones, which all repeat at once. The work is quadratic in the number of commands, and each gave up after 100 attempts with the error of a rejection.
- **Fix.** A controller runs four changes of one kind on one volume, and queues the others. Each route has its own queue, so that a detachment never waits behind commands that await an unavailable volume. The error is now `contended`.
  130 snapshots then took 1.7 s on an attached volume and 3.1 s on a detached one, and 130 attachments 5.5 s. Only the three beyond the limit of 128 failed.
- **Test.** `api::contention::simultaneous_commands_on_one_volume_succeed_with_few_repeated_writes`.
- **Cost.** A command that has not started after 30 s gets `overloaded`. With five runnable threads for each core, most of 130 attachments still did.
