# Under a migration permit, a TCP guest's old write replaced a newer one

- **Found by:** A model that tested the clients.
- **Symptom:** The guest lost its connection to a paused gateway, and continued through the other one. The first resumed, obtained a handover, and applied an unread write.
- **Cause:** The permit let one client name have a writable connection on each gateway.
- **Fix:** A permit does not apply to one client name. The second gateway refuses it until the first has suspended it or has lost its lease, and then replaces that attachment.
- **Test:** `migration_permit_gives_one_client_name_no_second_writable_connection`.
- **Cost:** A migration's destination needs its own client name, except on the loopback address of another host.
