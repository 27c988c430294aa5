# The page showed some states wrongly

- **Found by:** A tester (a model).
- **Symptom:** A reverting volume was `healthy`, a migration had two plain writers, and an attachment on a dead gateway had no mark. The note on an old etcd release looked like an outage, and the advice to export lacked `--output`.
- **Cause:** The page derived a volume's badges from its replicas alone, and could not tell advisories from faults.
- **Fix:** The badges also cover reverts, imports and dead gateways. The cluster's status lists its `advisories`, which the page shows last and in grey.
- **Test:** `tests/faults.test.js` of the page.
- **Cost:** One more field in the cluster's status.
