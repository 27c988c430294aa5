# A clone's unreadable snapshot was listed as ready

- **Found by:** A tester (a model).
- **Symptom:** The snapshot needed a block that its parent had lost. It was listed as `ready` and accepted as a parent, and `volume export --skip-corrupt-blocks` saved nothing. The clone's status referred to the parent's, whose advice was refused because of the clone.
- **Cause:** Only the losses of the clone's own replicas counted.
- **Fix:** A clone's snapshots inherit each ancestor's lost ranges that the copies have not passed. The clone's status gives the steps that end the loss, and the parent's status refers to them.
- **Test:** `snapshot_that_needs_a_lost_block_of_its_parent_is_incomplete_and_the_advice_ends_the_loss` follows the advice to its end.
- **Cost:** A block that the guest overwrote before the snapshot counts as lost until the copy reaches it.
