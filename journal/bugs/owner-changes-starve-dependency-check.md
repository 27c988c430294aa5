# Owner changes starve the resync of a volume with a snapshot (open)

- **Found by:** a model that tested the core.
- **Symptom:** A 96 MiB volume with a snapshot was overwritten while a node was down. A client then reopened it every 5 s, with a resync rate of 8 MiB/s. After 125 s the replica was still `behind`, and had received nothing. With one connection it was in sync after 40 s.
- **Cause:** The resync waits for `DependencyCheck`, which verifies on a source each snapshot block that was saved during the absence. Its progress is in the owner's memory, so each owner starts again.
- **Workaround:** Keep one connection open, or keep the volume detached, until the replica is `resyncing`.
- **Test:** `replica_with_a_snapshot_is_resynced_during_periodic_owner_changes`, an expected failure.

These designs were examined against the code. None was implemented.

| design | obstacle |
| --- | --- |
| Store the verified prefix and its sequence in the record, and verify only the rest and the later changes | `IntentBitmap::list_changes` returns every change since the bitmap's base, whatever later sequence is given. The later changes would be the whole set again. Reclaimed pool blocks are reused, so the prefix alone is not enough. |
| Cache verified blocks in the source's memory | Each write, resync and read error must invalidate the cache, and it needs an expiry: the check exists to find blocks that have become unreadable without a write. An outdated entry lets the resync overwrite a snapshot's last copy. |
| Retain ownership until the check ends | It does not help if the client alternates between gateways, unless it delays that client. |

The cache is the likeliest fix. It was not built, because an error in it turns a delay into a loss, and it needs its own fault tests.
The [scan of a damaged replica](owner-changes-starved-damaged-resync.md) can resume, because its result permits no overwrite.
