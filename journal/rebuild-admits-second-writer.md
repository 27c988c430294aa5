# Just after a rebuild, a new client displaces a connected guest (open)

- **Found by:** a model that tested the core.
- **Symptom:** A client that retried through another gateway was admitted within 0.3 s after `cluster rebuild`, and the running guest was fenced. The two never wrote at once.
- **Cause:** The rebuilt record has no attachment until the guest's gateway has read it, and admission does not wait for that.
- **Possible fix, not attempted:** Each gateway publishes the last rebuild after which it has restored all its volumes, and a new client waits for every registered one.
- **Test (expected failure):** `rebuilt_volume_admits_no_new_client_before_a_registered_gateway_has_read_it`.
