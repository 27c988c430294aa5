# A repeated write replaced a later write of a migration's other gateway

- **Found by:** The fault runner, seed 9203. Its clients write through both gateways of a migration.
- **Symptom:** A write stayed unanswered while both members were down. The other gateway took the volume, read that write's data and overwrote it. The first gateway then repeated the write.
- **Wrong guess:** It was filed as a vhost-user repetition. The logs show neither a crash nor a timeout: the gateway gave the write to its next ownership, as it does for NBD too.
- **Cause:** Three paths repeat a write whose outcome is unknown: a new ownership, a vhost-user retry, and a vhost-user ring's recovery. None asked what had happened since.
- **Fix:** Each repetition carries the time of its first attempt. A new owner reads from the lineage whether another gateway has written since this one last did. If so, the writes that an earlier owner may have had fail. Repetitions wait for that proof.
- **Test:** `unanswered_write_fails_instead_of_replacing_a_later_write_of_the_other_gateway` over NBD, `write_is_repeated_after_a_crash_unless_the_other_gateway_has_written` over vhost-user, and `attachment::repetition`.

| option | problem |
| --- | --- |
| Delay the handover until the write is answered | An expired lease needs no handover |
| Fail after any other owner | An idle destination takes the volume from a failed source, so a real guest would get errors |
| Look the write's position up, and answer it if it is in the history | A crash loses the position |
| **Fail after another gateway's write** | See below |

A migrating guest sends through one gateway at a time, so only a source that it has left gets the error. The exception is an idle gateway that takes the volume while the guest's gateway is down,
and writes for itself, as a clone's copy does. The lineage does not distinguish those writes, so the guest's unanswered ones then fail.

A client that resends by itself, as QEMU's NBD client does after a reconnection, makes a new write. NBD marks no request as resent.
