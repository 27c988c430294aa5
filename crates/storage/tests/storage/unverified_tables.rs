//! Table pages that an update could not verify, and that therefore have only the last merge's digest.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent},
    id::VolumeId,
};
use mirrorvol_storage::{FileId, SimulatedDisk};

use crate::model::{TestStore, build_small_config};

const VOLUME: VolumeId = VolumeId(0);
const FIRST_REGION: Extent = Extent { first_block: 0, block_count: REGION_BLOCKS };

#[test]
fn crash_during_the_replacement_of_a_wrong_unverified_page_loses_no_checksum() {
    let mut store = TestStore::open(SimulatedDisk::new(0), build_small_config(), 0);
    store.create_replica(VOLUME, REGION_BLOCKS);
    store.write_blocks(VOLUME, 0..6);
    store.complete_operations();
    store.engine.shut_down(&mut store.disk).unwrap();
    store.config.table_cache_bytes = 0;
    let mut store = store.recover_copy();

    store.disk.faults.read_error_percent = 100;
    store.write_blocks(VOLUME, 7..8);
    store.run_checkpoint();
    store.disk.faults.read_error_percent = 0;

    // The image's block 0 is then the only source of the first entry, until it is overwritten.
    store.disk.flip_bit(FileId::Table(VOLUME), BLOCK_LENGTH);
    store.write_blocks(VOLUME, 0..1);
    store.complete_operations();
    store.now += store.config.idle_timeout;
    loop {
        store.drive();
        for _ in 0..4 {
            assert_eq!(store.recover_copy().list_corrupt_blocks(VOLUME, &[FIRST_REGION]), []);
        }
        if !store.disk.complete_random_operation() {
            break;
        }
    }
    assert_eq!(store.recover_copy().engine.get_statistics().invalid_page_count, 0);
}
