# A reload closed a snapshot's connection after the deletion of its bitmap's base

- **Found by:** A tester (a model).
- **Symptom:** A backup job lost its connection in a successful reload.
- **Cause:** The successor opened the export again, and refused the missing base.
- **Fix:** It keeps a bitmap whose queries fail, as they did before the reload.
- **Test:** `reload_keeps_a_connection_whose_dirty_bitmap_has_lost_its_base`.
- **Cost:** None.
