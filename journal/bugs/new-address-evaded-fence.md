# A new address evaded a fence

- **Found by:** A model that tested the clients.
- **Symptom:** A detached guest returned from another address and overwrote flushed data.
- **Cause:** Fences compared the address.
- **Fix:** A fence applies to the client name and certificate on every address.
- **Test:** `detached_tcp_writer_cannot_write_from_another_address`.
- **Cost:** A successor on another host needs another name.
