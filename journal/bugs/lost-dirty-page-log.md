# A migration that outlasted its source gateway gave the guest stale memory

- **Found by:** A model that read QEMU's source. With QEMU 7.2.22, one of six such migrations of the test guest then had 162,997 stale bytes.
- **Symptom:** Pages that reads filled during the migration have their former content at the destination.
- **Cause:** `vhost_user_async_close` marks the device as stopped, so `vhost_sync_dirty_bitmap` skips its log, and the migration continues. QEMU 7.2 to 10.0 all do that.
- **Fix:** QEMU marks a used ring as dirty when it unmaps it, also after a disconnection. So the gateway keeps a marker in that ring's flags while it logs, and clears it when it answers the queue's stop.
  A destination that finds another memory's marker answers no further message. QEMU starts its devices before its processors, so the guest executes nothing, and the source can continue.
  Before 8.2, QEMU awaits no reply after the rings' addresses unless the back end offers `STATUS`.
- **Test:** `destination_starts_unless_the_source_has_lost_its_dirty_log`, and the guest test.

| option | problem |
| --- | --- |
| Answer a read only after QEMU has taken its pages from the log | QEMU does that once for each pass over the memory, so a guest would make one read in that time |
| A second process keeps the socket open | It dies with the gateway's service |
| Make the destination fail to load the device | After a disconnection QEMU computes the ring's position from memory, so its checks pass |
| Close the destination's connection | The guest then runs, with its stale memory |
| Clear the marker after the reply to the stop | QEMU may have sent the ring by then, and a right migration would be refused |

## The marker's replacement

- **Found by:** A review by a model, and a tester (a model).
- **Symptom:** A gateway that died after it had cleared the marker left stale memory unnoticed. A refused guest ran as soon as the destination's gateway stopped.
  The marker also refused correct migrations: of a paused guest after a restart of its gateway, and every later one from a gateway that had died during an earlier one.
- **Wrong guess:** That nothing tells a back end when QEMU has read the log. QEMU clears each bit that it reads.
- **Cause:** The evidence was in the memory that it described, so it had to change before QEMU's last read. The refusal was only an unanswered socket.
- **Fix:** From format 7 on, the evidence is an entry in the destination's attachment. The source removes it after QEMU has cleared a bit that was set before the last reply, or when the destination asks while the connection is still open.
  A guest that is not known to run gets no store under logging, so a paused one needs no evidence. A refusal ends the attachment.
  The gateway also queues its own socket on QEMU's second channel, which the blocked QEMU never reads, so the connection outlasts the gateway.
- **Test:** `vhost_user::dirty_logs`, and the guest test.
- **Cost:** A guest's requests wait for one write to etcd when its migration begins, for 1 s at most. The destination starts only after a read of etcd. A source that dies between QEMU's read and the entry's removal causes a needless refusal.

| option | problem |
| --- | --- |
| An entry in the source's attachment | It would refuse later migrations from a dead gateway, and would end with the source's detach |
| Only the cleared bit | It relies on how QEMU reads the log, and the destination cannot hasten it |
| Only the destination's question | A source that stops after a complete migration, and before `cont`, causes a refusal |
| Kill the refused QEMU | It may hold the only copy of the guest, and the gateway would need that privilege |
| Delete the marker | Version 0.2.0 sets and checks nothing else during a rolling upgrade, and a snapshot's attachment is in no volume's record |

A tester (a model) then found three faults of the first version:

| fault | fix | test |
| --- | --- | --- |
| A guest that was saved to a file had neither an entry nor a marker, and ran with 906 stale pages | The marker stays unless the record lists the guest's only possible destination | `memory_that_was_saved_without_a_destination_is_refused_if_its_log_was_lost` |
| A source that had only lost etcd caused a refusal after 8 s | The guest waits while that gateway is not registered | `guest_waits_for_a_source_that_has_lost_its_registration_and_then_starts` |
| A guest that booted at the destination after its source's QEMU had died was refused | Unused queues discard the entry | `guest_boots_at_the_destination_after_the_death_of_its_source` |

## The last reply, saves, and guests between two drivers

- **Found by:** A tester (a model), and a review by a model.
- **Symptom:** Wherever only the marker applied, a death between the last reply and QEMU's read of the log went unnoticed. A save beside an unused `--migrate` attachment had no marker at all. A guest that migrated between two drivers counted as new. A source that had only lost etcd kept its guest waiting.
- **Wrong guess:** That the marker must miss that death, because it is cleared before the read. The read fails only because the connection closes, and a connection can outlast its process.
- **Fix:**
  - Before it clears the last marker, the gateway queues its socket on QEMU's second channel. QEMU reads that channel only after it has stopped the device. This needs no format.
  - The source omits the marker only after the destination's gateway has confirmed that a QEMU waits there. It then adds an entry to its own attachment too.
  - An entry that was added after a front end had connected binds that front end, even if its queues are unused.
  - If etcd is silent at the stop, the source queues its socket in the same way, and sets the lowest flag of the first used ring. That replaces the entry's removal.
- **Test:** `connection_outlasts_a_death_after_the_last_marker_until_the_log_is_read`, `memory_that_was_saved_beside_an_unused_destination_is_refused_if_its_log_was_lost`, `memory_that_was_saved_beside_an_incoming_qemu_is_refused_at_its_source`, `guest_that_migrated_between_two_drivers_is_refused_if_its_log_was_lost`, `guest_starts_without_a_source_that_had_lost_etcd_at_the_stop`.
- **Real guests:** A Linux guest was saved to a file, and its gateway was killed as QEMU read the last reply. Under QEMU 10.0.2 it had 4 stale pages before the fix, and none after it. QEMU 7.2.22 sends nothing after that reply, and had none either way.
  After an earlier death beside an unused destination, it ran with 908 and 895 stale pages under 7.2.22 and 10.0.2, and is now refused under both.
- **Cost:** A death between the queuing and the reply, two system calls of one task, leaves the source's QEMU waiting for good. A migration to an awaiting destination does not take that step while etcd answers.
  A migration's start has a second write to etcd, and its pause has one read. Beside an unused destination the guest's requests wait 1 s.

| option | problem |
| --- | --- |
| Reply, queue the socket, and then clear the marker | It cannot hang, but QEMU may send the ring first, and a correct migration is refused |
| Carry the evidence in the reply's ring position | QEMU's checks at the load leave no free value for an idle ring, and from 8.1 on a message follows that reply |
| One entry for the whole volume, matched by a marker that outlasts the stop | It misses a restore on a clone and the time before format 7, and the entries of dead guests never end |
| Always set the lowest flag, and delete the entries | Every migration would have the step that can hang |

## Saved guests, rebuilds and siblings

- **Found by:** A review by a model, and a tester (a model).
- **Symptom:** A saved guest ran with stale memory if an incoming QEMU had waited elsewhere during the save, or if it was between two drivers. A rebuild of etcd during a migration erased the only evidence. On a shared volume, a guest that was destroyed during its migration left an entry that refused another guest's.
- **Wrong guess:** That the destination sees the same in a save as in a cancelled migration, and the same in a restore as in a boot. Its messages are equal, but QEMU's process is not: only a receiving one touches its shared memory, and only a restored one has `-incoming`.
- **Cause:** The marker was omitted on the strength of an entry, so a missing entry admitted the guest.
- **Fix:**
  - The marker is always set. The record can only excuse it: the source confirms, while it still logs, that another QEMU receives the memory. A QEMU that connects after that has a later, complete copy.
  - A tester (a model) found that a paused destination could pass its stale memory on under that excuse. It now ends with the source's attachment: `stale_guest_that_arrived_paused_is_refused_after_the_detach_of_its_source`.
  - The source adds an entry to the volume itself. It outlasts the attachment, and blocks an incoming QEMU whose rings have no answer yet.
  - A source stores its entries again after a rebuild, and removes them when its QEMU exits. A guest that is not the sole writer needs only its marker.
- **Test:** `memory_that_was_saved_beside_an_incoming_qemu_is_refused_at_a_later_destination`, `guest_that_was_saved_between_two_drivers_is_refused_if_its_log_was_lost`, `guest_whose_driver_started_after_the_loss_of_its_log_is_refused_at_a_later_attachment`, `lost_log_is_refused_although_a_rebuild_has_erased_its_entries`, `migration_is_not_refused_for_the_log_of_another_guest`.
- **Cost:** A save writes to etcd, and a migration's start has a third write. A QEMU with preallocated memory shows no reception: its guest's requests wait 1 s, its migration has the step that can hang, and it cannot migrate twice from one dead gateway.
  A disk that is added to a migrated QEMU is refused if its volume has such an entry.

| option | problem |
| --- | --- |
| Never excuse a marker | Version 0.2.0 promises a migration away from a dead gateway |
| Let the destination alone record the reception | It may load a file after the source's death, and a second restore would be accepted |
| Let the rebuild add an entry for each pair of attachments | It misses an undetected restore and `volume attach --id` |
| Keep the volume's entry forever | It would refuse every later migration of a booting guest |

**What remains.** In each pair of runs, the destination sees the same process, messages, record and rings.

| the stale run | the correct run |
| --- | --- |
| A migration's stream is copied to a file, and its gateway dies. The file is restored on a later attachment | That migration is cancelled, and the guest migrates again to that attachment |
| A guest is saved between two drivers after its gateway's death. It is restored on a volume without the entry, such as a clone | It is saved between two drivers without any fault, and restored there |

A refusal of both would stop every second migration from such a gateway, or every migration of a booting guest.
The expected failures are `copy_of_a_received_stream_is_refused_at_a_later_destination` and `guest_that_was_saved_between_two_drivers_is_refused_before_format_7`.
