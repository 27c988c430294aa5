# A resumed deletion of a snapshot answered `not_found`

- **Found by** a review by a model, after `two_hundred_lifecycles_have_each_effect_once_despite_duplicates_and_crashes` had failed once on an overloaded machine.
- **Symptom.** The repetition of a keyed deletion got 404, although no other request had deleted the snapshot.
- **Cause.** This is from reading, since the run's logs did not cover it. An attempt that times out withdraws its request and forgets its writes, but the owner may already be deleting. The next attempt then starts anew, and finds no snapshot.
- **Fix.** A resumed deletion succeeds if the snapshot of its first attempt is gone from a writable owner's list, and no later one has the name.
- **Test.** `resumed_deletion_succeeds_once_its_snapshot_is_gone`.
- **Cost.** None.
