# A crashed client's write still replaced a block that had been read

**Found by:** a review by a model, and a tester (a model).

**Symptom:** A read-only volume returned a block. The unacknowledged write of an earlier client later replaced it, in three cases: the member that had served was removed, waived or wiped; the proof had relied on `cluster recover`; or etcd was lost and rebuilt.
The removal also closed the client's connection, even if that client had not read the block.

**Cause:** A later position was the last resort of a proof. An inexact proof made no position final, since the later write might have been acknowledged. And only etcd stored the final position.

**Fix:** No proof passes the final position, so only a promotion does. An inexact proof makes its position final too, and the skipped node is quarantined. The members prepare a generation at that position for a rebuild.
The running owner adopts later writes in place if no read has touched their blocks. See [the design](../final-position.md).

**Test:** `read_only_takeover_scenarios`. The oracle's `StaleRead` now rejects such a write in every run.

**Cost:** The first read needs a log commit as well. If the members at the final position are lost and the write may touch a block that was read, the volume needs `volume force-promote`, whose preview says to restart the client.
