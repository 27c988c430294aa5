# A clean stop of a controller left a change without an event

- **Found by** a model that tested the operator's tools.
- **Symptom.** SIGTERM during `volume detach` left the fence, and no event or log line with its operator.
- **Cause.** A request stores its events when its handler returns, and the controller did not wait for that.
- **Fix.** A stopping controller interrupts the running changes, and waits up to 3 s for their events.
- **Test.** `rotation::change_leaves_an_event_although_its_controller_stops`.
- **Cost.** A stop takes up to 3 s longer while etcd is down. For a crash, see [crash-dropped-event](crash-dropped-event.md).
