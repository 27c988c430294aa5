# A snapshot that a promotion had damaged was listed as ready

- **Found by:** A model that checked what is reported about a [partly resynced replica](../limits-of-resyncs.md).
- **Symptom:** Such a replica was promoted, and its node then failed. The record listed its snapshots as intact until that node returned.
- **Cause:** Only an owner that had read the replica's directory published the damage.
- **Fix:** The commit of the promotion lists the snapshots as damaged.
- **Test:** `commit_that_promotes_a_partial_replica_lists_its_snapshots_as_damaged`.
- **Cost:** None.
