# Two anonymous TCP clients both wrote

- **Found by:** A model that checked recorded histories.
- **Symptom:** After a gateway restart, a second program took the first one's attachment, and the first resent an old write.
- **Cause:** Programs with one address and certificate had one identity.
- **Fix:** Only a client with a name becomes a writer. A stored anonymous writer keeps its attachment until that ends, so an upgrade interrupts no guest.
- **Test:** `anonymous_client_only_reads_and_does_not_displace_a_suspended_writer`.
- **Cost:** Writable TCP URIs need `/CLIENT`.
