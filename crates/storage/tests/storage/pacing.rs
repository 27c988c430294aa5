//! A checkpoint follows the mean rate of the writes, not their bursts, and yields to slow commits
//! and to resyncs.

use std::time::Duration;

use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent},
    format::Format,
    id::VolumeId,
    replica::ReplicaRecord,
    store::Store,
};
use mirrorvol_storage::{SimulatedDisk, StorageConfig};

use crate::model::TestStore;

const VOLUME: VolumeId = VolumeId(0);
const WRITE_BLOCKS: u64 = 8;
const BURST_WRITE_COUNT: u64 = 32;

/// Makes the writes of 100 ms, and returns the bytes that images have received meanwhile.
fn run_interval(store: &mut TestStore, write_count: u64) -> u64 {
    let old_bytes = store.engine.get_statistics().applied_bytes;
    for index in 0..100 {
        for _ in index * write_count / 100..(index + 1) * write_count / 100 {
            let first_block = store.random.u64(0..1 << 16) * WRITE_BLOCKS;
            store.write_blocks(VOLUME, first_block..first_block + WRITE_BLOCKS);
        }
        store.now += Duration::from_millis(1);
        store.complete_operations();
    }
    store.engine.get_statistics().applied_bytes - old_bytes
}

/// Returns a store in the middle of a checkpoint, under steady writes.
fn create_busy_store() -> TestStore {
    let config = StorageConfig {
        log_bytes: 128 << 20,
        overlay_bytes: 64 << 20,
        min_apply_bytes_per_second: 1 << 20,
        ..StorageConfig::default()
    };
    let mut store = TestStore::open(SimulatedDisk::new(1), config, 1);
    store.create_replica(VOLUME, WRITE_BLOCKS << 16);
    while store.engine.get_statistics().checkpoint_count < 1 || run_interval(&mut store, 4) == 0 {
        run_interval(&mut store, 4);
    }
    for _ in 0..20 {
        run_interval(&mut store, 4);
    }
    store
}

#[test]
fn burst_of_writes_causes_no_burst_of_image_writes() {
    let mut store = create_busy_store();
    let applied_bytes = run_interval(&mut store, BURST_WRITE_COUNT);
    let burst_bytes = BURST_WRITE_COUNT * WRITE_BLOCKS * BLOCK_LENGTH;
    assert!(
        applied_bytes <= burst_bytes * 3 / 4,
        "{applied_bytes} bytes for a burst of {burst_bytes}"
    );
    let later_bytes: u64 = (0..20).map(|_| run_interval(&mut store, 0)).sum();
    assert!(later_bytes >= burst_bytes, "later_bytes={later_bytes}");
}

#[test]
fn slow_commits_pause_a_checkpoint_but_never_make_writers_wait() {
    let mut store = create_busy_store();
    let mut old_statistics = store.engine.get_statistics();
    for index in 0..1200 {
        assert!(store.engine.has_capacity() && store.engine.has_background_capacity(), "{index}");
        assert!(store.engine.is_on_schedule(), "{index}");
        let first_block = store.random.u64(0..1 << 16) * WRITE_BLOCKS;
        store.write_blocks(VOLUME, first_block..first_block + WRITE_BLOCKS);
        store.drive();
        store.now += Duration::from_millis(25);
        store.complete_operations();
        // The first slow commit has only now ended.
        if index == 0 {
            old_statistics = store.engine.get_statistics();
        }
        if index == 300 {
            assert_eq!(store.engine.get_statistics().applied_bytes, old_statistics.applied_bytes);
        }
    }
    assert!(store.engine.get_statistics().checkpoint_count > old_statistics.checkpoint_count);
}

#[test]
fn checkpoint_returns_to_its_rate_slowly_after_a_stall() {
    let mut store = create_busy_store();
    let run_second = |store: &mut TestStore| (0..10).map(|_| run_interval(store, 4)).sum::<u64>();
    let steady_bytes = run_second(&mut store);
    store.write_blocks(VOLUME, 0..1);
    store.drive();
    store.now += Duration::from_millis(50);
    store.complete_operations();
    let later_bytes = [(); 9].map(|()| run_second(&mut store));
    assert!(later_bytes[1] <= steady_bytes / 3, "{later_bytes:?} after {steady_bytes}");
    assert!(later_bytes[8] >= steady_bytes * 3 / 4, "{later_bytes:?} after {steady_bytes}");
}

#[test]
fn installs_get_a_share_of_the_writes_while_a_checkpoint_is_behind_its_schedule() {
    let mut store = create_busy_store();
    let extent = Extent { first_block: 0, block_count: WRITE_BLOCKS };
    let stream_start = store.get_state()[&VOLUME].replica.stream_sequence;
    store.append_record(VOLUME, ReplicaRecord::BeginResync { stream_start, generation: None });
    while store.engine.is_on_schedule() {
        store.write_blocks(VOLUME, extent.to_range());
    }
    let mut install_counts = Vec::new();
    for _ in 0..2 {
        let mut install_count = 0;
        for _ in 0..12 {
            store.write_blocks(VOLUME, extent.to_range());
            while store.engine.has_background_capacity() {
                let blocks = store.generate_blocks(VOLUME, &[extent], 0);
                store.append_record(
                    VOLUME,
                    ReplicaRecord::Install { extents: vec![extent], blocks },
                );
                install_count += 1;
            }
        }
        install_counts.push(install_count);
    }
    // The first round also spends the earlier credit.
    assert!(
        store.engine.has_capacity() && (2..=4).contains(&install_counts[1]),
        "{install_counts:?}"
    );
}

/// Returns the log bytes that steady writes use before the first image write of each of the first
/// two checkpoints that they start.
fn measure_checkpoint_start_bytes(log_bytes: u64, seed: u64) -> [u64; 2] {
    let config = StorageConfig { log_bytes, ..StorageConfig::default() };
    let mut store = TestStore::open(SimulatedDisk::new(seed), config, seed);
    store.create_replica(VOLUME, WRITE_BLOCKS);
    store.write_blocks(VOLUME, 0..1);
    // The first checkpoint of a replica starts early in any case.
    [1, 2].map(|checkpoint_count| {
        while store.engine.get_statistics().checkpoint_count < checkpoint_count {
            run_interval(&mut store, 0);
        }
        let old_statistics = store.engine.get_statistics();
        while store.engine.get_statistics().applied_bytes == old_statistics.applied_bytes {
            store.write_blocks(VOLUME, 0..WRITE_BLOCKS);
            store.now += Duration::from_millis(20);
            store.complete_operations();
        }
        store.engine.get_statistics().committed_bytes - old_statistics.committed_bytes
    })
}

#[test]
fn checkpoint_starts_early_only_if_it_is_large() {
    // A full checkpoint covers three eighths of the log.
    for (log_mib, expected_mib) in [(8, 3), (32, 8), (128, 12)] {
        let [_, start_bytes] = measure_checkpoint_start_bytes(log_mib << 20, 1);
        assert_eq!(start_bytes >> 20, expected_mib, "log_mib={log_mib}");
    }
}

#[test]
fn nodes_with_equal_writes_start_their_checkpoints_at_different_times() {
    let mut node_counts = [0; 3];
    for seed in 0..30 {
        let [first_bytes, usual_bytes] = measure_checkpoint_start_bytes(8 << 20, seed);
        let quarter = (4 * first_bytes / usual_bytes).clamp(1, 3);
        node_counts[quarter as usize - 1] += 1;
    }
    assert!(node_counts.iter().all(|&count| count >= 4), "{node_counts:?}");
}

/// Returns the image writes of each of 400 intervals. `start_interval` runs before the first 200.
fn run_beside_resync(
    mut store: TestStore,
    mut start_interval: impl FnMut(&mut TestStore),
) -> Vec<u64> {
    let run_interval = |index| {
        if index < 200 {
            start_interval(&mut store);
        }
        let old_bytes = store.engine.get_statistics().direct_bytes;
        let applied_bytes = run_interval(&mut store, 4);
        assert!(store.engine.has_capacity() && store.engine.is_on_schedule(), "index={index}");
        applied_bytes - (store.engine.get_statistics().direct_bytes - old_bytes)
    };
    (0..400).map(run_interval).collect()
}

/// The writes of 10 s fill two fifths of an overlay.
#[track_caller]
fn assert_checkpoints_were_deferred(applied_bytes: &[u64]) {
    assert_eq!(applied_bytes[1..100].iter().sum::<u64>(), 0);
    assert!(applied_bytes[..200].iter().sum::<u64>() > 0, "the deferral has no limit");
    let written_bytes = 20 * 4 * WRITE_BLOCKS * BLOCK_LENGTH;
    let sums = Vec::from_iter(applied_bytes.chunks(20).map(|it| it.iter().sum::<u64>()));
    assert!(sums.iter().all(|&sum| sum <= 2 * written_bytes), "{sums:?} for {written_bytes}");
}

#[test]
fn source_of_a_resync_defers_its_checkpoint_and_then_catches_up_without_a_burst() {
    let applied_bytes =
        run_beside_resync(create_busy_store(), |store| store.engine.defer_checkpoints());
    assert_checkpoints_were_deferred(&applied_bytes);
}

#[test]
fn target_of_a_resync_defers_its_checkpoint_and_then_catches_up_without_a_burst() {
    let mut store = create_busy_store();
    store.config.active_format.raise(Format::NEWEST);
    let stream_start = store.get_state()[&VOLUME].replica.stream_sequence;
    store.append_record(VOLUME, ReplicaRecord::BeginResync { stream_start, generation: None });
    let applied_bytes = run_beside_resync(store, |store| {
        let extents = vec![Extent::from_block(store.random.u64(0..WRITE_BLOCKS << 16))];
        let blocks = store.generate_blocks(VOLUME, &extents, 0);
        store.append_record(VOLUME, ReplicaRecord::Install { extents, blocks });
    });
    assert_checkpoints_were_deferred(&applied_bytes);
}

#[test]
fn endless_resync_does_not_stop_the_checkpoint_of_an_idle_node() {
    let mut store = create_busy_store();
    let (checkpoint_count, start_time) =
        (store.engine.get_statistics().checkpoint_count, store.now);
    while store.engine.get_statistics().checkpoint_count == checkpoint_count {
        assert!(store.now < start_time + Duration::from_secs(120));
        store.engine.defer_checkpoints();
        run_interval(&mut store, 0);
    }
}
