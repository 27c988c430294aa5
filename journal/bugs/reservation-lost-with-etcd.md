# An unused reservation is lost with etcd

- **Found by:** A model that read the code.
- **Symptom:** `volume takeover` reserves a volume for a gateway that has no client of it yet. After a rebuild the reservation is gone, so a new client of any gateway can attach.
- **Cause:** Only the record holds it, and that gateway watches no record without a client. A backup's reservation may have been used since, so the rebuild drops it too.
- **Open:** No fix was attempted. The displaced clients [stay fenced](rebuild-reverted-revoke.md). Repeating the command restores the reservation.
- **Test:** `unused_reservation_survives_a_loss_of_etcd`, an expected failure.
