//! The addresses and the encoding of a clone's map.
//!
//! The header begins with the cursor, a little-endian integer of 8 bytes. The pages follow it. Bit
//! `b % 8` of their byte `b / 8` is the zero mark of block `b`.

use std::ops::Range;

use bytes::Bytes;

use crate::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, BLOCK_LENGTH},
};

/// The blocks whose marks one page holds.
pub const PAGE_BLOCKS: u64 = BLOCK_LENGTH * 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MapLayout {
    pub header_block: u64,
    /// The parent's size. No later block is unset.
    pub block_count: u64,
}

impl MapLayout {
    pub fn get_pages(&self) -> Range<u64> {
        self.get_page_block(0)..self.get_page_block(self.block_count.div_ceil(PAGE_BLOCKS))
    }

    pub fn get_page_block(&self, page_index: u64) -> u64 {
        self.header_block + 1 + page_index
    }

    /// Returns the part of `blocks` that can be unset while the header has `cursor`.
    pub fn clip_blocks(&self, blocks: Range<u64>, cursor: u64) -> Range<u64> {
        let start = blocks.start.max(cursor);
        start..blocks.end.min(self.block_count).max(start)
    }

    pub fn decode_cursor(&self, header: &[u8]) -> u64 {
        u64::from_le_bytes(*header.first_chunk().expect("a header is a block"))
            .min(self.block_count)
    }
}

pub fn encode_header(cursor: u64) -> Bytes {
    let mut data = cursor.to_le_bytes().to_vec();
    data.resize(BLOCK_BYTES, 0);
    data.into()
}

pub fn get_page_range(page_index: u64) -> Range<u64> {
    page_index * PAGE_BLOCKS..(page_index + 1) * PAGE_BLOCKS
}

/// Returns the marked blocks.
pub fn decode_page(page_index: u64, data: &[u8]) -> BlockSet {
    let (first_block, mut marks) = (get_page_range(page_index).start, BlockSet::default());
    for run in BlockSet::from_bits(data).iterate_ranges(0..PAGE_BLOCKS) {
        marks.insert_range(first_block + run.start..first_block + run.end);
    }
    marks
}

/// Encodes the union of `mark_sets`.
pub fn encode_page(page_index: u64, mark_sets: [&BlockSet; 2]) -> Bytes {
    let mut data = vec![0; BLOCK_BYTES];
    for marks in mark_sets {
        for run in marks.iterate_ranges(get_page_range(page_index)) {
            for first_block in (run.start - run.start % 8..run.end).step_by(8) {
                let bits = run.start.saturating_sub(first_block)..(run.end - first_block).min(8);
                data[(first_block % PAGE_BLOCKS / 8) as usize] |=
                    ((1u16 << bits.end) - (1 << bits.start)) as u8;
            }
        }
    }
    data.into()
}
