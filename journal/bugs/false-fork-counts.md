# The counts of writes since a fork were false

- **Found by:** A model that tested the web page.
- **Symptom:** After a snapshot, 8 and 4 writes were shown as 24 and 15. After a second promotion, a stopped side gave 0 and 0 at a wrong fork. With the promoted nodes down, the fork vanished.
- **Cause:** Sequence numbers also count the writes that maintain snapshots. Without both lineages, the last promotion was taken for the fork. A replica that was merely behind could move it too.
- **Fix:** The fork is found from the recorded positions and all reachable generations. Each count carries its bound. An unknown fork is not drawn, and a warning names the nodes to start.
- **Test:** The tests of `policy/src/lineage.rs`, and two browser tests in `faults.test.js`.
- **Cost:** With snapshots only an upper bound is known, because no replica stores the number of client writes.
