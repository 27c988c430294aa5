# A rebuild advised the deletion of a live volume

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A volume was deleted while a node was down, and created again. After a restore of etcd, a second rebuild advised `delete --force`, which erased every replica of the live successor.
- **Cause:** The advice assumed that a refused record belongs to the deleted volume. An earlier rebuild can have written it for the successor.
- **Fix:** If volumes share a name, the rebuild advises a deletion only if a member's disk lacks its replica of the recorded volume, and another volume of that name lacks none. Otherwise it warns that the recorded volume may be live.
- **Test:** `refusal_of_a_live_successor_advises_no_deletion`.
- **Cost:** The advice appears only after a node that has deleted its replica answers.
- **Follow-up:** [Other refusals](deletion-advised-force.md) had the same advice.
