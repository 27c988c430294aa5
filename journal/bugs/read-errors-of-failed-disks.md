# Read errors of failed disks destroyed a map page

**Found by** a model that tested the core.

**Symptom.** Both members' file systems returned EIO until a remount. A guest's write meanwhile left 1,024 blocks of a snapshot unreadable, although no disk had lost a byte.

**Cause.** A node reports a failed read as a corrupt block. The copier sequenced a lost page at once, and that write was replayed when the disks returned.

**Fix.** A node answers an owner's read that has corrupt blocks only after a commit. A disk that fails writes too ends the session instead.

**Tests.** `disks_that_fail_every_operation_until_their_restart_lose_no_map_page`.

**Cost.** One commit for each such read. Disks that all fail every read of a block, and still commit, are indistinguishable from bad sectors.
