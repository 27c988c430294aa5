# A majority member without a flushed write was reported in sync

- **Found by** a model that checked recorded histories.
- **Symptom.** Under `majority`, one member stalled, and the other two acknowledged a write and crashed. The stalled member became the only one reported `in_sync`.
- **Cause.** `Reporter::is_left_behind` asked only whether new writes wait for the member. Without a write quorum they wait for every member.
- **Fix.** A member below the acknowledged sequence is `behind` while it is slow or stalled, or there is no write quorum. The report is renewed when it catches up.
- **Test.** `member_without_an_acknowledged_write_is_not_in_sync_after_the_others_fail`.
- **Cost.** No change of availability or format.
