//! One volume's work must not delay the checkpoint that another one waits for, or inflate its cost.

use std::time::Duration;

use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::{Store, space::ReservationPurpose},
};
use mirrorvol_storage::{FileId, Operation, SimulatedDisk, StorageConfig};

use crate::model::TestStore;

const TRIMMED: VolumeId = VolumeId(0);
const NEIGHBOR: VolumeId = VolumeId(1);
const TRIMMED_BLOCKS: u64 = 64;
const GIB_BLOCKS: u64 = (1 << 30) / BLOCK_LENGTH;
const STEP: Duration = Duration::from_millis(25);
/// Twice the documented time in which a trim frees its space.
const FREEING_TIMEOUT: Duration = Duration::from_secs(60);

impl TestStore {
    /// Has the default pace. Every block of `TRIMMED` is in its image.
    fn create_with_neighbor(neighbor_block_count: u64) -> Self {
        let config = StorageConfig { log_bytes: 128 << 20, ..StorageConfig::default() };
        let mut disk = SimulatedDisk::new(1);
        disk.set_size(1 << 40);
        let mut store = Self::open(disk, config, 1);
        store.create_replica(TRIMMED, TRIMMED_BLOCKS);
        store.create_replica(NEIGHBOR, neighbor_block_count);
        store.write_blocks(TRIMMED, 0..TRIMMED_BLOCKS);
        store.run_in_steps(FREEING_TIMEOUT, |_| {});
        assert!(!store.is_trim_freed());
        store
    }

    fn run_in_steps(&mut self, duration: Duration, mut start_step: impl FnMut(&mut Self)) {
        let end_time = self.now + duration;
        while self.now < end_time {
            start_step(self);
            self.complete_operations();
            self.now += STEP;
        }
    }

    fn append_trim(&mut self) {
        let zeros = Content::Zeros { keep_allocated: false };
        self.append_write(TRIMMED, Extent::from_range(0..TRIMMED_BLOCKS), zeros);
    }

    fn is_trim_freed(&self) -> bool {
        self.disk.get_allocated_bytes(FileId::Image(TRIMMED)) < TRIMMED_BLOCKS * BLOCK_LENGTH
    }
}

fn is_trim_freed_after_growth(size_bytes: u64) -> bool {
    let mut store = TestStore::create_with_neighbor(1);
    store.append_record(NEIGHBOR, ReplicaRecord::Resize { size_bytes });
    store.run_in_steps(2 * store.config.idle_timeout, |_| {});
    store.append_trim();
    store.run_in_steps(FREEING_TIMEOUT, |_| {});
    store.is_trim_freed()
}

#[test]
fn trim_frees_its_space_after_a_large_growth_of_another_volume() {
    assert!(is_trim_freed_after_growth(1 << 30));
    assert!(is_trim_freed_after_growth(4 << 40), "the growth delays the freeing");
}

fn is_trim_freed_beside_writer(commit_time: Duration) -> bool {
    let mut store = TestStore::create_with_neighbor(1);
    store.append_trim();
    store.run_in_steps(FREEING_TIMEOUT, |store| {
        store.write_blocks(NEIGHBOR, 0..1);
        store.drive();
        store.now += commit_time;
    });
    store.is_trim_freed()
}

#[test]
fn trim_frees_its_space_beside_a_light_writer_on_a_disk_with_slow_commits() {
    assert!(is_trim_freed_beside_writer(Duration::from_millis(1)));
    assert!(
        is_trim_freed_beside_writer(Duration::from_millis(10)),
        "slow commits delay the freeing"
    );
}

/// Preallocates 2 GiB while no punch finishes. Returns whether each reservation is granted in 5 s.
fn is_preallocation_granted(has_trim: bool) -> bool {
    let is_punch =
        |it: &Operation| matches!(it, Operation::ZeroPrefix { keep_allocated: false, .. });
    let run_step = |store: &mut TestStore| {
        store.now += STEP;
        store.drive();
        while let Some(index) =
            { store.disk.list_pending_operations().position(|it| !is_punch(it)) }
        {
            store.disk.complete_operation(index);
            store.drive();
        }
    };
    let mut store = TestStore::create_with_neighbor(2 * GIB_BLOCKS);
    if has_trim {
        store.append_trim();
        while !store.disk.list_pending_operations().any(is_punch) {
            assert!(store.now < 2 * FREEING_TIMEOUT, "no punch has started");
            run_step(&mut store);
        }
    }
    let block_count = GIB_BLOCKS / 4;
    (0..8).all(|index| {
        let extent = Extent { first_block: index * block_count, block_count };
        let deadline = store.now + Duration::from_secs(5);
        while store.now < deadline {
            let (purpose, zero_blocks) = (ReservationPurpose::Write, BlockSet::default());
            match store.engine.poll_reservation(NEIGHBOR, purpose, &[extent], &zero_blocks) {
                Some(grants) => {
                    assert_eq!(grants, [true]);
                    store.append_write(NEIGHBOR, extent, Content::Zeros { keep_allocated: true });
                    return true;
                }
                None => run_step(&mut store),
            }
        }
        false
    })
}

#[test]
fn preallocation_on_an_empty_disk_does_not_wait_for_the_punches_of_another_volume() {
    assert!(is_preallocation_granted(false));
    assert!(is_preallocation_granted(true), "the preallocation waits for the punches");
}

/// Returns the bytes that the checkpoint files receive for one write, beside an idle replica whose
/// bitmap keeps `changed_count` scattered blocks for an absent one.
fn measure_checkpoint_bytes(changed_count: u64) -> u64 {
    let mut store = TestStore::create_with_neighbor(64 * GIB_BLOCKS);
    let mut degraded = store.get_state()[&NEIGHBOR].replica.clone();
    degraded.volume.id = VolumeId(2);
    (0..changed_count)
        .for_each(|index| degraded.bitmap.mark_extent(Extent::from_block(16 * index)));
    store.engine.create_replica(degraded);
    let mut written_bytes = 0;
    // The earlier rounds let both checkpoint files store the bitmap.
    for _ in 0..4 {
        written_bytes = 0;
        store.write_blocks(NEIGHBOR, 0..1);
        store.run_in_steps(FREEING_TIMEOUT, |store| {
            store.drive();
            while store.disk.get_pending_count() > 0 {
                if let Some(Operation::Write { file: FileId::Checkpoint(_), segments, .. }) =
                    store.disk.list_pending_operations().next()
                {
                    written_bytes += segments.iter().map(|it| it.get_length()).sum::<u64>();
                }
                store.disk.complete_operation(0);
                store.drive();
            }
        });
    }
    written_bytes
}

#[test]
fn cost_of_a_checkpoint_does_not_grow_with_the_unchanged_bitmap_of_a_degraded_volume() {
    let [small_bytes, large_bytes] = [100, 1_000_000].map(measure_checkpoint_bytes);
    assert!(small_bytes > 0 && large_bytes > 0);
    assert!(
        large_bytes <= 2 * small_bytes,
        "the checkpoint rewrites the unchanged bitmap: {large_bytes} bytes instead of {small_bytes}"
    );
}
