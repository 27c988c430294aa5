# The only replica with a flushed write was resynced after `cluster recover`

**Found by:** a tester (a model), after a review by a model had noticed that two tests were changed to write twice.

**Symptom:** A write was flushed, the site crashed within 3 s, two disks were rolled back, and the operator proceeded without the third node. When that node returned, it was resynced. The write remained only in a file that must not be replayed.

**Cause:** Classification quarantined writes past the fork only if the replica knew that they were acknowledged. It learns that up to 3 s late.

**Fix:** Writes past a fork of restarted members are a divergence, unless the record has the replica's fork. An owner stores none if its proof was inexact and relied on a waiver or a removal. `volume resolve` keeps the served history without a detach. See [the design](../recorded-forks.md).

**Test:** `quarantine_of_an_unannounced_write_is_resolved_under_a_running_guest`, `waived_node_with_a_later_write_is_quarantined_even_if_it_was_replaced_or_is_very_old`. The two changed tests write once again.

**Cost:** A waived or removed node that had only an unacknowledged write in flight is quarantined too, and needs `volume resolve`. A resync's target needed [its own fix](waived-target-was-only-saved.md).
