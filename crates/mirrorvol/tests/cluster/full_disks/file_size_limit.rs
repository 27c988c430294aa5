//! An image above a file system's maximum file size is refused, and the node's disk keeps working.

use mirrorvol_api::NodeState;

use super::{
    DISK_BYTES,
    small_cluster::{FileSystem, SmallCluster},
};
use crate::harness::{
    BLOCK_BYTES, MIB, NODES, Topology, VolumeState, get_replica,
    scenario::{NODE_C, VOLUME, assert_contains},
    wait_until,
};

/// The limit of ext4 with 1 KiB blocks.
const MAX_FILE_BYTES: u64 = (4 << 40) - 1024;

fn start_cluster() -> SmallCluster {
    let settings = ["controller.policy.overcommit_ratio=1000000"];
    SmallCluster::start(Topology::default(), FileSystem::Tmpfs, DISK_BYTES, &settings)
}

/// Replaces the file system of `NODE_C` by ext4 with 1 KiB blocks, and resyncs `VOLUME` to it.
fn replace_file_system(cluster: &mut SmallCluster) {
    cluster.create_volume(VOLUME, 16 * MIB);
    cluster.stop(&[NODE_C]);
    cluster.write_detached(0..MIB);
    cluster.mount_ext4(NODE_C, DISK_BYTES, 1024);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn controller_refuses_images_above_the_maximum_file_size() {
    let mut cluster = start_cluster();
    replace_file_system(&mut cluster);
    // The last block of an image is its stamp page.
    let max_volume_bytes = (MAX_FILE_BYTES / BLOCK_BYTES - 1) * BLOCK_BYTES;
    for command in [
        format!("snapshot create {VOLUME}@first"),
        format!("volume resize {VOLUME} --size 5TiB"),
        format!("volume create large --size {}", max_volume_bytes + 512),
    ] {
        let message = cluster.run_failing(&Vec::from_iter(command.split(' ')));
        for expected in [NODE_C, &MAX_FILE_BYTES.to_string(), "ext4 with 4 KiB blocks"] {
            assert_contains(&message, expected);
        }
    }
    cluster.create_volume("large", max_volume_bytes);
    cluster.attach("large").write(max_volume_bytes - MIB..max_volume_bytes);
    cluster.wait_for_state("large", VolumeState::Healthy);
    cluster.assert_recovery();
}

#[test]
fn node_refuses_only_the_replica_above_the_maximum_file_size() {
    let mut cluster = start_cluster();
    cluster.create_volume("large", 16 * MIB);
    cluster.run(&["snapshot", "create", "large@first"]);
    let disk = cluster.attach("large");
    replace_file_system(&mut cluster);
    disk.write(0..MIB);
    cluster.wait_for_status("large", "reports the maximum file size", |status| {
        format!("{:?}", get_replica(status, NODE_C)).contains(&MAX_FILE_BYTES.to_string())
    });
    disk.verify_writes();
    // The write exceeds `log_bytes`, so it forces a checkpoint, which extends the images.
    cluster.write_detached(0..8 * MIB);
    cluster.assert_recovery();
}

#[test]
fn first_snapshot_on_full_nodes_is_refused_and_limits_no_size() {
    let cluster = start_cluster();
    cluster.create_volume(VOLUME, 16 * MIB);
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    NODES.into_iter().for_each(|node| cluster.set_available_bytes(node, 0));
    wait_until("the nodes are full", || {
        let nodes = cluster.list_node_statuses();
        let states = Vec::from_iter(nodes.into_iter().map(|node| node.state));
        if states == [NodeState::DiskFull; 3] { Ok(()) } else { Err(states) }
    });
    let message = cluster.run_failing(&["snapshot", "create", &format!("{VOLUME}@first")]);
    assert_contains(&message, "has replicas on full nodes");
    disk.write(0..MIB);
    cluster.run(&["volume", "resize", VOLUME, "--size", "5TiB"]);
}
