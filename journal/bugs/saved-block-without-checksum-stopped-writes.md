# A saved block without its checksum stopped a volume's writes

- **Found by:** The simulator, in seed 94206628 of `--snapshots` at addd751.
- **Symptom:** One node was down, and the only source had lost some saved blocks and their checksums. The volume stayed read-only, although the replica that was behind held those blocks.
- **Cause:** That replica's resync waits until a source stores them. Ordinary writes need a writable volume, and the repair in place needed the source's checksum.
- **Fix:** A saved block needs no checksum: the source's map gives its address, and a snapshot's content never changes. The directory and the maps are read separately,
  so this applies only if the sources have every write to the snapshot area, and none was issued meanwhile.
- **Test:** `writes_do_not_wait_for_a_saved_block_whose_checksum_the_only_source_has_lost`.
- **Cost:** None.
