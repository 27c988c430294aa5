# Checks that could not fail

A review by a model found two planted bugs that survived, two exemptions that were wider than their reasons, and three unexplained seeds. All causes are model-labelled.

## The surviving planted bugs

| bug | why it survived | test now |
| --- | --- | --- |
| `snapshot-read-without-copies` | A read keeps its blocks from one replica to the next, so it needs no donor, and each scan found a whole replica | `scan_combines_map_pages_that_no_replica_has_together` |
| `restoration-ends-before-its-writes-are-durable` | The hung disks answered no read, with or without the rule | `restored_entry_is_durable_before_the_resync`, with `SetWritesHung` |

Wrong guess: letting the disks answer reads was not enough. With the bug the whole resync took 5 ms, so the target was intact again when the test looked. The test now requires its old position too.
In that run the resync's stream gave the target the restored blocks, so the test shows the broken rule and no loss.

## The exemptions

| exemption | now | measured |
| --- | --- | --- |
| `power-cut` required no service if one history remained after a restart of etcd | The operator applies the plan. `check_confirmation` accepts it only under a waiver that the owner knows to be in force, and with the history of every member that is neither waived nor removed | Of 2,000 seeds from 742000000, none fails and 1,950 serve without the dead node |
| `reverts` never checked the service beside a faulty node | It is skipped only while the record shows a revert | Of 3,000 seeds from 743000000, none fails and 283 reach that service |

Three of 1,500 seeds of `power-cut --snapshots --clones` then failed in the check itself: it read a block that the parent had lost, and that a write had therefore marked. It now reads another block.

`volume_that_fits_on_no_node_fills_no_other_node` has three tenants of 34 MiB on each node, so that by calculation one move fits and a second would pass its bound of 90%.
The test still passes if the controller ignores the thresholds, probably because a node stops a copy at 90% by itself. So it checks the result, and not the controller's part in it.

## The seeds

- **741063591** was [an error of the oracle](bugs/oracle-checked-group-before-its-revert.md).
- **450074237** was [a bug of the product](bugs/clone-write-needed-lost-block.md).
- **132125269**, at 6f56f883, is a correct mark that comes one start late. By its trace and the code, the disk misdirected the first three batches of a log, and one landed at offset 487,424.
  The first recovery found the format's marker at offset 0, and so searched only the next 409,600 bytes. A new batch then replaced that marker, so the second recovery searched from the next one on, and found the stray batch.
  That batch proves that durable records are missing, so the mark is right. The oracle expects it at the first start, and is unchanged: the simulator's log is now shorter than the search, and the seed has moved.
