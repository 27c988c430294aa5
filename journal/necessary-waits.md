# The waits that remain

A volume should wait only while an absent machine could know of a later write. For each wait below, a harmless run and a harmful one leave the same bytes on every reachable machine.
The pairs are model-labelled, and only the first is checked by a test.

| wait | the harmless run | the run in which service would lose or change data | what ends it |
| --- | --- | --- | --- |
| A node fails soon after etcd restarted during a generation change | The node has a write that was never acknowledged | The commit succeeded, the write was acknowledged, and a restore erased the commit. See `restart_before_a_commit_equals_a_restore_after_it` | That node, or `cluster recover` |
| The same during a promotion | The promotion was only prepared | It replaced a prepared entry whose commit a restore erased, and that entry's other member was rolled back. Or it was committed, and a read has returned the write | The same |
| The only reachable member has a write that was not announced | All members stored it, and it was acknowledged | Only this member has it. A read returns it, and the member is then lost together with etcd, so the others serve the older block | Any other member, or the former gateway |
| A replica has shown a write, and has lost it before any proof | Only that replica had the write | It was acknowledged, and the other members were rolled back at their restart | A promotion. If the disk was replaced, also `cluster recover` |
| Two of three etcd members were down at once | They only restarted | One was restored from a copy, and elected the third, which had lagged behind the commits of the first two | The dead node, or `cluster recover` |
| Racks of 2, 1, 1 and 1 nodes, with two single nodes down, finish no round | | See below | One of those nodes |

## Attempts

**A bound from the members that have not restarted.** If too few replicas can have stored a write, it was never acknowledged, so the confirmation need not require it. That is no help with `min_write_replicas` 1, which the first row needs.
In the second row it would drop a write that a promoted replica has returned before its activation was durable. Not built.

**The former gateway's saved position.** It would show the acknowledgement in the first row, but it is up to 1 s old after a reboot, and the record does not say whether there was one. So it can only raise a bound.

**Quick restarts of single etcd members.** A script kills each member as soon as the previous one answers `/health`, and still caused an etcd restart after 6 kills on a loaded machine.
By the code, the leader is killed, and a follower dies within milliseconds of the election, before any daemon has seen it in the new term. Nothing then shows that it was up during that election.

| option | objection |
| --- | --- |
| Poll the members every few milliseconds | It only shortens the race. Its result would also have to outlive the connections, and a restore can repeat a term |
| `etcd_server_leader_changes_seen_total` of the restarted member | It counts a leader that was lost and found again in one term too |
| Trust the one member that kept running | That served old data after the restore of one member |

**Three of five nodes as a quorum.** Let rack a have the nodes a1 and a2, and let b be the third running node. After a round of those three, a power cut that rack a does not survive leaves only b as a witness.
If b's disk and etcd were rolled back, that equals a power cut without any round. So either that check waits for rack a, which makes the loss of one rack need an operator, or one rolled-back disk hides a restore.
A mark that permits such a round does not help, since the restore erases it too. The present rule costs something only while two racks are down.
