# A record that names an ended owner

## Problem

The controller takes a volume only from a process that is gone. If the record named an ended owner of a running gateway, nothing sealed or repaired the volume.
13 seeds failed with "the recorded owner has ended", in two ways:

| cause | seeds |
| --- | --- |
| A restore brought back the record of an owner that had ended since | general 8199028, restores 6451056 and seven more |
| A node had the fence of a successor that a restore had erased. The owner took its record for confirmed, and closed without a swap | general 8081228, restores 6261263 and two more |

## Options

- A fenced owner always ends with a swap. That covers only the second cause, and its clients would wait while etcd is unreachable.
- The controller distrusts an unconfirmed record's owner. It would displace a working owner that cannot confirm, such as that of a lone survivor.
- **Chosen:** the gateway releases the record, since only it knows which of its owners have ended. It reads the record after a close without a release,
  and the records of all volumes that it has owned after each new term of etcd. The floor is unchanged, so the next owner proves as much as after a crash.

The gateway keeps those volumes' names until it exits. The simulator polls instead of modelling the two triggers.

## Related seeds

| seed | cause | change |
| --- | --- | --- |
| general 7368584 | An owner released a sealed volume before any node had answered, and its report stayed `Unavailable` | The controller acquires a volume whose report waits for a live node |
| restores 6441936, 6394897 | A copy of a lost history raised the floor, the open case of [the restore rules](../restore-rules.md). The modelled operator took a quarantined replica's position for one in the head | The model promotes |
| disk-faults 6075393, with snapshots | A damaged member was ahead of the two others, which had restarted, and a resync had dropped its retained writes. A rollback of both gives the same answers, so the refusal is right | The model promotes |
| restores 6107636, with snapshots | The modelled operator chose a replaced history, because the newest one's only member had a corrupt file | It prefers the members of the last commit |
