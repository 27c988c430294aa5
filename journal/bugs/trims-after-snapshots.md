# After a snapshot, trims failed and blocked other writes

**Found by** a model that tested backups.

**Symptom.** Of 64 trims of a sparse volume, 40 failed with EIO after 30 s. Eight trims of data delayed an unrelated 4 KiB write by 4 s.

**Cause.** A trim read every block between the first and the last data of each search, holes included. Four long trims took the whole limit of running copies. A trim's
timeout ran although its copies advanced.

**Fix.** A held write keeps the search's answer and skips its holes. Long writes get half of the limit, and do not count toward the writes that one pass examines. Each copy or
search of a long write restarts the timeout of the held writes.

**Tests.** `trim_reads_no_long_holes`, `write_does_not_wait_for_the_copies_of_long_trims`, `trim_does_not_time_out_while_its_copies_advance`.

**Cost.** Copies can hold 8 MiB instead of 4 MiB. A trim may take longer than `io_timeout`.
