//! A client leaves, unnoticed by its gateway, while its write waits to be sequenced.

use mirrorvol_core::coordinator::{IoReply, RequestId};
use mirrorvol_sim::{
    content::Stamp,
    oracle::{Operation, OperationKind},
};

use crate::script::{B, BLOCKS, C, SECOND, Script, expect_no_violation};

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
    for kind in [OperationKind::Read, OperationKind::ReadAllocation] {
        let (mut script, write) = start_with_abandoned_write();
        let read = script.submit_operation(script.host, Operation::from_block(kind, BLOCKS[0]));
        assert_eq!(script.read_block(BLOCKS[1]), Some(Stamp::ZERO));
        script.run_for(SECOND / 10);
        script.start_nodes(&[B, C]);
        assert!(matches!(expect_no_violation(script.simulation.wait_for_reply(read)), Some(Ok(_))));
        script.assert_converged(&[(BLOCKS[0], Stamp::from_request(write))]);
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
