# An owner kept a final position that no member had

- **Found by:** A tester (a model).
- **Symptom:** A read-only volume stayed unavailable after `node remove` of the member that had served a read, although another had returned with a later write.
- **Cause:** Only a new owner adopted a later position as the last resort.
- **Fix:** The running owner releases the volume once its evidence proves only a later position.
- **Test:** `running_owner_gives_up_the_position_that_was_read_once_its_holders_are_removed`.
- **Cost:** The release closes the client's connection, and status offers a promotion until a client connects.
