# Two addresses for each etcd member were reported as a split cluster

- **Found by** a model that tested the operator's tools, in the [refusal of separate clusters](restore-split-etcd.md).
- **Symptom.** Every daemon refused a healthy etcd, and advised a restore.
- **Cause.** The check counts addresses as members, and its message named only one of the two possible causes.
- **Fix.** The message first says to list each member once, and so do the manual and the upgrade steps. The configuration is still refused:
  members that were restored with the default options have equal ids, as two addresses of one member do.
- **Test.** `membership::tests::refusal_of_two_addresses_for_each_member_names_the_configuration`.
- **Cost.** One upgrade step.
