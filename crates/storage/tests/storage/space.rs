//! Space accounting on a disk of finite size.

use std::ops::Range;

use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Extent},
    counter::Sequence,
    id::VolumeId,
    replica::{Content, MAX_WINDOW_BYTES, ReplicaRecord, Write},
    store::{ReadToken, Store, StoreHealth, space::ReservationPurpose},
};
use mirrorvol_storage::{Disk, Engine, Fault, FileId, Operation, SimulatedDisk, StorageConfig};

use crate::model::{TestStore, build_default_config, build_identity};

const VOLUME: VolumeId = VolumeId(0);
const DISK_BYTES: u64 = 6 << 20;
const BLOCK_COUNT: u64 = 1 << 20;

fn build_store(seed: u64) -> TestStore {
    let mut disk = SimulatedDisk::new(seed);
    disk.set_size(DISK_BYTES);
    // A large backlog defers the allocation of table pages, which the accounting must allow for.
    let config = StorageConfig { table_backlog_bytes: 1 << 30, ..StorageConfig::for_simulation() };
    let mut store = TestStore::open(disk, config, seed);
    store.create_replica(VOLUME, BLOCK_COUNT);
    store
}

impl TestStore {
    fn reserve_blocks(&mut self, blocks: Range<u64>) -> bool {
        let (extents, purpose) = ([Extent::from_range(blocks)], ReservationPurpose::Write);
        self.run_until(Engine::has_capacity);
        self.engine.cancel_reservation(VOLUME, purpose);
        loop {
            self.engine.poll_reservation(VOLUME, purpose, &extents, &BlockSet::default());
            self.drive();
            if let Some(grants) =
                self.engine.poll_reservation(VOLUME, purpose, &extents, &BlockSet::default())
            {
                return grants[0];
            }
            assert!(
                self.disk.complete_random_operation(),
                "the reservation waits for no operation"
            );
        }
    }

    fn try_write(&mut self, blocks: Range<u64>) -> bool {
        self.reserve_blocks(blocks.clone()).then(|| self.write_blocks(VOLUME, blocks)).is_some()
    }

    /// Writes `length` blocks every `stride` until one is refused. Returns its first block.
    fn fill_disk(&mut self, length: u64, stride: usize) -> u64 {
        let mut starts = (0..BLOCK_COUNT).step_by(stride);
        starts.find(|&start| !self.try_write(start..start + length)).expect("the disk is finite")
    }

    fn write_zeros(&mut self, blocks: Range<u64>, keep_allocated: bool) {
        self.append_write(VOLUME, Extent::from_range(blocks), Content::Zeros { keep_allocated });
    }

    fn assert_log_is_applied(&mut self) {
        self.engine.shut_down(&mut self.disk).unwrap();
    }
}

#[test]
fn allocation_stops_at_the_margin_for_dense_and_scattered_writes() {
    for (length, stride) in [(8, 8), (1, 256)] {
        let mut store = build_store(1);
        store.fill_disk(length, stride);
        assert!(store.engine.build_space_report().is_full() && store.engine.is_space_low());
        store.assert_log_is_applied();
        let percent = store.disk.get_available_bytes() as f64 * 100.0 / DISK_BYTES as f64;
        assert!((4.0..6.0).contains(&percent), "{percent}% are free with a stride of {stride}");
    }
}

#[test]
fn overwrites_and_trims_work_after_another_program_took_the_margin() {
    let mut store = build_store(2);
    let end = store.fill_disk(8, 8);
    store.disk.set_available_bytes(0);
    for start in (0..end).step_by(8).cycle().take(400) {
        assert!(store.try_write(start..start + 8), "the overwrite at block {start} was refused");
    }
    assert!(!store.try_write(end..end + 1));
    store.write_zeros(0..end / 2, false);
    assert!(store.try_write(end..end + 8));
    store.assert_log_is_applied();
}

#[test]
fn full_windows_of_overwrites_are_applied_without_free_space() {
    const WRITE_BLOCKS: u64 = 8;
    let window_write_count = (MAX_WINDOW_BYTES / BLOCK_BYTES) as u64 / WRITE_BLOCKS;
    let (volumes, extents) = ([0, 1, 2].map(VolumeId), [Extent::from_range(0..WRITE_BLOCKS)]);
    let mut store = TestStore::open(SimulatedDisk::new(1), StorageConfig::for_simulation(), 1);
    for volume in volumes {
        store.create_replica(volume, WRITE_BLOCKS);
        store.write_blocks(volume, 0..WRITE_BLOCKS);
    }
    store.assert_log_is_applied();
    let state = store.get_state().clone();
    let mut store = TestStore::recover(store.disk, store.config, 2, &[state]);
    store.disk.set_available_bytes(0);
    store.engine.request_space_measurement();
    store.unacknowledged_count = window_write_count - 1;
    for _ in 0..window_write_count + 8 {
        for volume in volumes {
            store.complete_operations();
            store.engine.poll_reservation(
                volume,
                ReservationPurpose::Write,
                &extents,
                &BlockSet::default(),
            );
            store.complete_operations();
            let grants = store.engine.poll_reservation(
                volume,
                ReservationPurpose::Write,
                &extents,
                &BlockSet::default(),
            );
            assert_eq!(grants, Some(vec![true]), "health={:?}", store.engine.get_health());
            store.write_blocks(volume, 0..WRITE_BLOCKS);
            store.run_checkpoint();
        }
    }
    store.recover_copy();
    store.assert_log_is_applied();
}

/// Returns a store with `replica_count` idle replicas of eight allocated blocks each.
fn build_idle_store(replica_count: u64) -> TestStore {
    let mut store = TestStore::open(SimulatedDisk::new(1), StorageConfig::for_simulation(), 1);
    for volume in (0..replica_count).map(VolumeId) {
        store.create_replica(volume, 8);
        store.write_blocks(volume, 0..8);
    }
    store.run_checkpoint();
    store.complete_operations();
    store
}

#[test]
fn idle_replicas_do_not_lengthen_the_reserve_file() {
    let [few_bytes, many_bytes] = [4, 40].map(|it| build_idle_store(it).disk.get_reserve_bytes());
    assert!(many_bytes <= few_bytes + (2 << 20), "{few_bytes} and {many_bytes} bytes");
}

#[test]
fn retained_writes_beyond_the_allowance_are_applied_without_free_space() {
    const REPLICA_COUNT: u64 = 12;
    let window_write_count = (MAX_WINDOW_BYTES / BLOCK_BYTES) as u64 / 8;
    let mut store = build_idle_store(REPLICA_COUNT);
    store.engine.shut_down(&mut store.disk).unwrap();
    let state = store.get_state().clone();
    let mut store = TestStore::recover(store.disk, store.config, 2, &[state]);
    store.unacknowledged_count = window_write_count - 1;
    for index in 0..REPLICA_COUNT {
        if index == REPLICA_COUNT - 3 {
            store.complete_operations();
            store.disk.set_available_bytes(0);
            store.engine.request_space_measurement();
        }
        let (volume, extents) = (VolumeId(index), [Extent::from_range(0..8)]);
        for _ in 0..window_write_count {
            store.complete_operations();
            store.engine.poll_reservation(
                volume,
                ReservationPurpose::Write,
                &extents,
                &BlockSet::default(),
            );
            store.complete_operations();
            let grants = store.engine.poll_reservation(
                volume,
                ReservationPurpose::Write,
                &extents,
                &BlockSet::default(),
            );
            assert_eq!(grants, Some(vec![true]), "health={:?}", store.engine.get_health());
            store.write_blocks(volume, 0..8);
        }
    }
    store.run_checkpoint();
    store.assert_log_is_applied();
}

#[test]
fn preallocated_blocks_stay_writable_on_a_full_disk_after_a_restart() {
    let mut store = build_store(3);
    let blocks = 5000..5100;
    assert!(!store.reserve_blocks(0..DISK_BYTES / BLOCK_BYTES as u64));
    assert!(store.reserve_blocks(blocks.clone()));
    store.write_zeros(blocks, true);
    store.write_zeros(5050..5100, false);
    store.fill_disk(8, 8);
    store.assert_log_is_applied();
    let mut store = TestStore::open(store.disk, store.config, 4);
    assert!(store.reserve_blocks(5000..5050));
    assert!(!store.reserve_blocks(5050..5100));
}

#[test]
fn every_admitted_write_is_applied_whenever_another_program_fills_the_disk() {
    for seed in 0..40 {
        let mut store = build_store(seed);
        let (full_index, mut next_block) = (store.random.usize(..40), 0);
        for index in 0.. {
            if index == full_index {
                store.disk.set_available_bytes(0);
            }
            store.run_until(Engine::has_capacity);
            let extent = Extent { first_block: next_block, block_count: store.random.u64(1..16) };
            next_block = extent.get_end() + store.random.u64(..512);
            let content = Content::Data(store.generate_blocks(VOLUME, &[extent], 0));
            let write = Write { sequence: Sequence::ZERO, extent, content };
            if !store.engine.can_store_write(VOLUME, &write) {
                assert!(index >= full_index, "write {index} was refused on a disk with space");
                break;
            }
            store.append_write(VOLUME, extent, write.content);
        }
        store.run_until(|engine| engine.get_durable_index() == engine.get_appended_index());
        TestStore::open(store.crash_copy(), store.config.clone(), seed).assert_log_is_applied();
        store.assert_log_is_applied();
    }
}

fn fill_log(store: &mut TestStore) {
    store.disk.faults.is_full = true;
    store.write_blocks(VOLUME, 8..16);
    store.run_checkpoint();
    assert_eq!(*store.engine.get_health(), StoreHealth::Full);
    while store.engine.has_log_space() {
        store.append_record(VOLUME, ReplicaRecord::Fence(Default::default()));
        store.complete_operations();
    }
}

#[test]
fn disk_with_a_full_log_reports_unreadable_blocks_only_if_its_writes_work() {
    for are_writes_failing in [false, true] {
        let mut store = build_store(5);
        store.write_blocks(VOLUME, 0..8);
        store.assert_log_is_applied();
        fill_log(&mut store);
        store.disk.faults.read_error_percent = 100;
        store.disk.faults.fail_next_write = are_writes_failing;
        store.engine.verify_blocks(ReadToken(0), VOLUME, &[Extent::from_range(0..8)]);
        assert!(store.engine.poll_read().is_none(), "the blocks are in memory");
        store.engine.drive(&mut store.disk, store.now);
        while store.engine.has_running_operations() {
            store.disk.wait_for_completion();
            store.engine.drive(&mut store.disk, store.now);
        }
        let has_result = store.engine.poll_read().is_some();
        assert_eq!(has_result, !are_writes_failing, "are_writes_failing={are_writes_failing}");
    }
}

#[test]
fn deletion_frees_space_after_other_records_have_filled_the_log() {
    let mut store = build_store(5);
    store.write_blocks(VOLUME, 0..8);
    store.run_checkpoint();
    fill_log(&mut store);
    assert!(store.engine.has_capacity());
    store.delete_replica(VOLUME);
    store.complete_operations();
    assert_eq!(store.disk.get_allocated_bytes(FileId::Image(VOLUME)), 0);
}

#[test]
fn restarts_under_load_do_not_grow_the_reserve_file() {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(16 << 20), 1);
    store.create_replica(VOLUME, 64);
    for _ in 0..20 {
        store.write_blocks(VOLUME, 0..8);
        store.complete_operations();
        assert!(store.disk.get_reserve_bytes() < 2 * store.config.get_min_reserve_bytes());
        store = store.recover_copy();
    }
}

#[test]
fn repeated_preallocation_reserves_the_replica_once_and_until_its_checkpoint() {
    const REPLICA_BYTES: u64 = 64 << 20;
    let blocks = 0..REPLICA_BYTES / BLOCK_BYTES as u64;
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(4 << 20), 1);
    store.create_replica(VOLUME, blocks.end);
    for _ in 0..10 {
        assert!(store.reserve_blocks(blocks.clone()));
        store.write_zeros(blocks.clone(), true);
        assert!(store.disk.get_reserve_bytes() < 3 * REPLICA_BYTES);
    }
    // These writes keep some space charged at every moment.
    while store.engine.get_statistics().checkpoint_count < 3 {
        store.write_blocks(VOLUME, 0..8);
        store.complete_operations();
    }
    assert!(store.disk.get_reserve_bytes() < REPLICA_BYTES / 2);
}

#[test]
fn recovery_replaces_a_lost_file_from_the_reserve_on_a_full_disk() {
    for file in [FileId::Index, FileId::Watermark] {
        let mut store = build_store(6);
        store.write_blocks(VOLUME, 0..8);
        store.assert_log_is_applied();
        store.disk.remove_file(file);
        store.disk.set_available_bytes(0);
        let mut store = TestStore::open(store.disk, store.config, 7);
        assert_eq!(store.report.damaged_volumes, [VOLUME]);
        store.assert_log_is_applied();
    }
}

#[test]
fn restart_does_not_reserve_the_space_that_the_checkpoint_slots_occupy() {
    let mut store = TestStore::open(SimulatedDisk::new(1), StorageConfig::for_simulation(), 1);
    store.create_replica(VOLUME, 8);
    store.unacknowledged_count = 32;
    (0..40).for_each(|_| store.write_blocks(VOLUME, 0..8));
    store.assert_log_is_applied();
    let slots = [0, 1].map(FileId::Checkpoint);
    assert!(slots.iter().all(|&slot| store.disk.get_allocated_bytes(slot) > 1 << 20));
    let restarted = TestStore::open(store.crash_copy(), store.config.clone(), 2);
    store.engine.request_space_measurement();
    store.complete_operations();
    let free_bytes = store.engine.build_space_report().free_bytes;
    assert_eq!(restarted.engine.build_space_report().free_bytes, free_bytes);
}

#[test]
fn restart_during_the_first_checkpoint_keeps_the_space_of_the_image() {
    const PREALLOCATED_BLOCKS: Range<u64> = 0..600;
    let mut store = build_store(8);
    assert!(store.reserve_blocks(PREALLOCATED_BLOCKS));
    store.write_zeros(PREALLOCATED_BLOCKS, true);
    store.complete_operations();
    store.disk.set_available_bytes(0);
    let run_step = |store: &mut TestStore| {
        store.now += store.config.idle_timeout;
        store.drive();
        store.disk.complete_random_operation();
    };
    let has_image = |store: &TestStore| store.disk.get_allocated_bytes(FileId::Image(VOLUME)) > 0;
    assert!((0..100).any(|_| (run_step(&mut store), has_image(&store)).1));
    store.disk.kill_process();
    let mut store = TestStore::open(store.disk, store.config, 9);
    // Another program takes every freed byte, until the reserve file shrinks for the checkpoint.
    let reserve_bytes = store.disk.get_reserve_bytes();
    while store.disk.get_reserve_bytes() >= reserve_bytes {
        assert_eq!(store.engine.get_statistics().checkpoint_count, 0);
        store.disk.set_available_bytes(0);
        run_step(&mut store);
    }
    store.assert_log_is_applied();
}

#[test]
fn restart_with_free_space_replaces_a_lost_reserve() {
    let mut store = build_store(7);
    assert!(store.reserve_blocks(0..400));
    store.write_zeros(0..400, true);
    store.disk.faults.is_full = true;
    // Each call lets the paced checkpoint take further steps.
    (0..20).for_each(|_| store.run_checkpoint());
    assert_eq!(store.disk.get_reserve_bytes(), 0);
    let mut store = TestStore::open(store.crash_copy(), store.config.clone(), 8);
    store.disk.set_available_bytes(0);
    store.assert_log_is_applied();
}

fn apply_log_and_restart(mut store: TestStore) -> TestStore {
    store.assert_log_is_applied();
    let state = store.get_state().clone();
    TestStore::recover(store.disk, store.config, 2, &[state])
}

#[test]
fn data_write_of_zeros_keeps_a_preallocation() {
    let (mut store, extent) = (build_store(1), Extent::from_range(BLOCK_COUNT - 8..BLOCK_COUNT));
    store.write_zeros(extent.to_range(), true);
    let mut store = apply_log_and_restart(store);
    let allocated_bytes = store.disk.get_allocated_bytes(FileId::Image(VOLUME));
    let zeros = store.generate_blocks(VOLUME, &[extent], 100);
    store.append_write(VOLUME, extent, Content::Data(zeros));
    let mut store = apply_log_and_restart(store);
    assert_eq!(store.disk.get_allocated_bytes(FileId::Image(VOLUME)), allocated_bytes);
    store.fill_disk(8, 8);
    assert!(store.try_write(extent.to_range()), "the write to preallocated blocks was refused");
    store.assert_log_is_applied();
}

#[test]
fn blocks_of_a_missing_image_need_space_although_their_checksums_remain() {
    for is_image_removed in [false, true] {
        let mut store = build_store(1);
        store.write_zeros(BLOCK_COUNT - 8..BLOCK_COUNT, true);
        store.fill_disk(8, 8);
        store.assert_log_is_applied();
        let TestStore { mut disk, config, .. } = store;
        disk.remove_file(if is_image_removed { FileId::Image(VOLUME) } else { FileId::Watermark });
        let mut store = TestStore::open(disk, config, 2);
        assert!(store.engine.get_replica(VOLUME).unwrap().summary.is_damaged);
        store.run_checkpoint();
        store.disk.set_available_bytes(0);
        store.engine.request_space_measurement();
        store.complete_operations();
        assert_eq!(store.reserve_blocks(0..8), !is_image_removed, "{is_image_removed}");
        assert!(!store.reserve_blocks(BLOCK_COUNT - 8..BLOCK_COUNT));
    }
}

#[test]
fn node_without_its_log_starts_on_a_full_file_system() {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(64 << 20), 1);
    store.create_replica(VOLUME, 8);
    store.assert_log_is_applied();
    store.disk.remove_file(FileId::Log);
    store.disk.set_available_bytes(0);
    Engine::open(&mut store.disk, store.config, &build_identity(), 2).expect("the node must start");
}

#[test]
fn short_log_keeps_its_writes_through_crashes_and_an_interrupted_extension() {
    const LOG_BYTES: u64 = 9 << 20;
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(LOG_BYTES), 1);
    store.disk.remove_file(FileId::Log);
    store.disk.set_available_bytes(0);
    let mut store = TestStore::open(store.disk, store.config, 2);
    store.disk.set_available_bytes(LOG_BYTES);
    store.run_checkpoint();
    store.create_replica(VOLUME, 64);
    // These writes wrap the short log, and end at an offset from which it can be extended.
    for _ in 0..40 {
        store.run_until(Engine::has_capacity);
        store.write_blocks(VOLUME, 0..64);
    }
    store.run_checkpoint();
    store.write_blocks(VOLUME, 3..9);
    store.complete_operations();
    assert_eq!(store.recover_copy().report.faults, [Fault::ShortLog { log_bytes: LOG_BYTES }]);

    store.disk.set_available_bytes(4 * LOG_BYTES);
    for operation_count in 0.. {
        let mut disk = store.crash_copy();
        disk.faults.remaining_operation_count = Some(operation_count);
        let result = Engine::open(&mut disk, store.config.clone(), &build_identity(), 3);
        disk.faults = Default::default();
        disk.cut_power();
        let mut extended =
            TestStore::recover(disk, store.config.clone(), 4, store.get_candidates());
        assert_eq!(extended.report.faults, [], "operation_count={operation_count}");
        assert_eq!(extended.disk.get_allocated_bytes(FileId::Log), LOG_BYTES);
        extended.write_blocks(VOLUME, 0..4);
        extended.complete_operations();
        extended.recover_copy();
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn full_node_drops_only_the_preallocation_that_a_sparse_copy_has_lost() {
    for hole_block_count in [0, 1, 64] {
        let mut store = build_store(1);
        store.write_zeros(0..64, true);
        store.assert_log_is_applied();
        let (file, range) = (FileId::Image(VOLUME), 0..hole_block_count * BLOCK_BYTES as u64);
        if !range.is_empty() {
            store
                .disk
                .execute_operation(Operation::Zero { file, range, keep_allocated: false })
                .unwrap();
            store.disk.execute_operation(Operation::Sync(file)).unwrap();
        }
        store.disk.set_available_bytes(DISK_BYTES / 40);
        let mut store = TestStore::open(store.disk, store.config, 2);
        let is_allocated = store.disk.get_allocated_bytes(file) >= 64 * BLOCK_BYTES as u64;
        assert_eq!(is_allocated, hole_block_count < 64);
        assert_eq!(store.reserve_blocks(0..8), is_allocated);
    }
}

#[test]
fn trim_frees_its_blocks_under_light_writes() {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(16 << 20), 1);
    store.create_replica(VOLUME, BLOCK_COUNT);
    store.write_blocks(VOLUME, 0..64);
    store.run_checkpoint();
    store.write_zeros(1..64, false);
    for _ in 0..8 {
        store.now += store.config.idle_timeout / 2;
        store.write_blocks(VOLUME, 0..1);
        store.complete_operations();
    }
    let allocated_bytes = store.disk.get_allocated_bytes(FileId::Image(VOLUME));
    assert!(allocated_bytes <= 2 * BLOCK_BYTES as u64, "allocated_bytes={allocated_bytes}");
}

#[test]
fn write_is_not_refused_after_the_full_disk_of_a_running_checkpoint_has_space_again() {
    let mut store = TestStore::open(SimulatedDisk::new(1), StorageConfig::for_simulation(), 1);
    store.create_replica(VOLUME, BLOCK_COUNT);
    store.write_blocks(VOLUME, 0..1);
    while store.engine.get_statistics().checkpoint_count == 0 {
        store.run_checkpoint();
    }
    let reserve_bytes = store.disk.get_reserve_bytes();
    store.disk.set_available_bytes(0);
    // This checkpoint has no charges, and finds no space for its frames.
    (1..40).for_each(|index| store.create_replica(VolumeId(index), 1));
    store.append_record(
        VOLUME,
        ReplicaRecord::Resize { size_bytes: 2 * BLOCK_COUNT * BLOCK_BYTES as u64 },
    );
    while !store.disk.is_released_space_unused() {
        assert!(store.now < 1000 * store.config.idle_timeout, "no checkpoint has lacked space");
        store.now += store.config.idle_timeout;
        store.drive();
        store.disk.complete_random_operation();
    }
    store.disk.set_available_bytes(1 << 50);
    let blocks = 1000..1000 + reserve_bytes / BLOCK_BYTES as u64;
    let (extents, purpose) = ([Extent::from_range(blocks)], ReservationPurpose::Write);
    let grants = loop {
        store.drive();
        if let Some(grants) =
            store.engine.poll_reservation(VOLUME, purpose, &extents, &BlockSet::default())
        {
            break grants;
        }
        store.drive();
        // The measurements overtake the checkpoint.
        let is_resize = |it: &Operation| matches!(it, Operation::ResizeReserve { .. });
        let index = store.disk.list_pending_operations().position(is_resize);
        store.disk.complete_operation(index.unwrap_or(0));
    };
    assert_eq!(grants, [true]);
}

#[test]
fn checkpoint_zeroes_a_bounded_range_although_it_needs_no_space() {
    const PART_BLOCKS: u64 = 1 << 16;
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(16 << 20), 1);
    store.create_replica(VOLUME, BLOCK_COUNT);
    // Like blocks with data, preallocated ones cost nothing.
    store.write_zeros(0..BLOCK_COUNT, true);
    store.run_checkpoint();
    let mut part_counts = std::collections::BTreeMap::<_, u64>::new();
    for start in (0..BLOCK_COUNT).step_by(PART_BLOCKS as usize) {
        assert!(store.reserve_blocks(start..start + PART_BLOCKS));
        store.write_zeros(start..start + PART_BLOCKS, true);
        *part_counts.entry(store.engine.get_statistics().checkpoint_count).or_default() += 1;
    }
    assert!(part_counts.values().all(|count| count * PART_BLOCKS <= 1 << 18), "{part_counts:?}");
}

#[test]
fn measurement_includes_each_changed_replica_and_few_of_the_idle_ones() {
    const REPLICA_COUNT: u64 = 1000;
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(16 << 20), 1);
    (0..REPLICA_COUNT).for_each(|index| store.create_replica(VolumeId(index), 8));
    store.run_checkpoint();
    for volume in [0, 300, 600, 900].map(VolumeId) {
        store.write_blocks(volume, 0..8);
        store.run_checkpoint();
        assert!(store.engine.get_used_bytes(volume) >= 8 * BLOCK_BYTES as u64, "{volume}");
    }
    let mut measured_volumes = std::collections::BTreeSet::new();
    for _ in 0..4 {
        store.engine.request_space_measurement();
        store.drive();
        for operation in store.disk.list_pending_operations() {
            if let Operation::ResizeReserve { volumes, .. } = operation {
                assert!(volumes.len() <= 256, "{} replicas", volumes.len());
                measured_volumes.extend(volumes.iter().copied());
            }
        }
        store.complete_operations();
    }
    assert_eq!(measured_volumes.len() as u64, REPLICA_COUNT);
}
