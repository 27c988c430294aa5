//! A replica that is behind holds a snapshot whole, and the only current one has lost a part of it.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use crate::{
    harness::{
        BLOCK_BYTES, VolumeState,
        data_directory::corrupt_block,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME},
    },
    snapshot_losses::{AREA, REGIONS, SNAPSHOT, assert_intact, start_with_snapshot},
};

/// A misses an overwrite and a second snapshot. B is wiped, and C loses the block of `find_block`.
fn assert_snapshot_survives(find_block: impl Fn(&Path) -> u64) {
    let cluster = start_with_snapshot();
    let image_path = cluster.get_image_path(VOLUME, NODE_C);
    cluster.stop(&[NODE_A]);
    cluster.fill_regions(&[(0, 9), (4, 9)]);
    cluster.run(&["snapshot", "create", "vm@second"]);
    cluster.stop(&[NODE_B, NODE_C]);
    cluster.wipe_data_dir(NODE_B);
    corrupt_block(&image_path, find_block(&image_path));
    cluster.start_processes(&["node"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.run(&["volume", "scrub", VOLUME, "--wait"]);
    cluster.run(&["snapshot", "delete", "vm@second", "--yes"]);
    assert_intact(&cluster, SNAPSHOT, &REGIONS);
}

#[test]
fn resync_keeps_a_snapshot_whose_directory_is_corrupt_on_the_source() {
    assert_snapshot_survives(|_| AREA.get_directory_block());
}

#[test]
fn resync_keeps_a_snapshot_whose_map_is_corrupt_on_the_source() {
    assert_snapshot_survives(|_| AREA.get_map_block(0, 0));
}

#[test]
fn resync_keeps_a_snapshot_whose_saved_block_is_corrupt_on_the_source() {
    assert_snapshot_survives(|image_path| {
        let (image, mut entry) = (File::open(image_path).unwrap(), [0; 4]);
        image.read_exact_at(&mut entry, AREA.get_map_block(0, 0) * BLOCK_BYTES).unwrap();
        u32::from_le_bytes(entry).into()
    });
}
