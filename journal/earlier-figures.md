# Figures of earlier builds

The manual keeps only the figures that an operator needs. These are its other tables as of 6bbc9bbe, unchanged except for their links.
"This release" and "present" mean the build of each run, not the released one. [targets.md](targets.md) has the last figure of each target.

## QEMU, Ceph and Vitastor

These figures are of a build that moved tasks to other threads more readily than this release does. Stolen time was under 0.05 cores in mirrorvol's rows, and up to 0.8 in the mirror's.

| workload | mirrorvol | QEMU mirror | ratio | goal |
| --- | --- | --- | --- | --- |
| 4 KiB uniform writes/s, 8 volumes at depth 16 | 30,400 (23,900–31,300) | 12,400 (9,200–12,500) | 2.4 | 3 |
| their p99, ms; their server CPU per write, us | 7.2; 105 | 17; 499 | | |
| the same with Zipf 0.99, writes/s | 43,600 (35,000–44,600) | 11,000 (9,600–13,400) | 4.0 | 5 |
| 4 KiB writes/s at depth 1 | 2,040 (2,020–2,150) | 1,820 (1,720–2,010) | 1.1 | 1.4 |
| 4 KiB reads/s, 8 volumes at depth 16 | 92,500 (91,900–95,900) | 63,700 (62,800–64,500) | 1.5 | 90% of the disk |
| 1 MiB first writes, 8 volumes at depth 8, MiB/s | 395 (390–422) | 699 (668–767) | **0.57** | 1.5 |
| 1 MiB overwrites, one volume at depth 8, MiB/s | 467 (444–490) | 400 (360–426) | 1.2 | 2 |

The ratio for first writes depends on the machine. On another, mirrorvol had 206, 284 and 212 MiB/s, and the mirror 231, 300 and 240: **0.9**. Writing them once would weaken a replica after a crash.

At depth 1, polling takes an idle core in each of the four daemons. A machine that is more than half busy does not poll.

Ceph and Vitastor were measured beside the QEMU mirror in other runs, on machines of the same kind:

| ratio to the QEMU mirror | uniform writes | CPU per write | reads | 1 MiB overwrites |
| --- | --- | --- | --- | --- |
| Ceph 16, three OSDs, through `qemu-nbd` | 0.7 | 4.4 | 0.6 | 0.8 |
| Vitastor 3.2.3, its native client, no checksums | 0.9 | 0.44 | 1.4 | 1.2 |

## A rack's outage on one disk

`scripts/measure-rack-outage CASE` runs 600 volumes on 30 nodes. This release alternated with the previous one on the machine above. Cells list every run: the write p99 in ms, and in parentheses that of the
probe. No run had a wrong answer, a failed request or unequal images.

| case | | this release | the previous one |
| --- | --- | --- | --- |
| `disk` | healthy | 10.6 (8.6), 8.1 (6.5), 9.1 (6.5) | 12.5 (7.9), 9.1 (7.4), 14.1 (9.6) |
| | resync | **397** (315), **16** (17), 8.7 (6.9) | 48 (37), 158 (121), 1,524 (1,409) |
| | the host throttled the disk during it | yes, no, no | briefly, yes, yes |
| | full redundancy, s | 37, 19, 23 | 20, 32, 53 |
| | ejections in the resync | 0, 0, 0 | 1, 7, 7 |
| `capped-disk --healthy 10s --outage 15s` | healthy | 5.4 (3.5), 8.5 (7.0), **340** (332) | 4.1 (2.7), 12.4 (8.5), 12.8 (9.7) |
| | resync | **10.6** (8.1), **11.3** (9.1), 7.2 (5.6) | 7.9 (5.7), 73 (68), 17 (11) |
| | full redundancy, s | 10, 15, 12 | 7, 19, 14 |

**The goal of 10 ms is missed, and these runs do not separate the releases from the host's throttling.** The throttled disk writes about 250 MiB/s, and this load needs about 300 without any resync:

| source, for 143 MiB/s of replicated data | MiB/s |
| --- | --- |
| logs | 161 |
| images | 100 to 132 |
| checksums, index and checkpoint frames | 4 |
| ext4 without a journal | 24 |

A node's `mirrorvol_storage_file_*` counters have these bytes, requests and syncs by kind of file.

## Volumes far larger than memory

```sh
cargo run --release -p mirrorvol-storage --example storage_bench -- --directory DIR --node-count 1 --volume-mib 4096 \
    --prefill --read --cold --table-backlog-kib 2048 --table-cache-kib 1024
```

One engine holds 32 GiB, and its checksum tables are 43 times their memory. The machine was busy, so the table has only counts, of one run each with uniform requests of 4 KiB. A full node of 4 TB is **not measured**.

| device traffic | tables in memory | cold tables |
| --- | --- | --- |
| requests for each read | 1.0 | 2.0 |
| requests for each write | 1.05 | 1.3 |
| pages written and read for each write | 2.1; 0 | 2.3; 0.75 |

So cold tables halve the random reads that a disk can serve. Spare memory of 0.4% of the data that is read avoids that.

## Without a disk

```sh
scripts/benchmark --dir /dev/shm --against OLD_BINARY --rounds 2 --size 512M --volumes 4 --depth 32 --seconds 2 \
    single multi multi-read uniform rebuild
```

On tmpfs a node copies small transfers on its own thread, **a path that no real disk takes**. The table lists every run. The host stole up to 1.1 cores, so most differences are within the noise.

| | this release | the previous one | goal |
| --- | --- | --- | --- |
| one volume, one connection: 4 KiB writes/s | 47,200; 77,200 | 30,500; 63,700 | |
| one volume, four connections: writes/s | 62,200; 69,100 | 58,700; 60,600 | 150,000 |
| the same: reads/s | 123,000; 150,000 | 106,000 | 400,000 |
| four volumes: writes/s | 41,100; 90,300 | 83,200 | |
| a blank node receives 2 GiB, its start included: MiB/s | 912; 1,166 | 726 | 2,000 |

A core does about 17,000 replicated writes/s to one volume, all daemons counted.

## Memory and idle CPU

These figures are of an earlier release, whose nodes had 128 MiB less overlay memory.

| case | result |
| --- | --- |
| peak RSS in runs on the disk | node 386 MiB, gateway 106 MiB |
| peak RSS in runs on tmpfs | node 517 MiB, gateway 258 MiB |
| each of 90 idle, empty nodes on one busy machine | 5 threads, 3.1 MiB (PSS), 0.08% of a core |

## Nine separate machines

Nine machines of 2 cores in nine racks, 60 volumes, and 3,000 writes/s. Only the first column has the present pacer and failure detector, and two of its machines lost 30 to 41% to steal.

| | 4 KiB | 4 KiB, earlier build | `majority`, earlier build | cloud preset, earlier build |
| --- | --- | --- | --- | --- |
| healthy: p50; p99 | 3.9; 18 | 4.3; 12 | 3.2; 7.0 | 5.6; 28 |
| the probe: p50; p99 | 8.4; 52 | 4.5; 14 | 3.5; 7.0 | 4.9; 13 |
| resync: p50; p99 | 4.2; 19 | 4.0; 12 | 4.0; 11 | 7.0; **220** |
| the probe: p50; p99 | 8.2; 42 | 4.7; 18 | 4.0; 7.8 | 6.1; 58 |
| degraded volumes when healthy | **32** | 0 | 6 | 0 |
| full redundancy after the return | 10 s | 13 s | 7.6 s | 31 s |
| a dead node's rebuild: half of the new nodes; all | 5.4; 16 s | 18; 25 s | 16; 21 s | 16; 20 s |

## Power losses and partitions

Nine nodes in three racks, two gateways and three etcd members served 3,333 verified writes/s on 60 volumes, and recorded clients on eight more. A quarter of the 60 and half of the eight had `majority`.
A power loss drops the writes that were not synced. In six minutes these faults occurred:

- A rack went silent and lost power. A second rack lost power during its resync.
- One disk fell to 100 operations per second. A rack could receive but not send. A rack, a gateway and an etcd member were cut off together.
- Two racks lost power at once. A rack lost power twice, and then a source of its resync did.
- Every machine lost power within 5 s, and one node stayed dead. Its volumes waited for `cluster recover --without`.

| | with the present pacer and detector | an earlier build |
| --- | --- | --- |
| checked writes; reads | 226,661; 275,542 | 450,173; 429,662 |
| lost writes and wrong answers | 0 | 0 |
| requests that ended with their connection; other failures | 1,305; 0 | 855; 0 |
| volumes with three equal images | 68 of 68 | 8 of the 8 that were compared |

The 60 volumes were read back before the last fault. In both runs the loss of two racks for 7 s assigned about 100 urgent replacements
in those same racks. Most of those moves were unfinished three minutes later, and two thirds of the volumes then waited for the one dead node.

## Slow nodes

One VM with 8 cores ran six nodes at 2,000 requests/s, with `mirrorvol-faults latency`. The ranges are of three runs.

| case | result |
| --- | --- |
| a disk is 60 ms slower: write p99 from the first second on | 2.0 to 9.1 ms |
| a link is 10 ms slower | 2.1 to 5.6 ms |
| a link is 2 s slower | 2.0 to 9.6 ms |
| a node pauses for 15 ms in every 75 | 1.7 to 6.5 ms |
| read p99 in those four cases | 1.0 to 7.3 ms |
| a link is 60 ms slower, with `majority` | 1.5 to 2.8 ms, and no ejection |
| a rack goes silent: longest write | 32 to 49 ms; 37 to 44 ms in `bench rack-outage --failure stop` |
| a rack pauses for 100 ms: time to rejoin | 11 to 18 ms, without a resync |
| overload, at 37,000 to 53,000 requests/s | no ejection |

Nine nodes on one throttled disk or link ran on a loaded machine, in alternation with a build that had neither the shared wait nor pings. Each figure is one run.

| case | without them | with them |
| --- | --- | --- |
| a disk that is limited to less than the guests' load: false ejections | 14; 17 | 1; 0 |
| the same: time to eject a node that goes silent | 6.5 s | 1.9 s |
| a link of 150 Mbit/s: the same time | 2.7 s | 1.4 s |

A simulated gateway with 90 nodes, whose p50 is 5 ms and which pause for 50 to 100 ms once a minute, has under 0.07% of its volumes on two replicas, and ejects a silent rack in 91 to 154 ms, over 12 seeds.
It usually ejects a node that is 10 ms slower within 1 s, and took 1.4 s in the worst of nine runs. `cargo test -p mirrorvol-core --test health -- --nocapture` prints these figures.

Nine nodes on separate VMs with 2 cores served 60 volumes at 3,000 writes/s. A probe, which only sends and syncs 4 KiB on three of them, ran before each pair of runs of 25 and 18 s.

| | `all` | `majority` |
| --- | --- | --- |
| write p99 in three runs | 17.7, 9.7, 10.5 ms | 10.6, 7.6, 8.8 ms |
| the probe's p99, for three and for two answers | 8.6, 9.9, 7.2 ms | 5.3, 7.2, 4.5 ms |
| write p99 in the 12 s in which a rack returns and resyncs; the probe's afterwards | 14.6; 12.5 ms | 10.9; 10.1 ms |
| a rack is killed: longest write, in one run | 45 ms | 42 ms |
| longest write without faults | 28 to 82 ms | 13 to 67 ms |

## Rebuilds and scrubs

A dead node's replicas go to different nodes, which copy them in parallel. On one machine, all nodes share its cores and memory.

| work | result |
| --- | --- |
| a blank node receives one dense volume of 2 GiB on tmpfs; loaded | 740 MiB/s. Its writes wait for the lock of the image file |
| the same on a disk that writes 930 MiB/s; loaded | 480 MiB/s |
| a dead node with 20 replicas of 128 MiB is removed, on tmpfs: 30 nodes; 90 nodes | 1.8 s; 1.7 s to full redundancy, with `scripts/measure-node-rebuild 10` and `30` |
| one volume after another is scrubbed, under 1,000 writes/s, on 8 cores with an earlier pacer | 89 MB/s on each node; write p99 5.1 ms, healthy 3.6 ms |

By calculation, a scrub of 200 GB then takes 37 min. 900 nodes run 30 scrubs at once, so 6,000 volumes take 5.2 of the cycle's 14 days.

## The controller's decisions

One pass costs O(replicas × log nodes). These times are for the decisions alone, without etcd or HTTP, on one core of an AMD EPYC
virtual machine that was running other work. Each is the range of three runs of:

```
cargo test --release -p mirrorvol-policy scale_tests -- --nocapture --test-threads 1
```

| nodes | volumes | resident memory | placing all volumes | planner pass | `volume list` | `cluster status` | largest load deviation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 2,000 | 6 MB | 9–10 ms | 2.5–3 ms | 7–9 ms | 1–2 ms | 5% |
| 900 | 6,000 | 11 MB | 24–25 ms | 8–16 ms | 23–29 ms | 5–8 ms | 0% |
| 2,700 | 18,000 | 27 MB | 80–92 ms | 32–61 ms | 77–103 ms | 21–28 ms | 0% |

With 900 nodes and 6,000 volumes, the 600 volumes of one rack have their other replicas on 658 nodes, at most 6 on each.

## Commands

`scripts/fleet-commands RACKS NODES_PER_RACK VOLUMES SIZE DATA GENERATIONS` times the commands on a local cluster without client load. These figures are from
commit c4d65a7, built without LTO, on an 8-core AMD EPYC virtual machine with one disk. Each includes the start of the CLI or `curl`, about 15 ms.
A range covers three runs of each command in its row, and a single figure is one run.

| | small: `4 2 1 1GB 16MiB 2` | large: `10 3 2000 200GB 1GiB 10000` |
| --- | --- | --- |
| replicas per node; data in 64 KiB extents; generations | about 1; 16 MiB; 3 | 200; 1 GiB; 10,001 |
| `volume create`: one volume; 2,000 | 43 ms | 48 ms; 1.3 s |
| `volume list`; `GET /v1/volumes` | 16–18; 21–22 ms | 77–79; 40–49 ms |
| `volume status`, `events`, `limits`, `list --needs-attention` | 17–32 ms | 19–37 ms |
| `cluster status`, `node list`, `node maintenance` | 16–24 ms | 15–25 ms |
| `volume lineage`, also with `--all` | 19–24 ms | 84–92 ms |
| `GET` of a lineage, its graph or a choice's preview | 23–32 ms | 55–74 ms |
| any other `GET`, `/metrics` included | 16–28 ms | 15–33 ms |
| `volume takeover` | 38–45 ms | 72–74 ms |
| `volume resize`; `delete`; `force-promote`; `resolve` | 43; 32; 213; 108 ms | 60; 35; 147; 206 ms |
| `cluster rebuild --restored --yes` | 32–37 ms | 220–258 ms |
| `volume import` | 0.16 s | 7.0 s |
| `volume export` | 0.13–0.15 s | 6.7–11.5 s |
| `replica export` | 0.12–1.0 s | 9.8–10.8 s |
| `volume scrub --wait` | 0.24 s | 21–23 s |
| `node drain --wait`; `node remove` | 0.45 s; 72 ms | 6.7 s; 195 ms |
| `local up`; `start`; `down` | 2.8; 0.15; 0.16 s | 4.4; 0.58; 1.3 s |

The data is spread evenly over the volume, so scrub and the exports can skip only short holes.

## Time until service after a site power loss

Three losses of each kind at dc149dc4. All nine meet the target of 10 s. About 7 s of each is the expiry of the former registrations.

| absent | unaffected volumes write, after the start | all write, after `cluster recover` | resync, of the replicas' size |
| --- | --- | --- | --- |
| a node | 8.9 to 9.2 s | 0.3 to 0.4 s | 3 to 7% |
| a rack | 8.9 to 9.2 s | 0.3 to 0.6 s | 3 to 7% |
| a gateway | 8.6 to 9.4 s | 0.2 to 0.3 s | none |

```sh
scripts/check-promises 3 3 --racks 4 --fault-count 9 --volume-count 8 --volume-mib 16 --request-interval 20ms \
    --max-fault-duration 3s --faults site-without-node,site-without-rack,site-without-gateway
```

## Snapshots

A snapshot of any age is read with one request, once the gateway has cached the map of that 4 MiB. The cache has 256 MiB, and a creation or deletion makes it start again.
While a guest uses a node, and for a second afterwards, that node paces these reads.

`scripts/measure-snapshots BINARY reads|overwrites|groups SIZE` gave these figures, with fio and three local nodes on 32 shared cores at a load average of 45 to 100, so they are noisy.
Each volume had 512 MiB of data. A table notes another machine, or another device than tmpfs. Ranges are of three runs, alternating with the volume's.

| with 256 snapshots, and 256 random writes after each | 512 MiB | 200 GiB |
| --- | --- | --- |
| Oldest snapshot, random 4 KiB reads at depth 32 | 20,000 to 42,000/s; 111 to 118% of the volume's rate | 25,000 to 38,000/s; 80 to 140% |
| The same at depth 1 | 89 to 96% | 54 to 115% |
| Sequential 4 KiB reads at depth 32 | 61 to 90% | 67 to 101% |
| Sequential 256 KiB reads at depth 8 | 50 to 107% | 70 to 178% |
| `snapshot list`: first, and later | 83 ms; 23 to 28 ms | 289 ms; 32 to 42 ms |
| `snapshot diff` of neighbors | 31 to 35 ms | 44 to 62 ms |
| `snapshot diff` of the oldest and the newest | 0.3 s | 1.6 s |
| `nbdinfo --map` of the oldest: first, and later | 380 ms; 11 to 13 ms | 4.4 s; 31 ms |

The first random reads of a large volume's old snapshot are slower, since they load its maps: for one to six seconds on 200 GiB.

| five commands, at 1,000 writes/s to one volume; the others are detached | 512 MiB, three runs on an otherwise idle machine | 200 GiB, on the shared one |
| --- | --- | --- |
| No snapshot: the longest write | 4 ms | 17 ms |
| One snapshot: the command; the longest write | 25 to 38 ms; 4 to 6 ms | 44 to 81 ms; 23 ms |
| A group of 2 | 36 to 99 ms; 6 ms | 79 to 157 ms; 21 ms |
| A group of 32 | 95 to 194 ms; 18 to 31 ms | 251 to 867 ms; 84 ms |

| first overwrites of 512 MiB on a real disk | share of the usual rate |
| --- | --- |
| Random 4 KiB at depth 1 | 45 to 90% |
| Random 4 KiB at depth 32 | 42 to 56% |
| Sequential 256 KiB at depth 8 | 29 to 46% |

## Bulk writers

Three nodes shared one throttled disk on a loaded machine, with 500 small writes/s through another gateway. Each cell is one run of 20 s.

| bulk writer; the disk's limit | without rates: small writes' p99; bulk rate | with rates |
| --- | --- | --- |
| 1 MiB at depth 8; 410 MiB/s | 80 ms; 65 MiB/s | 12 ms; 32 MiB/s |
| 125 MiB/s in requests of 128 KiB; 700 MiB/s | 80 ms; 126 MiB/s | 8.8 ms; 126 MiB/s |

## Rebalancing

A new rack beside nine nodes received 11 to 16 nearly empty replicas a second, in six runs of `scripts/measure-rebalancing 1000 10`. The guests' write p99 was 8 to 14 ms before, and 11 to 29 ms meanwhile.
