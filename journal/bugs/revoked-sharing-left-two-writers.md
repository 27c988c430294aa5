# `volume share --revoke` left two guests writing

- **Found by:** A tester (a model).
- **Symptom:** With one guest on each of two gateways, the command reported a single writer while both kept writing.
- **Cause:** It kept the oldest writer of each gateway, as for the two ends of one migration. Nothing shows whether they are one guest.
- **Fix:** It is refused while two gateways have writers.
- **Test:** `sharing_is_not_revoked_while_two_gateways_have_writers`.
- **Cost:** A migration must end before the revocation.
