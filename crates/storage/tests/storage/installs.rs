//! A resync's installs are written once. A crash may undo or tear one only while that resync lasts.

use std::time::Duration;

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, CHECKSUM_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    counter::Sequence,
    format::Format,
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::Store,
};
use mirrorvol_storage::{Engine, FileId, Operation, SimulatedDisk, StorageConfig};

use crate::{
    model::{TestStore, build_default_config, build_small_config, enable_unlogged_installs},
    workload::build_finish_record,
};

const VOLUME: VolumeId = VolumeId(0);
const REGION_COUNT: u64 = 12;
/// The workload uses this many blocks at the start of each region.
const USED_BLOCKS: u64 = 4;

/// Returns a resyncing replica whose even regions hold data.
fn create_store(seed: u64) -> TestStore {
    println!("seed {seed}");
    let config =
        StorageConfig { log_bytes: 512 << 10, overlay_bytes: 192 << 10, ..build_small_config() };
    let mut store =
        TestStore::open(SimulatedDisk::new(seed), enable_unlogged_installs(config), seed);
    // Above 20,000 blocks the model compares only those that it has written.
    store.create_replica(VOLUME, 100 * REGION_BLOCKS);
    for first_block in (0..REGION_COUNT).step_by(2).map(|region| region * REGION_BLOCKS) {
        store.write_blocks(VOLUME, first_block..first_block + USED_BLOCKS);
    }
    begin_resync(&mut store);
    store.run_checkpoint();
    store
}

fn begin_resync(store: &mut TestStore) {
    let stream_start = store.get_state()[&VOLUME].replica.stream_sequence;
    store.append_record(VOLUME, ReplicaRecord::BeginResync { stream_start, generation: None });
}

fn install_blocks(store: &mut TestStore, extent: Extent, zero_percent: u8) {
    let blocks = store.generate_blocks(VOLUME, &[extent], zero_percent);
    store.append_record(VOLUME, ReplicaRecord::Install { extents: vec![extent], blocks });
}

/// Mostly stays in `region`, so that writes, trims and reads overlap unfinished installs.
fn run_step(store: &mut TestStore, region: &mut u64) {
    store.unacknowledged_count = 3;
    if store.random.u8(0..3) == 0 {
        *region = (*region + store.random.u64(REGION_COUNT - 2..REGION_COUNT + 4)) % REGION_COUNT;
    }
    let first_block = *region * REGION_BLOCKS + store.random.u64(0..USED_BLOCKS - 1);
    let extent = Extent { first_block, block_count: store.random.u64(1..8).min(2) };
    let replica = store.get_state()[&VOLUME].replica.clone();
    match store.random.u8(0..25) {
        0..4 => store.start_read(VOLUME, vec![extent]),
        _ if !store.engine.has_capacity() || !store.engine.has_log_space() => {}
        _ if replica.summary.resync_epoch.is_none() => begin_resync(store),
        4..6 => {
            let extent = Extent { first_block: *region * REGION_BLOCKS, block_count: USED_BLOCKS };
            store.append_write(VOLUME, extent, Content::Zeros { keep_allocated: false });
        }
        6..9 => {
            let blocks = store.generate_blocks(VOLUME, &[extent], 0);
            store.append_write(VOLUME, extent, Content::Data(blocks));
        }
        9 => store.append_record(VOLUME, build_finish_record(&replica)),
        _ if store.engine.has_background_capacity() => install_blocks(store, extent, 5),
        _ => {}
    }
    for _ in 0..store.random.u8(0..7) {
        store.drive();
        store.disk.complete_random_operation();
    }
}

/// The model reads only the blocks that its own state has written. An install that the log has lost
/// may be elsewhere.
#[track_caller]
fn assert_no_block_is_corrupt(store: &mut TestStore) {
    let blocks = (0..REGION_COUNT * REGION_BLOCKS).step_by(REGION_BLOCKS as usize);
    let extents: Vec<_> =
        blocks.map(|first_block| Extent { first_block, block_count: USED_BLOCKS }).collect();
    let whole = Extent::from_range(0..REGION_COUNT * REGION_BLOCKS);
    assert_eq!(
        store.list_corrupt_blocks(VOLUME, &extents),
        store.list_lost_checksums(VOLUME, whole)
    );
}

fn is_image_write(operation: &Operation) -> bool {
    matches!(operation, Operation::Write { file: FileId::Image(_), segments, .. }
        if segments[0].offset < REGION_COUNT * REGION_BLOCKS * BLOCK_BYTES as u64)
}

/// Lets time pass, and completes every operation but the writes of blocks to the image.
fn run_without_image_writes(store: &mut TestStore) {
    for _ in 0..100 {
        store.now += store.config.idle_timeout;
        store.drive();
        let index = store.disk.list_pending_operations().position(|it| !is_image_write(it));
        index.inspect(|&index| store.disk.complete_operation(index));
    }
}

#[test]
fn crash_at_any_point_undoes_or_tears_only_unfinished_installs() {
    let (mut direct_bytes, mut torn_count) = (0, 0);
    for seed in 0..50 {
        let (mut store, mut region) = (create_store(seed), 0);
        for index in 1..=300 {
            // Some seeds fill the file system for a while.
            store.disk.faults.is_full = seed % 4 == 0 && index % 50 > 40;
            store.now += store.config.retry_interval / 4;
            run_step(&mut store, &mut region);
            let mut recovered = store.recover_copy();
            assert_no_block_is_corrupt(&mut recovered);
            torn_count += recovered.get_state()[&VOLUME].torn_blocks.len();
            // The outcomes of one recovery must hold in the next.
            if index % 5 == 0 {
                assert_no_block_is_corrupt(&mut recovered.recover_copy());
            }
            if index % 60 == 0 {
                direct_bytes += store.engine.get_statistics().direct_bytes;
                store = recovered;
            }
        }
        store.run_checkpoint();
        assert_no_block_is_corrupt(&mut store.recover_copy());
    }
    assert!(direct_bytes > 4 << 20, "direct_bytes={direct_bytes}");
    assert!(torn_count > 20, "torn_count={torn_count}");
}

#[test]
fn old_copy_of_any_file_hides_no_install() {
    let (mut old_image_count, mut old_log_count) = (0, 0);
    for seed in 0..300 {
        let (mut store, mut region) = (create_store(seed), 0);
        (0..seed % 60).for_each(|_| run_step(&mut store, &mut region));
        let old_disk = store.disk.clone();
        (0..store.random.u8(0..30)).for_each(|_| run_step(&mut store, &mut region));
        for file in store.disk.get_file_ids() {
            let mut disk = store.crash_copy();
            disk.restore_file(&old_disk, file);
            let mut recovered = TestStore::open(disk, store.config.clone(), seed + 1);
            if recovered.engine.get_replica(VOLUME).is_none_or(|it| it.summary.is_damaged) {
                old_image_count += usize::from(file == FileId::Image(VOLUME));
                old_log_count += usize::from(file == FileId::Log);
                continue;
            }
            let states =
                if file == FileId::Log { store.get_history() } else { store.get_candidates() };
            assert!(states.iter().any(|state| recovered.matches_state(state)), "{file}");
            assert_no_block_is_corrupt(&mut recovered);
        }
    }
    assert!(old_image_count > 100, "old_image_count={old_image_count}");
    assert!(old_log_count > 100, "old_log_count={old_log_count}");
}

#[test]
fn slow_install_delays_no_commit_and_replaces_no_later_write() {
    let mut store = create_store(1);
    install_blocks(&mut store, Extent::from_range(0..2), 0);
    run_without_image_writes(&mut store);
    assert!(store.disk.list_pending_operations().any(is_image_write));
    store.write_blocks(VOLUME, 0..1);
    run_without_image_writes(&mut store);
    assert_eq!(store.engine.get_durable_index(), store.engine.get_appended_index());
    assert_eq!(store.disk.list_pending_operations().filter(|it| is_image_write(it)).count(), 1);
    store.run_checkpoint();
    store.recover_copy();
}

#[test]
fn install_of_equal_content_cannot_tear_a_valid_block() {
    for seed in 0..100 {
        let (mut store, extent) = (create_store(seed), Extent::from_range(0..USED_BLOCKS));
        let expected = store.get_state()[&VOLUME].clone();
        let hasher = expected.build_hasher();
        let blocks = extent.to_range().map(|block| {
            (hasher.compute_checksum(block, expected.get_block(block)), expected.get_block(block))
        });
        let record = ReplicaRecord::Install { extents: vec![extent], blocks: blocks.collect() };
        store.append_record(VOLUME, record);
        run_without_image_writes(&mut store);
        assert!(store.recover_copy().get_state()[&VOLUME].blocks == expected.blocks);
    }
}

#[test]
fn resync_that_ends_before_its_installs_keeps_them() {
    for seed in 0..100 {
        let mut store = create_store(seed);
        install_blocks(&mut store, Extent::from_range(0..USED_BLOCKS), 0);
        run_without_image_writes(&mut store);
        assert!(!store.engine.poll_install_durability(VOLUME));
        store.append_record(VOLUME, build_finish_record(&store.get_state()[&VOLUME].replica));
        run_without_image_writes(&mut store);
        assert!(store.recover_copy().get_state() == store.get_state());
    }
}

#[test]
fn deletion_waits_for_the_writes_of_installs() {
    let mut store = create_store(1);
    install_blocks(&mut store, Extent::from_range(0..2), 0);
    run_without_image_writes(&mut store);
    store.delete_replica(VOLUME);
    run_without_image_writes(&mut store);
    assert!(store.disk.get_file_ids().contains(&FileId::Image(VOLUME)));
    store.verify_shutdown();
}

/// The second pass overwrites, in scattered blocks.
#[test]
fn installs_bypass_the_log_only_in_their_format() {
    const BLOCK_COUNT: u64 = 16 << 10;
    for is_enabled in [false, true] {
        let config = StorageConfig { overlay_bytes: 8 << 20, ..build_default_config(32 << 20) };
        let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
        if is_enabled {
            store.config.active_format.raise(Format::NEWEST);
        }
        store.create_replica(VOLUME, BLOCK_COUNT);
        store.append_record(
            VOLUME,
            ReplicaRecord::BeginResync { stream_start: Sequence::ZERO, generation: None },
        );
        for (block_count, step) in [(MAX_MESSAGE_BLOCKS, MAX_MESSAGE_BLOCKS), (1, 8)] {
            for first_block in (0..BLOCK_COUNT).step_by(step as usize) {
                store.run_until(Engine::has_background_capacity);
                install_blocks(&mut store, Extent { first_block, block_count }, 0);
                store.complete_operations();
            }
            while !store.engine.poll_install_durability(VOLUME) {
                store.complete_operations();
            }
        }
        store.append_record(VOLUME, build_finish_record(&store.get_state()[&VOLUME].replica));
        store.complete_operations();
        let statistics = store.engine.get_statistics();
        if is_enabled {
            let max_bytes = BLOCK_COUNT * BLOCK_BYTES as u64 / 8;
            assert!(statistics.committed_bytes < max_bytes, "{statistics:?}");
        } else {
            assert_eq!(statistics.direct_bytes, 0);
        }
        store.recover_copy().verify_shutdown();
    }
}

/// Corrupts the stored checksums of blocks 0 and 1, and installs block 0. The image could supply
/// both checksums until then.
fn install_beside_corrupt_checksums(config: StorageConfig) {
    let config = StorageConfig { table_backlog_bytes: 0, ..config };
    let mut store = TestStore::open(SimulatedDisk::new(0), config, 0);
    store.create_replica(VOLUME, 2 * REGION_BLOCKS);
    for first_block in [0, REGION_BLOCKS] {
        store.write_blocks(VOLUME, first_block..first_block + USED_BLOCKS);
        store.run_checkpoint();
    }
    begin_resync(&mut store);
    store.engine.shut_down(&mut store.disk).unwrap();
    let extents = vec![Extent::from_block(0)];
    let blocks = store.generate_blocks(VOLUME, &extents, 0);
    // A verified recovery would cache the page.
    let mut store = TestStore::open(store.crash_copy(), store.config.clone(), 0);
    store.disk.overwrite_bytes(FileId::Table(VOLUME), BLOCK_BYTES as u64, &[7; 2 * CHECKSUM_BYTES]);
    store.engine.append_record(VOLUME, ReplicaRecord::Install { extents, blocks });
    store.engine.poll_install_durability(VOLUME);
    store.complete_operations();
    store.engine.shut_down(&mut store.disk).unwrap();

    let mut store = TestStore::open(store.crash_copy(), store.config.clone(), 0);
    let corrupt_blocks = store.list_corrupt_blocks(VOLUME, &[Extent::from_block(1)]);
    assert_eq!(corrupt_blocks, [], "the install has made a corrupt page of checksums permanent");
}

/// From seed 430000460.
#[test]
fn install_lets_a_corrupt_page_of_checksums_be_rebuilt() {
    install_beside_corrupt_checksums(build_small_config());
    install_beside_corrupt_checksums(enable_unlogged_installs(build_small_config()));
}

/// Installs 4,000 scattered blocks in 2 s, on a device that completes its operations every
/// `operation_time`. Returns the number of image syncs, and the most image writes in flight.
fn measure_scattered_installs(operation_time: Duration) -> (u64, usize) {
    let config = enable_unlogged_installs(build_default_config(512 << 20));
    let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
    store.create_replica(VOLUME, 100 * REGION_BLOCKS);
    store.write_blocks(VOLUME, 0..1);
    begin_resync(&mut store);
    store.run_checkpoint();
    let (start_time, mut installed_count, mut sync_count, mut max_count) = (store.now, 0, 0, 0);
    while installed_count < 4000 || !store.engine.poll_install_durability(VOLUME) {
        while installed_count < ((store.now - start_time).as_micros() as u64 / 500).min(4000) {
            let extents = vec![Extent::from_block(2 * installed_count)];
            let blocks = store.generate_blocks(VOLUME, &extents, 0);
            // The model would keep a copy of its state for each.
            store.engine.append_record(VOLUME, ReplicaRecord::Install { extents, blocks });
            installed_count += 1;
        }
        store.drive();
        let mut segment_count = 0;
        while store.disk.get_pending_count() > 0 {
            match store.disk.list_pending_operations().next() {
                Some(Operation::Sync(FileId::Image(_))) => sync_count += 1,
                Some(Operation::Write { file: FileId::Image(_), segments, .. }) => {
                    segment_count += segments.len();
                }
                _ => {}
            }
            store.disk.complete_operation(0);
        }
        max_count = max_count.max(segment_count);
        store.now += operation_time;
    }
    assert!(store.now - start_time < Duration::from_millis(2200), "the installs fell behind");
    assert_eq!(store.engine.get_statistics().direct_bytes, 4000 * BLOCK_BYTES as u64);
    (sync_count, max_count)
}

#[test]
fn scattered_installs_share_syncs_and_keep_the_queue_of_a_fast_device_short() {
    let (sync_count, max_count) = measure_scattered_installs(Duration::from_micros(200));
    assert!(sync_count <= 6, "sync_count={sync_count}");
    assert!(max_count <= 16, "max_count={max_count}");
}

#[test]
fn scattered_installs_keep_up_on_a_device_with_a_long_latency() {
    measure_scattered_installs(Duration::from_millis(10));
}
