//! Frees the blocks of removed files in the background.
//!
//! Freeing a fragmented image can take an hour. So a removal only renames it, and no start, stop or
//! other operation waits for the rest. The next start continues with the files that remain.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
};

use super::{chunk_size::ChunkSize, file_ranges::is_hole, pinned_directory::PinnedDirectory};
use crate::disk::FileId;

/// A removal pauses for this multiple of each call's duration.
const REMOVAL_PAUSE_MULTIPLE: u32 = 2;
const EXTENSION: &str = "removed";

pub struct RemovedFiles {
    paths: mpsc::Sender<PathBuf>,
    is_stopped: Arc<AtomicBool>,
}

impl RemovedFiles {
    /// Starts with the files that an earlier process has left. The caller holds the directory's lock.
    pub fn start(directory: PinnedDirectory) -> io::Result<Self> {
        let (paths, receiver) = mpsc::channel();
        let mut former_paths = Vec::new();
        for entry in fs::read_dir(&directory)? {
            former_paths.extend(Some(entry?.path()).filter(|path| is_removed_file(path)));
        }
        let is_stopped = Arc::<AtomicBool>::default();
        let thread_flag = is_stopped.clone();
        thread::Builder::new().name("removal".into()).spawn(move || {
            // The paths are valid only while this exists.
            let _directory = directory;
            for path in former_paths.into_iter().chain(receiver) {
                // After a failure, the unlink frees the remainder.
                let _ = truncate_in_steps(&path, &thread_flag);
                if thread_flag.load(Ordering::Relaxed) {
                    return;
                }
                let _ = fs::remove_file(&path);
            }
        })?;
        Ok(Self { paths, is_stopped })
    }

    /// The name `path` is free when this returns.
    pub fn remove_file(&self, path: PathBuf) -> io::Result<()> {
        let mut target = path.with_added_extension(EXTENSION);
        for number in 1.. {
            if !target.try_exists()? {
                break;
            }
            target = path.with_added_extension(format!("{number}.{EXTENSION}"));
        }
        match fs::rename(&path, &target) {
            // The directory has no block for the longer name.
            Err(error) if error.kind() != io::ErrorKind::NotFound => fs::remove_file(path),
            result => result.map(|()| _ = self.paths.send(target)),
        }
    }

    /// Leaves the remaining files to the directory's next user.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// Another program's file may have the same extension.
fn is_removed_file(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let former_name = name.split('.').take(2).collect::<Vec<_>>().join(".");
    path.extension().is_some_and(|it| it == EXTENSION)
        && FileId::parse_name(&former_name).is_some_and(|file| file.get_volume().is_some())
}

/// An unlink would free the whole file in one call, which stalls the file system's other users.
fn truncate_in_steps(path: &Path, is_stopped: &AtomicBool) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    // Another link keeps the file's content.
    if !metadata.is_file() || metadata.nlink() > 1 {
        return Ok(());
    }
    let handle = &File::options().write(true).open(path)?;
    let (mut chunk, mut length) = (ChunkSize::new(), metadata.len());
    while length > 0 && !is_stopped.load(Ordering::Relaxed) {
        let mut hole_bytes = 0;
        let extend_hole = |hole_bytes: u64| (2 * hole_bytes).max(chunk.0).min(length);
        while hole_bytes < length && is_hole(handle, &(length - extend_hole(hole_bytes)..length)) {
            hole_bytes = extend_hole(hole_bytes);
        }
        length = length.saturating_sub(hole_bytes + chunk.0);
        let duration = chunk.measure_call(|| handle.set_len(length))?;
        thread::sleep(duration * REMOVAL_PAUSE_MULTIPLE);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        os::unix::fs::FileExt,
        time::{Duration, Instant},
    };

    use mirrorvol_core::id::VolumeId;

    use super::*;

    #[test]
    fn truncation_frees_a_sparse_file_unless_it_has_another_link() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("image");
        for has_link in [false, true] {
            let handle = File::create(&path).unwrap();
            [0, 1 << 30, 1 << 40].iter().for_each(|&it| handle.write_all_at(&[1], it).unwrap());
            if has_link {
                fs::hard_link(&path, directory.path().join("link")).unwrap();
            }
            truncate_in_steps(&path, &AtomicBool::new(false)).unwrap();
            assert_eq!(handle.metadata().unwrap().len(), u64::from(has_link) * ((1 << 40) + 1));
        }
    }

    #[test]
    fn removal_frees_the_name_at_once_and_the_next_start_frees_the_blocks() {
        let directory = tempfile::tempdir().unwrap();
        let start_removals = || {
            RemovedFiles::start(PinnedDirectory::open(directory.path().into()).unwrap()).unwrap()
        };
        let count_files = || directory.path().read_dir().unwrap().count();
        let path = directory.path().join(FileId::Image(VolumeId(1)).to_string());
        let [link_path, foreign_path] =
            ["link", "notes.removed"].map(|it| directory.path().join(it));
        fs::write(&foreign_path, "foreign").unwrap();

        let stopped = start_removals();
        stopped.stop();
        for is_linked in [false, true] {
            fs::write(&path, "image").unwrap();
            if is_linked {
                fs::hard_link(&path, &link_path).unwrap();
            }
            stopped.remove_file(path.clone()).unwrap();
            assert!(!path.exists());
        }
        assert_eq!(count_files(), 4);

        let (_running, deadline) = (start_removals(), Instant::now() + Duration::from_secs(60));
        while count_files() > 2 {
            assert!(Instant::now() < deadline, "the removed files remain");
            thread::yield_now();
        }
        assert_eq!([link_path, foreign_path].map(|it| fs::read(it).unwrap().len()), [5, 7]);
    }
}
