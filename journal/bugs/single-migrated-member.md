# A single member served and copied an old block after an upgrade

**Found by** a model that read the manual's limits, and reproduced in the simulator.

**Symptom.** One disk had lost a write under 0.1.0, and only that member answered after the upgrade. Reads of the volume and of its snapshots returned the old block, and resyncs copied it.

**Cause.** With one reader there was nothing to compare, so the owner opened its gate once the others had timed out. A snapshot's query did the same after 5 s.

**Fix.** Until the members are compared, one member alone is no proof, serves only compared chunks, is no resync source and answers no snapshot query, while another member is absent.
The volume is `unavailable` and names those nodes. `node remove` or a promotion ends the wait.

A record that a rebuild made from nothing does not show its volume's first format. It gets `is_origin_unknown`, and is compared without this wait: the rebuild has just heard every member and
requests a scrub, and the wait would let one failed node stop a volume of any format (seed 3875). That now [needs a mark in the head](uncompared-member-after-rebuild.md). A block that format 2 has already saved for a snapshot on every replica leaves no evidence.

**Tests.** `single_migrated_member_serves_nothing_until_another_answers_or_all_are_removed`, `last_migrated_member_serves_and_copies_no_block_that_was_not_compared`,
`single_uncompared_member_serves_no_snapshot`.

**Cost.** A volume from format 1 or 2 needs two members until its first comparison ends. If it loses the second during that, it is `read_only` and reads of other chunks time out.
