# Changes left no event

- **Found by** models that tested the operator's commands. `event_history_explains_an_outage_and_outlasts_the_volume` also failed 15 of 120 parallel runs.
- **Causes.** Equal changes counted as a loop. A closed connection cancelled the handler. Events were stored up to 1.6 s after the reply,
  so `volume events` denied that a deleted volume had existed, which failed that test. A failed write was not repeated.
- **Fix.** A change runs in its own task, which stores its events before the reply. The hash of an operator's event includes its time. Queued events are retried.
- **Tests.** `event_of_each_repeated_change_is_stored_when_its_command_returns`, `change_leaves_an_event_although_its_client_disconnects`.
- **Cost.** A change waits for one more write to etcd. For a crash, see [crash-dropped-event](crash-dropped-event.md).
