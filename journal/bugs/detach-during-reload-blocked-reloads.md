# A snapshot's detach during a reload blocked every later reload

- **Found by:** A tester (a model).
- **Symptom:** The detached client got neither a reply nor a close, and each later reload of its gateway failed.
- **Cause:** The successor took the missing attachment for an outage of etcd, and waited for as long as the client did.
- **Fix:** That wait ends with the attachment.
- **Test:** `detach_closes_a_connection_that_a_reload_has_not_restored_yet`.
- **Cost:** None.
