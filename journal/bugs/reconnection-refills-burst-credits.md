# Each new client of a plain name had full burst credits

- **Found by:** A tester (a model).
- **Symptom:** A client that reconnected exceeded the sustained limit of its volume.
- **Cause:** The limiter belonged to the volume's task, which ends with the gateway's last attachment of that volume.
- **Fix:** The gateway keeps each limiter by volume id, until it is unused and its buckets are full again.
- **Test:** `successive_clients_of_a_plain_name_share_the_burst_credits`.
- **Cost:** The first limited request of a volume scans the gateway's limiters.
