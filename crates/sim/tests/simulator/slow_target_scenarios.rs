//! The target of a resync stores writes more slowly than a guest sends them.

use std::time::Duration;

use mirrorvol_core::{
    counter::Sequence,
    lineage::WriteQuorum,
    message::{OwnerRequest, Priority},
    record::ReplicaState,
};
use mirrorvol_sim::{
    cluster::Process,
    content::BLOCK_SECTORS,
    oracle::{
        Operation,
        OperationKind::{Write, WriteZeros},
    },
    simulation::{Fault, NodeDelay},
};

use crate::{
    open_loop::MILLISECOND,
    script::{A, B, BLOCKS, C, LONG_RUN_BLOCKS, SECOND, Script, get_owner_request},
};

/// The guest sends a write of 520 KiB in each such interval.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the longest latency.
fn run_bulk_writer(script: &mut Script, duration: Duration) -> Duration {
    let (end_time, mut longest) = (script.simulation.get_time() + duration, Duration::ZERO);
    while script.simulation.get_time() < end_time {
        let operation = Operation { kind: Write, sectors: 0..LONG_RUN_BLOCKS * BLOCK_SECTORS };
        let start_time = script.simulation.get_time();
        let id = script.submit_operation(script.host, operation);
        assert!(script.wait_for_acknowledgement(id));
        let latency = script.simulation.get_time() - start_time;
        longest = longest.max(latency);
        script.run_for(WRITE_INTERVAL.saturating_sub(latency));
    }
    longest
}

/// C returns behind a link that delivers one message in each `message_interval`.
fn start_slow_target(message_interval: Duration) -> Script {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_message_interval(message_interval)));
    script.start_nodes(&[C]);
    script
}

#[test]
fn slow_target_delays_no_write_and_joins_once_it_keeps_up() {
    let mut control = Script::start(1);
    control.cut_power(&[C]);
    let max_latency = run_bulk_writer(&mut control, 4 * SECOND) + 5 * MILLISECOND;
    for interval_millis in [10, 30] {
        let mut script = start_slow_target(interval_millis * MILLISECOND);
        let longest = run_bulk_writer(&mut script, 4 * SECOND);
        assert!(longest < max_latency, "longest={longest:?}, interval_millis={interval_millis}");
        assert!(script.are_in_sync(&[A, B]));
        let reason = script.get_record().status.report.replicas[C].reason.clone().unwrap();
        assert!(reason.contains("it did not keep up with the writes"), "{reason}");

        script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::default()));
        script.assert_converged(&[]);
    }
}

#[test]
fn target_with_a_complete_copy_does_not_join_while_it_lags() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(60 * MILLISECOND)));
    script.start_nodes(&[C]);
    let longest = script.run_open_loop(&[Write], 4 * SECOND).into_iter().max().unwrap();
    assert_eq!(script.get_statistics(C).finished_resync_count, 1);
    assert!(longest < 10 * MILLISECOND && script.are_in_sync(&[A, B]), "longest={longest:?}");

    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::default()));
    script.assert_converged(&[]);
}

/// The stream that the target has stored ends before the acknowledged writes, and proves only those.
#[test]
fn takeover_after_an_overflow_keeps_the_writes_that_the_target_lacks() {
    let mut script = start_slow_target(30 * MILLISECOND);
    run_bulk_writer(&mut script, 2 * SECOND);
    let stamp = script.write_block(BLOCKS[2]);
    let stream_sequence = script.get_replica(C).stream_sequence;
    assert!((Sequence(2)..script.get_summary(A).sequence).contains(&stream_sequence));
    script.crash_writer();
    script.cut_power(&[A, B, C]);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::default()));
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[2], stamp)]);
}

#[test]
fn slow_target_becomes_a_member_if_the_write_quorum_needs_it() {
    let mut script = start_slow_target(30 * MILLISECOND);
    run_bulk_writer(&mut script, 2 * SECOND);
    script.cut_power(&[A]);
    script.wait_until_in_sync(&[B, C]);
    run_bulk_writer(&mut script, SECOND);
    assert_eq!(script.list_nodes(ReplicaState::InSync), [B, C]);
}

#[test]
fn resync_from_the_last_current_replica_is_unpaced_although_writes_continue() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[B, C]);
    script.write_block(BLOCKS[1]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]),
            Some(OwnerRequest::BeginResync(plan)) if plan.priority != Priority::Urgent)
    });
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, C]);
}

#[test]
fn lagging_target_joins_a_majority_because_no_write_waits_for_it() {
    let mut script = Script::start(1);
    script.update_record(|record| record.specification.write_quorum = WriteQuorum::Majority);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    script.wait_until("the removal of C", |script| script.count_members() == 2);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(60 * MILLISECOND)));
    script.start_nodes(&[C]);
    let longest = script.run_open_loop(&[Write], 4 * SECOND).into_iter().max().unwrap();
    assert_eq!(script.count_members(), 3);
    assert!(longest < 10 * MILLISECOND, "longest={longest:?}");
}

#[test]
fn preallocation_does_not_wait_for_the_reservation_of_a_target_with_space() {
    let mut script = Script::start(1);
    script.start_partial_copy();
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    let kind = WriteZeros { keep_allocated: true };
    let start_time = script.simulation.get_time();
    let id = script.submit_operation(script.host, Operation::from_block(kind, 0));
    assert!(script.wait_for_acknowledgement(id));
    let wait = script.simulation.get_time() - start_time;
    assert!(wait < SECOND / 50, "wait={wait:?}");
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    script.release_messages();
    script.assert_converged(&[]);
}
