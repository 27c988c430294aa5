# Checkpoints store a large bitmap as a base and a difference

## Problem

During an outage a replica's bitmap only grows, to megabytes for scattered writes. [Each checkpoint rewrote it](bugs/checkpoints-rewrote-bitmaps.md), although it adds only a few thousand blocks.

## Options

| option | result |
| --- | --- |
| Keep an unchanged frame in its slot, like a lineage | Kept, since it needs no format. It helps only an idle volume |
| Write only the changed pages | Rejected by calculation. A checkpoint's 20,000 writes, over 20 volumes of 763 containers each, change most containers |
| Drop the exact blocks at a smaller size | Rejected by reading. They can be the only proof that a disk holds the last copy of a block |
| A chain of differences in the index file | Rejected by reading. Damage to the index would then cost a replica its bitmap |
| **One base in the slot, and the symmetric difference in the replica's frame** | Kept |

The symmetric difference is right for any base. So no code tracks how a bitmap changes: when its sets are cleared or change places, the difference is just large, and the base is renewed.
It is also renewed once its differences have cost as much as writing it to both slots, which adapts to the volume's rate. Frames are ordered by their last change, so that a busy volume rarely moves the others.

The header of a checkpoint with a base has version 6. An earlier release would take an unknown frame for damage, and could then format the directory, but it refuses a later header.

## Left

Each checkpoint still compares a written bitmap with its base, one replica in each step. It also writes one page for each idle replica with a small bitmap.
