# A detach succeeded while an isolated read-only owner served

- **Found by:** A model that read the code.
- **Symptom:** After a takeover that reached no node, the revocation counted as confirmed.
- **Cause:** A sealed head was taken as proof that the last owner had stopped. A read-only owner leaves its predecessor's seal in place.
- **Fix:** Only the seal of the revocation's own epoch counts.
- **Test:** `seal_of_an_earlier_owner_does_not_confirm_the_detach_of_a_reader`.
- **Cost:** Such a detach needs the gateway or a replica.
