# A controller without etcd exported stale gauges

- **Found by:** A model that read the code.
- **Symptom:** Alerts take the maximum over the controllers, so one that was cut off kept them firing, or claimed to be elected.
- **Cause:** The gauges came from the last view, whatever its age.
- **Fix:** They are omitted while etcd is unavailable.
- **Test:** `health_endpoints_follow_an_etcd_outage`.
- **Cost:** While no controller reaches etcd, only `MirrorvolMetadataUnavailable` and `MirrorvolNoElectedController` describe the fleet.
