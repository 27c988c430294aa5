# `serve --check` accepted addresses that cannot work

- **Found by:** A tester (a model).
- **Symptom:** An `advertised_address` of `0.0.0.0:7810` or `https://store-4:7810` passed, and so did a repeated etcd endpoint. `125MB/s` was refused as a rate, with "invalid digit".
- **Cause:** Only the presence of a host and a port was checked, and a rate was parsed as a size.
- **Fix:** Such addresses and a repeated endpoint are refused, also at the start. A rate may end in `/s`.
- **Test:** `invalid_value_is_named_in_error`, `rate_may_be_written_per_second`, and the test of `--check` in `formats::negotiation`.
- **Cost:** A daemon that ran with a repeated endpoint no longer starts; the changelog has the step.
