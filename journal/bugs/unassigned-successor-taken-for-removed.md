# A restored record was confirmed without a node that its members' prepared entry named

**Found by** a model that read the code while tracing seed 83005231. That seed has [another cause](../open-seeds.md), and still fails.

**Symptom.** With `min_write_replicas` 1, a replacement was added and then acknowledged writes alone. The other members had only prepared the entry that added it.
After a restore of etcd, while the replacement was down, they confirmed the old record and served old data.

**Cause.** A node without an assignment counted as removed by an operator. The restored record had never assigned this one.

**Fix.** Only a member of the head can count as removed.

**Test.** `members_do_not_serve_without_an_unassigned_member_of_their_prepared_entry`, which failed with `LostWrite`.

**Cost.** The same refusal follows a torn entry whose new member was unassigned before all of etcd restarted, if `min_write_replicas` is 1 or a member is lost too. A rebuild or a promotion ends it.
