# A delayed `credentials revoke` removed a later revocation from `revoked.crl`

- **Found by:** A model that searched the other commands for the mistake of `volume limits`.
- **Symptom:** Two commands on one tree exited with 0, but the tree's list lacked the second serial. The list in etcd had both.
- **Cause:** Each command wrote the list that it had read earlier. `issue` and `renew` copy it in the same way.
- **Fix:** These commands hold an exclusive lock on `authority/lock`. By reading, no other command writes back a value that it has read: `volume acknowledge` sends the entries to remove, and the rest send only their arguments.
- **Test:** `delayed_revocation_does_not_revert_a_later_one_in_the_tree`. Without its delay, 15 rounds of 12 concurrent commands did not show the bug.
- **Cost:** Commands on one tree run in sequence.
