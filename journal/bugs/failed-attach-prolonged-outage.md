# A failed attach prolonged a guest's outage

- **Found by:** A tester (a model).
- **Symptom:** With all three nodes down, `volume attach --migrate` failed. The running guest then needed all three nodes back, instead of two.
- **Cause:** The command took the volume over before it knew that any member answers. Only the running owner knew the exact acked position, which proves a restarted member.
- **Fix:** A command that would interrupt a remaining client first queries the replicas, and changes nothing unless a successor could prove one (`can_replace_owner`).
  The probe of the owner's link to etcd now also protects readers, and a migration's owning side when the other side is detached.
- **Test:** `failed_commands_do_not_prolong_the_outage_of_a_running_guest`, `owner_that_has_proved_a_restarted_member_is_not_replaceable`.
- **Cost:** One query to the nodes for such a command. Nodes that fail between that query and the next commit still have the former effect.
