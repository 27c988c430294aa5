# `--lost-gateway` and `--lost-node` accepted an unknown name

- **Found by:** a model that tested the clients.
- **Symptom:** With a mistyped name, `cluster rebuild --yes` exited with 0, and an event said that the fences of that name were given up. New TCP clients stayed refused.
- **Cause:** The rebuild did not compare the names with the known ones.
- **Fix:** It fails before it writes a volume's record, unless etcd or an answering node knows each name.
- **Test:** `lost_gateway_option_rejects_an_unknown_name`.
