# Reverts and backups

An operator could take a snapshot, but a revert needed `nbdcopy` over the whole volume, and a backup a shell recipe with one process for each extent. Neither was atomic.
[docs/internals/backups.md](../docs/internals/backups.md) describes what was built.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| How to revert | Forward writes by the owner | A switch to the snapshot's map takes constant time, but a replica's image would no longer be the raw volume, and every read would need a map |
| Where the intent is | In the snapshot directory, so it is in the same history as the blocks | Only in the record: after a loss or restore of etcd, a client would read a blend |
| Who may start a request | Only the owner whose takeover added it | Any owner: a restore of etcd would repeat an old revert over a guest's newer writes |
| How a pass resumes | It compares each block, and skips the equal ones | A durable cursor needs further writes of the directory, and is wrong after a promotion |
| Whether a base is unchanged | Its saved blocks are compared with the volume's | "Its map is empty" fails after a revert or an undone import, which leave their entries |
| Dropping those entries | Not done. They count in later deltas and in the used space | Freeing them races with the snapshot's readers |
| The identity of an imported snapshot | A new id, and its origin's id beside it | The same id: a reader relies on an id being unique to the write that created it |
| An import into a smaller volume | It writes past the size, and grows the volume last | Growing first would make a truncated stream change the volume |
| The data path | The controller, which already owns detached volumes | Gateways have no HTTP API or tokens |
| A failure during an export | The connection closes, and the command resumes, which returns the error | An error frame would be stored in files, and would not survive a controller's restart |

## What the tests found

The simulator's checks and the product were written by the same model, and no other has reviewed them.

- An owner that released the volume could leave a finished revert active in the record, or report a completed one as cancelled. The outcome is now derived from the directory at each publication.
- After a promotion, a queued deletion removed the snapshot of a running revert that the record did not list yet.
- A revert whose writes failed showed no obstacle.
- `--skip-corrupt-blocks` trimmed every block of a lost map page. In a clone that was not flat, a snapshot then saved unset blocks as zeros. Such a revert now compares first.

Two of 8,000 seeds did not converge while the profile still destroyed all copies of several blocks of the snapshot area in one run. Neither had started a revert.
In one, a write waited for an unreadable pool, which is a documented limit. In the other, the volume stayed read-only after it lost its directory, a header and a map page. The profile then destroyed only one block in each run, which hid that bug. A [review](combined-features.md) has fixed it and restored the damage.

## The growth of an interrupted import

An incremental import grows the volume, and then stores its snapshot. A crash in between leaves the former content at the new size. Neither of these was built:

| option | obstacle |
| --- | --- |
| The next owner completes an import whose record has grown | The record does not show that its replicas have all the import's writes. After a promotion or a waiver, it would store a snapshot that lacks some |
| The owner grows the volume when it publishes the snapshot | Until then the snapshot has blocks past the size, which the sweep of the tail zeroes if another snapshot is damaged. An owner of 0.2.0 would never grow it. It needs format 7, and a change of the simulator's oracle |
