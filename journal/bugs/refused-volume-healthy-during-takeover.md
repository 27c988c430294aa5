# A volume that a saved floor refuses was `healthy` during each takeover

- **Found by:** CI, where `floor_of_a_gateway_without_clients_makes_another_gateway_refuse_the_rollback` failed intermittently.
- **Symptom:** `force-promote` failed with "the replicas of volume vm changed after the preview", in 6 of 83 runs. No replica had changed, and no run served old data.
- **Cause:** Each acquisition erases the record's report. Without a report, the assessment took the running members of a sealed head for `in_sync`. A head that continued below a saved floor is sealed too. So the volume was `healthy` for some milliseconds whenever the controller repeated its takeover, and a preview or a confirmation in that interval found that no promotion was needed.
- **Fix:** Members without a report are `unproven` while the record has a saved floor. Only an owner can classify that floor.
- **Test:** `sealed_members_without_a_report_are_unproven_while_a_saved_floor_is_pending`. The unchanged cluster test then passed 100 of 100 runs.
- **Cost:** A volume is `degraded` during the takeover that checks a returned gateway's floor.
