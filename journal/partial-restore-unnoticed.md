# A restore of two of three etcd members is no gap

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The third member was partitioned and kept running. Old data was served until the nodes with later writes returned.
- **Cause:** One surviving process proves continuity, even if it was in the minority.
- **Open:** No fix was attempted. Requiring a surviving majority would make each restart of two members a gap.
- **Test:** `simultaneous_restart_of_a_majority_is_a_gap`, an expected failure.
