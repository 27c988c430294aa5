# A hung disk on one etcd member stopped commands and repair

- **Found by** a model that tested etcd faults.
- **Symptom.** Every command failed with "the controller's watch of etcd lags", and no replica was replaced.
- **Cause.** The watch's probe creates and cancels a watch, which a member confirms without applying any write. Calls failed over, but the stream did not.
- **Fix.** While a stream is on a member other than the preferred one, it sends that member a linearizable read every 2.5 s, and ends if that gets no answer. The reads after renewals check the preferred member.
- **Test.** `control_plane::hung_etcd_disk_stops_no_command`.
- **Cost.** At most one more read per process every 2.5 s.
