//! A replica that returns stale or empty is never trusted, and receives only what it lacks.

use std::collections::BTreeSet;

use mirrorvol_bench::local_cluster::RESYNC_BYTES_METRIC;

use crate::harness::{
    BLOCK_BYTES, Disk, MIB, TestCluster, Topology, VolumeState,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, get_region},
};

#[test]
fn stale_replica_alone_refuses_io_and_names_the_awaited_nodes() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.stop(&[NODE_C]);
    cluster.write_detached(get_region(0));
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    let text = cluster.wait_for_status_text(&format!("force-promote {VOLUME} --node {NODE_C}"));
    assert_contains(&text, &format!("Start or reconnect {NODE_A}, {NODE_B}"));

    // The record has a clean release, so one member suffices as the source.
    cluster.start_processes(&[NODE_A]);
    cluster.write_detached(get_region(1));
    cluster.start_processes(&[NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn empty_node_is_rebuilt_under_load() {
    let cluster = TestCluster::start_with_volume(&[]);
    let load = cluster.start_load(&[VOLUME]);
    for node in [NODE_A, NODE_B, NODE_C] {
        cluster.kill(&[node]);
        cluster.wipe_data_dir(node);
        cluster.start_processes(&[node]);
        cluster.wait_for_metric(node, "mirrorvol_resyncs_finished_total", 1);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        load.wait_for_progress();
    }
    load.finish();
    cluster.assert_recovery();
}

#[test]
fn empty_node_is_rebuilt_without_a_client() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.kill(&[NODE_C]);
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert!(cluster.read_metric(NODE_C, RESYNC_BYTES_METRIC) >= VOLUME_BYTES);
    cluster.assert_recovery();
}

#[test]
fn resync_of_one_percent_of_a_full_volume_moves_little_more_than_the_changed_blocks() {
    const SIZE_BYTES: u64 = 1024 * MIB;
    const BLOCK_COUNT: u64 = SIZE_BYTES / BLOCK_BYTES;
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume(VOLUME, SIZE_BYTES);
    let disk = cluster.attach(VOLUME);
    for start in (0..SIZE_BYTES).step_by(128 * MIB as usize) {
        Disk::block_on(disk.volume.prefill_ranges([start..start + 128 * MIB; 1])).unwrap();
    }
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_C]);

    let mut blocks = BTreeSet::new();
    while (blocks.len() as u64) < BLOCK_COUNT / 100 {
        blocks.insert(fastrand::u64(..BLOCK_COUNT));
    }
    let changed_bytes = blocks.len() as u64 * BLOCK_BYTES;
    disk.write_blocks(blocks);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    let moved_bytes = cluster.read_metric(NODE_C, RESYNC_BYTES_METRIC);
    println!("changed_bytes={changed_bytes} moved_bytes={moved_bytes}");
    let expected_bytes = changed_bytes..=changed_bytes * 5 / 4 + SIZE_BYTES / 200;
    assert!(expected_bytes.contains(&moved_bytes), "{moved_bytes} is not in {expected_bytes:?}");
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn resync_skips_only_the_holes_that_source_and_target_share() {
    const TIB: u64 = MIB << 20;
    let locate_block = |tib: u64| tib * TIB + MIB - BLOCK_BYTES..tib * TIB + MIB;
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume(VOLUME, 8 * TIB);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(locate_block(2), 1);
    cluster.stop(&[NODE_C]);
    Disk::block_on(disk.volume.client.trim(locate_block(2).start, BLOCK_BYTES as u32)).unwrap();
    disk.fill_range(locate_block(5), 2);
    cluster.detach(VOLUME, disk);
    // A clean stop applies the log, which turns the zeroed block into a hole.
    cluster.stop(&["node"]);
    cluster.start_processes(&["node"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    let moved_bytes = cluster.read_metric(NODE_C, RESYNC_BYTES_METRIC);
    assert!((BLOCK_BYTES..MIB).contains(&moved_bytes), "moved_bytes={moved_bytes}");
    cluster.assert_images_converge(&[VOLUME]);
}

/// Growing the table would stop the node for an RCU grace period while its sessions are reopened.
#[test]
fn node_starts_with_a_large_table_of_file_descriptors() {
    let cluster = TestCluster::start(Topology::default());
    let pid = cluster.get_process(NODE_A).read_pid().unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    assert!(size.trim().parse::<u64>().unwrap() >= 1024, "FDSize={size}");
}
