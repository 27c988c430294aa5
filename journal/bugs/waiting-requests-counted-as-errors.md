# A waiting vhost-user request counted as an error

- **Found by:** A tester (a model).
- **Symptom:** `RequestsFailing` fired although no guest had an error.
- **Cause:** The count preceded the device's repetition.
- **Fix:** The connection tells whether its frontend repeats a result, and such a result is not counted. This applies to snapshots too.
- **Test:** `write_that_outlasts_the_io_timeout_is_not_counted_as_an_error`.
- **Cost:** None.
