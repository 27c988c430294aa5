# An unused reservation is lost with etcd

- **Found by:** A model that read the code.
- **Symptom:** `volume takeover` reserves a volume for a gateway that has no client of it yet. After a rebuild the reservation is gone, so a new client of any gateway can attach.
- **Cause:** Only the record holds it, and that gateway watches no record without a client. A backup's reservation may have been used since, so the rebuild drops it too.
- **Fix:** From format 7 on, a new reservation is a change of the list, so its takeover stores it with the settings. The owner that uses it stores settings without it. A rebuild keeps it if all newest labels have it.
- **Test:** `unused_reservation_survives_a_loss_of_etcd`.
- **Cost:** One takeover for a reservation that ends no attachment. Before format 7 the reservation is still lost, and the displaced clients [stay fenced](rebuild-reverted-revoke.md).
