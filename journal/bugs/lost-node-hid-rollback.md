# `--lost-node` hid the rollback of another member

- **Found by:** The simulator (seed 94867576, `majority`).
- **Symptom:** Of the two members with a write, one was wiped and one rolled back, and etcd was lost. After `cluster rebuild --lost-node` for the wiped one, old data was served.
- **Cause:** That rebuild made every saved floor obsolete, although the operator had given up only one node. `node remove` keeps the floor in the same case.
- **Fix:** A floor stays required if the rebuilt head descends from its generation without a change of owner.
- **Rejected:** Excusing the loss in the oracle. The gateway has the evidence.
- **Test:** `generation_starts_at_the_saved_floor_after_a_rebuild_with_a_lost_node`.
- **Cost:** Such a volume also needs `volume force-promote`.
