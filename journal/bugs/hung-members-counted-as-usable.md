# An idle volume with hung members was reported as degraded

- **Found by:** A tester (a model).
- **Symptom:** Status showed `degraded` with 0 of 3 replicas in sync, for minutes.
- **Cause:** A member without a registration counted as usable while its owner reported it in sync, since it might have lost only etcd. An idle owner does not update that report.
- **Fix:** The controller pings such members, and counts only those that answer.
- **Test:** `unregistered_members_that_do_not_answer_make_an_idle_volume_unavailable`, `idle_volume_is_unavailable_while_its_members_hang`.
- **Cost:** Members that reach neither etcd nor the controller, but still serve their gateway, are reported as unusable.
