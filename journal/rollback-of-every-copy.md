# A rollback of every copy of a write was not detected

**Found by:** a model that recorded and checked histories on real processes. Another model checked this argument and added to it; both are model-labelled.

**Symptom:** The owner crashes, and every disk that stored an acknowledged write returns as it was just before. Reads return the old data. Under `majority` that takes two disks, if the third member lagged.

**Why no complete fix exists:** Compare two runs that are equal until a client sends a write, and in which etcd gets no request afterwards.

| run | what follows |
| --- | --- |
| 1 | Everything loses power before any disk has stored the write |
| 2 | A quorum stores it, the owner acknowledges it, everything loses power, and those disks revert |

Afterwards every node's disk and etcd hold the same bytes in both runs, and no process is left. Only the client knows the difference, and NBD gives it no way to say so. So any protocol does the same in both. Run 1 is a plain power loss, from which the volume must recover by itself, with the old data. Then run 2 returns the old data too.

Only a changed premise escapes this:

| option | result |
| --- | --- |
| Store each acknowledged position in etcd first | Detects it, unless etcd reverts too. I/O then stops without etcd's quorum, which breaks another promise |
| Store it on the gateway's host | Built; see below |
| Sync that file before each acknowledgement | It would also cover the last second before a power loss of the host, if that disk is honest. But a slow or hung system disk would stop every volume of the host. Not kept |
| Make a proof wait for the former gateway | [Built](bugs/proof-ignored-absent-gateway.md) |
| Under `majority`, make flushes wait for every member | Three disks have to revert instead of two. A guest that flushes then has the quorum `all`, which it can already choose, and nothing changes for `all`. Not built |
| Refuse I/O after every power loss | The operator has no evidence either, and would confirm both runs |

**Fix, for the same gateway:** Before each reply, a gateway writes the acknowledged position to a table beside its socket, without a sync. It copies the table to its `state_dir` once a second. Its next takeover uses that position as a floor, if the head descends from that generation without a promotion or a rebuild, and publishes it. The first version kept it across a rebuild, and a seed then refused a volume whose writes `--lost-node` had given up. This also works after the controller has committed a generation on the rolled-back members, since sequences continue across generations. Only `volume force-promote` ends the refusal.

Two later fixes cover [another owner's writes](bugs/masked-saved-floor.md) and [a client that moves](bugs/saved-floor-unknown-to-other-gateways.md).

**What remains:** An operator removes the former gateway; or its `state_dir` is rolled back too ([a lost one is detected](bugs/missing-floor-file-counted-as-final.md)); or its host restarts, or has no `nbd_socket`, and the write is from about the last second. A rollback below the floor in etcd, which owners publish every 10 s, is refused in those cases too.

**Test:** `gateway_that_acknowledged_a_write_refuses_the_rollback_of_every_disk` in the simulator, and `restarted_gateway_refuses_the_rollback_of_every_disk` on real processes. `rollback_of_every_disk_and_the_saved_floor_serves_the_state_before_the_write` is run 2. The tests' `crash_cluster` now deletes the gateways' floors, so that its callers still depend on the replicas' evidence alone.

**Cost:** One `pwrite` of 64 bytes, under a lock that all shards share, for each batch of acknowledged writes, and one synced file a second on a busy gateway.

`scripts/benchmark --volumes 4 --size 16M uniform:3` ran three times in turn on a prototype, with the table on the replicas' ext4 disk. Other work overloaded the machine, so only the sync's cost exceeds the noise.

| the table is | writes/s | p99, ms | server CPU per write, us |
| --- | --- | --- | --- |
| not written | 10,500 to 11,000 | 13 to 15 | 131 to 135 |
| written, as built | 8,700 to 12,200 | 14 to 18 | 119 to 153 |
| synced before each reply | 6,500 to 8,000 | 22 to 28 | 149 to 190 |
