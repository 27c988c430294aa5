# A rollback of every copy of a write cannot be detected

**Found by:** a model that recorded and checked histories on real processes. This argument is model-labelled.

**Symptom:** The owner crashes, and every disk that stored an acknowledged write returns as it was just before. Reads return the old data. Under `majority` that takes two disks, if the third member lagged.

**Why no fix exists:** Compare two runs that are equal until a client sends a write, and in which etcd gets no request afterwards.

| run | what follows |
| --- | --- |
| 1 | Everything loses power before any disk has stored the write |
| 2 | A quorum stores it, the owner acknowledges it, everything loses power, and those disks revert |

Afterwards every disk and etcd hold the same bytes in both runs, and no process is left. Only the client knows the difference, and NBD gives it no way to say so. So any protocol does the same in both. Run 1 is a plain power loss, from which the volume must recover by itself, with the old data. Then run 2 returns the old data too.

Only a changed premise escapes this:

| option | result |
| --- | --- |
| Store each acknowledged position in etcd first | Detects it, unless etcd reverts too. I/O then stops without etcd's quorum, which breaks another promise |
| Store it on the gateway's disk | One more disk has to revert. A takeover must consult it, so the loss of one gateway can need an operator |
| Refuse I/O after every power loss | The operator has no evidence either, and would confirm both runs |

**What limits it:** The floor in etcd is at most 10 s old, and a rollback below it is refused. One member that stored the write and is intact prevents the loss, also if it is absent.

**Test:** `rollback_of_every_disk_that_stored_a_write_is_detected`, an expected failure.
