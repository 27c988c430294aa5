# Old data after two restores of etcd

- **Found by:** A model that read the code. A scripted scenario reproduced it.
- **Symptom:** An owner that had missed the answer to its confirmation repeated it after a second restore, and committed a generation without its successor's write.
- **Cause:** Two restores of one backup start the same Raft term, and a confirmation was tied only to that term. Likewise, a rebuild declared etcd trusted although it had been restored again since the survey.
- **Fix:** Each gap gets a random id. An owner's evidence and its confirming swap are valid only for that id. The last write of a rebuild is sent only on the connections of its survey. The third candidate, a confirmation without one assigned node, ended with the rule that every assigned node must answer.
- **Test:** `confirmation_after_one_restore_does_not_cover_a_second_with_the_same_term`, `rebuild_does_not_declare_an_etcd_trusted_that_was_replaced_after_its_survey`.
- **Cost:** A rebuild repeats its survey after an election or a new connection to etcd.
