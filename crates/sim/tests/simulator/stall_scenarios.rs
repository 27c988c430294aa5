//! Writes wait for a replica that keeps its connections and makes no progress.

use std::time::Duration;

use mirrorvol_core::{
    message::{OwnerRequest, Request},
    record::{Availability, ReplicaState},
};
use mirrorvol_sim::{
    cluster::{Channel, Message},
    content::Stamp,
    simulation::{Corruption, Fault, switch_quorum},
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

/// Exceeds two timeouts of 5 s, and is less than one of 10 s and one of 5 s.
const MAX_OUTAGE: Duration = Duration::from_secs(13);

impl Script {
    fn assert_writable_after_outage(&mut self) {
        self.run_for(MAX_OUTAGE);
        assert_eq!(self.get_record().status.report.availability, Availability::Writable);
        self.write_block(3);
    }
}

#[test]
fn restoration_does_not_wait_for_the_stalled_resync_of_another_replica() {
    let mut script = Script::start_with_outdated_replica();
    script.release_writer();
    script.run_for(60 * SECOND);
    let (block, corruption) = (script.get_first_saved_block(), Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    script.cut_power(&[A]);
    script.inject_fault(Fault::WipeDisk(B));
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B]), Some(OwnerRequest::BeginResync(_)))
    });
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_writable_after_outage();
    script.run_for(SECOND);
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
}

#[test]
fn dependency_check_leaves_a_hung_source_and_avoids_it_for_a_limited_time() {
    let mut script = Script::start_with_outdated_replica();
    for (idle_time, hung_node, max_delay, block) in [
        (60 * SECOND, A, 7 * SECOND, BLOCKS[1]),
        (60 * SECOND, A, 2 * SECOND, BLOCKS[2]),
        (300 * SECOND, B, 2 * SECOND, BLOCKS[0]),
    ] {
        script.write_block(block);
        script.run_for(idle_time);
        script.inject_fault(Fault::SetDiskHung(hung_node, true));
        script.start_nodes(&[C]);
        script.run_for(max_delay);
        let has_started = [ReplicaState::Resyncing, ReplicaState::InSync]
            .into_iter()
            .any(|state| script.list_nodes(state).contains(&C));
        assert!(has_started, "the resync has not started after max_delay={max_delay:?}");
        script.inject_fault(Fault::SetDiskHung(hung_node, false));
        script.wait_until_in_sync(&[A, B, C]);
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
    }
}

#[test]
fn stalled_urgent_resync_restarts_with_a_returned_source() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(0);
    script.release_writer();
    script.cut_power(&[B]);
    script.update_record(|record| record.specification.min_write_replicas = 3);
    script.hold_messages(|channel, message| {
        matches!(channel, Channel::Requests(connection) if connection.node == A)
            && matches!(message, Message::Request(Request::Peer { .. }))
    });
    script.start_nodes(&[C]);
    script.attach_writer();
    script.wait_until("the resync", |it| it.list_nodes(ReplicaState::Resyncing) == [C]);
    script.start_nodes(&[B]);
    script.assert_writable_after_outage();
}

#[test]
fn writes_outlast_a_stall_of_every_disk_that_ends_within_the_io_timeout() {
    for is_majority in [false, true] {
        for interval in [0, 30, 700, 3500].map(Duration::from_millis) {
            for recovery_order in [[A, B, C], [C, B, A]] {
                let mut script = Script::start(1);
                if is_majority {
                    script.update_record(switch_quorum);
                    script.run_for(SECOND);
                }
                let ids = [A, B, C].map(|node| {
                    script.inject_fault(Fault::SetDiskHung(node, true));
                    let id = script.submit_write(BLOCKS[node]);
                    script.run_for(interval);
                    id
                });
                script.run_for(29 * SECOND - 6 * interval);
                for node in recovery_order {
                    script.run_for(interval);
                    script.inject_fault(Fault::SetDiskHung(node, false));
                }
                let is_served = ids.into_iter().all(|id| script.wait_for_acknowledgement(id));
                assert!(is_served, "is_majority={is_majority} interval={interval:?}");
                script.assert_converged(
                    &[A, B, C].map(|it| (BLOCKS[it], Stamp::from_request(ids[it]))),
                );
            }
        }
    }
}
