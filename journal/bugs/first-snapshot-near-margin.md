# A first snapshot timed out on nodes near their margin

- **Found by:** A model that tested the operator's tools. It was a regression from [an earlier fix](failed-snapshot-limited-size.md).
- **Symptom:** With 19 MiB free and a margin of 15 MiB, a volume's first `snapshot create` failed after 15 s while the volume was `healthy`.
- **Cause:** The owner added the snapshot area only if enough members were not low on space. A node is low long before it refuses a write.
- **Fix:** `OwnerReply::Space` also says whether the node is full, by the controller's threshold. The owner adds the area unless an allocating write would fail.
- **Tests:** `first_creation_succeeds_near_the_margin`, `first_creation_near_the_margin_adds_no_area_until_a_full_member_has_space`.
- **Cost:** One more field in that reply, which is also sent when a node becomes full or stops being full.
