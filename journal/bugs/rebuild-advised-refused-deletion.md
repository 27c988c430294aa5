# The rebuild advised a deletion that was refused

- **Found by:** A model that tested the operator's tools.
- **Symptom:** For a deleted volume's orphan, the rebuild advised `volume delete`, which advised the rebuild.
- **Cause:** A refused volume's deletion needs `--force`, and the advice omitted that.
- **Fix:** Each such refusal names the option.
- **Test:** `refusal_of_a_deleted_volume_names_the_forced_deletion`.
- **Cost:** None.
