//! A node's planned stop.

use std::time::Duration;

use mirrorvol_sim::{
    cluster::Process,
    naming::NodeIndex,
    oracle::OperationKind::{Read, Write},
    simulation::Fault,
};

use crate::{
    open_loop::MILLISECOND,
    script::{A, B, BLOCKS, C, SECOND, Script},
};

impl Script {
    fn is_handed_off(&self, node: NodeIndex) -> bool {
        self.simulation.cluster.get_node(node).unwrap().count_pending_handoffs() == 0
    }

    #[track_caller]
    fn assert_requests_are_fast(&mut self) {
        let latencies = self.run_open_loop(&[Write, Read], SECOND / 2);
        let max_latency = latencies.into_iter().max().unwrap();
        assert!(max_latency < Duration::from_millis(20), "max_latency={max_latency:?}");
    }
}

#[test]
fn no_request_waits_for_etcd_during_a_handoff_or_after_it() {
    let mut script = Script::start(1);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.inject_fault(Fault::BeginHandoff(C));
    script.assert_requests_are_fast();
    assert!(!script.is_handed_off(C));
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.wait_until("the handoff ends", |script| script.is_handed_off(C));
    assert_eq!(script.count_members(), 2);

    script.cut_off_host(script.host, &[Process::Metadata]);
    script.inject_fault(Fault::ShutDownNode(C));
    script.assert_requests_are_fast();
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.assert_converged(&[]);
}

#[test]
fn nodes_that_stop_together_stay_members() {
    for nodes in [&[B, C][..], &[A, B, C]] {
        let mut script = Script::start(1);
        nodes.iter().for_each(|&node| script.inject_fault(Fault::BeginHandoff(node)));
        script.assert_requests_are_fast();
        assert_eq!(script.count_members(), 3);
    }
}

#[test]
fn node_that_the_write_quorum_needs_serves_until_it_exits_and_does_not_wait() {
    let mut script = Script::start(1);
    script.cut_power(&[A]);
    script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::BeginHandoff(C));
    script.assert_requests_are_fast();
    assert!(script.is_handed_off(C));
}

#[test]
fn node_that_is_handed_off_replaces_a_member_that_fails() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BeginHandoff(C));
    script.wait_until("the handoff ends", |script| script.is_handed_off(C));
    script.cut_power(&[A]);
    script.run_for(100 * MILLISECOND);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[B, C]);
}

#[test]
fn new_owner_omits_a_stopping_node() {
    let mut script = Script::start(1);
    script.release_writer();
    script.inject_fault(Fault::BeginHandoff(C));
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    assert_eq!((script.count_members(), script.is_handed_off(C)), (2, true));
}
