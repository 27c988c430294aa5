//! The engine on real file systems, with each backend.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use mirrorvol_core::{
    block::{Checksum, Extent, MAX_CHECKSUM_BLOCKS},
    id::VolumeId,
    replica::Content,
    store::ReadResult,
};
use mirrorvol_storage::{Backend, DirectoryError, FileDisk, FileId, get_image_path};
use tempfile::TempDir;

use crate::model::{TestStore, build_default_config, build_small_config};

const VOLUME: VolumeId = VolumeId(5);

/// Calls `test` with a missing directory on tmpfs, and on the file systems of the build and of
/// temporary files, either of which may be a tmpfs too. `Backend::Auto` is io_uring wherever that
/// is allowed.
pub fn run_with_each_backend(test: impl Fn(&Path, &dyn Fn() -> FileDisk)) {
    let parents = [env!("CARGO_TARGET_TMPDIR").into(), std::env::temp_dir(), "/dev/shm".into()];
    let parents = BTreeMap::from(parents.map(|path| (path.metadata().unwrap().dev(), path)));
    for parent in parents.values() {
        for backend in [Backend::Auto, Backend::ThreadPool] {
            println!("{backend:?} in {parent:?}");
            let directory = TempDir::new_in(parent).unwrap();
            let path = directory.path().join("node/data");
            test(&path, &|| FileDisk::open(&path, backend).unwrap());
        }
    }
}

#[test]
fn random_workload_survives_restarts() {
    run_with_each_backend(|_, open_disk| {
        let mut store = TestStore::open(open_disk(), build_small_config(), 1);
        for seed in 2..8 {
            for _ in 0..40 {
                (0..4).for_each(|_| store.run_random_action());
                store.run_until(mirrorvol_core::store::Store::has_capacity);
            }
            let candidates = store.get_candidates().to_vec();
            drop(store);
            store = TestStore::recover(open_disk(), build_small_config(), seed, &candidates);
        }
        store.verify_shutdown();
    });
}

#[test]
fn large_sparse_volume_stays_sparse_and_private() {
    run_with_each_backend(|path, open_disk| {
        let config = build_default_config(8 << 20);
        let mut store = TestStore::open(open_disk(), config, 1);
        let block_count = 200 << 18;
        store.create_replica(VOLUME, block_count);
        for first_block in [0, 64, 128, block_count / 2, block_count - 64] {
            store.write_blocks(VOLUME, first_block..first_block + 64);
        }
        store.run_checkpoint();
        let zeros = Content::Zeros { keep_allocated: false };
        store.append_write(VOLUME, Extent::from_range(100..block_count / 2 + 3), zeros);
        store.run_checkpoint();
        for first_block in [0, 1 << 20, block_count / 2 - 9, block_count - MAX_CHECKSUM_BLOCKS / 16]
        {
            let extent = Extent { first_block, block_count: MAX_CHECKSUM_BLOCKS / 16 };
            (0..4).for_each(|_| store.start_read(VOLUME, vec![extent]));
            store.complete_operations();
        }
        store.engine.shut_down(&mut store.disk).unwrap();

        let image = fs::metadata(get_image_path(path, VOLUME)).unwrap();
        assert!(image.len() >= 200 << 30 && image.blocks() * 512 < 16 << 20, "{image:?}");
        assert_eq!(
            (image.mode() & 0o777, fs::metadata(path).unwrap().mode() & 0o777),
            (0o600, 0o700)
        );
    });
}

#[test]
fn zeroed_sector_of_a_checksum_table_is_no_hole() {
    run_with_each_backend(|path, open_disk| {
        let mut store = TestStore::open(open_disk(), build_default_config(8 << 20), 1);
        store.create_replica(VOLUME, 4096);
        for blocks in [20..40, 50..51, 60..80] {
            store.write_blocks(VOLUME, blocks);
        }
        // The second checkpoint merges the checksums into the table file.
        store.run_checkpoint();
        store.write_blocks(VOLUME, 1000..1001);
        store.run_checkpoint();
        let extent = Extent::from_range(10..4096);
        let read_checksums = |store: &mut TestStore<_>| match store.read_checksums(VOLUME, extent) {
            ReadResult::Checksums(checksums) => checksums.iter().collect::<Vec<_>>(),
            other => panic!("{other:?}"),
        };
        let expected = read_checksums(&mut store);
        assert!(![Checksum::ZERO, Checksum::LOST].contains(&expected[22]));

        // The sector holds the entries of blocks 32 to 63.
        let table_path = path.join(FileId::Table(VOLUME).to_string());
        let table = fs::File::options().write(true).open(table_path).unwrap();
        table.write_all_at(&[0; 512], 4096 + 512).unwrap();
        assert!(read_checksums(&mut store) == expected);
        assert_eq!(store.engine.get_statistics().invalid_page_count, 1);
    });
}

#[test]
fn missing_checkpoints_leave_the_image_as_an_orphan() {
    run_with_each_backend(|path, open_disk| {
        let mut store = TestStore::open(open_disk(), build_small_config(), 1);
        store.create_replica(VOLUME, 8);
        store.write_blocks(VOLUME, 0..2);
        store.verify_shutdown();
        drop(store);
        let image_path = get_image_path(path, VOLUME);
        let image = fs::read(&image_path).unwrap();
        // The second fault orphans a blank image, which must not replace the first.
        for seed in [2, 3] {
            for slot in [0, 1] {
                fs::write(path.join(format!("mirrorvol.checkpoint-{slot}")), "truncated").unwrap();
            }
            let mut store = TestStore::open(open_disk(), build_small_config(), seed);
            store.create_replica(VOLUME, 8);
            store.verify_shutdown();
            assert!(fs::read(image_path.with_added_extension("orphaned")).unwrap() == image);
        }
    });
}

#[test]
fn second_user_of_a_directory_is_refused() {
    run_with_each_backend(|path, open_disk| {
        let disk = open_disk();
        assert!(matches!(FileDisk::open(path, Backend::Auto), Err(DirectoryError::Locked(_))));
        drop(disk);
        open_disk();
    });
}

/// A shared lock on the log stands for a write that outlives its process.
#[test]
fn opening_waits_until_no_earlier_write_references_a_file() {
    run_with_each_backend(|path, open_disk| {
        let store = TestStore::open(open_disk(), build_small_config(), 1);
        let earlier_write = fs::File::open(path.join("mirrorvol.wal")).unwrap();
        assert!(earlier_write.try_lock().is_err(), "an open file must hold a shared lock");
        earlier_write.lock_shared().unwrap();
        drop(store);
        let is_complete = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_millis(100));
                is_complete.store(true, Ordering::SeqCst);
                earlier_write.unlock().unwrap();
            });
            open_disk();
            assert!(is_complete.load(Ordering::SeqCst));
        });
    });
}

/// Returns the copy and its content.
fn replace_with_sparse_copy(path: &Path) -> (fs::File, Vec<u8>) {
    let content = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    let copy = fs::File::create(path).unwrap();
    copy.set_len(content.len() as u64).unwrap();
    for (index, page) in content.chunks(4096).enumerate() {
        if page.iter().any(|&byte| byte != 0) {
            copy.write_all_at(page, index as u64 * 4096).unwrap();
        }
    }
    (copy, content)
}

#[test]
fn recovery_allocates_the_preallocated_blocks_of_a_sparsely_copied_image() {
    run_with_each_backend(|path, open_disk| {
        let mut store = TestStore::open(open_disk(), build_default_config(8 << 20), 1);
        store.create_replica(VOLUME, 64);
        let zeros = Content::Zeros { keep_allocated: true };
        store.append_write(VOLUME, Extent::from_range(0..64), zeros);
        store.engine.shut_down(&mut store.disk).unwrap();
        let (candidates, config) = (store.get_candidates().to_vec(), store.config.clone());
        drop(store);
        let (copy, _) = replace_with_sparse_copy(&get_image_path(path, VOLUME));
        TestStore::recover(open_disk(), config, 2, &candidates).run_checkpoint();
        let allocated_bytes = copy.metadata().unwrap().blocks() * 512;
        assert!(allocated_bytes >= 64 * 4096, "the preallocation must be restored");
    });
}

#[test]
fn recovery_allocates_the_holes_of_a_sparsely_copied_log() {
    run_with_each_backend(|path, open_disk| {
        let mut store = TestStore::open(open_disk(), build_default_config(8 << 20), 1);
        store.create_replica(VOLUME, 64);
        store.write_blocks(VOLUME, 0..8);
        store.complete_operations();
        let (candidates, config) = (store.get_candidates().to_vec(), store.config.clone());
        drop(store);

        let log_path = path.join(FileId::Log.to_string());
        let (copy, content) = replace_with_sparse_copy(&log_path);
        let store = TestStore::recover(open_disk(), config, 2, &candidates);
        let allocated_bytes = copy.metadata().unwrap().blocks() * 512;
        assert!(allocated_bytes >= content.len() as u64, "allocated_bytes={allocated_bytes}");
        assert!(fs::read(&log_path).unwrap() == content);
        drop(store);
    });
}
