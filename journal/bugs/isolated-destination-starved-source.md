# A destination that reached no node starved the source's guest

- **Found by:** A tester (a model).
- **Symptom:** One read at such a destination gave the guest 20 ms of service in every 3 s, until that read expired.
- **Cause:** A waiting request asked for a handover again after each ownership that had reached no replica.
- **Fix:** A gateway asks for a handover only once enough members accept its connection.
- **Test:** `gateway_that_reaches_no_node_requests_no_handover`.
- **Cost:** Each read of the record by a migration's other gateway opens a TCP connection to the members.
