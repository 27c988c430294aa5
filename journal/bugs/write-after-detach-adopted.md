# A write that followed a successful detach took effect

- **Found by:** A review by a model. A tester (a model) reproduced it on real processes.
- **Symptom:** `volume detach` succeeded while the controller reached one member, and the guest's gateway reached the other two. The guest's next write got no reply, but the next client read it.
  If that one member and etcd were lost, a rebuild also admitted the detached client again.
- **Cause:** The command waited for one fenced member. That excludes an acknowledgement, but the next owner adopts the highest position of any member.
- **Fix:** A command that ends attachments succeeds once a generation with the new list is committed, or every member stores that list (`is_list_durable`).
  A list that has only gained entries since the head needs one member as before, so that a read-only volume does not fail the evacuation of an unrelated gateway. So does a deletion, after which nothing is adopted.
- **Test:** `write_after_a_successful_detach_is_never_adopted`, `successful_detach_outlasts_the_loss_of_a_member_and_of_etcd` and `detach_needs_no_operator_after_the_loss_of_a_rack_and_the_gateway`.
- **Cost:** A detach fails while the volume can commit no generation and a member is absent. The record has the change all the same, so an attach or a promotion can follow.
