# The host's table of plain names

## Problem

A process that opens a plain name needs an attachment id that outlasts its gateway's crash, a loss of etcd and a loss of `state_dir`.
Before, each volume had a file of clients in `state_dir`, a copy beside the socket, a file of writers, and entries in etcd for snapshot readers.
The gateway chose between the copies by a clock, and restored them after a rebuild.

## Options

| option | result |
| --- | --- |
| A table for each gateway | A process that one gateway has refused is new to a second gateway of its host, as in every local cluster |
| One file for the host, under `flock` | A paused gateway can hold the lock, and then blocks the gateway that should replace it |
| One file for each name and process, with the id as its content | "Remove it if it is still mine" takes a read and an unlink. A gateway that is paused between them removes its successor's entry |
| **An empty file whose name is the whole binding** | Creation, replacement (`rename`) and conditional removal (`unlink`) are each one atomic call, and need no data page |

## Memory under churn

A gateway's resident memory grew while volumes were created, written once and deleted, 50 at a time (dev profile, tmpfs, a busy machine, one run each):

| cycles | 0 | 2,000 | 6,000 | 11,000 |
| --- | --- | --- | --- | --- |
| anonymous MiB, with the files of clients (31 threads) | 13 | 36 | 43 | not run |
| with this table (13 threads) | 10 | 13 | 14 | 14 |

The first guess was the saved floors of deleted volumes, but those take 256 bytes each. The growth levelled off, so it was no leak for each volume.
The likely cause is the allocator's heaps of the blocking threads that wrote the files; that was not isolated. With this table, heaptrack finds 2.2 MB allocated after 2,050 cycles.
