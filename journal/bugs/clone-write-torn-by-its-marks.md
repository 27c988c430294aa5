# A clone's zero marks tore an atomic write

- **Found by:** A tester (a model).
- **Symptom:** After a gateway's crash, an 8 KiB page of an unflat clone had the parent's first block and a zero second block. The guest had written data and zeros.
- **Cause:** A zero mark is a write of its own that precedes the request, and it makes an unset block zero at once.
- **Fix:** A write or trim of up to 256 KiB that covers several blocks has those that it zeroes copied first. The mark then changes no content.
- **Test:** `write_with_a_zero_block_is_atomic_whenever_its_owner_crashes` replaces the owner after each pass.
- **Cost:** Such a request needs the parent, and takes two more reads and one more write. It waits while the parent is unreachable. A block that is lost, alone or with the whole parent, is not copied, so that the write can still replace it; it [stays unreadable](clone-mark-zeroed-lost-block.md) until then.
  Three ways around that wait were judged on paper. A mark after the write tears it the other way. A conflict mark would lose an intact block in a crash. A placeholder block that means "unset" needs a format, and a change of every reader.
  `write_of_zeros_to_several_blocks_needs_no_parent` is an expected failure. In the simulator the request ends with the parent's error.
  The first version of the fix failed such writes once the whole parent was lost. A tester (a model) found that, and `whole_blocks_of_data_and_zeros_replace_those_of_a_lost_parent` shows it.
