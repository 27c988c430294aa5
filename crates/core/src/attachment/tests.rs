//! Decision tables. The simulator covers the manager and the request table.

mod migration;

use super::{
    admission::{
        Applicant, TakeoverDecision, admit_client, decide_takeover, is_handover_requested,
    },
    table::MAX_ATTACHMENT_COUNT,
    *,
};
use crate::{
    block::ChecksumKey,
    counter::{Epoch, Sequence},
    id::{AttachmentId, DiskId, Incarnation, InstanceId, Name, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, GenerationId, Member, Position, WriteQuorum},
    record::{Availability, Floor, Owner, OwnerKind, VolumeRecord},
    replica::VolumeDescriptor,
};

fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

fn build_record(owner: Option<(OwnerKind, &str, u64)>) -> VolumeRecord {
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let owner = owner.map(|(kind, name, incarnation)| Owner {
        kind,
        name: parse_name(name),
        incarnation: Incarnation(incarnation),
        id: OwnerId(1),
    });
    VolumeRecord { owner, ..VolumeRecord::new(parse_name("volume"), volume, 2, []) }
}

/// Every gateway but `dead` is registered with incarnation 1.
fn list_live_gateways(record: &VolumeRecord, name: &Name) -> Vec<(Name, Incarnation)> {
    let competitors = list_competitors(record, name).into_iter();
    competitors.filter(|it| it.as_str() != "dead").map(|it| (it.clone(), Incarnation(1))).collect()
}

fn decide_for_local(record: &VolumeRecord) -> TakeoverDecision {
    let name = parse_name("local");
    decide_takeover(record, &name, &list_live_gateways(record, &name))
}

fn build_applicant<'a>(
    gateway: &'a Name,
    client: &'a ClientIdentity,
    new_id: AttachmentId,
) -> Applicant<'a> {
    let (has_awaited_restart, has_connected_rival) = (false, false);
    Applicant { gateway, boot_id: "b", client, new_id, has_awaited_restart, has_connected_rival }
}

/// Returns the access that process `pid` gets through `gateway`.
fn admit_process(record: &mut VolumeRecord, gateway: &str, pid: i32) -> Result<Access, Refusal> {
    let client =
        &ClientIdentity::Process(ProcessIdentity { boot_id: "b".into(), pid, start_ticks: 1 });
    record.version += 1;
    let (gateway, new_id) = (&parse_name(gateway), AttachmentId(record.version));
    let applicant = build_applicant(gateway, client, new_id);
    admit_client(record, &applicant, &list_live_gateways(record, gateway))?;
    Ok(record.attachments.find_by_client(gateway, client).unwrap().access)
}

#[test]
fn only_another_live_gateway_keeps_its_ownership() {
    let cases = [
        (None, TakeoverDecision::Acquire),
        (Some((OwnerKind::Controller, "other", 1)), TakeoverDecision::Acquire),
        (Some((OwnerKind::Gateway, "local", 1)), TakeoverDecision::Acquire),
        (Some((OwnerKind::Gateway, "dead", 1)), TakeoverDecision::Acquire),
        (Some((OwnerKind::Gateway, "other", 0)), TakeoverDecision::Acquire),
        (Some((OwnerKind::Gateway, "other", 1)), TakeoverDecision::OwnedBy(parse_name("other"))),
    ];
    for (owner, expected) in cases {
        assert_eq!(decide_for_local(&build_record(owner)), expected, "{owner:?}");
    }
}

#[test]
fn handover_needs_a_permit_for_both_gateways() {
    let mut record = build_record(Some((OwnerKind::Gateway, "other", 1)));
    record.handover_request = Some(parse_name("local"));
    for (permit, is_permitted) in
        [(["local", "other"], true), (["local", "third"], false), (["other", "third"], false)]
    {
        record.migration_gateways = permit.map(parse_name).into();
        assert_eq!(decide_for_local(&record) == TakeoverDecision::Share, is_permitted);
        assert_eq!(is_handover_requested(&record, &parse_name("other")), is_permitted);
    }
    record.owner = None;
    assert_eq!(decide_for_local(&record), TakeoverDecision::Acquire);
    record.handover_request = Some(parse_name("other"));
    assert_eq!(decide_for_local(&record), TakeoverDecision::Yield);
}

#[test]
fn reservation_refuses_new_clients_only_while_its_gateway_is_live() {
    let mut record = build_record(Some((OwnerKind::Gateway, "other", 1)));
    record.reserve_for_gateway(&parse_name("local"), false);
    assert_eq!(decide_for_local(&record), TakeoverDecision::Acquire);
    assert_eq!(admit_process(&mut record, "other", 1), Err(Refusal::Reserved(parse_name("local"))));
    record.reserve_for_gateway(&parse_name("dead"), false);
    assert_eq!(admit_process(&mut record, "other", 1), Ok(Access::ReadWrite));
    assert_eq!(record.reserved_gateway, None);
}

#[test]
fn takeover_is_reversible_until_another_client_attaches() {
    for has_successor in [false, true] {
        let mut record = build_record(None);
        admit_process(&mut record, "local", 1).unwrap();
        record.reserve_for_gateway(&parse_name("other"), false);
        if has_successor {
            admit_process(&mut record, "other", 2).unwrap();
        }
        record.reserve_for_gateway(&parse_name("local"), false);
        let expected = if has_successor { Err(Refusal::Fenced) } else { Ok(Access::ReadWrite) };
        assert_eq!(admit_process(&mut record, "local", 1), expected);
    }
}

#[test]
fn client_of_an_unregistered_gateway_is_displaced_at_once_only_after_a_lease_expiry() {
    let restarting = Err(Refusal::GatewayRestarting(parse_name("dead")));
    let expired_owner = Some((OwnerKind::Gateway, "dead", 1));
    for (owner, expected) in [(None, restarting), (expired_owner, Ok(Access::ReadWrite))] {
        let mut record = build_record(owner);
        admit_process(&mut record, "dead", 1).unwrap();
        assert_eq!(admit_process(&mut record, "local", 2), expected);
    }
}

#[test]
fn attached_client_is_still_admitted_when_the_table_is_full() {
    let mut record = build_record(None);
    for pid in 0..MAX_ATTACHMENT_COUNT as i32 {
        admit_process(&mut record, "local", pid).unwrap();
    }
    assert_eq!(admit_process(&mut record, "local", -1), Err(Refusal::TooManyAttachments));
    assert_eq!(admit_process(&mut record, "local", 0), Ok(Access::ReadWrite));
    assert_eq!(admit_process(&mut record, "local", 1), Ok(Access::ReadOnly));
}

#[test]
fn takeover_fences_former_owners_only_with_a_member_of_every_write_quorum() {
    let nodes = ["a", "b", "c"].map(parse_name);
    let members = nodes.clone().map(|node| Member {
        node,
        disk_id: DiskId(1),
        incarnation: Incarnation(1),
        instance: InstanceId(1),
    });
    let head =
        Generation::new(None, Sequence::ZERO, Epoch(1), members.into(), ChangeReason::Created, 0);
    let volume = build_record(None).volume;
    let mut record = VolumeRecord::new(parse_name("volume"), volume, 2, nodes.clone());
    for (quorum, absent_count, expected) in [
        (WriteQuorum::All, 2, true),
        (WriteQuorum::All, 3, false),
        (WriteQuorum::Majority, 1, true),
        (WriteQuorum::Majority, 2, false),
    ] {
        record.head = Some(Generation { quorum, ..head.clone() });
        let availability = Availability::Unavailable { waiting_for: nodes[..absent_count].into() };
        assert_eq!(record.has_fenced_former_owners(&availability), expected, "{availability:?}");
    }
}

#[test]
fn fence_of_a_tcp_client_holds_on_another_host_unless_its_address_is_a_loopback_address() {
    for (address, boot_id, expected) in [
        ("10.0.0.1", "second", Err(Refusal::Fenced)),
        ("127.0.0.1", "first", Err(Refusal::Fenced)),
        ("127.0.0.1", "second", Ok(())),
        ("::1", "second", Ok(())),
    ] {
        let client = &ClientIdentity::Network {
            address: address.parse().unwrap(),
            certificate: None,
            client_name: None,
        };
        let admit = |record: &mut VolumeRecord, gateway, boot_id, id| {
            let (gateway, new_id) = (&parse_name(gateway), AttachmentId(id));
            let applicant = Applicant { boot_id, ..build_applicant(gateway, client, new_id) };
            admit_client(record, &applicant, &[])
        };
        let mut record = build_record(None);
        admit(&mut record, "local", "earlier", 1).unwrap();
        admit(&mut record, "local", "first", 2).unwrap();
        record.detach_clients(None).unwrap();
        assert_eq!(admit(&mut record, "local", "later", 3), Err(Refusal::Fenced));
        assert_eq!(admit(&mut record, "other", boot_id, 4), expected, "{address} {boot_id}");
    }
}

#[test]
fn attachments_of_format_2_are_read_and_written_unchanged() {
    let text = concat!(
        r#"{"entries":[{"id":7,"gateway":"local","client":{"Explicit":{"id":7,"owner_uid":64055}},"#,
        r#""access":"ReadWrite","state":"Active","socket":{"Listening":{"path":"/7.sock"}}}],"#,
        r#""is_shared":false,"rebuild_epoch":null,"last_rebuild_epoch":0}"#
    );
    let attachments: Attachments = serde_json::from_str(text).unwrap();
    assert_eq!(
        attachments.find_exclusive_writer(&parse_name("local")).unwrap().id,
        AttachmentId(7)
    );
    assert_eq!(serde_json::to_string(&attachments).unwrap(), text);
}

/// Returns the access that the TCP client `client_name` at 10.0.0.`host` gets through `local`.
fn admit_tcp_client(
    record: &mut VolumeRecord,
    host: u8,
    client_name: Option<&str>,
) -> Result<Access, Refusal> {
    admit_through_gateway(record, "local", host, client_name, false)
}

/// No other gateway is running.
fn admit_through_gateway(
    record: &mut VolumeRecord,
    gateway: &str,
    host: u8,
    client_name: Option<&str>,
    has_connected_rival: bool,
) -> Result<Access, Refusal> {
    let (address, client_name) = ([10, 0, 0, host].into(), client_name.map(parse_name));
    let client = &ClientIdentity::Network { address, certificate: None, client_name };
    record.version += 1;
    let (gateway, new_id) = (&parse_name(gateway), AttachmentId(record.version));
    let applicant = build_applicant(gateway, client, new_id);
    let applicant = Applicant { has_awaited_restart: true, has_connected_rival, ..applicant };
    admit_client(record, &applicant, &[])?;
    Ok(record.attachments.find_by_client(gateway, client).unwrap().access)
}

#[test]
fn detached_tcp_writer_cannot_write_from_another_address() {
    let mut record = build_record(None);
    assert_eq!(admit_tcp_client(&mut record, 1, Some("guest")), Ok(Access::ReadWrite));
    let id = AttachmentId(record.version);
    let access = admit_through_gateway(&mut record, "local", 2, Some("guest"), true);
    assert_eq!(access, Ok(Access::ReadOnly));
    record.detach_clients(Some(id)).unwrap();
    assert_eq!(admit_tcp_client(&mut record, 2, Some("guest")), Err(Refusal::Fenced));
    assert_eq!(admit_tcp_client(&mut record, 3, Some("guest")), Err(Refusal::Fenced));
    assert_eq!(admit_tcp_client(&mut record, 3, None), Ok(Access::ReadOnly));
    assert_eq!(admit_tcp_client(&mut record, 1, Some("other")), Ok(Access::ReadWrite));
}

#[test]
fn suspended_writer_is_fenced_only_by_a_new_writer() {
    let mut record = build_record(None);
    admit_tcp_client(&mut record, 1, Some("guest")).unwrap();
    assert_eq!(admit_process(&mut record, "local", 1), Ok(Access::ReadOnly));
    record.attachments.suspend_entries(Attachment::is_active_writer);
    assert_eq!(admit_tcp_client(&mut record, 1, Some("guest")), Ok(Access::ReadWrite));
    record.attachments.suspend_entries(Attachment::is_active_writer);
    assert_eq!(admit_process(&mut record, "local", 1), Ok(Access::ReadOnly));
    assert_eq!(admit_process(&mut record, "local", 2), Ok(Access::ReadWrite));
    assert_eq!(admit_tcp_client(&mut record, 1, Some("guest")), Err(Refusal::Fenced));
}

#[test]
fn displaced_client_does_not_resume_without_a_reservation() {
    for is_owner in [false, true] {
        let mut record = build_record(None);
        admit_process(&mut record, "local", 1).unwrap();
        record.reserve_for_gateway(&parse_name("other"), is_owner);
        if !is_owner {
            record.set_migration_permit(["local", "other"].map(parse_name).into()).unwrap();
        }
        assert_eq!(
            admit_process(&mut record, "local", 1),
            Err(Refusal::Fenced),
            "is_owner={is_owner}"
        );
    }
}

#[test]
fn end_of_a_migration_keeps_the_only_writer() {
    let mut record = build_record(Some((OwnerKind::Gateway, "local", 1)));
    record.set_migration_permit(["local", "other"].map(parse_name).into()).unwrap();
    let id = AttachmentId(100);
    let client = ClientIdentity::Explicit { id, owner_uid: None };
    record
        .add_explicit_attachment(Attachment::new(id, parse_name("local"), client, Access::ReadOnly))
        .unwrap();
    admit_process(&mut record, "other", 1).unwrap();
    record.set_migration_permit(Vec::new()).unwrap();
    assert_eq!(admit_process(&mut record, "other", 1), Ok(Access::ReadWrite));
    assert_eq!(record.attachments.find_by_id(id), None);
}

#[test]
fn unfence_includes_the_writers_of_a_socket() {
    let (mut record, id) = (build_record(None), AttachmentId(1));
    let client = ClientIdentity::Explicit { id, owner_uid: None };
    let mut attachment = Attachment::new(id, parse_name("local"), client, Access::ReadWrite);
    attachment.writers.extend([1, 2].map(|pid| table::SocketWriter {
        process: ProcessIdentity { boot_id: "b".into(), pid, start_ticks: 1 },
        is_fenced: pid == 2,
        preemption: Default::default(),
    }));
    record.add_explicit_attachment(attachment.clone()).unwrap();
    record.remove_client_fences();
    assert_eq!(record.attachments.find_by_id(id).unwrap().writers, attachment.writers[..1]);
}

#[test]
fn named_writer_moves_between_gateways_without_a_fence() {
    for is_suspended in [false, true] {
        let mut record = build_record(None);
        for gateway in ["local", "other", "local"] {
            let access = admit_through_gateway(&mut record, gateway, 1, Some("guest"), false);
            assert_eq!(access, Ok(Access::ReadWrite), "{gateway} is_suspended={is_suspended}");
            assert_eq!(record.attachments.iter_all().count(), 1);
            record.attachments.suspend_entries(|_| is_suspended);
        }
    }
}

#[test]
fn named_writer_that_changes_its_address_is_fenced_only_on_the_former_one() {
    for (gateway, is_suspended) in [("local", false), ("local", true), ("other", false)] {
        let mut record = build_record(None);
        admit_tcp_client(&mut record, 1, Some("guest")).unwrap();
        record.attachments.suspend_entries(|_| is_suspended);
        let admit = |record: &mut _, host| {
            admit_through_gateway(record, gateway, host, Some("guest"), false)
        };
        assert_eq!(admit(&mut record, 2), Ok(Access::ReadWrite));
        assert_eq!(admit(&mut record, 1), Err(Refusal::Fenced));
        assert_eq!(admit(&mut record, 3), Ok(Access::ReadWrite));
        record.detach_clients(None).unwrap();
        assert_eq!(admit(&mut record, 4), Err(Refusal::Fenced));
    }
}

#[test]
fn suspended_reader_outlasts_a_writer_and_is_fenced_by_a_deletion() {
    let mut record = build_record(None);
    admit_tcp_client(&mut record, 1, None).unwrap();
    record.attachments.suspend_entries(|_| true);
    assert_eq!(admit_process(&mut record, "local", 1), Ok(Access::ReadWrite));
    assert_eq!(admit_tcp_client(&mut record.clone(), 1, None), Ok(Access::ReadOnly));
    record.attachments = record.attachments.build_inherited_fences();
    assert_eq!(admit_tcp_client(&mut record, 1, None), Err(Refusal::Fenced));
}

#[test]
fn anonymous_writer_of_format_3_keeps_its_access() {
    for state in ["Active", "Suspended"] {
        let text = concat!(
            r#"{"entries":[{"id":7,"gateway":"local","client":{"Network":{"address":"10.0.0.1","#,
            r#""certificate":null}},"access":"ReadWrite","state":"STATE","socket":null}],"#,
            r#""is_shared":false,"rebuild_epoch":null,"last_rebuild_epoch":0}"#
        );
        let attachments = serde_json::from_str(&text.replace("STATE", state)).unwrap();
        let mut record = VolumeRecord { attachments, ..build_record(None) };
        assert_eq!(admit_tcp_client(&mut record, 1, None), Ok(Access::ReadWrite), "{state}");
        assert_eq!(admit_tcp_client(&mut record, 2, Some("guest")), Ok(Access::ReadOnly));
        record.attachments.suspend_entries(Attachment::is_active_writer);
        assert_eq!(admit_tcp_client(&mut record, 1, None), Ok(Access::ReadWrite), "{state}");
    }
}

#[test]
fn suspended_process_moves_to_a_third_gateway_without_a_fence() {
    let mut record = build_record(None);
    admit_process(&mut record, "local", 1).unwrap();
    record.reserve_for_gateway(&parse_name("dead"), false);
    assert_eq!(admit_process(&mut record, "other", 1), Ok(Access::ReadWrite));
    assert_eq!(record.attachments.iter_all().count(), 1);
}

#[test]
fn seal_of_an_earlier_owner_does_not_confirm_the_detach_of_a_reader() {
    let mut record = build_record(Some((OwnerKind::Gateway, "local", 1)));
    let head = Generation::new(None, Sequence::ZERO, Epoch(1), vec![], ChangeReason::Created, 0);
    let position = Position { generation: head.id, sequence: Sequence::ZERO };
    (record.head, record.floor) = (Some(head), Floor { position, is_sealed: true });
    record.epoch = Epoch(2);
    admit_process(&mut record, "local", 1).unwrap();
    record.detach_clients(None).unwrap();
    // The controller has acquired and released the record, and has reached no node.
    (record.epoch, record.owner) = (Epoch(3), None);
    assert_eq!(record.plan_enforcement(None), Enforcement::FenceOwner);
    record.attachments.confirm_revocations_before(Epoch(3));
    assert_eq!(record.plan_enforcement(None), Enforcement::Complete);
}

#[test]
fn gateway_with_an_unseen_owner_needs_an_equal_head() {
    let (head, other_head) = (GenerationId(1), GenerationId(2));
    let mut attachments = Attachments::default();
    attachments.note_rebuild(Epoch(4), Epoch(1000));
    attachments.note_rebuilt_history(vec![head], false);
    let rows = [(4, other_head, true), (5, head, true), (5, other_head, false), (3, head, false)];
    for (epoch, known_head, expected) in rows {
        assert_eq!(
            attachments.is_rebuilt_from(Epoch(epoch), known_head),
            expected,
            "epoch={epoch}"
        );
    }
}

#[test]
fn inactive_tcp_clients_refuse_only_new_tcp_clients_until_an_unfence() {
    let mut record = build_record(None);
    admit_process(&mut record, "local", 1).unwrap();
    for index in 0..table::MAX_INACTIVE_TCP_CLIENT_COUNT {
        admit_tcp_client(&mut record, 1, Some(&format!("job-{index}"))).unwrap();
        record.attachments.suspend_entries(|entry| entry.client.is_tcp());
    }
    assert_eq!(
        admit_tcp_client(&mut record, 1, Some("next")),
        Err(Refusal::TooManyInactiveClients)
    );
    assert_eq!(admit_process(&mut record, "local", 2), Ok(Access::ReadOnly));
    record.remove_client_fences();
    assert_eq!(admit_tcp_client(&mut record, 1, Some("next")), Ok(Access::ReadOnly));
}

/// The backup has epoch 2. Owner 9 has committed a generation of epoch 3 since.
#[test]
fn rebuild_fences_the_clients_of_a_backup_whose_epoch_was_raised_after_the_restore() {
    use std::collections::BTreeSet;

    use crate::{
        message::ReplicaDetails,
        rebuild::{RebuildInput, rebuild_record},
        replica::{Fence, ReplicaSummary, VolumeLabel},
    };

    let member = Member {
        node: parse_name("node"),
        disk_id: DiskId(1),
        incarnation: Incarnation(1),
        instance: InstanceId(1),
    };
    let build_entry = |parent: Option<&Generation>, epoch| {
        Generation::new(
            parent,
            Sequence::ZERO,
            Epoch(epoch),
            vec![member.clone()],
            ChangeReason::OwnerChanged,
            0,
        )
    };
    let recorded_head = build_entry(None, 2);
    let lineage =
        [recorded_head.clone(), build_entry(Some(&recorded_head), 3)].into_iter().collect();
    let mut record = build_record(Some((OwnerKind::Gateway, "local", 1)));
    admit_process(&mut record, "local", 1).unwrap();
    record.head = Some(recorded_head);
    let replicas = [ReplicaDetails {
        member: member.clone(),
        volume: record.volume,
        label: VolumeLabel { name: record.name.clone(), min_write_replicas: 1 },
        fence: Fence { epoch: Epoch(3), owner_id: OwnerId(9) },
        summary: ReplicaSummary { lineage, ..ReplicaSummary::default() },
    }];
    for (epoch, owner_id, is_client_kept) in
        [(2, 1, false), (3, 9, true), (3, 1, false), (4, 1, false)]
    {
        (record.epoch, record.owner.as_mut().unwrap().id) = (Epoch(epoch), OwnerId(owner_id));
        let rebuilt = rebuild_record(&RebuildInput {
            record: Some(&record),
            replicas: &replicas,
            answered_nodes: &[member.node.clone()].into(),
            absent_nodes: &BTreeSet::new(),
            lost_nodes: &BTreeSet::new(),
            kept_generations: &[],
            term: Default::default(),
            min_epoch: Epoch::ZERO,
        })
        .unwrap();
        let is_attached = rebuilt.attachments.iter_unfenced().next().is_some();
        let is_restorable = rebuilt.can_restore_clients(record.epoch, record.get_head_id());
        assert_eq!(
            [is_attached, is_restorable],
            [is_client_kept; 2],
            "epoch={epoch}, owner_id={owner_id}"
        );
    }
}

/// Returns a record with a permit, the TCP source 1 on `local` and the destination 2 on `other`.
fn build_tcp_migration() -> VolumeRecord {
    let mut record = VolumeRecord { version: 0, ..build_record(None) };
    record.set_migration_permit(["local", "other"].map(parse_name).into()).unwrap();
    admit_through_gateway(&mut record, "local", 1, Some("source"), false).unwrap();
    admit_through_gateway(&mut record, "other", 2, Some("destination"), false).unwrap();
    record
}

#[test]
fn reader_of_a_third_gateway_does_not_hide_the_departed_destination() {
    let mut record = build_tcp_migration();
    let changes: [fn(&mut VolumeRecord); 4] = [
        |record| record.attachments.suspend_entries(|entry| entry.id == AttachmentId(1)),
        |record| record.attachments.remove_entries(Attachment::is_active),
        |record| _ = admit_through_gateway(record, "third", 3, None, false).unwrap(),
        |record| {
            record.attachments.remove_entries(Attachment::is_active);
            record.attachments.revert_displacement(AttachmentId(3));
        },
    ];
    for apply_change in changes {
        let previous = record.attachments.clone();
        apply_change(&mut record);
        record.note_departed_writers(&previous, |id| id == AttachmentId(2));
    }
    let result = record.set_migration_permit(Vec::new());
    assert!(result.is_err(), "the source can overwrite the destination's write");
}

/// A half-open connection of a dead source still gives `WriteEvidence::LastWriter`.
#[test]
fn end_of_a_migration_does_not_fence_the_idle_destination_of_a_dead_source() {
    let mut record = build_tcp_migration();
    record.attachments.answer_probe(&parse_name("local"), WriteEvidence::LastWriter);
    record.attachments.answer_probe(&parse_name("other"), WriteEvidence::NoWrites);
    // A refusal of the command is correct too.
    let _ = record.set_migration_permit(Vec::new());
    assert!(!record.has_attachment_ended(AttachmentId(2)), "the idle destination is fenced");
}

/// Ends attachment 3, whose client has sent no write, and reconnects the source.
fn resume_source_after_job(record: &mut VolumeRecord) -> Result<Access, Refusal> {
    record.attachments.remove_entries(|entry| entry.id == AttachmentId(3));
    record.attachments.revert_displacement(AttachmentId(3));
    admit_through_gateway(record, "local", 1, Some("source"), false)
}

#[test]
fn end_of_a_permit_during_a_read_job_does_not_fence_the_only_guest() {
    let mut record = build_tcp_migration();
    record.attachments.remove_entries(|entry| entry.id == AttachmentId(2));
    record.attachments.suspend_entries(|_| true);
    admit_through_gateway(&mut record, "third", 3, None, false).unwrap();
    assert_eq!(resume_source_after_job(&mut record.clone()), Ok(Access::ReadWrite));
    // A refusal of the command is correct too.
    let _ = record.set_migration_permit(Vec::new());
    assert_eq!(
        resume_source_after_job(&mut record),
        Ok(Access::ReadWrite),
        "the only guest stays fenced"
    );
}

#[test]
fn displacement_is_not_reverted_after_the_displacing_guest_has_migrated() {
    let mut record = build_tcp_migration();
    record.attachments.remove_entries(|entry| entry.id == AttachmentId(2));
    record.attachments.suspend_entries(|_| true);
    admit_through_gateway(&mut record, "local", 3, Some("successor"), false).unwrap();
    admit_through_gateway(&mut record, "other", 4, Some("destination"), false).unwrap();
    assert_eq!(resume_source_after_job(&mut record), Err(Refusal::Fenced));
}

#[test]
fn read_job_beside_an_idle_destination_does_not_fence_the_suspended_source() {
    let mut record = build_tcp_migration();
    record.attachments.suspend_entries(|entry| entry.id == AttachmentId(1));
    admit_through_gateway(&mut record, "local", 3, Some("job"), false).unwrap();
    assert_eq!(resume_source_after_job(&mut record.clone()), Ok(Access::ReadWrite));
    record.attachments.fence_displaced_entries(&record.migration_gateways);
    assert_eq!(
        resume_source_after_job(&mut record),
        Ok(Access::ReadWrite),
        "the source stays fenced"
    );
}
