# `cluster recover` refused a volume that could proceed

- **Found by:** The fault runner, in CI. On a loaded machine, 3 of 11 runs of its site power losses repeated it.
- **Symptom:** After a site's power cut, `cluster recover --without RACK --yes` failed with "1 volume cannot proceed without those machines", and gave a `majority` volume no waiver. Both its other nodes were running.
- **Cause:** There were two.
  - A gateway probes the members before a takeover, and cancels the remaining probes once enough have answered. A cancelled probe aborted the link's first query for that node's address. Queries are limited to about one a second, so the takeover found the node's address unknown for that long.
  - The plan counted every node that the owner had not reached as lost too. One member proves nothing under `majority`, and the command ended at that verdict.
- **Fix:** The query outlives its callers, and a query that failed earlier fails no later connect. The plan expects an answer from a registered node that the operator has not named, and the command waits for it.
- **Wrong guesses:** A position that only the absent node had, a final position, and a member in a resync. The logs showed none of them.
- **Test:** `cancelled_caller_does_not_abort_the_address_query`, `earlier_failure_of_a_background_query_fails_no_connect`, `registered_node_that_the_owner_has_not_reached_does_not_count_as_lost`.
- **Cost:** If an owner cannot reach such a node at all, the command fails only after its 30 s, and names that node.
