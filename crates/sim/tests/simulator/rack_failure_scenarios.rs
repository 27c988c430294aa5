//! What a volume postpones after a member's failure, and what ends that.

use std::time::Duration;

use mirrorvol_core::{
    message::{OwnerReply, OwnerRequest, Reply},
    record::Availability,
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    naming::{NodeIndex, get_node_name},
    simulation::Fault,
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, get_owner_request};

const MILLISECOND: Duration = Duration::from_millis(1);

impl Script {
    /// Breaks the link to `node`, and keeps its session closed until `member` has prepared its removal.
    pub fn break_connection_until_proposal(&mut self, node: NodeIndex, member: NodeIndex) {
        self.hold_messages(move |channel, message| {
            matches!(get_owner_request(channel, message, &[node]), Some(OwnerRequest::Open { .. }))
                || matches!(
                    message,
                    Message::Reply(Reply::Owner { body: OwnerReply::Prepared(_), .. })
                )
        });
        self.break_connection(self.host, node);
        self.wait_until("the proposal", |script| script.get_summary(member).prepared.is_some());
        self.release_messages();
    }

    fn suspend_session(&mut self, node: NodeIndex) {
        self.cut_power(&[node]);
        self.run_for(SECOND);
        let coordinator = self.simulation.cluster.get_coordinator_mut(self.host).unwrap();
        assert!(coordinator.suspend_session(&get_node_name(node)));
        self.run_for(SECOND);
    }
}

#[test]
fn idle_volume_delays_a_removal_and_writes_its_record_once() {
    let mut script = Script::start(1);
    let (start_time, version) = (script.simulation.get_time(), script.get_record().version);
    script.cut_power(&[C]);
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.get_record().version, version + 1);
    let delay = script.simulation.get_time() - start_time;
    assert!((50 * MILLISECOND..600 * MILLISECOND).contains(&delay), "delay={delay:?}");
}

#[test]
fn request_ends_the_delay_of_a_removal() {
    for is_write in [true, false] {
        let mut script = Script::start(1);
        script.cut_power(&[C]);
        script.run_for(20 * MILLISECOND);
        assert_eq!(script.count_members(), 3);
        let start_time = script.simulation.get_time();
        match is_write {
            true => _ = script.write_block(BLOCKS[0]),
            false => _ = script.read_block(BLOCKS[0]),
        }
        script.wait_until_in_sync(&[A, B]);
        let latency = script.simulation.get_time() - start_time;
        assert!(latency < 10 * MILLISECOND, "is_write={is_write}, latency={latency:?}");
    }
}

#[test]
fn suspended_session_is_reopened_when_it_is_resumed() {
    let mut script = Script::start(1);
    script.suspend_session(C);
    script.start_nodes(&[C]);
    script.run_for(5 * SECOND);
    assert_eq!(script.count_members(), 2);
    let now = script.simulation.get_time();
    let coordinator = script.simulation.cluster.get_coordinator_mut(script.host).unwrap();
    coordinator.resume_session(&get_node_name(C), now);
    script.wait_until_in_sync(&[A, B, C]);
}

#[test]
fn suspended_session_is_reopened_when_writes_need_it() {
    let mut script = Script::start(1);
    script.suspend_session(C);
    script.start_nodes(&[C]);
    script.cut_power(&[B]);
    script.write_block(BLOCKS[0]);
}

/// D has replaced the absent B, and shares the rack of A.
fn start_with_shared_rack() -> Script {
    let mut script = Script::start_with(1, 2, 4);
    script.cut_power(&[B]);
    script.update_record(|record| {
        let racks = [(A, "first"), (B, "second"), (C, "third"), (D, "first")];
        let racks = racks.map(|(node, rack)| (get_node_name(node), rack.parse().unwrap()));
        (record.membership.has_shared_rack, record.membership.racks) = (true, racks.into());
    });
    script.assign_node(D);
    script.wait_until_in_sync(&[A, C, D]);
    script
}

#[test]
fn two_replicas_of_one_rack_acknowledge_no_write() {
    for fault in [Fault::SetPaused(Process::Node(C), true), Fault::CutPower(C)] {
        let mut script = start_with_shared_rack();
        let stamp = script.write_block(BLOCKS[1]);
        script.inject_fault(fault);
        let id = script.submit_write(BLOCKS[0]);
        assert!(!script.wait_for_acknowledgement(id));
        assert_eq!(script.get_record().status.report.availability, Availability::ReadOnly);
        assert_eq!(script.read_block(BLOCKS[1]), Some(stamp));
        script.start_nodes(&[B]);
        assert!(script.wait_for_acknowledgement(id));
    }
}

#[test]
fn stalled_replica_of_a_shared_rack_is_ejected() {
    let mut script = start_with_shared_rack();
    script.inject_fault(Fault::SetPaused(Process::Node(A), true));
    script.write_block(BLOCKS[0]);
    assert_eq!(script.count_members(), 2);
}
