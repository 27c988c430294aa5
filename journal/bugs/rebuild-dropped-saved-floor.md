# A rebuild gave up a saved floor

- **Found by:** A model that tested the published floors on real processes.
- **Symptom:** A volume was refused because its replicas lacked a flushed write. A rebuild without `--lost-node` made it `healthy`, and it returned the old block.
- **Cause:** Every rebuild made the earlier floors obsolete. The gateway also deleted its copy once etcd had it.
- **Fix:** Only a rebuild that gives up writes sets `min_floor_epoch`. The gateway keeps a floor while it is pending in the record, and publishes it again in each new term of etcd.
- **Remaining:** After a loss of etcd, another gateway can serve the old data for the second until that publication, but only if the gateway was [removed](proof-ignored-absent-gateway.md) before.
- **Test:** `saved_floor_outlasts_a_loss_of_etcd_and_a_rebuild`.
- **Cost:** One read a minute for each pending floor.
