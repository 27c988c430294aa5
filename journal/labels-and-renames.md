# Labels and renames

## Settings on the replicas

A rebuild lost the I/O limits, and would have lost labels and a new name too. The replicas already stored the name and the attachments, but only with a takeover's fence.

| design | result |
| --- | --- |
| A takeover for each change, as for attachments | It pauses the guest, and stops it if its gateway cannot reach etcd. A label is not worth that |
| **The owner sends the settings when their version changes, as it does the size** | chosen. The test asserts that the epoch stays |

The command shares the resize's wait for `min_write_replicas` replicas. A rebuild takes the replica with the highest fence, and then the highest version,
because versions repeat after a restore. It keeps the record's settings if their version is not lower.
The label's new field is boxed: inline, it grew every `Request` to about 300 bytes.

`finalize` gives the replicas the limits of format 5. Without that step, they would survive a rebuild only after their next change.

## Rename

The record's key, the gateways' indexes, each host's table of processes and the export names all contain the name.

| design | result |
| --- | --- |
| Key the records by id, with an index of names | It would allow renaming an attached volume, but changes every reader of a record and needs a migration |
| **Move the record in one transaction, only while nothing uses it** | chosen. To a gateway that is a deletion, whose rules already keep former clients from a later volume |

The wrong guess was that the replicas' name would suffice for a rebuild. A restored record kept its former name, so a client of that name reached the wrong volume,
and the name's new holder got its id appended. The rebuild now repeats the renames first, through unique names, since volumes may have exchanged theirs.

A gateway also keeps its saved acked positions by name. A rename releases a volume that awaits one, so none is pending, unless an operator has given up a dead gateway's.
That gateway, on its return, found neither a record nor a tombstone, and the rolled-back volume stayed in service. It now searches the records for the id.

The first version required a record without any owner. The elected controller takes a degraded volume again after each release, so another controller could lose all ten attempts.
A controller has no saved acked position, so the record now moves under it. A delay in the elected controller would only have made the race rarer.

## Open

If the replicas never store a rename, because its request fails and is not repeated, a restore reverts it.
