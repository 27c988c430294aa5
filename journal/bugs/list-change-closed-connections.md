# A change of the list closed a read-only volume's other connections

- **Found by:** A tester (a model).
- **Symptom:** With two nodes down, the second attach or detach of a reader closed the writer's connection.
- **Cause:** An owner that had answered reads without a generation of its own closed its connections at its end, in case its successor dropped a write that they had read. Such reads have [waited for a write quorum](read-only-read-reverted.md) since, but the rule had stayed.
- **Fix:** The rule is deleted. A reload no longer refuses for that reason, but while only the running owner could prove a member.
- **Test:** `changes_of_a_read_only_volumes_list_close_no_other_connection`, `handover_closes_no_connection_of_a_writable_or_read_only_volume`.
- **Cost:** None.
