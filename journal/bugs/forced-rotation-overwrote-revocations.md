# Daemons overwrote each other's revocation list after a forced rotation

- **Found by:** A review by a model.
- **Symptom:** Five daemons replaced the list about 200 times a second.
- **Cause:** A daemon without the new authority took a list that it could not verify for an empty one, and wrote its own back.
- **Fix:** It replaces such a list only by one with more entries, or with as many and a later time. All daemons compute the same order. Leaving it to the elected controller would fail if that is the one left behind. A daemon reads the list again when its trust bundle changes.
- **Test:** `daemons_keep_a_longer_revocation_list_that_they_cannot_verify`, `only_a_longer_list_replaces_one_of_an_unknown_authority`.
- **Cost:** A longer list that a writer of etcd has forged stays until the next revocation. Daemons keep enforcing their own meanwhile.
