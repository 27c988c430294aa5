//! Large writes into holes are written once, and a crash still keeps a durable prefix.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS},
    format::Format,
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::Store,
};
use mirrorvol_storage::{FileId, Operation, SimulatedDisk, StorageConfig};

use crate::{
    model::{TestStore, build_default_config, build_small_config, enable_unlogged_installs},
    workload::build_finish_record,
};

const VOLUME: VolumeId = VolumeId(0);
/// Above 20,000 blocks the model compares only those that it has written.
const REGION_COUNT: u64 = 80;
/// The workload uses this many blocks at the start of each region.
const USED_BLOCKS: u64 = 4;

/// Returns a replica whose checkpoint allows direct writes.
fn create_store(seed: u64) -> TestStore {
    println!("seed {seed}");
    let config = StorageConfig {
        log_bytes: 512 << 10,
        max_append_bytes: 384 << 10,
        min_direct_write_bytes: 2 * BLOCK_LENGTH,
        ..enable_unlogged_installs(build_small_config())
    };
    let mut store = TestStore::open(SimulatedDisk::new(seed), config, seed);
    store.create_replica(VOLUME, REGION_COUNT * REGION_BLOCKS);
    store.write_blocks(VOLUME, 0..2);
    store.run_checkpoint();
    store.unacknowledged_count = 3;
    store
}

/// Mostly stays near `region`, so that writes, trims and reads overlap direct writes.
fn run_step(store: &mut TestStore, region: &mut u64) {
    if store.random.u8(0..3) == 0 {
        *region = (*region + store.random.u64(REGION_COUNT - 2..REGION_COUNT + 4)) % REGION_COUNT;
    }
    let first_block = *region * REGION_BLOCKS + store.random.u64(0..USED_BLOCKS - 1);
    let extent = Extent { first_block, block_count: store.random.u64(1..8).min(2) };
    let replica = store.get_state()[&VOLUME].replica.clone();
    match store.random.u8(0..40) {
        0..7 => store.start_read(VOLUME, vec![extent]),
        _ if !store.engine.has_capacity() || !store.engine.has_log_space() => {}
        7..14 => {
            let extent = Extent { first_block: *region * REGION_BLOCKS, block_count: USED_BLOCKS };
            store.append_write(VOLUME, extent, Content::Zeros { keep_allocated: false });
        }
        14..24 if replica.summary.resync_epoch.is_some() => {
            let blocks = store.generate_blocks(VOLUME, &[extent], 0);
            store.append_record(VOLUME, ReplicaRecord::Install { extents: vec![extent], blocks });
        }
        _ if replica.summary.resync_epoch.is_some() => {
            store.append_record(VOLUME, build_finish_record(&replica));
        }
        14 => {
            let stream_start = replica.stream_sequence;
            let record = ReplicaRecord::BeginResync { stream_start, generation: None };
            store.append_record(VOLUME, record);
        }
        _ => {
            let blocks = store.generate_blocks(VOLUME, &[extent], 0);
            store.append_write(VOLUME, extent, Content::Data(blocks));
        }
    }
    for _ in 0..store.random.u8(0..9) {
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
    let corrupt_blocks = store.list_corrupt_blocks(VOLUME, &extents);
    let is_lost =
        |&block: &u64| !store.list_lost_checksums(VOLUME, Extent::from_block(block)).is_empty();
    assert!(corrupt_blocks.iter().all(is_lost), "corrupt_blocks={corrupt_blocks:?}");
}

fn is_direct_write(operation: &Operation) -> bool {
    matches!(operation, Operation::Write { file: FileId::Image(_), is_durable: true, .. })
}

/// Requires every crash from now until the end of a clean stop to keep a durable prefix.
fn crash_until_shutdown(mut store: TestStore) {
    store.engine.begin_shutdown();
    store.drive();
    while !store.engine.is_shut_down() {
        (0..4).for_each(|_| assert_holes_are_zero(&mut store.recover_copy()));
        assert!(store.disk.complete_random_operation());
        store.drive();
    }
    store.recover_copy();
}

#[test]
fn crash_at_any_point_of_a_direct_write_keeps_a_durable_prefix() {
    let mut direct_bytes = 0;
    for seed in 0..40 {
        let (mut store, mut region) = (create_store(seed), 0);
        for index in 1..=300 {
            // Some seeds fill the file system for a while.
            store.disk.faults.is_full = seed % 4 == 0 && index % 50 > 40;
            store.now += store.config.retry_interval;
            run_step(&mut store, &mut region);
            let mut recovered = store.recover_copy();
            assert_holes_are_zero(&mut recovered);
            if index % 50 == 0 {
                direct_bytes += store.engine.get_statistics().direct_bytes;
                store = recovered;
                store.unacknowledged_count = 3;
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
fn direct_write_that_finds_the_file_system_full_is_stored_in_the_log() {
    for seed in 0..20 {
        let mut store = create_store(seed);
        for region in 1..4 {
            let extent = Extent { first_block: region * REGION_BLOCKS, block_count: 1 + region };
            let blocks = store.generate_blocks(VOLUME, &[extent], 0);
            store.append_write(VOLUME, extent, Content::Data(blocks));
        }
        store.drive();
        assert!(store.disk.list_pending_operations().any(is_direct_write));
        store.disk.faults.is_full = true;
        while store.engine.get_durable_index() < store.engine.get_appended_index() {
            assert!(store.disk.complete_random_operation());
            store.drive();
            assert_holes_are_zero(&mut store.recover_copy());
        }
        assert_eq!(store.engine.get_statistics().direct_bytes, 0);
        store.disk.faults.is_full = false;
        crash_until_shutdown(store);
    }
}

#[test]
fn direct_write_into_punched_blocks_survives_the_loss_of_the_last_checkpoint() {
    for slot in 0..2 {
        let mut store = create_store(1);
        store.append_write(
            VOLUME,
            Extent::from_range(0..2),
            Content::Zeros { keep_allocated: false },
        );
        for region in 1..3 {
            store.write_blocks(VOLUME, region * REGION_BLOCKS..region * REGION_BLOCKS + 2);
            store.run_checkpoint();
        }
        let old_bytes = store.engine.get_statistics().direct_bytes;
        store.write_blocks(VOLUME, 0..2);
        store.complete_operations();
        assert!(store.engine.get_statistics().direct_bytes > old_bytes);
        let mut disk = store.crash_copy();
        disk.overwrite_bytes(FileId::Checkpoint(slot), 0, &[0; 64]);
        TestStore::recover(disk, store.config.clone(), 2, store.get_candidates()).verify_shutdown();
    }
}

#[test]
fn first_writes_bypass_the_log_only_in_their_format_and_overwrites_never() {
    const BLOCK_COUNT: u64 = 16 << 10;
    for is_enabled in [false, true] {
        let config = StorageConfig { overlay_bytes: 8 << 20, ..build_default_config(32 << 20) };
        let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
        if is_enabled {
            store.config.active_format.raise(Format::NEWEST);
        }
        store.create_replica(VOLUME, BLOCK_COUNT);
        let [first, second] = [(); 2].map(|()| {
            for first_block in (0..BLOCK_COUNT).step_by(MAX_MESSAGE_BLOCKS as usize) {
                store.write_blocks(VOLUME, first_block..first_block + MAX_MESSAGE_BLOCKS);
                store.complete_operations();
            }
            store.engine.get_statistics()
        });
        if is_enabled {
            let max_bytes = BLOCK_COUNT * BLOCK_LENGTH;
            assert!(first.committed_bytes < max_bytes / 4, "{first:?}");
            assert!(first.applied_bytes < max_bytes + max_bytes / 8, "{first:?}");
        } else {
            assert_eq!(first.direct_bytes, 0);
        }
        assert_eq!(second.direct_bytes, first.direct_bytes);
        store.recover_copy().verify_shutdown();
    }
}

#[test]
fn checkpoint_does_not_destroy_a_retained_direct_write() {
    for seed in 0..10 {
        let mut store = create_store(seed);
        for _ in 0..2 {
            store.write_blocks(VOLUME, REGION_BLOCKS..REGION_BLOCKS + 2);
            store.complete_operations();
        }
        assert_eq!(store.engine.get_statistics().direct_bytes, 2 * BLOCK_LENGTH);
        crash_until_shutdown(store);
    }
}
