# With one node down and another 800 ms slow, every write failed

**Found by** a model that tested the core.

**Symptom.** The slow replica was resynced every 2 s and never became a member. Writes failed after 30 s.

**Cause.** Its answer to `Prepare` took longer than the 600 ms that end a session. That timeout grows with the mean write latency, which needs an acknowledged write.
The timeout of a reservation had the same fault.

**Fix.** When a lag ends the session of a replica that writes need, its next timeout is twice as long, up to 8 s. A fast commit resets it.
Never ending that session was rejected: its end is what lets etcd confirm reads, and what shows the operator a hung node.

**Tests.** `slow_replica_becomes_a_member_when_writes_need_it`, `slow_disk_of_a_required_member_stops_no_write`.

**Cost.** A required replica that hangs again before a fast commit delays reads for up to 8 s instead of 600 ms.
