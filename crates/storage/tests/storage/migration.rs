//! A directory of disk format 1 opens whole, whenever it or its migration crashed.
//!
//! Release 0.1.0 wrote the fixture. It holds one directory after a crash at each disk operation of
//! a checkpoint that overwrites, trims, resizes and creates replicas, and one after a clean stop.

use std::ops::Range;

use bytes::Bytes;
use mirrorvol_core::{
    block::{BLOCK_BYTES, Extent},
    id::VolumeId,
    store::{ReadResult, Store},
};
use mirrorvol_storage::{Disk, Engine, FileId, Operation, SimulatedDisk};

use crate::model::{TestStore, build_identity, build_small_config};

const FIXTURE: &[u8] = include_bytes!("fixtures/directories-1.bin");
/// The volume, the blocks and their byte value. All other blocks are zero.
const CONTENT: [(u64, Range<u64>, u8); 7] = [
    (0, 0..1, 1),
    (0, 1..3, 3),
    (0, 3..4, 1),
    (0, 301..302, 2),
    (0, 598..602, 4),
    (0, 66_000..66_001, 5),
    (1, 7..8, 6),
];

/// A file's name, its length, and the offset and pool index of each allocated page.
type FixtureFile = (String, u64, Vec<(u64, usize)>);

pub fn load_directories(fixture: &[u8]) -> Vec<SimulatedDisk> {
    let (pages, directories): (Vec<Bytes>, Vec<Vec<FixtureFile>>) =
        rmp_serde::from_slice(fixture).unwrap();
    let load_directory = |files: Vec<FixtureFile>| {
        let mut disk = SimulatedDisk::new(1);
        for (name, length, page_indexes) in files {
            let file = FileId::parse_name(&name).unwrap();
            disk.execute_operation(Operation::SetLength { file, length, discard: true }).unwrap();
            for (offset, index) in page_indexes {
                // The pool omits the repetitions of a page's last byte.
                let mut page = pages[index].to_vec();
                page.resize(BLOCK_BYTES, *page.last().unwrap());
                disk.overwrite_bytes(file, offset, &page);
            }
            disk.execute_operation(Operation::Sync(file)).unwrap();
        }
        disk.execute_operation(Operation::SyncDirectory).unwrap();
        disk
    };
    directories.into_iter().map(load_directory).collect()
}

#[track_caller]
fn open_and_verify(disk: SimulatedDisk, seed: u64) -> TestStore {
    let store = TestStore::open(disk, build_small_config(), seed);
    assert_eq!(store.report.damaged_volumes, [], "{:?}", store.report);
    // The reads run on a second engine, so that `store` has not begun its first checkpoint.
    let mut reader = TestStore::open(store.disk.clone(), build_small_config(), seed);
    for (volume, written, _) in CONTENT {
        let extent = Extent::from_range(written.start.saturating_sub(2)..written.end + 2);
        let ReadResult::Blocks { blocks, corrupt_blocks, .. } =
            reader.read_blocks(VolumeId(volume), extent)
        else {
            panic!("a read of blocks returned checksums");
        };
        assert_eq!(corrupt_blocks, []);
        for (block, (_, data)) in extent.to_range().zip(blocks.iter()) {
            let content = CONTENT.into_iter().find(|it| it.0 == volume && it.1.contains(&block));
            assert!(data == [content.map_or(0, |it| it.2); BLOCK_BYTES], "block {block}");
        }
    }
    store
}

#[test]
fn migration_survives_a_crash_at_every_disk_operation() {
    let directories = load_directories(FIXTURE);
    assert!(directories.len() > 30);
    for (seed, directory) in (0..).zip(directories) {
        for operation_count in 0.. {
            let mut disk = directory.clone();
            disk.set_seed(operation_count);
            disk.faults.remaining_operation_count = Some(operation_count);
            if Engine::open(&mut disk, build_small_config(), &build_identity(), 1).is_ok() {
                break;
            }
            disk.faults = Default::default();
            disk.cut_power();
            open_and_verify(disk, seed);
        }

        let mut store = open_and_verify(directory, seed);
        assert!(store.report.migrated_replica_count > 0);
        while store.engine.get_statistics().checkpoint_count == 0 {
            store.drive();
            let recovered = open_and_verify(store.crash_copy(), seed + 1);
            assert!(recovered.engine.list_replicas().eq(store.engine.list_replicas()));
            store.disk.complete_random_operation();
        }
        assert_eq!(open_and_verify(store.crash_copy(), seed + 1).report.migrated_replica_count, 0);
        store.engine.shut_down(&mut store.disk).unwrap();
        assert_eq!(open_and_verify(store.crash_copy(), seed + 1).report.faults, []);
    }
}

#[test]
fn migration_does_not_take_a_zeroed_checksum_for_a_hole() {
    let mut disk = load_directories(FIXTURE).pop().unwrap();
    disk.overwrite_bytes(FileId::Table(VolumeId(1)), BLOCK_BYTES as u64, &[0; 512]);
    let mut store = TestStore::open(disk, build_small_config(), 1);
    assert_eq!(store.list_lost_checksums(VolumeId(1), Extent::from_range(0..16)), [7]);
}
