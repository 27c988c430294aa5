# Small trims on a large volume stalled its nodes

- **Found by** a tester (a model).
- **Symptom.** During random trims of 4 KiB on a volume of 15 TiB, another volume's longest write took 1.4 to 2.5 s, and healthy replicas were ejected.
- **Cause.** A set of blocks was one Roaring bitmap, with a container for each 256 MiB in one array. Each removal scanned all 61,440 of them, and each new or emptied container shifted the others.
  A checkpoint removed every entry of its overlay from the set of unpunched blocks. The write-intent bitmap, the resync and the snapshots used the same operations.
- **Fix.** An `IndexSet` has one bitmap for each 4 GiB, so an operation touches only the chunks that it overlaps. A copy shares its chunks until they change, so a checkpoint no longer copies every bitmap at its start.
  The encoding is the same. A faster call in the checkpoint alone would have left the other callers.
  The longest write then took 0.23 s, in one run on a loaded machine.
- **Test.** `index_set::tests::change_of_one_block_of_the_largest_volume_touches_one_small_chunk`, and `random_operations_match_those_of_a_single_bitmap`.
- **Cost.** One more allocation for each 4 GiB that a set touches.
