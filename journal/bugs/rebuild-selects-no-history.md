# A rebuild selects no history

The traces and causes here are model-labelled.

## Problem

Four seeds (96004267, 120027156, 120025038, 120029038) lost an acknowledged write in `cluster rebuild`, although the evidence to refuse was there.

- The rebuild ranked histories by quarantines and by `--lost-node`. If an operator had promoted B and then returned to A, and that second promotion's only
  replica was wiped while etcd was restored, A's other replicas were still quarantined. The rebuild served B without asking.
- The restored record was itself a candidate for the head, with four exceptions, and every field that the rebuild did not name was copied from it.
  Each "a rebuild reverted X" bug was a field that nobody had named.
- The rebuild replaced the record's floor with the replicas'. Under `majority`, naming one wiped node then also hid the rollback of another.
  The oracle took the rebuilt floor as the truth, and counted that loss as undetectable.

## Options

| option | result |
| --- | --- |
| Let only the modelled operator promote A afterwards | 96004267 passes. In the other seeds the product asks nothing, so a real operator would not know |
| Ask only if a replica is quarantined | Not built. A replica that was down during both promotions has diverged without that mark |
| **Ask whenever the head would quarantine a replica, or is not a descendant of the record's head** | Chosen. It calls `classify_replica`, as an owner does. The four rules that ranked histories are deleted |
| Let `--keep-generation` select a quarantined history | Not built. If the other history descends from the same generation, its replicas make the record outdated again. `volume resolve` follows instead, and the rebuild has fenced the clients |
| Keep the floor only for a majority with one lost member | Both seeds pass, but it is one more case |
| **Never lower the floor** | Chosen. Only a promotion gives up an acknowledged write |

The record now goes through a list of retained fields: settings, counters, and evidence that can only cause a refusal. A new field is dropped unless it is added there.

## Cost

A volume with an unresolved quarantine needs `--keep-generation` in every rebuild. Its clients were fenced then, which [has changed](kept-generation-ends-attachments.md).

## What failed

Two seeds (96756492, 120028082) filled a 16 MiB disk while about 1 MB of writes was unacknowledged, beyond the reserve's cap of 5% of the file system. A cap of 25% made both pass.
But the first replica's reserve then took both margins of such a disk: `new_copy_leaves_two_margins_free` found 64 KiB free instead of 1.6 MiB. The cap stays, and seeded runs
use the file system size from which `docs/space.md` promises that reserve.
