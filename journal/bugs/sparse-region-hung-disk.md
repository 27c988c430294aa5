# A large virtio-mem region hung a guest's disk

- **Found by:** A tester (a model).
- **Symptom:** The disk hung once the guest's regions exceeded four times the host's memory, although nothing was plugged.
- **Cause:** That limit protects the gateway's address space, and counted the unplugged part.
- **Fix:** A guest may map 8 TiB more, from 32 TiB that all guests share. An ordinary guest needs none of that, so no other can exclude it.
- **Test:** `sparse_region_may_be_much_larger_than_the_host`.
- **Cost:** None.
