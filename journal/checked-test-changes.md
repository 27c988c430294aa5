# Check of the changed tests and oracle verdicts

A model that wrote none of the changes read every change to an existing test or oracle check from 6563faf to **685e48f**, the deleted planted bugs, and
those changed since d84a2d7. The verdicts are model-labelled. It ran the tests that it restored, but neither the seeds nor the planted bugs.
Changes that are not listed are as strict, or stricter.

## Weaker, and restored

| change | restoration |
| --- | --- |
| 4ff214f deleted the tests of `NodeMonitor` | `core/tests/health/verdicts.rs` runs their inputs against `Health`. Noise, isolated lags, one pause and saturation pass unchanged. Three expect the documented new rules: a hold time from 1 s, at most a third of the nodes, and a timeout from the p99 lag |
| Five scenarios or fixtures in `rollback_scenarios`, and `proof_survives_an_owner_change_during_the_resync_of_its_witness`, removed a node without requiring the refusal | Each requires it first. Other scenarios cover the node's return |
| `retained_writes_of_a_damaged_member_are_replayed` got other faults | Its former faults are in `retained_writes_of_a_damaged_member_survive_beside_a_sole_rolled_back_one` |
| d84a2d7 no longer required that the former process can read after the rebuild | It must, after `volume unfence` if it is fenced |
| The scenarios of a release during a stalled resync, and of conflicts in the pool, were deleted with the deferred blocks | Their faults run again, with the present expectations |
| Two snapshot scenarios did not require a write after the wait | They do |

## Hid a product fault

| change | state |
| --- | --- |
| 7919cad disabled ejections during a restore, and a94d584 required no progress before the rebuild | 7f5d83b fixed the stall and made both tests strict |
| Seeds 83004245, 83002347, 83003456 and 83004896 extended the service deadline for each blocking snapshot | The status named one snapshot at a time, which 1ae558b fixed. The extension is removed |

## Weaker, and accepted

| change | reason |
| --- | --- |
| Snapshot scenarios expect a write to wait where it used to proceed | It proceeded by discarding a last copy. The waits are documented limits |
| Seed 71019435 extends the convergence deadline | Once, for a pending scrub, and by the time that its fixed rate needs |
| Seed 20034867 excuses the loss of an inactive promotion | Its command now fails, and it has acknowledged no write |
| The simulator's operator promotes a sole restarted survivor, which resets the check of lost writes | The product requires that command. The scenarios check the refusal |
| The fault runner removes a former disk after any two restarts, and the simulator asks the product's `awaits_former_disk` | Either could hide a needless wait, but no loss. The proof's decision table checks the exact rule |
| `failover_survives_the_loss_of_any_etcd_member` waits for each restarted member | It otherwise stopped all three at once |
| `crash_cluster` deletes the gateways' saved floors | The tests keep their former evidence. They do not cover a restart with those files |

## The other verdicts "simulator"

| seeds | verdict |
| --- | --- |
| 20038446, 20071669, 82009183, 84001900 | Right. The checks now use sessions, generations, record versions and the requesting owner |
| 20165251, 20034799, 20160164 | Right. Each exemption needs the fault that causes it |
| 20001451 | Right. It adds one scrub, and the comparison is unchanged |
| 82005034 | Right. It skips one inference, at the first record after a restore |
| 82002953 | Right. The exemption is still narrower than at 6563faf |
