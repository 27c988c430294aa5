//! A returning replica keeps exactly the blocks that were not written since it left, although its
//! source has no checksum for them and another replica left earlier.

use std::{cell::RefCell, rc::Rc};

use mirrorvol_core::{
    message::{OwnerRequest, PeerReply, Reply},
    record::ReplicaState,
    replica::MAX_WINDOW_WRITES,
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::Stamp,
    naming::get_node_name,
    simulation::{Fault, switch_quorum},
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, get_owner_request};

/// Both are in the first region, so no digest proves the one that has not changed.
const UNCHANGED_BLOCK: u64 = 1;
const MISSED_BLOCK: u64 = 2;

/// A leaves, and B and C then store both blocks. Returns the stamp of `UNCHANGED_BLOCK`.
fn start_without_first_replica(min_write_replicas: usize, node_count: usize) -> (Script, Stamp) {
    let mut script = Script::start_with(1, min_write_replicas, node_count);
    script.cut_power(&[A]);
    script.write_block(MISSED_BLOCK);
    let stamp = script.write_block(UNCHANGED_BLOCK);
    (script, stamp)
}

/// The restart empties the caches of `node`.
fn restart_with_read_errors(script: &mut Script, node: usize) {
    script.inject_fault(Fault::ShutDownNode(node));
    script.start_nodes(&[node]);
    script.inject_fault(Fault::SetReadErrorPercent(node, 100));
}

/// Lets B return while `source` is the only running node and can read nothing.
fn resync_from_unreadable_source(script: &mut Script, source: usize) {
    script.run_for(SECOND);
    restart_with_read_errors(script, source);
    script.start_nodes(&[B]);
    script.wait_until("B is in sync", |it| {
        it.list_nodes(ReplicaState::InSync).contains(&B)
            && it.get_summary(B).sequence == it.get_summary(source).sequence
    });
    script.run_for(SECOND);
}

fn assert_exact_return(script: &mut Script, source: usize, unchanged: Stamp) {
    resync_from_unreadable_source(script, source);
    assert_eq!(script.read_block(UNCHANGED_BLOCK), Some(unchanged));
    assert_eq!(script.read_block(MISSED_BLOCK), None);
}

/// Replaces B by A, which is resynced from C.
fn replace_second_replica(script: &mut Script) {
    script.cut_power(&[B]);
    script.start_nodes(&[A]);
    script.wait_until_in_sync(&[A, C]);
}

#[test]
fn replica_that_left_second_keeps_its_unchanged_blocks() {
    for (source, absent) in [(C, A), (A, C)] {
        let (mut script, unchanged) = start_without_first_replica(2, 3);
        replace_second_replica(&mut script);
        script.write_block(MISSED_BLOCK);
        script.run_for(SECOND / 10);
        script.cut_power(&[absent]);
        assert_exact_return(&mut script, source, unchanged);
    }
}

/// Both writes are unacknowledged when B leaves, and it has stored only the first.
#[test]
fn peer_dirty_set_distinguishes_the_unacknowledged_writes() {
    let (mut script, _) = start_without_first_replica(1, 3);
    let sequence = script.get_summary(B).sequence;
    script.hold_writes([(B, sequence + 1), (C, sequence)]);
    let ids = [UNCHANGED_BLOCK, MISSED_BLOCK].map(|block| script.submit_write(block));
    script.run_for(SECOND / 100);
    assert_eq!(script.get_summary(B).sequence, sequence + 1);
    script.cut_power(&[B]);
    script.release_messages();
    script.wait_until_in_sync(&[C]);
    assert_exact_return(&mut script, C, Stamp::from_request(ids[0]));
}

#[test]
fn bitmap_request_that_overtakes_the_activation_gets_the_peer_dirty_set() {
    let (mut script, _) = start_without_first_replica(1, 3);
    script.run_for(SECOND);
    let reply = Rc::new(RefCell::new(None));
    let recorded_reply = reply.clone();
    script.hold_messages(move |channel, message| {
        if let Message::Reply(Reply::Peer { body: PeerReply::Bitmap { changes, .. }, .. }) = message
        {
            recorded_reply.borrow_mut().get_or_insert_with(|| changes.clone());
        }
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Activate(_)))
    });
    script.cut_power(&[B]);
    script.submit_write(MISSED_BLOCK);
    script.wait_until("the commit", |script| script.count_members() == 1);
    script.start_nodes(&[B]);
    script.wait_until("the bitmap", |_| reply.borrow().is_some());
    assert!(script.get_summary(C).prepared.is_some());
    let changes = reply.take().unwrap();
    assert_eq!([UNCHANGED_BLOCK, MISSED_BLOCK].map(|it| changes.may_contain(it)), [false, true]);
}

#[test]
fn bitmap_for_another_target_has_the_peer_dirty_set_of_the_prepared_entry() {
    let (mut script, _) = start_without_first_replica(1, 3);
    script.run_for(SECOND);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Activate(_)))
    });
    script.cut_power(&[B]);
    script.wait_until("the commit", |script| script.count_members() == 1);
    assert!(script.get_summary(C).prepared.is_some());
    let target = get_node_name(A);
    let summary = script.get_replica(C).get_source_bitmap().build_summary(&target);
    let nodes = Vec::from_iter(
        summary.peer_dirty_sets.into_iter().map(|peer_dirty_set| peer_dirty_set.node),
    );
    assert_eq!(nodes, [Some(get_node_name(B))]);
}

/// A misses the generation that removes B. `MISSED_BLOCK` is written before its resync, or during it.
#[test]
fn resynced_source_adopts_the_peer_dirty_sets() {
    for is_streamed in [false, true] {
        let (mut script, unchanged) = start_without_first_replica(1, 3);
        script.cut_power(&[B]);
        script.wait_until_in_sync(&[C]);
        if !is_streamed {
            script.write_block(MISSED_BLOCK);
        }
        start_stalled_resync(&mut script, A);
        if is_streamed {
            script.write_block(MISSED_BLOCK);
        }
        script.release_messages();
        script.wait_until_in_sync(&[A, C]);
        script.cut_power(&[C]);
        assert_exact_return(&mut script, A, unchanged);
    }
}

/// Returns after `node` has read its source's bitmap.
fn start_stalled_resync(script: &mut Script, node: usize) {
    script.hold_messages(move |channel, message| {
        channel.get_ends().1 == Process::Node(node)
            && matches!(message, Message::Reply(Reply::Peer { body: PeerReply::Pulled { .. }, .. }))
    });
    script.start_nodes(&[node]);
    script.wait_until("the resync", |script| {
        let replica = script.simulation.cluster.get_replica(node, 0);
        replica.is_some_and(|replica| replica.summary.resync_epoch.is_some())
    });
    script.run_for(SECOND / 10);
}

/// The loss of a source ends a resync, so B joins only after A has read its source's bitmap.
#[test]
fn peer_dirty_set_during_the_resync_of_the_source_is_recorded() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[A]);
    script.write_block(MISSED_BLOCK);
    script.cut_power(&[B]);
    script.wait_until_in_sync(&[C]);
    let unchanged = script.write_block(UNCHANGED_BLOCK);
    start_stalled_resync(&mut script, A);
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[B, C]);
    script.cut_power(&[B]);
    script.write_block(MISSED_BLOCK);
    script.release_messages();
    script.wait_until_in_sync(&[A, C]);
    script.cut_power(&[C]);
    assert_exact_return(&mut script, A, unchanged);
}

#[test]
fn later_peer_dirty_set_does_not_change_an_earlier_one() {
    let (mut script, unchanged) = start_without_first_replica(1, 4);
    script.assign_node(D);
    script.wait_until_in_sync(&[B, C, D]);
    script.cut_power(&[B]);
    script.wait_until_in_sync(&[C, D]);
    script.write_block(MISSED_BLOCK);
    script.run_for(SECOND / 10);
    script.cut_power(&[D]);
    script.wait_until_in_sync(&[C]);
    assert_exact_return(&mut script, C, unchanged);
}

/// The target's own bitmap must not count the writes from before it left either.
#[test]
fn second_attempt_keeps_the_unchanged_blocks() {
    let (mut script, unchanged) = start_without_first_replica(2, 3);
    replace_second_replica(&mut script);
    script.write_block(MISSED_BLOCK);
    script.hold_messages(|channel, _| {
        matches!(channel.get_ends(), (Process::Node(_), Process::Node(_)))
    });
    script.start_nodes(&[B]);
    script.wait_until("the resync", |script| script.get_summary(B).resync_epoch.is_some());
    script.run_for(SECOND / 10);
    script.cut_power(&[A, B]);
    script.release_messages();
    assert_exact_return(&mut script, C, unchanged);
}

/// B returns from a backup that is older than its peer dirty set, so only the base that A has adopted
/// reaches back to it. A is rebuilt from an unreadable C, and so has no digest for the first region.
#[test]
fn rolled_back_replica_uses_the_base_of_a_rebuilt_source() {
    let mut script = Script::start_with(1, 1, 3);
    let [unchanged, ..] = BLOCKS.map(|block| script.write_block(block));
    script.run_for(3 * SECOND);
    script.inject_fault(Fault::WipeDisk(A));
    script.wait_until_in_sync(&[B, C]);
    script.inject_fault(Fault::BackUpDisk(B));
    script.write_block(BLOCKS[1]);
    script.run_for(SECOND);
    script.inject_fault(Fault::RestoreDisk(B));
    restart_with_read_errors(&mut script, C);
    script.wait_until_in_sync(&[C]);
    start_stalled_resync(&mut script, A);
    script.write_block(BLOCKS[2]);
    script.release_messages();
    script.wait_until_in_sync(&[A, C]);
    script.cut_power(&[C]);
    resync_from_unreadable_source(&mut script, A);
    let actual = [0, 1, 2].map(|index| script.read_block(BLOCKS[index]));
    assert_eq!(actual, [Some(unchanged), None, None]);
}

/// The owner crashes after one advance, so the base still reaches back to the backup of B.
#[test]
fn rolled_back_replica_uses_the_older_set() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(MISSED_BLOCK);
    let unchanged = script.write_block(UNCHANGED_BLOCK);
    script.run_for(3 * SECOND);
    script.inject_fault(Fault::BackUpDisk(B));
    script.write_block(MISSED_BLOCK);
    script.wait_until("the advance", |script| {
        script.get_replica(C).bitmap.split == script.get_summary(C).sequence
    });
    script.abandon_writer();
    script.inject_fault(Fault::RestoreDisk(B));
    script.attach_writer();
    script.wait_until_in_sync(&[A, C]);
    script.cut_power(&[A]);
    assert_exact_return(&mut script, C, unchanged);
}

/// The base passes B while it is unassigned, so no bitmap proves its blocks, and none may be served.
#[test]
fn replica_that_was_unassigned_serves_no_unproven_block() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(MISSED_BLOCK);
    script.write_block(UNCHANGED_BLOCK);
    script.cut_power(&[B]);
    script.write_block(MISSED_BLOCK);
    script.update_record(|record| _ = record.membership.assignments.remove(B));
    script.wait_until("the advance", |script| script.are_bitmaps_clear(&[A, C]));
    script.assign_node(B);
    script.cut_power(&[A]);
    resync_from_unreadable_source(&mut script, C);
    assert_eq!([UNCHANGED_BLOCK, MISSED_BLOCK].map(|block| script.read_block(block)), [None; 2]);
}

/// A majority acknowledges a write to `MISSED_BLOCK` without B. Returns the stamp of `UNCHANGED_BLOCK`.
fn start_with_lagging_member() -> (Script, Stamp) {
    let mut script = Script::start(1);
    script.update_record(switch_quorum);
    script.run_for(SECOND);
    let unchanged = script.write_block(UNCHANGED_BLOCK);
    script.run_for(SECOND / 1000);
    script.hold_writes([(B, script.get_summary(B).sequence)]);
    script.write_block(MISSED_BLOCK);
    script.run_for(SECOND / 10);
    (script, unchanged)
}

#[test]
fn replica_that_left_under_a_majority_keeps_its_unchanged_blocks() {
    let (mut script, unchanged) = start_with_lagging_member();
    script.abandon_writer();
    script.cut_power(&[B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, C]);
    script.cut_power(&[A]);
    assert_exact_return(&mut script, C, unchanged);
}

/// More writes follow the end of its session than a replica keeps extents for.
#[test]
fn replica_that_a_majority_removes_late_keeps_its_unchanged_blocks() {
    let (mut script, unchanged) = start_with_lagging_member();
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.cut_power(&[B]);
    script.release_messages();
    for _ in 0..4 * MAX_WINDOW_WRITES {
        script.write_block(MISSED_BLOCK);
    }
    assert_eq!(script.count_members(), 3);
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.wait_until_in_sync(&[A, C]);
    script.cut_power(&[A]);
    assert_exact_return(&mut script, C, unchanged);
}

/// No generation removes B, and C restarts from a checkpoint.
#[test]
fn lagging_member_of_a_majority_keeps_its_unchanged_blocks() {
    let (mut script, unchanged) = start_with_lagging_member();
    script.cut_power(&[A, B]);
    script.release_messages();
    assert_exact_return(&mut script, C, unchanged);
}

/// B joins on a blank disk while no source can read the first region, and then mounts its own.
#[test]
fn disk_that_is_mounted_late_keeps_its_unchanged_blocks() {
    let mut script = Script::start(1);
    script.write_block(MISSED_BLOCK);
    let unchanged = script.write_block(UNCHANGED_BLOCK);
    script.release_writer();
    script.inject_fault(Fault::BackUpDisk(B));
    script.inject_fault(Fault::WipeDisk(B));
    [A, C].into_iter().for_each(|node| restart_with_read_errors(&mut script, node));
    script.start_nodes(&[B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.write_block(MISSED_BLOCK);
    script.run_for(5 * SECOND);
    script.inject_fault(Fault::RestoreDisk(B));
    script.wait_until_in_sync(&[A, C]);
    assert_exact_return(&mut script, C, unchanged);
}

#[test]
fn peer_dirty_sets_of_many_later_disks_do_not_evict_an_earlier_one() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(MISSED_BLOCK);
    let unchanged = script.write_block(UNCHANGED_BLOCK);
    script.cut_power(&[B]);
    script.write_block(MISSED_BLOCK);
    for (wiped, source) in [(A, C), (C, A)].repeat(3) {
        script.inject_fault(Fault::WipeDisk(wiped));
        script.wait_until_in_sync(&[source]);
        script.start_nodes(&[wiped]);
        script.wait_until_in_sync(&[A, C]);
    }
    script.cut_power(&[A]);
    assert_exact_return(&mut script, C, unchanged);
}
