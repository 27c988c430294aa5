# `volume flatten` gave a migrating guest EIO

- **Found by:** A tester (a model).
- **Symptom:** During a migration of a clone that was being flattened, a change of its attachments failed some of the guest's writes.
- **Cause:** The idle destination's gateway took the volume and ran the urgent copy. The source could then not tell those writes from another guest's, and did not repeat its own.
- **Fix:** In a migration only a client's write starts the copy, also if it is urgent. The clone's status says so.
- **Test:** `flattening_waits_on_a_gateway_to_which_the_guest_has_not_migrated`.
- **Cost:** `volume flatten --wait` fails after a minute if a migrating guest writes nothing.
