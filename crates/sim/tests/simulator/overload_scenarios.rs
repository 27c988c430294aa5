//! Requests that queue for longer than the I/O timeout, while every replica answers.

use std::{cell::RefCell, rc::Rc};

use mirrorvol_core::{
    coordinator::CoordinatorConfig,
    message::{OwnerReply, OwnerRequest, Reply},
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::BLOCK_SECTORS,
    oracle::{Operation, OperationKind},
    simulation::Fault,
};

use crate::script::{A, B, BLOCKS, C, LONG_RUN_BLOCKS, SECOND, Script, get_owner_request};

#[test]
fn write_that_queues_behind_progressing_ones_does_not_time_out() {
    let mut script = Script::start(1);
    let ids = BLOCKS.map(|block| script.submit_write(block));
    let first_sequence = script.get_summary(A).sequence;
    for stored_count in 0..ids.len() as u64 {
        script.hold_messages(move |channel, message| {
            matches!(get_owner_request(channel, message, &[A, B, C]),
                Some(OwnerRequest::Write { write, .. })
                    if write.sequence > first_sequence + stored_count)
        });
        script.run_for(CoordinatorConfig::default().io_timeout * 2 / 3);
    }
    script.release_messages();
    assert_eq!(ids.map(|id| script.wait_for_acknowledgement(id)), [true; 4]);
    assert_eq!(script.count_members(), 3);
}

#[test]
fn later_reads_do_not_keep_a_blocked_write_from_timing_out() {
    let mut script = Script::start(1);
    script.cut_power(&[B, C]);
    script.run_for(SECOND);
    let id = script.submit_write(BLOCKS[0]);
    for _ in 0..CoordinatorConfig::default().io_timeout.as_secs() {
        assert!(script.read_block(BLOCKS[1]).is_some());
        script.run_for(SECOND);
    }
    script.start_nodes(&[B, C]);
    assert!(!script.wait_for_acknowledgement(id));
}

/// Submits a write every 100 ms for 3 s, and delivers each after 1 s.
fn start_with_queued_writes() -> Script {
    let mut script = Script::start(1);
    let first_sequence = script.get_summary(A).sequence;
    for index in 0..30_u64 {
        let limit = first_sequence + index.saturating_sub(10);
        script.hold_writes([(A, limit), (B, limit), (C, limit)]);
        script.submit_write(index);
        script.run_for(SECOND / 10);
    }
    script
}

#[test]
fn pause_that_is_as_long_as_the_queue_ejects_nothing_and_a_longer_one_does() {
    let mut script = start_with_queued_writes();
    script.hold_writes([(C, script.get_summary(C).sequence)]);
    script.run_for(3 * SECOND / 2);
    assert_eq!(script.count_members(), 3);
    script.run_for(3 * SECOND);
    assert_eq!(script.count_members(), 2);
}

#[test]
fn member_whose_confirmation_queues_behind_its_bulk_reads_is_not_ejected() {
    let mut script = Script::start(1);
    let head_id = script.get_record().get_head_id();
    let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
    for _ in 0..10 {
        let operation = Operation { kind: OperationKind::Read, sectors: sectors.clone() };
        script.submit_operation(script.host, operation);
    }
    for answer_count in 0..30 {
        // B answers one read every 10 ms. It is sent all 30 parts at the start.
        script.hold_messages(move |channel, message| {
            matches!((channel, message),
                (Channel::Replies(connection), Message::Reply(Reply::Owner { body: OwnerReply::Read { id, .. }, .. }))
                    if connection.node == B && *id > answer_count)
        });
        script.run_for(SECOND / 100);
        assert_eq!(script.get_record().get_head_id(), head_id, "answer_count={answer_count}");
    }
}

/// Submits a paced write and then one to `block`. Returns whether that is sequenced before the last part.
fn does_small_write_pass_paced_parts(block: u64) -> bool {
    let mut script = Script::start(1);
    // The simulator paces the requests with odd tags.
    if script.submit_write(BLOCKS[3]).tag % 2 == 1 {
        script.submit_write(BLOCKS[3]);
    }
    script.run_for(SECOND);
    let last_write = Rc::new(RefCell::new(None));
    let observed = last_write.clone();
    script.hold_messages(move |channel, message| {
        if let Some(OwnerRequest::Write { write, .. }) = get_owner_request(channel, message, &[A]) {
            observed.replace(Some(write.extent));
        }
        false
    });
    let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
    let bulk_id =
        script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
    let small_id = script.continue_with_pacing(Operation::from_block(OperationKind::Write, block));
    assert!([small_id, bulk_id].into_iter().all(|id| script.wait_for_acknowledgement(id)));
    last_write.take().unwrap().block_count > 1
}

#[test]
fn small_write_passes_the_paced_parts_of_its_volume_unless_it_overlaps_one() {
    assert!(does_small_write_pass_paced_parts(BLOCKS[1]));
    assert!(!does_small_write_pass_paced_parts(LONG_RUN_BLOCKS - 1));
}

#[test]
fn read_leaves_a_silent_node_although_overload_tolerates_a_longer_lag() {
    let mut script = start_with_queued_writes();
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.release_messages();
    let start_time = script.simulation.get_time();
    let ids = [40, 41, 42].map(|block| {
        script.submit_operation(script.host, Operation::from_block(OperationKind::Read, block))
    });
    for id in ids {
        assert!(matches!(script.simulation.wait_for_reply(id), Ok(Some(Ok(_)))));
    }
    let wait = script.simulation.get_time() - start_time;
    assert!(wait < 2 * SECOND, "wait={wait:?}");
}
