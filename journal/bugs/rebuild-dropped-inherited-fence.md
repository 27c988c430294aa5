# A rebuild ignored the fences of a deleted volume

- **Found by:** A model that tested the recovery.
- **Symptom:** The deleted volume's guest wrote to the rebuilt volume of that name.
- **Cause:** The rebuild created its record without the restored `entries/fences/NAME`.
- **Fix:** It creates records as `volume create` does.
- **Test:** `rebuilt_volume_inherits_the_restored_fences_of_its_name`.
- **Cost:** None.
