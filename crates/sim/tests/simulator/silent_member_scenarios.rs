//! A member that answers nothing, while no write is sent that would show its lag.

use mirrorvol_core::{
    coordinator::RequestId,
    counter::Sequence,
    message::OwnerRequest,
    record::{Availability, ReplicaState},
};
use mirrorvol_sim::{
    cluster::Process,
    content::Stamp,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault, switch_quorum},
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation, get_owner_request};

fn start_with_quorum(is_majority: bool) -> Script {
    let mut script = Script::start(1);
    if is_majority {
        script.update_record(switch_quorum);
        script.run_for(SECOND / 10);
    }
    assert_eq!(script.get_record().has_majority_head(), is_majority);
    script
}

/// Pauses C, which has the only valid copy of block 0, and submits a write to the second sector of
/// that block. Returns the block's stamp and the request.
fn start_partial_write(is_majority: bool) -> (Script, Stamp, RequestId) {
    let mut script = start_with_quorum(is_majority);
    let stamp = script.write_block(0);
    script.corrupt_copies(&[(A, 0), (B, 0)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND / 10);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    let operation = Operation { kind: OperationKind::Write, sectors: 1..2 };
    let id = script.submit_operation(script.host, operation);
    (script, stamp, id)
}

#[test]
fn partial_write_that_needs_a_paused_member_does_not_block_later_writes() {
    for is_majority in [false, true] {
        let (mut script, stamp, id) = start_partial_write(is_majority);
        // An earlier write to another block would pass it, and would get C ejected instead.
        let reply = expect_no_violation(script.simulation.wait_for_reply(id));
        assert!(matches!(reply, Some(Err(_))), "reply={reply:?}");
        let later_stamp = script.write_block(BLOCKS[1]);
        script.inject_fault(Fault::SetPaused(Process::Node(C), false));
        script.wait_until("the loss", |script| {
            script.get_record().status.lost_blocks.block_count == 1
        });
        script.wait_until("the repair", |script| {
            script.get_record().status.lost_blocks.block_count == 0
        });
        script.assert_converged(&[(0, stamp), (BLOCKS[1], later_stamp)]);
    }
}

#[test]
fn partial_write_succeeds_after_a_short_pause_of_the_only_valid_copy() {
    for is_majority in [false, true] {
        let (mut script, stamp, id) = start_partial_write(is_majority);
        script.run_for(2 * SECOND);
        script.inject_fault(Fault::SetPaused(Process::Node(C), false));
        assert!(script.wait_for_acknowledgement(id), "is_majority={is_majority}");
        script.assert_converged(&[(0, stamp)]);
    }
}

/// C alone cannot confirm the record after the etcd restart, so the drain cannot store the last
/// write on it.
fn release_after_refusal(script: &mut Script) {
    script.wait_until("the refusal", |script| {
        matches!(script.get_record().status.report.availability, Availability::Unavailable { .. })
    });
    script.release_writer();
}

#[test]
fn member_that_lags_at_a_release_after_an_etcd_restart_is_not_reported_in_sync() {
    let mut script = start_with_quorum(true);
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    script.cut_power(&[A, B]);
    script.simulation.cluster.restart_metadata();
    release_after_refusal(&mut script);
    assert!(script.get_record().is_clean_release());
    assert_eq!(script.list_nodes(ReplicaState::Behind), [C]);
}

/// A and B may have stored the write, and the next owner then adopts it.
#[test]
fn member_without_an_unanswered_write_at_a_release_after_an_etcd_restart_is_not_reported_in_sync() {
    let mut script = start_with_quorum(true);
    script.hold_writes([(C, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.wait_until("the write on A", |script| script.get_summary(A).sequence > Sequence::ZERO);
    script.cut_power(&[A, B]);
    script.simulation.cluster.restart_metadata();
    release_after_refusal(&mut script);
    assert_eq!(script.list_nodes(ReplicaState::Behind), [C]);
}

/// The owner releases at once, before C has lagged long enough to count as slow.
#[test]
fn member_that_lags_at_a_release_for_a_missing_write_is_not_reported_in_sync() {
    let mut script = start_with_quorum(true);
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[0]);
    let owner = script.simulation.cluster.get_coordinator(script.host).unwrap();
    let mut missing_position = owner.get_acked_position().unwrap();
    missing_position.sequence += 1;
    let result = script.simulation.cluster.update_record(0, |record| {
        record.add_saved_acked_position(missing_position);
    });
    result.unwrap();
    // The oracle ends the run at the closure, since no restore explains the forged position.
    let limit = script.simulation.get_time() + SECOND;
    while script.get_record().membership.owner.is_some() {
        assert!(script.simulation.run_step(limit).unwrap(), "the owner has not released");
    }
    assert_eq!(script.list_nodes(ReplicaState::Behind), [C]);
}

/// A third member that keeps returning would otherwise restart the hung one's timeout for ever.
#[test]
fn member_that_does_not_answer_an_abandoned_proposal_is_ejected() {
    let mut script = Script::start(1);
    script.run_for(5 * SECOND);
    script.inject_fault(Fault::SetDiskHung(B, true));
    script.break_connection_until_proposal(C, A);
    script.run_for(2 * SECOND);
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, C]);
}

/// A replica drops such an entry at the next write, and its owner never abandons it.
#[test]
fn no_write_follows_a_new_owners_entry_that_a_silent_member_delays() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    let id = script.submit_write(BLOCKS[1]);
    script.run_for(SECOND / 100);
    let summary = script.get_summary(A);
    assert_eq!(summary.prepared.as_ref().map(|it| it.start_sequence), Some(summary.sequence));
    script.release_messages();
    assert!(script.wait_for_acknowledgement(id));
}

fn assert_read_awaits_release(script: &mut Script, block: u64) {
    let id =
        script.submit_operation(script.host, Operation::from_block(OperationKind::Read, block));
    script.run_for(SECOND / 10);
    script.release_messages();
    let result = expect_no_violation(script.simulation.wait_for_reply(id));
    assert!(matches!(result, Some(Ok(_))), "the read ended with {result:?}");
}

/// The check of C's snapshots delays its resync, or C stalls at the end of that resync.
#[test]
fn read_awaits_a_lagging_member_that_has_the_only_valid_copy() {
    for is_resync_delayed in [true, false] {
        let mut script = Script::start_with_snapshot();
        script.update_record(switch_quorum);
        script.corrupt_copies(&[(A, 0), (B, 0)], Corruption::DataBit);
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script.cut_power(&[C]);
        script.write_block(BLOCKS[1]);
        script.hold_messages(move |channel, message| {
            match get_owner_request(channel, message, &[A, B, C]) {
                Some(OwnerRequest::ListChanges { .. }) => is_resync_delayed,
                request => matches!(request, Some(OwnerRequest::FinishResync { .. })),
            }
        });
        script.start_nodes(&[C]);
        script.wait_until("C has answered", |it| it.list_nodes(ReplicaState::Behind) == [C]);
        assert!(script.get_record().has_majority_head());
        assert_read_awaits_release(&mut script, 0);
    }
}

#[test]
fn read_awaits_an_added_member_before_its_owner_knows_of_the_commit() {
    let mut script = Script::start(1);
    script.write_block(0);
    script.cut_power(&[C]);
    script.run_for(60 * SECOND);
    script.start_nodes(&[C]);
    script.wait_until("the commit", |script| script.count_members() == 3);
    script.hold_messages(|channel, _| channel.get_ends().0 == Process::Metadata);
    for node in [A, B] {
        let corruption = Corruption::DataBit;
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block: 0, corruption });
    }
    assert_read_awaits_release(&mut script, 0);
}

fn count_members_after_requests(kind: OperationKind) -> usize {
    let mut script = Script::start(1);
    script.write_block(0);
    script.run_for(10 * SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    for _ in 0..4 {
        script.submit_operation(script.host, Operation::from_block(kind, 0));
        script.run_for(2 * SECOND);
    }
    script.count_members()
}

#[test]
fn block_status_ejects_a_silent_member() {
    assert_eq!(count_members_after_requests(OperationKind::Write), 2);
    let member_count = count_members_after_requests(OperationKind::ReadAllocation);
    assert_eq!(member_count, 2, "block status keeps waiting for the silent member");
}
