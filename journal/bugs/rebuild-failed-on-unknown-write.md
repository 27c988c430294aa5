# A rebuild failed on a slow answer of etcd

- **Found by:** The continuous integration, under load.
- **Symptom:** `rebuild_is_repeated_if_a_record_changes_after_its_survey` failed with "the outcome of a write is unknown".
- **Cause:** The transport repeated a slow write, whose conflict then was an error.
- **Fix:** Such a write counts as a conflict, which repeats the survey.
- **Test:** That test. It fails only when etcd answers late.
- **Cost:** A volume whose write was applied and then replaced may be missing from the report.
