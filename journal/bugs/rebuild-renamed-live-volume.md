# A rebuild gave a volume's name to its deleted predecessor

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A volume was deleted while a node was down, and created again. After a restore or loss of etcd, the rebuild appended the id to the new volume's name.
  Its guest got EIO, and the advice for the refused old volume then served the deleted data under that name.
- **Cause:** A deleted volume was recognized only if it had no replica left.
- **Fix:** While the record of a name is refused, no other volume of that name is renamed, and both lines advise the deletion. Without a record, a volume keeps its name
  if every other one lacks a replica on a member's unchanged disk.
- **Tests:** `refused_record_of_a_deleted_volume_does_not_rename_its_successor`, `remaining_replica_of_a_deleted_volume_does_not_rename_its_successor`.
- **Cost:** None. If all nodes of the old volume missed its deletion, nothing shows which is the later one, and the id is still appended.
