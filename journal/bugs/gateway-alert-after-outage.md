# `GatewayWithoutEtcd` fired after a short outage had ended

- **Found by** a model that tested the cluster, as a lead.
- **Symptom.** An outage of 90 s fired the alert, which is documented for 3 min.
- **Cause.** The expression's window of 2 min counted toward the 3 min.
- **Fix.** The window is 30 s, or the last two samples.
- **Test.** The outage of 90 s in `packaging/prometheus/alerts-test.yml`.
- **Cost.** None.
