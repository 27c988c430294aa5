# A block reverted between two reads

**Found by:** a model that recorded and checked histories on real processes.

**Symptom:** A read-only volume returned a write that only one replica had. After that replica and the gateway crashed, the other two returned the older data.

**Cause:** A read-only owner returned an inherited write as soon as one replica had it.

**Fix:** The read waits until a write quorum of the head has that write. The simulator's oracle and the fault runner's checker have lost their exemption for such reads.

**Test:** `write_that_a_read_only_owner_returned_is_never_dropped`.

**Cost:** If an owner crashes and the volume is then read-only, the blocks of its last writes are unreadable until the absent members return or are replaced. Other blocks are served.
