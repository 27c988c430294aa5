# Upgrades: the cluster's format, and data from before the digests

## One restarted daemon disabled the cluster

a8a0650 rewrote the cluster record in its format at its first start, and converted its data directory. Every 0.1.0 daemon then refused etcd.

| option | verdict |
| --- | --- |
| Write the old format while older daemons run | Needed for rolling upgrades from 0.2.0 on. Formats 1 and 2 cannot share a wire with 3, so it gains nothing yet |
| Check at each daemon's start | Misses `init` and the credential commands, and a gateway must start without etcd |
| A precondition of every etcd call | Chosen. One place, and each caller gets the error that names the older daemons |

The format has a key of its own with a plain number, so that an explicit command can raise it later, and any release can read it.
The raise compares the modification revision of the whole range of registrations, which closes the race with an older daemon that registers after the check.

Wrong guess: converting the cluster record stops every older daemon from registering. It stops 0.1.0, but a8a0650's gateways and controllers read only the
revocation list first, and such a controller would win the election as the oldest. So the raise converts that key too, or creates it empty. A daemon that has passed
that read still registers, because its write depends on its own key alone. The election therefore skips older formats, and status warns.

In a run outside the test suite, with the binaries of 417a29b and a8a0650: a new node beside running old daemons named them, and its directory kept its hash. The old binary then reopened it.
After the raise, an old node, gateway and controller logged the format error, did not register, and left the volume records unchanged.

## A lost write from before the digests

Comparing root digests needs equal positions, which a volume under load does not have, and a new request. Comparing checksums needs neither, and reuses `Inspect`.
It reads 0.4% of the data once for each volume. Holding all reads for that scan would exceed the I/O timeout on a large volume, so reads wait only for their own 64 MiB.

Differing checksums alone are no conflict: a copy that has lost only its checksum is corrupt, and can be repaired. So the differing blocks are read from each member. A
verifying `Inspect` would do that too, but it waits behind resyncs. A snapshot is read from one replica, so its creation waits for the scan, and its readers refuse the conflicts in the record.
A model-labelled review found that each rejoin by replay restarted the scan, and that a restored record repeated a finished one. Both now keep their progress.
Snapshots of format 2 stay readable during the scan, since refusing them would make those of every detached volume unreadable until it has an owner.
The majority does not win, for the reason in `lost-blocks.md`.

## A full etcd

`costTxnReq` in etcd's `quota.go` counted only top-level puts until July 2026 (3.5.33). Every swap is nested in a batch, so the 3.4.23 of the tests never refused one.
A put in the batch's failure branch, which never runs, makes all releases behave alike. The price is that old releases no longer fail over while they are full.

With real refusals, one briefly silent member stopped its volume until etcd had space: reads of etcd worked, so the owner began the ejection, and took each refusal for an unknown outcome.
Wrong guess: a returning replica would show it too. Its report is refused first, and the owner then starts no change.
A refusal is not final by itself: `quotaApplierV3` applies the transaction and then returns the error, and an earlier attempt may be in flight. So a swap counts as refused only after
one attempt and a read of the unchanged record, and the change is abandoned only if that was its first swap. A restore can erase an applied swap before that read, so no gap may lie in between either.

## Discarded writes

The node could report its files in its registration, which needs no protocol change. But the report would vanish with a node that is wiped or never returns. So the
volume record names the file, and the resync or deletion waits for that. After a crash in between, the replica still holds the writes, and the next owner repeats both steps.
The acknowledgement names its files, so it cannot clear a report that the operator has not seen.
