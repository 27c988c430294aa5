# The main job on separate machines

## Questions

One machine shares one disk and 32 cores among all nodes, and carries 15,000 writes/s at most. So it cannot answer these:

1. **At full size** (900 nodes, 6,000 volumes, 300,000 writes/s), where does a write's time go while a rack fails, returns and is resynced, and how far is it from
   the probe on the same machines? Which machines finish last, and why? What breaks first under more load? Only release 0.1.0 has run at this size, with no probe.
   A smaller fleet hides the sparse links (a gateway talks to 180 nodes, and a node to 20 gateways) and 600 simultaneous generation changes in etcd. One run, after a rehearsal on 9 nodes.
2. With 1,000 replica writes/s on each node's own disk, how far is the p99 above the probe's, for mixed sizes too, and under `majority`? 9 and 90 nodes.
3. Do real power losses, partitions and a second failure during the resync lose anything? 9 nodes suffice, since the histories are per volume.
4. Does a rack catch up 20 times faster than it fell behind, and does a dead node's rebuild get faster with the fleet's size? The same runs.
