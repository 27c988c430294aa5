# The return of a temporary disk made the record forget the real one

- **Found by:** A model that read the fix for [a snapshot's block on an unmounted disk](snapshot-block-on-unmounted-disk.md).
- **Symptom:** A node joined on a temporary disk, began a resync on its real one, and started on the temporary one again. The record then named no former disk, although blocks were still lost.
- **Cause:** `replaced_disk_id` held one disk. The real disk's return replaced it by the temporary one, whose return cleared it.
- **Fix:** The flag `has_replaced_disk` replaces the id. Once a node has had two disks, one of them is always absent.
- **Test:** `return_of_a_temporary_disk_does_not_end_the_wait_for_the_unmounted_one`.
- **Cost:** None.
