//! Zeroes ranges of a file in short system calls.

use std::{io, ops::Range, os::unix::fs::FileExt, time::Duration};

use rustix::{fs::FallocateFlags, io::Errno};

use super::{
    chunk_size::ChunkSize,
    file_ranges::{ZERO_CHUNK_BYTES, find_data, read_range},
    open_files::OpenFile,
};
use crate::{
    buffer::{PAGE_BYTES, copy_to_pages},
    disk::FileId,
};

/// `zero_prefix` makes no further call after this time.
const OPERATION_TIME: Duration = Duration::from_millis(2);
/// A call that allocates covers at most this many chunks of a hole.
const MAX_ALLOCATED_CHUNK_COUNT: u64 = 16;

/// Runs `Operation::ZeroPrefix`, and returns the offset that it has reached.
pub fn zero_prefix(
    handle: &OpenFile,
    file: FileId,
    ranges: &[Range<u64>],
    keep_allocated: bool,
) -> io::Result<u64> {
    let (mut chunk, mut total_time, mut offset) = (ChunkSize::new(), Duration::ZERO, 0);
    for range in ranges {
        offset = range.start;
        while offset < range.end {
            let mut data_offset = find_data(handle, offset) / PAGE_BYTES as u64 * PAGE_BYTES as u64;
            if keep_allocated {
                data_offset = data_offset.min(offset + MAX_ALLOCATED_CHUNK_COUNT * chunk.0);
            }
            let end = data_offset.saturating_add(chunk.0).min(range.end);
            total_time +=
                chunk.measure_call(|| zero_range(handle, file, offset..end, keep_allocated))?;
            offset = end;
            if total_time >= OPERATION_TIME {
                return Ok(offset);
            }
        }
    }
    Ok(offset)
}

pub fn zero_range(
    handle: &OpenFile,
    file: FileId,
    range: Range<u64>,
    keep_allocated: bool,
) -> io::Result<()> {
    let allocate = |flags| {
        let flags = flags | FallocateFlags::KEEP_SIZE;
        rustix::io::retry_on_intr(|| {
            rustix::fs::fallocate(&**handle, flags, range.start, range.end - range.start)
        })
    };
    let result = allocate(FallocateFlags::PUNCH_HOLE)
        .and_then(|()| if keep_allocated { allocate(FallocateFlags::empty()) } else { Ok(()) });
    match result {
        Err(Errno::OPNOTSUPP) => write_zeros(handle, file, range, keep_allocated),
        result => Ok(result?),
    }
}

/// Stands in for `fallocate`, which many FUSE file systems lack. Like that call it keeps the length,
/// and replaces unreadable sectors. Reading first keeps a sparse file sparse.
fn write_zeros(
    handle: &OpenFile,
    file: FileId,
    range: Range<u64>,
    keep_allocated: bool,
) -> io::Result<()> {
    let zeros = copy_to_pages(&[&vec![0; ZERO_CHUNK_BYTES as usize]]);
    let _guard = handle.length_lock.lock();
    let end = range.end.min(handle.metadata()?.len());
    for offset in (range.start..end).step_by(zeros.len()) {
        let chunk = offset..end.min(offset + ZERO_CHUNK_BYTES);
        let zeros = &zeros[..(chunk.end - offset) as usize];
        if keep_allocated
            || !read_range(handle, file.is_buffered(), chunk).is_ok_and(|data| data == zeros)
        {
            handle.write_all_at(zeros, offset)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use mirrorvol_core::id::VolumeId;

    use super::*;
    use crate::backend::open_files::OpenFiles;

    #[test]
    fn zeroing_without_fallocate_keeps_the_length_and_allocates_on_request() {
        const LENGTH: u64 = (3 << 20) + 16;
        let (directory, file) = (tempfile::tempdir().unwrap(), FileId::Table(VolumeId(1)));
        let handle = OpenFiles::new(directory.path().into()).open_file(file, true).unwrap();
        handle.write_all_at(&[1], LENGTH - 1).unwrap();
        for keep_allocated in [false, true] {
            write_zeros(&handle, file, 0..2 * LENGTH, keep_allocated).unwrap();
            let metadata = handle.metadata().unwrap();
            assert_eq!(
                (metadata.len(), metadata.blocks() * 512 >= LENGTH),
                (LENGTH, keep_allocated)
            );
            assert!(read_range(&handle, true, 0..LENGTH).unwrap().iter().all(|&byte| byte == 0));
        }
    }

    #[test]
    fn zeroing_stops_after_its_time_and_changes_nothing_beyond_its_result() {
        const LENGTH: u64 = 256 << 20;
        let (directory, file) = (tempfile::tempdir().unwrap(), FileId::Table(VolumeId(1)));
        let handle = OpenFiles::new(directory.path().into()).open_file(file, true).unwrap();
        for offset in (0..LENGTH).step_by(2 * PAGE_BYTES) {
            handle.write_all_at(&[1; PAGE_BYTES], offset).unwrap();
        }
        let end = zero_prefix(&handle, file, &[0..LENGTH / 4, LENGTH / 2..LENGTH], false).unwrap();
        assert!(end > 0 && end < LENGTH, "end={end}");
        for offset in (0..LENGTH).step_by(2 * PAGE_BYTES) {
            let is_zeroed = offset < end && !(LENGTH / 4..LENGTH / 2).contains(&offset);
            assert_eq!(read_range(&handle, true, offset..offset + 1).unwrap()[0] == 0, is_zeroed);
        }
    }
}
