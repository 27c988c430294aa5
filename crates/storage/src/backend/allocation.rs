//! Allocation for scattered writes to sparse files.
//!
//! For a write to a hole, ext4 reserves 8 MiB and puts the block at its logical offset in them. So
//! scattered first writes dirty a block bitmap each, never merge on the device, and soon reserve
//! the whole file system. `fallocate` reserves nothing, and puts successive blocks side by side.

use std::{fs::File, io, os::unix::fs::MetadataExt};

use rustix::fs::{FallocateFlags, fallocate};

use super::directory::is_hole;
use crate::{buffer::PAGE_BYTES, disk::Segment};

/// Longer segments are likely to be continued, so the file system should keep them contiguous.
const MAX_SCATTERED_BYTES: u64 = 128 << 10;
/// The unit of `st_blocks`.
pub const SECTOR_BYTES: u64 = 512;

/// A write in progress to a file that has holes.
pub struct Allocation<'a> {
    handle: &'a File,
    sector_count: u64,
}

impl<'a> Allocation<'a> {
    /// Allocates the short `segments` that start in a hole. Returns `None` if the file has none.
    pub fn allocate_holes(handle: &'a File, segments: &[Segment]) -> io::Result<Option<Self>> {
        let metadata = handle.metadata()?;
        if metadata.blocks() * SECTOR_BYTES >= metadata.len() {
            return Ok(None);
        }
        let page_bytes = PAGE_BYTES as u64;
        let mut checked_end = 0;
        for segment in segments.iter().filter(|it| it.get_length() <= MAX_SCATTERED_BYTES) {
            let start = (segment.offset / page_bytes * page_bytes).max(checked_end);
            checked_end = segment.get_end().next_multiple_of(page_bytes);
            // `fallocate` locks out reads, so it is not used on allocated blocks.
            if start < checked_end && is_hole(handle, &(start..start + page_bytes)) {
                // It only chooses the layout. The write reports a full or failing disk.
                let _ = fallocate(handle, FallocateFlags::KEEP_SIZE, start, checked_end - start);
            }
        }
        Ok(Some(Self { handle, sector_count: handle.metadata()?.blocks() }))
    }

    /// If the write itself allocated, setting the unchanged length releases what ext4 reserved.
    pub fn release_reservations(self) -> io::Result<()> {
        let metadata = self.handle.metadata()?;
        if metadata.blocks() > self.sector_count {
            self.handle.set_len(metadata.len())?;
        }
        Ok(())
    }
}
