# A restart of etcd voided the final position

- **Found by:** The simulator (1000940000052 `power-cut --clones` at 08364849), and a tester (a model).
- **Symptom:** A read-only volume returned a block. After a restart of etcd, the next owner adopted an earlier owner's unacknowledged write to it.
- **Cause:** Two members still had a generation that the earlier owner had prepared and never committed. The confirmation assumed that a restore had erased its commit, and required their position. The proof ignored a final position below that.
- **Fix:** A prepared generation counts only up to the final position, unless its owner may be the one that made that position final and then raised it. The head's own owner is not, nor is a promotion (1000961000042 `restores --clones`), nor is one that precedes an entry at the final position. Otherwise the volume waits for the waived members, and then for a promotion. No proof ignores the final position any more. See [the design](../final-position.md#a-restart-of-etcd).
- **Test:** The three tests in `read_only_takeover_scenarios` whose names start with `abandoned_entry`, and `failed_promotion_does_not_stop_a_takeover_at_the_position_that_was_read`.
- **Cost:** A promotion is needed if a failed takeover has prepared a later position, etcd restarts, and no member has the entry of the owner that served.
