# A held read returned data from before a late member's write

- **Found by:** A tester (a model).
- **Symptom:** The only client read a block twice, without writing it, and got the old and then the new data.
- **Cause:** A new owner with enough followers makes no position final, and holds its replies until its first commit. It had already fetched their data when a late member raised the position.
- **Fix:** An inherited write restarts every unanswered read that it overlaps.
- **Test:** `read_that_waits_for_the_first_commit_includes_the_write_of_a_late_member`.
- **Cost:** Those reads are sent twice.
