# A resync must not destroy a snapshot's last copy

A replica that is behind holds its snapshots whole, mostly in the volume's own blocks. Its resync overwrites those, and copies the saved blocks and
map pages that replace them. If the sources could not read one of these, the snapshot was lost, although a whole copy had existed a second earlier.

| option | why not |
| --- | --- |
| The target copies the snapshot area first, and repairs it from its own blocks | The stream overwrites blocks from the first moment. Merges of deleted snapshots make "its own block" depend on the order of operations that it missed |
| The target keeps an undo file | A read before each overwrite, and a new kind of file, for every resync |
| Keep the replica unresynced while a snapshot has lost ranges | The volume stays degraded until an operator acts |
| The owner reads the changed area itself | 2 GB for each volume after three hours, unpaced, through the gateway |
| **A source verifies the changed area, and the owner restores what is lost from the target** | Chosen. It costs one more sequential read of the blocks saved during the absence, and no transfer |

Only the last was built, and its cost on a cluster is not measured yet.

A restored block goes into the layer that has the lost entry. The layers before it have no entry for that block, so both have the same content, and later
snapshots that share the entry are repaired too. A lost page becomes 1,024 explicit entries, which makes a diff over it too large but never too small.

## A read-only volume

Restored blocks need a writable volume, and that may need this very resync. My first version waited, and random seeds reported `Unavailable` in 5 of 5,000
runs, mostly after transient read errors. The second kept up to 64 MiB in the owner's memory during the resync, and delayed a release by up to 7 s.
A crash of the owner then lost the snapshot's last copy (`saved_block_survives_a_crash_of_the_owner_during_the_resync_that_writes_need`).

| option | result |
| --- | --- |
| Write through the one source, without a new generation | Unsafe unless this owner has committed the head: an absent member may hold other writes with the same sequences |
| Commit a generation of that source alone | The absent member could no longer be proven current, so the source's failure would need a promotion. That risks the volume for a snapshot |
| A file on the target that a later owner loads | Covers every case. It needs a new kind of file, with its own space accounting, discovery and deletion rules. Not built |
| Only wait | One corrupt saved block stops all writes |
| **Repair the source in place, and wait only if that is impossible** | Chosen |

A repair in place writes only content that matches the source's own checksum, so it changes nothing at the source's position and needs no sequence. That covers every saved block,
and each page that the replica has unchanged. The restorer also reads a suspect block again, which ends the wait after a transient error.

A changed map page cannot be rebuilt byte for byte, since it has the pool addresses that the replica missed, and a `Lost` entry needs a new one. Those need ordinary writes, so the resync waits.
The price: writes stop if the volume also needs that replica, until another one joins or the operator deletes the snapshot. The same holds with a full member, and with a pool that only
three members could verify. The simulator's operator deletes the snapshot only if a fault explains a lost page or entry.

Waiting alone would deadlock two outdated replicas that both have the blocks. So a check skips the blocks that another waiting replica can read, and starts again if that one has been released first.

The restorer used to take a sequenced write for a stored one. Its reads of a source now wait until that source's earlier writes are durable.

Seed 20033685 (`disk-faults`) planned for ever: the plan read one source, whose page was corrupt, and each attempt's read of the volume reached the other member. The plan now asks the
other sources too, and marks the block as suspect.

## A lost directory

No restoration is possible once the guest has written without a directory, because the maps lack those writes. So the replica is kept instead, as long as no write needs it.
If the directory has not changed since the replica left, the resync starts, since it keeps that block and so repairs the sources. A guest's first write
during that resync still damages the snapshots. Damage from a promotion delays nothing: the operator has accepted it.

Format 2 wrote no copy of the directory. The owner adds it as a change of its own, with the lowest priority, so a full node fails only that change.

## A lost entry that was never published

Setting `is_loss_scan_pending` before each `Lost` entry would make a guest's write wait for etcd. The swap of an unsealed takeover sets it instead, which costs
one paced scan of the maps after each crash of an owner.

## Faults that a model-labelled review found

Each has a scenario in `snapshot_restoration_scenarios.rs`, except those of the deferred blocks, which no longer exist.

| fault | fix |
| --- | --- |
| The second pass began with the resync, failed twice on the unreadable pool, and discarded its blocks | It skips a block only after an attempt with all replicas present and verified |
| Without space, an attempt ran every 22 ms, with two etcd writes each | The pause doubles up to 2 s |
| With one full member, the restoration blocked the resync that would have given the guest space | The blocks are deferred if that resync provides enough replicas with space, which requires space on its target. Otherwise the durable copy stays |
| A read-only owner with deferred blocks counted as settled, which lets a controller release it | It has work |
| A source without a readable directory gave an empty plan | The plan then uses the replica's directory |
| A paused replica replayed the overwrite of a block that only it could read | The read that times out ends its session, so it returns through the check. That includes a required replica: seeds 5012842, 5051366 and 5007472 lost a block to one corrupt copy and one hung disk. The read then waits until the volume is writable again, which the write would have needed anyway |
| A required replica whose disk took 0.9 s was ejected each time it returned, so the write was not acknowledged | The read's timeout doubles with each such ejection, up to an eighth of the I/O timeout, and starts only once the volume is writable |

A second model-labelled review, of the repair in place, traced three seeds.

| fault | fix |
| --- | --- |
| The check of one outdated replica was reading another when that one's resync started (20190934, 20006967). The result was discarded, but a further read would have ended the resync's session | The owner abandons the read, and the node does not answer it |
| With the directory and a page lost, the plan used the replica's directory. The sources could never store its blocks, so the resync waited even after a promotion or for writes (20006805) | The plan uses that directory only if it is unchanged, and then repairs it in place. A changed one is the directory check's decision |
| The simulator's operator deleted snapshots without a directory while writes waited, which hid such a wait | It then deletes only a snapshot that the status names |

## Wrong guesses

- I planned from the members' catalog. Its reads wait for an absent member that may have a valid copy, which blocked the resync. The plan now reads one source directly.
- The node counted these inspections against the scrub's queue limit, and closed the source's session.
- The scan for lost ranges took an empty map page with corrupt bytes for a hole, so reads failed in a range that nothing reported.

## A late member's writes

A review by reading (model-labelled) suspected that the check survives the adoption of a late member's writes. It did. `lost_entry_from_a_late_member_is_restored` lets the member answer during each request of the check, with a lost entry and its overwrite that only that member has.
The snapshot lost the block at 3 of 3 requests when the page had not changed before, since the list of changes lacked it, and at 1 of 10 when it had: the restorer's read of the page.
The first version of the scenario passed. It held the request for a second, which ejected the source, and the check then read again from the late member.

Comparing the inherited sequence in each step, as the loader does, would miss a finished check whose resync has not started. So each inherited write discards all checks and their results.
A guest's overwrite of a lost block does not restart the check: with an unreadable pool every first write makes a lost entry, and the resync would not start while the guest writes.
