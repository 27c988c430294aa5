# An independent check of reloads, handoffs and unlogged installs

Model-labelled: a model that wrote none of the changes after 631bdce8 extended the fault runner and ran it. No other model has reviewed its change to `old-rack-alone`.

## Promises and their checks

| promise | check |
| --- | --- |
| A reload loses, repeats and reorders no request, and closes no Unix connection | The history, and `InterruptedService` in `rolling-restart` |
| A crash of either process during a reload is an ordinary crash at worst | The history, under `interrupted-reload` |
| A node's stop fails no request, and a kill during its handoff loses nothing | `rolling-restart`, `interrupted-stop` |
| `finalize` needs no restart | `--cluster-format 5` |
| Every install is durable before its resync ends, and an interrupted one is copied again | `interrupted-resync`: exports, and the recovery's reports |
| A trimmed block reads as zeros, and a punch erases no later write | `bulk-load` beside power losses |
| Deferred announcements lose no acknowledged write | The existing kills, power losses and rollbacks |
| A move to an offload thread reorders nothing | `bulk-load` without FUSE, and a scratch build that moves a task at one poll in 23 |

Not checked on real processes: latency targets, the pacer's rates, two different builds in one cluster, TCP clients during a reload, and a detach during a reload, except by chance.

## Runs

No history has a lost write or a wrong read. `docs/internals/fault-model.md` explains the two outages. Their histories were checked up to the outage, and their images were not compared.

| client | faults or profile | seed | commit | faults | acknowledged writes | checked reads | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| runner | all kinds | 101 | 298d52d1 | 48 | 189,472 | 166,926 | outage |
| runner | all kinds | 102 | 298d52d1 | 51 | 111,592 | 103,093 | passes |
| runner | all kinds | 103 | 298d52d1 | 63 | 118,691 | 109,021 | passes |
| runner | reloads and stops, from format 5 | 111 | 298d52d1 | 53 | 91,809 | 80,811 | passes |
| runner | interrupted resyncs, bulk load, disk faults | 112 | 298d52d1 | 20 | 61,448 | 53,335 | passes |
| runner | all kinds | 131 | ac62472b | 38 | 177,999 | 151,879 | outage |
| runner | all kinds | 132 | ac62472b | 97 | 201,507 | 175,618 | passes |
| runner | all kinds, as in `scripts/test` | 1 | ac62472b | 41 | 44,491 | 39,286 | passes |
| runner | all kinds | 141 | 7cbe795f | 84 | 203,392 | 176,366 | passes |
| runner | all kinds | 142 | 7cbe795f | 81 | 180,579 | 157,644 | passes |
| runner | bulk load without FUSE, reloads, kills | 144 | 7cbe795f | 24 | 79,849 | 411,809 | passes |
| runner | interrupted resyncs, bulk load, disk faults | 143 | 7cbe795f | 61 | 94,472 | 81,713 | passes |
| runner | all kinds | 151 | dc149dc4 | 108 | 220,554 | 191,979 | passes |
| runner | all kinds | 152 | dc149dc4 | 110 | 246,913 | 213,957 | passes |
| runner | all kinds | 153 | dc149dc4 | 115 | 217,666 | 190,811 | passes |
| runner | all kinds | 154 | dc149dc4 | 107 | 225,587 | 196,421 | passes |
| runner | site power losses | 3 | dc149dc4 | 9 | 35,712 | 33,382 | passes |
| runner | restarts and partitions, with forced moves between threads | 121 | 298d52d1 | 73 | 61,110 | 52,301 | passes |
| recorder | `net+disk` | 101 | 298d52d1 | 32 | 110,979 | 91,587 | passes |
| recorder | `single+steady` | 103 | 298d52d1 | 10 | 53,388 | 41,713 | passes |
| recorder | `small+slow+eio` | 102 | 298d52d1 | 35 | 78,184 | 64,264 | passes |
| recorder | `net+disk` | 104 | ac62472b | 34 | 74,030 | 64,311 | passes |
| recorder | `net+disk+restore` | 105 | 7cbe795f | 36 | 92,864 | 75,462 | passes |
| recorder | `net+disk+restore` | 106 | dc149dc4 | 48 | 109,807 | 89,673 | passes |
| recorder | `net+tcp+default` | 107 | dc149dc4 | 78 | 68,432 | 56,675 | passes |

Service resumed within 10 s after all nine site power losses. Three of nine had missed that at 6f56f883, with a debug build, so the product need not be faster.

## What failed first

- **Comparing exports did not catch an install without a sync.** Recovery finds the earlier content in one of the last 64 installed blocks, marks the replica as damaged, and repairs it.
  The scenario now also fails on that report, which a power loss alone must not cause.
- **No thread moved under FUSE and a load average above 50.** A thread moves tasks only if it gets 80% of a core. Hence the two extra runs.
- **`old-rack-alone` could leave the fault model,** when a client reconnected between the copy and the kill. It now copies again in the two cases that need a promotion, and always ends with the restore and the refusal.

## Status while writes succeed

The recorder suspects a `read_only` sample if each half second around it has an acknowledged write. All seven such samples were correct: the owner's log shows waits of 0.1 to 0.8 s, which two such intervals can straddle.
A separate case was wrong. With two or three of a volume's nodes cut off from etcd only, status showed `read_only` or `unavailable` while a write took 2 ms. Since b0932dc9 it shows `degraded`.

## Resyncs under frequent takeovers

With a takeover every few seconds and a replacement delay of 2 s, one volume stayed on two replicas for about two minutes and collected eight assignments. It recovered when its client stopped.
The build of 631bdce8 also collected seven with that seed, but finished 63 resyncs instead of 36. That is one run each, under different loads. The pacer's lower minimum rate is the likely cause, and was not isolated.

A later guess was that a delay of 2 s declares each restarted resync stalled, and that the further replacements then starve each other. A volume of 512 MiB with a takeover about every 1.3 s did collect six assignments.
But it was healthy again after 13 and 19 s, and after 37 and 49 s with the default delay, `node remove` and one replacement. These are test builds on an overloaded machine.
So a minimum for that timeout is no fix, and was not added. The resync itself is slow under takeovers, whatever the delay.

## Changed checks of the simulator

| change | judgement |
| --- | --- |
| The modelled operator promotes if the record names a write that no replica has | **It hid lockouts,** because it trusted the product's record. An owner that overstates each position by one failed 0 of 2,000 seeds, with 256 promotions instead of 68. The oracle must now have seen the write, and 140 seeds fail |
| An unfinished install may be undone or torn | Wider, by design. It applies only to a resyncing replica, and a torn block only to content that the install was replacing. Judged by reading |
| A fault in an installed block explains a damage mark, also in a snapshot area | Wider. It needs an injected fault in that block, and accepts no wrong read. Judged by reading |
| A kept parent may replace a head without writes | The content check stays, and a test has both negative cases |
| `SavedAckedPositionMissing` uses the adopted sequence | The oracle computes that sequence itself. No scenario tests it |
| Waits for an announcement in scenarios, and a handoff before a node's stop | As strict |

Not checked: the replaced tests of the pacer, of direct writes and of the links' deferral, the checkpoint's schedule, and the tests of etcd's queries and space reports.
