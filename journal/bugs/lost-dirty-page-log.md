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

**What remains:** QEMU reads the log after the last reply, and nothing tells the back end that it has. A gateway that dies between clearing the last marker and sending that reply is not detected.
From 8.0 on, QEMU sends one more message before it reads the log, which extends that interval by one wake-up.

A refusal can be needless: after a cancelled migration, a second one from the same dead gateway still finds the marker.

The virtio specification defines only the flags' lowest bit. Linux was run with the marker; other drivers were not.
