# Owner changes made `backup export` fail

- **Found by:** A tester (a model).
- **Symptom:** Under continuous takeovers an export failed after 20 s.
- **Cause:** A scan restarted whenever its replica had a new generation, since a takeover can discard writes that the scan has seen.
- **Fix:** The scan reads the replica's lineage, and restarts only if a generation starts before the last write that it has seen, or is a promotion.
- **Test:** `scan_continues_after_a_change_of_the_owner`, `scan_does_not_continue_after_a_takeover_that_discards_a_write`.
- **Cost:** One request for each generation that begins during a scan.
