# Status advised saving only one of two quarantined histories

- **Found by** a model that tested the operator's tools.
- **Symptom.** After two promotions, the steps named one quarantined replica, and `resolve` erased 64 writes of the other.
- **Cause.** The highest generation number orders replicas only if one is the ancestor of the other.
- **Fix.** Status advises one export for each last generation among the quarantined replicas.
- **Test.** `guidance::tests::later_quarantined_generation_outranks_a_higher_sequence`.
- **Cost.** An export of a mere ancestor may be advised.
