# Status advised saving only one of two quarantined histories

- **Found by** a model that tested the operator's tools.
- **Symptom.** After two promotions, the steps named one quarantined replica, and `resolve` erased 64 writes of the other.
- **Cause.** The highest generation number orders replicas only if one is the ancestor of the other.
- **Fix.** Status says when the quarantined replicas ended in different generations. The preview of `resolve`, which has their lineages, names one export for each branch. A first attempt advised every export in the status, and so named mere ancestors.
- **Test.** `choice::tests::preview_names_each_discarded_branch_but_no_ancestor`, `guidance::tests::later_quarantined_generation_outranks_a_higher_sequence`.
- **Cost.** None.
