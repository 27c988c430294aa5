//! A request that waits for one slow or absent replica. It must end, and must not block others.

use std::time::Duration;

use mirrorvol_core::{
    block::{BLOCK_BYTES, MAX_MESSAGE_BLOCKS},
    coordinator::IoReply,
    record::ReplicaState,
};
use mirrorvol_sim::{
    cluster::Process,
    content::{BLOCK_SECTORS, Layout, Stamp},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, DISK_BYTES, Fault, NodeDelay, switch_quorum},
};

use crate::{
    open_loop::MILLISECOND,
    script::{A, B, BLOCKS, C, SECOND, Script},
};

const PREALLOCATION: OperationKind = OperationKind::WriteZeros { keep_allocated: true };

/// Returns the latency of a request of `kind`, which must succeed before the I/O timeout.
fn measure_write(script: &mut Script, kind: OperationKind) -> Duration {
    let start_time = script.simulation.get_time();
    let id = script.submit_operation(script.host, Operation::from_block(kind, BLOCKS[1]));
    assert!((0..6).any(|_| script.wait_for_acknowledgement(id)), "{kind:?} was not acknowledged");
    script.simulation.get_time() - start_time
}

/// C is ejected and idle when B fails, so no reply to an earlier write restarts its timeout.
#[test]
fn slow_replica_becomes_a_member_when_writes_need_it() {
    for delay in [400 * MILLISECOND, 800 * MILLISECOND] {
        for kind in [OperationKind::Write, PREALLOCATION] {
            let mut script = Script::start(1);
            script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(delay)));
            script.write_block(BLOCKS[0]);
            script.run_for(4 * SECOND);
            assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);
            script.cut_power(&[B]);
            measure_write(&mut script, kind);
            for _ in 0..3 {
                let latency = measure_write(&mut script, kind);
                assert!(latency < 5 * delay, "latency={latency:?} with delay={delay:?}, {kind:?}");
            }
        }
    }
}

#[test]
fn slow_resync_target_becomes_a_member_when_writes_need_it() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_link(2200 * MILLISECOND)));
    script.write_block(BLOCKS[0]);
    script.run_for(2 * SECOND);
    script.cut_power(&[B]);
    script.submit_write(BLOCKS[1]);
    script.run_for(60 * SECOND);
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, C]);
    measure_write(&mut script, OperationKind::Write);
}

#[test]
fn slow_disk_of_a_required_member_stops_no_write() {
    let mut script = Script::start_with(1, 3, 3);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_disk(800 * MILLISECOND)));
    script.crash_writer();
    script.attach_writer();
    measure_write(&mut script, OperationKind::Write);
}

/// The owner learns of the outage only from the commit that ejects C.
#[test]
fn member_that_pauses_while_etcd_is_unreachable_lets_writes_continue() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(12 * SECOND);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.run_for(15 * SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    let id = script.submit_write(BLOCKS[1]);
    script.run_for(SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    assert!(script.wait_for_acknowledgement(id));
    script.write_block(BLOCKS[2]);
}

#[test]
fn reads_that_wait_for_absent_members_block_no_other_read() {
    // Their parts exceed the 2,048 blocks that one volume may have outstanding on its nodes.
    const PART_COUNT: usize = 40;
    let mut script = Script::start(1);
    script.write_block(0);
    let stamp = script.write_block(BLOCKS[1]);
    script.corrupt_copies(&[(A, 0)], Corruption::DataBit);
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[1]), Some(stamp));
    let sectors = 0..MAX_MESSAGE_BLOCKS * BLOCK_SECTORS;
    let operation = Operation { kind: OperationKind::Read, sectors };
    let ids = [(); PART_COUNT].map(|()| script.submit_operation(script.host, operation.clone()));
    script.run_for(SECOND);
    assert_eq!(script.read_block(BLOCKS[1]), Some(stamp));

    script.start_nodes(&[B, C]);
    for id in ids {
        let reply = script.simulation.wait_for_reply(id).unwrap();
        assert!(matches!(reply, Some(Ok(IoReply::Data(_)))), "reply={reply:?}");
    }
}

#[test]
fn preallocation_does_not_wait_for_a_paused_replica() {
    for is_majority in [false, true] {
        let mut script = Script::start(1);
        if is_majority {
            script.update_record(switch_quorum);
            script.run_for(SECOND);
        }
        script.inject_fault(Fault::SetPaused(Process::Node(C), true));
        for _ in 0..3 {
            let latency = measure_write(&mut script, PREALLOCATION);
            assert!(latency < 150 * MILLISECOND, "latency={latency:?}, is_majority={is_majority}");
        }
        script.run_for(SECOND);
        script.inject_fault(Fault::SetPaused(Process::Node(C), false));
        script.assert_converged(&[(BLOCKS[1], Stamp::ZERO)]);
        assert_eq!(script.get_count("resync: started"), 0);
    }
}

/// C does not report low space, and has too little for the write that it has not reserved.
#[test]
fn preallocation_that_a_paused_replica_cannot_store_leaves_its_margin_free() {
    const BLOCK_COUNT: u64 = 1000;
    const MARGIN_BYTES: u64 = DISK_BYTES / 20;
    let mut script = Script::start_with_layout(1, 2, 3, Layout::new(0..BLOCK_COUNT));
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND);
    let write_bytes = BLOCK_COUNT * BLOCK_BYTES as u64;
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.inject_fault(Fault::SetAvailableBytes(C, MARGIN_BYTES + write_bytes / 2));
    let operation = Operation { kind: PREALLOCATION, sectors: 0..BLOCK_COUNT * BLOCK_SECTORS };
    let id = script.submit_operation(script.host, operation);
    assert!(script.wait_for_acknowledgement(id));
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    script.run_for(20 * SECOND);
    assert!(script.simulation.get_available_bytes(C) >= MARGIN_BYTES);
    script.write_block(0);
}

#[test]
fn partial_write_reads_a_member_again_whose_read_errors_have_ended() {
    let mut script = Script::start(1);
    script.write_block(0);
    script.corrupt_copies(&[(B, 0), (C, 0)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.inject_fault(Fault::SetReadErrorPercent(A, 100));
    let read_bytes = script.get_statistics(A).read_bytes;
    let id = script
        .submit_operation(script.host, Operation { kind: OperationKind::Write, sectors: 1..2 });
    script.wait_until("the read on A", |script| script.get_statistics(A).read_bytes > read_bytes);
    script.inject_fault(Fault::SetReadErrorPercent(A, 0));
    assert!(script.wait_for_acknowledgement(id));
}
