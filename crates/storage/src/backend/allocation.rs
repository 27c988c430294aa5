//! Allocation for scattered writes to sparse files.
//!
//! For a write to a hole, ext4 reserves 8 MiB and puts the block at its logical offset in them. So
//! scattered first writes dirty a block bitmap each, never merge on the device, and soon reserve
//! the whole file system. `fallocate` reserves nothing, and puts successive blocks side by side.
//!
//! Invariant: nothing here changes a file's length or content.

use std::{io, os::unix::fs::MetadataExt};

use parking_lot::MutexGuard;
use rustix::fs::{FallocateFlags, fallocate};

use super::{file_ranges::is_hole, open_files::OpenFile};
use crate::{buffer::PAGE_BYTES, disk::Segment};

/// Longer segments are likely to be continued, so the file system should keep them contiguous.
const MAX_SCATTERED_BYTES: u64 = 128 << 10;
/// The unit of `st_blocks`.
pub const SECTOR_BYTES: u64 = 512;

/// A write in progress.
pub struct Allocation<'a> {
    handle: &'a OpenFile,
    /// The allocated sectors before the write. `None` if the file has no holes.
    sector_count: Option<u64>,
    /// Set if the write extends the file.
    length_guard: Option<MutexGuard<'a, ()>>,
}

impl<'a> Allocation<'a> {
    /// Allocates the short `segments` that start in a hole.
    pub fn allocate_holes(handle: &'a OpenFile, segments: &[Segment]) -> io::Result<Self> {
        let metadata = handle.metadata()?;
        let is_extending = segments.iter().any(|segment| segment.get_end() > metadata.len());
        let length_guard = is_extending.then(|| handle.length_lock.lock());
        if metadata.blocks() * SECTOR_BYTES >= metadata.len() {
            return Ok(Self { handle, sector_count: None, length_guard });
        }
        let page_bytes = PAGE_BYTES as u64;
        let mut checked_end = 0;
        for segment in segments.iter().filter(|it| it.get_length() <= MAX_SCATTERED_BYTES) {
            let start = (segment.offset / page_bytes * page_bytes).max(checked_end);
            checked_end = segment.get_end().next_multiple_of(page_bytes);
            // `fallocate` locks out reads, so it is not used on allocated blocks.
            if start < checked_end && is_hole(handle, &(start..start + page_bytes)) {
                // It only chooses the layout. The write reports a full or failing disk.
                let _ = fallocate(&**handle, FallocateFlags::KEEP_SIZE, start, checked_end - start);
            }
        }
        Ok(Self { handle, sector_count: Some(handle.metadata()?.blocks()), length_guard })
    }

    /// If the write itself allocated, setting the unchanged length releases what ext4 reserved.
    pub fn release_reservations(self) -> io::Result<()> {
        let Self { handle, sector_count: Some(sector_count), length_guard } = self else {
            return Ok(());
        };
        if handle.metadata()?.blocks() > sector_count {
            // Without the lock, `set_len` would undo a growth that follows the query.
            let _guard = length_guard.unwrap_or_else(|| handle.length_lock.lock());
            handle.set_len(handle.metadata()?.len())?;
        }
        Ok(())
    }
}
