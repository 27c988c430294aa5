# A gateway's crash tore paced and unaligned writes

**Found by:** a tester (a model). Reading the same code showed the zero writes.

**Symptom:** After a crash, a write of at most 256 KiB was applied in part.

**Cause:** Only a log record is atomic, and three paths split such a write into several. The pacer cut parts of 64 KiB. A record had at most 64 blocks, and an unaligned write of 256 KiB touches 65. An unaligned zero write had one record for each partial block and one for the rest. No check looked across sectors.

**Fix:** The pacer spaces whole records. From format 7 on a record can have 65 blocks. A short unaligned zero write is one data record, which a second record follows only to allocate its blocks.
The simulator and the history checker have the check `TornWrite`.

A marker that joins two records would have needed a format too, and a rule for every takeover, resync and recovery. Keeping parts of 64 KiB for the segments of longer requests would have needed a flag from both frontends, and would not bound the wait behind a write of 256 KiB.

**Test:** `first_record_of_a_write_changes_all_its_sectors`, `record_has_65_blocks_only_from_format_7_on`.

**Cost:** Another volume's small write can wait behind 256 KiB of a paced writer instead of 64 KiB. Its latency was not measured again. Until format 7 is active, a write that touches 65 blocks is still two records, because a node of 0.2.0 would end the session.
