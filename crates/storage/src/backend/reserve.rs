//! The reserve file, which has no content, and the measurement of a real file system.

use std::{
    fs::{self, File},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
};

use mirrorvol_core::id::VolumeId;
use parking_lot::Mutex;
use rustix::{fs::AtFlags, io::Errno};

use super::{allocation::SECTOR_BYTES, pinned_directory::PinnedDirectory};
use crate::{buffer::PAGE_BYTES, disk::FileId, space::SpaceMeasurement};

const FILE_NAME: &str = "mirrorvol.reserve";

pub struct ReserveFile {
    directory: PinnedDirectory,
    file_system_id: u64,
    /// `None` until the first resize, so that a directory that recovery refuses gains no file.
    handle: Mutex<Option<File>>,
}

impl ReserveFile {
    pub fn new(directory: &PinnedDirectory) -> io::Result<Self> {
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id")?;
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let file_system_id = hasher.hash_one((boot_id, fs::metadata(directory)?.dev()));
        Ok(Self { directory: directory.clone(), file_system_id, handle: Mutex::default() })
    }

    /// Runs `Operation::ResizeReserve`.
    pub fn resize_and_measure(
        &self,
        length: Option<u64>,
        volumes: &[VolumeId],
    ) -> io::Result<SpaceMeasurement> {
        let reserve_bytes = self.resize_file(length)?;
        let used_bytes = volumes.iter().map(|&volume| self.measure_replica(volume));
        let used_bytes = used_bytes.collect::<io::Result<_>>()?;
        let statistics = rustix::fs::fstatvfs(&self.directory.handle)?;
        let block_count =
            statistics.f_blocks.saturating_sub(statistics.f_bfree) + statistics.f_bavail;
        Ok(SpaceMeasurement {
            file_system_id: self.file_system_id,
            size_bytes: block_count.saturating_mul(statistics.f_frsize),
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
            reserve_bytes,
            slot_bytes: [
                self.measure_file(FileId::Checkpoint(0))?,
                self.measure_file(FileId::Checkpoint(1))?,
            ],
            used_bytes,
        })
    }

    /// Overwrites the first page durably, if the file has one. The system calls of a measurement
    /// succeed from memory even after the file system has shut down.
    pub fn write_probe(&self) -> io::Result<()> {
        let Some(handle) = &*self.handle.lock() else { return Ok(()) };
        let page = &[0; PAGE_BYTES][..handle.metadata()?.len().min(PAGE_BYTES as u64) as usize];
        ignore_full_disk(handle.write_all_at(page, 0).and_then(|()| handle.sync_data())).map(drop)
    }

    /// Returns the allocated length, which is less than `length` if the file system is full.
    fn resize_file(&self, length: Option<u64>) -> io::Result<u64> {
        let mut handle = self.handle.lock();
        if handle.is_none() {
            let mut options = File::options();
            options.read(true).write(true).create(true).mode(0o600);
            *handle = ignore_full_disk(options.open(self.directory.as_ref().join(FILE_NAME)))?;
        }
        let Some(handle) = &*handle else { return Ok(0) };
        let metadata = handle.metadata()?;
        // A sparse copy of the data directory has the file's length without its space.
        let is_sparse = metadata.blocks() * SECTOR_BYTES < metadata.len();
        let old_length = if is_sparse { 0 } else { metadata.len() };
        let mut length = length.unwrap_or(metadata.len());
        if length > old_length
            && ignore_full_disk(allocate_durably(handle, old_length..length))?.is_none()
        {
            length = old_length;
        }
        if handle.metadata()?.len() != length {
            handle.set_len(length)?;
        }
        Ok(length)
    }

    fn measure_replica(&self, volume: VolumeId) -> io::Result<u64> {
        FileId::list_for_volume(volume).into_iter().map(|file| self.measure_file(file)).sum()
    }

    /// An idle node repeats this for all files, so it avoids the directory's path through `/proc`.
    fn measure_file(&self, file: FileId) -> io::Result<u64> {
        match rustix::fs::statat(&self.directory.handle, file.to_string(), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(0),
            result => Ok(result?.st_blocks as u64 * SECTOR_BYTES),
        }
    }
}

fn ignore_full_disk<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match result {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(None),
        result => result.map(Some),
    }
}

/// A commit is a direct overwrite, which syncs no metadata. It could survive a power loss that
/// undoes the allocation for its blocks.
fn allocate_durably(handle: &File, range: Range<u64>) -> io::Result<()> {
    allocate_range(handle, range).and_then(|()| handle.sync_data())
}

/// The C library's function also works on file systems without the `fallocate` system call.
#[expect(unsafe_code)]
fn allocate_range(handle: &File, range: Range<u64>) -> io::Result<()> {
    let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
    loop {
        // SAFETY: the call takes no pointers, and `handle` keeps the descriptor open.
        match unsafe { libc::posix_fallocate(handle.as_raw_fd(), offset, length) } {
            0 => return Ok(()),
            libc::EINTR => {}
            code => return Err(io::Error::from_raw_os_error(code)),
        }
    }
}
