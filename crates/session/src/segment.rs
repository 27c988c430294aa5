//! The division of long commands into segments, and the memory that each occupies.

use std::ops::Range;

use mirrorvol_core::block::{BLOCK_BYTES, BLOCK_LENGTH, MAX_MESSAGE_BLOCKS};

use crate::REQUEST_OVERHEAD_BYTES;

pub const SEGMENT_BYTES: u64 = MAX_MESSAGE_BLOCKS * BLOCK_LENGTH;

/// Divides a non-empty range into parts of at most `SEGMENT_BYTES`. A longer range is cut at
/// multiples of that, so no two parts share a block.
pub fn split_range(range: Range<u64>) -> impl ExactSizeIterator<Item = Range<u64>> {
    let Range { start, end } = range;
    let base = if end - start <= SEGMENT_BYTES { start } else { start - start % SEGMENT_BYTES };
    (0..(end - base).div_ceil(SEGMENT_BYTES) as usize).map(move |index| {
        let segment_start = base + index as u64 * SEGMENT_BYTES;
        segment_start.max(start)..(segment_start + SEGMENT_BYTES).min(end)
    })
}

/// Returns the memory that a request for `range` occupies until it is answered. A read and a write
/// have data, and a zero write has none.
pub fn compute_segment_charge(range: &Range<u64>, has_data: bool) -> usize {
    // The owner holds a whole block for each unaligned end of `range`.
    let unaligned_ends = [range.start, range.end].into_iter().filter(|it| it % BLOCK_LENGTH != 0);
    let data_bytes = if has_data { (range.end - range.start) as usize } else { 0 };
    // A sum could exceed the one segment that every window may hold.
    REQUEST_OVERHEAD_BYTES + data_bytes.max(unaligned_ends.count() * BLOCK_BYTES)
}
