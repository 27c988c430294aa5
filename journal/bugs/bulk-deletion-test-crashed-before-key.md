# A test of repeated bulk deletions crashed the controller too early

- **Found by:** A review by a model, from a test that failed at times.
- **Symptom:** `resumed_bulk_deletion_spares_a_later_volume_of_a_name_that_it_had_not_reached` saw the repetition delete the later volume.
- **Cause:** The test. It killed the controller at etcd's next revision, which an unrelated write could cause before the request had stored its key. In 144 traced crashes of the unchanged product, the later volume was deleted after all 7 without a stored key, and after none of the 137 with one. A request that has left no trace equals one that the network has delayed, so its first stored attempt resolves the name.
- **Fix:** The test repeats the crash until the key is stored, and asserts the same. The API reference now says which attempt resolves a name, and advises the id.
- **Test:** That test. It passed 48 of 48 runs, 12 at a time.
- **Cost:** None.
