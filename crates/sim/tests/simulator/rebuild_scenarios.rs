//! The head that `cluster rebuild` selects beside a quarantined promotion, and the fences that it sends.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    block::Extent,
    id::VolumeId,
    lineage::GenerationId,
    message::{AdminRequest, OwnerRequest, Request},
    rebuild::{RebuildInput, RebuildRefusal, rebuild_record},
    record::{OwnerReport, VolumeRecord},
    replica::ReplicaRecord,
    store::Store,
};
use mirrorvol_policy::rebuild_plan::{FleetSurvey, RebuildStep, plan_rebuild};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    naming::{NodeIndex, get_node_name},
    simulation::{Corruption, Fault},
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation, get_owner_request};

const E: NodeIndex = 4;

fn derive_record(
    script: &Script,
    lost_nodes: &[NodeIndex],
) -> Result<VolumeRecord, RebuildRefusal> {
    let cluster = &script.simulation.cluster;
    let describe_replica = |node| cluster.get_node(node).unwrap().describe_replica(VolumeId(0));
    rebuild_record(&RebuildInput {
        record: Some(script.get_record()),
        replicas: &[A, B, C].map(|node| describe_replica(node).unwrap()),
        answered_nodes: &[A, B, C].map(get_node_name).into(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &lost_nodes.iter().copied().map(get_node_name).collect(),
        kept_generations: &[],
        term: cluster.continuity.terms.last,
        min_epoch: Default::default(),
    })
}

/// Rebuilds into an empty metadata store, which knows only `nodes`.
fn derive_lost_record(
    script: &Script,
    nodes: [NodeIndex; 3],
) -> Result<VolumeRecord, RebuildRefusal> {
    let cluster = &script.simulation.cluster;
    let describe_replica = |node| cluster.get_node(node).unwrap().describe_replica(VolumeId(0));
    rebuild_record(&RebuildInput {
        record: None,
        replicas: &nodes.map(|node| describe_replica(node).unwrap()),
        answered_nodes: &nodes.map(get_node_name).into(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &BTreeSet::new(),
        kept_generations: &[],
        term: cluster.continuity.terms.last,
        min_epoch: Default::default(),
    })
}

/// Asserts that the rebuild refuses the volume, also without `other_nodes`, until the head is kept.
fn assert_promotion_is_kept(script: &Script, other_nodes: &[NodeIndex]) {
    for lost_nodes in [&[], other_nodes] {
        let result = derive_record(script, lost_nodes);
        assert!(matches!(result, Err(RebuildRefusal::DivergentBranches(_))), "{result:?}");
    }
    let (cluster, record) = (&script.simulation.cluster, script.get_record());
    let rebuilt = cluster.derive_selected_record(&[], &[record.get_head_id()]);
    assert_eq!(rebuilt.unwrap().membership.head, record.membership.head);
}

#[test]
fn quarantine_from_before_a_promotion_does_not_revert_it() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.wait_until_quarantined(&[A, B]);
    script.release_writer();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Activate(_)))
    });
    script.cut_off_host(script.host + 1, &[Process::Node(C)]);
    script.force_promote(A);
    script.abandon_writer();
    script.run_for(SECOND);
    assert!(script.get_summary(A).is_quarantined && !script.get_summary(C).is_quarantined);
    let result = script.simulation.cluster.derive_record_of_node(&[], A);
    let Err(RebuildRefusal::UnfencedOwner { epoch }) = result else { panic!("{result:?}") };
    script.simulation.cluster.send_fences(7, epoch);
    script.run_for(SECOND);
    assert_promotion_is_kept(&script, &[C]);
}

#[test]
fn quarantine_by_the_owner_of_an_erased_record_does_not_revert_a_promotion() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    for _ in 0..2 {
        script.attach_writer();
        script.write_block(BLOCKS[0]);
    }
    let old_host = script.host;
    script.cut_off_host(old_host, &[Process::Metadata, Process::Node(C)]);
    script.hold_messages(move |channel, _| channel == Channel::Watch(old_host));
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    script.cut_off_host(old_host + 1, &[Process::Node(A), Process::Node(B)]);
    script.force_promote(C);
    script.run_for(SECOND);
    script.crash_writer();
    script.reconnect_host(old_host, &[Process::Node(C)]);
    script.run_for(3 * SECOND);
    assert!(!script.get_summary(C).is_quarantined);
    assert_promotion_is_kept(&script, &[A, B]);

    // An owner of a released version quarantines C here.
    let store = script.simulation.cluster.get_store_mut(C).unwrap();
    store.append_record(VolumeId(0), ReplicaRecord::Quarantine);
    assert!(script.get_summary(C).is_quarantined);
    for lost_nodes in [&[][..], &[A, B]] {
        let result = derive_record(&script, lost_nodes);
        assert!(matches!(result, Err(RebuildRefusal::DivergentBranches(_))), "{result:?}");
    }
}

/// Each refused rebuild fences A, while its requests to B and C stay in transit. A is then lost, so
/// the successful rebuild cannot see the epoch of those requests.
#[test]
fn delayed_fence_of_a_refused_rebuild_does_not_displace_a_later_owner() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Activate(_)))
    });
    script.attach_writer();
    script.run_for(SECOND);
    script.abandon_writer();
    let mut backup = script.simulation.cluster.read_record(0);
    backup.record.membership.head = script.get_summary(A).lineage.get_last().cloned();
    script.simulation.cluster.restore_record(0, backup);
    let (controller, delayed_nodes) = (7, [B, C].map(Process::Node));
    script.cut_off_host(controller, &delayed_nodes);
    for _ in 0..4 {
        let Err(RebuildRefusal::UnfencedOwner { epoch }) = derive_record(&script, &[]) else {
            panic!("the rebuild must request a fence");
        };
        for node in [A, B, C] {
            let request = AdminRequest::FenceReplica { volume: VolumeId(0), epoch };
            script.simulation.cluster.send_admin_request(controller, node, request);
        }
        script.run_for(SECOND);
    }
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A]);

    let committed = script.simulation.cluster.get_oracle(0).get_record().clone();
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| {
        (record.membership.head, record.membership.owner) = (committed.membership.head, None);
        record.membership.epoch += 1;
        record.status.report = OwnerReport::default();
    });
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.reconnect_host(controller, &delayed_nodes);
    script.run_for(SECOND);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// Leaves a failed promotion prepared on C, and an unfinished copy on B from the next owner, which
/// cannot reach C. Returns the record's head, which that copy names.
fn start_copy_after_failed_promotion(script: &mut Script) -> GenerationId {
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    script.host += 1;
    expect_no_violation(script.simulation.start_owner(script.host, Some(C)));
    script.wait_until("the prepared promotion", |script| script.get_summary(C).prepared.is_some());
    script.crash_writer();

    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    script.cut_off_host(script.host + 1, &[Process::Node(C)]);
    script.hold_messages(|channel, message| {
        matches!(message, Message::Request(Request::Peer { .. }))
            || matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    script.run_for(SECOND);
    script.wait_until("the resync of B", |script| script.get_summary(B).resync_epoch.is_some());
    script.abandon_writer();
    script.get_record().get_head_id()
}

/// The rebuild cannot distinguish the failed promotion from one that a restore has erased. The copy
/// has the higher epoch, but its blocks belong to the history that the promotion replaces.
#[test]
fn copy_with_a_higher_epoch_than_a_rebuilt_promotion_is_quarantined() {
    let mut script = Script::start(1);
    let generation = start_copy_after_failed_promotion(&mut script);
    assert_eq!(script.get_summary(B).stream_generation, Some(generation));
    let result = script.simulation.cluster.derive_record_of_node(&[], C);
    let Err(RebuildRefusal::UnfencedOwner { epoch }) = result else { panic!("{result:?}") };
    script.simulation.cluster.send_fences(7, epoch);
    script.run_for(SECOND);
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[], C).unwrap();
    assert_eq!(rebuilt.membership.head, script.get_summary(C).prepared);
    assert!(script.get_summary(B).resync_epoch > Some(rebuilt.membership.last_forced_epoch));
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
    script.attach_writer();
    script.wait_until("the quarantine of B", |script| script.get_summary(B).is_quarantined);
}

/// A fails before it has prepared the generation that adds D and E, so no lineage of A, B or C names them.
#[test]
fn rebuild_waits_for_replacements_that_continued_without_their_source() {
    let mut script = Script::start_with(1, 2, 5);
    script.write_block(BLOCKS[0]);
    script.cut_power(&[B, C]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Prepare(_)))
    });
    [D, E].into_iter().for_each(|node| script.assign_node(node));
    script.wait_until("both copies", |script| {
        [D, E].iter().all(|&node| {
            let replica = script.simulation.cluster.get_replica(node, 0);
            replica.is_some_and(|it| it.summary.lineage.get_last().is_some())
        })
    });
    script.cut_power(&[A]);
    script.release_messages();
    script.wait_until_in_sync(&[D, E]);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.start_nodes(&[A, B, C]);

    let result = derive_lost_record(&script, [A, B, C]);
    assert_eq!(result.err(), Some(RebuildRefusal::AbsentNodes([D, E].map(get_node_name).into())));
}

/// A rebuild with a surplus replica makes every block suspect, and only three members can clear one.
#[test]
fn hole_that_two_members_reported_is_checked_again_with_the_third() {
    let mut script = Script::start_with(1, 2, 4);
    // This resync delays the next inspections until D has joined.
    script.cut_power(&[B]);
    script.write_block(BLOCKS[0]);
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[A, B, C]);
    script.release_writer();
    script.update_record(|record| {
        record.membership.assignments.pop();
        record.status.lost_blocks.extents =
            vec![Extent::from_range(1..record.volume.get_block_count())];
        record.status.lost_blocks.is_check_pending = true;
    });
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.run_for(SECOND / 100);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, D]);
    // The hole ends here on D, so one inspection of all three does not cover the rest.
    let (block, corruption) = (BLOCKS[1], Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: D, volume: 0, block, corruption });
    script
        .wait_until("the check", |script| !script.get_record().status.lost_blocks.is_check_pending);
    assert_eq!(script.get_record().status.lost_blocks.extents, []);
}

/// A, B and D hold no trace of C's promotion, and an empty etcd does not know C.
#[test]
fn rebuild_waits_for_a_promoted_replica_that_had_left_the_volume() {
    let mut script = Script::start_with(1, 1, 4);
    script.cut_power(&[C]);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, D]);
    script.release_writer();
    script.cut_power(&[A, B, D]);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[C]);
    script.start_nodes(&[A, B, D]);

    let result = derive_lost_record(&script, [A, B, D]);
    let expected = RebuildRefusal::AbsentNodes([get_node_name(C)].into());
    assert_eq!(result.err(), Some(expected), "the rebuild reverts the promotion");
}

/// A lag of C starts an ejection while the metadata store is down. The restore has also erased the
/// owner's acquisition, so that commit never settles.
#[test]
fn owner_with_an_unsettled_commit_serves_until_the_rebuild() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.cut_off_host(script.host, &[Process::Metadata, Process::Node(C)]);
    let id = script.submit_write(BLOCKS[0]);
    script.wait_until("the prepared ejection", |script| script.get_summary(A).prepared.is_some());
    script.run_for(SECOND / 20);
    script.reconnect_host(script.host, &[Process::Node(C)]);
    assert!(script.wait_for_acknowledgement(id));
    script.simulation.cluster.restore_record(0, backup);

    // The watch shows the etcd restart first. The driver marks the store once it reads the older
    // record.
    script.hold_messages(|channel, _| matches!(channel, Channel::MetadataRequest(_)));
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.run_for(SECOND / 100);
    script.simulation.cluster.is_marked_outdated = true;
    script.release_messages();
    script.run_for(20 * SECOND);

    let has_owner = script.simulation.cluster.get_coordinator(script.host).is_some();
    assert!(has_owner, "the owner has ended, and no other can start before the rebuild");
    let stamp = script.write_block(BLOCKS[1]);
    assert_eq!(script.read_block(BLOCKS[1]), Some(stamp));
    assert_eq!([A, B, C].map(|node| script.get_stored_stamp(node, BLOCKS[1])), [stamp; 3]);
}

/// C leaves the volume, is promoted, and writes with E. After `faults`, only `running_nodes` answer.
/// Returns the result of a rebuild into an empty metadata store.
fn rebuild_after_loss_of_promoted_replica(
    faults: Vec<Fault>,
    running_nodes: &[NodeIndex],
) -> Result<String, String> {
    let mut script = Script::start_with(1, 2, 5);
    script.inject_fault(Fault::BackUpDisk(C));
    script.cut_power(&[C]);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, D]);
    script.release_writer();
    script.cut_power(&[A, B, D]);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.assign_node(E);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    faults.into_iter().for_each(|fault| script.inject_fault(fault));
    script.start_nodes(running_nodes);
    plan_lost_record(&script, running_nodes).result
}

/// Plans a rebuild into an empty metadata store, in which only `running_nodes` answer.
fn plan_lost_record(script: &Script, running_nodes: &[NodeIndex]) -> RebuildStep {
    let cluster = &script.simulation.cluster;
    let get_node = |&index| (get_node_name(index), cluster.get_node(index).unwrap());
    let nodes = Vec::from_iter(running_nodes.iter().map(get_node));
    let replicas = nodes.iter().filter_map(|(_, node)| node.describe_replica(VolumeId(0)).ok());
    let disks = nodes.iter().map(|(name, node)| (name.clone(), node.get_store().get_disk_id()));
    let survey = FleetSurvey {
        is_outdated: true,
        records: Vec::new(),
        replicas: [(VolumeId(0), replicas.collect())].into(),
        answered_nodes: nodes.iter().map(|(name, _)| name.clone()).collect(),
        answered_disks: disks.collect(),
        absent_nodes: (0..cluster.get_node_count())
            .filter(|it| !running_nodes.contains(it))
            .map(get_node_name)
            .collect(),
        lost_nodes: BTreeSet::new(),
        kept_generations: Vec::new(),
        min_epoch: Default::default(),
        term: cluster.continuity.terms.last,
    };
    plan_rebuild(&survey).0.remove(0)
}

#[test]
fn rebuild_counts_a_former_member_on_a_new_disk_as_a_possible_member() {
    let faults = vec![Fault::WipeDisk(C), Fault::WipeDisk(E)];
    let result = rebuild_after_loss_of_promoted_replica(faults, &[A, B, C, D, E]);
    assert!(
        result.as_ref().is_err_and(|cause| cause.starts_with("c had a replica on another disk")),
        "{result:?}"
    );
}

/// Only E has a trace of the promotion.
#[test]
fn rebuild_waits_for_the_replacement_of_a_promoted_replica_that_was_rolled_back() {
    let result = rebuild_after_loss_of_promoted_replica(vec![Fault::RestoreDisk(C)], &[A, B, C, D]);
    assert!(result.is_err(), "the rebuild reverts the promotion");
}

/// No answering node has restarted or names D, so only the absence of D and E shows the risk.
#[test]
fn rebuild_waits_for_a_promoted_resync_target_that_no_replica_names() {
    let mut script = Script::start_with(1, 2, 5);
    script.hold_messages(|channel, message| {
        matches!(
            get_owner_request(channel, message, &[A, B, C, D]),
            Some(OwnerRequest::Prepare { .. })
        )
    });
    script.assign_node(D);
    script.wait_until("D has a history", |script| {
        let details = script.simulation.cluster.get_node(D).unwrap().describe_replica(VolumeId(0));
        details.is_ok_and(|details| details.summary.lineage.get_last().is_some())
    });
    script.crash_writer();
    script.run_for(SECOND);
    script.cut_power(&[D]);
    script.release_messages();
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.start_nodes(&[D]);
    script.cut_off_host(script.host + 1, &[A, B, C].map(Process::Node));
    script.force_promote(D);
    script.assign_node(E);
    script.write_block(BLOCKS[1]);

    for summary in [A, B, C].map(|node| script.get_summary(node)) {
        let first_members = &summary.lineage.get_first().unwrap().members;
        assert!(summary.lineage.iter().all(|entry| entry.members == *first_members));
        assert!(summary.copy_targets.is_empty() && summary.prepared.is_none());
    }
    let result = plan_lost_record(&script, &[A, B, C]).result;
    assert!(result.is_err(), "the rebuild reverts the promotion");
}

/// The marked record has the owner's epoch, a later version and no owner.
#[test]
fn owner_keeps_serving_after_a_rebuild_refuses_its_restored_record() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let cluster = &mut script.simulation.cluster;
    let backup = cluster.read_record(0);
    cluster.restore_record(0, backup.clone());
    let describe_replica = |node| cluster.get_node(node).unwrap().describe_replica(VolumeId(0));
    let survey = FleetSurvey {
        is_outdated: true,
        records: vec![backup],
        replicas: [(VolumeId(0), [A, B].map(|node| describe_replica(node).unwrap()).into())].into(),
        answered_nodes: [A, B].map(get_node_name).into(),
        answered_disks: BTreeMap::from(
            [A, B]
                .map(|node| (get_node_name(node), describe_replica(node).unwrap().member.disk_id)),
        ),
        absent_nodes: [get_node_name(C)].into(),
        lost_nodes: BTreeSet::new(),
        kept_generations: Vec::new(),
        min_epoch: Default::default(),
        term: cluster.continuity.terms.last,
    };
    let step = plan_rebuild(&survey).0.remove(0);
    assert!(step.result.is_err());
    cluster.finish_rebuild();
    script.update_record(|record| *record = step.write.unwrap().1);
    script.run_for(20 * SECOND);

    let has_owner = script.simulation.cluster.get_coordinator(script.host).is_some();
    assert!(has_owner, "the refusal has ended the running owner");
    script.write_block(BLOCKS[1]);
}

/// The restart empties the caches of `node`.
fn restart_with_read_errors(script: &mut Script, node: NodeIndex) {
    script.inject_fault(Fault::ShutDownNode(node));
    script.start_nodes(&[node]);
    script.inject_fault(Fault::SetReadErrorPercent(node, 100));
}

/// B joins on a blank disk while no source can read the first region, and its own disk becomes the
/// backup. Returns the stamp of block 1.
fn start_with_unmounted_disk() -> (Script, Stamp) {
    let mut script = Script::start(1);
    let [_, stamp] = [2, 1].map(|block| script.write_block(block));
    script.release_writer();
    script.inject_fault(Fault::BackUpDisk(B));
    script.inject_fault(Fault::WipeDisk(B));
    [A, C].into_iter().for_each(|node| restart_with_read_errors(&mut script, node));
    script.start_nodes(&[B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND);
    (script, stamp)
}

#[test]
fn disk_that_is_mounted_after_a_rebuild_keeps_its_unchanged_blocks() {
    let (mut script, stamp) = start_with_unmounted_disk();
    script.release_writer();
    let (_, rebuilt) = plan_lost_record(&script, &[A, B, C]).write.unwrap();
    let cluster = &mut script.simulation.cluster;
    cluster.restore_record(0, cluster.read_record(0));
    cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
    script.attach_writer();
    script.write_block(2);
    script.run_for(5 * SECOND);

    script.inject_fault(Fault::RestoreDisk(B));
    script.wait_until_in_sync(&[A, C]);
    script.run_for(SECOND);
    restart_with_read_errors(&mut script, C);
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND);
    assert_eq!(script.read_block(1), Some(stamp), "the last copy of block 1 is lost");
}

/// The resync of B's own disk is interrupted, and no generation is committed meanwhile.
#[test]
fn return_of_a_temporary_disk_does_not_end_the_wait_for_the_unmounted_one() {
    let (mut script, _) = start_with_unmounted_disk();
    let member = script.get_record().membership.head.as_ref().unwrap().members[B].clone();
    script.cut_power(&[A]);
    script.wait_until_in_sync(&[B, C]);
    script.hold_messages(|_, message| matches!(message, Message::Request(Request::Peer { .. })));
    for _ in 0..2 {
        script.run_for(SECOND);
        script.inject_fault(Fault::SwapDisk(B));
        script.start_nodes(&[B]);
        script.run_for(SECOND);
    }
    let record = script.get_record();
    assert!(!record.status.lost_blocks.extents.is_empty());
    assert!(record.has_former_disk(&member.node, member.disk_id), "the former disk is forgotten");
}

/// From seed 302003951. A stores a write and B does not, and C acknowledges it in a generation of
/// its own. C and etcd are then lost. Returns the stamp of that write.
fn rebuild_without_sole_member_of_successor() -> (Script, Stamp) {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_off_host(script.host, &[Process::Node(B)]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Prepare(_)))
    });
    let id = script.submit_write(BLOCKS[0]);
    let stamp = Stamp::from_request(id);
    script.wait_until("the write on A", |it| it.get_stored_stamp(A, BLOCKS[0]) == stamp);
    script.cut_off_host(script.host, &[Process::Node(A)]);
    [A, B].into_iter().for_each(|node| script.break_connection(script.host, node));
    assert!(script.wait_for_acknowledgement(id));
    script.abandon_writer();
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);

    let cluster = &mut script.simulation.cluster;
    cluster.restore_record(0, backup);
    cluster.finish_rebuild();
    cluster.get_oracle_mut(0).record_lost_nodes(&[C]);
    let rebuilt = cluster.derive_record(&[C]).unwrap();
    script.update_record(|record| *record = rebuilt);
    (script, stamp)
}

#[test]
fn takeover_after_a_rebuild_keeps_a_write_that_a_lost_node_has_acknowledged() {
    let (mut script, stamp) = rebuild_without_sole_member_of_successor();
    script.cut_power(&[A]);
    script.attach_writer();
    script.assert_awaited(&[A]);
    script.start_nodes(&[A]);
    script.replace_disk(C);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// From seed 160085558. B is rolled back to before the head, whose activation A has not received.
#[test]
fn rebuild_that_keeps_the_parent_of_a_prepared_head_fences_its_owner() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    let parent_id = script.get_record().get_head_id();
    script.inject_fault(Fault::BackUpDisk(B));
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Activate(_)))
    });
    script.cut_power(&[C]);
    script.wait_until("the commit", |script| script.count_members() == 2);
    script.cut_off_host(script.host, &[Process::Metadata, Process::Node(B), Process::Node(C)]);
    script.restart_from_backup(B);
    script.start_nodes(&[C]);

    script.simulation.cluster.finish_rebuild();
    let result = script.simulation.cluster.derive_selected_record(&[], &[parent_id]);
    let Err(RebuildRefusal::UnfencedOwner { epoch }) = result else { panic!("{result:?}") };
    script.simulation.cluster.send_fences(7, epoch);
    script.run_for(SECOND / 10);
    script.release_messages();
    script.run_for(SECOND / 10);
    assert_eq!(script.get_summary(A).lineage.get_last_id(), parent_id);
    assert_eq!(script.get_stored_stamp(A, BLOCKS[0]), stamp);
    let rebuilt = script.simulation.cluster.derive_selected_record(&[], &[parent_id]);
    assert_eq!(rebuilt.unwrap().get_head_id(), parent_id);
}
