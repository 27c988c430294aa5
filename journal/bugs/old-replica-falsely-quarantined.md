# A replica that was only behind was quarantined after 4,096 generations

**Found by:** two testers (models).

**Symptom:** A node returned after 4,096 generations without any divergence, and was quarantined. Status offered to keep its old history.

**Cause:** The record's fork did not match in two cases. A node that stops cleanly or is slow follows the writes after its ejection, and so activates later generations than the recorded one. And the fork was removed with the node's assignment.
Reading showed two more: no fork was stored if the other members had restarted, even under one owner or after a clean release, nor for a replica that finished a resync and never joined. After the first fix, a tester found a fifth: a replica that had only prepared the generation of its fork.

**Fix:** A fork covers all generations of the ejecting owner, and a `stream_origin` those of the resyncing one. A fork is stored unless the takeover lacked a waived or removed node, and up to 8 outlast their assignments. A prepared entry that a fork names is activated. See [the design](../recorded-forks.md).

**Test:** `ejected_follower_older_than_the_retained_history_is_resynced`, `unassigned_replica_older_than_the_retained_history_is_resynced`, and the tests of `core::forks`.

**Cost:** A record can have 8 more forks. After 4,096 generations, a replica is still quarantined if a promotion, a rebuild or a takeover without an exact proof and without a node came in between, or if it was replaced during a resync.
