# A duration aborted the command line

- **Found by** a model that tested bad input.
- **Symptom.** `18446744073709551615s 999999999ns 1ns` aborted the process.
- **Cause.** `humantime` 2.4 panics when nanoseconds carry into the largest number of seconds.
- **Fix.** A duration has at most 18 digits.
- **Test.** `cli::duration::tests::overflowing_durations_are_rejected`.
- **Cost.** None.
