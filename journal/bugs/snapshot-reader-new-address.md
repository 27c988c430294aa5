# A named snapshot reader evaded its binding from another address

- **Found by:** A model that tested the clients.
- **Symptom:** It read two snapshots of one name without an error.
- **Cause:** The binding's key included the address.
- **Fix:** A named client's key has only its name and certificate. Keys of format 3 are still checked.
- **Test:** `only_a_named_client_keeps_its_key_on_another_address`.
- **Cost:** Jobs on different hosts need different names.
