//! What a forced promotion gives up, and what it does not.

use mirrorvol_core::{
    counter::Sequence,
    id::VolumeId,
    message::{OwnerRequest, Request},
    rebuild::RebuildRefusal,
    replica::ReplicaRecord,
    store::{Store, StoreHealth},
};
use mirrorvol_sim::{
    cluster::Message,
    content::Stamp,
    naming::get_node_name,
    simulation::{Fault, NodeDelay, switch_quorum},
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation, get_owner_request};

/// Returns a script in which the partly resynced C is promoted, and has only prepared that generation.
fn start_with_inactive_promotion() -> Script {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[1]);
    script.inject_fault(Fault::ShutDownNode(C));
    script.write_block(BLOCKS[0]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Activate(_)))
            || matches!(message, Message::Request(Request::Peer { .. }))
    });
    script.start_nodes(&[C]);
    script.wait_until("the resync of C", |script| script.get_summary(C).resync_epoch.is_some());
    script.run_for(SECOND / 10);
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.force_promote(C);
    script.run_for(SECOND / 10);
    script.abandon_writer();
    assert!(script.get_summary(C).prepared.is_some());
    script
}

#[test]
fn activation_of_a_promotion_keeps_the_damage_that_followed_its_prepare() {
    let mut script = start_with_inactive_promotion();
    script.inject_fault(Fault::RemoveFile(C, FileId::Table(VolumeId(0))));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_unavailable();
    assert!(script.get_summary(C).is_damaged);

    script.force_promote(C);
    script.wait_until_in_sync(&[C]);
}

#[test]
fn crash_after_a_promotion_does_not_bring_the_damage_mark_back() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.inject_fault(Fault::ShutDownNode(C));
    script.cut_power(&[A, B]);
    script.inject_fault(Fault::RemoveFile(C, FileId::Table(VolumeId(0))));
    // The two checkpoints then take longer than the promotion's own commits.
    let delay = NodeDelay::from_disk(SECOND / 100);
    script.inject_fault(Fault::SetNodeDelay(C, delay));
    // A simulated start would finish them, unless the disk is full.
    script.inject_fault(Fault::SetDiskFull(C, true));
    script.start_nodes(&[C]);
    script.inject_fault(Fault::SetDiskFull(C, false));
    script.wait_until("the first checkpoint", |script| {
        *script.simulation.cluster.get_node(C).unwrap().get_store().get_health()
            == StoreHealth::Ready
    });
    assert!(script.get_summary(C).is_damaged);
    script.force_promote(C);
    script.wait_until("the durable activation", |script| {
        let head = script.get_record().membership.head.as_ref().unwrap();
        script.get_summary(C).lineage.contains(head) && script.is_log_durable(C)
    });
    script.abandon_writer();
    script.cut_power(&[C]);
    script.start_nodes(&[C]);
    assert!(!script.get_summary(C).is_damaged, "the promoted replica is damaged again");
}

/// The promotion may never be committed. Its epoch would then attribute the unfinished copy to another
/// owner, and the replica would be quarantined.
#[test]
fn damage_under_a_prepared_promotion_keeps_the_epoch_of_the_unfinished_copy() {
    let mut script = start_with_inactive_promotion();
    let expected = script.get_summary(C).resync_epoch;
    script.inject_fault(Fault::RemoveFile(C, FileId::Table(VolumeId(0))));
    script.start_nodes(&[C]);
    assert!(script.get_summary(C).is_damaged);
    assert_eq!(script.get_summary(C).resync_epoch, expected);
}

/// An earlier release has accepted writes after that activation, which its log must still replay.
#[test]
fn activation_of_a_promotion_clears_the_damage_record_of_disk_format_3() {
    let mut replica = start_with_inactive_promotion().get_replica(C).clone();
    replica.apply_record(&ReplicaRecord::MarkDamaged);
    replica.apply_record(&ReplicaRecord::Activate);
    assert!(replica.summary.is_intact());
}

/// A restore erases the promotion of A, whose gateway has saved an acked position. B is then
/// promoted in the same epoch.
#[test]
fn acked_position_of_an_erased_promotion_does_not_apply_to_another_with_its_epoch() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[B, C]);
    script.force_promote(A);
    let erased_epoch = script.get_record().membership.last_forced_epoch;
    script.wait_until_in_sync(&[A]);
    script.attach_writer();
    (0..3).for_each(|_| _ = script.write_block(BLOCKS[0]));
    script.crash_writer();
    script.cut_power(&[A]);

    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[B]);
    script.force_promote(B);
    assert_eq!(script.get_record().membership.last_forced_epoch, erased_epoch);
    let stamp = script.write_block(BLOCKS[0]);
    expect_no_violation(script.simulation.publish_saved_acked_positions(0));
    assert!(
        script
            .get_record()
            .membership
            .saved_acked_positions
            .iter()
            .any(|it| it.sequence == Sequence(4))
    );
    script.run_for(SECOND);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// Of the two members with a write, B is wiped and A is rolled back. Only the record's acked
/// position shows that write.
#[test]
fn acked_position_outlasts_a_rebuild_with_a_lost_node_until_a_promotion() {
    let mut script = Script::start(1);
    script.update_record(switch_quorum);
    script.wait_until("the majority", |script| script.get_record().has_majority_head());
    script.run_for(SECOND / 10);
    script.inject_fault(Fault::BackUpDisk(A));
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    // Stands for the owner's periodic update, which precedes the ejection of C.
    script.update_record(|record| {
        record.membership.acked_position.position.generation = record.get_head_id();
        record.membership.acked_position.position.sequence = Sequence(1);
    });
    script.restart_from_backup(A);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);

    let rebuilt = script.simulation.cluster.derive_record(&[B]).unwrap();
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
    script.force_promote(A);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// The operator promotes the outdated C, and then returns to A. A rollback of A and a restore of etcd
/// erase that choice, so only the quarantine of B shows that the promotion of C may not be the last.
#[test]
fn rebuild_selects_no_promotion_beside_the_history_that_it_replaced() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND / 10);
    script.hold_writes([(C, Sequence(1))]);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.force_promote(C);
    script.wait_until_quarantined(&[A, B]);
    script.release_writer();
    script.run_for(SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.inject_fault(Fault::BackUpDisk(A));
    script.cut_power(&[B, C]);
    script.force_promote(A);
    script.wait_until_in_sync(&[A]);
    script.abandon_writer();
    script.restart_from_backup(A);
    script.start_nodes(&[B, C]);
    script.simulation.cluster.restore_record(0, backup);

    let result = script.simulation.cluster.derive_record(&[]);
    assert!(result.is_err(), "the rebuild has selected {:?}", result.unwrap().membership.head);
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[], C).unwrap();
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
    script.force_promote(B);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// etcd loses the promotion of B, which has acknowledged a write and is rolled back. That write has no
/// copy left. The earlier one is still on the quarantined C, so the rebuild must not serve A by itself.
#[test]
fn rebuild_refuses_the_first_promotion_after_the_loss_of_a_second() {
    let mut script = Script::start_with(1, 1, 3);
    script.inject_fault(Fault::BackUpDisk(B));
    script.cut_power(&[A]);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.start_nodes(&[A]);
    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A]);
    script.force_promote(B);
    script.write_block(BLOCKS[1]);
    script.crash_writer();
    script.restart_from_backup(B);
    script.start_nodes(&[A]);
    script.simulation.cluster.restore_record(0, backup);

    for lost_nodes in [&[][..], &[B], &[B, C]] {
        let result = script.simulation.cluster.derive_record(lost_nodes);
        assert!(matches!(result, Err(RebuildRefusal::DivergentBranches(_))), "{result:?}");
    }
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[], A).unwrap();
    assert!(rebuilt.membership.quarantined.iter().any(|it| it.node == get_node_name(C)));
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
    script.force_promote(C);
    script.wait_until("the quarantine of A", |script| script.get_summary(A).is_quarantined);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}
