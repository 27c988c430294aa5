# A write that followed a successful detach took effect

- **Found by:** A review by a model. A tester (a model) reproduced it on real processes.
- **Symptom:** `volume detach` succeeded while the controller reached one member, and the guest's gateway reached the other two. The guest's next write got no reply, but the next client read it.
  If that one member and etcd were lost, a rebuild also admitted the detached client again.
- **Cause:** The command waited for one fenced member. That excludes an acknowledgement, but the next owner adopts the highest position of any member.
- **Fix:** A command that ends attachments succeeds once a generation with the new list is committed, or every member stores that list (`is_list_durable`).
  A list that has only gained entries since the head needs one member as before. So does a deletion, after which nothing is adopted.
- **Second fix:** An evacuation checks every volume with an uncommitted list, so one export of a read-only volume failed that of every gateway. A tester (a model) found that.
  One member now suffices unless the gateway has an attachment there, or owned the head and has not released it. `failed_detach_of_a_read_only_volume_fails_only_the_evacuation_of_its_own_gateway` tests that.
  A repeated evacuation therefore confirms the end of an idle attachment on one member. Its client can send no write, but the loss of that member and of etcd would list it again.
- **Test:** `write_after_a_successful_detach_is_never_adopted`, `successful_detach_outlasts_the_loss_of_a_member_and_of_etcd` and `detach_needs_no_operator_after_the_loss_of_a_rack_and_the_gateway`.
- **Cost:** A detach fails while the volume can commit no generation and a member is absent. The record has the change all the same, so an attach or a promotion can follow.
