# Review against the specifications

A model that had not written the code read commit `582aa3a` against the sources below. All verdicts are model-labelled, and come from
reading unless a test is named.

| source | version |
| --- | --- |
| NBD: `doc/proto.md` | `NetworkBlockDevice/nbd` at `d420410`, from fixed newstyle to the error values, without the details of `OPT_LIST`, `OPT_STARTTLS` and `OPT_INFO` |
| etcd: API guarantees for 3.5, `server/etcdserver/txn/txn.go`, `api/v3rpc/rpctypes/error.go` | single stored versions. The tests run 3.4.23 |
| Linux manual pages: `fsync`, `readv`, `sync_file_range`, `fallocate`, `lseek`, `flock`, `rename` | 6.03 |
| Linux: `fs/sync.c`, `fs/ext4/fsync.c`, `fs/iomap/direct-io.c`, `fs/iomap/seek.c`, excerpts of `io_uring/rw.c` | single stored versions. The first two are years old |

XFS, Btrfs and etcd's lease and watch implementations were not read.

## Faults

| fault | source | result |
| --- | --- | --- |
| A creation whose reply was lost was repeated. If the entry had been deleted meanwhile, the repetition saw "absent" and created it again | etcd: an unanswered operation may have completed | Fixed: the outcome is unknown. `creation_whose_reply_is_lost_does_not_undo_a_deletion` |
| An answer from before a loss of etcd that arrived after its detection raised the known revision again, so the loss was reported twice. A second report can undo a rebuild | etcd: only one cluster's revisions are ordered | Fixed. `calls_that_began_before_a_regression_do_not_report_it_again` |
| `credentials create` and `issue` synced nothing, so a power loss could empty the authority's key after its certificates were handed out | `fsync(2)` | Fixed. The test covers the list of paths; the calls were checked once with `strace` |
| STARTTLS was accepted from a client without `FLAG_C_FIXED_NEWSTYLE` | NBD: such a session must not use TLS | Fixed: where TLS is required, it is closed. `access` |
| TLS 1.2 worked only because an HTTP dependency enabled it | NBD: a server with TLS must support 1.2 | The `nbd` crate enables it, and `access` connects with it |
| A second orphaned image of one volume replaces the first, which may be the last copy | `rename(2)` replaces its target | Fixed: the name gets another `.orphaned` |
| After a lost log, the rename to `.orphaned` is not synced if no replica remains. A power loss undoes it, and the next recovery deletes the image | `fsync(2)`: entries need a sync of the directory | Fixed: each rename is synced |
| `local up` syncs neither `cluster.json` nor configuration files nor credentials | `fsync(2)` | Left: a local cluster is for tests, and 2,700 nodes would need over 10,000 syncs |

## Deliberate deviations from NBD

| the specification | the gateway | why |
| --- | --- | --- |
| Requests before `CMD_DISC` must be handled | Drops the unsequenced ones once the client has closed its socket | The client may resend them elsewhere, and a late copy would overwrite newer data |
| A stopping server should answer with `ESHUTDOWN`, and end TLS first | Closes the socket | An error would reach the guest. After a close, QEMU reconnects and resends |
| `NO_HOLE` must provision the range | Provisions it on the members, but a resync or a later write of zeros leaves holes | Checksums do not record allocation. A full disk ejects one replica, and gives the client no `ENOSPC` |

## What matched

**NBD.** Option and chunk layouts; `ERR_TLS_REQD` before any other option; no plaintext read ahead of the TLS handshake; a failed
`SET_META_CONTEXT` clears the selection; `base:` lists but does not select; FUA on every command; `DF` only with structured replies; errors of
reads as chunks; `REQ_ONE` and extents within the request; error numbers; the payload of a refused write is consumed; messages are at most 4,096 bytes and escape NUL.

**etcd.** No request sets `serializable`, and a batched read starts after its callers did. All comparisons of a batch, nested ones too, see the
state before it, which is safe because a batch writes each key once. A listing reads its later pages at the first page's revision. A watch starts one revision after
its read, is never resumed, and ends on compaction. Nothing but liveness depends on a watch or a lease. A write with a lease is not batched, since an
expired lease fails the whole transaction. `OutOfRange` also means a future revision, which the callers may treat like a compaction.

**Linux.** `RWF_DSYNC` covers only its own range and may become a FUA write without a cache flush; the engine relies on it for nothing else.
Short transfers, `EINTR`, `EAGAIN` and `UIO_MAXIOV` are handled in both backends. `sync_file_range` only paces, an `fdatasync` follows, and the
error that it consumes fails the disk. Lengths and punched holes are synced before the checkpoint's header, and new files with their directory.
`SEEK_DATA` reports an unwritten extent as a hole, but a direct write converts it before it completes. A `flock` lasts as long as an io_uring request holds the file.
The witness and exported images are synced, renamed, and then their directory is synced.

## The fault checker

| earlier change | verdict |
| --- | --- |
| The timeout for a stuck volume went from 120 s to 300 s | Reverted. The slowest recovery had taken 75 s, so no run needed it. Its reason, slow resyncs, did not apply to most of the waits that share it |
| A failed write that was read may disappear, if the reading connection never had a write acknowledged | Too wide. The promises allow that only for an inherited write, and only under a later owner. It also accepted an owner that returned a write and then older data, which the simulator rejects. Now both conditions apply, unless overlapping connections show that a migration may have changed the owner |

A history does not say whether a volume was read-only, so a connection without an acknowledged write still stands in for that.
