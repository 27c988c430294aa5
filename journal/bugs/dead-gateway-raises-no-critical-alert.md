# Hanging guests raised no critical alert

- **Found by:** A tester (a model).
- **Symptom:** A gateway in a crash loop hung a guest for 140 s. All volumes were `healthy`, and only the warning `TargetDown` fired.
- **Cause:** `cluster status` knew of the dead gateway and of stalled requests, but neither was a metric.
- **Fix:** The controller exports both counts, and `GatewayDown` and `RequestsStalled` fire after a minute.
- **Test:** `dead_gateway_with_a_guest_raises_a_critical_alert`, `stalled_request_raises_a_critical_alert`, and the rules' own tests.
- **Cost:** A hypervisor that is switched off with its attachments in place raises the alert until it is evacuated.
