//! The digest tree: no lost, misdirected or reverted write gives old data, and memory is bounded.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, Checksum, Extent, MAX_VOLUME_BYTES},
    counter::Sequence,
    digest::GROUP_BLOCKS,
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::{Store, StoreHealth},
};
use mirrorvol_storage::{
    Disk, Engine, FileId, Operation, SimulatedDisk, StorageConfig,
    simulated::{SilentFaultKind, SilentFaults},
};

use crate::model::{TestStore, build_default_config, build_small_config};

const VOLUME: VolumeId = VolumeId(0);
const IMAGE: FileId = FileId::Image(VOLUME);
const TABLE: FileId = FileId::Table(VOLUME);
const PAGE: u64 = BLOCK_BYTES as u64;
const FIRST_REGION: Extent = Extent { first_block: 0, block_count: REGION_BLOCKS };
/// The workload uses the blocks next to these boundaries of regions and groups.
const BOUNDARIES: [u64; 4] = [REGION_BLOCKS, 3 * REGION_BLOCKS, GROUP_BLOCKS, 3 * GROUP_BLOCKS];

fn list_used_extents() -> Vec<Extent> {
    BOUNDARIES.map(|block| Extent::from_range(block - 3..block + 3)).into()
}

fn create_store(seed: u64) -> TestStore {
    let table_backlog_bytes = [0, 200, 1 << 20][seed as usize % 3];
    let config = StorageConfig { table_backlog_bytes, ..build_small_config() };
    println!("seed {seed}");
    let mut store = TestStore::open(SimulatedDisk::new(seed), config, seed);
    store.create_replica(VOLUME, 3 * GROUP_BLOCKS + 3);
    store.complete_operations();
    store
}

/// Writes, trims or reads across `BOUNDARIES`, and completes a few disk operations.
fn run_step(store: &mut TestStore) {
    let extents = list_used_extents();
    let [first, second] = [(); 2].map(|()| *store.random.choice(&extents).unwrap());
    let [start, other] = [first, second].map(|extent| store.random.u64(extent.to_range()));
    match store.random.u8(0..10) {
        0..3 => store.start_read(VOLUME, vec![Extent::from_range(start..first.get_end())]),
        3 => store.start_read(VOLUME, extents),
        _ if !store.engine.has_capacity() => {}
        4 => {
            let extent = Extent::from_range(start.min(other)..start.max(other) + 1);
            store.append_write(VOLUME, extent, Content::Zeros { keep_allocated: false });
        }
        _ => {
            let extent = Extent::from_range(start..first.get_end().min(start + 3));
            let blocks = store.generate_blocks(VOLUME, &[extent], 15);
            store.append_write(VOLUME, extent, Content::Data(blocks));
        }
    }
    for _ in 0..store.random.u8(1..12) {
        store.drive();
        store.disk.complete_random_operation();
    }
}

/// Returns a store whose table file holds every checksum, and whose cache is empty.
fn restart_cleanly(mut store: TestStore) -> TestStore {
    store.complete_operations();
    store.engine.shut_down(&mut store.disk).unwrap();
    store.config.table_cache_bytes = 0;
    store.recover_copy()
}

/// Returns a store in which blocks 0 to 3 were written twice, and its disk after the first time.
fn write_twice() -> (TestStore, SimulatedDisk) {
    let mut store = create_store(2);
    store.write_blocks(VOLUME, 0..6);
    store.write_blocks(VOLUME, REGION_BLOCKS..REGION_BLOCKS + 1);
    let mut store = restart_cleanly(store);
    let old_disk = store.disk.clone();
    store.write_blocks(VOLUME, 0..4);
    (restart_cleanly(store), old_disk)
}

#[test]
fn crash_during_updates_and_merges_keeps_every_checksum_and_digest() {
    for seed in 0..30 {
        let mut store = create_store(seed);
        for index in 0..400 {
            run_step(&mut store);
            let recovered = store.recover_copy();
            assert_eq!(recovered.engine.get_statistics().invalid_page_count, 0);
            if index % 50 == 0 {
                store = recovered;
            }
        }
    }
}

#[test]
fn lost_misdirected_and_reverted_writes_never_give_old_data() {
    use SilentFaultKind::{Lost, Misdirected, Reverted};
    let (mut invalid_page_count, mut intact_count) = (0, 0);
    for seed in 0..600 {
        let mut store = create_store(seed);
        store.may_lose_blocks = true;
        let mut files = [store.disk.get_file_ids(), vec![IMAGE, TABLE]].concat();
        files
            .retain(|file| store.random.u8(0..4) < if file.get_volume().is_some() { 3 } else { 1 });
        let kind = store.random.choice([Lost, Misdirected, Reverted]).unwrap();
        let percent = store.random.choice([5, 30, 100]).unwrap();
        (0..60).for_each(|_| run_step(&mut store));
        store.disk.faults.silent = Some(SilentFaults { kind, files, percent, remaining_count: 60 });
        (0..100).for_each(|_| run_step(&mut store));
        store.disk.faults.silent = None;
        store.disk.revert_writes();
        (0..store.random.u8(0..60)).for_each(|_| run_step(&mut store));
        assert_eq!(*store.engine.get_health(), StoreHealth::Ready);
        invalid_page_count += store.engine.get_statistics().invalid_page_count;

        // A recovery may return to an earlier position, but then with that position's content.
        let mut recovered = TestStore::open(store.crash_copy(), store.config.clone(), seed + 1);
        recovered.may_lose_blocks = true;
        if recovered.engine.get_replica(VOLUME).is_some_and(|it| !it.summary.is_damaged) {
            let mut history = store.get_history().iter().filter_map(|state| state.get(&VOLUME));
            assert!(history.any(|expected| recovered.matches_replica(expected)));
            intact_count += 1;
        }
    }
    assert!(invalid_page_count > 500 && intact_count > 200, "{invalid_page_count}, {intact_count}");
}

#[test]
fn reverted_blocks_and_checksums_are_lost_until_they_are_rewritten() {
    let (mut store, old_disk) = write_twice();
    store.disk.restore_range(&old_disk, IMAGE, 0..4 * PAGE);
    store.disk.restore_range(&old_disk, TABLE, PAGE..2 * PAGE);
    // The checkpoint's own update must not vouch for the page that it has read.
    store.write_blocks(VOLUME, 5..6);
    store.may_lose_blocks = true;
    let mut store = restart_cleanly(store);
    let expected: Vec<_> = FIRST_REGION.to_range().filter(|&block| block != 5).collect();
    assert_eq!(store.list_lost_checksums(VOLUME, Extent::from_range(0..1024)), expected);

    store.write_blocks(VOLUME, 0..5);
    let zeros = Content::Zeros { keep_allocated: false };
    store.append_write(VOLUME, Extent::from_range(6..REGION_BLOCKS), zeros);
    store.may_lose_blocks = false;
    assert_eq!(restart_cleanly(store).list_lost_checksums(VOLUME, FIRST_REGION), []);
}

#[test]
fn rewrite_with_the_cached_checksum_repairs_a_block_of_a_lost_page() {
    let (store, old_disk) = write_twice();
    let config = StorageConfig { table_cache_bytes: 1 << 20, ..store.config.clone() };
    let mut store = TestStore::recover(store.disk.clone(), config, 1, &[store.get_state().clone()]);
    assert_eq!(store.list_corrupt_blocks(VOLUME, &[FIRST_REGION]), []);
    store.disk.restore_range(&old_disk, IMAGE, 0..4 * PAGE);
    store.disk.restore_range(&old_disk, TABLE, PAGE..2 * PAGE);
    store.append_write(VOLUME, Extent::from_block(9), Content::Zeros { keep_allocated: false });
    store.may_lose_blocks = true;
    // A full overlay starts the checkpoint, since an idle engine empties its cache first.
    for block in REGION_BLOCKS..REGION_BLOCKS + store.config.overlay_bytes / PAGE {
        store.write_blocks(VOLUME, block..block + 1);
    }
    store.run_checkpoint();
    let expected: Vec<_> = FIRST_REGION.to_range().filter(|&block| block != 9).collect();
    assert_eq!(store.recover_copy().list_lost_checksums(VOLUME, FIRST_REGION), expected);
}

#[test]
fn wrong_page_of_checksums_or_digests_is_rebuilt_and_replaced() {
    for file in [TABLE, FileId::Index] {
        let (mut store, old_disk) = write_twice();
        match file {
            TABLE => store.disk.restore_range(&old_disk, TABLE, PAGE..2 * PAGE),
            _ => (0..16).for_each(|page| store.disk.flip_bit(file, page * PAGE + PAGE - 1)),
        }
        assert!(store.matches_state(&store.get_state().clone()));
        assert!(store.engine.get_statistics().invalid_page_count > 0, "{file}");
        store.run_checkpoint();
        assert_eq!(store.recover_copy().engine.get_statistics().invalid_page_count, 0, "{file}");
    }
}

#[test]
fn trim_of_a_zero_region_outlasts_earlier_damage_to_the_cached_digests() {
    let mut store = create_store(2);
    store.write_blocks(VOLUME, 0..6);
    store.complete_operations();
    store.engine.shut_down(&mut store.disk).unwrap();
    let mut store = store.recover_copy();
    store.may_lose_blocks = true;
    assert_eq!(store.list_corrupt_blocks(VOLUME, &[FIRST_REGION]), []);
    (0..16).for_each(|page| store.disk.flip_bit(FileId::Index, page * PAGE + PAGE - 1));
    store.disk.flip_bit(TABLE, PAGE);
    let extent = Extent::from_block(REGION_BLOCKS);
    store.append_write(VOLUME, extent, Content::Zeros { keep_allocated: false });
    // An idle checkpoint would empty the cache first.
    store.complete_operations();
    store.engine.shut_down(&mut store.disk).unwrap();
    let mut recovered = TestStore::open(store.crash_copy(), store.config.clone(), 1);
    recovered.may_lose_blocks = true;
    let corrupt_blocks = recovered.list_corrupt_blocks(VOLUME, &[extent]);
    assert_eq!(corrupt_blocks, [], "the trimmed block depends on the damaged digests");
}

#[test]
fn crash_during_the_replacement_of_a_wrong_page_loses_no_checksum() {
    let (mut store, old_disk) = write_twice();
    store.disk.restore_range(&old_disk, TABLE, PAGE..2 * PAGE);
    overwrite_block(&mut store);
    crash_throughout_checkpoint(store);
}

#[test]
fn crash_after_the_merge_of_a_wrong_page_loses_no_checksum() {
    let (mut store, old_disk) = write_twice();
    store.write_blocks(VOLUME, 5..6);
    store.run_checkpoint();
    store.config.table_backlog_bytes = 0;
    let mut store = store.recover_copy();
    store.disk.restore_range(&old_disk, TABLE, PAGE..2 * PAGE);
    overwrite_block(&mut store);
    crash_throughout_checkpoint(store);
}

#[test]
fn crash_after_enospc_for_a_rebuilt_page_loses_no_checksum() {
    let (mut store, _) = write_twice();
    let punch = Operation::Zero { file: TABLE, range: PAGE..2 * PAGE, keep_allocated: false };
    for operation in [punch, Operation::Sync(TABLE)] {
        store.disk.execute_operation(operation).unwrap();
    }
    overwrite_block(&mut store);
    store.disk.set_available_bytes(0);
    crash_throughout_checkpoint(store);
}

#[test]
fn device_error_for_a_rebuilt_page_fails_the_disk() {
    let (mut store, old_disk) = write_twice();
    store.disk.restore_range(&old_disk, TABLE, PAGE..2 * PAGE);
    overwrite_block(&mut store);
    store.now += store.config.idle_timeout;
    let is_page_write = |operation: &Operation| {
        matches!(operation, Operation::Write { file: TABLE, is_durable: true, segments }
            if segments[0].offset == PAGE)
    };
    let page_write_index = loop {
        store.drive();
        if let Some(index) = store.disk.list_pending_operations().position(is_page_write) {
            break index;
        }
        assert!(store.disk.complete_random_operation(), "the rebuilt page was not written");
    };
    store.disk.faults.fail_next_write = true;
    store.disk.complete_operation(page_write_index);
    store.drive();
    assert!(matches!(store.engine.get_health(), StoreHealth::Failed(_)));
}

/// The old checksum of block 1 is in no file once a checkpoint has overwritten that block.
fn overwrite_block(store: &mut TestStore) {
    store.write_blocks(VOLUME, 1..2);
    store.complete_operations();
}

/// Runs a checkpoint, and verifies `FIRST_REGION` in crashed copies after each disk operation.
fn crash_throughout_checkpoint(mut store: TestStore) {
    store.now += store.config.idle_timeout;
    loop {
        store.drive();
        for _ in 0..4 {
            let mut recovered = store.recover_copy();
            recovered.run_checkpoint();
            assert_eq!(recovered.list_corrupt_blocks(VOLUME, &[FIRST_REGION]), []);
        }
        if !store.disk.complete_random_operation() {
            break;
        }
    }
    assert_eq!(store.recover_copy().engine.get_statistics().invalid_page_count, 0);
}

#[test]
fn read_errors_during_a_checkpoint_lose_no_checksum() {
    let (mut store, _) = write_twice();
    store.disk.faults.read_error_percent = 100;
    for block in 7..10 {
        store.write_blocks(VOLUME, block..block + 1);
        store.run_checkpoint();
    }
    assert!(store.engine.get_statistics().invalid_page_count > 0);
    store.disk.faults.read_error_percent = 0;
    assert_eq!(store.list_lost_checksums(VOLUME, FIRST_REGION), []);
    // That read has verified the page, so the next checkpoint computes its digest again.
    restart_cleanly(store);
}

#[test]
fn read_errors_during_a_forced_merge_lose_no_checksum() {
    let (store, _) = write_twice();
    let config = StorageConfig {
        table_backlog_bytes: 0,
        max_excess_backlog_bytes: 0,
        ..store.config.clone()
    };
    let mut store = TestStore::recover(store.disk.clone(), config, 1, &[store.get_state().clone()]);
    store.disk.faults.read_error_percent = 100;
    store.write_blocks(VOLUME, 7..8);
    store.run_checkpoint();
    store.write_blocks(VOLUME, 8..9);
    store.complete_operations();
    store.now += store.config.idle_timeout;
    store.drive();
    while store.disk.complete_random_operation() {
        store.drive();
    }
    store.disk.faults.read_error_percent = 0;
    let mut recovered = TestStore::open(store.crash_copy(), store.config.clone(), 2);
    let lost_count = recovered.list_lost_checksums(VOLUME, Extent::from_range(0..1024)).len();
    assert_eq!(lost_count, 0, "checksums stay lost after the read errors ended");
    assert!(recovered.matches_state(&store.get_state().clone()));
    assert!(matches!(store.engine.get_health(), StoreHealth::Failed(_)));
}

#[test]
fn replaced_checksum_leaves_the_bytes_of_its_block() {
    let (mut store, _) = write_twice();
    let (model, extents) = (store.get_state()[&VOLUME].clone(), vec![Extent::from_block(1)]);
    let valid_checksum = model.build_hasher().compute_checksum(1, model.get_block(1));
    store.append_record(
        VOLUME,
        ReplicaRecord::BeginResync { stream_start: Sequence::ZERO, generation: None },
    );
    for (checksum, expected) in [(Checksum::LOST, vec![1]), (valid_checksum, vec![])] {
        let (extents, checksums) = (extents.clone(), [checksum].into_iter().collect());
        store.append_record(VOLUME, ReplicaRecord::SetChecksums { extents, checksums });
        store.may_lose_blocks = !expected.is_empty();
        store = restart_cleanly(store);
        assert_eq!(store.list_lost_checksums(VOLUME, FIRST_REGION), expected);
    }
}

#[test]
fn backlog_and_index_stay_bounded_on_the_largest_volume() {
    const BACKLOG_BYTES: u64 = 64 << 10;
    let block_count = MAX_VOLUME_BYTES / PAGE;
    let config = StorageConfig {
        table_backlog_bytes: BACKLOG_BYTES,
        overlay_bytes: 1 << 20,
        ..build_default_config(8 << 20)
    };
    let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
    store.create_replica(VOLUME, block_count);
    store.append_record(
        VOLUME,
        ReplicaRecord::BeginResync { stream_start: Sequence::ZERO, generation: None },
    );
    for _ in 0..15_000 {
        let first_block = store.random.u64(0..60) * (block_count / 60);
        let extents = vec![Extent::from_block(first_block + store.random.u64(0..GROUP_BLOCKS))];
        let blocks = store.generate_blocks(VOLUME, &extents, 0);
        store.run_until(Engine::has_background_capacity);
        store.engine.append_record(VOLUME, ReplicaRecord::Install { extents, blocks });
        assert!(store.engine.get_statistics().table_backlog_bytes < BACKLOG_BYTES * 5 / 4);
    }
    let index_bytes = store.disk.get_allocated_bytes(FileId::Index);
    assert!(index_bytes < 60 * PAGE + 6 * BACKLOG_BYTES, "index_bytes={index_bytes}");
}
