//! Frees a removed file's blocks in steps.

use std::{fs::File, io, os::unix::fs::MetadataExt};

use super::{chunk_size::ChunkSize, file_ranges::is_hole};

/// A removal pauses for this multiple of each call's duration.
const REMOVAL_PAUSE_MULTIPLE: u32 = 2;

/// Truncates a file without a name in steps, with pauses. Closing it would free it all at once.
pub fn free_removed_file(handle: &File) -> io::Result<()> {
    let metadata = handle.metadata()?;
    let (mut chunk, mut length) = (ChunkSize::new(), metadata.len());
    // A hard link keeps the file's content.
    while length > 0 && metadata.nlink() == 0 {
        let mut hole_bytes = 0;
        let extend_hole = |hole_bytes: u64| (2 * hole_bytes).max(chunk.0).min(length);
        while hole_bytes < length && is_hole(handle, &(length - extend_hole(hole_bytes)..length)) {
            hole_bytes = extend_hole(hole_bytes);
        }
        length = length.saturating_sub(hole_bytes + chunk.0);
        let duration = chunk.measure_call(|| handle.set_len(length))?;
        std::thread::sleep(duration * REMOVAL_PAUSE_MULTIPLE);
    }
    Ok(())
}
