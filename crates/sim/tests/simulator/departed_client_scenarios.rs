//! A client leaves, unnoticed by its gateway, while its write waits to be sequenced.

use mirrorvol_core::coordinator::{IoReply, RequestId};
use mirrorvol_sim::{
    content::{BLOCK_SECTORS, Stamp},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault},
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation};

const DEPARTED_CLIENT: u64 = 1000;

/// Returns the abandoned write, which waits because the volume is read-only.
fn start_with_abandoned_write() -> (Script, RequestId) {
    let mut script = Script::start(1);
    script.cut_power(&[B, C]);
    script.run_for(SECOND);
    let write = Operation::from_block(OperationKind::Write, BLOCKS[0]);
    let id = script.simulation.submit_operation(script.host, DEPARTED_CLIENT, write);
    script.simulation.cluster.disconnect_client(script.host, DEPARTED_CLIENT);
    (script, expect_no_violation(id))
}

#[test]
fn abandoned_write_does_not_replace_a_block_that_another_connection_has_read() {
    let (mut script, write) = start_with_abandoned_write();
    let operation = Operation::from_block(OperationKind::Read, BLOCKS[0]);
    let read = script.submit_operation(script.host, operation);
    assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
    script.run_for(SECOND / 10);
    script.start_nodes(&[B, C]);
    assert!(matches!(expect_no_violation(script.simulation.wait_for_reply(read)), Some(Ok(_))));
    script.assert_converged(&[(BLOCKS[0], Stamp::from_request(write))]);
}

fn assert_reported_as_data(script: &mut Script) {
    let operation = Operation::from_block(OperationKind::ReadAllocation, BLOCKS[0]);
    let id = script.submit_operation(script.host, operation);
    let reply = expect_no_violation(script.simulation.wait_for_reply(id));
    assert!(matches!(&reply, Some(Ok(IoReply::Allocation(runs))) if !runs[0].is_zero), "{reply:?}");
}

#[test]
fn block_status_of_a_read_only_volume_waits_for_no_write() {
    assert_reported_as_data(&mut start_with_abandoned_write().0);
}

#[test]
fn block_status_reports_the_block_of_a_write_that_waits_for_its_fetch_as_data() {
    // The fetch of the next block outlasts the query if it asks the corrupt members first.
    for corrupt_nodes in [[A, B], [A, C], [B, C]] {
        let (mut script, block) = (Script::start(1), BLOCKS[0] + 1);
        script.write_block(block);
        script.run_for(30 * SECOND);
        for node in corrupt_nodes {
            let corruption = Corruption::DataBit;
            script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
        let sectors = BLOCKS[0] * BLOCK_SECTORS..block * BLOCK_SECTORS + 1;
        let write = Operation { kind: OperationKind::Write, sectors };
        expect_no_violation(script.simulation.submit_operation(
            script.host,
            DEPARTED_CLIENT,
            write,
        ));
        assert_reported_as_data(&mut script);
    }
}

#[test]
fn read_proceeds_once_the_abandoned_write_is_cancelled_or_has_timed_out() {
    for is_noticed in [false, true] {
        let (mut script, _) = start_with_abandoned_write();
        let operation = Operation::from_block(OperationKind::Read, BLOCKS[0]);
        let read = script.submit_operation(script.host, operation);
        if is_noticed {
            expect_no_violation(script.simulation.cluster.cancel_departed_clients(script.host));
        } else {
            script.run_for(script.simulation.cluster.coordinator_config.io_timeout - SECOND / 10);
        }
        let result = expect_no_violation(script.simulation.wait_for_reply(read));
        assert!(matches!(result, Some(Ok(IoReply::Data(_)))), "{result:?}");
        script.start_nodes(&[B, C]);
        script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
    }
}

#[test]
fn read_passes_a_waiting_write_of_its_own_connection() {
    let mut script = Script::start(1);
    script.cut_power(&[B, C]);
    script.run_for(SECOND);
    let write = script.submit_write(BLOCKS[0]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.start_nodes(&[B, C]);
    assert!(script.wait_for_acknowledgement(write));
}
