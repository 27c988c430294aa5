//! Promotions beside the owners and copies of a history that a restore has erased.

use mirrorvol_core::{
    message::{OwnerRequest, Request},
    record::{ReplicaState, StoredRecord},
};
use mirrorvol_policy::assessment::is_marked_outdated;
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    naming::{HostIndex, NodeIndex},
    oracle::OwnerKnowledge,
    simulation::Fault,
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation, get_owner_request};

/// Holds the watch events of `erased_host` and, unless `is_activated`, each activation on `node`.
fn hold_promotion(
    script: &mut Script,
    erased_host: HostIndex,
    node: NodeIndex,
    is_activated: bool,
) {
    script.hold_messages(move |channel, message| {
        let request = get_owner_request(channel, message, &[node]);
        channel == Channel::Watch(erased_host)
            || (!is_activated && matches!(request, Some(OwnerRequest::Activate(_))))
    });
}

/// Erases the running owner, which reaches neither the metadata store nor C, and promotes C in a
/// lower epoch. That owner then opens C, and must change nothing but its fence.
fn assert_promotion_is_unchanged(mut script: Script, backup: StoredRecord, is_activated: bool) {
    let erased_host = script.host;
    let erased_epoch = script.get_record().membership.epoch;
    script.cut_off_host(erased_host, &[Process::Metadata, Process::Node(C)]);
    script.cut_off_host(erased_host + 1, &[Process::Node(A), Process::Node(B)]);
    hold_promotion(&mut script, erased_host, C, is_activated);
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.run_for(SECOND / 10);
    script.crash_writer();
    let expected = script.get_summary(C).clone();
    assert_eq!(expected.prepared.is_none(), is_activated);

    script.reconnect_host(erased_host, &[Process::Node(C)]);
    script.run_for(10 * SECOND);
    assert_eq!(script.get_replica(C).fence.epoch, erased_epoch);
    assert_eq!(*script.get_summary(C), expected);
}

/// Returns a backup, and the second owner after it, which serves A and B. C is behind and down.
fn start_with_outdated_replica() -> (Script, StoredRecord) {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    let backup = script.simulation.cluster.read_record(0);
    for _ in 0..2 {
        script.attach_writer();
        script.wait_until_in_sync(&[A, B]);
    }
    (script, backup)
}

#[test]
fn erased_owner_without_metadata_does_not_quarantine_a_promoted_replica() {
    let (script, backup) = start_with_outdated_replica();
    assert_promotion_is_unchanged(script, backup, true);
}

#[test]
fn erased_owner_without_metadata_does_not_resync_a_promoted_replica() {
    let (script, backup) = start_with_outdated_replica();
    assert_promotion_is_unchanged(script, backup, false);
}

/// The erased owner has committed no generation, so C is still a member of its head.
#[test]
fn erased_owner_without_metadata_does_not_replace_the_promotion_of_a_member() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[B, C]);
    for _ in 0..2 {
        script.attach_writer();
        script.run_for(SECOND);
    }
    assert_promotion_is_unchanged(script, backup, false);
}

/// The erased owner has the higher epoch, and acknowledges a write that the promoted C lacks.
#[test]
fn promotion_in_a_lower_epoch_gives_up_the_later_writes_of_an_erased_owner() {
    let (mut script, backup) = start_with_outdated_replica();
    let erased_host = script.host;
    script.cut_off_host(erased_host, &[Process::Metadata, Process::Node(C)]);
    script.cut_off_host(erased_host + 1, &[Process::Node(A), Process::Node(B)]);
    hold_promotion(&mut script, erased_host, C, true);
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    script.force_promote(C);
    let promoted_host = std::mem::replace(&mut script.host, erased_host);
    let stamp = script.write_block(BLOCKS[1]);
    assert_eq!(script.get_stored_stamp(A, BLOCKS[1]), stamp);
    assert_eq!(script.read_block_on(promoted_host, BLOCKS[1]), Some(Stamp::ZERO));
}

/// C's unfinished copy knows of writes that the promoted B lacks, and both have the same epoch.
#[test]
fn copy_with_the_epoch_of_a_promotion_needs_no_second_promotion() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.inject_fault(Fault::BackUpDisk(B));
    script.inject_fault(Fault::WipeDisk(C));
    script.hold_messages(|_, message| matches!(message, Message::Request(Request::Peer { .. })));
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND / 10);
    let resync_epoch = script.get_summary(C).resync_epoch;
    script.crash_writer();
    script.cut_power(&[A, C]);
    script.restart_from_backup(B);
    script.release_messages();

    script.simulation.cluster.restore_record(0, backup);
    script.force_promote(B);
    assert_eq!(Some(script.get_record().membership.last_forced_epoch), resync_epoch);
    script.run_for(SECOND);
    script.release_writer();
    script.start_nodes(&[C]);
    script.attach_writer();
    script.wait_until_quarantined(&[C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// The erased owner has the higher epoch, and restarts its resync of C after the promotion of A.
#[test]
fn erased_owner_may_resync_within_its_own_history() {
    let mut script = Script::start_with(1, 1, 3);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A]);
    for _ in 0..2 {
        script.attach_writer();
        script.wait_until_in_sync(&[B, C]);
    }
    let stamp = script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    let erased_host = script.host;
    script.cut_off_host(erased_host, &[Process::Metadata, Process::Node(A)]);
    script.cut_off_host(erased_host + 1, &[Process::Node(B), Process::Node(C)]);
    hold_promotion(&mut script, erased_host, A, true);
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A]);
    script.force_promote(A);

    script.start_nodes(&[C]);
    script.wait_until("the resync of C", |script| script.get_summary(C).resync_epoch.is_some());
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}

/// Promotes the outdated C, restores the earlier record, and returns the write that C lacks.
fn restore_after_promotion(is_activated: bool) -> (Script, Stamp) {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    hold_promotion(&mut script, 0, C, is_activated);
    script.force_promote(C);
    script.run_for(SECOND / 10);
    script.abandon_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A, B]);
    // The first owner would repeat the epoch of C's fence.
    script.update_record(|record| record.membership.epoch += 1);
    script.attach_writer();
    (script, stamp)
}

#[test]
fn restore_reverts_only_a_promotion_that_was_never_activated() {
    let (mut script, stamp) = restore_after_promotion(false);
    script.assert_converged(&[(BLOCKS[0], stamp)]);

    let (mut script, _) = restore_after_promotion(true);
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert!(is_marked_outdated(script.get_record()));
}

#[test]
fn inactive_promotion_excuses_only_the_head_that_it_replaced() {
    let (script, _) = restore_after_promotion(false);
    let heads = script.get_summary(A).lineage.iter().map(|generation| generation.id);
    let oracle = script.simulation.cluster.get_oracle(0);
    let actual = heads.map(|head| oracle.may_revert_head(head, &OwnerKnowledge::default()));
    assert_eq!(Vec::from_iter(actual), [false, true]);
}

/// A replica that is reported as quarantined gets no further takeover from the controller.
#[test]
fn release_before_the_verification_reports_no_quarantine() {
    let mut script = Script::start(1);
    script.cut_power(&[B, C]);
    script.start_nodes(&[B]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[B, C]);
    script.run_for(SECOND);

    let epoch = script.get_record().membership.epoch;
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.start_nodes(&[A]);
    script.wait_until("the fence of A", |script| script.get_replica(A).fence.epoch == epoch);
    script.run_for(SECOND / 10);
    expect_no_violation(script.simulation.release_owner(script.host));
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.wait_until("the release", |script| script.get_record().membership.owner.is_none());
    assert!(!script.get_summary(A).is_quarantined);
    assert_eq!(script.list_nodes(ReplicaState::Behind), [A]);

    script.attach_writer();
    script.wait_until_quarantined(&[A]);
    assert_eq!(script.get_record().membership.quarantined.len(), 1);
}
