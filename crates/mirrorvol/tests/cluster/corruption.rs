//! A block that fails its checksum is never returned, and is repaired by a read, scrub or resync.

mod lost_writes;

use std::time::{Duration, Instant};

use mirrorvol_api::ScrubStatus;
use mirrorvol_bench::client::ClientError;

use crate::harness::{
    BLOCK_BYTES, Disk, NODES, TestCluster, VolumeState,
    data_directory::corrupt_block,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
    },
};

const CORRUPT_BLOCK_METRIC: &str = "mirrorvol_corrupt_blocks_total";

/// Fills the volume, and restarts the nodes so that their images hold every block.
fn start_with_full_images(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_volume(options);
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.assert_images_converge(&[VOLUME]);
    cluster.start_processes(&["node"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster
}

fn corrupt_blocks(cluster: &TestCluster, node: &str, block_indexes: impl IntoIterator<Item = u64>) {
    let path = cluster.get_image_path(VOLUME, node);
    block_indexes.into_iter().for_each(|index| corrupt_block(&path, index));
}

fn scrub_volume(cluster: &TestCluster) -> ScrubStatus {
    cluster.query_json(&["volume", "scrub", VOLUME, "--wait"]).unwrap()
}

#[test]
fn read_is_served_from_the_last_valid_copy_and_repairs_the_others() {
    let cluster = start_with_full_images(&[]);
    let blocks = 0..300;
    for (node_index, node) in NODES.into_iter().enumerate() {
        corrupt_blocks(&cluster, node, blocks.clone().filter(|it| it % 3 != node_index as u64));
    }
    let disk = cluster.attach(VOLUME);
    disk.verify_writes();
    let counts = NODES.map(|node| cluster.read_metric(node, CORRUPT_BLOCK_METRIC));
    assert!(counts.iter().sum::<u64>() >= 200, "{counts:?}");
    cluster.wait_for_log("gateway-0", "repaired block");
    // The blocks that were valid on the replica that was read remain.
    assert!(scrub_volume(&cluster).repaired_block_count < blocks.end);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn scrub_repairs_attached_and_detached_volumes() {
    let cluster = start_with_full_images(&[]);
    for (is_attached, first_block) in [(false, 0), (true, 2000)] {
        let _disk = is_attached.then(|| cluster.attach(VOLUME));
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        corrupt_blocks(&cluster, NODE_A, first_block..first_block + 1000);
        corrupt_blocks(&cluster, NODE_C, [first_block, first_block + 1500]);
        for expected_count in [1001, 0] {
            let result = scrub_volume(&cluster);
            assert_eq!((result.replica_count, result.repaired_block_count), (3, expected_count));
        }
    }
    cluster.assert_recovery();
}

#[test]
fn scrub_repairs_a_damaged_checksum_table_and_data_in_a_hole() {
    let mut cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..VOLUME_BYTES / 2);
    let image_path = cluster.get_image_path(VOLUME, NODE_B);
    cluster.assert_images_converge(&[VOLUME]);
    corrupt_block(&image_path, VOLUME_BYTES / BLOCK_BYTES - 1);
    corrupt_block(&image_path.with_extension("checksums"), 1);

    cluster.has_damaged_files = true;
    cluster.start_processes(&["node"]);
    assert_eq!(scrub_volume(&cluster).lost_block_count, 0);
    assert_eq!(scrub_volume(&cluster).repaired_block_count, 0);
    cluster.assert_recovery();
}

#[test]
fn scrub_includes_a_node_that_has_just_started() {
    let cluster = start_with_full_images(&[]);
    let disk = cluster.attach(VOLUME);
    cluster.stop(&[NODE_B]);
    corrupt_blocks(&cluster, NODE_B, [9]);
    cluster.start_processes(&[NODE_B]);
    let result = scrub_volume(&cluster);
    assert_eq!((result.replica_count, result.repaired_block_count), (3, 1));
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn periodic_scrub_repairs_without_a_request() {
    let cluster = start_with_full_images(&["--set", "controller.policy.scrub_interval=2s"]);
    corrupt_blocks(&cluster, NODE_B, [77]);
    cluster.wait_for_log("controller-0", "repaired block 77");
    cluster.assert_recovery();
}

#[test]
fn block_without_a_valid_copy_fails_alone_until_it_is_overwritten() {
    let cluster = start_with_full_images(&["--set", "gateway.io_timeout=5s"]);
    NODES.iter().for_each(|node| corrupt_blocks(&cluster, node, [5]));
    let disk = cluster.attach(VOLUME);
    let read = Disk::block_on(disk.volume.client.read(5 * BLOCK_BYTES, BLOCK_BYTES as u32));
    assert!(matches!(read, Err(ClientError::Request { errno: 5 })), "{read:?}");
    disk.verify_range(6 * BLOCK_BYTES..VOLUME_BYTES);
    assert_contains(&cluster.run_failing(&["volume", "scrub", VOLUME, "--wait"]), "1 block");

    let path = cluster.get_scratch_path("export.img");
    let export = ["replica", "export", VOLUME, "--node", NODE_A, "--output", &path];
    cluster.assert_refused(&export, "the block at offset 20480 fails its checksum");
    cluster.run(&[&export[..], &["--skip-corrupt-blocks"]].concat());
    let mut expected = disk.read_range(0..5 * BLOCK_BYTES).to_vec();
    expected.extend([0; BLOCK_BYTES as usize]);
    expected.extend(disk.read_range(6 * BLOCK_BYTES..VOLUME_BYTES));
    assert_same_content(&std::fs::read(&path).unwrap(), &expected);

    // A lost block must not prevent a rebuild, or become zeros in it.
    cluster.kill(&[NODE_C]);
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_contains(&cluster.run_failing(&["volume", "scrub", VOLUME, "--wait"]), "1 block");
    disk.write_blocks([5]);
    assert_eq!(scrub_volume(&cluster).lost_block_count, 0);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn resync_copies_no_corrupt_block_from_its_sources() {
    let cluster = start_with_full_images(&[]);
    cluster.kill(&[NODE_C]);
    cluster.wipe_data_dir(NODE_C);
    corrupt_blocks(&cluster, NODE_A, (0..4000).step_by(200));
    corrupt_blocks(&cluster, NODE_B, (100..4000).step_by(200));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let attempt_count = cluster.read_logs().matches("resync_started").count();
    assert!(attempt_count < 10, "attempt_count={attempt_count} for 20 corrupt blocks per source");
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.attach(VOLUME).verify_writes();
    cluster.start_processes(&[NODE_A, NODE_B]);
    scrub_volume(&cluster);
    cluster.assert_recovery();
}

#[test]
fn scrub_fails_for_an_absent_replica_and_does_not_wait_for_a_read_only_volume() {
    let cluster = start_with_full_images(&[]);
    let scrub = ["volume", "scrub", VOLUME, "--wait"];
    cluster.stop(&[NODE_C]);
    cluster.assert_refused(&scrub, &format!("could not read the replica on {NODE_C}:"));
    let result = cluster.get_status(VOLUME).last_scrub.unwrap();
    assert_eq!((result.replica_count, result.unread_nodes), (2, vec![NODE_C.parse().unwrap()]));
    cluster.wait_for_status_text(&format!("not read: {NODE_C}"));
    cluster.stop(&[NODE_B]);
    let error = cluster.run_failing(&scrub);
    ["read_only", NODE_B, NODE_C].iter().for_each(|expected| assert_contains(&error, expected));

    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(scrub_volume(&cluster).unread_nodes, []);
}

#[test]
fn scrub_fails_for_a_paused_replica_and_repairs_the_others() {
    let cluster = start_with_full_images(&[]);
    corrupt_blocks(&cluster, NODE_A, [9]);
    let disk = cluster.attach(VOLUME);
    cluster.pause(&[NODE_B]);
    disk.write_blocks([0]);
    let scrub = ["volume", "scrub", VOLUME, "--wait"];
    cluster.assert_refused(&scrub, &format!("could not read the replica on {NODE_B}:"));
    cluster.resume(&[NODE_B]);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn scrub_is_paced() {
    let cluster = start_with_full_images(&["--set", "node.resync_bytes_per_second=4194304"]);
    let start = Instant::now();
    scrub_volume(&cluster);
    // 16 MiB at 4 MiB/s. A lower bound does not depend on the machine's speed.
    assert!(start.elapsed() >= Duration::from_secs(2), "elapsed={:?}", start.elapsed());
}
