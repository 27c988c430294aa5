//! A new owner serves reads without a generation of its own, while an absent member has a later write.

use mirrorvol_core::{
    coordinator::IoReply,
    counter::Sequence,
    message::{OwnerReply, OwnerRequest, Reply},
    record::{Availability, ReplicaState},
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    oracle::{Operation, OperationKind},
    simulation::Fault,
};

use crate::{
    lost_final_position_scenarios::rebuild_record,
    protocol_scenarios::is_copy_report,
    script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation, get_owner_request},
    waiver_scenarios::waive_node,
};

/// Like `crash_with_late_write`, once the new owner has served that block from A.
fn start_with_late_write(min_write_replicas: usize) -> (Script, [Stamp; 2]) {
    let (mut script, stamps) = crash_with_late_write(min_write_replicas);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamps[0]));
    (script, stamps)
}

/// Only the stopped C has the former owner's last write, and the new owner reaches only A. Returns the
/// stamps of that block on A and on C.
fn crash_with_late_write(min_write_replicas: usize) -> (Script, [Stamp; 2]) {
    let mut script = Script::start_with(1, min_write_replicas, 3);
    let served_stamp = script.write_block(BLOCKS[0]);
    script.run_for(3 * SECOND);
    let limit = script.get_summary(A).sequence;
    script.hold_writes([(A, limit), (B, limit)]);
    let late_stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.inject_fault(Fault::ShutDownNode(C));
    script.cut_power(&[B]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), late_stamp);
    script.attach_writer();
    (script, [served_stamp, late_stamp])
}

#[test]
fn late_member_does_not_change_a_block_that_was_read() {
    for min_write_replicas in [2, 3] {
        for has_next_owner in [false, true] {
            let (mut script, [served_stamp, _]) = start_with_late_write(min_write_replicas);
            if has_next_owner {
                script.crash_writer();
                script.cut_power(&[A]);
                script.start_nodes(&[A, C]);
                script.attach_writer();
            }
            script.start_nodes(&[C]);
            script.run_for(SECOND);
            assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
            script.start_nodes(&[B]);
            script.assert_converged(&[(BLOCKS[0], served_stamp)]);
        }
    }
}

#[test]
fn only_a_promotion_replaces_a_block_that_was_read() {
    for is_lost in [false, true] {
        let (mut script, [served_stamp, late_stamp]) = start_with_late_write(2);
        script.crash_writer();
        script.cut_power(&[A]);
        script.inject_fault(Fault::WipeDisk(B));
        script.start_nodes(&[B, C]);
        script.replace_disk(B);
        script.attach_writer();
        script.assert_awaited(&[A]);
        if is_lost {
            script.inject_fault(Fault::WipeDisk(A));
            script.replace_disk(A);
        }
        script.start_nodes(&[A]);
        if is_lost {
            script.assert_awaited(&[]);
            script.release_writer();
            script.force_promote(C);
        }
        script.assert_converged(&[(BLOCKS[0], if is_lost { late_stamp } else { served_stamp })]);
    }
}

#[test]
fn running_owner_keeps_a_block_that_was_read_although_its_holder_is_waived() {
    let (mut script, [served_stamp, _]) = start_with_late_write(2);
    script.cut_power(&[A]);
    script.start_nodes(&[C]);
    [A, B].into_iter().for_each(|node| waive_node(&mut script, node));
    script.assert_awaited(&[A, B]);
    script.start_nodes(&[A, B]);
    script.assert_converged(&[(BLOCKS[0], served_stamp)]);
}

#[test]
fn running_owner_adopts_a_later_write_to_a_block_that_was_not_read() {
    let (mut script, [_, late_stamp]) = crash_with_late_write(2);
    assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
    let epoch = script.get_record().membership.epoch;
    script.cut_power(&[A]);
    script.start_nodes(&[B, C]);
    script.write_block(BLOCKS[2]);
    script.start_nodes(&[A]);
    script.assert_converged(&[(BLOCKS[0], late_stamp)]);
    assert_eq!(script.get_record().membership.epoch, epoch);
}

#[test]
fn member_below_the_position_that_was_read_takes_only_the_writes_up_to_it() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence(1)), (B, Sequence::ZERO)]);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[1]));
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.crash_writer();
    script.cut_power(&[A]);
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.wait_until_in_sync(&[B, C]);
    script.start_nodes(&[A]);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO), (BLOCKS[1], stamp)]);
}

#[test]
fn waived_member_with_a_later_write_is_quarantined_once_that_block_was_read() {
    for has_next_owner in [false, true] {
        let (mut script, [served_stamp, late_stamp]) = crash_with_late_write(3);
        script.run_for(SECOND);
        script.crash_writer();
        script.cut_power(&[A]);
        script.start_nodes(&[A, B]);
        script.attach_writer();
        script.assert_awaited(&[C]);
        waive_node(&mut script, C);
        assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
        if has_next_owner {
            script.crash_writer();
            script.attach_writer();
        }
        script.start_nodes(&[C]);
        script.run_for(SECOND);
        assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
        script.wait_until_quarantined(&[C]);
        assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), late_stamp);
        script.discard_quarantined(&[C]);
        script.assert_converged(&[(BLOCKS[0], served_stamp)]);
    }
}

#[test]
fn rebuild_keeps_the_position_that_was_read() {
    let (mut script, [served_stamp, _]) = start_with_late_write(2);
    script.crash_writer();
    script.cut_power(&[A]);
    script.start_nodes(&[A, B, C]);
    rebuild_record(&mut script, &[]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], served_stamp)]);
}

/// The new owner has enough followers, so it makes no position final, and holds the reply until its commit.
#[test]
fn read_that_waits_for_the_first_commit_includes_the_write_of_a_late_member() {
    for is_read_answered in [true, false] {
        let (mut script, [_, late_stamp]) = crash_with_late_write(2);
        script.start_nodes(&[B]);
        script.hold_messages(move |channel, message| {
            let is_reply = matches!(message, Message::Reply(Reply::Owner { body, .. })
                if matches!(body, OwnerReply::Read { .. }));
            let request = get_owner_request(channel, message, &[A]);
            (is_reply && !is_read_answered) || matches!(request, Some(OwnerRequest::Prepare(_)))
        });
        script.wait_until("the proposal", |script| script.get_summary(B).prepared.is_some());
        let read = Operation::from_block(OperationKind::Read, BLOCKS[0]);
        let read = script.submit_operation(script.host, read);
        script.run_for(SECOND / 10);
        script.start_nodes(&[C]);
        script
            .wait_until("the later position", |it| it.get_stored_stamp(B, BLOCKS[0]) == late_stamp);
        script.release_messages();
        let reply = expect_no_violation(script.simulation.wait_for_reply(read));
        assert!(matches!(reply, Some(Ok(IoReply::Data(_)))), "{reply:?}");
        script.assert_converged(&[(BLOCKS[0], late_stamp)]);
    }
}

#[test]
fn read_is_served_after_an_abandoned_proposal_has_replaced_an_unconfirmed_entry() {
    let (mut script, [served_stamp, _]) = crash_with_late_write(2);
    script.run_for(SECOND);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Prepare(_)))
    });
    script.submit_operation(script.host, Operation::from_block(OperationKind::Read, BLOCKS[1]));
    script.start_nodes(&[B]);
    script.wait_until("B to follow", |script| {
        script.get_replica(B).fence == script.get_replica(A).fence
    });
    script.run_for(SECOND / 100);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B]), Some(OwnerRequest::Prepare(_)))
    });
    script.wait_until("the proposal", |script| {
        script.get_summary(A).prepared.as_ref().is_some_and(|entry| entry.members.len() == 2)
    });
    script.run_for(SECOND / 100);
    script.cut_power(&[B]);
    script.release_messages();
    assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp), "the read waits for ever");
}

/// B and C have prepared a generation after the late write, which their owner could not commit. The
/// next owner reaches only A, whose stamp is returned.
fn crash_with_abandoned_entry(is_of_takeover: bool) -> (Script, Stamp) {
    let mut script = Script::start(1);
    let served_stamp = script.write_block(BLOCKS[0]);
    script.run_for(3 * SECOND);
    script.cut_off_host(script.host, &[Process::Node(A)]);
    script.hold_messages(|channel, message| match (channel, message) {
        (Channel::MetadataRequest(_), Message::SwapRecord { record, .. }) => {
            record.membership.head.as_ref().is_some_and(|head| head.members.len() == 2)
        }
        _ => false,
    });
    script.submit_write(BLOCKS[0]);
    if is_of_takeover {
        script.run_for(SECOND / 200);
        script.crash_writer();
        script.cut_off_host(script.host + 1, &[Process::Node(A)]);
        script.attach_writer();
    }
    script.run_for(SECOND);
    let entry = script.get_summary(B).prepared.clone().expect("B has prepared an entry");
    assert_eq!(entry.epoch, script.get_record().membership.epoch);
    script.crash_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    (script, served_stamp)
}

/// Like `crash_with_abandoned_entry`, after a read from A, and a restart of etcd and of every node.
fn start_with_abandoned_entry(is_of_takeover: bool) -> (Script, Stamp) {
    let (mut script, served_stamp) = crash_with_abandoned_entry(is_of_takeover);
    assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
    script.crash_writer();
    script.release_messages();
    script.cut_power(&[A]);
    script.simulation.cluster.restart_metadata();
    (script, served_stamp)
}

#[test]
fn abandoned_entry_does_not_replace_a_block_that_was_read_after_an_etcd_restart() {
    for is_of_takeover in [false, true] {
        let (mut script, served_stamp) = start_with_abandoned_entry(is_of_takeover);
        script.start_nodes(&[A, B, C]);
        script.attach_writer();
        script.assert_converged(&[(BLOCKS[0], served_stamp)]);
    }
}

#[test]
fn abandoned_entry_does_not_replace_a_block_that_was_read_from_a_waived_member() {
    for is_of_takeover in [false, true] {
        let (mut script, served_stamp) = start_with_abandoned_entry(is_of_takeover);
        script.start_nodes(&[B, C]);
        script.attach_writer();
        script.assert_awaited(&[A]);
        waive_node(&mut script, A);
        script.assert_awaited(&[A]);
        script.start_nodes(&[A]);
        script.assert_converged(&[(BLOCKS[0], served_stamp)]);
    }
}

#[test]
fn abandoned_entry_needs_no_promotion_after_a_read_that_no_member_has_served() {
    let (mut script, _) = crash_with_abandoned_entry(true);
    script.run_for(SECOND);
    script.cut_power(&[A]);
    assert_eq!(script.read_block(BLOCKS[0]), None);
    script.crash_writer();
    script.release_messages();
    script.simulation.cluster.restart_metadata();
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_converged(&[]);
}

#[test]
fn abandoned_entry_needs_no_promotion_after_the_confirmation_of_the_owner_that_served() {
    let (mut script, served_stamp) = crash_with_abandoned_entry(true);
    assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
    script.hold_messages(|_, message| is_copy_report(message));
    script.simulation.cluster.restart_metadata();
    script.start_nodes(&[B, C]);
    script.wait_until("the confirmation", |script| {
        script.simulation.cluster.continuity.covers_record(script.get_record())
    });
    script.abandon_writer();
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], served_stamp)]);
}

/// Without the entry of A, the takeover looks like an owner that has raised its final position.
#[test]
fn abandoned_entry_of_a_takeover_needs_a_promotion_if_the_member_that_served_is_lost() {
    let (mut script, _) = start_with_abandoned_entry(true);
    script.start_nodes(&[B, C]);
    script.remove_node(A);
    script.attach_writer();
    script.assert_awaited(&[]);
    script.release_writer();
    script.force_promote(B);
    script.wait_until_in_sync(&[B, C]);
}

#[test]
fn member_that_lacks_an_inherited_write_is_not_in_sync() {
    let mut script = Script::start_with(1, 3, 3);
    script.hold_writes([(A, Sequence::ZERO)]);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_off_host(script.host + 1, &[Process::Node(A)]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    script.cut_power(&[C]);
    script.hold_writes([(A, Sequence::ZERO)]);
    script.reconnect_host(script.host, &[Process::Node(A)]);
    script.wait_until("the report of A", |script| {
        let report = &script.get_record().status.report;
        report.availability == Availability::ReadOnly
            && !script.list_nodes(ReplicaState::Offline).contains(&A)
    });
    assert_eq!(script.list_nodes(ReplicaState::InSync), [B]);
    script.release_messages();
    script.wait_until("A to be in sync", |it| it.list_nodes(ReplicaState::InSync).contains(&A));
}

/// The stopped B and C have a write to a block that the new owner has served from A.
fn start_with_two_later_members() -> Script {
    let mut script = Script::start_with(1, 3, 3);
    script.hold_writes([(A, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script
}

#[test]
fn members_with_later_writes_are_resynced_one_at_a_time() {
    let mut script = start_with_two_later_members();
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[B, C]);
    script.run_for(SECOND);
    assert_eq!(script.get_count("resync: started"), 1);
    let target = if script.get_summary(B).resync_epoch.is_some() { B } else { C };
    script.cut_power(&[target]);
    script.run_for(SECOND);
    assert_eq!(script.get_count("resync: started"), 1);
    script.start_nodes(&[target]);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// The replicas have not learned that the write was acknowledged.
#[test]
fn read_only_volume_serves_a_block_that_was_acknowledged_just_before_a_crash() {
    let mut script = Script::start_with(1, 3, 3);
    let earlier_stamp = script.write_block(BLOCKS[1]);
    script.run_for(10 * SECOND);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[1]), Some(earlier_stamp));
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the acknowledged block is unreadable");
}

#[test]
fn inherited_write_that_was_read_outlasts_a_takeover_or_a_rebuild() {
    for is_rebuilt in [false, true] {
        let mut script = Script::start_with(1, 3, 3);
        script.hold_writes([(A, Sequence::ZERO)]);
        let stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
        script.run_for(SECOND / 100);
        script.abandon_writer();
        script.cut_off_host(script.host + 1, &[Process::Node(A)]);
        script.attach_writer();
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
        script.crash_writer();
        if is_rebuilt {
            rebuild_record(&mut script, &[]);
        } else {
            script.cut_power(&[B, C]);
            script.attach_writer();
            script.assert_awaited(&[B, C]);
            script.start_nodes(&[B, C]);
        }
        script.attach_writer();
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
}

#[test]
fn sole_reachable_member_serves_the_last_block_once_the_former_gateway_has_answered() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    let owner = script.simulation.cluster.get_coordinator(script.host).unwrap();
    let acked_position = owner.get_acked_position().unwrap();
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
    script.update_record(|record| assert!(record.add_saved_acked_position(acked_position)));
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// Known issue: A cannot tell this run from one in which only it has the write. See
/// `journal/final-position.md`.
#[test]
#[should_panic(expected = "the acknowledged block is unreadable")]
fn sole_reachable_member_serves_a_block_that_was_acknowledged_just_before_a_crash() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the acknowledged block is unreadable");
}

#[test]
fn stalled_resync_delays_no_other_member_for_long() {
    let mut script = start_with_two_later_members();
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[B]);
    script.wait_until("the resync", |script| script.get_count("resync: started") == 1);
    script.inject_fault(Fault::SetPaused(Process::Node(B), true));
    script.start_nodes(&[C]);
    script.run_for(10 * SECOND);
    assert!(script.get_summary(C).resync_epoch.is_some());
}

/// The fork of C is recorded, so its write is only saved.
#[test]
fn saved_writes_are_discarded_only_after_the_record_reports_them() {
    let (mut script, [served_stamp, late_stamp]) = start_with_late_write(2);
    script.crash_writer();
    script.cut_power(&[A]);
    script.start_nodes(&[A]);
    script.attach_writer();
    let first_host = script.host;
    script.hold_messages(move |channel, message| match (channel, message) {
        (Channel::MetadataRequest(call), Message::SwapRecord { record, .. }) => {
            call.host == first_host && !record.status.discarded_writes.is_empty()
        }
        _ => false,
    });
    script.start_nodes(&[C]);
    script.run_for(3 * SECOND);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), late_stamp);

    script.crash_writer();
    script.start_nodes(&[B]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], served_stamp)]);
    assert_eq!(script.get_record().status.discarded_writes.get_files().len(), 1);
}

/// The client disconnects while A and B have no power, and C was down before.
fn release_during_power_loss(is_write_stored: bool) {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_messages(move |channel, _| match channel {
        Channel::Replies(_) => true,
        Channel::Requests(_) => !is_write_stored,
        _ => false,
    });
    script.submit_write(BLOCKS[1]);
    script.run_for(SECOND / 100);
    script.cut_power(&[A, B]);
    script.release_writer();
    script.release_messages();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the volume waits for C");
}

#[test]
fn restarted_members_with_the_last_write_of_a_release_need_no_other_node() {
    release_during_power_loss(true);
}

#[test]
fn restarted_members_without_the_last_write_of_a_release_need_no_other_node() {
    release_during_power_loss(false);
}

/// Only B has the unanswered write, and the backup of A lacks the acknowledged one.
#[test]
fn member_proves_a_release_with_an_unanswered_write_alone_unless_it_was_rolled_back() {
    for is_rolled_back in [false, true] {
        let mut script = Script::start(1);
        script.inject_fault(Fault::BackUpDisk(A));
        let stamp = script.write_block(BLOCKS[0]);
        let sequence = script.get_summary(A).sequence;
        script.hold_writes([(A, sequence), (C, sequence)]);
        script.submit_write(BLOCKS[1]);
        script.run_for(SECOND / 100);
        script.cut_power(&[A, B, C]);
        script.release_writer();
        script.abandon_writer();
        if is_rolled_back {
            script.inject_fault(Fault::RestoreDisk(A));
        }
        script.start_nodes(&[A]);
        script.attach_writer();
        if is_rolled_back {
            script.assert_unavailable();
        } else {
            assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
        }
        script.start_nodes(&[B, C]);
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
}
