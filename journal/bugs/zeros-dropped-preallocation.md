# A write of zeros removed a preallocation

- **Found by** a model that tested storage.
- **Symptom.** After a data write of zeros to blocks that `NO_HOLE` had allocated, a full node refused writes to them.
- **Cause.** Every block of zeros became a hole.
- **Fix.** In a client's data write, a preallocated block stays allocated.
- **Test.** `space::data_write_of_zeros_keeps_a_preallocation`.
- **Cost.** None.
