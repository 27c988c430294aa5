# An ejected replica on a slow disk stopped the writes by rejoining

- **Found by:** A tester (a model).
- **Symptom:** With one disk of 3 MiB/s beside two of 60, most of 11 guests completed nothing for 26 to 39 s, and some got EIO.
- **Cause:** A replica rejoined at any commit once its backlog was half full, so that guests which saturate its peers cannot outrun it for ever. Every later write then waited for that backlog. The node's notices kept it from stalling again, and a verdict of slowness did not abandon the change.
- **Fix:** It rejoins early only if it has replayed at between half and twice the rate of the volume's writes. A verdict of slowness abandons the change too. The second rule alone left waits of 22 s in the simulator, where each gateway has one volume and so few samples. With both, a tester (a model) still saw 12 to 14 s in 4 of 7 runs, since one early match of the rates sufficed. So a new member that has not prepared the entry 1 s after the head's members counts as stalled again, whatever its node's notices say.
- **Test:** `ejected_replica_on_a_slow_disk_does_not_stop_the_writes_by_rejoining`.
- **Cost:** A replica with under half of its peers' rate is resynced instead of replayed.
