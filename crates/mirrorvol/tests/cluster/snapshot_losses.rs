//! Damaged snapshots, lost blocks of the snapshot area, and the guest's independence of both.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, sync::LazyLock};

use mirrorvol_api::SnapshotStatus;
use mirrorvol_bench::client::ClientError;
use mirrorvol_core::{
    format::{ActiveFormat, Format},
    snapshot::SnapshotArea,
};

use crate::{
    harness::{
        BLOCK_BYTES, Disk, MIB, NODES, ReplicaState, TestCluster, VolumeState,
        data_directory::corrupt_block,
        scenario::{
            NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
            build_content, get_region,
        },
        wait_until,
    },
    metadata_loss::{REBUILD, find_offered_generation, replace_etcd, wait_for_nodes},
};

/// That of a new cluster's volumes.
pub static AREA: LazyLock<SnapshotArea> =
    LazyLock::new(|| SnapshotArea::for_format(&ActiveFormat::new(Format::NEWEST)));
pub const SNAPSHOT: &str = "vm@first";
/// The snapshot's content. Region 4 begins the second page of its map.
pub const REGIONS: [(u64, u8); 3] = [(0, 1), (1, 2), (4, 3)];
const PAGE_BYTES: u64 = 4 * MIB;

pub fn start_with_snapshot() -> TestCluster {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&REGIONS);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster
}

/// A clean stop puts every block in the images.
pub fn lose_blocks(cluster: &TestCluster, blocks: &[u64]) {
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let paths = NODES.map(|node| cluster.get_image_path(VOLUME, node));
    cluster.stop(&["node"]);
    for path in paths {
        blocks.iter().for_each(|&block| corrupt_block(&path, block));
    }
    cluster.start_processes(&["node"]);
}

fn rebuild_metadata(cluster: &TestCluster) {
    replace_etcd(cluster, None);
    wait_for_nodes(cluster, 3);
    cluster.run(&REBUILD);
}

/// Keeps the history of `NODE_C` beside the quarantined one.
fn rebuild_promoted_history(cluster: &TestCluster) {
    replace_etcd(cluster, None);
    wait_for_nodes(cluster, 3);
    let generation = find_offered_generation(cluster, NODE_C);
    cluster.run(&[&REBUILD[..], &["--keep-generation", &generation]].concat());
}

/// Waits until the only snapshot has the `expected` state and lost range.
#[track_caller]
fn wait_for_snapshot(cluster: &TestCluster, state: &str, expected: Option<Range<u64>>) {
    wait_until(&format!("the snapshot has lost {expected:?}"), || {
        let list: Vec<SnapshotStatus> =
            cluster.query_json(&["snapshot", "list", VOLUME]).unwrap_or_default();
        let ranges = list.iter().flat_map(|snapshot| &snapshot.lost_ranges);
        let ranges = ranges.map(|it| it.offset_bytes..it.offset_bytes + it.length_bytes);
        if list.len() == 1 && ranges.eq(expected.clone()) { Ok(()) } else { Err(list) }
    });
    assert_contains(&cluster.run(&["snapshot", "list", VOLUME]), state);
}

#[track_caller]
fn assert_damaged(cluster: &TestCluster) {
    wait_for_snapshot(cluster, "damaged", Some(0..VOLUME_BYTES));
    let refusal = cluster.try_attach("gateway-0", SNAPSHOT).err().unwrap();
    assert_contains(&refusal.to_string(), "damaged");
}

#[track_caller]
pub fn assert_intact(cluster: &TestCluster, name: &str, regions: &[(u64, u8)]) {
    wait_for_snapshot(cluster, "ready", None);
    let actual = cluster.attach(name).read_range(0..VOLUME_BYTES);
    assert_same_content(&actual, &build_content(regions));
}

/// Asserts that reads fail at both ends of `lost`, and that everything else is correct.
#[track_caller]
fn assert_lost_range(cluster: &TestCluster, lost: Range<u64>) {
    wait_for_snapshot(cluster, "incomplete", Some(lost.clone()));
    let (disk, expected) = (cluster.attach(SNAPSHOT), build_content(&REGIONS));
    for offset_bytes in [lost.start, lost.end - BLOCK_BYTES] {
        let read = Disk::block_on(disk.volume.client.read(offset_bytes, BLOCK_BYTES as u32));
        assert!(matches!(read, Err(ClientError::Request { errno: 5 })), "{read:?}");
    }
    for range in [0..lost.start, lost.end..VOLUME_BYTES].into_iter().filter(|it| !it.is_empty()) {
        let expected = &expected[range.start as usize..range.end as usize];
        assert_same_content(&disk.read_range(range), expected);
    }
}

/// The documented recovery: after the deletion, the volume is healthy and a new snapshot is whole.
#[track_caller]
fn assert_deletion_recovers(cluster: &TestCluster) {
    cluster.run(&["snapshot", "delete", SNAPSHOT, "--yes"]);
    assert_next_snapshot_is_whole(cluster);
}

#[track_caller]
fn assert_next_snapshot_is_whole(cluster: &TestCluster) {
    let regions = Vec::from_iter((0..VOLUME_BYTES / MIB).map(|index| (index, 7)));
    cluster.fill_regions(&regions);
    cluster.run(&["snapshot", "create", "vm@next"]);
    cluster.fill_regions(&[(0, 8), (4, 8)]);
    cluster.run(&["volume", "scrub", VOLUME, "--wait"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_intact(cluster, "vm@next", &regions);
}

fn wait_for_quarantine(cluster: &TestCluster) {
    for node in [NODE_A, NODE_B] {
        cluster.wait_for_replica_state(VOLUME, node, ReplicaState::Quarantined);
    }
}

fn promote_replica(cluster: &TestCluster, node: &str) {
    cluster.run(&["volume", "force-promote", VOLUME, "--node", node, "--accept-data-loss"]);
}

#[test]
fn damage_survives_restarts_and_a_rebuild_and_leaves_with_its_history() {
    const RATE_KEY: &str = "resync_bytes_per_second";
    let cluster = start_with_snapshot();
    cluster.stop(&[NODE_C]);
    cluster.fill_regions(&Vec::from_iter((0..VOLUME_BYTES / MIB).map(|index| (index, 9))));
    cluster.edit_config(NODE_C, |config| drop(config.insert(RATE_KEY.into(), (1 << 20).into())));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_metric(NODE_C, "mirrorvol_resync_copied_bytes_total", MIB);
    cluster.kill(&["node"]);
    cluster.edit_config(NODE_C, |config| drop(config.remove(RATE_KEY)));
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    promote_replica(&cluster, NODE_C);
    assert_damaged(&cluster);

    // No owner has been able to write since the promotion, and C now counts as intact.
    cluster.kill(&["etcd", NODE_C]);
    cluster.start_processes(&["etcd"]);
    cluster.start_processes(&["node"]);
    wait_for_quarantine(&cluster);
    rebuild_promoted_history(&cluster);
    assert_damaged(&cluster);

    wait_for_quarantine(&cluster);
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    rebuild_metadata(&cluster);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    wait_for_snapshot(&cluster, "ready", None);
    cluster.stop(&[NODE_A, NODE_B]);
    assert_intact(&cluster, SNAPSHOT, &REGIONS);
}

#[test]
fn read_only_volume_lists_its_intact_snapshot_after_a_promotion_and_a_rebuild() {
    let cluster = start_with_snapshot();
    cluster.stop(&[NODE_C]);
    cluster.fill_regions(&[(0, 9)]);
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    promote_replica(&cluster, NODE_C);
    cluster.start_processes(&[NODE_A, NODE_B]);
    wait_for_quarantine(&cluster);
    rebuild_promoted_history(&cluster);
    wait_for_quarantine(&cluster);
    assert_intact(&cluster, SNAPSHOT, &REGIONS);
}

#[test]
fn lost_directory_and_header_cost_no_data() {
    let cluster = start_with_snapshot();
    lose_blocks(&cluster, &[AREA.get_directory_block(), AREA.get_header_block(0)]);
    cluster.fill_regions(&[(0, 9)]);
    assert_intact(&cluster, SNAPSHOT, &REGIONS);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn writes_continue_without_the_directory_and_its_copy() {
    let cluster = start_with_snapshot();
    lose_blocks(&cluster, &AREA.get_directory_blocks());
    cluster.fill_regions(&[(0, 9)]);
    assert_damaged(&cluster);
    cluster.run(&["snapshot", "delete", SNAPSHOT, "--yes"]);

    lose_blocks(&cluster, &AREA.get_directory_blocks());
    assert_next_snapshot_is_whole(&cluster);
}

#[test]
fn writes_continue_under_a_lost_map_page() {
    let cluster = start_with_snapshot();
    cluster.fill_regions(&[(0, 9), (4, 9)]);
    lose_blocks(&cluster, &[AREA.get_map_block(0, 0)]);
    cluster.fill_regions(&[(1, 9)]);
    assert_lost_range(&cluster, 0..PAGE_BYTES);
    assert_deletion_recovers(&cluster);
}

#[test]
fn lost_block_that_a_snapshot_needs_can_be_overwritten() {
    let cluster = start_with_snapshot();
    lose_blocks(&cluster, &[5]);
    cluster.fill_regions(&[(0, 9)]);
    cluster.assert_volume_content(&build_content(&[(0, 9), (1, 2), (4, 3)]));
    assert_lost_range(&cluster, 5 * BLOCK_BYTES..6 * BLOCK_BYTES);
    assert_deletion_recovers(&cluster);
}

#[test]
fn lost_pool_block_is_reported_in_its_snapshot() {
    let cluster = start_with_snapshot();
    let disk = cluster.attach(VOLUME);
    disk.fill_range(0..BLOCK_BYTES, 9);
    cluster.detach(VOLUME, disk);
    let path = cluster.get_image_path(VOLUME, NODE_A);
    cluster.stop(&["node"]);
    let mut entry = [0; 4];
    let offset_bytes = AREA.get_map_block(0, 0) * BLOCK_BYTES;
    File::open(path).unwrap().read_exact_at(&mut entry, offset_bytes).unwrap();
    cluster.start_processes(&["node"]);
    lose_blocks(&cluster, &[u32::from_le_bytes(entry).into()]);
    cluster.run_failing(&["volume", "scrub", VOLUME, "--wait"]);
    cluster.fill_regions(&[(0, 10)]);
    assert_lost_range(&cluster, 0..BLOCK_BYTES);
    assert_deletion_recovers(&cluster);
}

#[test]
fn blocks_are_saved_while_a_replica_is_paused() {
    let cluster = start_with_snapshot();
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.pause(&[NODE_C]);
    disk.fill_range(get_region(0), 9);
    cluster.resume(&[NODE_C]);
    assert_intact(&cluster, SNAPSHOT, &REGIONS);
}
