# A wrong `has_later_writer` makes `--revoke` fence the last writer, or fail

- **Found by:** a model that tested the clients.
- **Symptom:** No data is lost in either case.
  1. A shared volume has two writers on the source's gateway. After the destination's write, the second is reset while the first writes. It resumes and writes last, but `volume migration --revoke` fences it.
  2. The source restarts under the permit, and writes. `--revoke` fails with "may resend an older write", although the destination has never written.
- **Cause:**
  1. `note_writing_gateway` clears the flag only for active entries, and only when `last_writing_gateway` changes.
  2. `is_next_writing_gateway` lets the destination be recorded without a write, so the source's write sets its flag.
- **Fix:** The flags are deleted. [The command needs evidence or `--keep`](../end-of-a-migration.md), and both writers have evidence.
- **Tests:** `shared_writer_that_resumed_and_wrote_last_outlasts_the_permit`, `destination_without_writes_outlasts_a_restarted_source`.
- **Cost:** None in these cases.
