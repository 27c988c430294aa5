# A cancelled migration fenced the name of the guest that kept running

- **Found by:** a model that tested the clients. [An earlier fix](sibling-disconnect-ended-attachment.md) caused it.
- **Symptom:** Source and destination had one client name, each on its host's loopback address. The destination left with `NBD_CMD_DISC`. After `migration --revoke`, the next destination and the guest's next start were refused.
- **Causes:** The destination counted as the source's reconnection, so its disconnect only suspended it. Its fence then covered the name on every host.
- **Fix:** A loopback client is a reconnection only of an entry on its own host, or of one that it replaces. A fence that arises while another host's loopback client keeps the name covers only its own host.
- **Tests:** `loopback_destination_with_the_sources_name_is_detached_by_its_disconnect`, `fence_of_a_loopback_destination_does_not_cover_the_source_with_its_name`.
- **Cost:** None known.
