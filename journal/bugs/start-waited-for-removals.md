# A node freed deleted images before it started

- **Found by:** A tester (a model).
- **Symptom:** After a crash during a bulk deletion, a node stayed down for 115 µs for each extent that remained.
- **Cause:** Removals ran one at a time and kept their names meanwhile, so recovery found the files and freed them itself.
- **Fix:** A removal only renames the file. One thread frees such files, and the next start hands it the remaining ones. The workers' queue of removals is deleted.
- **Test:** `removal_frees_the_name_at_once_and_the_next_start_frees_the_blocks`.
- **Cost:** Freed space is noticed at the node's next measurement. Version 0.2.0 does not free the `*.removed` files that a rollback leaves it.
