# A reload failed the writes of a shared volume with guests on two gateways

- **Found by:** A tester (a model).
- **Symptom:** After a gateway's reload, every queued write of its guest got EIO, also those that it had never submitted.
- **Cause:** One flag told the successor that any request might have been attempted. The other gateway wrote first, so all of them counted as superseded.
- **Fix:** The state names each started request with its finished prefix. A withdrawn write that no owner has had counts as new, and so does the rest of a long write whose prefix has succeeded.
- **Test:** `successor_of_a_reload_repeats_only_the_writes_that_may_have_had_an_effect`.
- **Cost:** A write that stalls at its owner across the reload can still fail.
