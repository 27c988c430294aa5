# A hung disk on etcd's leader deregistered running daemons

- **Found by** a model that tested etcd faults.
- **Symptom.** Running nodes were listed as down, and a second client displaced a running guest.
- **Cause.** The deposed leader confirmed keep-alives locally, while its successor revoked the leases. Nothing moved an idle daemon to another member.
- **Fix.** A linearizable read follows each renewal. The hung member cannot answer it, so the call fails over, and the next renewal follows it. If the disk recovers, older releases of etcd still revoke every lease once (etcd issue 15247). The daemons then register again at once.
- **Test.** `control_plane::hung_etcd_disk_expires_no_lease`.
- **Cost.** One more read per daemon every 2.5 s, which by calculation doubles the idle requests to etcd.
