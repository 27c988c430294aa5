//! A real data directory.
//!
//! Whatever may block runs on worker threads, which start on demand and exit when idle. With
//! io_uring the submitting thread issues commits and reads itself, which saves two context
//! switches, and each worker issues the segments of a write concurrently.

mod allocation;
mod chunk_size;
mod deallocation;
mod directory;
mod file_ranges;
mod open_files;
mod pinned_directory;
mod removed_files;
mod reserve;
mod ring;
mod workers;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use mirrorvol_core::id::VolumeId;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use serde::{Deserialize, Serialize};

use self::{allocation::Allocation, directory::Directory, ring::Ring, workers::WorkerPool};
pub use self::{directory::DirectoryError, pinned_directory::PinnedDirectory};
use crate::buffer::PAGE_BYTES;
use crate::disk::{
    Completion, DEVICE_SEEK_COST_BYTES, Disk, DiskError, FileId, Operation, OperationId, Segment,
};

/// Larger reads of a table go to a worker, since they copy and allocate in the calling thread.
const MAX_INLINE_TABLE_READ_BYTES: u64 = 128 << 10;
/// On tmpfs io_uring passes each transfer to a kernel thread. Copying this much costs less.
const MAX_INLINE_COPY_BYTES: u64 = 64 << 10;

/// A read of the log that takes longer shows a busy device. Recovery then pauses for a multiple of
/// the excess, so that it does not delay the commits of other nodes on that device.
const IDLE_DEVICE_READ_TIME: Duration = Duration::from_micros(500);
const REPLAY_PAUSE_MULTIPLE: u32 = 7;
/// Bounds what those pauses add to a restart.
const MAX_TOTAL_PAUSE: Duration = Duration::from_secs(1);

thread_local! {
    /// Rings count against the user's locked memory limit. Reaching it is no disk failure.
    static WORKER_RING: RefCell<Option<Ring>> = RefCell::new(Ring::for_current_thread().ok());
}

/// After a clean shutdown, this file starts with the replica's content as a raw image.
pub fn get_image_path(data_directory: &Path, volume: VolumeId) -> PathBuf {
    data_directory.join(FileId::Image(volume).to_string())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Backend {
    /// io_uring where the kernel allows it, and the thread pool otherwise.
    #[default]
    Auto,
    IoUring,
    ThreadPool,
}

impl FromStr for Backend {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// What the worker threads share with the submitting thread.
struct Shared {
    directory: Arc<Directory>,
    /// False for the thread-pool backend, and on tmpfs, where io_uring would wake a kernel thread
    /// for each segment.
    has_worker_rings: bool,
}

/// Releases the directory's lock when the last handle has waited for its operations.
struct DirectoryLock(Arc<Directory>);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.0.release_lock();
    }
}

/// One thread's handle of a data directory.
pub struct FileDisk {
    lock: Arc<DirectoryLock>,
    shared: Arc<Shared>,
    ring: Option<Ring>,
    notifier: Arc<OwnedFd>,
    workers: WorkerPool,
    remaining_pause: Duration,
}

impl FileDisk {
    /// Creates the directory if it is missing, and locks it until the disk is dropped.
    pub fn open(path: &Path, backend: Backend) -> Result<Self, DirectoryError> {
        let lock = Arc::new(DirectoryLock(Directory::open(path)?.into()));
        let notifier =
            create_notifier().map_err(|error| DirectoryError::Open { path: path.into(), error })?;
        let ring = match backend {
            Backend::Auto => Ring::with_notifier(&notifier).ok(),
            Backend::IoUring => {
                Some(Ring::with_notifier(&notifier).map_err(DirectoryError::IoUring)?)
            }
            Backend::ThreadPool => None,
        };
        Self::build_handle(lock, notifier, ring)
            .map_err(|error| DirectoryError::Open { path: path.into(), error })
    }

    /// Returns a handle for another thread. Each handle has its own ring and notifier, and gets
    /// the completions of its own operations.
    pub fn create_handle(&self) -> io::Result<Self> {
        let notifier = create_notifier()?;
        // Past the user's locked memory limit, the handle uses the worker threads.
        let ring = self.ring.as_ref().and_then(|_| Ring::with_notifier(&notifier).ok());
        Self::build_handle(self.lock.clone(), notifier, ring)
    }

    fn build_handle(
        lock: Arc<DirectoryLock>,
        notifier: OwnedFd,
        ring: Option<Ring>,
    ) -> io::Result<Self> {
        let directory = lock.0.clone();
        let has_worker_rings = ring.is_some() && !directory.is_in_memory();
        let (shared, notifier) =
            (Arc::new(Shared { directory, has_worker_rings }), Arc::new(notifier));
        let worker_shared = shared.clone();
        let run_operation = move |operation| worker_shared.run_operation(operation);
        let workers = WorkerPool::start(Box::new(run_operation), notifier.clone())?;
        Ok(Self { lock, shared, ring, notifier, workers, remaining_pause: MAX_TOTAL_PAUSE })
    }

    /// Blocks until every submitted operation has its result in `completions`.
    pub fn finish_operations(&mut self, completions: &mut Vec<Completion>) {
        loop {
            self.take_completions(completions);
            self.submit_operations(std::iter::empty());
            if self.workers.is_idle() && self.ring.as_ref().is_none_or(Ring::is_idle) {
                return;
            }
            self.wait_for_completion();
        }
    }

    /// Returns the backend in use, which is never `Backend::Auto`.
    pub fn get_backend(&self) -> Backend {
        if self.ring.is_some() { Backend::IoUring } else { Backend::ThreadPool }
    }

    /// Returns the locked directory, through which its other files must be accessed.
    pub fn get_directory(&self) -> PinnedDirectory {
        self.shared.directory.pinned.clone()
    }

    /// Returns an eventfd that signals each completion to an edge-triggered epoll set.
    pub fn get_notifier(&self) -> Arc<OwnedFd> {
        self.notifier.clone()
    }

    fn submit_operation(&mut self, id: OperationId, operation: Operation) {
        let transfer = match &operation {
            Operation::Yield => return self.workers.run_inline(id, operation),
            Operation::Read { file, range } => Some((*file, range.end - range.start)),
            Operation::Write { file: FileId::Log, segments, .. } => {
                Some((FileId::Log, segments.iter().map(Segment::get_length).sum()))
            }
            _ => None,
        };
        let directory = &self.shared.directory;
        if let Some((file, length_bytes)) = transfer
            && (!file.is_buffered() || length_bytes <= MAX_INLINE_TABLE_READ_BYTES)
            && let Some(handle) = directory.files.get_open_file(file)
            && let Some(ring) = &mut self.ring
        {
            if directory.is_in_memory() && length_bytes <= MAX_INLINE_COPY_BYTES {
                return self.workers.run_inline(id, operation);
            }
            if handle.durable_write_lock.is_none() {
                return ring.push_operation(id, handle, operation);
            }
        }
        self.workers.push_operation(id, operation);
    }
}

fn create_notifier() -> io::Result<OwnedFd> {
    Ok(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)
}

impl Shared {
    fn run_operation(&self, operation: Operation) -> Result<Bytes, DiskError> {
        let volume_write = match &operation {
            Operation::Write { file, segments, .. }
                if file.get_volume().is_some() && !self.directory.is_in_memory() =>
            {
                Some((*file, segments, self.directory.files.open_file(*file, false)?))
            }
            _ => None,
        };
        let Some((file, segments, handle)) = volume_write else {
            return Ok(self.directory.run_operation(&operation)?);
        };
        let allocation = Allocation::allocate_holes(&handle, segments)?;
        if self.has_worker_rings && segments.len() > 1 && !file.is_buffered() {
            WORKER_RING.with_borrow_mut(|ring| match ring {
                Some(ring) => ring.run_operation(handle.clone(), operation),
                None => Ok(self.directory.run_operation(&operation)?),
            })?;
        } else {
            self.directory.run_operation(&operation)?;
        }
        allocation.release_reservations()?;
        Ok(Bytes::new())
    }
}

impl Disk for FileDisk {
    fn get_seek_cost_bytes(&self) -> u64 {
        if self.shared.directory.is_in_memory() {
            PAGE_BYTES as u64
        } else {
            DEVICE_SEEK_COST_BYTES
        }
    }

    fn list_files(&mut self) -> Result<BTreeMap<FileId, u64>, DiskError> {
        Ok(self.shared.directory.list_files()?)
    }

    fn execute_operation(&mut self, operation: Operation) -> Result<Bytes, DiskError> {
        let is_replay = matches!(operation, Operation::Read { file: FileId::Log, .. });
        let start_time = Instant::now();
        let result = self.shared.run_operation(operation);
        if is_replay && !self.shared.directory.is_in_memory() {
            let pause = (start_time.elapsed().saturating_sub(IDLE_DEVICE_READ_TIME)
                * REPLAY_PAUSE_MULTIPLE)
                .min(self.remaining_pause);
            self.remaining_pause -= pause;
            std::thread::sleep(pause);
        }
        result
    }

    fn submit_operations(&mut self, operations: impl Iterator<Item = (OperationId, Operation)>) {
        operations.for_each(|(id, operation)| self.submit_operation(id, operation));
        if let Some(ring) = &mut self.ring {
            ring.submit_entries(0);
        }
        self.workers.start_operations();
    }

    fn take_completions(&mut self, completions: &mut Vec<Completion>) {
        self.workers.take_completions(completions);
        if let Some(ring) = &mut self.ring {
            ring.take_completions(completions);
        }
    }

    fn wait_for_completion(&mut self) {
        // An interrupted wait is a spurious wake-up, which the caller handles.
        let _ = poll(&mut [PollFd::new(&self.notifier, PollFlags::IN)], None);
        let _ = rustix::io::read(&self.notifier, &mut [0; 8]);
    }
}

impl Drop for FileDisk {
    /// Waits for running operations, so that none changes a file after the lock is released.
    fn drop(&mut self) {
        self.workers.cancel_queued_operations();
        self.finish_operations(&mut Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/dev/null` takes writes, and refuses direct I/O.
    #[test]
    fn commit_without_direct_io_waits_for_the_running_one() {
        let directory = tempfile::tempdir().unwrap();
        let mut disk = FileDisk::open(directory.path(), Backend::Auto).unwrap();
        let log_path = directory.path().join(FileId::Log.to_string());
        std::os::unix::fs::symlink("/dev/null", log_path).unwrap();
        let handle = disk.shared.directory.files.open_file(FileId::Log, false).unwrap();
        let running_commit = handle.durable_write_lock.as_ref().unwrap().lock();
        let data = vec![1; 2 * MAX_INLINE_COPY_BYTES as usize];
        let segments = vec![Segment::from_buffer(0, data.into())];
        let commit = Operation::Write { file: FileId::Log, segments, is_durable: true };
        let operations = [commit, Operation::SyncDirectory].into_iter();
        disk.submit_operations((0..).map(OperationId).zip(operations));
        let mut completions = Vec::new();
        while completions.is_empty() {
            disk.wait_for_completion();
            disk.take_completions(&mut completions);
        }
        assert_eq!(Vec::from_iter(completions.iter().map(|it| it.id)), [OperationId(1)]);
        drop(running_commit);
        disk.finish_operations(&mut completions);
        assert!(completions.len() == 2 && completions.iter().all(|it| it.result.is_ok()));
    }
}
