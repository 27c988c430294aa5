//! The locked data directory, and each operation as blocking system calls.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, IoSlice},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, FileExt},
    },
    path::{Path, PathBuf},
};

use bytes::{BufMut, Bytes, BytesMut};
use mirrorvol_core::block::ZERO_BLOCK;
use rustix::{
    fs::{FallocateFlags, IFlags, SeekFrom, ioctl_getflags, ioctl_setflags},
    io::{Errno, ReadWriteFlags},
};

use super::{
    deallocation::{zero_prefix, zero_range},
    file_ranges::{ZERO_CHUNK_BYTES, find_data, read_range},
    open_files::OpenFiles,
    pinned_directory::PinnedDirectory,
    removed_files::RemovedFiles,
    reserve::ReserveFile,
};
use crate::{
    buffer::{PAGE_BYTES, copy_to_pages},
    disk::{DiskError, FileId, Operation, Segment},
};

/// The most buffers in one vectored system call.
pub const MAX_BUFFER_COUNT: usize = libc::UIO_MAXIOV as usize;

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("cannot open data directory {path:?}: {error}. Check the path and its permissions")]
    Open { path: PathBuf, error: io::Error },
    #[error("data directory {0:?} is locked by another process. Stop it, or use another directory")]
    Locked(PathBuf),
    #[error("io_uring is not available: {0}. Use the disk backend \"auto\" or \"thread-pool\"")]
    IoUring(io::Error),
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        match Errno::from_io_error(&error) {
            Some(Errno::NOSPC | Errno::DQUOT) => Self::NoSpace,
            Some(Errno::NOENT) => Self::NotFound,
            // The last three are a medium error, and a file system's bad checksum or structure.
            Some(Errno::IO | Errno::NODATA | Errno::BADMSG | Errno::UCLEAN) => Self::Device,
            _ => Self::Other(error.to_string()),
        }
    }
}

pub struct Directory {
    /// The lock is on the directory itself, so that a refused directory gains no file. `reserve` and
    /// `files` resolve their names through it, so no operation reaches a directory that is not locked.
    pub pinned: PinnedDirectory,
    is_in_memory: bool,
    reserve: ReserveFile,
    removed_files: RemovedFiles,
    pub files: OpenFiles,
}

impl Directory {
    pub fn open(path: &Path) -> Result<Self, DirectoryError> {
        let open_directory = || {
            let path = std::path::absolute(path)?;
            let created_count = path.ancestors().take_while(|path| !path.exists()).count();
            DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            for parent in path.ancestors().skip(1).take(created_count) {
                File::open(parent)?.sync_all()?;
            }
            let pinned = PinnedDirectory::open(path)?;
            let file_system_type = rustix::fs::fstatfs(&pinned.handle)?.f_type;
            if file_system_type == libc::BTRFS_SUPER_MAGIC {
                disable_copy_on_write(&pinned.handle)?;
            }
            let is_in_memory = file_system_type == libc::TMPFS_MAGIC;
            let reserve = ReserveFile::new(&pinned)?;
            Ok((pinned, is_in_memory, reserve))
        };
        let wrap_error = |error| DirectoryError::Open { path: path.into(), error };
        let (pinned, is_in_memory, reserve) = open_directory().map_err(wrap_error)?;
        pinned.handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DirectoryError::Locked(path.into()),
            TryLockError::Error(error) => wrap_error(error),
        })?;
        let files = OpenFiles::new(pinned.as_ref().into());
        let removed_files = RemovedFiles::start(pinned.clone()).map_err(wrap_error)?;
        let directory = Self { pinned, is_in_memory, reserve, removed_files, files };
        directory.wait_for_earlier_writes().map_err(wrap_error)?;
        Ok(directory)
    }

    /// A killed process exits, and unlocks the directory, without waiting for its io_uring writes.
    /// One could then overwrite newer data. Each keeps its file open, and so its shared lock.
    fn wait_for_earlier_writes(&self) -> io::Result<()> {
        let mut files = self.list_files()?.into_keys();
        files.try_for_each(|file| {
            File::options().write(true).open(self.files.get_path(file))?.lock()
        })
    }

    pub fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    pub fn release_lock(&self) {
        self.removed_files.stop();
        // Closing the handle releases it too, once the last worker has dropped its reference.
        let _ = self.pinned.handle.unlock();
    }

    pub fn list_files(&self) -> io::Result<BTreeMap<FileId, u64>> {
        let mut lengths = BTreeMap::new();
        for entry in fs::read_dir(&self.pinned)? {
            let entry = entry?;
            if let Some(file) = entry.file_name().to_str().and_then(FileId::parse_name) {
                lengths.insert(file, fs::metadata(entry.path())?.len());
            }
        }
        Ok(lengths)
    }

    pub fn run_operation(&self, operation: &Operation) -> io::Result<Bytes> {
        match *operation {
            Operation::Read { file, ref range } => {
                let handle = self.files.open_file(file, false)?;
                return read_range(&handle, file.is_buffered(), range.clone())
                    .map(BytesMut::freeze);
            }
            Operation::ReadUncached { file, ref range } => {
                let length = range.end - range.start;
                let pages = range.start..range.start + length.next_multiple_of(PAGE_BYTES as u64);
                let data = read_range(&self.files.open_uncached(file)?, false, pages)?;
                return Ok(data.freeze().slice(..length as usize));
            }
            Operation::FindData { file, offset } => {
                let data_offset = find_data(&*self.files.open_file(file, false)?, offset);
                return Ok(Bytes::copy_from_slice(&data_offset.to_le_bytes()));
            }
            Operation::FindNonZeroPages { file, ref ranges } => {
                return Ok(find_non_zero_pages(&*self.files.open_file(file, false)?, file, ranges));
            }
            Operation::Write { file, ref segments, is_durable } => {
                let handle = self.files.open_file(file, false)?;
                let flags =
                    if is_durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() };
                let _guard =
                    handle.durable_write_lock.as_ref().filter(|_| is_durable).map(|it| it.lock());
                segments.iter().try_for_each(|segment| write_segment(&handle, segment, flags))?;
                if file.is_buffered() && !is_durable {
                    write_back_range(
                        &handle,
                        segments[0].offset..segments[segments.len() - 1].get_end(),
                    )?;
                }
            }
            Operation::Zero { file, ref range, keep_allocated } => {
                zero_range(
                    &*self.files.open_file(file, false)?,
                    file,
                    range.clone(),
                    keep_allocated,
                )?;
            }
            Operation::ZeroPrefix { file, ref ranges, keep_allocated } => {
                let handle = self.files.open_file(file, false)?;
                let end = zero_prefix(&handle, file, ranges, keep_allocated)?;
                return Ok(Bytes::copy_from_slice(&end.to_le_bytes()));
            }
            Operation::Allocate { file, range: Range { start, end } } => {
                let (handle, flags) =
                    (self.files.open_file(file, false)?, FallocateFlags::KEEP_SIZE);
                rustix::io::retry_on_intr(|| {
                    rustix::fs::fallocate(&**handle, flags, start, end - start)
                })?;
            }
            Operation::FillHoles(file) => fill_holes(&*self.files.open_file(file, false)?)?,
            Operation::SetLength { file, length, discard } => {
                let handle = self.files.open_file(file, true)?;
                let _guard = handle.length_lock.lock();
                if discard {
                    handle.set_len(0)?;
                }
                handle.set_len(length)?;
            }
            Operation::Sync(file) => self.files.sync_file(file)?,
            Operation::Yield => {}
            Operation::Probe => {
                self.files.check_links()?;
                self.reserve.write_probe()?;
            }
            Operation::SyncDirectory => self.pinned.handle.sync_all()?,
            Operation::Remove(file) => self.files.remove_file(file, &self.removed_files)?,
            Operation::ResizeReserve { length, ref volumes } => {
                return Ok(self.reserve.resize_and_measure(length, volumes)?.to_bytes());
            }
            Operation::Orphan(file) => self.files.orphan_file(file)?,
        }
        Ok(Bytes::new())
    }
}

/// New files inherit the attribute. Otherwise every overwrite allocates, also in the log, and btrfs
/// keeps an extent until all of it has been overwritten.
fn disable_copy_on_write(directory: &File) -> io::Result<()> {
    // btrfs refuses the attribute together with compression.
    let flags = ioctl_getflags(directory)?.difference(IFlags::COMPRESSED);
    if !flags.contains(IFlags::NOCOW) {
        ioctl_setflags(directory, flags | IFlags::NOCOW)?;
    }
    Ok(())
}

fn fill_holes(handle: &File) -> io::Result<()> {
    let (length, page_bytes) = (handle.metadata()?.len(), PAGE_BYTES as u64);
    let zeros = copy_to_pages(&[&vec![0; ZERO_CHUNK_BYTES as usize]]);
    let mut offset = 0;
    // The search fails at the end of the file, and on a file system that does not support it.
    while let Ok(hole_offset) = rustix::fs::seek(handle, SeekFrom::Hole(offset)) {
        // The blocks of a file system can be smaller than a page, so a hole's pages may hold data.
        let start = hole_offset / page_bytes * page_bytes;
        let hole_end = find_data(handle, hole_offset).min(length).min(start + ZERO_CHUNK_BYTES);
        if hole_offset >= hole_end {
            break;
        }
        offset = (hole_end / page_bytes * page_bytes).max(start + page_bytes);
        let content = match start == hole_offset && offset <= hole_end {
            true => zeros.slice(..(offset - start) as usize),
            false => read_range(handle, false, start..offset)?.freeze(),
        };
        handle.write_all_at(&content, start)?;
    }
    if offset > 0 { handle.sync_data() } else { Ok(()) }
}

/// Reads only allocated pages. The reads double while the pages are allocated, since some file
/// systems have no holes.
fn find_non_zero_pages(handle: &File, file: FileId, ranges: &[Range<u64>]) -> Bytes {
    let find_data_page = |offset| find_data(handle, offset) / PAGE_BYTES as u64 * PAGE_BYTES as u64;
    let mut offsets = BytesMut::new();
    for range in ranges {
        let (mut start, mut step_bytes) = (find_data_page(range.start), PAGE_BYTES as u64);
        while start < range.end {
            let end = range.end.min(start + step_bytes);
            let data = read_range(handle, file.is_buffered(), start..end);
            for (index, offset) in (start..end).step_by(PAGE_BYTES).enumerate() {
                let page = data.as_ref().map(|data| &data[index * PAGE_BYTES..][..PAGE_BYTES]);
                if !page.is_ok_and(|page| page == ZERO_BLOCK) {
                    offsets.put_u64_le(offset);
                }
            }
            start = find_data_page(end);
            step_bytes = ZERO_CHUNK_BYTES.min(2 * step_bytes);
        }
    }
    offsets.freeze()
}

fn write_segment(handle: &File, segment: &Segment, flags: ReadWriteFlags) -> io::Result<()> {
    let mut slices: Vec<_> = segment.buffers.iter().map(|buffer| IoSlice::new(buffer)).collect();
    let (mut remaining, mut offset) = (&mut slices[..], segment.offset);
    while !remaining.is_empty() {
        let slices = &remaining[..remaining.len().min(MAX_BUFFER_COUNT)];
        let count =
            rustix::io::retry_on_intr(|| rustix::io::pwritev2(handle, slices, offset, flags))?;
        if count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut remaining, count);
        offset += count as u64;
    }
    Ok(())
}

/// Left to the kernel, the write-back would come in one burst at the checkpoint's sync, and delay
/// commits.
#[expect(unsafe_code)]
fn write_back_range(handle: &File, range: Range<u64>) -> io::Result<()> {
    let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointers, and `handle` keeps the descriptor open.
    if unsafe { libc::sync_file_range(handle.as_raw_fd(), offset, length, flags) } == 0 {
        return Ok(());
    }
    // This consumed the error that the next sync would report, so it must not look retryable.
    Err(io::Error::other(format!("write-back failed: {}", io::Error::last_os_error())))
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::id::VolumeId;

    use super::*;

    /// The rename has the effect of a mount: `path` then names another directory.
    #[test]
    fn operations_do_not_reach_a_directory_that_replaces_the_locked_one() {
        let (parent, file) = (tempfile::tempdir().unwrap(), FileId::Image(VolumeId(1)));
        let (path, locked_path) = (parent.path().join("data"), parent.path().join("locked"));
        let directory = Directory::open(&path).unwrap();
        fs::rename(&path, &locked_path).unwrap();
        fs::create_dir(&path).unwrap();
        fs::write(path.join(file.to_string()), "image").unwrap();
        for operation in [
            Operation::SetLength { file, length: 4096, discard: true },
            Operation::Orphan(file),
            Operation::Remove(file),
            Operation::ResizeReserve { length: Some(4096), volumes: Vec::new() },
        ] {
            directory.run_operation(&operation).unwrap();
            let content = fs::read(path.join(file.to_string())).unwrap();
            assert!(content == b"image", "{operation} changed the other directory's image");
            assert_eq!(fs::read_dir(&path).unwrap().count(), 1, "{operation}");
        }
        assert_eq!(directory.list_files().unwrap(), BTreeMap::new());
    }
}
