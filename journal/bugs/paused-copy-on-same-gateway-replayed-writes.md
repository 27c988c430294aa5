# A paused copy on its source's gateway replayed old writes

- **Found by:** A tester (a model).
- **Symptom:** A guest of a shared volume migrated to a second attachment of its gateway, and the migration was abandoned. After a restart of that gateway, the paused copy's unanswered writes replaced flushed ones.
- **Cause:** An unconfirmed write waited only for two gateways, or after another gateway's write. The lineage does not show which attachment has written.
- **Fix:** It also waits while a second guest is listed. From format 7 on, it waits if the gateway has written and the list has changed since its own attachment, because that guest may have left.
- **Test:** `abandoned_destination_on_the_gateway_of_its_source_repeats_no_write`.
- **Cost:** A guest that the gateway has never seen running waits in more cases, until its next request. Before format 7, the detach of the source ends the protection, because version 0.2.0 records no running guest.
