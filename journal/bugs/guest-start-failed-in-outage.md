# Guests failed to start after a power cut if one node was late

- **Found by:** A tester (a model).
- **Symptom:** QEMU exited within milliseconds, and no guest ran once the volumes were healthy.
- **Cause:** Any refusal closed the connection of a new device.
- **Fix:** `Refusal::is_temporary` classifies each refusal, and a new device waits through a temporary one.
- **Test:** `new_guest_waits_for_an_unavailable_volume`.
- **Cost:** QEMU's monitor does not answer until the volume is available.
