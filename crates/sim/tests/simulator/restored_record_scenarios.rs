//! Restored records that lack a resize or a promotion, or whose replacement was assigned after an
//! etcd restart.

use mirrorvol_core::{id::Incarnation, message::OwnerRequest};
use mirrorvol_policy::assessment::is_marked_outdated;
use mirrorvol_sim::{
    cluster::{Channel, Process},
    content::SECTOR_BYTES,
    naming::get_node_name,
    oracle::{DataLoss, ReplicaSnapshot},
    simulation::Fault,
    violation::Check,
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation, get_owner_request};

/// The backup precedes the confirmation, after which C and D acknowledge a write without A and B.
#[test]
fn replacement_in_a_restored_record_counts_as_a_possible_member() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    script.cut_off_host(script.host, &[Process::Node(D)]);
    script.simulation.cluster.restart_metadata();
    script.assign_node(D);
    let backup = script.simulation.cluster.read_record(0);
    script.wait_until("the confirmation", |script| {
        script.simulation.cluster.continuity.covers_record(script.get_record())
    });
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.attach_writer();
    script.wait_until_in_sync(&[C, D]);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[C, D]);

    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}

/// A and B keep the owner's fence, while a successor writes on C and on D, which the backup lacks.
#[test]
fn serving_owner_waits_for_an_absent_member_after_an_etcd_restart() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let (old_host, backup) = (script.host, script.simulation.cluster.read_record(0));
    let head = backup.record.membership.head.clone();
    script.cut_off_host(old_host, &[Process::Metadata, Process::Node(C), Process::Node(D)]);
    script.hold_messages(move |channel, _| channel == Channel::Watch(old_host));
    script.cut_off_host(old_host + 1, &[Process::Node(A), Process::Node(B)]);
    script.assign_node(D);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();

    script.simulation.cluster.restore_record(0, backup);
    script.release_messages();
    script.reconnect_host(old_host, &[Process::Metadata]);
    script.host = old_host;
    script.submit_write(BLOCKS[1]);
    script.run_for(3 * SECOND);
    script.reconnect_host(old_host, &[Process::Node(C)]);
    script.run_for(20 * SECOND);
    assert_eq!(script.get_record().membership.head, head);
    assert!(is_marked_outdated(script.get_record()));
}

/// Both sizes end in the same block, so the replica's block count does not show the resize.
#[test]
fn takeover_from_a_record_without_a_resize_by_one_sector_is_refused() {
    let mut script = Script::start(1);
    let add_sector = |script: &mut Script| {
        script.update_record(|record| record.volume.size_bytes += SECTOR_BYTES);
        script.run_for(SECOND);
        script.simulation.cluster.read_record(0)
    };
    let backup = add_sector(&mut script);
    let resized = add_sector(&mut script).record.volume;
    assert_eq!(resized.get_block_count(), backup.record.volume.get_block_count());
    assert_eq!(script.get_replica(A).volume, resized);
    script.crash_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert!(is_marked_outdated(script.get_record()));
}

/// Both promotions have the same epoch. The second discards the history with the deletion.
#[test]
fn promotion_with_a_repeated_epoch_discards_a_snapshot_deletion() {
    let mut script = Script::start_with_snapshot();
    script.run_for(SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(0);
    script.crash_writer();
    script.cut_power(&[B]);
    script.force_promote(A);
    let first_epoch = script.get_record().membership.last_forced_epoch;
    script.crash_writer();
    script.cut_power(&[A]);

    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.run_for(SECOND);
    assert_eq!(script.get_record().membership.last_forced_epoch, first_epoch);
    assert_eq!(script.get_record().snapshots.published.len(), 1);
    expect_no_violation(script.simulation.cluster.get_oracle(0).check_snapshot_list());
}

/// The promotion of A is lost with its disk. It has quarantined C, whose last write B lacks.
#[test]
fn unacknowledged_write_of_a_quarantined_member_is_not_required_after_a_restore() {
    let mut script = Script::start(1);
    script.cut_power(&[A]);
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    let sequence = script.get_summary(B).sequence;
    script.hold_writes([(B, sequence)]);
    script.submit_write(BLOCKS[0]);
    script.wait_until("the write on C", |script| script.get_summary(C).sequence > sequence);
    script.crash_writer();
    script.cut_power(&[B]);
    script.release_messages();
    let backup = script.simulation.cluster.read_record(0);
    script.start_nodes(&[A]);
    script.force_promote(A);
    script.wait_until_quarantined(&[C]);
    script.crash_writer();
    script.inject_fault(Fault::WipeDisk(A));

    script.simulation.cluster.restore_record(0, backup);
    // The rebuild keeps the restored head, and takes an epoch above the fence of C.
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| record.membership.epoch += 2);
    script.attach_writer();
    script.run_for(SECOND);
    script.start_nodes(&[B]);
    script.assert_awaited(&[A]);
    script.remove_node(A);
    script.replace_disk(C);
    script.run_for(20 * SECOND);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// Returns the check that fails if the owner repeats `InSync` for a fenced replica that is resyncing.
fn forge_repeated_report(script: &Script) -> Option<Check> {
    let mut oracle = script.simulation.cluster.get_oracle(0).clone();
    let mut replica = script.get_replica(C).clone();
    replica.fence.epoch += 1;
    replica.summary.resync_epoch = Some(replica.fence.epoch);
    let incarnation = script.simulation.cluster.get_incarnation(C).0;
    let snapshot = ReplicaSnapshot { replica, image: oracle.get_layout().create_image() };
    oracle.record_data_loss(C, DataLoss::Detectable);
    expect_no_violation(oracle.check_recovery(C, incarnation + 1, Some(snapshot.clone())));

    // The first report names the replica's next incarnation, so only its repetition is checked.
    let mut record = script.get_record().clone();
    let report =
        record.status.report.replicas.iter_mut().find(|it| it.node == get_node_name(C)).unwrap();
    report.incarnation = Some(Incarnation(incarnation + 2));
    expect_no_violation(oracle.check_record(&record));
    expect_no_violation(oracle.check_recovery(C, incarnation + 2, Some(snapshot)));
    record.status.report.replicas.reverse();
    oracle.check_record(&record).err().map(|violation| violation.check)
}

#[test]
fn only_the_owner_of_a_backup_may_repeat_an_outdated_report() {
    let mut script = Script::start(1);
    assert_eq!(forge_repeated_report(&script), Some(Check::StaleReplicaUsed));
    let backup = script.simulation.cluster.read_record(0);
    script.simulation.cluster.restore_record(0, backup);
    assert_eq!(forge_repeated_report(&script), None);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(forge_repeated_report(&script), Some(Check::StaleReplicaUsed));
}

/// Each restore of one backup starts the same Raft term. The owner does not learn that its confirmation
/// after the first was stored, and a successor writes on A and B before the second.
#[test]
fn confirmation_after_one_restore_does_not_cover_a_second_with_the_same_term() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let (old_host, backup) = (script.host, script.simulation.cluster.read_record(0));
    let (head, old_term) =
        (backup.record.membership.head.clone(), backup.record.membership.confirmed_term);
    script.simulation.cluster.restore_record(0, backup.clone());
    let terms = script.simulation.cluster.continuity.terms;
    script.wait_until("the confirmation", |script| {
        script.get_record().membership.confirmed_term != old_term
    });
    let others = [Process::Metadata, Process::Node(A), Process::Node(B)];
    script.cut_off_host(old_host, &others);
    script.run_for(10 * SECOND);
    script.cut_off_host(old_host + 1, &[Process::Node(C)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();

    let network = &mut script.simulation.cluster.network;
    for channel in Vec::from_iter(network.iterate_channels()) {
        while matches!(channel, Channel::MetadataReply(_)) && network.pop_message(channel).is_some()
        {
        }
    }
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.continuity.terms = terms;
    script.reconnect_host(old_host, &[Process::Metadata]);
    script.host = old_host;
    script.submit_write(BLOCKS[1]);
    script.run_for(20 * SECOND);
    assert_eq!(script.get_record().membership.head, head);
}

/// Only D, which the restored record does not name, has a trace of the later generation.
/// It is down, so its witness counter cannot show the restore.
fn restore_beside_an_absent_replacement() -> Script {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.inject_fault(Fault::BackUpDisk(A));
    script.cut_power(&[B, C]);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, D]);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[D]);

    script.restart_from_backup(A);
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[B, C]);
    script
}

#[test]
fn write_on_an_absent_replacement_survives_a_restore_of_etcd_and_of_the_other_member() {
    let mut script = restore_beside_an_absent_replacement();
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}

#[test]
fn saved_acked_position_shows_a_restore_that_hides_the_only_node_with_its_generation() {
    let mut script = restore_beside_an_absent_replacement();
    script.simulation.witnesses.remove_node(D);
    script.simulation.cluster.enable_acked_position_publication();
    script.attach_writer();
    script.assert_awaited(&[]);

    script.inject_fault(Fault::WipeDisk(D));
    script.force_promote(A);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.get_record().membership.saved_acked_positions, []);
}

/// Both members of the newest head are wiped and given up. The partial copy on C has their last write
/// but no position, so the volume continues from D and quarantines C.
#[test]
fn partial_copy_of_a_lost_head_is_no_intact_replica() {
    let mut script = Script::start_with(1, 2, 4);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, C, D]);
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[D]);
    script.start_partial_copy();
    script.crash_writer();
    script.release_messages();
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::WipeDisk(node)));
    script.start_nodes(&[A, B, D]);

    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| record.membership.epoch += 2);
    [A, B, C].into_iter().for_each(|node| {
        script.update_record(|record| {
            _ = record.membership.removed_members.insert(get_node_name(node))
        });
    });
    script.attach_writer();
    script.wait_until_quarantined(&[C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// No member has restarted or has prepared the generation of D, but its source has recorded the copy.
#[test]
fn running_members_wait_for_an_absent_copy_target_after_an_etcd_restart() {
    let mut script = Script::start_with(1, 1, 4);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Prepare(_)))
    });
    script.assign_node(D);
    script.wait_until("the copy", |script| {
        let replica = script.simulation.cluster.get_replica(D, 0);
        replica.is_some_and(|it| it.summary.lineage.get_last().is_some())
    });
    script.cut_off_host(script.host, &[A, B, C].map(Process::Node));
    [A, B, C].into_iter().for_each(|node| script.break_connection(script.host, node));
    script.wait_until_in_sync(&[D]);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[D]);

    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}
