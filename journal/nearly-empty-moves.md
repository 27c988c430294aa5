# Moves of nearly empty replicas

## Problem

A new rack in a small cluster received under one empty replica a second. The events of one move show why: its resync takes about 10 ms,
and the rest is four passes of the planner, two acquisitions, and a scrub that waits for 500 ms after any resync on its nodes.
The limit of one move per ten nodes protects disks and links, which such a move hardly uses.

## Options

| option | verdict |
| --- | --- |
| A setting for the concurrency | The right value depends on each replica, not on the cluster |
| Skip the scrub of an empty replica | The usage is a delayed report, and the scrub protects last copies. Not built |
| **Weigh a move by its replica's usage** | A wrong report only starts more copies, which the nodes still pace |

A replica of at most 16 MiB costs 1/16 of a slot and of each node. An unreported usage, a repair and an evacuation cost a whole one.
The same planner without limits gives the total for the progress: 723 where an exact balance needs 750, because of its 5% tolerance.

## Measurements

`scripts/measure-rebalancing 1000`, for 10 to 15 s, on builds with `opt-level = 1`, on tmpfs. Other work held the
32-core machine's load average between 48 and 132.

| planner | moves per second | guests' write p99 in ms, before and during the moves |
| --- | --- | --- |
| one move per slot | 0.9, 1.1, 0.9, 0.8 | 15 and 13; 7 and 7; 10 and 10; 39 and 31 |
| 32 moves per slot | 12.4, 21.3, 18.2, 24.7, 20.6, 20.6, 28.7 | 21 and 53; 8 and 13; 13 and 51; 53 and 18; 12 and 16; 9 and 14; 8 and 10 |
| **16 moves per slot** | 10.7, 15.8, 12.3, 12.5, 14.1, 12.3 | 14 and 13; 11 and 11; 9 and 29; 10 and 12; 8 and 13; 10 and 12 |

Only the first four runs of the first two rows alternated. The median ratio of the p99s is 0.9, 1.5 and 1.2, so the first guess of 32 was halved.
The other work alone varied the p99 from 7 to 53 ms, and no run on an idle machine exists. For 256 moves, each node used 0.2 to 0.4 s of CPU time,
the controller 3.1 s and the three etcd members 6.2 s. Here they compete with the guests for cores.
