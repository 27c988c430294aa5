//! Which writers outlast a permit.

use super::{
    WriteEvidence::{LastWriter, NoWrites, Unknown},
    *,
};

/// Returns a record with a permit, the source 1 on `local` and the destination 2 on `other`.
fn build_migrating_record() -> VolumeRecord {
    // `admit_process` derives the attachment ids from `version`.
    let mut record = VolumeRecord { version: 0, ..build_record(None) };
    record.set_migration_permit(["local", "other"].map(parse_name).into()).unwrap();
    admit_process(&mut record, "local", 1).unwrap();
    admit_process(&mut record, "other", 2).unwrap();
    record
}

fn remove_destination(record: &mut VolumeRecord, has_written: bool) {
    let previous = record.attachments.clone();
    record.attachments.remove_entries(|entry| entry.id == AttachmentId(2));
    record.note_departed_writers(&previous, |_| has_written);
}

fn list_unfenced_ids(record: &VolumeRecord) -> Vec<u64> {
    record.attachments.iter_unfenced().map(|entry| entry.id.0).collect()
}

/// Returns the attachments that outlast the permit, or `None` if the command fails.
fn replace_permit(record: &VolumeRecord, gateways: &[&str]) -> Option<Vec<u64>> {
    let mut changed = record.clone();
    let result = changed.set_migration_permit(gateways.iter().copied().map(parse_name).collect());
    assert!(result.is_ok() || changed == *record, "the failed command changed the record");
    result.ok().map(|()| list_unfenced_ids(&changed))
}

#[test]
fn only_the_last_writer_outlasts_a_rival() {
    for (answers, expected) in [
        (&[][..], None),
        (&[("local", Unknown), ("other", NoWrites)], None),
        (&[("local", NoWrites), ("other", NoWrites)], None),
        (&[("local", LastWriter), ("other", NoWrites)], Some(vec![1])),
        (&[("other", LastWriter)], Some(vec![2])),
        (&[("local", LastWriter), ("other", LastWriter)], Some(vec![2])),
    ] {
        let mut record = build_migrating_record();
        record.attachments.answer_probe(&parse_name("local"), LastWriter);
        record.attachments.start_probes();
        for (gateway, answer) in answers {
            record.attachments.answer_probe(&parse_name(gateway), *answer);
        }
        for permit in [&[][..], &["local", "third"]] {
            assert_eq!(
                replace_permit(&record, permit),
                None,
                "active rival: {answers:?} {permit:?}"
            );
            let mut record = record.clone();
            let kept_id = AttachmentId(expected.as_ref().map_or(1, |ids| ids[0]));
            record.attachments.suspend_entries(|entry| entry.id != kept_id);
            assert_eq!(replace_permit(&record, permit), expected, "{answers:?} {permit:?}");
        }
    }
}

#[test]
fn sole_writer_needs_evidence_only_if_its_departed_rival_has_written() {
    for (has_written, answer, is_kept) in [
        (false, Unknown, true),
        (true, Unknown, false),
        (true, NoWrites, false),
        (true, LastWriter, true),
    ] {
        let (mut record, local) = (build_migrating_record(), parse_name("local"));
        remove_destination(&mut record, has_written);
        record.attachments.answer_probe(&local, answer);
        let expected = is_kept.then(|| vec![1]);
        assert_eq!(replace_permit(&record, &[]), expected, "{has_written} {answer:?}");
        assert_eq!(record.check_kept_writers(&local).is_ok(), is_kept, "{has_written} {answer:?}");
    }
}

#[test]
fn detach_selects_the_writer_that_outlasts_the_permit() {
    let mut record = build_migrating_record();
    record.attachments.suspend_entries(|_| true);
    record.detach_clients(Some(AttachmentId(2))).unwrap();
    assert_eq!(replace_permit(&record, &[]), Some(vec![1]));
}

#[test]
fn named_attachment_outlasts_every_writer_that_does_not_share_with_it() {
    for (is_shared, id, expected) in
        [(false, 1, &[1, 3][..]), (false, 2, &[2]), (false, 3, &[3]), (true, 3, &[1, 3])]
    {
        let mut record = build_migrating_record();
        record.set_shared(is_shared);
        admit_process(&mut record, "local", 3).unwrap();
        record.attachments.suspend_entries(|entry| entry.id == AttachmentId(1));
        for _ in 0..2 {
            record.revoke_migration_keeping(AttachmentId(id)).unwrap();
            assert_eq!(list_unfenced_ids(&record), expected, "is_shared={is_shared} id={id}");
        }
        let fenced_id = AttachmentId(if id == 2 { 1 } else { 2 });
        let result = record.revoke_migration_keeping(fenced_id);
        assert_eq!(result, Err(CommandError::UnknownAttachment(fenced_id)));
    }
}

#[test]
fn takeover_back_resumes_no_competing_writer() {
    let mut record = build_migrating_record();
    for gateway in ["third", "local"].map(parse_name) {
        record.check_kept_writers(&gateway).unwrap();
        record.reserve_for_gateway(&gateway, false);
    }
    assert_eq!(admit_process(&mut record, "local", 1), Err(Refusal::Fenced));
}

#[test]
fn rebuild_fences_a_suspended_writer_and_one_whose_rival_has_written() {
    for (is_suspended, has_written, expected) in [
        (false, false, Ok(Access::ReadWrite)),
        (false, true, Err(Refusal::Fenced)),
        (true, false, Err(Refusal::Fenced)),
    ] {
        let mut record = build_migrating_record();
        remove_destination(&mut record, has_written);
        record.attachments.suspend_entries(|_| is_suspended);
        record.remove_revocable_access();
        assert_eq!(
            admit_process(&mut record, "local", 1),
            expected,
            "{is_suspended} {has_written}"
        );
    }
}

#[test]
fn end_of_sharing_fences_a_suspended_writer_whose_successor_has_left() {
    let mut record = build_record(None);
    record.set_shared(true);
    admit_process(&mut record, "local", 1).unwrap();
    record.attachments.suspend_entries(|_| true);
    admit_process(&mut record, "local", 2).unwrap();
    record.attachments.remove_entries(Attachment::is_active);
    record.set_shared(false);
    assert_eq!(admit_process(&mut record, "local", 1), Err(Refusal::Fenced));
}

#[test]
fn displacement_is_not_reverted_after_the_permit() {
    let mut record = build_migrating_record();
    remove_destination(&mut record, true);
    record.attachments.edit_entry(AttachmentId(1)).unwrap().preemption = table::Preemption::Enabled;
    record.attachments.suspend_entries(|_| true);
    admit_process(&mut record, "local", 3).unwrap();
    record.revoke_migration_keeping(AttachmentId(3)).unwrap();
    record.attachments.remove_entries(Attachment::is_active);
    record.attachments.revert_displacement(AttachmentId(3));
    assert_eq!(admit_process(&mut record, "local", 1), Ok(Access::ReadOnly));
}

#[test]
fn every_end_of_a_permit_fences_the_source_after_the_destinations_write() {
    let commands: [fn(&mut VolumeRecord); 5] = [
        |record| record.set_migration_permit(Vec::new()).unwrap(),
        |record| record.set_migration_permit(["local", "third"].map(parse_name).into()).unwrap(),
        |record| record.revoke_migration_keeping(AttachmentId(2)).unwrap(),
        |record| record.reserve_for_gateway(&parse_name("other"), false),
        VolumeRecord::remove_revocable_access,
    ];
    for (index, end_permit) in commands.into_iter().enumerate() {
        for is_suspended in [false, true] {
            let mut record = build_migrating_record();
            record.attachments.suspend_entries(|it| is_suspended && it.id == AttachmentId(1));
            record.attachments.answer_probe(&parse_name("other"), LastWriter);
            if !is_suspended && index < 2 {
                assert_eq!(replace_permit(&record, &[]), None, "the active source needs --keep");
                continue;
            }
            end_permit(&mut record);
            let access = admit_process(&mut record, "local", 1);
            assert_eq!(access, Err(Refusal::Fenced), "index={index} is_suspended={is_suspended}");
        }
    }
}

#[test]
fn permit_does_not_end_with_a_suspended_writer_whose_successor_wrote_and_left() {
    let mut record = build_migrating_record();
    record.attachments.suspend_entries(|entry| entry.id == AttachmentId(1));
    remove_destination(&mut record, true);
    record.attachments.start_probes();
    assert_eq!(replace_permit(&record, &[]), None);
    assert_eq!(replace_permit(&record, &["local", "third"]), None);
    assert!(record.check_kept_writers(&parse_name("local")).is_err());
}

#[test]
fn probe_answer_of_an_exited_read_job_does_not_keep_the_source() {
    let (mut record, job_id) = (build_tcp_migration(), AttachmentId(3));
    record.attachments.suspend_entries(|entry| entry.id == AttachmentId(1));
    remove_destination(&mut record, true);
    admit_through_gateway(&mut record, "local", 3, Some("job"), false).unwrap();
    record.attachments.start_probes();
    record.attachments.answer_probe(&parse_name("local"), NoWrites);
    assert_eq!(replace_permit(&record, &[]), None);

    let previous = record.attachments.clone();
    record.attachments.remove_entries(|entry| entry.id == job_id);
    record.attachments.revert_displacement(job_id);
    record.attachments.fence_displaced_entries(&record.migration_gateways);
    record.note_departed_writers(&previous, |_| false);
    assert_ne!(
        replace_permit(&record, &[]),
        Some(vec![1]),
        "the read job's NoWrites answer keeps the source"
    );
}

#[test]
fn half_open_tcp_writer_without_writes_is_not_kept_after_another_clients_write() {
    let mut record = build_tcp_migration();
    remove_destination(&mut record, true);
    record.attachments.start_probes();
    // The gateway has received neither the source's first write nor a TCP reset.
    record.attachments.answer_probe(&parse_name("local"), NoWrites);
    assert_ne!(
        replace_permit(&record, &[]),
        Some(vec![1]),
        "NoWrites keeps a TCP writer that may be half-open"
    );
}

#[test]
fn last_writer_answer_does_not_outlast_a_change_of_the_writers() {
    let (mut record, local) = (build_migrating_record(), parse_name("local"));
    record.attachments.answer_probe(&local, LastWriter);
    assert!(record.check_kept_writers(&local).is_err(), "the destination can still write");
    remove_destination(&mut record, true);
    assert_eq!(replace_permit(&record, &[]), None, "the outdated answer keeps the source");
    assert!(record.attachments.is_probe_pending(&local));
}
