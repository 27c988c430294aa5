//! A disk that loses the writes of blocks and of their checksums never makes old data readable.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, path::Path};

use mirrorvol_api::ScrubStatus;

use crate::harness::{
    BLOCK_BYTES, TestCluster, Topology, VolumeState,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_same_content, build_content},
};

const REVERTED_BLOCK_COUNT: u64 = 16;
const SPARE_NODES: [&str; 3] = ["node-0-1", "node-1-1", "node-2-1"];

fn copy_range(source: &Path, target: &Path, range: Range<u64>) {
    let mut data = vec![0; (range.end - range.start) as usize];
    File::open(source).unwrap().read_exact_at(&mut data, range.start).unwrap();
    assert!(data.iter().any(|&byte| byte != 0), "{source:?} has no data in {range:?}");
    File::options().write(true).open(target).unwrap().write_all_at(&data, range.start).unwrap();
}

/// Writes the first region twice, and reverts the first blocks and their checksums on `NODE_A`.
/// Returns the cluster and the volume's content.
fn start_with_reverted_blocks() -> (TestCluster, Vec<u8>) {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.stop(&SPARE_NODES);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let image = cluster.get_image_path(VOLUME, NODE_A);
    cluster.fill_regions(&[(0, 1)]);
    cluster.stop(&[NODE_A]);
    let backup = cluster.back_up_data_dir(NODE_A);
    cluster.start_processes(&[NODE_A]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.fill_regions(&[(0, 2)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    cluster.stop(&[NODE_A]);
    let entries = BLOCK_BYTES..BLOCK_BYTES + 16 * REVERTED_BLOCK_COUNT;
    let blocks = 0..BLOCK_BYTES * REVERTED_BLOCK_COUNT;
    for (path, range) in [(image.with_extension("checksums"), entries), (image, blocks)] {
        copy_range(&Path::new(&backup).join(path.file_name().unwrap()), &path, range);
    }
    cluster.start_processes(&[NODE_A]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    (cluster, build_content(&[(0, 2)]))
}

#[track_caller]
fn assert_scrub_converges(cluster: &TestCluster, nodes: [&str; 3], expected: &[u8]) {
    let status: ScrubStatus = cluster.query_json(&["volume", "scrub", VOLUME, "--wait"]).unwrap();
    assert_eq!(status.lost_block_count, 0);
    cluster.assert_volume_content(expected);
    nodes.iter().for_each(|node| assert_same_content(&cluster.export_replica(node), expected));
}

#[test]
fn reads_partial_writes_and_exports_never_use_reverted_blocks() {
    let (cluster, mut expected) = start_with_reverted_blocks();
    let path = cluster.get_scratch_path("reverted.img");
    let export = ["replica", "export", VOLUME, "--node", NODE_A, "--output", &path];
    cluster.assert_refused(&export, "fails its checksum");

    let disk = cluster.attach(VOLUME);
    for block in 0..REVERTED_BLOCK_COUNT {
        let offset = block * BLOCK_BYTES;
        if block % 2 == 0 {
            disk.fill_range(offset..offset + 512, 3);
            expected[offset as usize..][..512].fill(3);
        }
        // Reads take turns among the replicas.
        for _ in 0..3 {
            let actual = disk.read_range(offset..offset + BLOCK_BYTES);
            assert_same_content(&actual, &expected[offset as usize..][..BLOCK_BYTES as usize]);
        }
    }
    cluster.detach(VOLUME, disk);
    cluster.wait_for_metric(NODE_A, "mirrorvol_storage_invalid_pages_total", 1);
    assert_scrub_converges(&cluster, [NODE_A, NODE_B, NODE_C], &expected);
}

#[test]
fn move_and_scrub_do_not_spread_reverted_blocks() {
    let (cluster, expected) = start_with_reverted_blocks();
    cluster.start_processes(&[SPARE_NODES[1]]);
    cluster.run(&["node", "drain", NODE_B, "--wait"]);
    assert_same_content(&cluster.export_replica(SPARE_NODES[1]), &expected);
    assert_scrub_converges(&cluster, [NODE_A, SPARE_NODES[1], NODE_C], &expected);
}

#[test]
fn region_digest_proves_the_last_valid_copy_when_no_bitmap_does() {
    let (cluster, expected) = start_with_reverted_blocks();
    cluster.stop(&[NODE_B, NODE_C]);
    cluster.wipe_data_dir(NODE_B);
    // A damaged replica's bitmap proves nothing.
    let data_directory = cluster.get_process(NODE_C).get_data_dir();
    std::fs::remove_file(data_directory.join("mirrorvol.watermark")).unwrap();
    cluster.start_processes(&[NODE_B]);
    cluster.wait_for_status(VOLUME, "has lost blocks on two members", |status| {
        status.lost_block_count > 0 && status.state == VolumeState::Degraded
    });
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_scrub_converges(&cluster, [NODE_A, NODE_B, NODE_C], &expected);
}

#[test]
fn replica_that_left_second_keeps_the_blocks_that_were_not_written_since() {
    let cluster = TestCluster::start_with_volume(&[]);
    let [old_image, image] = [NODE_A, NODE_C].map(|node| cluster.get_image_path(VOLUME, node));
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&[NODE_A]);
    cluster.fill_regions(&[(0, 2)]);
    cluster.stop(&[NODE_B, NODE_C]);
    // One reverted block and checksum cost C the checksums of the whole region.
    let [old_table, table] = [&old_image, &image].map(|path| path.with_extension("checksums"));
    copy_range(&old_table, &table, BLOCK_BYTES..BLOCK_BYTES + 16);
    copy_range(&old_image, &image, 0..BLOCK_BYTES);
    cluster.start_processes(&[NODE_B, NODE_C]);

    let disk = cluster.attach(VOLUME);
    let mut expected = build_content(&[(0, 2)]);
    let mut write_block = |block: u64| {
        disk.fill_range(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES, 3);
        expected[(block * BLOCK_BYTES) as usize..][..BLOCK_BYTES as usize].fill(3);
    };
    write_block(256);
    cluster.kill(&[NODE_B]);
    cluster.start_processes(&[NODE_A]);
    write_block(100);
    cluster.wait_for_status(VOLUME, "has lost blocks", |status| status.lost_block_count > 0);
    cluster.start_processes(&[NODE_B]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.detach(VOLUME, disk);
    assert_scrub_converges(&cluster, [NODE_A, NODE_B, NODE_C], &expected);
}
