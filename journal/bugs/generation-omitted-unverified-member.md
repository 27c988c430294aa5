# A generation omitted a member that awaited verification

- **Found by** seed 94401344 of the simulator, in the [fix for an erased owner](erased-owner-replaced-entry.md).
- **Symptom.** A takeover stayed in `Starting` while one member was partitioned.
- **Cause.** The other member answered late with another owner's prepared entry, so it could not follow until the record was read again. The owner proposed only the partitioned member meanwhile, and nothing aborted that change.
- **Fix.** No change is proposed while a member that holds the head awaits verification. The takeover already had that rule.
- **Test.** The scenario `generation_does_not_omit_a_member_that_awaits_verification`.
- **Cost.** Such a change waits for one read of etcd.
