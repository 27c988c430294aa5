# A member's pause just after a restart of etcd stops a degraded volume

- **Found by:** A model that tested the core on real processes.
- **Symptom:** One node is down, and etcd restarts. Within 6 s, a second member pauses for 10 s. The volume is unavailable until the first node returns or is removed.
- **Cause:** An owner that lacks both a confirmed record and its members for 6 s closes. Its successor has no fence from before the gap, so it needs every assigned node.
- **Not fixed:** Keeping that owner would also keep a former owner [whose successor a restore has erased](../open-seeds.md#seeds-from-90000000-on), and let it confirm its record when its members return. That trades a refusal for a possible loss.
- **Test:** `owner_outlasts_the_pause_of_a_required_member_after_a_gap`, an expected failure.

**Later:** The [witness quorum](../witness-quorum.md) removed that release, and with it this fault.
