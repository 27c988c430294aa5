# Resync targets that cannot keep up

## Problem

New writes waited whenever a target's backlog of 8 MiB was full. One node behind a link of 100 Mbit/s therefore cut a guest from 60 MiB/s to 16, 17 and 33 MiB/s,
although two fast replicas remained. The wait was deliberate: without it, a bulk writer can prevent a resync.

A stream is also evidence. A takeover replays its last writes, a streamed block is never copied, and a source's block is used only once the stream has passed it.
So a stream cannot simply omit a write.

## Options

Only the first was built. The others were rejected on paper.

| option | gain | cost |
| --- | --- | --- |
| End the attempt at the overflow | The stream stays a prefix, exactly as after a broken connection, so no proof, record or format changes. The next attempt's comparison finds the omitted blocks | Each overflow costs a bitmap and a comparison, and the writes between two attempts must be copied |
| Send only the extent of a skipped write | The least extra copying | A durable mark for a stream with a gap, a read position for each returned block, and still a second attempt before the join |
| Stop the stream and continue the copy, as in a live migration | The copy progresses while the link is too slow for the guest | The target holds acknowledged blocks beyond its stream, which needs its own announcement. The rules for lost blocks and the bitmap audit assume that an unstreamed block is unchanged |

None of them lets a target join while the guest writes faster than it can store. The other two only do more of the copy during that time.
An attempt that has lasted 1 s is repeated without a backoff, so an occasional stall costs the writes of one drain and one round trip.

## Results

| change | before | after |
| --- | --- | --- |
| The overflow ends the attempt: a guest at 60 MiB/s, one link at 100 Mbit/s | 16 to 33 MiB/s | 60.0 MiB/s, in one run of a debug build |
| A target joins only while it lags by less than the stall timeout: a simulated link delay of 60 ms | it joins, and writes wait for its ejection | the longest write takes under 10 ms |

The cost: beside a guest that saturates its volume with writes of 1 MiB on tmpfs, a replica that was away for 2 s took 10.1 s to rejoin instead of 1.8 s. The guest wrote 403 instead of 333 MiB/s.

My first rule for the join was a backlog within the window of 2 MiB. A guest with small writes never reaches that, however late the target is, so the rule is now a time.

## Replacing a replica without progress

Each failed attempt made the replica usable again, which restarted its replacement delay. Counting failures would miss an attempt that hangs, and a detached volume's owners
forget their counts. So the planner times the best result of any attempt: the most finished bytes, or the fewest remaining ones. Progress on a node counts for all its replicas,
because only four copy at a time.

The simulator found a cycle in the first version, in seed 455 with snapshots. A move's target was declared stalled, the move was undone, and rebalancing chose the same node again.
Rebalancing now avoids such a node for 24 h, as it does a slow one.

A scan or comparison that finds no difference for the whole delay also counts as stalled. That costs one needless copy, since the first replica to be in sync is kept.
