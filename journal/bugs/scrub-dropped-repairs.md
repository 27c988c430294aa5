# A scrub reported success and left corrupt blocks

- **Found by** a model that tested the core: `volume scrub --wait` exited with 0 beside a reader, and 641 blocks stayed corrupt.
- **Cause.** `start_repair` ignored a repair once 1,024 were queued, and client reads took those slots after the scrub had checked for them.
- **Fix.** `start_repair` drops nothing. At the bound, a read marks its block as suspect, and the scrub starts no inspection.
- **Test.** `scrub_repairs_its_blocks_while_client_reads_fill_the_repair_queue`. Without the fix, a second scrub repairs 64 blocks.
- **Cost.** Up to 512 more queued repairs for each volume.
