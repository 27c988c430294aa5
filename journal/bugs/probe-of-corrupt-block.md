# One corrupt block kept a recovered node `slow`

**Found by** the simulator, in seed 90855785 at afc57a4.

**Symptom.** A node was fast again, but its replica never rejoined an idle volume.

**Cause.** The gateway probes a slow node with a read of the volume's last read block. A reply that names a corrupt block follows a commit, so it was late beside
the peers' plain reads, and each probe extended the hold time. Neither client reads nor scrubs reach an ejected replica, so nothing repaired the block.

**Fix.** A probe that finds a corrupt block gives no latency sample. The commit probes and client reads still do.

**Test.** `slow_node_rejoins_although_the_probed_block_is_corrupt`.

**Cost.** A node whose commits are fast and whose probed block fails slowly rejoins, until client reads mark it again.
