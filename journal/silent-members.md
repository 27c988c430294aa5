# A silent member, and what the oracle knows of sessions

Five seeds failed at cfe7cc3. The causes are model-labelled.

## Product

**20142033.** A partial write fetched a block whose only valid copy was on a paused replica. Writes are sequenced in order, so all later ones waited.
The failure detector compares the replicas' progress on writes and confirmations, and neither was sent. Only the 30 s I/O timeout ended the wait.
The seed's replica was ejected already, but a member under either quorum does the same.

| option | result |
| --- | --- |
| Let later writes pass | Not built. Snapshots rely on the order of arrival. The passing writes would also end the replica's session after 3 s, and so fail the partial write just as the chosen option does |
| The timeout of a snapshot's copy, 600 ms by default | Not built. A short pause would give the guest EIO for a block that has a valid copy |
| That mechanism with at least 3 s, the timeout of an ejected follower | Chosen. The write fails, the block is reported as lost, and the replica's resync restores it |

A repair's fetch delays no write, and still waits without a limit.

**20840770.** The report asked whether the owner was draining, but a release after a gap in etcd has no drain. Every release now builds a final report.

## Oracle

| seed | cause | change |
| --- | --- | --- |
| 20038446 | It counted an `Opened` of the previous owner's session on the same connection | It follows each node's session id, and ignores other replies |
| 20176193 | A member counted as a follower until `Ejected`, which is not reported if the session ends before the commit that adds it | A follower is a member that still has the session in which it prepared the generation |
| 20001451 | A lost hole punch left data under a zero checksum on the only replica, so the block was lost. The run's last recovery zeroed it, as it does any data in a region without checksums | Zeros were the right content. The run scrubs again, and then requires identical members |

The owner does not repair such a block from its zero checksum alone: a table that format 1 wrote may have lost that entry, and the data would then be the last copy.

The check of service with faulty nodes ended at the first `NoSpace`, and took every replica in sync for one that cannot be ejected.
It now tries until its deadline, and then excuses only running nodes, and only if the last write failed with `NoSpace`.
