# A resync pulled every trimmed hole

- **Found by:** A tester (a model).
- **Symptom:** After 300,000 scattered trims of holes in a volume of 200 GB during an outage, the resync took 50 s although no block differed.
- **Cause:** The target pulled every block of the source's bitmap before it compared any digest. Each extent costs a disk operation of the paced rate on both nodes, and was installed and punched.
- **Fix:** Once a pull of missed blocks returns only zeros, the rest of that group of 256 MiB is left to the comparison of the digests, which ends every resync anyway.
- **Test:** `resync_does_not_pull_the_scattered_trims_of_holes`.
- **Cost:** The written blocks of such a group need a comparison of their regions' checksums first, up to 4 KiB for each MiB.
