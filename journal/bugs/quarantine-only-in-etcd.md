# A quarantine existed only in etcd

- **Found by:** A model that read the code.
- **Symptom:** After a loss of etcd, a rebuild refused a volume whose diverged replica had been listed as quarantined.
- **Cause:** The controller quarantines a returned replica in the record, but only an owner stores that on the replica. A detached volume got none.
- **Fix:** The controller acquires a volume until an owner has reported on each quarantined replica's process. A rebuild still refuses two histories that each have their own promotion, as [intended](rebuild-and-quarantine.md).
- **Test:** `quarantine_that_the_controller_assigned_gets_an_owner_to_store_it`.
- **Cost:** One takeover of a detached volume after each restart of such a node.
