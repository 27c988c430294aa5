//! Trimmed blocks are punched in the background. Nothing waits for that, and they read as zeros.

use std::time::Duration;

use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent, MAX_VOLUME_BYTES},
    counter::Sequence,
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::Store,
};
use mirrorvol_storage::{FileId, Operation};

use crate::{model::TestStore, workload::build_finish_record};

const TRIMMED: VolumeId = VolumeId(0);
const NEIGHBOR: VolumeId = VolumeId(1);
const BLOCK_COUNT: u64 = 8;

fn is_punch(operation: &Operation) -> bool {
    matches!(operation, Operation::ZeroPrefix { .. })
}

/// Lets time pass, and completes every operation but the punches.
fn run_without_punches(store: &mut TestStore) {
    run_for_without_punches(store, store.config.idle_timeout * 100);
}

fn run_for_without_punches(store: &mut TestStore, duration: Duration) {
    for _ in 0..100 {
        store.now += duration / 100;
        store.drive();
        let index = store.disk.list_pending_operations().position(|it| !is_punch(it));
        index.inspect(|&index| store.disk.complete_operation(index));
    }
}

/// Returns a store whose first punch is running.
fn create_trimmed_store(seed: u64) -> TestStore {
    let mut store = TestStore::format(seed);
    for volume in [TRIMMED, NEIGHBOR] {
        store.create_replica(volume, BLOCK_COUNT);
    }
    store.write_blocks(TRIMMED, 0..BLOCK_COUNT);
    store.run_checkpoint();
    let zeros = Content::Zeros { keep_allocated: false };
    store.append_write(TRIMMED, Extent::from_range(0..BLOCK_COUNT), zeros);
    run_without_punches(&mut store);
    assert!(store.disk.list_pending_operations().any(is_punch));
    store
}

#[test]
fn checkpoints_and_writes_continue_while_a_trim_is_unfinished() {
    let mut store = create_trimmed_store(0);
    let old_count = store.engine.get_statistics().checkpoint_count;
    for _ in 0..20 {
        assert!(store.engine.has_capacity());
        store.write_blocks(NEIGHBOR, 0..BLOCK_COUNT);
        run_without_punches(&mut store);
    }
    assert!(store.engine.get_statistics().checkpoint_count >= old_count + 20);
    store.recover_copy().verify_shutdown();
}

#[test]
fn punches_continue_after_a_crash() {
    let mut store = create_trimmed_store(0).recover_copy();
    let old_bytes = store.disk.get_allocated_bytes(FileId::Image(TRIMMED));
    store.complete_operations();
    let new_bytes = store.disk.get_allocated_bytes(FileId::Image(TRIMMED));
    assert!(new_bytes <= old_bytes && new_bytes <= BLOCK_LENGTH, "{old_bytes} to {new_bytes}");
}

#[test]
fn checkpoint_that_omits_punched_blocks_makes_their_holes_durable() {
    for seed in 0..20 {
        let mut store = create_trimmed_store(seed);
        // This checkpoint merges the trim into the table, which syncs the image too.
        store.write_blocks(NEIGHBOR, 0..1);
        run_without_punches(&mut store);
        store.run_checkpoint();
        store.write_blocks(NEIGHBOR, 0..1);
        store.run_checkpoint();
        store.recover_copy();
    }
}

#[test]
fn slow_punch_erases_no_later_write_or_install() {
    for seed in 0..40 {
        let mut store = create_trimmed_store(seed);
        let stream_start = Sequence(2);
        store.append_record(TRIMMED, ReplicaRecord::BeginResync { stream_start, generation: None });
        let extents = vec![Extent::from_block(0)];
        let blocks = store.generate_blocks(TRIMMED, &extents, 0);
        store.append_record(TRIMMED, ReplicaRecord::Install { extents, blocks });
        store.engine.poll_install_durability(TRIMMED);
        run_for_without_punches(&mut store, Duration::ZERO);
        store.write_blocks(TRIMMED, 1..2);
        run_without_punches(&mut store);
        store.append_record(TRIMMED, build_finish_record(&store.get_state()[&TRIMMED].replica));
        store.run_checkpoint();
        store.recover_copy().verify_shutdown();
    }
}

#[test]
fn loss_of_a_checkpoint_does_not_punch_a_later_install() {
    let mut store = create_trimmed_store(1);
    let stream_start = Sequence(2);
    store.append_record(TRIMMED, ReplicaRecord::BeginResync { stream_start, generation: None });
    store.complete_operations();
    store.write_blocks(NEIGHBOR, 0..1);
    store.run_checkpoint();
    let extents = vec![Extent::from_block(0)];
    let blocks = store.generate_blocks(TRIMMED, &extents, 0);
    store.append_record(TRIMMED, ReplicaRecord::Install { extents, blocks });
    while !store.engine.poll_install_durability(TRIMMED) {
        store.complete_operations();
    }
    assert_eq!(store.engine.get_statistics().direct_bytes, BLOCK_LENGTH);
    store.append_record(TRIMMED, build_finish_record(&store.get_state()[&TRIMMED].replica));
    store.complete_operations();
    for slot in [0, 1] {
        let mut disk = store.crash_copy();
        disk.remove_file(FileId::Checkpoint(slot));
        TestStore::recover(disk, store.config.clone(), 2, store.get_candidates()).verify_shutdown();
    }
}

fn append_trim(store: &mut TestStore, blocks: std::ops::Range<u64>) {
    let zeros = Content::Zeros { keep_allocated: false };
    store.append_write(TRIMMED, Extent::from_range(blocks), zeros);
}

fn assert_checkpoint_needs_no_punch(store: &mut TestStore) {
    let old_count = store.engine.get_statistics().checkpoint_count;
    (0..5).for_each(|_| run_without_punches(store));
    assert!(store.disk.list_pending_operations().any(is_punch));
    assert!(store.engine.get_statistics().checkpoint_count > old_count);
}

#[test]
fn checkpoint_needs_no_punch_after_a_trim_of_the_largest_volume() {
    let (mut store, block_count) = (TestStore::format(0), MAX_VOLUME_BYTES / BLOCK_LENGTH);
    store.create_replica(TRIMMED, block_count);
    store.write_blocks(TRIMMED, 0..BLOCK_COUNT);
    store.run_checkpoint();
    for blocks in [BLOCK_COUNT..block_count, 0..1] {
        append_trim(&mut store, blocks);
        assert_checkpoint_needs_no_punch(&mut store);
    }
}

#[test]
fn checkpoint_needs_no_punch_on_a_node_that_is_low_on_space() {
    let mut store = TestStore::format(0);
    store.disk.set_size(1 << 30);
    store.create_replica(TRIMMED, BLOCK_COUNT);
    store.write_blocks(TRIMMED, 0..BLOCK_COUNT);
    store.run_checkpoint();
    store.disk.set_available_bytes((1 << 30) / 25);
    store.engine.request_space_measurement();
    store.complete_operations();
    assert!(store.engine.is_space_low());
    append_trim(&mut store, 0..BLOCK_COUNT);
    assert_checkpoint_needs_no_punch(&mut store);
}
