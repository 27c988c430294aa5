# A guest behind a forking forwarder overwrites its successor

- **Found by:** A model that fixed [long-lived forwarders](forwarder-loses-first-write.md).
- **Symptom:** A forwarder starts a process for each connection to the Unix socket, as `socat` does with `fork`. After `volume detach` and a successor's write, the guest's pending write replaces the successor's data.
- **Cause:** A Unix client is its peer process, so each connection is a new client, and the former one's fence ends with its exit.
- **Why no fix exists:** The gateway sees that a process has exited, and that a new child of the same parent opens the same export and writes. A supervisor that restarts a detached guest
  produces the same processes and bytes, and must be served. NBD has no session id, and does not mark a resent write.
- **Rejected without an attempt:** Counting a child that has not called `exec` as its parent. That misses `inetd` and `ssh HOST nc -U`, locks out the forked workers that released versions
  count as new clients, and drops the fence of a program that opens the volume while it daemonizes, when its parent exits.
- **Test:** `guest_behind_a_forking_forwarder_does_not_overwrite_its_successor` is expected to fail. The socket of `volume attach` is safe behind such a forwarder, because a detach removes it.
