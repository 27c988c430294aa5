//! Interleavings that need one particular rule of the protocol. Random runs reach some only rarely.

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    id::VolumeId,
    message::{OwnerReply, Reply},
    record::ReplicaState,
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    simulation::Fault,
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation};

pub fn is_copy_report(message: &Message) -> bool {
    matches!(message, Message::Reply(Reply::Owner { body: OwnerReply::ResyncCopied, .. }))
}

/// C has copied `BLOCKS[1]`, whose stamp is returned, and A's backup lacks it. There is no owner.
fn start_with_unfinished_resync() -> (Script, Stamp) {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BackUpDisk(A));
    script.cut_power(&[C]);
    let copied = script.write_block(BLOCKS[1]);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    script.crash_writer();
    script.release_messages();
    (script, copied)
}

/// Stops the writer and all nodes, and starts C alone from its backup.
fn start_alone_from_backup(script: &mut Script) {
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.restart_from_backup(C);
    script.attach_writer();
}

#[test]
fn former_owner_serves_no_read_from_a_replica_on_its_side() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    let former_host = script.host;
    script.cut_off_host(former_host, &[Process::Metadata, Process::Node(B), Process::Node(C)]);
    script.cut_off_host(former_host + 1, &[Process::Node(A)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    assert_eq!(script.read_block_on(former_host, BLOCKS[0]), None);
}

#[test]
fn former_owner_with_an_unsettled_commit_needs_both_member_sets() {
    let mut script = Script::start_with(1, 2, 4);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    let former_host = script.host;
    script.start_nodes(&[C]);
    script.wait_until("the commit that adds C", |script| script.count_members() == 3);
    script.cut_off_host(former_host, &[Process::Metadata, Process::Node(C)]);

    script.assign_node(D);
    script.cut_off_host(former_host + 1, &[Process::Node(A), Process::Node(B)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    assert_eq!(script.read_block_on(former_host, BLOCKS[0]), None);
}

#[test]
fn node_that_lost_its_fence_confirms_no_read() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    let former_host = script.host;
    script.cut_off_host(former_host, &[Process::Metadata, Process::Node(C)]);
    script.hold_messages(move |channel, _| {
        channel.get_ends() == (Process::Node(A), Process::Host(former_host))
    });
    script.cut_off_host(former_host + 1, &[Process::Node(B)]);
    script.start_nodes(&[C]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);

    script.crash_writer();
    // The notice that A is fenced is lost with its connection.
    script.break_connection(former_host, A);
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A]);
    // This stalls A's resync, and not its replies to the former owner.
    script.hold_messages(|channel, _| channel.get_ends() == (Process::Node(A), Process::Node(B)));
    script.run_for(SECOND);
    assert_eq!(
        script.get_replica(A).fence.epoch,
        Epoch(1),
        "the former owner has opened the empty node"
    );
    assert_eq!(script.read_block_on(former_host, BLOCKS[0]), None);
}

#[test]
fn rolled_back_member_needs_a_witness() {
    let mut script = Script::start(1);
    // The clean release of the previous generation must not count as a witness.
    script.release_writer();
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::BackUpDisk(C));
    let newer = script.write_block(BLOCKS[0]);
    start_alone_from_backup(&mut script);
    script.assert_unavailable();
    assert_eq!(script.list_nodes(ReplicaState::Unproven), [C]);

    script.start_nodes(&[A]);
    script.assert_awaited(&[B]);
    script.start_nodes(&[B]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(newer));
}

#[test]
fn clean_release_proves_only_a_member_at_its_position() {
    for is_backup_current in [false, true] {
        let mut script = Script::start(1);
        script.inject_fault(Fault::BackUpDisk(C));
        let stamp = script.write_block(BLOCKS[0]);
        script.release_writer();
        if is_backup_current {
            script.inject_fault(Fault::BackUpDisk(C));
        }
        start_alone_from_backup(&mut script);
        assert_eq!(script.read_block(BLOCKS[0]), is_backup_current.then_some(stamp));
    }
}

/// C holds a block from a resync that it never finished, so its position does not give its content.
#[test]
fn bitmaps_are_not_trusted_across_a_forced_generation() {
    let (mut script, copied) = start_with_unfinished_resync();
    script.force_promote(C);
    script.wait_until("C's bitmap to be cleared", |script| script.are_bitmaps_clear(&[C]));

    script.restart_from_backup(A);
    script.discard_quarantined(&[A, B]);
    script.assert_converged(&[(BLOCKS[1], copied)]);
    assert_eq!(script.get_stored_stamp(A, BLOCKS[1]), copied);
}

#[test]
fn partly_resynced_replica_is_quarantined_by_a_later_promotion() {
    let (mut script, copied) = start_with_unfinished_resync();
    script.restart_from_backup(A);

    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[1]), copied);
}

/// C does not know that the write from its stream was acknowledged.
#[test]
fn resync_target_with_a_later_write_is_quarantined_by_a_promotion() {
    let mut script = Script::start(1);
    script.start_partial_copy();
    script.inject_fault(Fault::BackUpDisk(A));
    let stamp = script.write_block(BLOCKS[1]);
    script.crash_writer();
    script.restart_from_backup(A);
    script.release_messages();

    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[1]), stamp);
}

/// B and C do not know that their last write was acknowledged.
#[test]
fn last_acknowledged_write_past_a_forced_fork_is_quarantined() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BackUpDisk(A));
    let stamp = script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.restart_from_backup(A);
    assert_eq!(script.get_summary(B).acked_sequence, Sequence::ZERO);

    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    assert_eq!(script.get_stored_stamp(B, BLOCKS[0]), stamp);
}

/// The write is unacknowledged when the resync begins, and its source has not received it.
#[test]
fn resync_covers_a_write_that_its_source_receives_late() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    let id = script.submit_write(BLOCKS[1]);
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[1], Stamp::from_request(id))]);
}

#[test]
fn old_copies_of_an_image_and_its_table_are_detected() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.inject_fault(Fault::BackUpDisk(C));
    let newer = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    // The old blocks match the old checksums, so only the files' stamps show their age.
    let files = vec![FileId::Image(VolumeId(0)), FileId::Table(VolumeId(0))];
    script.inject_fault(Fault::RestoreFiles(C, files));
    script.start_nodes(&[C]);
    assert!(script.get_summary(C).is_damaged);
    script.assert_converged(&[(BLOCKS[0], newer)]);
}

#[test]
fn promotion_is_refused_if_the_replica_is_marked_damaged_in_its_epoch() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.inject_fault(Fault::BackUpDisk(C));
    let newer = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.release_writer();
    let (head_id, epoch) =
        (script.get_record().get_head_id(), script.get_record().membership.epoch.get_next());
    script.hold_messages(|channel, _| matches!(channel, Channel::Replies(_)));
    script.host += 1;
    expect_no_violation(script.simulation.start_owner(script.host, Some(C)));
    script.run_for(SECOND / 100);
    let files = vec![FileId::Image(VolumeId(0)), FileId::Table(VolumeId(0))];
    script.inject_fault(Fault::RestoreFiles(C, files));
    script.start_nodes(&[C]);
    assert_eq!(script.get_summary(C).resync_epoch, Some(epoch));
    script.hold_messages(|channel, _| matches!(channel, Channel::Replies(it) if it.node != C));
    script.wait_until("the release", |script| script.get_record().membership.owner.is_none());
    script.release_messages();
    assert_eq!(script.get_record().get_head_id(), head_id);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], newer)]);
}

/// The two would be each other's witness.
#[test]
fn published_acked_position_exposes_two_rolled_back_members() {
    let mut script = Script::start(1);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.write_block(BLOCKS[0]);
    script.wait_until("the acked position", |script| {
        script.get_record().membership.acked_position.position.sequence == Sequence(1)
    });
    let stamp = script.write_block(BLOCKS[0]);
    script.write_block(BLOCKS[1]);
    script.crash_writer();
    script.cut_power(&[C]);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.attach_writer();
    script.assert_unavailable();
    // An owner that had adopted the acked position as its position could not continue from C.
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn acked_position_excludes_a_write_that_no_member_received() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO), (C, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.release_writer();
    script.abandon_writer();
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}
