//! Old, missing and damaged files: a replica is either marked as damaged or really intact.

use mirrorvol_core::{
    block::{BLOCK_BYTES, Extent},
    id::{ClusterId, VolumeId},
    replica::Content,
    store::{ReadResult, Store, StoreHealth},
};
use mirrorvol_storage::{
    Disk, Engine, Fault, FileId, NodeIdentity, OpenError, Operation, SimulatedDisk,
};

use crate::model::{
    ModelReplica, ModelState, TestStore, build_default_config, build_identity, build_small_config,
};

const VOLUMES: [VolumeId; 2] = [VolumeId(0), VolumeId(1)];

/// Returns a running store with two replicas whose blocks are in their images.
fn build_store() -> TestStore {
    let mut store = TestStore::format(1);
    for volume in VOLUMES {
        store.create_replica(volume, 16);
        store.write_blocks(volume, 0..2);
    }
    store.run_checkpoint();
    store
}

fn open_disk(disk: SimulatedDisk) -> TestStore {
    TestStore::open(disk, build_small_config(), 99)
}

fn list_damaged(store: &TestStore) -> Vec<VolumeId> {
    let damaged = store.engine.list_replicas().filter(|replica| replica.summary.is_damaged);
    damaged.map(|replica| replica.volume.id).collect()
}

/// Requires one of `states` to match every replica that is not marked as damaged.
#[track_caller]
fn assert_not_blended(store: &mut TestStore, states: &[ModelState]) {
    let intact = store.engine.list_replicas().filter(|replica| !replica.summary.is_damaged);
    let intact: Vec<_> = intact.map(|replica| replica.volume.id).collect();
    let is_consistent = states.iter().any(|state| {
        intact
            .iter()
            .all(|volume| state.get(volume).is_some_and(|model| store.matches_replica(model)))
    });
    assert!(is_consistent, "replicas {intact:?} are blended; report: {:?}", store.report);
}

/// Crashes repeatedly while `store` stores its damage marks, and requires each to survive.
fn assert_marks_survive(mut store: TestStore, states: &[ModelState]) {
    let damaged = list_damaged(&store);
    for _ in 0..3 {
        for _ in 0..store.random.u8(0..40) {
            store.drive();
            store.disk.complete_random_operation();
        }
        let (mut disk, seed) = (store.crash_copy(), store.random.u64(..));
        disk.faults.remaining_operation_count = Some(store.random.u64(0..40));
        // This recovery is interrupted at a random operation, or is never driven.
        drop(Engine::open(&mut disk, build_small_config(), &build_identity(), seed.into()));
        disk.faults = Default::default();
        disk.cut_power();
        store = TestStore::open(disk, build_small_config(), seed);
        assert_eq!(list_damaged(&store), damaged, "{:?}", store.report);
        assert_not_blended(&mut store, states);
    }
    store.complete_operations();
    assert!(store.engine.has_capacity() && *store.engine.get_health() == StoreHealth::Ready);
    let store = open_disk(store.crash_copy());
    assert_eq!((list_damaged(&store), &store.report.faults), (damaged, &Vec::new()));
}

#[test]
fn old_or_missing_file_never_gives_a_blended_replica() {
    let mut detection_count = 0;
    for seed in 0..250 {
        let mut store = TestStore::format(seed);
        store.run_random_steps(200);
        let old_disk = store.disk.clone();
        let step_count = store.random.usize(0..300);
        store.run_random_steps(step_count);
        if seed % 4 == 0 {
            store.verify_shutdown();
        }
        for file in store.disk.get_file_ids() {
            let mut disk = store.crash_copy();
            match store.random.u8(0..4) {
                0 => disk.remove_file(file),
                _ => disk.restore_file(&old_disk, file),
            }
            let mut recovered = TestStore::open(disk, build_small_config(), seed + 1);
            // An old log that still covers the images equals an old copy of the whole directory.
            let states =
                if file == FileId::Log { store.get_history() } else { store.get_candidates() };
            assert_not_blended(&mut recovered, states);
            if let Some(volume) = file.get_volume() {
                assert!(list_damaged(&recovered).iter().all(|damaged| *damaged == volume));
            }
            if !list_damaged(&recovered).is_empty() {
                detection_count += 1;
                assert_marks_survive(recovered, states);
            }
        }
    }
    assert!(detection_count > 500, "only {detection_count} faults were detected");
}

/// A block may fail its checksum, since an image has no pending stamp. None may pass with
/// content from another point in time.
#[test]
fn no_set_of_files_from_during_a_checkpoint_gives_a_wrong_block() {
    let mut store = build_store();
    let mut copies = vec![store.disk.clone()];
    store.write_blocks(VOLUMES[0], 0..2);
    store.write_blocks(VOLUMES[0], 8..10);
    store.complete_operations();
    store.append_write(VOLUMES[0], Extent::from_block(1), Content::Zeros { keep_allocated: false });

    while store.engine.get_statistics().checkpoint_count < 2 {
        store.drive();
        store.now += store.config.idle_timeout;
        copies.extend([store.crash_copy(), store.crash_copy(), store.crash_copy()]);
        store.disk.complete_random_operation();
    }
    store.complete_operations();
    let mut files = store.disk.get_file_ids();
    files.retain(|file| file.get_volume() != Some(VOLUMES[1]));
    let (first, last) = (&copies[0], &store.disk);
    for (old, new) in copies.iter().flat_map(|copy| [(first, copy), (copy, last)]) {
        for mask in 0..1 << files.len() {
            let mut disk = new.clone();
            let selected = files.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
            selected.for_each(|(_, &file)| disk.restore_file(old, file));
            let mut recovered = open_disk(disk);
            assert!(
                list_damaged(&recovered).contains(&VOLUMES[0])
                    || store
                        .get_history()
                        .iter()
                        .filter_map(|state| state.get(&VOLUMES[0]))
                        .any(|model| has_no_wrong_block(&mut recovered, model)),
                "mask {mask:#b} of {files:?}: {:?}",
                recovered.report
            );
        }
    }
}

fn has_no_wrong_block(store: &mut TestStore, model: &ModelReplica) -> bool {
    let ReadResult::Blocks { blocks, corrupt_blocks, .. } =
        store.read_blocks(VOLUMES[0], model.get_whole_extent())
    else {
        panic!("a read of blocks returned checksums");
    };
    store.engine.get_replica(VOLUMES[0]) == Some(&model.replica)
        && (0..).zip(blocks.iter()).all(|(block, (_, data))| {
            corrupt_blocks.contains(&block) || data == model.get_block(block)
        })
}

#[test]
fn resync_is_admitted_only_when_a_crash_no_longer_finds_the_old_image() {
    let mut recovered = recover_with_old_image();
    recovered.run_until(Engine::has_background_capacity);
    for _ in 0..20 {
        assert_eq!(open_disk(recovered.crash_copy()).report.damaged_volumes, []);
    }
}

#[test]
fn each_file_from_before_a_clean_shutdown_is_detected() {
    let mut store = build_store();
    let old_disk = store.disk.clone();
    for _ in 0..40 {
        store.write_blocks(VOLUMES[0], 0..2);
    }
    store.verify_shutdown();
    for file in store.disk.get_file_ids() {
        let mut disk = store.disk.clone();
        disk.restore_file(&old_disk, file);
        let mut recovered = open_disk(disk);
        match file {
            FileId::Log | FileId::Watermark => assert_eq!(list_damaged(&recovered), VOLUMES),
            FileId::Index => assert_eq!(recovered.report.faults, VOLUMES.map(Fault::DamagedIndex)),
            // The other slot and the log replace it.
            FileId::Checkpoint(_) => assert!(recovered.matches_state(store.get_state())),
            FileId::Image(volume) | FileId::Table(volume) => {
                assert_eq!(recovered.report.faults, [Fault::OldFile(file)]);
                assert_eq!(list_damaged(&recovered), [volume]);
            }
        }
    }
}

fn recover_with_old_image() -> TestStore {
    let mut store = build_store();
    let old_disk = store.disk.clone();
    store.write_blocks(VOLUMES[0], 0..2);
    store.run_checkpoint();
    let mut disk = store.crash_copy();
    disk.restore_file(&old_disk, FileId::Image(VOLUMES[0]));
    open_disk(disk)
}

#[test]
fn old_image_stays_detectable_until_its_damage_mark_is_durable() {
    let mut recovered = recover_with_old_image();
    recovered.drive();
    // The first commit is the checkpoint's anchor. The second one, with the mark, never completes.
    recovered.disk.complete_operation(0);
    while recovered.engine.get_statistics().checkpoint_count == 0 {
        recovered.drive();
        let is_checkpoint = |operation: &Operation| operation.get_file() != Some(FileId::Log);
        let index = recovered.disk.list_pending_operations().position(is_checkpoint);
        index.inspect(|&index| recovered.disk.complete_operation(index));
    }
    assert!(recovered.engine.get_durable_index() < recovered.engine.get_appended_index());
    for _ in 0..20 {
        assert_eq!(list_damaged(&open_disk(recovered.crash_copy())), [VOLUMES[0]]);
    }
}

/// The next checkpoint writes the same frame for the unwritten replica, and recreates the files
/// of the other one.
#[test]
fn rejected_checkpoint_does_not_become_valid_again() {
    let mut store = TestStore::format(1);
    VOLUMES.into_iter().for_each(|volume| store.create_replica(volume, 16));
    store.write_blocks(VOLUMES[1], 0..2);
    store.run_checkpoint();
    let mut disk = store.crash_copy();
    disk.flip_bit(FileId::Checkpoint(1), BLOCK_BYTES as u64 + 40);
    let mut recovered = TestStore::recover(disk, build_small_config(), 2, store.get_candidates());
    while recovered.engine.get_statistics().checkpoint_count == 0 {
        recovered.now += recovered.config.idle_timeout;
        recovered.drive();
        (0..20).for_each(|_| drop(recovered.recover_copy()));
        recovered.disk.complete_random_operation();
    }
}

#[test]
fn old_node_files_with_newer_images_are_detected() {
    let mut store = build_store();
    let old_disk = store.disk.clone();
    store.write_blocks(VOLUMES[0], 0..2);
    store.run_checkpoint();
    let mut disk = store.crash_copy();
    for file in store.disk.get_file_ids().into_iter().filter(|file| file.get_volume().is_none()) {
        disk.restore_file(&old_disk, file);
    }
    assert_eq!(list_damaged(&open_disk(disk)), VOLUMES);
}

#[test]
fn file_from_before_the_latest_format_gives_no_blended_replica() {
    let earlier_disk = build_store().disk;
    let mut store = TestStore::format(2);
    store.run_random_steps(400);
    store.verify_shutdown();
    for file in earlier_disk.get_file_ids() {
        let mut disk = store.disk.clone();
        disk.restore_file(&earlier_disk, file);
        let mut recovered = open_disk(disk);
        assert_eq!(recovered.engine.get_disk_id(), store.engine.get_disk_id());
        assert_not_blended(&mut recovered, store.get_candidates());
    }
}

#[test]
fn zeroed_range_of_any_length_is_not_taken_for_a_torn_tail() {
    // In a smaller log, a checkpoint would cover a part of the zeroed range.
    let (disk, config) = (SimulatedDisk::new(1), build_default_config(128 << 20));
    let mut store = TestStore::open(disk, config.clone(), 1);
    store.create_replica(VOLUMES[0], 64);
    store.write_blocks(VOLUMES[0], 0..1);
    store.run_checkpoint();
    let offset = store.engine.get_statistics().committed_bytes;
    while store.engine.get_statistics().committed_bytes < 20 << 20 {
        store.write_blocks(VOLUMES[0], 0..64);
        store.complete_operations();
    }
    let mut disk = store.crash_copy();
    let zeroing =
        Operation::Zero { file: FileId::Log, range: offset..16 << 20, keep_allocated: true };
    disk.execute_operation(zeroing).unwrap();
    let report = TestStore::open(disk, config, 3).report;
    assert!(matches!(report.faults[..], [Fault::TruncatedLog { .. }]), "{report:?}");
}

#[test]
fn recovery_reads_little_more_than_the_used_log() {
    let config = build_default_config(64 << 20);
    let mut store = TestStore::open(SimulatedDisk::new(1), config.clone(), 1);
    store.create_replica(VOLUMES[0], 64);
    store.complete_operations();
    let mut disk = store.crash_copy();
    // Recovery would fail at this limit if it read all 512 chunks of the log.
    disk.faults.remaining_operation_count = Some(128);
    assert_eq!(TestStore::open(disk, config, 2).report.faults, []);
}

#[test]
fn interrupted_creation_of_the_log_leaves_no_holes() {
    let mut store = build_store();
    for operation_count in 0.. {
        let mut is_recovered = false;
        for _ in 0..8 {
            let mut disk = store.crash_copy();
            disk.remove_file(FileId::Log);
            disk.faults.remaining_operation_count = Some(operation_count);
            is_recovered =
                Engine::open(&mut disk, build_small_config(), &build_identity(), 2).is_ok();
            disk.faults = Default::default();
            disk.cut_power();
            assert!(open_disk(disk).disk.is_allocated(FileId::Log), "{operation_count} operations");
        }
        if is_recovered {
            break;
        }
    }
}

#[test]
fn orphan_stays_renamed_after_a_power_loss() {
    for seed in 0..20 {
        let mut store = TestStore::format(seed);
        store.create_replica(VOLUMES[0], 16);
        let blank_disk = store.disk.clone();
        store.write_blocks(VOLUMES[0], 0..2);
        store.run_checkpoint();
        let mut disk = store.crash_copy();
        for file in [FileId::Checkpoint(0), FileId::Checkpoint(1), FileId::Log] {
            disk.restore_file(&blank_disk, file);
        }
        let mut recovered = open_disk(disk);
        let image = FileId::Image(VOLUMES[0]);
        assert!(recovered.report.faults.contains(&Fault::OrphanedFile(image)));
        recovered.disk.set_seed(seed);
        recovered.disk.cut_power();
        assert!(!recovered.disk.get_file_ids().contains(&image), "seed {seed}");
    }
}

#[test]
fn damage_inside_the_log_is_not_taken_for_a_torn_tail() {
    let mut store = build_store();
    let start_offset = store.engine.get_statistics().committed_bytes;
    let mut end_offsets = Vec::new();
    for block in 0..3 {
        store.write_blocks(VOLUMES[0], block..block + 1);
        store.complete_operations();
        end_offsets.push(store.engine.get_statistics().committed_bytes);
    }
    // A batch's header, its entry and its block.
    for offset in [start_offset + 40, start_offset + 170, end_offsets[1] - 1] {
        let mut disk = store.crash_copy();
        disk.flip_bit(FileId::Log, offset);
        let recovered = open_disk(disk);
        assert!(
            matches!(recovered.report.faults[..], [Fault::TruncatedLog { .. }]),
            "offset {offset}"
        );
        assert_eq!(list_damaged(&recovered), VOLUMES);
        assert_marks_survive(recovered, store.get_history());
    }
    let mut disk = store.crash_copy();
    disk.flip_bit(FileId::Log, end_offsets[2] - 1);
    let before_last_write = &store.get_history()[store.get_history().len() - 2..][..1];
    TestStore::recover(disk, build_small_config(), 2, before_last_write);
}

#[test]
fn rejected_batch_does_not_become_valid_again() {
    let mut store = build_store();
    let before_write = [store.get_state().clone()];
    store.write_blocks(VOLUMES[0], 0..1);
    store.complete_operations();
    let offset = store.engine.get_statistics().committed_bytes - BLOCK_BYTES as u64;
    let mut disk = store.crash_copy();
    let range = offset..offset + BLOCK_BYTES as u64;
    let block = disk.execute_operation(Operation::Read { file: FileId::Log, range }).unwrap();
    disk.flip_bit(FileId::Log, offset);
    let mut disk = TestStore::recover(disk, build_small_config(), 2, &before_write).crash_copy();
    // The write is sent again, and a second crash keeps only the new batch's block.
    disk.overwrite_bytes(FileId::Log, offset, &block);
    TestStore::recover(disk, build_small_config(), 3, &before_write);
}

#[test]
fn bit_flip_in_a_node_file_never_gives_a_blended_replica() {
    for seed in 0..200 {
        let mut store = TestStore::format(seed);
        store.run_random_steps(300);
        for file in store.disk.get_file_ids().into_iter().filter(|file| file.get_volume().is_none())
        {
            let mut disk = store.crash_copy();
            disk.corrupt_file(file);
            disk.flip_bit(
                file,
                store.random.u64(0..2) * BLOCK_BYTES as u64 + store.random.u64(0..200),
            );
            assert_not_blended(&mut open_disk(disk), store.get_history());
        }
    }
}

#[test]
fn read_reports_corrupt_and_unreadable_blocks() {
    let mut store = build_store();
    let read_corrupt_blocks =
        |store: &mut TestStore| match store.read_blocks(VOLUMES[0], Extent::from_range(0..6)) {
            ReadResult::Blocks { corrupt_blocks, .. } => corrupt_blocks,
            other => panic!("unexpected result {other:?}"),
        };
    // The data of block 0, and block 5, which should be zero. The checksum of block 1 is rebuilt.
    store.disk.flip_bit(FileId::Image(VOLUMES[0]), 100);
    store.disk.flip_bit(FileId::Table(VOLUMES[0]), 4096 + 16);
    store.disk.flip_bit(FileId::Image(VOLUMES[0]), 5 * 4096);
    assert_eq!(read_corrupt_blocks(&mut store), [0, 5]);

    store.write_blocks(VOLUMES[0], 0..2);
    store.disk.faults.read_error_percent = 100;
    assert_eq!(read_corrupt_blocks(&mut store), [2, 3, 4, 5]);
    assert_eq!(*store.engine.get_health(), StoreHealth::Ready);
}

#[test]
fn bad_sector_makes_only_its_own_block_corrupt() {
    let mut store = build_store();
    store.disk.faults.bad_sector = Some((FileId::Image(VOLUMES[0]), BLOCK_BYTES as u64));
    assert_eq!(store.list_corrupt_blocks(VOLUMES[0], &[Extent::from_range(0..6)]), [1]);
}

#[test]
fn node_without_checkpoints_starts_blank_and_reuses_no_image() {
    let mut store = build_store();
    let mut disk = store.crash_copy();
    disk.flip_bit(FileId::Checkpoint(0), 50);
    disk.remove_file(FileId::Checkpoint(1));
    let mut blank = TestStore::recover(disk, build_small_config(), 2, &[ModelState::new()]);
    assert_eq!(blank.report.faults[0], Fault::NoCheckpoint);
    assert_ne!(blank.engine.get_disk_id(), store.engine.get_disk_id());
    blank.create_replica(VOLUMES[0], 16);
    blank.verify_shutdown();
}

#[test]
fn unreadable_or_foreign_directory_is_refused_untouched() {
    let store = build_store();
    let other_node = NodeIdentity { node: "node-1".parse().unwrap(), ..build_identity() };
    let other_cluster = NodeIdentity { cluster: ClusterId(8), ..build_identity() };
    for (identity, read_error_percent) in
        [(other_node, 0), (other_cluster, 0), (build_identity(), 100)]
    {
        let mut disk = store.disk.clone();
        disk.faults.read_error_percent = read_error_percent;
        let error = Engine::open(&mut disk, build_small_config(), &identity, 1).err().unwrap();
        match read_error_percent {
            0 => assert!(error.to_string().contains("node node-0 of cluster 0000000000000007")),
            _ => assert!(matches!(error, OpenError::UnreadableFile(FileId::Watermark))),
        }
        assert_eq!(disk.get_file_ids(), store.disk.get_file_ids());
        assert!(disk.get_file_ids().into_iter().all(|file| disk.has_same_file(&store.disk, file)));
    }
}

/// Without the pending stamp, the replica would count as intact while its image is half changed.
#[test]
fn old_log_and_watermark_do_not_hide_a_checkpoint_that_merges_checksums() {
    let (mut store, image) = (build_store(), FileId::Image(VOLUMES[0]));
    store.write_blocks(VOLUMES[0], 2..16);
    store.run_checkpoint();
    let (old_disk, old_count) =
        (store.disk.clone(), store.engine.get_statistics().checkpoint_count);
    store.write_blocks(VOLUMES[0], 0..2);
    let mut changed_count = 0;
    while store.engine.get_statistics().checkpoint_count == old_count {
        store.now += store.config.idle_timeout;
        store.drive();
        store.disk.complete_random_operation();
        let mut disk = store.crash_copy();
        for file in [FileId::Log, FileId::Watermark, FileId::Checkpoint(0), FileId::Checkpoint(1)] {
            disk.restore_file(&old_disk, file);
        }
        if !disk.has_same_file(&old_disk, image) {
            changed_count += 1;
            assert!(list_damaged(&open_disk(disk)).contains(&VOLUMES[0]));
        }
    }
    assert!(changed_count > 3, "changed_count={changed_count}");
}

/// The stamp write of a killed checkpoint can replace a damaged header in the page cache only.
#[test]
fn power_loss_does_not_damage_a_replica_that_the_last_recovery_found_intact() {
    let mut intact_count = 0;
    let mut store = build_store();
    store.write_blocks(VOLUMES[0], 2..16);
    store.run_checkpoint();
    store.write_blocks(VOLUMES[0], 0..2);
    store.disk.overwrite_bytes(FileId::Table(VOLUMES[0]), 0, &[0; 512]);
    let old_count = store.engine.get_statistics().checkpoint_count;
    while store.engine.get_statistics().checkpoint_count == old_count {
        store.now += store.config.idle_timeout;
        store.drive();
        for seed in 0..20 {
            let mut disk = store.disk.clone();
            disk.set_seed(seed);
            disk.kill_process();
            let recover_disk = |disk: &mut _| {
                Engine::open(disk, build_small_config(), &build_identity(), 1).unwrap().1
            };
            if recover_disk(&mut disk).damaged_volumes.is_empty() {
                intact_count += 1;
                disk.cut_power();
                assert_eq!(recover_disk(&mut disk).damaged_volumes, [], "seed {seed}");
            }
        }
        store.disk.complete_random_operation();
    }
    assert!(intact_count > 20, "intact_count={intact_count}");
}
