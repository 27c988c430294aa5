# A source with a failed disk reported its blocks as lost

**Found by:** a model that tested the core on real processes.

**Symptom:** The only source's disk failed every operation during two resyncs. The targets took all remaining blocks for lost, and formed the next generation. When the intact disk returned damaged, or after a start on an empty directory, its resync made up to 199 of 200 flushed writes unreadable.

**Cause:** A failed read does not fail the disk, and a read-only volume sends no write that would. Only an owner's read waited for a commit before it reported corrupt blocks. Pulls, comparisons and inspections did not.

**Fix:** Every reply of a session with a corrupt block or a lost checksum follows a commit. On such a disk the commit fails, which ends the session and the resyncs.

**Test:** `source_whose_disk_fails_every_operation_reports_no_lost_block`.

**Cost:** One log commit for each such reply.
