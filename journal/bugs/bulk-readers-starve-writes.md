# Bulk readers starved every small write on their nodes

- **Found by:** A tester (a model).
- **Symptom:** With 60 guests that read at depth 32 from disks of 30 MiB/s, a quiet guest completed no write in 60 s and got EIO. Healthy replicas were ejected. 0.2.0 had a longest wait of 1.6 s.
- **Cause:** While 32 MiB of reads ran, a node ran no request of any kind. The waiting reads were in the class that precedes all writes, so each freed slot went to the next read.
- **Fix:** Reads have a class of their own, and only that class waits for their capacity. They wait beside their volume's queue, so that a write passes them unless it overlaps one. A volume that waits for them gets no notices. The first version left the reads in that queue and sent notices: a tester (a model) showed that one disk with hung reads then stopped all writers for 45 s, and was not ejected.
- **Test:** `reads_that_wait_for_capacity_delay_only_the_writes_that_overlap_them`, `queued_writes_pass_a_hung_read_and_one_that_overlaps_it_gets_no_notice`. On real processes, the same load now gave 1,091 small writes, no wait of 0.1 s and no ejection.
- **Cost:** None measured.
