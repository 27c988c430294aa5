# A write waited 30 s for a former disk, and then failed without a cause

**Found by** the simulator, as `NoConvergence: ... ended with None`. Ten of the eleven such seeds at 40f9b95 and 0473c5f have this cause, for example 94448559 (`majority`, with snapshots).

**Symptom.** A block that a snapshot needed was lost on every replica, and a node had rejoined on a new disk. A write to that block waited for `io_timeout`,
and then failed with "too few current replicas answered", although all replicas were in sync.

**Cause.** The copier treated a former disk like an absent replica, which may return at any time. Only an operator can mount that disk or give it up.

**Fix.** Once all replicas are readers and the record names the snapshots, the write fails with `FormerDiskNeeded`, whose message names the node and the command.

The write still cannot succeed. A wiped disk and an unmounted one give the same answers, and no process can read either. If the disk left before the snapshot, nothing could
[prove its copy](overwrite-of-lost-blocks.md) after the overwrite. `final_write_needs_no_former_disk` stays as an expected failure.

**Test.** `overwrite_of_a_lost_block_is_refused_until_an_unmounted_disk_returns_or_is_removed`. The simulator's operator used to give up a former disk after any timeout
of the final write. It now does so only after this error, and as before only if `io_timeout` is below 5 s. So the other runs still fail, now with this error.
The oracle accepts the error only if faults explain the loss of that block or its page.

**Cost.** A disk that returns within `io_timeout` of such a write, but after its replacement's resync, no longer saves that write from EIO.
