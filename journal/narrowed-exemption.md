# The simulator excused losses that an intact replica could have prevented

**Found by** a model that reviewed the documented limits. The verdicts are model-labelled.

| exemption | now |
| --- | --- |
| A reset gave up every write after the adopted position, also if an absent or unassigned replica held it | A sector keeps its acknowledged write while any undamaged replica holds it, or a resync target unless the head is lost |
| A rebuild without an intact member reset to the start of its head | The same rule keeps the writes that the rebuilt head's replicas have |
| The `Prepare` of a promotion counted as a proof, so one that never committed gave up writes | Only its commit does |
| All later replies of a displaced owner were ignored | Only those to requests from before the reset |
| A restore was noticed within half of the product's wait | Within 30 s, or when the faults end |
| The operator named every running node with `--lost-node` | Only those that the rebuild requires |
| A focused profile needed 80% of its seeds to converge | 90%, and 98% of all of them together |

Naming fewer nodes exposed a miscount under `majority`: a lagging member whose file fault had no effect counted as neither intact nor rolled back.
The rule for a majority already requires every member's answer, so it no longer counts them again.

**Test.** `write_on_an_absent_replacement_survives_a_restore_of_etcd_and_of_the_other_member` is a documented limit that the oracle used to excuse, and is now an expected failure.

**Still wide.** A timeout needs no fault. Any two faults in a block explain its loss for the rest of the run, and so does one in the snapshot area or a trailer.
A displaced owner that still runs is no holder: it keeps no acknowledged write, and a takeover must not depend on it.
