# A reload near `max_connections` closed connections

- **Found by:** A tester (a model).
- **Symptom:** A successful reload closed 2 of 28 connections of a gateway that allows 32.
- **Cause:** The successor applied each volume's share again, in the order of the names instead of that of the admissions.
- **Fix:** An inherited connection is counted without that check.
- **Test:** `restart_of_a_nearly_full_gateway_closes_no_connection`.
- **Cost:** None.
