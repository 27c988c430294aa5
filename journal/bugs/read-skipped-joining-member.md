# A read failed although a lagging or joining member had the block

- **Found by:** The simulator, in seeds 90700971 (`--profile disk-faults --snapshots`) and 90539128.
- **Symptom:** A block was corrupt on two members. The read failed at once, milliseconds before the third could serve it.
- **Cause:** A read waited for silent members of the head, except one whose resync had not begun, since that resync can depend on the owner's own reads. It did not wait for a follower whose commit was in transit.
- **Fix:** A guest's request waits for both. The owner's own reads keep the former rule.
- **Test:** `read_awaits_a_lagging_member_that_has_the_only_valid_copy` and `read_awaits_an_added_member_before_its_owner_knows_of_the_commit`.
- **Cost:** If that replica lacks the block too, EIO follows its resync, or the I/O timeout.
