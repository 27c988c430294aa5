//! Neither status nor the approval of a stop trusts the report of a majority's owner.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering},
};

use crate::harness::{
    Disk, ReplicaState, TestCluster, VolumeState, VolumeStatus, get_replica,
    scenario::{NODE_A, NODE_C, VOLUME, get_region},
    wait_until,
};

const CHECK_STOP: [&str; 4] = ["node", "maintenance", "check", NODE_A];

/// Returns once a write is acknowledged that `NODE_C` lacks, and its owner cannot report that.
/// The status is from before that write.
fn start_with_unreported_lag(
    is_etcd_reachable: &Arc<AtomicBool>,
) -> (TestCluster, Disk, VolumeStatus) {
    let cluster = TestCluster::start_without_ejections();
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
    wait_until("the stop is approved", || cluster.run_command(&CHECK_STOP));

    // The partition stalls the open connections only, so the next controller reaches every node.
    cluster.stop(&["controller"]);
    is_etcd_reachable.store(false, Ordering::SeqCst);
    partition_count.fetch_add(1, Ordering::SeqCst);
    disk.write(get_region(0));
    cluster.start_processes(&["controller"]);
    (cluster, disk, status)
}

#[test]
fn member_that_an_owner_without_etcd_has_lost_is_not_in_sync() {
    let is_etcd_reachable = Arc::new(AtomicBool::new(true));
    let (cluster, _disk, earlier) = start_with_unreported_lag(&is_etcd_reachable);
    let listed: Vec<VolumeStatus> = cluster.query_json(&["volume", "list"]).unwrap();
    for status in listed.into_iter().chain([cluster.get_status(VOLUME)]) {
        let is_in_sync = get_replica(&status, NODE_C).state == ReplicaState::InSync;
        assert!(!is_in_sync || status.epoch > earlier.epoch, "{NODE_C} lacks a write: {status:#?}");
    }
    cluster.wait_for_replica_state(VOLUME, NODE_A, ReplicaState::InSync);
    is_etcd_reachable.store(true, Ordering::SeqCst);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn stop_is_refused_while_an_owner_without_etcd_has_lost_another_member() {
    let (cluster, _disk, status) = start_with_unreported_lag(&Arc::new(AtomicBool::new(true)));
    // Once the gateway's lease has expired, the controller takes over and resyncs the member.
    wait_until("the stop is refused, or follows a takeover", || {
        match cluster.run_command(&CHECK_STOP) {
            Ok(_) if cluster.get_status(VOLUME).epoch > status.epoch => Ok(()),
            Ok(_) => panic!("the stop of {NODE_A} is approved although {NODE_C} lacks a write"),
            Err(error) => error.to_string().contains("too few replicas").then_some(()).ok_or(error),
        }
    });
}
