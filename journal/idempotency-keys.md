# Idempotency keys

## Problem

A control plane could not repeat a request. A repeated creation, snapshot or writable attachment got 409, a repeated read-only attachment made a second one,
and the CLI ended with "the change may have been applied". A handler is not one write: it writes a record, waits for an owner and for replicas, and may write again or undo.
The controller can crash after any of these.

## Options

| design | why not |
| --- | --- |
| Store the response, and run the handler again after a crash | A crash between the effect and the response repeats the effect. "Detach all" then ends a later attachment, and a revert erases what the guest has written since |
| Also derive ids from the key, so that handlers recognize their effects | It covers creations only while they exist. A volume that was deleted meanwhile returns with an id that has a tombstone |
| Mark "has written" in the effect's transaction, and refuse to continue after that | It is safe, but each crash then leaves an error and unfinished waits, which is what the key should resolve |
| Number the handler's writes, and skip the first N | Loops and changes that write nothing shift the numbers between attempts. A skipped closure also leaves its results unset |
| **Store the replaced value with each write, and evaluate the closure on it again** | chosen |

The first four were rejected on these counterexamples, and not built. With the chosen design's replay switched off, which gives the second, 7 of the 9 crash tests fail.
The two that pass take snapshots, which their request's time identifies.

## Design

- One attempt owns the request's record, and each of its writes requires that record. A successor first replaces the record and then lists the writes, so it misses none.
  Without that condition, a controller that was paused for 7 s reverted a later change in the test. Liveness only decides when a successor may start.
- Recording and replay are in `update_entry`, `create_entry` and the deletions, through a task-local. A takeover's first swap runs on another task, so it gets a client that carries the write.
  It uses that client only if the swap has the change: a takeover omits it after an etcd restart, and a recorded detach that never happened would be reported as done.
- A failed handler that has undone its write calls `forget_writes`. The first design lacked that, and a retryable error would have been replayed for a day.
- Final errors are stored too. Otherwise a delayed duplicate of a refused deletion succeeds later.
- Ages come from the elected controller's monotonic clock. A lease for each record was rejected: an expired lease fails every other operation of a batch.

A handler that starts a takeover with a change must ask `has_earlier_writes`, since no closure can be replayed there. If it does not, the takeover omits the change.

## Names

The first design stored only the id of the path's volume. Every other name was resolved again by each attempt, until its write was recorded.

| design | result |
| --- | --- |
| A resumed bulk deletion spares volumes that are newer than the request | Built and removed. It deleted an older volume that was renamed to one of the names, and it compared two controllers' clocks |
| Each handler stores its ids with its own first write | A crash before that write leaves the names open, and the client cannot tell which write a crash has followed |
| **The request's record has the ids from its creation** | chosen. They are listed in the request's order, since 20,000 names exceed a transaction |

The audit of all routes found the same fault in a group's members, a clone's source, a path whose volume did not exist at first, a snapshot's deletion, revert, attachment and detachment,
and both removals of a node's disk. With the comparisons disabled, a resumed request reverted, cloned and deleted a later snapshot, and removed a node with a new disk.
An evacuation still ends attachments that its gateway got between two attempts, as its result promises.

## Lost records

After a loss or restore of etcd, a repetition found no record and ran again.

| route | what a repetition could do |
| --- | --- |
| deletion or rename by name, revert, removal of a node or disk | destroy or misname later data |
| detachment, takeover, evacuation, revocation of sharing | fence a later guest |
| attachment | add a second one, or readmit a fenced client under its id |
| creation of a volume, clone or snapshot | duplicate one that was renamed, or recreate a deleted one |
| settings, drain, maintenance, recovery | revert a later change, or waive a later outage |
| rebuild, revocations, finalization | nothing that a first execution does not; they stay allowed |

| design | why not |
| --- | --- |
| Allow the routes that an id makes harmless | Only deletion and growth qualify, so a client still needs another mechanism for the rest |
| Log the keys on the controllers' disks | It adds a sync to each request, and controllers often share etcd's machines. So it needs the chosen design as a fallback |
| Store the keys on the volume's replicas | A deleted volume has none, and nor have nodes and bulk requests |
| Read a time from the key, as in UUIDv7 | It trusts the client's clock |
| A request header that names etcd's history | A client's middleware would update it between two attempts, which defeats it |
| **The key starts with an id of etcd's history** | chosen. Another prefix is another key. Keys without one are refused |

The rejected ones were not built. The price is that every client must read the prefix, and that no request resumes across an etcd restart.

0.2.0 accepted a key without a prefix, except for a day after a rebuild. That was a wrong trade: a restore that nobody reports equals a restart, so such a request [ran again](bugs/unprefixed-key-ran-again.md).

## Cost

A key adds two sequential writes. The check of its history adds one read, which the table does not include.
These are medians of 30 alternating requests, on 10 nodes and 3 etcd members on tmpfs, with a release build without LTO.
The 32 cores had a load average of about 50, so only the differences mean much.

| request | without a key | with one |
| --- | --- | --- |
| create | 59 ms | 57 ms |
| label | 52 ms | 61 ms |
| attach | 53 ms | 61 ms |
| rename | 69 ms | 77 ms |
| delete | 24 ms | 33 ms |
| create 2,000, three runs | 2.5, 1.4, 1.7 s | 4.1, 2.7, 2.2 s |
| delete 2,000, three runs | 1.5, 0.8, 0.6 s | 1.5, 0.7, 1.0 s |

A creation with a key writes each record twice. Storing only its id would save most of that, but needs a second kind of replay.
Deleting the 2,000 with six parallel commands took 47 s in one run on that cluster. One command with all names took 1.1 to 1.4 s.

## Open

- A promotion's swap is not recorded. Its preview prevents a second one, and the repetition answers `interrupted`.
