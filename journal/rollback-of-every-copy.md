# A rollback of every copy of a write cannot be detected

**Found by:** a model that recorded and checked histories on real processes. Another model checked this argument and added to it; both are model-labelled.

**Symptom:** The owner crashes, and every disk that stored an acknowledged write returns as it was just before. Reads return the old data. Under `majority` that takes two disks, if the third member lagged.

**Why no complete fix exists:** Compare two runs that are equal until a client sends a write, and in which etcd gets no request afterwards.

| run | what follows |
| --- | --- |
| 1 | Everything loses power before any disk has stored the write |
| 2 | A quorum stores it, the owner acknowledges it, everything loses power, and those disks revert |

Afterwards every disk and etcd hold the same bytes in both runs, and no process is left. Only the client knows the difference, and NBD gives it no way to say so. So any protocol does the same in both. Run 1 is a plain power loss, from which the volume must recover by itself, with the old data. Then run 2 returns the old data too.

Only a changed premise escapes this:

| option | result |
| --- | --- |
| Store each acknowledged position in etcd first | Detects it, unless etcd reverts too. I/O then stops without etcd's quorum, which breaks another promise |
| Store it on the gateway's disk | One more disk has to revert, at the cost of another sync before each acknowledgement. Not built |
| Under `majority`, make flushes wait for every member | Three disks have to revert instead of two, as under `all`. Flushes then lose the mode's lower latency. Not built |
| Refuse I/O after every power loss | The operator has no evidence either, and would confirm both runs |

**What limits it:** A rollback below the floor in etcd is refused. Owners publish it every 10 s while they reach etcd. The argument covers only the last instant: a shorter interval would narrow the rest of that window. One member that stored the write and is intact prevents the loss, also if it is absent.

**Test:** `rollback_of_every_disk_that_stored_a_write_is_detected`, an expected failure.
