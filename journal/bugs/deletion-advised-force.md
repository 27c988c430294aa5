# A refused deletion advised `--force` for a live successor

- **Found by:** A model that reviewed the [rebuild's advice](rebuild-advised-deleting-successor.md).
- **Symptom:** After a refused rebuild, `volume delete` advised `--force` for a volume that "was deleted before". So did the rebuild's refusals for an unmounted disk, and for replicas that had moved to absent nodes.
- **Cause:** The operator knows only that a volume of that name was deleted. Four messages gave the advice without evidence that it was this one.
- **Fix:** Only `advise_deletion` gives it. It needs an answer from every node that is not named as lost, and a member's disk without its replica. `volume delete` refers to that report.
- **Tests:** `refused_deletion_of_a_live_successor_advises_no_force`, `refusal_for_an_unmounted_disk_advises_no_deletion`, `refusal_advises_no_deletion_while_the_replicas_may_have_moved_to_absent_nodes`.
- **Also fixed:** A model that tested the operator's tools found no remedy for a predecessor whose disks were all replaced. `--lost-node` for each of its nodes now counts as evidence: `refusal_of_a_predecessor_whose_disks_were_replaced_names_its_remedy`.
- **Cost:** None.
