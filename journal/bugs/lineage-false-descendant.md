# `volume lineage` said that a blank replica held a descendant

- **Found by** a model that tested the cluster, as a lead.
- **Symptom.** A replica without a history was shown with "it holds a descendant of the recorded head".
- **Cause.** A later epoch, a larger size and a later generation shared one text.
- **Fix.** The reason names the evidence.
- **Test.** `blank_replica_that_is_newer_than_the_record_holds_no_descendant`.
- **Cost.** None.
