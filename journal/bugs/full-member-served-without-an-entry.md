# A full member served reads without storing the final position

- **Found by:** A review by a model.
- **Symptom:** A read-only volume whose only reachable members had full disks returned a block. After a loss of etcd, the rebuild adopted a crashed client's unacknowledged write to it.
- **Cause:** A full member was assumed to store nothing, so it served without the prepared generation from which a rebuild learns the final position. But it had just logged the owner's fence.
- **Fix:** If no other member can store that entry, the full ones are asked, and no read is answered without one.
- **Test:** `rebuild_keeps_the_position_that_a_full_member_has_served`.
- **Cost:** Reads wait if the log of every such member fills between the takeover and the first read.
