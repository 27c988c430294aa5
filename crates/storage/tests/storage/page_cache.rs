//! A scrub verifies what the device holds, and not the page cache's copy.

use std::fs;

use mirrorvol_core::{
    block::Extent,
    id::VolumeId,
    store::{ReadToken, Store},
};
use mirrorvol_storage::{Disk, FileId, Operation, SimulatedDisk};

use crate::{
    backends::run_with_each_backend,
    model::{TestStore, build_default_config},
};

const VOLUME: VolumeId = VolumeId(1);
const PAGE_BYTES: u64 = 4096;

/// Returns the number of invalid pages that a scrub of the written blocks finds.
fn count_invalid_pages(store: &mut TestStore) -> u64 {
    let old_count = store.engine.get_statistics().invalid_page_count;
    store.engine.verify_blocks(ReadToken(u64::MAX), VOLUME, &[Extent::from_range(0..64)]);
    store.wait_for_read();
    store.engine.get_statistics().invalid_page_count - old_count
}

#[test]
fn scrub_repairs_corruption_that_the_page_cache_hides() {
    for file in [FileId::Table(VOLUME), FileId::Index] {
        let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(8 << 20), 1);
        store.create_replica(VOLUME, 4096);
        // The second checkpoint merges the checksums of the first into the table file.
        for blocks in [0..64, 1000..1001] {
            store.write_blocks(VOLUME, blocks);
            store.run_checkpoint();
        }
        assert_eq!(count_invalid_pages(&mut store), 0, "{file}");
        store.disk.fill_page_cache(file);
        let offsets = match file {
            FileId::Index => 0..store.disk.get_allocated_bytes(file),
            _ => PAGE_BYTES..2 * PAGE_BYTES,
        };
        offsets.step_by(PAGE_BYTES as usize).for_each(|offset| store.disk.flip_bit(file, offset));
        assert_ne!(count_invalid_pages(&mut store), 0, "the corruption of {file} was not found");
        store.run_checkpoint();
        assert_eq!(count_invalid_pages(&mut store), 0, "{file} was not repaired");
    }
}

/// Returns the bytes that the calling thread has read from block devices.
fn count_device_read_bytes() -> u64 {
    let text = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
    let field = text.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    field.map_or(0, |value| value.parse().unwrap())
}

/// Images use direct I/O, so they show what a read from the device counts on this file system.
#[test]
fn uncached_read_of_a_table_reaches_the_device_like_a_read_of_an_image() {
    run_with_each_backend(|path, open_disk| {
        let (mut disk, range) = (open_disk(), 0..PAGE_BYTES);
        let [image, table] = [FileId::Image(VOLUME), FileId::Table(VOLUME)];
        for file in [image, table] {
            fs::write(path.join(file.to_string()), [1; PAGE_BYTES as usize]).unwrap();
            disk.execute_operation(Operation::Sync(file)).unwrap();
        }
        let mut is_read_from_device = |operation| {
            let old_bytes = count_device_read_bytes();
            assert_eq!(disk.execute_operation(operation).unwrap(), [1; PAGE_BYTES as usize][..]);
            count_device_read_bytes() > old_bytes
        };
        let expected = is_read_from_device(Operation::Read { file: image, range: range.clone() });
        assert!(is_read_from_device(Operation::ReadUncached { file: table, range }) >= expected);
    });
}
