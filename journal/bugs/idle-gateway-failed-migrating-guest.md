# The other gateway's writes failed a migrating guest's

- **Found by:** A tester (a model).
- **Symptom:** A guest on an unflat clone got EIO during a migration when a reader was attached, or when its gateway restarted. So did the guests of a shared volume while they moved one by one.
- **Cause:** A controller's takeover fences the owner without a drain. The other gateway won the next acquisition and wrote, for its own guest or for a clone's copy. That superseded the writes that the former owner had to repeat.
- **Fix:** During a migration the last owner has the first acquisition after a controller, for 3 s. The other gateway acquires the volume only for a request, and copies a clone only after a client's write.
- **Test:** `fenced_owner_of_a_migration_is_the_first_to_acquire_the_volume_again`, `gateway_of_a_migration_replaces_a_dead_owner_only_for_a_request`.
- **Cost:** An idle clone's copy pauses during a migration. If both gateways have writing guests, a gateway's crash still fails its unanswered writes.
