# Maintenance did not know where the etcd members run

- **Found by:** A review by a model.
- **Symptom:** `node maintenance start` failed for a rack that was already down with its etcd member. With nodes in containers, it approved the stop of two machines with one member each.
- **Cause:** Every stop counted as the loss of a further member. And a node that recognized no endpoint as its own reported that its machine had no member, although a container has neither the name nor the addresses of its machine.
- **Fix:** A stop loses no member if those whose endpoints name its machines are absent already. A node in its own UTS namespace excludes a member only if `host` is set.
- **Test:** `rack_that_is_down_with_its_etcd_member_is_safe_to_stop`, `container_excludes_etcd_only_with_the_name_of_its_machine`.
- **Cost:** Containers without `host` enter maintenance one at a time. A member on a machine without a node belongs to no known rack, so the first symptom remains for it.
