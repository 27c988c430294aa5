//! The files that hold evidence of a rollback are still written on a file system without a free block.

use std::{fs, io::ErrorKind, path::Path};

use super::{
    DISK_BYTES,
    small_cluster::{FileSystem, SmallCluster},
    start_three_nodes,
};
use crate::fleet::list_nodes;
use crate::harness::{
    MIB, ReplicaState, Topology,
    rollback::ACKED_POSITION_HEADER_BYTES,
    scenario::{VOLUME, get_region},
    wait_until,
};

fn fill_file_system(directory: &Path, size_bytes: u64) {
    let error = fs::write(directory.join("filler"), vec![1; size_bytes as usize]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
}

#[test]
fn gateway_saves_its_acked_positions_in_a_full_state_directory() {
    let mut cluster = start_three_nodes(FileSystem::Tmpfs);
    let [runtime_path, durable_path] = cluster.list_acked_position_files("gateway-0");
    let state_dir = durable_path.parent().unwrap();
    cluster.stop(&["gateway"]);
    cluster.mount_tmpfs(MIB, state_dir.to_str().unwrap());
    cluster.start_processes(&["gateway"]);
    let disk = cluster.attach(VOLUME);
    fill_file_system(state_dir, MIB);
    for value in 1..=3 {
        disk.fill_range(get_region(0), value);
        wait_until("the durable file is current", || {
            let contents = [&runtime_path, &durable_path].map(|path| fs::read(path).unwrap());
            (contents[0] == contents[1][ACKED_POSITION_HEADER_BYTES..]).then_some(()).ok_or(value)
        });
    }
    assert_eq!(cluster.read_metric("gateway-0", "mirrorvol_acked_positions_unsaved"), 0);
}

/// The assignment needs a witness round, and so the file of at least one full node.
#[test]
fn replica_moves_while_most_nodes_have_no_free_block() {
    let topology = Topology { racks: 5, ..Topology::default() };
    let cluster = SmallCluster::start(topology, FileSystem::Tmpfs, DISK_BYTES, &[]);
    cluster.create_volume(VOLUME, 16 * MIB);
    let full_nodes = list_nodes(&cluster.get_status(VOLUME));
    for node in &full_nodes {
        let data_dir = cluster.get_data_dir(node);
        wait_until("the node has a witness file", || {
            fs::metadata(data_dir.join("etcd-witness.json"))
        });
    }
    wait_until("a replica is in sync on another node", || {
        full_nodes.iter().for_each(|node| cluster.take_free_blocks(node));
        let status = cluster.get_status(VOLUME);
        let has_moved = status.replicas.iter().any(|replica| {
            replica.state == ReplicaState::InSync && !full_nodes.contains(&replica.node.to_string())
        });
        has_moved.then_some(()).ok_or(status.replicas)
    });
}
