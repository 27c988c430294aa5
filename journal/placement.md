# Placement

## Problem

Loads must be within 10% of even, at only 20 replicas per node. When a rack returns, its 600 resyncs must not all read
from the same few nodes. The two goals pull in opposite directions: randomness spreads peers and unbalances loads.

## Options

900 equal nodes, 30 racks, 6,000 equal volumes.

| rule | replicas per node | nodes that hold the peers of one rack | most peers on one node |
| --- | --- | --- | --- |
| uniformly random racks and nodes (one run of a separate script) | 8 to 33 | not measured | not measured |
| least loaded node | exactly 20 | 60 | 20 |
| least loaded, plus a random fraction of one replica | exactly 20 | 658 | 6 |

Plain least-loaded breaks ties by index, so each round fills the racks in the same triples: one rack's peers are exactly two
other racks. A failure of two racks then takes 600 volumes below `min_write_replicas`, or none. The random term is below one
replica, so it only reorders nodes that are equally loaded. It costs no balance and gives 11 times as many sources.

Rendezvous hashing and CRUSH were not built. They balance like the first row, and their benefit, placement without a table,
is worth nothing here because every record stores its assignments.

The nodes are kept in one ordered set per rack, and the racks in a set ordered by their best node. With a single set, a new empty
rack would put all its nodes at the front, and every second and third replica would scan past them.

## Rebalancing

A move must leave the target below the source's present load, so the process terminates. The step used for that test is the
larger of the volume and the mean replica. Otherwise a node with one large volume would shed all its small ones, for no useful gain.
Adding a sixth rack to 25 nodes with 600 replicas converges within 10% in at most 100 moves, the number that an even fill needs.
