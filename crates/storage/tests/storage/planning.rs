//! A checkpoint of large overlays is planned in parts.

use mirrorvol_core::{block::MAX_MESSAGE_BLOCKS, id::VolumeId, store::Store};
use mirrorvol_storage::{FileId, Operation, SimulatedDisk};

use crate::model::{TestStore, build_default_config};

const BLOCK_COUNT: u64 = 1024;
const VOLUMES: [VolumeId; 3] = [VolumeId(0), VolumeId(1), VolumeId(2)];

#[test]
fn deletion_cancels_an_overlay_that_is_not_planned_yet() {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(64 << 20), 1);
    for volume in VOLUMES {
        store.create_replica(volume, BLOCK_COUNT);
        store.write_blocks(volume, 0..1);
    }
    store.run_checkpoint();
    for volume in VOLUMES {
        for first_block in (0..BLOCK_COUNT).step_by(MAX_MESSAGE_BLOCKS as usize) {
            store.write_blocks(volume, first_block..first_block + MAX_MESSAGE_BLOCKS);
            store.complete_operations();
        }
    }
    let expected_count = store.engine.get_statistics().checkpoint_count + 1;
    store.now += store.config.idle_timeout;
    store.drive();
    store.delete_replica(VOLUMES[2]);
    while store.disk.get_file_ids().contains(&FileId::Image(VOLUMES[2])) {
        store.drive();
        let pending = store.disk.list_pending_operations();
        let are_yields: Vec<_> = pending.map(|it| *it == Operation::Yield).collect();
        assert!(are_yields.contains(&true), "the checkpoint was planned at once");
        store.disk.complete_operation(are_yields.iter().position(|is_yield| !is_yield).unwrap());
    }
    store.complete_operations();
    assert_eq!(store.engine.get_statistics().checkpoint_count, expected_count);
    assert_eq!(store.recover_copy().engine.list_replicas().count(), 2);
    store.verify_shutdown();
}
