//! Page-aligned memory for direct I/O.

use bytes::{Buf, Bytes, BytesMut};

/// The unit of direct I/O, in memory and in files.
pub const PAGE_BYTES: usize = 4096;

/// Empties `buffer`, and moves its start to the next page boundary.
fn align_start(buffer: &mut BytesMut) {
    let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    buffer.resize(padding_bytes, 0);
    buffer.advance(padding_bytes);
}

/// Returns an empty buffer that stays aligned while it holds at most `capacity_bytes`.
pub fn allocate_aligned(capacity_bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity_bytes + PAGE_BYTES);
    align_start(&mut buffer);
    buffer
}

/// Concatenates `parts` in aligned memory, and pads them with zeros to whole pages.
pub fn copy_to_pages(parts: &[&[u8]]) -> Bytes {
    let length = parts.iter().map(|part| part.len()).sum::<usize>().next_multiple_of(PAGE_BYTES);
    let mut buffer = allocate_aligned(length);
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    buffer.resize(length, 0);
    buffer.freeze()
}
