//! The list of attachments on production nodes: its storage, an outdated record, and a rebuild.

use mirrorvol_core::{
    attachment::{Access, Attachment, Command, Principal},
    continuity::Continuity,
    coordinator::{Action, Coordinator},
    format::{ActiveFormat, Format},
    id::{AttachmentId, Incarnation, OwnerId, VolumeId},
    lineage::WriteQuorum,
    message::ReplicaDetails,
    rebuild::RebuildRefusal,
    record::{Owner, OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
};
use mirrorvol_policy::{assessment::is_marked_outdated, lineage::is_newer_than_record};
use mirrorvol_sim::{
    cluster::Process,
    naming::{HostIndex, NodeIndex},
    oracle::{Operation, OperationKind},
    simulation::Fault,
};

use crate::{
    attachment_fixture::{build_volume, get_gateway_name},
    script::{A, B, BLOCKS, C, SECOND, Script},
};

fn build_attach_command(id: u64, access: Access) -> Command {
    let principal = Principal::User { uid: Some(id as u32) };
    let attachment = Attachment::new(AttachmentId(id), get_gateway_name(0), principal, access);
    Command::Attach { attachment, is_migration: false }
}

fn list_ids(record: &VolumeRecord) -> Vec<u64> {
    record.attachments.iter_all().map(|entry| entry.id.0).collect()
}

fn build_format() -> ActiveFormat {
    ActiveFormat::new(Format::NEWEST)
}

/// The simulated owners have other names than the attachments' gateway.
fn apply_reader_command(record: &mut VolumeRecord, command: &Command) {
    let mut served = record.clone();
    served.membership.owner.as_mut().unwrap().name = get_gateway_name(0);
    let changed = served.apply_reader_command(command, &build_format()).unwrap();
    (record.attachments, record.specification) = (changed.attachments, changed.specification);
}

impl Script {
    /// Starts with the writer 1 and the reader 2.
    fn start_with_attachments() -> Self {
        let mut script = Script::start(1);
        script.run_command(build_attach_command(1, Access::ReadWrite));
        script.run_command(build_attach_command(2, Access::ReadOnly));
        script.write_block(BLOCKS[0]);
        script
    }

    fn run_command(&mut self, command: Command) {
        self.crash_writer();
        self.update_record(|record| *record = record.apply_command(&command, true).unwrap());
        self.attach_writer();
        self.run_for(3 * SECOND);
    }

    /// Also has the unlisted reader 3.
    fn start_with_unlisted_reader() -> Self {
        let mut script = Script::start_with_attachments();
        script.run_reader_command(build_attach_command(3, Access::ReadOnly));
        script
    }

    fn run_reader_command(&mut self, command: Command) {
        self.update_record(|record| apply_reader_command(record, &command));
        self.run_for(SECOND);
    }

    /// Replaces the owner by one from a history that a restore has erased.
    fn start_erased_owner(&mut self, erased: StoredRecord) {
        if self.simulation.cluster.get_coordinator(self.host).is_some() {
            self.crash_writer();
        }
        self.simulation.cluster.restore_record(0, erased);
        self.attach_writer();
        self.run_for(SECOND);
    }

    fn list_rebuilt_ids(&self) -> Vec<u64> {
        list_ids(&self.simulation.cluster.derive_record(&[]).unwrap())
    }

    fn assert_rebuilt_record_is_accepted(&self) {
        let rebuilt = self.simulation.cluster.derive_record(&[]).unwrap();
        for details in self.query_replicas(&[A, B, C]) {
            assert!(!is_newer_than_record(&rebuilt, &details), "{:?} refuses it", details.member);
        }
    }

    fn query_replicas(&self, nodes: &[NodeIndex]) -> Vec<ReplicaDetails> {
        let get_node = |&node| self.simulation.cluster.get_node(node).unwrap();
        nodes.iter().map(|it| get_node(it).describe_replica(VolumeId(0)).unwrap()).collect()
    }

    fn is_list_stored_on(&self, nodes: &[NodeIndex]) -> bool {
        self.get_record().is_list_stored(&self.query_replicas(nodes))
    }

    fn is_list_durable_on(&self, nodes: &[NodeIndex]) -> bool {
        self.get_record().is_list_durable(&self.query_replicas(nodes))
    }

    /// Stores the end of the writer only on A.
    fn detach_writer_on_one_replica(&mut self) {
        self.cut_off_host(self.host + 1, &[Process::Node(B), Process::Node(C)]);
        self.run_command(Command::Detach(Some(AttachmentId(1))));
        self.crash_writer();
        self.reconnect_host(self.host, &[Process::Node(B), Process::Node(C)]);
    }
}

#[test]
fn rebuild_finds_explicit_attachments_after_a_power_cut() {
    let mut script = Script::start_with_attachments();
    let expected = script.get_record().attachments.build_list().entries;
    script.crash_writer();
    script.cut_power(&[A, B, C]);
    script.start_nodes(&[A, B, C]);
    script.update_record(|record| record.attachments = Default::default());
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert_eq!(rebuilt.attachments.build_list().entries, expected);
    assert_eq!(rebuilt.attachments.get_epoch(), rebuilt.membership.epoch);
}

#[test]
fn detach_below_min_write_replicas_outlasts_a_restore() {
    let mut script = Script::start_with_attachments();
    let backup = script.simulation.cluster.read_record(0);
    script.detach_writer_on_one_replica();
    assert!(script.is_list_stored_on(&[A]) && !script.is_list_stored_on(&[B, C]));
    script.simulation.cluster.restore_record(0, backup);
    assert_eq!(list_ids(&script.simulation.cluster.derive_record(&[]).unwrap()), [2]);
}

#[test]
fn detach_while_two_nodes_were_down_outlasts_the_loss_of_the_third() {
    let mut script = Script::start_with_attachments();
    script.cut_power(&[B, C]);
    script.run_command(Command::Detach(Some(AttachmentId(1))));
    script.crash_writer();
    script.cut_power(&[A]);
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A, B, C]);
    let cluster = &mut script.simulation.cluster;
    let record = cluster.derive_record(&[A]).unwrap();
    assert!(record.attachments.is_empty());
    // B and C still list the writer, so a second rebuild must not succeed without giving up A.
    cluster.restore_record(0, StoredRecord { revision: 1, record });
    assert!(matches!(cluster.derive_record(&[]), Err(RebuildRefusal::BlankMembers(_))));
}

/// Takeovers that reach no node raise the restored record's epoch above every fence.
#[test]
fn replica_with_a_later_list_marks_a_record_with_a_higher_epoch_as_outdated() {
    let mut script = Script::start_with_attachments();
    let mut backup = script.simulation.cluster.read_record(0);
    script.detach_writer_on_one_replica();
    backup.record.membership.epoch = script.get_record().membership.epoch + 5;
    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert!(is_marked_outdated(script.get_record()));
    assert_eq!(script.get_replica(A).label.attachments.entries.len(), 1);
}

#[test]
fn replica_refuses_a_record_that_has_lost_the_end_of_an_unlisted_reader() {
    let mut script = Script::start_with_unlisted_reader();
    assert_eq!(script.list_rebuilt_ids(), [1, 2, 3]);
    let mut backup = script.simulation.cluster.read_record(0);
    script.run_reader_command(Command::Detach(Some(AttachmentId(3))));
    backup.record.membership.epoch += 5;
    script.start_erased_owner(backup);
    assert!(is_marked_outdated(script.get_record()));
    assert_eq!(script.list_rebuilt_ids(), [1, 2]);
}

/// The erased owner has later settings, later readers or a later list. B may have missed the detach.
#[test]
fn erased_owner_does_not_revert_the_detach_of_an_unlisted_reader() {
    let changes: [fn(&mut VolumeRecord); 3] = [
        |record| (0..3).for_each(|_| _ = record.edit_properties(&build_format()).unwrap()),
        |record| {
            for id in 4..7 {
                apply_reader_command(record, &build_attach_command(id, Access::ReadOnly));
            }
        },
        |record| {
            let command = build_attach_command(4, Access::ReadOnly);
            *record = record.apply_command(&command, true).unwrap();
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        for absent_nodes in [&[][..], &[B]] {
            let mut script = Script::start_with_unlisted_reader();
            let mut erased = script.simulation.cluster.read_record(0);
            change(&mut erased.record);
            erased.record.membership.epoch += 5;
            script.cut_power(absent_nodes);
            script.write_block(BLOCKS[0]);
            script.run_reader_command(Command::Detach(Some(AttachmentId(3))));
            script.crash_writer();
            script.start_nodes(absent_nodes);
            script.start_erased_owner(erased);
            let context = format!("index={index}, absent_nodes={absent_nodes:?}");
            assert_eq!(script.list_rebuilt_ids(), [1, 2], "the reader has returned: {context}");
            script.assert_rebuilt_record_is_accepted();
        }
    }
}

#[test]
fn list_is_stored_only_with_a_member_of_every_write_quorum() {
    let mut script = Script::start_with_attachments();
    assert!(script.is_list_stored_on(&[A]) && !script.is_list_stored_on(&[]));
    script.update_record(|record| record.specification.write_quorum = WriteQuorum::Majority);
    script.wait_until("the head has a majority", |script| script.get_record().has_majority_head());
    assert!(script.is_list_stored_on(&[A, C]) && !script.is_list_stored_on(&[A]));
}

#[test]
fn later_list_does_not_confirm_the_list_of_a_restored_record() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.run_command(build_attach_command(1, Access::ReadWrite));
    script.crash_writer();
    script.simulation.cluster.restore_record(0, backup);
    assert!(!script.is_list_stored_on(&[A, B, C]));
}

/// The swap with the change could never be sent, and only a takeover confirms the record.
#[test]
fn takeover_continues_without_its_list_change_after_a_restart_of_etcd() {
    let stored = StoredRecord { revision: 1, record: build_volume(1) };
    let changed = stored.record.apply_command(&build_attach_command(1, Access::ReadWrite), true);
    let (kind, name) = (OwnerKind::Gateway, get_gateway_name(0));
    let owner = Owner { kind, name, incarnation: Incarnation(1), id: OwnerId(1) };
    let mut coordinator = Coordinator::new(Default::default(), owner, stored, SECOND)
        .with_record_change(changed.unwrap().into());
    let mut continuity = Continuity::default();
    for (now, expected_ids) in [(SECOND, vec![1]), (2 * SECOND, vec![])] {
        coordinator.set_continuity(Some(continuity));
        coordinator.handle_tick(now);
        let written =
            std::iter::from_fn(|| coordinator.poll_action()).find_map(|action| match action {
                Action::SwapRecord { record, .. } => Some(record),
                _ => None,
            });
        assert_eq!(list_ids(&written.unwrap()), expected_ids);
        coordinator.handle_swap_outcome(SwapOutcome::Unknown, now);
        (continuity.terms.first.raft_term, continuity.terms.last.raft_term) = (1, 1);
    }
}

/// A restore erases an owner that has reached no node. It does so after a detach, with a higher epoch.
#[test]
fn later_list_of_an_erased_history_does_not_revert_a_detach() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record.membership.epoch += 5;
    let command = build_attach_command(3, Access::ReadOnly);
    erased.record = erased.record.apply_command(&command, true).unwrap();
    script.detach_writer_on_one_replica();
    script.simulation.cluster.restore_record(0, erased);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert_eq!(script.get_replica(B).label.attachments.entries.len(), 3);
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert_eq!(list_ids(&rebuilt), [2, 3]);
    let list = rebuilt.attachments.build_list();
    assert!([A, B, C].iter().all(|&it| list.can_follow(&script.get_replica(it).label.attachments)));
}

/// The same owner arrives after an attach on the restored record, which its list lacks.
#[test]
fn later_list_of_an_erased_history_does_not_end_an_attachment() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record.membership.epoch += 5;
    erased.record = erased.record.apply_command(&Command::Share(true), true).unwrap();
    script.run_command(build_attach_command(3, Access::ReadOnly));
    script.crash_writer();
    script.simulation.cluster.restore_record(0, erased);
    script.attach_writer();
    script.run_for(SECOND);
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert_eq!(list_ids(&rebuilt), [1, 2, 3], "the attachment is lost");
    assert!(!rebuilt.attachments.build_list().is_shared);
}

/// B's list has a higher epoch, and diverges from those of the members.
#[test]
fn erased_list_on_a_node_that_missed_an_attach_does_not_end_that_attachment() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record.membership.epoch += 5;
    erased.record = erased.record.apply_command(&Command::Share(true), true).unwrap();
    script.cut_power(&[B]);
    script.run_command(build_attach_command(3, Access::ReadOnly));
    script.crash_writer();
    script.start_nodes(&[B]);
    script.simulation.cluster.restore_record(0, erased);
    script.attach_writer();
    script.run_for(SECOND);
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert_eq!(list_ids(&rebuilt), [1, 2, 3], "the attachment is lost");
}

/// No generation has the attach, so the erased list is on a member too.
#[test]
fn erased_list_on_a_member_does_not_end_an_uncommitted_attachment() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record.membership.epoch += 5;
    let command = build_attach_command(4, Access::ReadOnly);
    erased.record = erased.record.apply_command(&command, true).unwrap();
    script.cut_power(&[B, C]);
    script.run_command(build_attach_command(3, Access::ReadOnly));
    script.crash_writer();
    script.start_nodes(&[B, C]);
    script.start_erased_owner(erased);
    assert_eq!(script.list_rebuilt_ids(), [1, 2, 4, 3], "the attachment is lost");
    script.assert_rebuilt_record_is_accepted();
}

/// The writer 1 is attached while `absent_nodes` are down. They get an erased list with the writer 2.
fn rebuild_divergent_writers(absent_nodes: &[NodeIndex]) -> Vec<u64> {
    let mut script = Script::start(1);
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record.membership.epoch += 5;
    let command = build_attach_command(2, Access::ReadWrite);
    erased.record = erased.record.apply_command(&command, true).unwrap();
    script.cut_power(absent_nodes);
    script.run_command(build_attach_command(1, Access::ReadWrite));
    script.crash_writer();
    script.start_nodes(absent_nodes);
    script.start_erased_owner(erased);
    script.assert_rebuilt_record_is_accepted();
    script.list_rebuilt_ids()
}

#[test]
fn rebuild_takes_only_one_writer_from_divergent_lists() {
    assert_eq!(rebuild_divergent_writers(&[B, C]).len(), 1);
}

#[test]
fn erased_writer_does_not_replace_the_writer_of_the_members() {
    assert_eq!(rebuild_divergent_writers(&[B]), [1]);
}

/// Known issue, from seed 530072720: to a replica, the attach equals a late one from before the rebuild.
#[test]
#[should_panic(expected = "the attachment is lost")]
fn list_of_an_erased_rebuild_does_not_end_an_uncommitted_attachment() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record = script.simulation.cluster.derive_record(&[]).unwrap();
    script.cut_off_host(script.host + 1, &[Process::Node(B), Process::Node(C)]);
    script.run_command(build_attach_command(3, Access::ReadOnly));
    script.start_erased_owner(erased);
    assert_eq!(script.list_rebuilt_ids(), [1, 2, 3], "the attachment is lost");
}

#[test]
fn list_of_an_erased_rebuild_does_not_end_a_later_attachment() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record = script.simulation.cluster.derive_record(&[]).unwrap();
    script.run_command(build_attach_command(3, Access::ReadOnly));
    script.crash_writer();
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert_eq!(list_ids(&rebuilt), [1, 2, 3]);
    script.simulation.cluster.restore_record(0, erased);
    script.attach_writer();
    script.run_for(SECOND);
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert_eq!(list_ids(&rebuilt), [1, 2, 3], "the attachment is lost");
}

/// Returns whether the replicas accept a rebuilt record, if an owner from before the rebuild stores
/// `command` on A after the survey.
fn is_rebuilt_record_accepted_after(command: Command) -> bool {
    let mut script = Script::start_with_attachments();
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    script.cut_off_host(script.host + 1, &[Process::Node(B), Process::Node(C)]);
    script.run_command(command);
    script.query_replicas(&[A, B, C]).iter().all(|it| !is_newer_than_record(&rebuilt, it))
}

#[test]
fn rebuilt_list_replaces_a_late_addition() {
    assert!(is_rebuilt_record_accepted_after(build_attach_command(3, Access::ReadOnly)));
}

/// Known issue: the rebuilt record may be the erased one, and would then revert a detach.
#[test]
#[should_panic(expected = "the rebuild must be repeated")]
fn rebuilt_list_replaces_a_late_detach() {
    let is_accepted = is_rebuilt_record_accepted_after(Command::Detach(Some(AttachmentId(1))));
    assert!(is_accepted, "the rebuild must be repeated");
}

/// The erased owner enabled sharing, and reaches only nodes that have missed the later change.
#[test]
fn rebuild_does_not_take_sharing_from_an_erased_history() {
    let mut script = Script::start_with_attachments();
    let mut erased = script.simulation.cluster.read_record(0);
    erased.record.membership.epoch += 5;
    erased.record = erased.record.apply_command(&Command::Share(true), true).unwrap();
    script.detach_writer_on_one_replica();
    script.simulation.cluster.restore_record(0, erased);
    script.attach_writer();
    script.run_for(SECOND);
    assert!(script.get_replica(B).label.attachments.is_shared);
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    assert!(!rebuilt.attachments.build_list().is_shared);
}

#[test]
fn rebuild_without_one_member_keeps_the_attachments_while_both_others_have_run() {
    for (restarted_nodes, expected_ids) in [(&[][..], vec![1, 2]), (&[B], vec![])] {
        let mut script = Script::start_with_attachments();
        script.crash_writer();
        script.cut_power(&[A]);
        script.inject_fault(Fault::WipeDisk(A));
        script.start_nodes(&[A]);
        script.cut_power(restarted_nodes);
        script.start_nodes(restarted_nodes);
        assert_eq!(list_ids(&script.simulation.cluster.derive_record(&[A]).unwrap()), expected_ids);
    }
}

#[test]
fn kept_generation_ends_the_attachments_only_beside_a_history_that_is_not_quarantined() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.run_command(build_attach_command(1, Access::ReadWrite));
    script.write_block(BLOCKS[0]);
    let list_kept_ids = |script: &Script| {
        list_ids(&script.simulation.cluster.derive_record_of_node(&[], C).unwrap())
    };
    script.crash_writer();
    script.start_nodes(&[A, B]);
    assert!(list_kept_ids(&script).is_empty());
    script.attach_writer();
    script.wait_until_quarantined(&[A, B]);
    assert_eq!(list_kept_ids(&script), [1]);
}

#[test]
fn takeover_stores_a_converted_list_once() {
    let mut script = Script::start_with_attachments();
    script.update_record(|record| record.attachments.is_converted = true);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    assert!(!script.get_record().attachments.is_converted && script.is_list_stored_on(&[A]));
}

/// A partition leaves `reachable_nodes` and etcd to the successor, and the other nodes to the former
/// owner. Returns that one's host if the detach succeeds.
fn try_detach_writer(script: &mut Script, reachable_nodes: &[NodeIndex]) -> Option<HostIndex> {
    let former_host = script.host;
    let absent_nodes = [A, B, C].into_iter().filter(|node| !reachable_nodes.contains(node));
    script.cut_off_host(former_host, &[Process::Metadata]);
    script.cut_off_host(
        former_host,
        &Vec::from_iter(reachable_nodes.iter().copied().map(Process::Node)),
    );
    script.cut_off_host(former_host + 1, &Vec::from_iter(absent_nodes.map(Process::Node)));
    let command = Command::Detach(Some(AttachmentId(1)));
    script.update_record(|record| *record = record.apply_command(&command, true).unwrap());
    script.attach_writer();
    script.run_for(3 * SECOND);
    script.crash_writer();
    script.is_list_durable_on(reachable_nodes).then_some(former_host)
}

const REACHABLE_NODE_SETS: [&[NodeIndex]; 3] = [&[A], &[A, B], &[A, B, C]];

#[test]
fn write_after_a_successful_detach_is_never_adopted() {
    for nodes in REACHABLE_NODE_SETS {
        let mut script = Script::start_with_attachments();
        let expected = script.write_block(BLOCKS[0]);
        let Some(former_host) = try_detach_writer(&mut script, nodes) else {
            assert_eq!(nodes, [A], "the detach failed with a write quorum");
            continue;
        };
        script
            .submit_operation(former_host, Operation::from_block(OperationKind::Write, BLOCKS[0]));
        script.run_for(SECOND);
        script.inject_fault(Fault::CrashHost(former_host));
        script.attach_writer();
        assert_eq!(script.read_block(BLOCKS[0]), Some(expected), "nodes={nodes:?}");
    }
}

#[test]
fn successful_detach_outlasts_the_loss_of_a_member_and_of_etcd() {
    for nodes in REACHABLE_NODE_SETS {
        let mut script = Script::start_with_attachments();
        let Some(former_host) = try_detach_writer(&mut script, nodes) else { continue };
        script.inject_fault(Fault::CrashHost(former_host));
        script.cut_power(&[A]);
        script.inject_fault(Fault::WipeDisk(A));
        script.start_nodes(&[A]);
        let rebuilt = script.simulation.cluster.derive_record(&[A]).unwrap();
        assert!(!list_ids(&rebuilt).contains(&1), "nodes={nodes:?}: {:?}", rebuilt.attachments);
    }
}

#[test]
fn read_only_volume_confirms_additions_to_its_list_and_no_removal() {
    let mut script = Script::start_with_attachments();
    script.cut_power(&[B, C]);
    for (command, expected) in [
        (build_attach_command(3, Access::ReadOnly), true),
        (Command::Share(true), true),
        (Command::Detach(Some(AttachmentId(3))), false),
        (build_attach_command(4, Access::ReadOnly), false),
    ] {
        script.run_command(command.clone());
        assert_eq!(script.is_list_durable_on(&[A]), expected, "{command:?}");
    }
}

#[test]
fn owner_that_has_proved_a_restarted_member_is_not_replaceable() {
    let mut script = Script::start_with_attachments();
    let can_replace_owner = |script: &Script, nodes| {
        script.get_record().can_replace_owner(&script.query_replicas(nodes))
    };
    script.cut_power(&[B, C]);
    assert!(can_replace_owner(&script, &[A]) && !can_replace_owner(&script, &[]));
    script.cut_power(&[A]);
    script.start_nodes(&[A]);
    assert!(script.read_block(BLOCKS[0]).is_some() && !can_replace_owner(&script, &[A]));
    script.crash_writer();
    script.attach_writer();
    script.assert_unavailable();
    assert!(can_replace_owner(&script, &[A]));
}
