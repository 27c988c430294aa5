# A real guest: migration and growth

## The guest crashed after its first migration

The first run of `scripts/guest-test` passed the rack outage and both gateway restarts. Right after
the live migration the guest's kernel stopped with `list_del corruption` in `pgd_free`. That is
corrupt memory, not a corrupt disk, but a late disk reply could cause it too, so it needed a control
without mirrorvol: the same guest and QEMU 7.2 under emulation, with a plain file as its disk.

| control | 256 MiB | 256 MiB + 8 KiB |
| --- | --- | --- |
| migrate, run for 30 s, look for a crash | 0 of 3 | 0 of 3 |
| migrate to a paused destination, compare both memories | 0 of 5 differ | 0 of 5 differ |
| the same with `downtime-limit` 2 ms, which took 4 to 10 bitmap passes | **6 of 6 differ**, by 2 to 212 pages | 0 of 6 differ |

The first two controls looked like evidence against mirrorvol; presumably their migrations ended after
too few passes. The third shows that QEMU loses dirty pages by itself. Its
`cpu_physical_memory_sync_dirty_bitmap` has a separate path for memory that is a multiple of 64 pages,
which is why the second size was tried. The test now uses that size, and `oops=panic`, because the
first failure took 180 s to time out.

## A running guest could not use a grown volume

NBD sends the size once per connection, and QEMU's `block_resize` refuses any size above it. So
online growth reached a guest only after a gateway restart.

1. **Always close the connections after a resize.** The kernel's client does not reconnect, so this
   would turn a resize into I/O errors.
2. **Close them at once, on request.** QEMU reconnects only when it has a request. An idle guest's
   volume would have no owner meanwhile, and so no protection from a second gateway or a deletion.
3. **Close each at its next request, on request.** Chosen, as `volume resize --reconnect`. The record
   stores the size below which connections are closed, so the request is idempotent and also reaches the
   other gateway of a migration. The cost is that `block_resize` must follow one guest request.
