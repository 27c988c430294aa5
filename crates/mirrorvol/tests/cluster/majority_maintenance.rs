//! The approval of a stop does not trust the report of a majority's owner.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering},
};

use crate::harness::{
    TestCluster, VolumeState,
    scenario::{NODE_A, NODE_C, VOLUME, get_region},
    wait_until,
};

#[test]
fn stop_is_refused_while_an_owner_without_etcd_has_lost_another_member() {
    let cluster = TestCluster::start_without_ejections();
    let is_etcd_reachable = Arc::new(AtomicBool::new(true));
    let endpoint = cluster.start_etcd_proxy({
        let is_etcd_reachable = is_etcd_reachable.clone();
        move || is_etcd_reachable.load(Ordering::SeqCst)
    });
    cluster.redirect_etcd_endpoint("gateway-0", &endpoint);
    let partition_count = Arc::<AtomicUsize>::default();
    cluster.start_node_proxy(NODE_C, partition_count.clone());
    let disk = cluster.attach(VOLUME);
    cluster.run(&["volume", "quorum", VOLUME, "majority"]);
    let status = cluster.wait_for_status(VOLUME, "is a healthy majority", |status| {
        status.active_write_quorum == status.write_quorum && status.state == VolumeState::Healthy
    });
    let check_stop = |node| cluster.run_command(&["node", "maintenance", "check", node]);
    wait_until("the stop is approved", || check_stop(NODE_A));

    // The partition stalls the open connections only, so the next controller reaches every node.
    cluster.stop(&["controller"]);
    is_etcd_reachable.store(false, Ordering::SeqCst);
    partition_count.fetch_add(1, Ordering::SeqCst);
    disk.write(get_region(0));
    cluster.start_processes(&["controller"]);
    // Once the gateway's lease has expired, the controller takes over and resyncs the member.
    wait_until("the stop is refused, or follows a takeover", || match check_stop(NODE_A) {
        Ok(_) if cluster.get_status(VOLUME).epoch > status.epoch => Ok(()),
        Ok(_) => panic!("the stop of {NODE_A} is approved although {NODE_C} lacks a write"),
        Err(error) => error.to_string().contains("too few replicas").then_some(()).ok_or(error),
    });
}
