# A read passed the waiting write of a connection that had ended

- **Found by:** The simulator.
- **Symptom:** `StaleRead` in about 1 of 8,000 runs, such as 1000940000107 `stale-metadata` and 1000940000197 `queues --snapshots --clones` at 08364849. A client gave up a write, another connection read the older block, and the write then took effect.
- **Cause:** The final position was suspected, and is not involved. The gateway had not noticed the end of the connection, and its write still waited for a writable generation, a snapshot's copy or space. Reads waited only for writes that had a sequence.
- **Fix:** A read waits until the earlier overlapping writes of other connections are answered or cancelled. One queue before the clone's layer does that, so it covers every reason for which a write waits. A connection's own reads still pass its writes, since no reply reaches a connection that has ended. Block status reports the blocks of waiting writes as data. The first version held it too, and a tester (a model) found that one write then stopped `qemu-img map` on a read-only volume.
- **Test:** `departed_client_scenarios`.
- **Cost:** While a volume is read-only, such a read waits until the write has timed out, and its own timeout starts then. A write that is still in the network when its client gives up can arrive later, which no server can prevent.
