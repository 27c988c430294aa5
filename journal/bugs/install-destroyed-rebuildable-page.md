# An unlogged install made a corrupt page of checksums permanent

- **Found by:** The simulator (seed 430000460 of `general` with snapshots).
- **Symptom:** Every source had lost a block. The resync's target could read it until the resync, and not afterwards.
- **Cause:** A sector of the target's checksum table was corrupt. The engine rebuilds such a page from the image, and a checkpoint stores it before it overwrites any of its blocks.
  An unlogged install overwrote one first, so no combination of entries had the page's digest any more.
- **Wrong guess:** The block had been trimmed, so the set of unpunched blocks was suspected. Printing the source of each loaded page showed the loss directly after the first install.
- **Fix:** A batch of installs verifies the stored pages of its blocks before it writes. If one is wrong or unreadable, the batch is logged. A cached page does not count, since a crash or an eviction may precede the checkpoint.
- **Test:** `install_lets_a_corrupt_page_of_checksums_be_rebuilt`, and the planted bug `install-overwrites-source-of-wrong-page`.
- **Cost:** One buffered read and one hash of 4 KiB for each region of an install, unless that region is blank, as in most of a first copy. Its effect on a resync's rate is not measured.
