# Each process polled an etcd member without a leader twice a second

- **Found by:** CI, where `node_does_not_flood_a_member_that_has_no_quorum` failed intermittently.
- **Symptom:** "19 requests, limit 12", in 1 of 83 runs.
- **Cause:** A trace of the node's request counters by method showed two.
  1. `maintain_connection` repeats `Status` every 500 ms until a member answers. A member without a leader accepts the connection and refuses at once, so a process that connected during a loss of quorum sent it two requests a second, five times its idle keep-alive rate.
  2. The test paused etcd within 750 ms of the node's start, before those first `Status` calls. Its limit allows for two concurrent callers, and the node then had up to three more, besides its first two listings of names.
- **Fix:** While the connection stays open, a refused attempt takes as long as an unanswered one, 5 s. A closed connection ends that wait, so a restarted member is reached as soon as before. The test first waits until the node has connected to all members. Its limit and its measured interval are unchanged.
- **Test:** `node_does_not_flood_a_member_that_had_no_leader_when_it_connected` gave 25 requests against a limit of 16 or 17 without the fix. Both tests then passed 50 of 50 runs.
- **Wrong guess:** That the listings of names were urgent calls, which repeat every 100 ms. Every listing is a background call.
