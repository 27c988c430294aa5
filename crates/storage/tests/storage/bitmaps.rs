//! Checkpoints of a degraded replica, whose large bitmap changes a little between two of them.

use mirrorvol_core::{
    block::Extent,
    format::{ActiveFormat, Format},
    id::VolumeId,
    replica::{Content, ReplicaRecord, Write},
    store::Store,
};
use mirrorvol_storage::{Engine, FileId, Operation, SimulatedDisk, StorageConfig};

use crate::model::{TestStore, build_default_config, build_identity};

const VOLUME: VolumeId = VolumeId(1);
const BLOCK_COUNT: u64 = 1 << 24;
/// The bitmap has two bytes for each of these blocks.
const CHANGED_COUNT: u64 = 1 << 17;

/// The reference model lacks `VOLUME`, so the tests append to the engine.
fn create_store(seed: u64, format: Format) -> TestStore {
    let active_format = ActiveFormat::new(format);
    let config = StorageConfig { active_format, ..build_default_config(8 << 20) };
    let mut store = TestStore::open(SimulatedDisk::new(seed), config, seed);
    store.create_replica(VolumeId(0), BLOCK_COUNT);
    let mut degraded = store.get_state()[&VolumeId(0)].replica.clone();
    degraded.volume.id = VOLUME;
    for block in (0..BLOCK_COUNT).step_by((BLOCK_COUNT / CHANGED_COUNT) as usize) {
        degraded.bitmap.mark_extent(Extent::from_block(block));
    }
    store.engine.create_replica(degraded);
    store
}

fn trim_random_blocks(store: &mut TestStore, count: usize) {
    for _ in 0..count {
        let sequence = store.engine.get_replica(VOLUME).unwrap().stream_sequence;
        let extent = Extent::from_block(store.random.u64(..BLOCK_COUNT));
        let content = Content::Zeros { keep_allocated: false };
        let write = Write { sequence: sequence.get_next(), extent, content }.into();
        store
            .engine
            .append_record(VOLUME, ReplicaRecord::Write { write, acked_sequence: sequence });
    }
}

/// Runs at most `max_count` operations of an idle checkpoint. Returns the bytes for its slot.
fn run_checkpoint_operations(store: &mut TestStore, max_count: usize) -> u64 {
    store.complete_operations();
    store.now += store.config.idle_timeout;
    let mut slot_bytes = 0;
    for _ in 0..max_count {
        store.drive();
        match store.disk.list_pending_operations().next() {
            None => break,
            Some(Operation::Write { file: FileId::Checkpoint(_), segments, .. }) => {
                slot_bytes += segments.iter().map(|it| it.get_length()).sum::<u64>();
            }
            Some(_) => {}
        }
        store.disk.complete_operation(0);
    }
    slot_bytes
}

#[test]
fn checkpoints_store_only_the_changes_of_a_large_bitmap_once_the_format_permits() {
    const CHECKPOINT_COUNT: u64 = 20;
    let [whole_bytes, incremental_bytes] = [Format(6), Format(7)].map(|format| {
        let mut store = create_store(0, format);
        let measure_checkpoint = |_| {
            trim_random_blocks(&mut store, 10);
            run_checkpoint_operations(&mut store, usize::MAX)
        };
        (0..CHECKPOINT_COUNT).map(measure_checkpoint).sum::<u64>()
    });
    assert!(whole_bytes >= CHECKPOINT_COUNT * 2 * CHANGED_COUNT, "whole_bytes={whole_bytes}");
    assert!(incremental_bytes < whole_bytes / 4, "{incremental_bytes} of {whole_bytes} bytes");
}

#[test]
fn large_bitmap_survives_a_power_loss_at_any_point() {
    for seed in 0..6 {
        let mut store = create_store(seed, Format(6 + seed as u8 % 2));
        for round in 0..50 {
            let sequence = store.engine.get_replica(VOLUME).unwrap().stream_sequence;
            match store.random.u8(..30) {
                0 => _ = store.config.active_format.raise(Format::NEWEST),
                // The sets change places, and the second advance clears them.
                1 => {
                    let record = ReplicaRecord::Advance {
                        acked_sequence: sequence,
                        base_limit: Some(sequence),
                    };
                    store.engine.append_record(VOLUME, record);
                }
                2..10 => {}
                _ => trim_random_blocks(&mut store, 5),
            }
            // This replica's frame changes its length, which moves the later ones.
            let block_count = store.random.u64(1..4);
            store.write_blocks(VolumeId(0), 0..block_count);
            let operation_count = store.random.usize(..60);
            run_checkpoint_operations(&mut store, operation_count);
            let mut disk = store.crash_copy();
            let (recovered, report) =
                Engine::open(&mut disk, store.config.clone(), &build_identity(), seed.into())
                    .unwrap();
            assert_eq!(report.damaged_volumes, [], "seed={seed}, round={round}");
            let is_equal = recovered.get_replica(VOLUME) == store.engine.get_replica(VOLUME);
            assert!(is_equal, "seed={seed}, round={round}");
        }
    }
}
