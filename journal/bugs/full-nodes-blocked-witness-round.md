# Full nodes blocked every move

- **Found by:** A tester (a model).
- **Symptom:** With three of five file systems at 0 free blocks, no replacement took effect, and writes got ENOSPC beside two empty nodes.
- **Cause:** A witness round needs each node's file, and each update created a new one.
- **Fix:** The witness file and `known-nodes` use [a preallocated spare file](full-state-directory-served-old-data.md).
- **Test:** `replica_moves_while_most_nodes_have_no_free_block`.
- **Cost:** Two more small files in each data directory.
