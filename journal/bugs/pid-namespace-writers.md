# Processes of another PID namespace all wrote

- **Found by:** A model that checked recorded histories.
- **Symptom:** Two QEMU processes wrote through one attachment's socket.
- **Cause:** All such peers have the pid 0.
- **Fix:** A writable socket refuses them.
- **Test:** `peer_outside_the_pid_namespace_has_no_identity`.
- **Cost:** A gateway in a container needs the host's PID namespace.
