# The web page followed a name to another volume

- **Found by:** A tester (a model).
- **Symptom:** It reported "Created r1@s1" for a snapshot of the volume that had been renamed from `r1`. An open dialog showed, and could import into, a later volume of its name.
- **Cause:** A snapshot was sent by id and reported by name. The dialog sent only names.
- **Fix:** `VolumeClient` sends the name with the id in `If-Match`, for the dialog and for a snapshot. A checked volume takes its new name from the list.
- **Test:** `the snapshot of a renamed volume is reported only under its new name`, `an open dialog does not follow its name to another volume`.
- **Cost:** The dialog of a renamed volume shows an error.
