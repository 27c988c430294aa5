# A long revocation list refused every further revocation

- **Found by** a model that stressed the API.
- **Symptom.** After about 18,370 serial numbers, `credentials revoke` failed with "split the request".
- **Cause.** Each request carries the whole list as JSON numbers, under the API's general limit of 2 MiB.
- **First attempt.** That route accepted 8 MiB. The bound became etcd's 1.5 MiB for a request, or 44,000 entries.
- **Fix.** A list above 1 MiB is stored in parts, and the key `revocations` refers to them. The route accepts 64 MiB, by calculation 450,000 entries.
  Dropping expired entries was rejected: the authority does not record expiries.
- **Test.** `rotation::revocation_succeeds_after_50_000_others`.
- **Cost.** With such a list, each API request reads each part. A writer that crashes can leave parts without a reference.
