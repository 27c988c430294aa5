# Block status failed during an outage of etcd

- **Found by:** A model that tested the core on real processes.
- **Symptom:** etcd had no quorum, and a node paused for 0.3 s. Reads and writes resumed, but each `NBD_CMD_BLOCK_STATUS` failed with EIO after 30 s.
- **Cause:** Allocation queries waited for the end of the generation change, whose commit got no answer.
- **Fix:** They wait 1 s for each change. After that, they report their range as allocated, which is always valid.
- **Test:** `block_status_is_answered_during_an_unsettled_ejection`.
- **Cost:** A copy during such an outage also reads the holes.
