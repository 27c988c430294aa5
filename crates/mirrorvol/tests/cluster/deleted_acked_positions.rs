//! A gateway keeps a saved acked position only while its volume exists.

use std::fs;

use crate::harness::{
    MIB, TestCluster, Topology, rollback::ACKED_POSITION_HEADER_BYTES, wait_until,
};

/// The header of the durable file has the size of one entry.
fn wait_for_acked_position_count(cluster: &TestCluster, expected: usize) {
    let [_, durable_path] = cluster.list_acked_position_files("gateway-0");
    wait_until(&format!("state_dir has {expected} acked positions"), || {
        let content = fs::read(&durable_path).unwrap();
        let slots = content.chunks(ACKED_POSITION_HEADER_BYTES).skip(1);
        let acked_position_count = slots.filter(|slot| slot.iter().any(|&byte| byte != 0)).count();
        (acked_position_count == expected).then_some(()).ok_or(acked_position_count)
    });
}

#[test]
fn running_gateway_removes_the_acked_position_of_a_released_volume_at_its_deletion() {
    let cluster = TestCluster::start(Topology::default());
    for name in ["kept", "deleted"] {
        cluster.create_volume(name, MIB);
        let disk = cluster.attach(name);
        disk.write(0..4096);
        cluster.detach(name, disk);
    }
    wait_for_acked_position_count(&cluster, 2);
    cluster.run(&["volume", "delete", "deleted", "--yes"]);
    wait_for_acked_position_count(&cluster, 1);
}

#[test]
fn crashed_gateway_removes_the_unrecorded_acked_position_of_a_deleted_volume() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let disk = cluster.attach("vm");
    disk.write(0..4096);
    wait_for_acked_position_count(&cluster, 1);
    cluster.kill(&["gateway-0"]);
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.start_processes(&["gateway-0"]);
    wait_for_acked_position_count(&cluster, 0);
}
