# A tool that only read locked out the writer of a plain name

- **Found by:** A review by a model.
- **Symptom:** `qemu-img info` fenced a process that had closed its connections without `NBD_CMD_DISC`.
- **Cause:** NBD does not announce writes, so the tool got a writable export and replaced that process.
- **Fix:** If the new writer ends with `NBD_CMD_DISC` and without a write, and the list has not changed, its attachment passes to the former process. Adding the former id again would need a takeover, and would break the rule that an end is final.
- **Test:** `writer_of_a_plain_name_returns_after_clients_that_have_only_read_until_a_detach`.
- **Cost:** Status shows the tool's pid. The former process is refused while the tool is connected, and for good if the gateway restarts meanwhile.
