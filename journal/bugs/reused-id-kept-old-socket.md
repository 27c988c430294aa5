# `attach --id` kept the options of the ended attachment

- **Found by:** A model that tested the clients.
- **Symptom:** Two processes wrote through one socket, or the socket refused its new owner.
- **Cause:** A gateway that read the detach and the attach together kept the listener of that id, with its former access and owner.
- **Fix:** A socket is bound again if its options differ, and its file is removed synchronously. Connections of the former options are closed or refused.
- **Test:** `attachment_that_reuses_an_id_has_its_own_options`.
- **Cost:** None.
