# `--lost-gateway` accepts an unknown name (open)

- **Found by:** a model that tested the clients.
- **Symptom:** With a mistyped name, `cluster rebuild --yes` exits with 0, and an event says that the fences of that name were given up. New TCP clients stay refused. The report still names the awaited gateway.
- **Cause:** `update_awaited_gateways` does not compare `lost_gateways` with the known gateways. `--lost-node` also accepts an unknown name, but an absent node then makes the rebuild refuse the volumes and fail.
- **Test (expected failure):** `lost_gateway_option_rejects_an_unknown_name`. No fix was attempted.
