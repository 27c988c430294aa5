//! A volume that acknowledges each write on two of its three members.

use mirrorvol_core::{
    coordinator::IoError,
    counter::Sequence,
    message::{OwnerRequest, Request},
    record::ReplicaState,
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::Stamp,
    oracle::{
        Operation,
        OperationKind::{Read, Write},
    },
    simulation::{Corruption, Fault, NodeDelay, switch_quorum},
};
use mirrorvol_storage::FileId;

use crate::{
    open_loop::MILLISECOND,
    script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation, get_owner_request},
};

fn start_with_majority() -> Script {
    let mut script = Script::start_with(1, 2, 4);
    script.update_record(switch_quorum);
    script.run_for(SECOND / 10);
    assert!(script.get_record().has_majority_head());
    script
}

/// Only A and B have a write, whose stamp is returned, when the owner crashes. A's backup lacks it.
fn start_with_lagging_member() -> (Script, Stamp) {
    let mut script = start_with_majority();
    script.inject_fault(Fault::BackUpDisk(A));
    script.hold_writes([(C, Sequence::ZERO)]);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    (script, stamp)
}

#[test]
fn idle_majority_omits_a_silent_member() {
    let mut script = start_with_majority();
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.run_for(13 * SECOND);
    assert_eq!(script.count_members(), 2, "the head keeps its silent member");
}

#[test]
fn idle_majority_keeps_its_generation_while_all_or_none_of_its_members_answer() {
    let mut script = start_with_majority();
    let (head_id, nodes) = (script.get_record().get_head_id(), [A, B, C].map(Process::Node));
    script.run_for(20 * SECOND);
    let version = script.get_record().version;
    script.cut_off_host(script.host, &nodes);
    script.run_for(12 * SECOND);
    script.reconnect_host(script.host, &nodes);
    script.run_for(20 * SECOND);
    let record = script.get_record();
    assert_eq!((record.get_head_id(), record.version), (head_id, version));
}

#[test]
fn no_request_waits_for_one_failed_or_slow_member() {
    let delay = NodeDelay::from_link(60 * MILLISECOND);
    for fault in [
        Fault::SetPaused(Process::Node(C), true),
        Fault::CutPower(C),
        Fault::SetNodeDelay(C, delay),
    ] {
        let mut script = start_with_majority();
        script.inject_fault(fault.clone());
        let longest = script.run_open_loop(&[Write], SECOND).into_iter().max().unwrap();
        assert!(longest < 3 * MILLISECOND, "longest={longest:?} after {fault:?}");
        let longest = script.run_open_loop(&[Write, Read], 6 * SECOND).into_iter().max().unwrap();
        assert!(longest < 8 * MILLISECOND, "longest={longest:?} long after {fault:?}");
        script.simulation.heal_faults().unwrap();
        script.assert_converged(&[]);
        assert!(script.get_record().has_majority_head());
    }
}

#[test]
fn lone_member_is_not_proven_although_it_has_not_restarted() {
    let (mut script, stamp) = start_with_lagging_member();
    script.cut_power(&[A, B]);
    script.attach_writer();
    script.assert_unavailable();
    script.start_nodes(&[A, B]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn rolled_back_member_and_lagging_member_do_not_prove_each_other() {
    let (mut script, stamp) = start_with_lagging_member();
    script.cut_power(&[B]);
    script.restart_from_backup(A);
    script.attach_writer();
    script.run_for(10 * SECOND);
    script.assert_unavailable();
    script.start_nodes(&[B]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn rolled_back_member_and_lagging_member_are_refused_beside_a_blank_one() {
    let (mut script, _) = start_with_lagging_member();
    script.cut_power(&[C]);
    script.inject_fault(Fault::WipeDisk(B));
    script.restart_from_backup(A);
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.run_for(10 * SECOND);
    script.assert_unavailable();
}

/// B answers from its own disk, but its damage hides whether it had the write.
#[test]
fn rolled_back_member_and_lagging_member_are_refused_beside_a_damaged_one() {
    let mut script = start_with_majority();
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::RestoreDisk(node)));
    script.inject_fault(Fault::RemoveFile(B, FileId::Log));
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_awaited(&[]);
}

#[test]
fn two_running_members_continue_with_the_write_that_one_lacks() {
    let (mut script, stamp) = start_with_lagging_member();
    script.cut_power(&[B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}

#[test]
fn member_that_lags_at_the_release_is_not_reported_in_sync() {
    let mut script = start_with_majority();
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);
}

/// The clean release lets the last owner continue from C alone, so A and B do not show the other
/// one that.
#[test]
fn owner_that_did_not_commit_the_head_needs_all_confirmations() {
    let mut script = start_with_majority();
    script.release_writer();
    script.update_record(|record| record.specification.min_write_replicas = 3);
    let reader = script.host + 1;
    script.cut_off_host(reader, &[Process::Node(C)]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.cut_off_host(reader, &[Process::Metadata]);

    script.update_record(|record| record.specification.min_write_replicas = 2);
    script.assign_node(D);
    script.cut_off_host(reader + 1, &[Process::Node(A), Process::Node(B)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    assert_eq!(script.read_block_on(reader, BLOCKS[0]), None);
}

#[test]
fn switch_back_to_all_members_makes_a_lone_member_provable() {
    let mut script = start_with_majority();
    let stamp = script.write_block(BLOCKS[0]);
    script.update_record(switch_quorum);
    script.run_for(SECOND);
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// The simulated time cannot advance while the owner's deadline stays at the present.
#[test]
fn owner_does_not_spin_if_a_member_stalls_during_the_release() {
    let mut script = start_with_majority();
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    script.cut_off_host(script.host, &[Process::Metadata]);
    let (host, start_time) = (script.host, script.simulation.cluster.now);
    expect_no_violation(script.simulation.release_owner(host));
    script.run_steps(2000);
    let elapsed = script.simulation.cluster.now - start_time;
    assert!(elapsed >= SECOND, "2000 steps took {elapsed:?}");
}

#[test]
fn member_without_an_acknowledged_write_is_not_in_sync_after_the_others_fail() {
    use mirrorvol_core::{counter::Sequence, lineage::WriteQuorum, record::ReplicaState};
    let mut script = Script::start(1);
    script.update_record(|record| record.specification.write_quorum = WriteQuorum::Majority);
    script.wait_until("the majority head", |script| script.get_record().has_majority_head());
    script.wait_until_in_sync(&[A, B, C]);
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    script.wait_until("the stall of C", |script| script.list_nodes(ReplicaState::Behind) == [C]);
    script.cut_power(&[A, B]);
    script.wait_until("the report", |script| script.list_nodes(ReplicaState::Offline) == [A, B]);
    assert_eq!(script.list_nodes(ReplicaState::Behind), [C]);
    script.release_messages();
    script.wait_until("C to catch up", |script| script.list_nodes(ReplicaState::InSync) == [C]);
}

/// The fault in the watermark of C is harmless, so C is a second position for the proof.
#[test]
fn write_on_a_removed_and_a_rolled_back_member_is_given_up() {
    let (mut script, _) = start_with_lagging_member();
    script.inject_fault(Fault::BackUpDisk(C));
    script.inject_fault(Fault::RestoreFiles(C, vec![FileId::Watermark]));
    script.start_nodes(&[C]);
    script.restart_from_backup(A);
    script.cut_power(&[B]);
    script.attach_writer();
    script.assert_awaited(&[B]);
    script.remove_node(B);
    script.wait_until_in_sync(&[A, C]);
    assert!(script.simulation.cluster.get_oracle(0).has_reached_limit());
}

#[test]
fn lagging_member_is_no_copy_of_a_block_that_the_others_have_lost() {
    let mut script = start_with_majority();
    script.inject_fault(Fault::BackUpDisk(A));
    script.hold_writes([(C, Sequence::ZERO)]);
    BLOCKS.into_iter().for_each(|block| _ = script.write_block(block));
    script.abandon_writer();
    script.run_for(60 * SECOND);
    script.restart_from_backup(A);
    let (block, corruption) = (BLOCKS[0], Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: B, volume: 0, block, corruption });
    script.hold_messages(|_, message| matches!(message, Message::Request(Request::Peer { .. })));
    script.attach_writer();
    let id = script.submit_operation(script.host, Operation::from_block(Read, block));
    assert_eq!(expect_no_violation(script.simulation.wait_for_reply(id)), None);
    script.release_messages();
    let result = expect_no_violation(script.simulation.wait_for_reply(id));
    assert_eq!(result, Some(Err(IoError::Corrupt { block })));
}

/// B leaves, and C loses its disk before a generation has removed B. So only the bitmap that C adopts
/// from A shows what B has missed. Blocks 1 and 2 share a region, so no digest proves block 1.
#[test]
fn first_of_two_members_that_leave_a_majority_keeps_its_unchanged_blocks() {
    // With a lost block no `Advance` starts a peer dirty set. A keeps no extents for 4,000 writes.
    for (has_lost_block, missed_write_count) in [(false, 1), (true, 1), (false, 4000)] {
        let mut script = Script::start_with(1, 1, 3);
        script.update_record(switch_quorum);
        script.write_block(BLOCKS[1]);
        if has_lost_block {
            script.corrupt_copies(&[A, B, C].map(|node| (node, BLOCKS[1])), Corruption::DataBit);
            script.attach_writer();
            assert_eq!(script.read_block(BLOCKS[1]), None);
        }
        script.update_record(|record| record.specification.min_write_replicas = 2);
        script.run_for(SECOND);
        let unchanged = script.write_block(1);
        script.run_for(SECOND / 100);
        script.cut_off_host(script.host, &[Process::Metadata]);
        script.cut_power(&[B]);
        script.run_for(SECOND / 100);
        (0..missed_write_count).for_each(|_| _ = script.write_block(2));
        script.inject_fault(Fault::WipeDisk(C));
        script.start_nodes(&[C]);
        script.run_for(SECOND);
        assert!(script.get_record().has_majority_head());
        script.reconnect_host(script.host, &[Process::Metadata]);
        script.wait_until_in_sync(&[A, C]);

        script.cut_power(&[A]);
        script.run_for(SECOND);
        script.inject_fault(Fault::ShutDownNode(C));
        script.start_nodes(&[C]);
        script.inject_fault(Fault::SetReadErrorPercent(C, 100));
        script.start_nodes(&[B]);
        script.wait_until_in_sync(&[B, C]);
        assert_eq!([1, 2].map(|block| script.read_block(block)), [Some(unchanged), None]);
    }
}

/// From seed 94867576: a rebuild gives up the wiped B, and only the saved acked position shows the
/// rollback of A.
#[test]
fn generation_starts_at_the_saved_acked_position_after_a_rebuild_with_a_lost_node() {
    let (mut script, _) = start_with_lagging_member();
    script.simulation.cluster.enable_acked_position_publication();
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

#[test]
fn majority_proposal_is_not_committed_after_the_record_requires_all_members() {
    let mut script = Script::start(1);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Prepare(_)))
    });
    script.update_record(switch_quorum);
    script.wait_until("the proposal", |script| script.get_summary(A).prepared.is_some());
    script.update_record(switch_quorum);
    script.release_messages();
    let deadline = script.simulation.get_time() + SECOND;
    while script.simulation.get_time() < deadline {
        script.run_steps(1);
        assert!(!script.get_record().has_majority_head(), "the revoked quorum was committed");
    }
    let stamp = script.write_block(0);
    script.assert_converged(&[(0, stamp)]);
}

/// A and B hang, and the owner releases the volume. Returns whether the gateway's next owner reads.
fn is_read_served_after_release(has_unanswered_write: bool) -> bool {
    let mut script = start_with_majority();
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(5 * SECOND);
    [A, B]
        .into_iter()
        .for_each(|it| script.inject_fault(Fault::SetPaused(Process::Node(it), true)));
    if has_unanswered_write {
        script.submit_write(BLOCKS[1]);
        script.run_for(40 * SECOND);
    }
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    script.release_writer();
    script.run_for(5 * SECOND);
    expect_no_violation(script.simulation.start_owner(script.host, None));
    script.run_for(20 * SECOND);
    script.read_block(BLOCKS[0]) == Some(stamp)
}

#[test]
fn read_only_majority_volume_serves_reads_after_its_client_reconnects() {
    assert!(is_read_served_after_release(false));
    assert!(is_read_served_after_release(true), "the reconnection has ended the reads");
}
