# Transient read errors on all members left snapshots damaged

**Found by** a model that tested the core. The model that fixed it found the other cases by reading, and reproduced each in the simulator.

**Symptom.** Every read failed with EIO on all three nodes for 6 s, while a new owner loaded the snapshot directory and the guest wrote.
The snapshot was still `damaged` after the errors ended. No wrong data was served.

**Cause.** A node reported a failed read like a checksum mismatch, so every part that gives up a lost block also gave up intact ones:

| part | what it did during the errors |
| --- | --- |
| the loader | Replaced the directory with damaged entries. After a loss of the record it wrote an empty directory, which deleted every snapshot |
| the copier and the merge | Replaced a map page or an entry with lost entries |
| the restorer | Replaced the sources' page, or skipped a block that only the outdated replica had |
| the directory check | Permitted the resync of the only replica with a directory |

**Fix.** `OwnerReply::Read` has `has_read_error`, and only a successful read shows a loss. Each part above waits and reads again. The record's `read_error_node` lets
the status name the node and the commands. A timeout was rejected, because time is no evidence that a block is lost.

**Tests.** `snapshot_survives_transient_read_errors_on_all_members`, and the module `snapshot_read_error_scenarios`.

**Cost.** If a block has a permanent bad sector on one member and no valid copy on the others, the writes that need it fail until an operator removes that node or deletes the snapshots.
The merge of such a page also waits, and keeps the space of later deletions allocated until the snapshots before it are deleted.
