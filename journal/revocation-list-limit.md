# A long revocation list refused every further revocation

- **Found by** a model that stressed the API.
- **Symptom.** After about 18,370 serial numbers, `credentials revoke` failed with "split the request".
- **Cause.** Each request carries the whole list as JSON numbers, under the API's general limit of 2 MiB.
- **Fix.** Partial. That route accepts 8 MiB, so the bound is now etcd's 1.5 MiB, at 35 bytes per entry. Removing the bound needs each entry's expiry, which the authority does not record.
- **Test.** `rotation::revocation_succeeds_after_40_000_others`. `revocation_succeeds_after_50_000_others` is expected to fail.
- **Cost.** None.
