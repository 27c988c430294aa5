# A rebuild loses blocks whose last copies are on an unmounted disk

- **Found by:** A model that tested the core.
- **Symptom:** A block and its checksum are corrupt on A and B. C starts on an empty `data_dir`, etcd is lost and rebuilt, and the guest writes in that region.
  After C returns on its real disk, about 255 blocks stay unreadable. It showed in two runs with 20 volumes, and not in one with two.
- **Cause:** By reading, the owner holds the bitmaps' base only while the record lists lost blocks. A rebuilt record lists none, so the base can pass C's departure before a scrub finds them again.
- **Fix:** None; the bug is open. Holding the base while `has_unknown_lost_blocks` is untried.
- **Test:** None yet.
