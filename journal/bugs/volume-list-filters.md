# The volume list repeated a row and accepted an unknown node

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `--search db` gave 302 rows for 301 volumes. `--node` with a typo gave an empty list.
- **Cause:** The first page put the exact match first, and later pages went by name. Nothing checked the node.
- **Fix:** All pages go by name, and an unknown node is an error.
- **Test:** `volume_list_names_each_match_once_and_refuses_an_unknown_node`.
- **Cost:** The command line no longer lists the exact match first.
