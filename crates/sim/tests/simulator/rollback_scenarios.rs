//! Members lose their last writes in a crash of the whole cluster, and one surviving copy has them.

use std::{cell::RefCell, collections::HashMap, rc::Rc, time::Duration};

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    lineage::{GenerationId, WriteQuorum},
    message::{OwnerReply, OwnerRequest, Reply},
    record::{Availability, ReplicaState},
    store::Store,
};
use mirrorvol_sim::{
    cluster::Process,
    cluster::{Channel, Message},
    content::Stamp,
    naming::{HostIndex, NodeIndex, get_host_name, get_node_name},
    simulation::Fault,
};
use mirrorvol_storage::FileId;

use crate::{
    protocol_scenarios::is_copy_report,
    script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request},
    waiver_scenarios::waive_node,
};

/// Long enough for every message in transit, and too short for the announcement of the last write.
const DELIVERY_TIME: Duration = Duration::from_millis(30);
const SAVED_WRITES_STATE: &str = "resync: discarded writes saved";

/// Stops everything `idle_time` after a write, which `nodes` then lose. Returns its stamp.
fn start_with_rollback(nodes: &[NodeIndex], idle_time: Duration) -> (Script, Stamp) {
    let mut script = Script::start(1);
    nodes.iter().for_each(|&node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(idle_time);
    script.crash_writer();
    script.cut_power(&[A, B, C]);
    nodes.iter().for_each(|&node| script.restart_from_backup(node));
    (script, stamp)
}

fn start_with_empty_and_damaged_members(idle_time: Duration) -> (Script, Stamp) {
    let (mut script, stamp) = start_with_rollback(&[A], idle_time);
    script.inject_fault(Fault::WipeDisk(B));
    script.inject_fault(Fault::RemoveFile(C, FileId::Watermark));
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.assert_awaited(&[]);
    script.replace_disk(B);
    (script, stamp)
}

#[test]
fn restarted_members_wait_for_the_absent_one() {
    let (mut script, stamp) = start_with_rollback(&[A, B], Duration::ZERO);
    script.attach_writer();
    script.run_for(3 * SECOND);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn retained_writes_of_a_damaged_member_are_replayed() {
    let (mut script, stamp) = start_with_rollback(&[A, B], Duration::ZERO);
    script.inject_fault(Fault::RemoveFile(C, FileId::Watermark));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn retained_writes_of_a_damaged_member_survive_beside_a_sole_rolled_back_one() {
    let (mut script, stamp) = start_with_empty_and_damaged_members(Duration::ZERO);
    script.assert_awaited(&[]);
    script.force_promote(C);
    script.discard_quarantined(&[A]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn acknowledgement_on_a_damaged_member_stops_the_proof() {
    let (mut script, stamp) = start_with_empty_and_damaged_members(DELIVERY_TIME);
    script.assert_unavailable();
    assert_eq!(script.list_nodes(ReplicaState::Unproven), [A, C]);
    script.force_promote(C);
    script.discard_quarantined(&[A]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn acknowledgement_outlives_the_member_and_the_owner_that_saw_it() {
    let (mut script, _) = start_with_empty_and_damaged_members(DELIVERY_TIME);
    script.run_for(SECOND);
    script.crash_writer();
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.replace_disk(C);
    script.attach_writer();
    script.assert_unavailable();
}

/// Only C holds the write when it returns damaged, and then everything crashes.
#[test]
fn resync_of_a_damaged_member_waits_until_its_writes_are_stored_elsewhere() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    let id = script.submit_write(BLOCKS[0]);
    script.run_for(Duration::from_millis(10));
    script.inject_fault(Fault::RemoveFile(C, FileId::Watermark));
    script.start_nodes(&[C]);
    script.run_for(Duration::from_millis(300));
    script.abandon_writer();
    script.cut_power(&[A, B, C]);
    script.start_nodes(&[A, B, C]);
    assert_eq!(script.get_count("resync: started"), 0);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], Stamp::from_request(id))]);
}

/// Only A stores a write, and returns damaged to a read-only owner whose record is unconfirmed. A
/// resync that cleared that write would leave a position which stops the proof of the restarted B.
#[test]
fn late_damaged_member_supplies_its_writes_before_its_resync_after_an_etcd_restart() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.wait_until_in_sync(&[A, B]);
    script.hold_writes([(B, Sequence::ZERO)]);
    let id = script.submit_write(BLOCKS[0]);
    script.run_for(Duration::from_millis(10));
    script.abandon_writer();
    script.inject_fault(Fault::RemoveFile(A, FileId::Watermark));
    script.attach_writer();
    // A read would make the position of B final.
    script.wait_until("the proof", |script| {
        script.get_record().status.report.availability == Availability::ReadOnly
    });
    script.simulation.cluster.restart_metadata();
    script.simulation.cluster.resume_watches();
    script.run_for(SECOND / 10);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[A]);
    script.wait_until("the resync of A", |script| script.get_count("resync: started") > 0);
    assert!(!script.simulation.cluster.continuity.covers_record(script.get_record()));
    script.run_for(SECOND / 10);
    script.abandon_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[A, B, C]);
    // Its damage leaves B as the sole survivor.
    script.attach_writer();
    script.assert_awaited(&[]);
    script.replace_disk(A);
    script.assert_converged(&[(BLOCKS[0], Stamp::from_request(id))]);
}

/// Only C stores a write, and returns after a takeover for which `stopped_nodes` have restarted.
fn return_with_unacknowledged_write(script: &mut Script, stopped_nodes: &[NodeIndex]) {
    script.submit_write(BLOCKS[0]);
    script.run_for(Duration::from_millis(10));
    script.abandon_writer();
    script.cut_power(&[C]);
    script.cut_power(stopped_nodes);
    script.start_nodes(stopped_nodes);
    script.attach_writer();
    if stopped_nodes == [A, B] {
        script.assert_awaited(&[C]);
        script.remove_node(C);
        script.wait_until_in_sync(&[A, B]);
        script.assign_node(C);
    }
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
}

#[test]
fn removed_target_with_a_later_write_is_quarantined_and_its_saved_writes_are_reported() {
    let (mut script, stamp) = start_with_streamed_write_on_target_only(false);
    let resync_epoch = Some(script.get_record().membership.epoch);
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.remove_node(C);
    script.wait_until_in_sync(&[A, B]);
    script.assign_node(C);
    let first_host = script.host;
    script.hold_messages(move |channel, message| match (channel, message) {
        (Channel::MetadataRequest(call), Message::SwapRecord { record, .. }) => {
            call.host == first_host && !record.status.discarded_writes.is_empty()
        }
        _ => false,
    });
    script.start_nodes(&[C]);
    script.wait_until("the save", |script| script.get_count(SAVED_WRITES_STATE) > 0);
    script.run_for(SECOND);
    assert_eq!(script.get_summary(C).resync_epoch, resync_epoch);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);

    script.crash_writer();
    script.attach_writer();
    script.wait_until_quarantined(&[C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
    script.discard_quarantined(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.get_record().status.discarded_writes.get_files().len(), 1);
    script.update_record(|record| record.status.discarded_writes = Default::default());
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
    assert!(script.get_record().status.discarded_writes.is_empty());
}

#[test]
fn writes_past_the_fork_are_quarantined_only_if_every_other_member_restarted() {
    for (stopped_nodes, is_quarantined) in [(&[A, B][..], true), (&[A], false)] {
        let mut script = Script::start(1);
        script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
        return_with_unacknowledged_write(&mut script, stopped_nodes);
        if is_quarantined {
            script.discard_quarantined(&[C]);
        }
        script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
        assert_eq!(script.get_count(SAVED_WRITES_STATE), 0);
    }
}

/// The generation names only restarted members, but its owner had an exact proof before that.
#[test]
fn restart_of_the_proven_member_before_the_commit_causes_no_quarantine() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(DELIVERY_TIME);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    script.run_for(SECOND);
    script.cut_power(&[A]);
    script.start_nodes(&[A, B]);
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// Only A and B store a write, and lose it after C has copied it in a resync that does not finish.
fn start_with_write_on_resync_target_only() -> (Script, Stamp) {
    let mut script = Script::start(1);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    // The record must not get the acked position, which would stop the proof by itself.
    script.cut_off_host(script.host, &[Process::Metadata]);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    script.abandon_writer();
    let acked_position = script
        .get_record()
        .get_head_acked_position()
        .map(|acked_position| acked_position.position.sequence);
    assert!(
        acked_position < Some(script.get_summary(C).stream_acked_sequence),
        "acked_position={acked_position:?}"
    );
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    (script, stamp)
}

#[test]
fn acknowledgement_on_a_resync_target_stops_the_proof() {
    let (mut script, stamp) = start_with_write_on_resync_target_only();
    script.attach_writer();
    script.assert_unavailable();
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}

#[test]
fn acknowledgement_that_is_reported_during_the_load_of_retained_writes_stops_the_proof() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    // The record must not get the acked position.
    script.cut_off_host(script.host, &[Process::Metadata]);
    // The backups retain this write, because they do not know that it was acknowledged.
    script.write_block(BLOCKS[1]);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    script.abandon_writer();
    script.cut_power(&[C]);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));

    script.hold_messages(|channel, message| {
        matches!(
            get_owner_request(channel, message, &[A, B]),
            Some(OwnerRequest::LoadRetainedWrites)
        )
    });
    script.attach_writer();
    script.run_for(SECOND / 20);
    script.start_nodes(&[C]);
    script.run_for(SECOND / 2);
    script.release_messages();
    script.assert_unavailable();
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}

/// C receives the write stream of a resync that does not finish.
fn start_with_streaming_target() -> Script {
    let mut script = Script::start(1);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(BLOCKS[1]);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| script.get_count("resync: started") > 0);
    script.run_for(DELIVERY_TIME);
    assert!(script.get_summary(C).resync_epoch.is_some());
    script
}

/// A and B lose an acknowledged write. C has stored it from the stream, and is stopped.
fn start_with_streamed_write_on_target_only(is_announced: bool) -> (Script, Stamp) {
    let mut script = start_with_streaming_target();
    script.hold_messages(move |channel, message| {
        let request = get_owner_request(channel, message, &[C]);
        is_copy_report(message)
            || !is_announced && matches!(request, Some(OwnerRequest::Advance { .. }))
    });
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(DELIVERY_TIME);
    if is_announced {
        script.wait_for_announcement(&[C]);
    }
    script.abandon_writer();
    script.cut_power(&[C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    (script, stamp)
}

#[test]
fn announcement_to_a_resync_target_stops_the_proof() {
    let (mut script, _) = start_with_streamed_write_on_target_only(true);
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_unavailable();
}

#[test]
fn streamed_write_is_served_whether_the_target_answers_before_or_after_the_members() {
    for (early_nodes, late_nodes) in [(&[C][..], &[][..]), (&[], &[C])] {
        let (mut script, stamp) = start_with_streamed_write_on_target_only(false);
        script.start_nodes(early_nodes);
        script.attach_writer();
        script.run_for(SECOND);
        script.start_nodes(late_nodes);
        script.assert_converged(&[(BLOCKS[0], stamp)]);
        assert_eq!(script.get_count(SAVED_WRITES_STATE), 0, "late_nodes={late_nodes:?}");
    }
}

#[test]
fn streamed_write_is_served_if_the_resync_precedes_the_first_generation() {
    let (mut script, stamp) = start_with_streamed_write_on_target_only(false);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.assert_awaited(&[]);
    script.replace_disk(B);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn resync_of_a_target_waits_until_its_streamed_writes_are_stored_elsewhere() {
    let (mut script, stamp) = start_with_streamed_write_on_target_only(false);
    let resync_count = script.get_count("resync: started");
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    script.start_nodes(&[C]);
    script.attach_writer();
    script.run_for(SECOND / 10);
    assert_eq!(script.get_count("resync: started"), resync_count);
    script.abandon_writer();
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn streamed_writes_past_the_fork_are_quarantined_only_if_every_member_restarted() {
    for (stopped_nodes, expected_count) in [(&[A, B][..], 1), (&[A], 0)] {
        let mut script = start_with_streaming_target();
        script.hold_messages(|channel, message| {
            is_copy_report(message) || get_owner_request(channel, message, &[A, B]).is_some()
        });
        return_with_unacknowledged_write(&mut script, stopped_nodes);
        if expected_count > 0 {
            script.discard_quarantined(&[C]);
        }
        script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
        assert_eq!(script.get_count(SAVED_WRITES_STATE), expected_count);
    }
}

/// A has not restarted when it serves the read, so the later write of C is known to be unacknowledged.
#[test]
fn final_position_covers_a_target_whose_resync_was_not_recorded() {
    for earlier_origin in [None, Some((GenerationId::NONE, Epoch::ZERO))] {
        let mut script = start_with_streaming_target();
        script.hold_messages(|channel, message| {
            is_copy_report(message) || get_owner_request(channel, message, &[A, B]).is_some()
        });
        script.submit_write(BLOCKS[0]);
        script.run_for(DELIVERY_TIME);
        script.abandon_writer();
        script.cut_power(&[B, C]);
        script.update_record(|record| {
            record
                .membership
                .assignments
                .iter_mut()
                .for_each(|it| it.stream_origin = earlier_origin)
        });
        script.attach_writer();
        assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
        script.cut_power(&[A]);
        script.start_nodes(&[A, B, C]);
        script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
        assert_eq!(script.get_count(SAVED_WRITES_STATE), 1);
    }
}

/// The wiped C stays a member during its resync, since writes need all three.
#[test]
fn final_position_covers_a_member_whose_resync_was_not_recorded() {
    let mut script = Script::start_with(1, 3, 3);
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[A]);
        is_copy_report(message)
            || matches!(message, Message::SwapRecord { .. })
            || matches!(request, Some(OwnerRequest::Write { .. }))
    });
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.run_for(DELIVERY_TIME);
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.wait_until("the stream", |script| script.get_stored_stamp(C, BLOCKS[0]) == stamp);
    script.run_for(DELIVERY_TIME);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.cut_power(&[A]);
    script.start_nodes(&[A, B, C]);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// An owner without a generation has streamed the write of B to C, and the operator proceeds without B.
#[test]
fn answering_target_with_the_write_of_a_waived_member_is_not_quarantined() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    script.run_for(3 * SECOND);
    script.hold_writes([(A, script.get_summary(A).sequence)]);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.run_for(DELIVERY_TIME);
    script.abandon_writer();
    script.cut_power(&[A]);
    script.attach_writer();
    script.run_for(SECOND);
    script.hold_messages(|_, message| {
        is_copy_report(message) || matches!(message, Message::SwapRecord { .. })
    });
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
    script.crash_writer();
    script.cut_power(&[B, C]);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.release_messages();
    script.start_nodes(&[A, C]);
    script.attach_writer();
    script.assert_awaited(&[B]);
    waive_node(&mut script, B);
    script.wait_until_in_sync(&[A, C]);
    assert_eq!(script.get_count(SAVED_WRITES_STATE), 1);
}

/// C has stored neither write, so the rollback of the second one loses nothing.
#[test]
fn rollback_of_unacknowledged_writes_grants_no_exemption() {
    let mut script = Script::start_with(1, 3, 3);
    script.wait_until("the activation", |script| script.get_summary(C).prepared.is_none());
    script.hold_writes([(C, Sequence::ZERO)]);
    let id = script.submit_write(BLOCKS[0]);
    script.run_for(DELIVERY_TIME);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.submit_write(BLOCKS[1]);
    script.run_for(DELIVERY_TIME);
    script.abandon_writer();
    script.cut_power(&[C]);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::from_request(id)));
    assert!(!script.simulation.cluster.get_oracle(0).has_reached_limit());
}

#[test]
fn rolled_back_members_are_refused_while_the_intact_one_is_absent() {
    for idle_time in [Duration::ZERO, DELIVERY_TIME] {
        let (mut script, stamp) = start_with_rollback(&[A, B], idle_time);
        script.attach_writer();
        script.assert_awaited(&[C]);
        script.start_nodes(&[C]);
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
}

#[test]
fn restarted_members_are_served_once_the_absent_one_is_removed() {
    let (mut script, stamp) = start_with_rollback(&[], Duration::ZERO);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.remove_node(C);
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn rolled_back_members_are_refused_while_the_intact_disk_is_not_mounted() {
    for (rolled_back_nodes, unmounted_nodes) in [(&[A, B][..], &[C][..]), (&[A], &[B, C])] {
        let (mut script, _) = start_with_rollback(rolled_back_nodes, DELIVERY_TIME);
        unmounted_nodes.iter().for_each(|&node| script.inject_fault(Fault::WipeDisk(node)));
        script.start_nodes(unmounted_nodes);
        script.attach_writer();
        script.assert_awaited(&[]);
    }
}

#[test]
fn rolled_back_members_are_refused_while_a_resync_target_is_absent() {
    let (mut script, _) = start_with_streamed_write_on_target_only(true);
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    script.assert_awaited(&[]);
}

#[test]
fn member_that_fails_during_the_load_of_its_later_write_is_awaited() {
    let (mut script, stamp) = start_with_rollback(&[A, B], Duration::ZERO);
    script.start_nodes(&[C]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::LoadRetainedWrites))
    });
    script.attach_writer();
    script.run_for(SECOND);
    script.cut_power(&[C]);
    script.release_messages();
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn takeover_finishes_although_each_load_of_retained_writes_is_slow() {
    check_takeover_with_slow_loads(false);
}

/// A gateway releases a volume whose client it has refused.
#[test]
fn successive_takeovers_finish_although_each_load_of_retained_writes_is_slow() {
    check_takeover_with_slow_loads(true);
}

fn check_takeover_with_slow_loads(is_owner_replaced: bool) {
    const TRANSFER_TIME: Duration = Duration::from_secs(5);
    let mut script = Script::start(1);
    script.hold_messages(|channel, _| matches!(channel, Channel::Replies(_)));
    let id = script.submit_write(BLOCKS[0]);
    script.run_for(Duration::from_millis(10));
    script.abandon_writer();
    script.attach_writer();
    let start_times = Rc::new(RefCell::new(HashMap::new()));
    for index in 0..300 {
        if is_owner_replaced && index % 60 == 59 && index < 299 && !script.are_in_sync(&[A, B, C]) {
            // The transfers must continue while the release waits for them.
            script.simulation.release_owner(script.host).unwrap();
        }
        if script.get_record().membership.owner.is_none() {
            script.attach_writer();
        }
        let (start_times, now) = (start_times.clone(), script.simulation.get_time());
        script.hold_messages(move |_, message| {
            matches!(message, Message::Reply(Reply::Owner { session, body: OwnerReply::RetainedWrites(_), .. })
                if now < *start_times.borrow_mut().entry(*session).or_insert(now) + TRANSFER_TIME)
        });
        script.run_for(SECOND / 10);
    }
    assert!(!start_times.borrow().is_empty());
    assert!(script.are_in_sync(&[A, B, C]), "the takeover repeats its load without progress");
    script.assert_converged(&[(BLOCKS[0], Stamp::from_request(id))]);
}

#[test]
fn write_that_a_read_only_owner_returned_is_never_dropped() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.run_for(Duration::from_millis(10));
    script.abandon_writer();
    script.cut_power(&[A, B]);
    script.attach_writer();
    let first_read = script.read_block(BLOCKS[0]);
    assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
    script.crash_writer();
    script.cut_power(&[C]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.remove_node(C);
    script.wait_until_in_sync(&[A, B]);
    let reads = [first_read, script.read_block(BLOCKS[0])];
    assert_ne!(reads, [Some(stamp), Some(Stamp::ZERO)], "the block reverted between two reads");
}

#[test]
fn promotion_of_a_damaged_replica_quarantines_the_intact_ones() {
    let (mut script, _) = start_with_rollback(&[], DELIVERY_TIME);
    script.inject_fault(Fault::RemoveFile(C, FileId::Watermark));
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.start_nodes(&[A, B]);
    script.run_for(5 * SECOND);
    let quarantined = script.list_nodes(ReplicaState::Quarantined);
    assert_eq!(quarantined, [A, B], "the intact replicas were not quarantined");
}

#[test]
fn rolled_back_member_is_refused_beside_damaged_ones() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    [B, C]
        .into_iter()
        .for_each(|node| script.inject_fault(Fault::RemoveFile(node, FileId::Watermark)));
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.assert_awaited(&[]);
}

/// Another owner, such as the controller, may first commit a generation on the rolled-back members.
#[test]
fn gateway_that_acknowledged_a_write_refuses_the_rollback_of_every_disk() {
    for has_other_owner in [false, true] {
        let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
        let gateway = script.host;
        let restart_gateway = |script: &mut Script| {
            script.host = gateway - 1;
            script.attach_writer();
        };
        if has_other_owner {
            script.attach_writer();
            script.wait_until_in_sync(&[A, B, C]);
            script.release_writer();
        }
        restart_gateway(&mut script);
        script.assert_awaited(&[]);
        script.release_writer();
        script.attach_writer();
        script.assert_awaited(&[]);

        script.force_promote(A);
        script.wait_until_in_sync(&[A, B, C]);
        script.release_writer();
        restart_gateway(&mut script);
        script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
    }
}

/// The other owner's write, such as that of a snapshot, reuses the lost sequence.
#[test]
fn gateway_refuses_the_rollback_after_another_owner_has_written() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    let gateway = script.host;
    script.attach_writer();
    let later_stamp = script.write_block(BLOCKS[1]);
    script.release_writer();
    script.simulation.start_owner(gateway, None).unwrap();
    let stamp = script.read_block_on(gateway, BLOCKS[0]);
    assert_ne!(
        stamp,
        Some(Stamp::ZERO),
        "the gateway served data from before its acknowledged write"
    );
    script.attach_writer();
    script.assert_awaited(&[]);
    script.force_promote(A);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO), (BLOCKS[1], later_stamp)]);
    assert_eq!(script.get_record().membership.saved_acked_positions, []);
}

#[test]
fn reset_explains_no_missing_acked_position_above_the_lost_writes() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    let lost_acked_position =
        script.simulation.cluster.take_saved_acked_position(script.host).unwrap();
    script.attach_writer();
    (0..3).for_each(|_| _ = script.write_block(BLOCKS[1]));
    let oracle = script.simulation.cluster.get_oracle(0);
    assert!(oracle.has_reset_below(lost_acked_position.sequence));
    assert!(!oracle.has_reset_below(lost_acked_position.sequence.get_next()));
}

/// Has the effect of a restart of `gateway`, to which no client connects.
fn publish_saved_acked_position(script: &mut Script, gateway: HostIndex) {
    let acked_position = script.simulation.cluster.take_saved_acked_position(gateway).unwrap();
    script.update_record(|record| assert!(record.add_saved_acked_position(acked_position)));
}

#[test]
fn published_acked_position_makes_another_gateway_refuse_the_rollback_of_every_disk() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    let gateway = script.host;
    publish_saved_acked_position(&mut script, gateway);
    script.attach_writer();
    script.assert_awaited(&[]);
}

#[test]
fn published_acked_position_stops_an_owner_at_any_step_of_its_takeover_and_writes() {
    for step_count in 0..150 {
        let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
        let gateway = script.host;
        script.attach_writer();
        script.submit_write(BLOCKS[1]);
        script.run_steps(step_count);
        publish_saved_acked_position(&mut script, gateway);
        script.run_for(SECOND);
        if script.simulation.cluster.get_coordinator(script.host).is_none() {
            script.attach_writer();
        }
        script.assert_unavailable();
    }
}

#[test]
fn published_acked_position_that_the_history_includes_is_removed_and_stops_no_owner() {
    let mut script = Script::start(1);
    let (gateway, stamp) = (script.host, script.write_block(BLOCKS[0]));
    for _ in 0..2 {
        script.crash_writer();
        script.attach_writer();
        script.write_block(BLOCKS[1]);
    }
    publish_saved_acked_position(&mut script, gateway);
    script.wait_until("the acked position's removal", |it| {
        it.get_record().membership.saved_acked_positions.is_empty()
    });
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// The client moves to another gateway while the former one is down. See `journal/rollback-of-every-copy.md`.
#[test]
fn rollback_of_every_disk_that_stored_a_write_is_detected() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    let gateway = attach_beside_absent_gateway(&mut script);
    let stamp = script.read_block(BLOCKS[0]);
    assert_ne!(
        stamp,
        Some(Stamp::ZERO),
        "a read returned the data from before an acknowledged write"
    );
    script.reconnect_host(gateway, &[Process::Metadata]);
    script.assert_awaited(&[]);
    assert_eq!(script.get_record().find_awaited_gateway(), None);
}

/// Returns the former gateway, which cannot reach the metadata store.
fn attach_beside_absent_gateway(script: &mut Script) -> HostIndex {
    let gateway = script.host;
    script.simulation.cluster.enable_acked_position_publication();
    script.cut_off_host(gateway, &[Process::Metadata]);
    script.attach_writer();
    gateway
}

#[test]
fn rollback_of_every_disk_is_refused_while_the_isolated_owner_runs() {
    let mut script = Script::start(1);
    [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.write_block(BLOCKS[0]);
    script.cut_off_host(script.host, &[A, B, C].map(Process::Node));
    [A, B, C].into_iter().for_each(|node| script.restart_from_backup(node));
    attach_beside_absent_gateway(&mut script);
    script.assert_awaited(&[]);
}

#[test]
fn restarted_members_are_served_once_the_gateway_answers_or_is_removed() {
    for is_removed in [false, true] {
        let (mut script, stamp) = start_with_rollback(&[], Duration::ZERO);
        script.start_nodes(&[A, B, C]);
        let gateway = attach_beside_absent_gateway(&mut script);
        script.assert_awaited(&[]);
        match is_removed {
            true => script.update_record(|it| {
                assert!(it.add_final_acked_position(&get_host_name(gateway), None))
            }),
            false => script.reconnect_host(gateway, &[Process::Metadata]),
        }
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
}

#[test]
fn removal_of_a_gateway_ends_when_its_owner_reaches_the_record_again() {
    let mut script = Script::start(1);
    let gateway = get_host_name(script.host);
    script.update_record(|record| assert!(record.add_final_acked_position(&gateway, None)));
    script.run_for(SECOND);
    let actual = script.get_record().find_awaited_gateway();
    assert_eq!(actual, Some(&gateway), "the removal covers later writes");
}

/// etcd is lost again before the gateway has deleted the acked position that a rebuild gave up.
#[test]
fn acked_position_that_a_rebuild_gave_up_stays_obsolete_after_a_second_loss_of_etcd() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    let gateway = script.host;
    script.update_record(|record| {
        record.membership.min_acked_position_epoch = Some(record.membership.epoch.get_next())
    });
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.release_writer();
    script.update_record(|record| record.membership.min_acked_position_epoch = None);
    publish_saved_acked_position(&mut script, gateway);
    script.attach_writer();
    assert!(
        script.read_block(BLOCKS[0]).is_some(),
        "an acked position that was given up stops the volume"
    );
}

#[test]
fn failure_of_the_rack_with_the_gateway_and_one_member_needs_no_saved_acked_position() {
    for quorum in [WriteQuorum::All, WriteQuorum::Majority] {
        let mut script = Script::start(1);
        script.update_record(|record| record.specification.write_quorum = quorum);
        script.wait_until("the quorum", |it| {
            it.get_record().membership.head.as_ref().unwrap().quorum == quorum
        });
        let stamp = script.write_block(BLOCKS[0]);
        script.crash_writer();
        script.cut_power(&[A]);
        attach_beside_absent_gateway(&mut script);
        script.wait_until_in_sync(&[B, C]);
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "quorum={quorum}");
    }
}

#[test]
fn release_without_a_clean_release_ends_the_wait_for_its_gateway() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_writes([A, B, C].map(|node| (node, Sequence::ZERO)));
    script.submit_write(BLOCKS[1]);
    script.release_writer();
    assert!(!script.get_record().is_clean_release());
    script.cut_power(&[A, B, C]);
    script.abandon_writer();
    script.start_nodes(&[A, B, C]);
    attach_beside_absent_gateway(&mut script);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// Outside the fault model: every stored byte equals that of a power loss before the write.
#[test]
fn rollback_of_every_disk_and_the_saved_acked_position_serves_the_state_before_the_write() {
    let (mut script, _) = start_with_rollback(&[A, B, C], Duration::ZERO);
    script.simulation.cluster.take_saved_acked_position(script.host);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

#[test]
fn rolled_back_members_are_refused_while_the_disk_of_a_resync_target_is_not_mounted() {
    let (mut script, _) = start_with_streamed_write_on_target_only(false);
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_awaited(&[]);
    script.replace_disk(C);
    script.wait_until_in_sync(&[A, B, C]);
}

/// The resync began while its owner was cut off from the metadata store.
#[test]
fn rolled_back_members_are_refused_while_an_unrecorded_target_disk_is_not_mounted() {
    let (mut script, _) = start_with_write_on_resync_target_only();
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), None, "rolled-back members were served");
}

/// No commit follows the removal, so it must not also cover the disk that replaced the removed one.
#[test]
fn removal_of_a_former_target_disk_does_not_give_up_the_present_one() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    script.cut_off_host(script.host, &[Process::Metadata]);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.write_block(BLOCKS[0]);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[C]);
    script.run_for(SECOND);
    let disk_id = script.simulation.cluster.get_node(C).unwrap().get_store().get_disk_id();
    script.update_record(|record| record.remove_former_disk(&get_node_name(C), disk_id));
    script.abandon_writer();
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_awaited(&[]);
}

/// A and B are rolled back and full, so they cannot store the write that only the resync target has.
#[test]
fn resync_from_full_members_waits_until_they_store_the_writes_of_the_target() {
    let (mut script, stamp) = start_with_streamed_write_on_target_only(false);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::SetDiskFull(node, true)));
    script.run_for(15 * SECOND);
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.run_for(3 * SECOND);
    assert_eq!(script.get_stored_stamp(A, BLOCKS[0]), Stamp::ZERO);
    script.abandon_writer();
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::SetDiskFull(node, false)));
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}
