# The lost last block of an unaligned volume could not be overwritten

**Found by** a model that tested the core.

**Symptom.** With a size that is no multiple of 4 KiB, every write and trim of the lost last block failed with EIO.

**Cause.** The write counted as partial, so it needed the block's old content. The copy for a snapshot made the same mistake.

**Fix.** A write that ends at the volume's size is padded with zeros when it is queued, and covers that block for the copier.

**Tests.** `lost_last_block_of_an_unaligned_volume_can_be_overwritten`.

**Cost.** None.
