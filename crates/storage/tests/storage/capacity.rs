//! Backpressure, a full file system, and the cost of idle and large replicas.

use std::time::Duration;

use mirrorvol_core::{
    bitmap::{BlockSet, Changes, MAX_ADOPTED_BYTES, PeerDirtySet, REGION_BLOCKS, RegionSet},
    block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS, MAX_VOLUME_BYTES},
    counter::{Epoch, Sequence},
    id::{DiskId, Incarnation, InstanceId, MAX_NAME_LENGTH, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Lineage, Member, RETAINED_GENERATION_COUNT},
    replica::{Content, Fence, ReplicaRecord},
    store::{ReadToken, Store, StoreHealth, space::ReservationPurpose},
};
use mirrorvol_storage::{
    Disk, Engine, FileId, MIN_LOG_BYTES, Operation, ShutdownError, SimulatedDisk, StorageConfig,
};

use crate::model::{TestStore, build_default_config, build_identity};

const VOLUME: VolumeId = VolumeId(0);

#[test]
fn full_file_system_keeps_the_data_and_recovers() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 32);
    store.create_replica(VolumeId(1), 32);
    store.write_blocks(VOLUME, 0..1);
    store.write_blocks(VolumeId(1), 0..1);
    store.run_checkpoint();
    store.disk.faults.is_full = true;
    store.write_blocks(VOLUME, 4..8);
    store.run_checkpoint();
    assert_eq!(*store.engine.get_health(), StoreHealth::Full);
    assert!(store.engine.get_deadline().is_some() && !store.engine.has_background_capacity());

    assert!(store.engine.has_capacity());
    store.append_record(
        VOLUME,
        ReplicaRecord::Fence(Fence { epoch: Epoch(9), owner_id: OwnerId(1) }),
    );
    store.delete_replica(VolumeId(1));
    store.run_checkpoint();
    assert_eq!(store.engine.get_durable_index(), store.engine.get_appended_index());
    assert_eq!(store.disk.get_allocated_bytes(FileId::Image(VolumeId(1))), 0);
    assert!(store.matches_state(&store.get_state().clone()));

    let mut disk = store.crash_copy();
    disk.faults.is_full = true;
    let mut restarted = TestStore::recover(disk, store.config.clone(), 2, store.get_candidates());
    assert_eq!(restarted.engine.shut_down(&mut restarted.disk), Err(ShutdownError::Full));

    store.disk.faults.is_full = false;
    store.run_checkpoint();
    assert_eq!(*store.engine.get_health(), StoreHealth::Ready);
    store.verify_shutdown();
}

#[test]
fn file_system_that_fills_at_random_loses_nothing() {
    let mut full_count = 0;
    for seed in 0..100 {
        let mut store = TestStore::format(seed);
        for _ in 0..20 {
            store.disk.faults.is_full = store.random.bool();
            store.run_random_steps(80);
            full_count += usize::from(*store.engine.get_health() == StoreHealth::Full);
            store.recover_copy();
        }
        store.disk.faults.is_full = false;
        store.verify_shutdown();
    }
    assert!(full_count > 100, "the store was full only {full_count} times");
}

/// A trailing replica gets a write before it has answered the reservation for it.
#[test]
fn used_grant_is_not_reported_as_refused() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 32);
    let (purpose, extents) = (ReservationPurpose::Write, [0, 8].map(Extent::from_block));
    assert_eq!(
        store.engine.poll_reservation(VOLUME, purpose, &extents, &BlockSet::default()),
        Some(vec![true; 2])
    );
    store.write_blocks(VOLUME, 0..1);
    assert_eq!(
        store.engine.poll_reservation(VOLUME, purpose, &extents, &BlockSet::default()),
        Some(vec![true; 2])
    );
}

#[test]
fn hung_checkpoint_bounds_memory_and_log_use() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 64);
    for block in (0..64).cycle().take(1000) {
        if store.engine.has_capacity() {
            let blocks = store.generate_blocks(VOLUME, &[Extent::from_block(block)], 0);
            store.append_write(VOLUME, Extent::from_block(block), Content::Data(blocks));
        }
        store.drive();
        let is_commit = |operation: &Operation| operation.get_file() == Some(FileId::Log);
        let commit_index = store.disk.list_pending_operations().position(is_commit);
        commit_index.inspect(|&index| store.disk.complete_operation(index));
    }
    assert!(!store.engine.has_capacity() && !store.engine.has_background_capacity());
    assert!(store.engine.get_statistics().overlay_used_bytes <= store.config.overlay_bytes);
    assert_eq!(store.engine.get_durable_index(), store.engine.get_appended_index());
    store.run_until(Engine::has_background_capacity);
    store.verify_shutdown();
}

#[test]
fn smallest_log_takes_the_largest_record_at_every_fill_level() {
    let member = Member {
        node: "n".repeat(MAX_NAME_LENGTH).parse().unwrap(),
        disk_id: DiskId(u64::MAX),
        incarnation: Incarnation(u64::MAX),
        instance: InstanceId(u64::MAX),
    };
    let mut lineage = Lineage::default();
    for _ in 0..RETAINED_GENERATION_COUNT {
        let (members, reason) = (vec![member.clone(); 3], ChangeReason::MemberRestarted);
        lineage.append_generation(Generation::new(
            lineage.get_last(),
            Sequence(1 << 40),
            Epoch(1 << 40),
            members,
            reason,
            u64::MAX,
        ));
    }
    let block_count = MAX_VOLUME_BYTES / BLOCK_BYTES as u64;
    let mut source_regions = RegionSet::default();
    source_regions.insert_range(0..block_count / REGION_BLOCKS);
    // Every second index takes one bit for each, which no run length encoding shortens.
    let blocks = Some(BlockSet::from_bits(&vec![0x55; MAX_ADOPTED_BYTES]));
    let changes = Changes { blocks, ..Changes::new(Sequence::ZERO) };
    let peer_dirty_set = PeerDirtySet::new(Some(&member), Vec::new(), changes);
    let record = ReplicaRecord::FinishResync {
        lineage,
        acked_sequence: Sequence::ZERO,
        source_base: Sequence::ZERO,
        source_regions,
        covers_stream: true,
        source_peer_dirty_sets: vec![peer_dirty_set],
    };

    let config = build_default_config(MIN_LOG_BYTES);
    let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
    store.create_replica(VOLUME, block_count);
    for write_count in 0..8 {
        (0..write_count).for_each(|_| store.write_blocks(VOLUME, 0..MAX_MESSAGE_BLOCKS / 4 - 1));
        store.run_until(Engine::has_capacity);
        store.append_record(VOLUME, record.clone());
        store.run_until(|engine| engine.get_durable_index() == engine.get_appended_index());
    }
    let recovered = TestStore::open(store.crash_copy(), store.config.clone(), 2);
    assert!(recovered.engine.get_replica(VOLUME) == store.engine.get_replica(VOLUME));
}

#[test]
fn idle_store_has_no_deadline_and_unwritten_replicas_have_no_files() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 16);
    store.complete_operations();
    assert_eq!((store.engine.get_deadline(), store.disk.get_file_ids().len()), (None, 5));
    store.write_blocks(VOLUME, 0..1);
    store.run_checkpoint();
    let statistics = store.engine.get_statistics();
    assert_eq!((store.engine.get_deadline(), statistics.overlay_used_bytes), (None, 0));
}

/// Advances the time until `count` checkpoints have finished.
fn finish_checkpoints(store: &mut TestStore, count: u64) {
    while store.engine.get_statistics().checkpoint_count < count {
        store.now = store.engine.get_deadline().expect("a waiting checkpoint has a deadline");
        store.complete_operations();
    }
}

#[test]
fn first_checkpoint_of_a_replica_starts_early() {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(256 << 20), 1);
    store.create_replica(VOLUME, 64);
    // The fill level would start one from 6 MiB on.
    for _ in 0..23 {
        store.write_blocks(VOLUME, 0..64);
        store.complete_operations();
    }
    assert_eq!(store.engine.get_statistics().checkpoint_count, 1);
}

#[test]
fn checkpoint_keeps_step_with_writers_and_finishes_without_them() {
    const OVERLAY_BYTES: u64 = 64 << 20;
    const FROZEN_BYTES: u64 = OVERLAY_BYTES / 4;
    const ACTIVE_BYTES: u64 = OVERLAY_BYTES / 2;
    const WRITE_BYTES: u64 = MAX_MESSAGE_BLOCKS * BLOCK_BYTES as u64;
    let config = StorageConfig {
        overlay_bytes: OVERLAY_BYTES,
        log_bytes: 96 << 20,
        min_checkpoint_bytes: FROZEN_BYTES,
        ..Default::default()
    };
    let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
    store.create_replica(VOLUME, OVERLAY_BYTES / BLOCK_BYTES as u64);
    // Only the first checkpoint starts at a random fill level.
    let extent = Extent::from_range(0..MAX_MESSAGE_BLOCKS);
    for _ in 0..FROZEN_BYTES / WRITE_BYTES {
        let blocks = store.generate_blocks(VOLUME, &[extent], 0);
        store.append_write(VOLUME, extent, Content::Data(blocks));
    }
    store.complete_operations();
    finish_checkpoints(&mut store, 1);
    store.now += Duration::from_secs(3600);
    store.complete_operations();
    let (start_time, old_bytes) = (store.now, store.engine.get_statistics().applied_bytes);
    for index in 0..(FROZEN_BYTES + ACTIVE_BYTES * 3 / 4) / WRITE_BYTES {
        store.write_blocks(VOLUME, index * MAX_MESSAGE_BLOCKS..(index + 1) * MAX_MESSAGE_BLOCKS);
        store.complete_operations();
        let written_bytes = ((index + 1) * WRITE_BYTES).saturating_sub(FROZEN_BYTES);
        let applied_bytes = store.engine.get_statistics().applied_bytes - old_bytes;
        // No time passes, so these writes are one burst, which the checkpoint follows at a distance.
        let scheduled_bytes =
            written_bytes.saturating_sub(ACTIVE_BYTES * (40 + 12) / 100) * 100 / 80;
        assert!(applied_bytes.abs_diff(scheduled_bytes) < 2 << 20, "write {index}");
    }
    finish_checkpoints(&mut store, 2);
    let seconds = (store.now - start_time).as_secs_f64();
    assert!((0.3..0.9).contains(&seconds), "the last 7 MiB took {seconds} s at the mean rate");
}

#[test]
fn zero_write_of_one_gibibyte_is_one_log_page_and_frees_blocks() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 1 << 18);
    store.write_blocks(VOLUME, 1000..1004);
    store.run_checkpoint();
    let old_bytes = store.engine.get_statistics().committed_bytes;
    store.append_write(
        VOLUME,
        Extent::from_range(0..1 << 18),
        Content::Zeros { keep_allocated: false },
    );
    store.complete_operations();
    assert_eq!(store.engine.get_statistics().committed_bytes - old_bytes, BLOCK_BYTES as u64);
    store.run_checkpoint();
    // Only the stamp is left.
    assert_eq!(store.disk.get_allocated_bytes(FileId::Image(VOLUME)), BLOCK_BYTES as u64);
}

/// Runs a checkpoint, and returns its disk operations.
fn record_checkpoint(store: &mut TestStore) -> Vec<Operation> {
    store.complete_operations();
    store.now += store.config.idle_timeout;
    let mut operations = Vec::new();
    loop {
        store.drive();
        operations.extend(store.disk.list_pending_operations().cloned());
        if store.disk.get_pending_count() == 0 {
            return operations;
        }
        store.disk.complete_all_operations();
    }
}

#[test]
fn checkpoint_of_one_write_rewrites_no_lineage_bitmap_or_table() {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(8 << 20), 1);
    let block_count = MAX_VOLUME_BYTES / BLOCK_BYTES as u64;
    store.create_replica(VOLUME, block_count);
    for generation_count in [300, 1] {
        for _ in 0..generation_count {
            let parent = store.get_state()[&VOLUME].replica.summary.lineage.get_last();
            let entry = Generation::new(
                parent,
                Sequence::ZERO,
                Epoch::ZERO,
                Vec::new(),
                ChangeReason::OwnerChanged,
                0,
            );
            store.append_record(VOLUME, ReplicaRecord::Prepare(entry));
            store.append_record(VOLUME, ReplicaRecord::Activate);
        }
        for index in 0..4 {
            store.write_blocks(VOLUME, block_count - 1..block_count);
            let mut slot_bytes = 0;
            for operation in record_checkpoint(&mut store) {
                assert!(index == 0 || operation.get_file() != Some(FileId::Table(VOLUME)));
                if let Operation::Write { file: FileId::Checkpoint(_), segments, .. } = operation {
                    slot_bytes += segments.iter().map(|segment| segment.get_length()).sum::<u64>();
                }
            }
            // Each slot needs the lineage once, and then a header and a frame with the last write.
            assert_eq!(slot_bytes == 3 * BLOCK_BYTES as u64, index >= 2, "slot_bytes={slot_bytes}");
            store.recover_copy();
        }
    }
}

#[test]
fn slow_removal_is_no_sign_of_a_hung_disk() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 16);
    store.write_blocks(VOLUME, 0..1);
    store.run_checkpoint();
    store.delete_replica(VOLUME);
    store.drive();
    assert!(store.engine.get_oldest_operation_time().is_some(), "the commit must count");
    let is_removal = |operation: &Operation| matches!(operation, Operation::Remove(_));
    while let Some(index) = { store.disk.list_pending_operations().position(|it| !is_removal(it)) }
    {
        store.disk.complete_operation(index);
        store.drive();
    }
    assert_eq!(store.disk.get_pending_count(), 2);
    assert_eq!(store.engine.get_oldest_operation_time(), None);
}

#[test]
fn scattered_read_does_not_queue_ahead_of_a_guest_read() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 1024);
    store.write_blocks(VOLUME, 0..1);
    store.run_checkpoint();
    store.engine.read_blocks(ReadToken(0), VOLUME, &Extent::merge_blocks((0..512).step_by(2)));
    store.engine.read_blocks(ReadToken(1), VOLUME, &[Extent::from_block(1000)]);
    store.engine.drive(&mut store.disk, store.now);
    assert_eq!(store.disk.get_pending_count(), 33);
    store.disk.complete_operation(0);
    store.engine.drive(&mut store.disk, store.now);
    assert_eq!(store.engine.poll_read().map(|(token, _)| token), Some(ReadToken(1)));
}

#[test]
fn slow_removal_of_an_image_does_not_delay_a_checkpoint() {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 16);
    store.create_replica(VolumeId(1), 16);
    store.delete_replica(VolumeId(1));
    store.write_blocks(VOLUME, 0..1);
    for _ in 0..100 {
        store.now += store.config.idle_timeout;
        store.drive();
        let index =
            store.disk.list_pending_operations().position(|it| !matches!(it, Operation::Remove(_)));
        index.inspect(|&index| store.disk.complete_operation(index));
    }
    assert_eq!(
        (store.engine.get_statistics().checkpoint_count, store.disk.get_pending_count()),
        (1, 2)
    );
}

#[test]
fn log_that_is_too_small_is_refused() {
    let config = StorageConfig { log_bytes: 1 << 20, ..StorageConfig::default() };
    let mut disk = SimulatedDisk::new(1);
    let error = Engine::open(&mut disk, config, &build_identity(), 1).err().unwrap();
    assert!(error.to_string().contains("log_bytes is 1048576, but must be at least"), "{error}");
    assert_eq!(disk.get_file_ids(), []);
}

#[test]
fn truncation_frees_the_preallocated_pages_of_a_simulated_file() {
    let (mut disk, file, length) = (SimulatedDisk::new(1), FileId::Image(VOLUME), 1 << 20);
    disk.execute_operation(Operation::SetLength { file, length, discard: false }).unwrap();
    disk.execute_operation(Operation::Zero { file, range: 0..length, keep_allocated: true })
        .unwrap();
    for (discard, expected_bytes) in [(false, length), (true, 0)] {
        disk.execute_operation(Operation::SetLength { file, length, discard }).unwrap();
        assert_eq!(disk.get_allocated_bytes(file), expected_bytes, "discard={discard}");
    }
}
