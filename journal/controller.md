# The controller

## One view, and whole passes

The choice was between an incremental scheduler, with a queue of affected volumes per event, and a pass over everything. A pass
over 6,000 volumes takes 8 to 16 ms, and over 18,000 takes 32 to 61 ms, on a busy machine. So the controller recomputes everything
after any change, and then pauses for 20 times as long as that took, at most 1 s. There is no dependency tracking to get wrong.

The first version had one watch per table. A record could then be ahead of its owner's registration, and every handler had to wait
for its own write in the right table. With one watch of the whole store, a request reads etcd's revision and waits for the view to
reach it. That is one extra read per request, and it also covers changes made through another controller or by a gateway.

## Timers are in memory

Replacement delays could be stored in etcd. That needs synchronized clocks, and it would not cover a node that is registered but
unreachable from the owner, or a quarantined replica. The planner instead times each replica's unusable state itself. A new leader
starts again, which only delays a replacement.

Two traps showed on paper, and have tests:

- After 3 h, the first node of a rack to return turns the other 29 into single nodes that have been down for over 30 min. So a
  rack counts as down while most of its nodes are, and the node delay runs from the end of that.
- While a cluster starts, nearly every volume is briefly below `min_write_replicas`. Repair "at once" would start thousands of full
  copies. A detached volume whose nodes were already down at the election waits 2 min.

## A replacement does not retire the old replica

Marking the lost replica as retiring would need an undo when it returns. Instead the replacement is just a fourth assignment, and
one rule runs afterwards: once three replicas in three racks are in sync, the earliest assignments win. "Keep the old one if it
returns first" follows from that.

A quarantined replica is replaced after the node delay, not at once. A resolution copies only the differences, while a replacement
copies everything, and the volume has the same redundancy as with one node down.

## Deletion needs evidence

A missing record is what a lost etcd looks like, so it deletes nothing. Deletion takes a tombstone, or the answers of three members.
The first form of `DeleteReplica` named only the instance. A paused controller could judge a surplus replica, the same instance could
be assigned again and rejoin, and the late request would delete a member. The request now names the position too.

A diverged replica that is found unassigned goes back into the record together with its quarantine entry. With the assignment
alone, the planner would see a surplus replica that is merely behind, and unassign it again before any owner had classified it.

## Rebuild refuses per volume

Refusing the whole rebuild while any node is absent would never succeed with 900 nodes. Trusting a restored record because no
reachable replica contradicts it is wrong too: the two absent members may have ejected the one that answers. So each doubtful volume is
marked as outdated in its own record, and the cluster-wide mark is lifted.

A prepared entry that all its members hold becomes the head. It may have been committed, and then writes were acknowledged that the
excluded replica lacks. If it was not committed, committing it now is harmless.

## HTTP on loopback

Loopback traffic does not leave the host, and plain HTTP lets a browser open the page without importing the cluster's CA. So HTTPS
is automatic only on other addresses. `loopback_https` turns it on behind a proxy that forwards connections unchanged.

## A creation with a slow etcd

One timeout used to fail a volume for good, and the other names then made a repetition fail. Making `volume create` idempotent was rejected: two
callers that choose one name would share a disk without an error. So the controller retries, and `--skip-existing` is explicit.
The timeout is on the progress of the whole request, since one per volume would multiply by the number of batches when etcd is down.
A failed first takeover is not retried in the handler. The elected controller already takes over any volume without a head.

With 90 nodes, and all three etcd members on one core beside 25 busy loops, creating 600 volumes failed in three of three runs before. It
finished in three of three after, in 9 to 28 s. Beside 80 busy loops no write was answered within 60 s, and it failed with that reason.

The first test passed on the old code too: it paused etcd after the last record was written, and coordinators retry by themselves.

## Two replicas in one rack

The planner already restored three racks, because it counts distinct racks and not replicas. Only the report was missing. The state stays `healthy`,
since `degraded` means missing copies to scripts that wait for it, and the volume appears under `--needs-attention`.
