# Periodic scrubs stopped

- **Found by** models that tested operations, clocks and the operator's tools.
- **Symptom.** No scrub ran beside a move that could not finish, for a volume with a quarantined fourth replica, or after a controller had run with a clock in the future.
- **Cause.** The blocked move used up the limit. Only volumes with exactly three replicas were candidates. `scrub_request` served as both a counter and a time.
- **Fix.** A blocked move does not count, and a scrub that is a whole interval late starts beside any copy. Every volume with three replicas in sync is a candidate. The time has a field of its own, and one far in the future is ignored.
- **Test.** The three tests `planner::tests::periodic_scrub*` that name these cases.
- **Cost.** One field in the record.
