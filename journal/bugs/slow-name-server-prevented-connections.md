# A silent name server prevented every connection

- **Found by:** A tester (a model).
- **Symptom:** With the first name server down, no gateway reconnected to a node or reached etcd.
- **Cause:** Each attempt resolved the name again, within a timeout shorter than the resolver's 5 s.
- **Fix:** One resolver for each process keeps the last addresses, refreshes them in the background, and lets a lookup outlast its caller. A name's addresses are tried 150 ms apart. The command uses it too.
- **Test:** `known_addresses_are_used_while_a_lookup_hangs_or_fails`, `silent_first_address_does_not_prevent_a_connection`.
- **Cost:** While lookups are slow, a connection waits up to 50 ms longer, and may try a former address once.
