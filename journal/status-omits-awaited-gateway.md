# `cluster status` omits a stopped gateway that blocks new TCP clients (open)

- **Found by:** a model that tested the clients.
- **Symptom:** After a rebuild, new TCP clients are refused while a known gateway is down. `cluster status` shows healthy volumes and no warning. The rebuild's report and the client's error name the gateway.
- **Cause:** The cluster summary does not read the `AwaitedGateway` entries. It warns about a stopped gateway only if etcd has an attachment on it.
- **Test (expected failure):** `cluster_status_warns_about_a_stopped_gateway_that_blocks_new_tcp_clients`. No fix was attempted.
