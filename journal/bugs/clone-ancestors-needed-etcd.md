# Reads of a clone's further ancestors needed etcd

- **Found by:** A tester (a model).
- **Symptom:** While etcd was down, a clone of a clone and a clone's snapshot failed reads on connections that were open already.
- **Cause:** Only an owner's direct parent was opened in advance. The watch of a parent's record also stayed on its name after a rename.
- **Fix:** An owner and a snapshot's export open the whole chain. The watch follows the volume's id, and a failed round uses its record without a call of etcd.
- **Test:** `open_connection_to_a_snapshot_of_a_clone_reads_a_grandparent_while_etcd_is_down`.
- **Cost:** One watch for each ancestor that is in use on a shard.
