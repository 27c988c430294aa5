//! Writes during a generation change: none waits for the commit, and either outcome keeps them.

use std::time::Duration;

use mirrorvol_core::{
    block::BLOCK_BYTES,
    counter::Sequence,
    lineage::{RETAINED_GENERATION_COUNT, WriteQuorum},
    message::OwnerRequest,
    rebuild::RebuildRefusal,
    record::SwapOutcome,
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{Fault, NodeDelay},
};

use crate::{
    open_loop::MILLISECOND,
    script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request},
};

/// Two network delays and two disk commits, rounded up to the resolution of `run_open_loop`.
const MAX_WRITE_LATENCY: Duration = Duration::from_millis(3);

fn is_commit(message: &Message) -> bool {
    matches!(message, Message::SwapRecord { expected, record } if expected.membership.head != record.membership.head)
}

/// With `is_applied`, the metadata store executes the next commit, and only its owner does not learn that.
fn hold_commit(script: &mut Script, is_applied: bool) {
    if is_applied {
        let head_id = script.get_record().get_head_id();
        script.wait_until("the commit", |script| script.get_record().get_head_id() != head_id);
        script.hold_messages(|it, _| matches!(it, Channel::MetadataReply(_) | Channel::Watch(_)));
    } else {
        script.hold_messages(|_, message| is_commit(message));
    }
    script.run_for(10 * MILLISECOND);
}

fn start_without_third_member(write_quorum: WriteQuorum) -> Script {
    let mut script = Script::start(1);
    script.update_record(|record| record.specification.write_quorum = write_quorum);
    script.run_for(SECOND);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A, B]);
    script
}

fn wait_until_prepared(script: &mut Script, nodes: &[NodeIndex]) {
    script.wait_until("the new entry", |script| {
        nodes.iter().all(|&node| script.get_summary(node).prepared.is_some())
    });
}

/// Leaves the commit that adds C unsettled.
fn start_unsettled_addition(write_quorum: WriteQuorum, is_applied: bool) -> Script {
    let mut script = start_without_third_member(write_quorum);
    script.start_nodes(&[C]);
    wait_until_prepared(&mut script, &[C]);
    hold_commit(&mut script, is_applied);
    assert_eq!(script.count_members(), if is_applied { 3 } else { 2 });
    script
}

/// Leaves the commit that ejects the stalled C unsettled, and ends the stall.
fn start_unsettled_ejection(is_applied: bool) -> Script {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::SetDiskHung(C, true));
    let id = script.submit_write(BLOCKS[1]);
    wait_until_prepared(&mut script, &[A]);
    hold_commit(&mut script, is_applied);
    assert_eq!(script.count_members(), if is_applied { 2 } else { 3 });
    script.inject_fault(Fault::SetDiskHung(C, false));
    assert!(script.wait_for_acknowledgement(id));
    script
}

fn assert_no_write_waits(script: &mut Script, duration: Duration) {
    let latencies = script.run_open_loop(&[OperationKind::Write, OperationKind::Read], duration);
    let max_latency = latencies.into_iter().max().expect("requests were sent");
    assert!(max_latency <= MAX_WRITE_LATENCY + MILLISECOND / 10, "{max_latency:?}");
}

fn rebuild_record(script: &mut Script) {
    let result = script.simulation.cluster.derive_record(&[]);
    if let Err(RebuildRefusal::UnfencedOwner { epoch }) = result {
        script.simulation.cluster.send_fences(7, epoch);
        script.run_for(SECOND);
    }
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
}

#[test]
fn rejoin_through_a_slow_metadata_store_delays_no_request() {
    for write_quorum in [WriteQuorum::All, WriteQuorum::Majority] {
        let mut script = start_without_third_member(write_quorum);
        script.simulation.timing.metadata.usual_micros = 100_000..101_000;
        script.start_nodes(&[C]);
        assert_no_write_waits(&mut script, 3 * SECOND);
        assert!(script.are_in_sync(&[A, B, C]));
    }
}

#[test]
fn replica_is_added_only_once_it_has_stored_the_end_of_its_resync() {
    let mut script = start_without_third_member(WriteQuorum::All);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::FinishResync { .. }))
    });
    script.start_nodes(&[C]);
    assert_no_write_waits(&mut script, SECOND / 2);
    assert_eq!(script.get_count("resync: finished"), 1);
    script.release_messages();
    assert_no_write_waits(&mut script, SECOND);
    assert!(script.are_in_sync(&[A, B, C]));
}

#[test]
fn unsettled_addition_delays_no_request() {
    for (write_quorum, is_applied) in [WriteQuorum::All, WriteQuorum::Majority]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut script = start_unsettled_addition(write_quorum, is_applied);
        assert_no_write_waits(&mut script, 3 * SECOND);
        let stamp = script.write_block(BLOCKS[1]);
        assert!(script.get_summary(C).prepared.is_some());
        script.release_messages();
        script.assert_converged(&[(BLOCKS[1], stamp)]);
    }
}

/// Each write first saves its block, with writes of its own.
#[test]
fn unsettled_addition_stops_no_write_to_a_volume_with_a_snapshot() {
    let mut script = Script::start_with_snapshot();
    script.cut_power(&[C]);
    script.wait_until_in_sync(&[A, B]);
    script.hold_messages(|_, message| is_commit(message));
    script.start_nodes(&[C]);
    wait_until_prepared(&mut script, &[C]);
    let stamp = script.write_block(1);
    assert_eq!(script.count_members(), 2);
    script.release_messages();
    script.assert_converged(&[(1, stamp)]);
}

#[test]
fn unsettled_ejection_of_a_replica_that_has_recovered_delays_no_request() {
    for is_applied in [false, true] {
        let mut script = start_unsettled_ejection(is_applied);
        assert_no_write_waits(&mut script, 3 * SECOND);
        let stamp = script.write_block(BLOCKS[1]);
        script.release_messages();
        script.assert_converged(&[(BLOCKS[1], stamp)]);
    }
}

#[test]
fn writes_continue_after_a_broken_connection_during_an_unsettled_commit() {
    for (node, is_addition) in [(A, true), (C, true), (A, false), (C, false)] {
        let mut script = match is_addition {
            true => start_unsettled_addition(WriteQuorum::All, false),
            false => start_unsettled_ejection(false),
        };
        script.break_connection(script.host, node);
        let stamp = script.write_block(BLOCKS[1]);
        assert!(script.get_summary(node).prepared.is_some());
        script.release_messages();
        script.assert_converged(&[(BLOCKS[1], stamp)]);
    }
}

/// C misses the entry that ejects it, and gets it between the right writes when it returns.
#[test]
fn member_that_returns_during_its_unsettled_ejection_lets_writes_continue() {
    let mut script = Script::start(1);
    script.hold_messages(|_, message| is_commit(message));
    script.cut_off_host(script.host, &[Process::Node(C)]);
    script.submit_write(BLOCKS[0]);
    script.break_connection(script.host, C);
    wait_until_prepared(&mut script, &[A, B]);
    let id = script.submit_write(BLOCKS[1]);
    script.run_for(SECOND);
    let stamp = Stamp::from_request(id);
    assert_eq!([A, B].map(|node| script.get_stored_stamp(node, BLOCKS[1])), [stamp; 2]);
    script.reconnect_host(script.host, &[Process::Node(C)]);
    assert!(script.wait_for_acknowledgement(id));
    assert_eq!(script.get_summary(C).prepared, script.get_summary(A).prepared);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[1], stamp)]);
}

#[test]
fn write_during_an_unsettled_commit_waits_for_the_members_of_both_generations() {
    for (is_addition, is_applied) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut script = match is_addition {
            true => start_unsettled_addition(WriteQuorum::All, is_applied),
            false => start_unsettled_ejection(is_applied),
        };
        script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_disk(100 * SECOND)));
        let id = script.submit_write(BLOCKS[2]);
        assert!(!script.wait_for_acknowledgement(id), "{is_addition}, {is_applied}");
        script.release_messages();
        assert!(script.wait_for_acknowledgement(id), "{is_addition}, {is_applied}");
    }
}

/// The last write reaches only A, which must still retain it after the successor's activation.
#[test]
fn successor_keeps_the_writes_that_follow_an_unactivated_entry() {
    for (is_addition, is_applied) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut script = match is_addition {
            true => start_unsettled_addition(WriteQuorum::All, is_applied),
            false => start_unsettled_ejection(is_applied),
        };
        let acknowledged = script.write_block(BLOCKS[2]);
        script.cut_off_host(script.host, &[B, C].map(Process::Node));
        let unacknowledged = Stamp::from_request(script.submit_write(BLOCKS[3]));
        script.run_for(5 * MILLISECOND);
        script.cut_off_host(script.host, &[Process::Metadata]);
        script.abandon_writer();
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        assert_eq!(script.get_statistics(B).finished_resync_count, 0);
        script.assert_converged(&[(BLOCKS[2], acknowledged), (BLOCKS[3], unacknowledged)]);
    }
}

/// A and B alone store the write. While they hold the entry, a rebuild would take C for current.
#[test]
fn write_without_the_members_of_an_abandoned_entry_waits_until_it_is_dropped() {
    let mut script = start_without_third_member(WriteQuorum::All);
    script.simulation.cluster.is_metadata_full = true;
    script.start_nodes(&[C]);
    wait_until_prepared(&mut script, &[C]);
    let hold_messages = |script: &mut Script, is_refusal_held: bool| {
        script.hold_messages(move |channel, message| {
            let is_abandon =
                matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Abandon));
            let is_refusal = matches!(message, Message::SwapOutcome(SwapOutcome::Refused));
            is_abandon || (is_refusal && is_refusal_held)
        });
    };
    hold_messages(&mut script, true);
    script.run_for(5 * MILLISECOND);
    script.cut_off_host(script.host, &[Process::Node(C)]);
    let id = script.submit_write(BLOCKS[1]);
    script.run_for(5 * MILLISECOND);
    hold_messages(&mut script, false);
    assert!(!script.wait_for_acknowledgement(id));
    script.release_messages();
    assert!(script.wait_for_acknowledgement(id));

    script.abandon_writer();
    script.simulation.cluster.is_metadata_full = false;
    assert!(script.get_summary(C).prepared.is_some());
    rebuild_record(&mut script);
    assert_eq!(script.count_members(), 2);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[1], Stamp::from_request(id))]);
}

/// C lacks a write that the commit has let A and B acknowledge, so the old head is not the answer.
#[test]
fn rebuild_selects_a_prepared_entry_that_writes_follow() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Activate(_)))
    });
    script.cut_power(&[C]);
    wait_until_prepared(&mut script, &[A]);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    rebuild_record(&mut script);
    assert_eq!(script.get_record().membership.head, script.get_summary(A).prepared);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// No member of the entry could prove that it holds it.
#[test]
fn rebuild_ignores_an_entry_that_only_the_ejected_replica_has_prepared() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::SetDiskHung(C, true));
    script.submit_write(BLOCKS[1]);
    script.run_for(5 * MILLISECOND);
    script.cut_off_host(script.host, &[A, B].map(Process::Node));
    script.submit_write(BLOCKS[2]);
    wait_until_prepared(&mut script, &[C]);
    script.abandon_writer();
    script.inject_fault(Fault::SetDiskHung(C, false));
    script.run_for(SECOND);
    rebuild_record(&mut script);
    assert_eq!(script.count_members(), 3);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// B is ejected and resynced until the history no longer reaches C, and is then C's only source.
#[test]
fn ejections_beyond_the_retained_history_cost_an_absent_replica_only_its_missed_blocks() {
    let mut script = Script::start_with(1, 1, 3);
    let unchanged = script.write_block(BLOCKS[0]);
    script.run_for(3 * SECOND);
    let last_number = script.get_record().membership.head.as_ref().unwrap().number;
    script.cut_power(&[C]);
    let mut missed = Stamp::ZERO;
    for _ in 0..=RETAINED_GENERATION_COUNT / 2 {
        script.break_connection(script.host, B);
        missed = script.write_block(BLOCKS[1]);
        script.wait_until_in_sync(&[A, B]);
        script.simulation.trace.take_text();
        script.simulation.take_notifications();
    }
    script.cut_power(&[A]);
    script.wait_until_in_sync(&[B]);
    assert!(script.get_summary(B).lineage.get_first().unwrap().number > last_number + 1);
    let changes = script.get_replica(B).bitmap.list_changes_since(Sequence(1));
    assert!(changes.base <= Sequence(1) && !changes.may_contain(BLOCKS[0]), "{changes:?}");
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[B, C]);
    assert_eq!(script.get_count("resync: all regions"), 0);
    assert_eq!(script.get_statistics(C).resync_copied_bytes, BLOCK_BYTES as u64);
    script.start_nodes(&[A]);
    script.assert_converged(&[(BLOCKS[0], unchanged), (BLOCKS[1], missed)]);
}

/// An ejected replica keeps following the writes, and so activates the generation that omits it.
#[test]
fn ejected_follower_older_than_the_retained_history_is_resynced() {
    let mut script = Script::start(1);
    script.hold_messages(|channel, _| matches!(channel, Channel::Replies(it) if it.node == C));
    let first_stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND / 2);
    assert_eq!(script.count_members(), 2);
    assert_eq!(script.get_summary(C).lineage.get_last_id(), script.get_record().get_head_id());
    script.inject_fault(Fault::ShutDownNode(C));
    script.release_messages();
    let second_stamp = script.write_block(BLOCKS[1]);
    script.replace_retained_history();
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], first_stamp), (BLOCKS[1], second_stamp)]);
}

#[test]
fn unassigned_replica_older_than_the_retained_history_is_resynced() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.unassign_node(C);
    script.replace_retained_history();
    script.assign_node(C);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// The record had the fork of C, but the promoted B lacks a write from before that fork.
#[test]
fn replica_older_than_the_retained_history_is_quarantined_after_a_promotion() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[B]);
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(3 * SECOND);
    let last_id = script.get_summary(C).lineage.get_last_id();
    script.inject_fault(Fault::ShutDownNode(C));
    script.write_block(BLOCKS[1]);
    assert!(script.get_record().membership.forks.values().any(|fork| fork.generation == last_id));
    script.release_writer();
    script.cut_power(&[A]);
    script.start_nodes(&[B]);
    script.force_promote(B);
    script.replace_retained_history();
    script.start_nodes(&[C]);
    script.wait_until_quarantined(&[C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}

#[test]
fn rebuild_finds_a_first_generation_that_its_owner_has_abandoned() {
    let mut script = Script::start_detached(1, 3, 3);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    script.run_for(10 * MILLISECOND);
    assert!(script.get_summary(A).prepared.is_some());
    script.inject_fault(Fault::WipeDisk(C));
    script.run_for(SECOND);
    script.abandon_writer();
    script.start_nodes(&[C]);
    let refusal = script.simulation.cluster.derive_record(&[C]).unwrap_err();
    assert!(matches!(refusal, RebuildRefusal::UnfencedOwner { .. }), "{refusal}");
}

#[test]
fn write_that_a_successor_replays_drops_a_torn_entry() {
    let mut script = start_unsettled_addition(WriteQuorum::All, false);
    script.cut_off_host(script.host, &[Process::Node(B), Process::Metadata]);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[1]));
    script.run_for(5 * MILLISECOND);
    script.abandon_writer();
    script.attach_writer();
    script.wait_until("the replay", |script| script.get_stored_stamp(B, BLOCKS[1]) == stamp);
    assert_eq!(script.get_summary(B).prepared, None);
}

/// The successor adopts the position of C, which is no member. A and B get that write late.
#[test]
fn resync_of_the_highest_replica_waits_until_its_sources_have_its_writes() {
    let mut script = start_unsettled_addition(WriteQuorum::All, false);
    let sequence = script.get_summary(A).sequence;
    script.cut_off_host(script.host, &[Process::Node(A), Process::Node(B), Process::Metadata]);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[1]));
    script.run_for(5 * MILLISECOND);
    script.abandon_writer();
    script.hold_writes([(A, sequence), (B, sequence)]);
    script.cut_off_host(script.host + 1, &[Process::Node(B)]);
    script.attach_writer();
    script.run_for(20 * MILLISECOND);
    script.reconnect_host(script.host, &[Process::Node(B)]);
    script.run_for(100 * MILLISECOND);
    assert_eq!(script.get_summary(C).resync_epoch, None);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[1], stamp)]);
}

/// A is rolled back to before it activated an entry that `later_generation_count` generations have
/// followed, with acknowledged writes after that entry's start. Its promotion is never committed.
fn abandon_promotion_over_a_prepared_entry(
    later_generation_count: u64,
) -> (Script, [(u64, Stamp); 2]) {
    let mut script = start_unsettled_addition(WriteQuorum::All, true);
    let expected = [BLOCKS[0], BLOCKS[1]].map(|block| (block, script.write_block(block)));
    script.run_for(10 * MILLISECOND);
    let entry = script.get_summary(A).prepared.clone().unwrap();
    assert!(script.get_summary(A).acked_sequence > entry.start_sequence);
    script.inject_fault(Fault::BackUpDisk(A));
    for _ in 0..later_generation_count {
        script.abandon_writer();
        script.attach_writer();
        script.write_block(BLOCKS[2]);
    }
    let head_number = script.get_record().membership.head.as_ref().unwrap().number;
    assert_eq!(head_number, entry.number + later_generation_count);

    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.restart_from_backup(A);
    script.hold_messages(|_, message| is_commit(message));
    script.host += 1;
    script.simulation.start_owner(script.host, Some(A)).unwrap();
    script.wait_until("the promotion's entry", |script| {
        script.get_summary(A).prepared.as_ref().is_some_and(|entry| entry.is_forced())
    });
    let is_activated = script.get_summary(A).lineage.contains(&entry);
    assert_eq!(is_activated, later_generation_count == 1, "the head names only its parent");
    script.crash_writer();
    script.start_nodes(&[B, C]);
    let promoting_host = script.host;
    script.hold_messages(move |channel, _| channel.get_ends().0 == Process::Host(promoting_host));
    script.attach_writer();
    (script, expected)
}

/// The promotion's entry must not replace the prepared one.
#[test]
fn uncommitted_promotion_keeps_the_prepared_parent_of_the_head() {
    let (mut script, expected) = abandon_promotion_over_a_prepared_entry(1);
    script.assert_converged(&expected);
}

/// Without another replica, the promoting owner cannot know that the entry was committed, and replaces it.
#[test]
fn uncommitted_promotion_keeps_an_older_prepared_ancestor_of_the_head() {
    let (mut script, expected) = abandon_promotion_over_a_prepared_entry(2);
    script.assert_converged(&expected);
}

#[test]
fn gateway_refuses_rolled_back_members_after_a_rebuild_has_given_up_the_third() {
    let mut script = Script::start(1);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.inject_fault(Fault::WipeDisk(C));
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.start_nodes(&[C]);
    let rebuilt = script.simulation.cluster.derive_record(&[C]).unwrap();
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt);
    script.simulation.start_owner(script.host, None).unwrap();
    script.assert_awaited(&[]);
    script.force_promote(A);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

#[test]
fn block_status_is_answered_during_an_unsettled_ejection() {
    for is_applied in [false, true] {
        let mut script = start_unsettled_ejection(is_applied);
        for timeout in [2 * SECOND, MAX_WRITE_LATENCY] {
            let operation = Operation::from_block(OperationKind::ReadAllocation, BLOCKS[0]);
            let expected_count = script.get_count("request: block status served") + 1;
            script.submit_operation(script.host, operation);
            script.run_for(timeout);
            let served_count = script.get_count("request: block status served");
            assert_eq!(served_count, expected_count, "is_applied={is_applied} timeout={timeout:?}");
        }
    }
}
