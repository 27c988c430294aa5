//! A log of format 2 that holds clients' direct writes recovers whole, with its retained writes.
//!
//! Commit a8a0650 wrote the fixture. It holds one directory after a crash at each disk operation of
//! the last five `WRITES`. All of those were direct but the fifth, which overwrites a retained one.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, BlockHasher, Blocks, Extent},
    counter::Sequence,
    id::VolumeId,
    replica::{Content, ReplicaRecord, Write},
    store::{ReadResult, Store},
};
use mirrorvol_storage::{Disk, FileId, Operation, SimulatedDisk};

use crate::{
    migration::load_directories,
    model::{TestStore, build_small_config},
};

const VOLUME: VolumeId = VolumeId(0);
/// The region and block count of the writes from sequence 1 on. Each byte is the write's sequence.
const WRITES: [(u64, u64); 7] = [(0, 2), (1, 2), (2, 2), (3, 2), (2, 1), (4, 2), (5, 2)];
/// The last sequence that the released code recovered from each directory.
const SEQUENCES: [usize; 14] = [2, 3, 3, 3, 4, 4, 5, 5, 5, 6, 6, 6, 7, 7];

fn build_write(store: &TestStore, sequence: usize, (region, block_count): (u64, u64)) -> Write {
    let key = store.engine.get_replica(VOLUME).unwrap().volume.checksum_key;
    let extent = Extent { first_block: region * REGION_BLOCKS, block_count };
    let data = vec![sequence as u8; block_count as usize * BLOCK_BYTES].into();
    let blocks = Blocks::from_data(&BlockHasher::new(key), extent.first_block, data);
    Write { sequence: Sequence(sequence as u64), extent, content: Content::Data(blocks) }
}

/// Requires a prefix of `writes` with at least `min_count` of them, and returns its length.
#[track_caller]
fn verify_directory(disk: SimulatedDisk, writes: &[(u64, u64)], min_count: usize) -> usize {
    let mut store = TestStore::open(disk, build_small_config(), 2);
    assert_eq!(store.report.damaged_volumes, [], "{:?}", store.report);
    let replica = store.engine.get_replica(VOLUME).unwrap().clone();
    let writes = &writes[..replica.stream_sequence.0 as usize];
    assert!(writes.len() >= min_count && replica.retained_writes.len() >= min_count.min(4));
    for write in &replica.retained_writes {
        let sequence = write.sequence.0 as usize;
        assert!(**write == build_write(&store, sequence, writes[sequence - 1]), "write {sequence}");
    }
    for (region, index) in (0..6).flat_map(|region| [(region, 0), (region, 1)]) {
        let last = writes.iter().rposition(|write| write.0 == region && index < write.1);
        let result = store.read_blocks(VOLUME, Extent::from_block(region * REGION_BLOCKS + index));
        let ReadResult::Blocks { blocks, corrupt_blocks, .. } = result else {
            panic!("{result:?}")
        };
        let expected = [last.map_or(0, |index| index as u8 + 1); BLOCK_BYTES];
        let is_expected = blocks.iter().all(|(_, data)| data == expected);
        assert!(is_expected && corrupt_blocks.is_empty(), "block {index} of region {region}");
    }
    writes.len()
}

#[test]
fn released_direct_writes_stay_retained_while_later_writes_replace_their_blocks() {
    let directories = load_directories(include_bytes!("fixtures/directories-2.bin"));
    assert_eq!(directories.len(), SEQUENCES.len());
    for (directory, count) in directories.into_iter().zip(SEQUENCES) {
        assert_eq!(verify_directory(directory.clone(), &WRITES, count), count);
        let mut store = TestStore::open(directory, build_small_config(), 1);
        let writes = [&WRITES[..count], &[WRITES[count - 1]]].concat();
        let write = build_write(&store, count + 1, writes[count]).into();
        store
            .engine
            .append_record(VOLUME, ReplicaRecord::Write { write, acked_sequence: Sequence::ZERO });
        store.engine.begin_shutdown();
        store.drive();
        while !store.engine.is_shut_down() {
            verify_directory(store.crash_copy(), &writes, count);
            assert!(store.disk.complete_random_operation());
            store.drive();
        }
        verify_directory(store.crash_copy(), &writes, count + 1);
    }
}

#[test]
fn old_image_that_lacks_a_released_direct_write_is_detected() {
    let mut directories = load_directories(include_bytes!("fixtures/directories-2.bin"));
    let mut store = TestStore::open(directories.pop().unwrap(), build_small_config(), 1);
    // A retained write has a check of its own, so this one releases the others.
    let write = build_write(&store, WRITES.len() + 1, (0, 1)).into();
    let acked_sequence = Sequence(WRITES.len() as u64);
    store.engine.append_record(VOLUME, ReplicaRecord::Write { write, acked_sequence });
    // No checkpoint may finish, since it would cover the direct write.
    store.drive();
    while store.engine.get_durable_index() < store.engine.get_appended_index() {
        let is_commit = |operation: &Operation| operation.get_file() == Some(FileId::Log);
        let index = store.disk.list_pending_operations().position(is_commit);
        store.disk.complete_operation(index.expect("a commit is running"));
        store.drive();
    }
    let (mut directory, file) = (store.crash_copy(), FileId::Image(VOLUME));
    let offset = 5 * REGION_BLOCKS * BLOCK_BYTES as u64;
    let range = offset..offset + 2 * BLOCK_BYTES as u64;
    directory.execute_operation(Operation::Zero { file, range, keep_allocated: false }).unwrap();
    let store = TestStore::open(directory, build_small_config(), 1);
    assert_eq!(store.report.damaged_volumes, [VOLUME]);
}
