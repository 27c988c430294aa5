//! Reads of a range of a file, and queries of its holes.

use std::{
    fs::File,
    io::{self},
    ops::Range,
};

use bytes::BytesMut;
use rustix::{fs::SeekFrom, io::Errno};

use crate::buffer::{PAGE_BYTES, allocate_aligned};

/// The unit in which zeros are written or verified where holes are not supported.
pub const ZERO_CHUNK_BYTES: u64 = 1 << 20;

pub fn read_range(handle: &File, is_buffered: bool, range: Range<u64>) -> io::Result<BytesMut> {
    let length = (range.end - range.start) as usize;
    let mut buffer = allocate_aligned(length);
    buffer.resize(length, 0);
    let mut filled_bytes = 0;
    while filled_bytes < buffer.len() {
        let (remainder, offset) = (&mut buffer[filled_bytes..], range.start + filled_bytes as u64);
        let count =
            rustix::io::retry_on_intr(|| rustix::io::pread(handle, &mut *remainder, offset))?;
        filled_bytes += count;
        // A direct read that ends within a page has reached the end of the file.
        if count == 0 || !is_buffered && count % PAGE_BYTES != 0 {
            break;
        }
    }
    Ok(buffer)
}

pub fn is_hole(handle: &File, range: &Range<u64>) -> bool {
    find_data(handle, range.start) >= range.end
}

/// Returns the first offset from `offset` on that may not be in a hole, or `u64::MAX`.
pub fn find_data(handle: &File, offset: u64) -> u64 {
    match rustix::fs::seek(handle, SeekFrom::Data(offset)) {
        Ok(data_offset) => data_offset,
        Err(Errno::NXIO) => u64::MAX,
        Err(_) => offset,
    }
}
