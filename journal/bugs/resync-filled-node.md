# The resync of a missing image filled its node

- **Found by** a model that tested storage.
- **Symptom.** It consumed the margin and the reserve, and other volumes' replicas went offline.
- **Cause.** A block with a checksum counted as allocated, and the checksum table had outlasted the image.
- **Fix.** For a damaged replica, a block is free of charge only if the image has data there. The damage mark clears the preallocated ranges.
- **Test.** `space::blocks_of_a_missing_image_need_space_although_their_checksums_remain`.
- **Cost.** While space is low, a damaged replica reads each block before its install. It loses its preallocation.
