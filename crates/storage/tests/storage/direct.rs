//! Large installs into holes are written once, and a crash still keeps a durable prefix.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    counter::Sequence,
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::Store,
};
use mirrorvol_storage::{Engine, FileId, Operation, SimulatedDisk, StorageConfig};

use crate::model::{TestStore, build_default_config, build_small_config};

const VOLUME: VolumeId = VolumeId(0);
const REGION_COUNT: u64 = 100;
/// The workload uses this many blocks at the start of each region.
const USED_BLOCKS: u64 = 4;

fn create_store(seed: u64) -> TestStore {
    println!("seed {seed}");
    let config = StorageConfig {
        log_bytes: 512 << 10,
        min_direct_write_bytes: 8192,
        ..build_small_config()
    };
    let mut store = TestStore::open(SimulatedDisk::new(seed), config, seed);
    store.create_replica(VOLUME, REGION_COUNT * REGION_BLOCKS);
    store.append_record(
        VOLUME,
        ReplicaRecord::BeginResync { stream_start: Sequence::ZERO, generation: None },
    );
    store.complete_operations();
    store
}

fn install_blocks(store: &mut TestStore, extent: Extent) {
    let blocks = store.generate_blocks(VOLUME, &[extent], 0);
    store.append_record(VOLUME, ReplicaRecord::Install { extents: vec![extent], blocks });
}

/// Mostly stays in `region`, so that writes, trims and reads overlap running direct writes.
fn run_step(store: &mut TestStore, region: &mut u64) {
    store.unacknowledged_count = 3;
    if store.random.u8(0..3) == 0 {
        *region = (*region + store.random.u64(REGION_COUNT - 2..REGION_COUNT + 4)) % REGION_COUNT;
    }
    let first_block = *region * REGION_BLOCKS + store.random.u64(0..USED_BLOCKS - 1);
    let extent = Extent { first_block, block_count: store.random.u64(1..8).min(2) };
    match store.random.u8(0..12) {
        0..2 => store.start_read(VOLUME, vec![extent]),
        _ if !store.engine.has_capacity() || !store.engine.has_log_space() => {}
        2 => {
            let extent = Extent { first_block: *region * REGION_BLOCKS, block_count: USED_BLOCKS };
            store.append_write(VOLUME, extent, Content::Zeros { keep_allocated: false });
        }
        3 => {
            let blocks = store.generate_blocks(VOLUME, &[extent], 0);
            store.append_write(VOLUME, extent, Content::Data(blocks));
        }
        _ => install_blocks(store, extent),
    }
    for _ in 0..store.random.u8(0..7) {
        store.drive();
        store.disk.complete_random_operation();
    }
}

/// The model reads only the blocks that its own state has written. A torn direct write is elsewhere.
#[track_caller]
fn assert_holes_are_zero(store: &mut TestStore) {
    let blocks = (0..REGION_COUNT * REGION_BLOCKS).step_by(REGION_BLOCKS as usize);
    let extents: Vec<_> =
        blocks.map(|first_block| Extent { first_block, block_count: USED_BLOCKS }).collect();
    assert_eq!(store.list_corrupt_blocks(VOLUME, &extents), []);
}

#[test]
fn crash_at_any_point_of_a_direct_write_keeps_a_durable_prefix() {
    let mut direct_bytes = 0;
    for seed in 0..50 {
        let (mut store, mut region) = (create_store(seed), 0);
        for index in 1..=300 {
            // Some seeds fill the file system for a while.
            store.disk.faults.is_full = seed % 4 == 0 && index % 50 > 40;
            store.now += store.config.retry_interval;
            run_step(&mut store, &mut region);
            let mut recovered = store.recover_copy();
            assert_holes_are_zero(&mut recovered);
            if index % 100 == 0 {
                direct_bytes += store.engine.get_statistics().direct_bytes;
                store = recovered;
            }
        }
        store.run_checkpoint();
        assert_holes_are_zero(&mut store.recover_copy());
    }
    assert!(direct_bytes > 4 << 20, "direct_bytes={direct_bytes}");
}

#[test]
fn old_copy_of_any_file_hides_no_direct_write() {
    let mut old_image_count = 0;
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
                continue;
            }
            let states =
                if file == FileId::Log { store.get_history() } else { store.get_candidates() };
            assert!(states.iter().any(|state| recovered.matches_state(state)), "{file}");
            assert_holes_are_zero(&mut recovered);
        }
    }
    assert!(old_image_count > 100, "old_image_count={old_image_count}");
}

#[test]
fn slow_direct_write_does_not_replace_a_later_write() {
    let mut store = create_store(1);
    for region in 0..3 {
        install_blocks(&mut store, Extent { first_block: region * REGION_BLOCKS, block_count: 2 });
        if region < 2 {
            store.complete_operations();
        }
    }
    store.drive();
    let is_direct = |operation: &Operation| {
        matches!(operation, Operation::Write { file: FileId::Image(_), is_durable: true, .. })
    };
    assert!(store.disk.list_pending_operations().any(is_direct));
    store.write_blocks(VOLUME, 2 * REGION_BLOCKS..2 * REGION_BLOCKS + 1);
    for _ in 0..100 {
        store.now += store.config.idle_timeout;
        store.drive();
        let index =
            store.disk.list_pending_operations().position(|operation| !is_direct(operation));
        index.inspect(|&index| store.disk.complete_operation(index));
    }
    assert_eq!(store.engine.get_durable_index(), store.engine.get_appended_index());
    store.run_checkpoint();
    store.recover_copy();
}

#[test]
fn only_a_rebuild_bypasses_the_log() {
    const BLOCK_COUNT: u64 = 16 << 10;
    for is_rebuild in [false, true] {
        let config = StorageConfig { overlay_bytes: 8 << 20, ..build_default_config(32 << 20) };
        let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
        store.create_replica(VOLUME, BLOCK_COUNT);
        if is_rebuild {
            store.append_record(
                VOLUME,
                ReplicaRecord::BeginResync { stream_start: Sequence::ZERO, generation: None },
            );
        }
        for first_block in (0..BLOCK_COUNT).step_by(MAX_MESSAGE_BLOCKS as usize) {
            store.run_until(Engine::has_background_capacity);
            let extent = Extent { first_block, block_count: MAX_MESSAGE_BLOCKS };
            if is_rebuild {
                install_blocks(&mut store, extent);
            } else {
                store.write_blocks(VOLUME, extent.to_range());
            }
            store.complete_operations();
        }
        let statistics = store.engine.get_statistics();
        if is_rebuild {
            let max_bytes = BLOCK_COUNT * BLOCK_BYTES as u64 / 8;
            assert!(statistics.committed_bytes < max_bytes, "{statistics:?}");
        } else {
            assert_eq!(statistics.direct_bytes, 0);
        }
        store.recover_copy().verify_shutdown();
    }
}
