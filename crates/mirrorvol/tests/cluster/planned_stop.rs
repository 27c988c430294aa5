//! A node hands off its replicas on SIGTERM.

use crate::harness::{MIB, TestCluster, Topology};

const RESYNC_METRIC: &str = "mirrorvol_resync_received_bytes_total";

#[test]
fn stopped_node_has_left_the_generation_and_returns_with_a_short_resync() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", 64 * MIB);
    let disk = cluster.attach("vm");
    disk.write(0..32 * MIB);
    cluster.stop(&["node-0-0"]);
    let logs = cluster.read_logs();
    assert!(logs.contains("handed off the replicas"), "{logs}");
    assert!(logs.contains("ejected the replica on node-0-0: its node is stopping"), "{logs}");
    cluster.pause(&["etcd"]);
    disk.write_blocks(0..16);
    cluster.resume(&["etcd"]);
    cluster.start_processes(&["node-0-0"]);
    cluster.wait_for_metric("node-0-0", RESYNC_METRIC, 1);
    cluster.wait_for_state("vm", mirrorvol_api::VolumeState::Healthy);
    assert!(cluster.read_metric("node-0-0", RESYNC_METRIC) < MIB);
    disk.verify_writes();
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn node_stops_without_etcd_or_its_owner() {
    for absent in ["etcd", "gateway-0"] {
        let cluster = TestCluster::start(Topology::default());
        cluster.create_volume("vm", 16 * MIB);
        let disk = cluster.attach("vm");
        disk.write_blocks(0..16);
        cluster.pause(&[absent]);
        cluster.stop(&["node-0-0"]);
        assert!(cluster.read_logs().contains("stopping without a handoff"));
        cluster.resume(&[absent]);
        disk.write_blocks(16..32);
        disk.verify_writes();
    }
}
