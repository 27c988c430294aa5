# Acknowledgement on a majority

## Problem

On separate machines, the slowest of three log commits has a much longer tail than the second. No ejection timeout removes that tail, since each ejection costs an etcd commit.

## Decision

The rule is a property of a generation, and is covered by its hash. A switch is an ordinary generation change, so a takeover always knows under which rule the head's writes
were acknowledged. The third member is served from the same backlog as an ejected replica, so the default path gained no second pipeline.

Three things follow from quorum intersection:

- A takeover needs the higher of two members that have not restarted.
- If one of the two has restarted, its disk may be rolled back while the other lagged. The third member must then answer too.
- A read needs two confirmations, since a later owner fences two members.

A member that is absent for 2 s is dropped by a generation change. The other two then acknowledge together, and either can prove itself again.

## What the simulator found

Reads went to any member, which is sound only if every member has every acknowledged write. A member with a full disk stays in the generation and takes no writes,
and it served old data. Reads now skip it. The planted bug `full-member-serves-old-data` keeps the case.

## Result

It stays, off by default. The figures and what it gives up are in [slow nodes](../docs/internals/slow-nodes.md#acknowledgement-on-a-majority).
