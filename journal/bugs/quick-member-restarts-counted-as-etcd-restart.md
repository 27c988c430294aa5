# Quick restarts of single etcd members counted as a restart of all

- **Found by:** A tester (a model).
- **Symptom:** With one node down, volumes could not open after the members had been killed in turn, each as soon as the former answered again.
- **Cause:** No daemon had reconnected to the restarted member before the next one failed. A member without a leader was asked again only after 5 s.
- **Fix:** A controller tries every 50 ms for 30 s after a disconnection. One process suffices as evidence, and a whole fleet at that rate would delay the member's start.
- **Test:** None in the suite, since the race is against etcd's election timeout and a loaded machine could lose it. The tester's script shows it.
- **Not fixed:** `/health` answers before a member serves clients. With no pause at all after that answer, the script still fails; with 0.3 s it passes. Two members are then down at once, [which equals a restore](one-etcd-member-hid-restore.md).
- **Cost:** Up to 600 connection attempts by each controller for a member that stays down. Without a controller the window is unchanged.
