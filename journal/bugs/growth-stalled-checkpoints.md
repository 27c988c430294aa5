# A growth by terabytes stopped a node's checkpoints

- **Found by:** A tester (a model).
- **Symptom:** After `volume resize` from 8 MiB to 4 TiB, a trim of another volume on those nodes had freed nothing after 75 s.
- **Cause:** The checkpoint zeroed the new part in one step for each GiB, and paced each like a write of 1 MiB, although the part is a hole. A trim of a whole new volume took the same path.
- **Fix:** A punch is one step of any length, which skips holes and returns after 2 ms. Each submission is paced like a write of at most 256 KiB, whatever remains of the range.
- **Test:** `trim_frees_its_space_after_a_large_growth_of_another_volume`.
- **Cost:** The punches of one range no longer overlap. They took the same inode lock before.
