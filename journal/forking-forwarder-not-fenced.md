# A guest behind a forking forwarder overwrites its successor

- **Found by:** A model that fixed [long-lived forwarders](forwarder-loses-first-write.md).
- **Symptom:** A forwarder starts a process for each connection to the Unix socket, as `socat` does with `fork`. After `volume detach` and a successor's write, the guest's pending write replaces the successor's data.
- **Cause:** A Unix client is its peer process, so each connection is a new client, and the former one's fence ends with its exit.
- **Fix:** None; the bug is open.
- **Test:** `guest_behind_a_forking_forwarder_does_not_overwrite_its_successor` is expected to fail.
