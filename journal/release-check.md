# The check of release 0.2.0

Model-labelled: a model that wrote none of the product listed the promises, recorded clients under faults, and followed the guides before it read any source.
**No run of the final code lost a write or gave a wrong answer.**

The runs used release builds, data in memory and etcd 3.4.23, on 32 shared cores at a load average of up to about 90. The two former releases were debug builds.
d458f34f has the final code, and 5a8a564b adds only the version number.

## Method

The [fault runner](../docs/internals/fault-runner.md) supplies power losses, disk errors, rollbacks, divergence and overlapping writers.
The **recorder** is outside this repository. It extends that of the [check of clones](check-of-clones-and-backups.md), in which each read has exactly one valid result, by:

- its own vhost-user front end, which reconnects with its unanswered requests and pauses its queue. Each attachment chooses that or NBD at random;
- migrations, and detached clients that keep reading, writing and reconnecting for up to 20 s;
- packets that iptables drops in one or both directions, also between etcd members, and corruption of one node's images;
- an API client that reuses one volume name, and repeats its earlier keyed requests;
- upgrades under faults. **6e9e929 has format 4, so it allows no rolling upgrade.** Its runs stop or kill all daemons while the clients keep resending. The rolling runs start from 85293727, of format 5, and mix both programs until `finalize`.

## Promises

The counts are those of d458f34f. P1 to P5 are the brief's promises, as the [fault model](../docs/internals/fault-model.md) states them.

| promise | check | count |
| --- | --- | --- |
| P1, P2: no acknowledged write is lost, and a read returns the newest | The runner's history is linearizable, and the recorder's reads equal its model | 1,425,896 writes, 1,574,761 reads |
| The same over vhost-user | The part of those | 360,890 writes, 367,964 reads |
| P3: only a proven replica serves | No request succeeds while only stale replicas run, or an awaited machine is absent | 37 required refusals |
| P4: a diverged replica is quarantined | Both histories export intact until a choice | the scenario `divergence`, in two runs |
| P5: replicas in sync are equal | The runner's final images, and the recorder's replica exports | 60 and 147 |
| A detached client reaches nothing | No request succeeds, and no successor reads its data | 520 clients, 3,644 requests, 4,731 refused connections |
| A migration loses nothing | The model holds across handovers | 817 |
| A snapshot is one instant, and never changes | One instant of the command explains every sector; later reads are equal | 276; 28,973 |
| A group is one instant, on all its volumes or none | The same across its members; a failed group does not appear later | 141, of which 129 had a clone; 77 listings |
| A clone has its parent's content, and pins it | Its model starts as the parent | 6 refused deletions |
| No client sees a revert half done | The whole volume equals one content | 43, and 7 failed or killed |
| A delta applies wholly or not at all | The same, also for truncated streams | 28, and 17 failed |
| A stream or a diff has every change | The recorder's decoder applies it to the model | 119 and 34 |
| Block status hides no data | No range with data is reported as zero | 66,629 |
| A corrupt block is never returned | The reads above, and a final scrub | 636 corrupted blocks |
| A keyed request takes effect once | The volume's id, content, attachment and snapshot stay | 3,638 answered repetitions |
| Volumes recover, and a rolling restart fails no request | Every volume is healthy at the end; `scripts/test-upgrade` | each run of the runner, and of the recorder with guests |

A script also killed the controller and the nodes during the import of a larger delta. After a later growth, the new range read as zeros.

## The checks can fail

| change | result |
| --- | --- |
| One read of the runner's history returns an older write, a later write, or zeros | `StaleRead`, `UnwrittenData`, `LostWrite` |
| One write is removed from that history | `UnwrittenData` |
| One value of each of the recorder's comparisons, a block status, or a group's interval | rejected in all 16 kinds that were changed. That run reached too few reverts and successful imports |
| A client is probed before its detach | rejected 15 times, over both protocols |
| A repeated API request gets a new key | rejected: an attachment has ended |

## Runs

| tool and seed | commit | subject | faults | writes | reads | result |
| --- | --- | --- | --- | --- | --- | --- |
| runner 130 | 5a8a564b | all kinds, vhost-user | 49 | 182,705 | 164,381 | pass |
| recorder 30 | 5a8a564b | upgrade from 6e9e929 | 23 | 138,203 | 163,140 | pass |
| recorder 31 | 5a8a564b | rolling upgrade, etcd | 12 | 134,423 | 160,126 | pass |
| runner 120 | d458f34f | all kinds, NBD | 47 | 228,594 | 212,407 | pass |
| runner 121 | d458f34f | all kinds, vhost-user | 46 | 222,775 | 203,836 | pass |
| runner 122 | d458f34f | site power losses | 3 | 13,152 | 12,166 | pass |
| recorder 20 | d458f34f | groups; loss and restore of etcd | 23 | 276,882 | 329,959 | pass |
| recorder 21 | d458f34f | upgrade from 6e9e929 | 24 | 145,068 | 172,557 | pass |
| recorder 22 | d458f34f | keys; loss and restore of etcd | 13 | | | pass |
| recorder 23 | d458f34f | corruption, gateways, links | 53 | 259,948 | 310,582 | pass |
| recorder 24 | d458f34f | rolling upgrade, wiped nodes | 27 | 279,477 | 333,254 | pass |
| runner 105, 106 | 96fd776a | vhost-user; clones, reverts and resyncs | 78 | 471,406 | 448,863 | pass |
| recorder 16, 17 | 96fd776a | groups, etcd, wiped nodes | 103 | 799,420 | 953,399 | pass |
| runner 103, 104 | a71ffd00 | site power losses; from format 5 | 46 | 212,257 | 203,975 | pass |
| recorder 13 to 15 | a71ffd00 | keys, etcd, a crashed 6e9e929 | 80 | 567,438 | 676,143 | pass |
| runner 102, 9203 | 4bc7f01c | vhost-user | 108 | 646,231 | 609,239 | pass |
| recorder 9, 10 | 4bc7f01c | groups, etcd, corruption | 92 | 670,072 | 794,548 | pass |
| recorder 12 | 4bc7f01c | keys | 34 | | | the recorder's error |
| recorder 8 | 261ecc30 | corruption | 41 | 244,923 | 293,181 | pass |
| runner 101 | 6bbc9bbe | NBD | 49 | 254,390 | 266,853 | pass |
| runner 102 | 6bbc9bbe | vhost-user | | | | **`StaleRead`** |
| recorder 4, 6, 7 | 6bbc9bbe | etcd, both upgrades | 66 | 736,434 | 878,255 | pass |
| recorder 5 | 6bbc9bbe | etcd, wiped nodes | 30 | 506,493 | 604,385 | timeouts |

A first trial of the recorder, with 10 faults, passed too. `scripts/test-upgrade` passed from 85293727 to 96fd776a, d458f34f and 5a8a564b.

## Findings

- **Seed 102 at 6bbc9bbe** reproduced the [repeated write](bugs/repeated-write-in-a-migration.md): a write that was unanswered for 8 s replaced a later one of the other gateway. That seed and the original one pass with the fix.
- **Seed 5** restored etcd after nodes were wiped. The rebuild rightly asked for `--lost-node`, which the recorder did not give. Its last repetition then failed with "volume records keep changing", which blocked all attachments. The rebuild now repeats itself for a minute, and the recorder follows the advice.
- **Seed 12:** the recorder's operator deleted a refused volume by name, just after its client had created a successor. The client now waits for the rebuild.
- `node maintenance start` exits with 1 for a dead rack that has an etcd member, although it takes effect. A clone's lost block cannot be overwritten while the clone has a snapshot; deleting that ends it. Both are [known issues](../docs/known-issues.md).

## The guides

The tutorial ran in a fresh clone. The deployment guide and the runbook ran on seven Debian 12 containers in network namespaces, with systemd 252, the package, and XFS on loop devices. Both used a prebuilt program.
The tutorial and the six steps of the deployment worked as written, and no procedure of the runbook lost data. Discarded writes were produced on a local cluster.

Ten remarks led to corrections. The worst: `volume export` failed on the guide's own cluster, where the runbook needed it before a promotion, and the workstation lacked `etcdctl`. The corrected deployment, an import of an image, a promotion and a loss of etcd then passed on fresh containers, last with the package of 5a8a564b.

Of 91 variants of the four sample configuration files, in other encodings and with typing errors, 48 gave the same result, and 43 were refused with their cause.

## Not covered

- Real disks and networks, more than eight nodes, volumes above 1 GiB, and the brief's latency target.
- QEMU guests, libvirt and AppArmor. So the refusal of a migration with stale memory is untested here.
- TCP clients and shared volumes under faults, and replaced clients of plain names.
- Promotions together with groups or clones. Power loss together with groups, or with a loss of etcd.
- The runbook's copy of an unreadable file with `dd`, and several unmounted disks at once.

## Planted bugs

Each of the 428 bugs was run at least once: about two thirds only at 6bbc9bbe, and the others at d458f34f. The oracle was corrected between those commits, so a bug of the first group may no longer be caught.
Eight survived. Six of them now fail a test when their patch is applied to the source directly:

| bug | why it survived | test |
| --- | --- | --- |
| `copied-regions-stay-dirty` | The test only read blocks, which the peers' dirty sets probably prove current too | `bitmap_of_a_rebuilt_replica_covers_the_streamed_writes` checks the bitmap |
| `clone-flat-after-promotion` | No test in the runner's checks | `clone_needs_its_parent_again_after_the_promotion_of_a_replica_that_missed_the_copy` |
| `clone-cancelled-write-continues` | The same | `write_that_waits_for_the_parent_ends_with_its_client` |
| `rebuild-repeats-conflict-migration` | The same | `rebuild_drops_unmarked_conflicts_only_for_a_later_compared_head` |
| `peer-dirty-set-ends-with-another-disk` | The same | `peer_dirty_set_belongs_only_to_the_disk_that_left` |
| `group-aborted-by-promotion` | The runner left out the module of its test | `promotion_keeps_a_listed_snapshot_whose_request_a_restore_has_brought_back` |

Two still survive, and are not traced. `snapshot-read-without-copies` passes the scenarios that were written for it, so another path may supply those blocks. `restoration-ends-before-its-writes-are-durable` was run only at 6bbc9bbe.
