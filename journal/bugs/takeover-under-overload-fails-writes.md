# A reload on overloaded disks failed the guests' writes

- **Found by:** A tester (a model).
- **Symptom:** With 60 bulk guests on disks of 3 MiB/s, a reload gave EIO to 34 of them.
- **Cause:** The successor's `Open` queues behind the former owner's writes. The nodes' notices restarted the coordinator's timeouts, but not those of the requests that wait for its proof. A node also took the former owner's commits as progress of which the successor knew, and so could omit its notices.
- **Fix:** The notices restart both timeouts, and only an owner's own commits replace a notice.
- **Test:** `recalled_write_times_out_only_after_the_last_notice_of_a_node`, `successor_is_told_of_the_commits_of_the_former_owner`. On real processes, no guest failed.
- **Cost:** None.
