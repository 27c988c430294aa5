# A working volume under `majority` was reported as unavailable

**Found by:** a model that recorded the status during a migration with two writers.

**Symptom:** About 2% of the answers said `unavailable`, and suggested deleting the volume. Every write succeeded.

**Cause:** Each member can be reported as behind while it has unconfirmed writes, and status counted none of those as usable.

**Fix:** They count while a live owner reports the volume as writable. The state is then `degraded`.

**Test:** `writable_majority_with_unconfirmed_writes_on_every_member_is_available`.

**Cost:** None.
