# After a loss of etcd, a damaged file of clients counted as restored

- **Found by:** a model that tested [the wait for gateways](fence-of-absent-gateway-unknown.md).
- **Symptom:** A gateway restarted with a truncated `VOLUME.clients`. Its fenced TCP client then overwrote its successor's write.
- **Cause:** An unreadable file was loaded as an empty one, and the marker still declared the directory complete.
- **Fix:** A failed read or listing removes the marker. A file that does not parse is then renamed to `NAME.damaged`.
- **Test:** `damaged_file_of_clients_counts_as_a_lost_state_directory`.
- **Cost:** A file with only Unix clients is not synced. If a power loss tears it and etcd is lost too, TCP clients need `--lost-gateway`.
