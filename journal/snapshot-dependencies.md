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

Restored blocks need a writable volume, and that may need this very resync. My first version waited. Random seeds reported `Unavailable` in 5 of 5,000
runs, mostly after transient read errors, and they were right: a guest must not depend on a snapshot. Now the replica waits only while another one is joining.
Otherwise the blocks stay in the owner's memory, as pending repairs do, and an owner that ends during that resync loses them.

A release waits up to 7 s for them. A longer wait would fail a guest's reconnect, since a gateway admits no client during a release, and gives up after 10 s.
Only a durable copy would also cover a crash and a gateway that displaces the controller. That needs a file on the target that a later owner can load, and is not built.

## A lost directory

No restoration is possible once the guest has written without a directory, because the maps lack those writes. So the replica is kept instead, as long as no write needs it.
If the directory has not changed since the replica left, the resync starts, since it keeps that block and so repairs the sources. A guest's first write
during that resync still damages the snapshots. Damage from a promotion delays nothing: the operator has accepted it.

Format 2 wrote no copy of the directory. The owner adds it as a change of its own, with the lowest priority, so a full node fails only that change.

## A lost entry that was never published

Setting `is_loss_scan_pending` before each `Lost` entry would make a guest's write wait for etcd. The swap of an unsealed takeover sets it instead, which costs
one paced scan of the maps after each crash of an owner.

## Faults that a model-labelled review found

Each has a scenario in `snapshot_restoration_scenarios.rs`.

| fault | fix |
| --- | --- |
| The second pass began with the resync, failed twice on the unreadable pool, and discarded its blocks | It skips a block only after an attempt with all replicas present and verified |
| Without space, an attempt ran every 22 ms, with two etcd writes each | The pause doubles up to 2 s |
| With one full member, the restoration blocked the resync that would have given the guest space | The blocks are deferred if that resync provides enough replicas with space, which requires space on its target. Otherwise the durable copy stays |
| A read-only owner with deferred blocks counted as settled, which lets a controller release it | It has work |
| A source without a readable directory gave an empty plan | The plan then uses the replica's directory |
| A paused replica replayed the overwrite of a block that only it could read | The read that times out ends its session, so it returns through the check. That includes a required replica: seeds 5012842, 5051366 and 5007472 lost a block to one corrupt copy and one hung disk. The read then waits until the volume is writable again, which the write would have needed anyway |
| A required replica whose disk took 0.9 s was ejected each time it returned, so the write was not acknowledged | The read's timeout doubles with each such ejection, up to an eighth of the I/O timeout, and starts only once the volume is writable |

## Wrong guesses

- I planned from the members' catalog. Its reads wait for an absent member that may have a valid copy, which blocked the resync. The plan now reads one source directly.
- The node counted these inspections against the scrub's queue limit, and closed the source's session.
- The scan for lost ranges took an empty map page with corrupt bytes for a hole, so reads failed in a range that nothing reported.
