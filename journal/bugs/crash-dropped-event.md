# A crash of a controller left a change without an event

- **Found by** a model that read the code.
- **Symptom.** SIGKILL during `volume detach` left the fence, and no event with its operator.
- **Cause.** The events were stored after the change.
- **Fix.** A provisional event is stored before the handler runs, and deleted once the change's own events are stored. Writing the event in the change's transaction was rejected, because some changes have many transactions, and some only call nodes.
- **Test.** `rotation::change_leaves_an_event_although_its_controller_crashes`.
- **Cost.** Two more writes to etcd for each change. A full etcd stores no event, and the request proceeds.
