# `cluster status` omitted a stopped gateway that blocked new TCP clients

- **Found by:** a model that tested the clients.
- **Symptom:** After a rebuild, new TCP clients were refused while a known gateway was down. `cluster status` showed healthy volumes and no warning.
- **Cause:** The cluster summary did not read the `AwaitedGateway` entries.
- **Fix:** The controller watches them, and warns about those that the rebuild's report names.
- **Test:** `cluster_status_warns_about_a_stopped_gateway_that_blocks_new_tcp_clients`.
