//! No resync, replacement or drain removes the last valid copy of a block.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use mirrorvol_api::ByteRange;
use mirrorvol_bench::client::ClientError;

use crate::harness::{
    BLOCK_BYTES, Disk, NODES, ReplicaState, TestCluster, Topology, VolumeState, VolumeStatus,
    data_directory::corrupt_block,
    get_replica,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains},
};

const NODE_D: &str = "node-3-0";
const BLOCK: u64 = 5;

/// Returns an attached volume on A, B and C whose images hold every block. D is stopped.
fn start_with_stopped_spare() -> (TestCluster, Disk) {
    let settings = [
        "controller.policy.node_replacement_delay=3s",
        "controller.policy.rack_replacement_delay=3s",
    ];
    let cluster =
        TestCluster::start_with_settings(Topology { racks: 4, ..Topology::default() }, &settings);
    cluster.stop(&[NODE_D]);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.assert_images_converge(&[VOLUME]);
    cluster.start_processes(&NODES);
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    (cluster, disk)
}

/// Overwrites the checksums of the first 32 blocks, which follow the table's stamp page.
fn corrupt_checksums(image_path: &Path) {
    let table = File::options().write(true).open(image_path.with_extension("checksums")).unwrap();
    table.write_all_at(&[0xa5; 512], BLOCK_BYTES).unwrap();
}

fn eject_node(cluster: &TestCluster, disk: &Disk, node: &str, missed_block: u64) {
    cluster.kill(&[node]);
    disk.write_blocks([missed_block]);
}

fn replace_disk(cluster: &TestCluster, node: &str) {
    cluster.kill(&[node]);
    cluster.wipe_data_dir(node);
    cluster.start_processes(&[node]);
}

#[track_caller]
fn wait_for_lost_blocks(cluster: &TestCluster, block_count: u64, in_sync: &[&str]) -> VolumeStatus {
    cluster.wait_for_status(
        VOLUME,
        &format!("has {block_count} lost blocks on {in_sync:?}"),
        |status| {
            let replicas = status.replicas.iter().filter(|it| it.state == ReplicaState::InSync);
            status.lost_block_count == block_count
                && replicas.filter(|it| in_sync.contains(&it.node.as_str())).count()
                    == in_sync.len()
        },
    )
}

#[track_caller]
fn assert_read_fails(disk: &Disk, block: u64) {
    let read = Disk::block_on(disk.volume.client.read(block * BLOCK_BYTES, BLOCK_BYTES as u32));
    assert!(matches!(read, Err(ClientError::Request { errno: 5 })), "{read:?}");
}

#[test]
fn absent_replica_is_kept_until_it_has_supplied_a_lost_block() {
    let (cluster, disk) = start_with_stopped_spare();
    corrupt_block(&cluster.get_image_path(VOLUME, NODE_C), BLOCK);
    eject_node(&cluster, &disk, NODE_A, BLOCK + 1);
    replace_disk(&cluster, NODE_B);
    cluster.start_processes(&[NODE_D]);
    let status = wait_for_lost_blocks(&cluster, 1, &[NODE_B, NODE_C, NODE_D]);
    let expected_range = ByteRange { offset_bytes: BLOCK * BLOCK_BYTES, length_bytes: BLOCK_BYTES };
    assert_eq!(status.lost_ranges, [expected_range]);
    assert_contains(&status.options[0], &format!("Start {NODE_A}"));
    assert_contains(&cluster.run(&["volume", "status", VOLUME]), "4096 bytes at offset 20480");
    assert_contains(&cluster.run(&["volume", "list", "--needs-attention"]), VOLUME);
    assert_eq!(cluster.read_metric("controller-0", "mirrorvol_lost_blocks"), 1);
    assert_read_fails(&disk, BLOCK);

    cluster.detach(VOLUME, disk);
    cluster.kill(&["controller", "gateway"]);
    cluster.start_processes(&["controller", "gateway", NODE_A]);
    wait_for_lost_blocks(&cluster, 0, &[]);
    cluster.wait_for_three_replicas(VOLUME, &[]);
    cluster.verify_volume();
}

/// C loses both the checksums and a block of the first region, so it cannot rebuild the checksums.
#[test]
fn resync_keeps_the_valid_blocks_of_a_region_whose_checksums_the_source_lost() {
    let (mut cluster, disk) = start_with_stopped_spare();
    cluster.has_damaged_files = true;

    eject_node(&cluster, &disk, NODE_A, BLOCK + 1);
    cluster.stop(&[NODE_C]);
    let image_path = cluster.get_image_path(VOLUME, NODE_C);
    corrupt_block(&image_path, BLOCK);
    corrupt_checksums(&image_path);
    replace_disk(&cluster, NODE_B);
    cluster.start_processes(&[NODE_A, NODE_C]);
    // Only C has the block that A missed, and nothing vouches for that copy.
    wait_for_lost_blocks(&cluster, 1, &NODES);
    assert_read_fails(&disk, BLOCK + 1);
    disk.write_blocks([BLOCK + 1]);
    wait_for_lost_blocks(&cluster, 0, &NODES);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

#[test]
fn corrupt_checksums_alone_lose_no_block_of_the_only_current_replica() {
    let (mut cluster, disk) = start_with_stopped_spare();
    cluster.has_damaged_files = true;
    eject_node(&cluster, &disk, NODE_A, BLOCK);
    cluster.stop(&[NODE_C]);
    corrupt_checksums(&cluster.get_image_path(VOLUME, NODE_C));
    replace_disk(&cluster, NODE_B);
    cluster.start_processes(&[NODE_A, NODE_C]);
    wait_for_lost_blocks(&cluster, 0, &NODES);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

#[test]
fn corrupt_block_on_the_only_source_does_not_stop_writes() {
    let (cluster, disk) = start_with_stopped_spare();
    corrupt_block(&cluster.get_image_path(VOLUME, NODE_C), BLOCK);
    cluster.kill(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_D]);
    let status = wait_for_lost_blocks(&cluster, 1, &[NODE_C, NODE_D]);
    assert_eq!(get_replica(&status, NODE_B).state, ReplicaState::Offline);
    disk.write_blocks([BLOCK - 1, BLOCK + 1]);

    cluster.start_processes(&[NODE_B]);
    wait_for_lost_blocks(&cluster, 0, &[NODE_B, NODE_C, NODE_D]);
    cluster.wait_for_three_replicas(VOLUME, &[NODE_A]);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

#[test]
fn scattered_lost_blocks_are_counted_exactly_in_bounded_ranges_and_block_a_drain() {
    let (cluster, disk) = start_with_stopped_spare();
    let blocks = (0..4000).step_by(2);
    for image_path in NODES.map(|node| cluster.get_image_path(VOLUME, node)) {
        blocks.clone().for_each(|block| corrupt_block(&image_path, block));
    }
    cluster.assert_refused(&["volume", "scrub", VOLUME, "--wait"], "2000 blocks");
    let ranges = wait_for_lost_blocks(&cluster, 2000, &NODES).lost_ranges;
    let to_range =
        |block| ByteRange { offset_bytes: block * BLOCK_BYTES, length_bytes: BLOCK_BYTES };
    assert_eq!(ranges, Vec::from_iter(blocks.take(256).map(to_range)));
    cluster.start_processes(&[NODE_D]);
    cluster.assert_refused(&["node", "drain", NODE_A, "--wait"], "has lost blocks");
    disk.write(0..VOLUME_BYTES);
    cluster.wait_for_three_replicas(VOLUME, &[NODE_A]);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

#[test]
fn lost_last_block_of_an_unaligned_volume_can_be_overwritten() {
    let size_bytes = BLOCK * BLOCK_BYTES + 2560;
    let tail = BLOCK * BLOCK_BYTES..size_bytes;
    let cluster = TestCluster::start(Topology::default());
    for (volume, has_snapshot) in [("plain", false), ("snapshotted", true)] {
        cluster.create_volume(volume, size_bytes);
        let disk = cluster.attach(volume);
        disk.fill_range(0..size_bytes, 1);
        if has_snapshot {
            cluster.run(&["snapshot", "create", &format!("{volume}@first")]);
        }
        cluster.detach(volume, disk);
        let image_paths = [NODE_A, NODE_B, NODE_C].map(|it| cluster.get_image_path(volume, it));
        cluster.stop(&["node"]);
        image_paths.iter().for_each(|path| corrupt_block(path, BLOCK));
        cluster.start_processes(&["node"]);
        let disk = cluster.attach(volume);
        let read = Disk::block_on(disk.volume.client.read(tail.start, 512));
        assert!(matches!(read, Err(ClientError::Request { errno: 5 })), "{read:?}");
        disk.fill_range(tail.clone(), 2);
        assert_eq!(disk.read_range(tail.clone()), vec![2; 2560]);
        cluster.detach(volume, disk);
    }
}
