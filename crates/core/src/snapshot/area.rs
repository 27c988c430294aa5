//! The addresses within a replica's snapshot area.
//!
//! The area has the directory, one header for each slot, one map for each slot, the pool of saved
//! blocks and a copy of the directory, in that order. It is sparse, and a pool block is free exactly
//! if it is zero.

use std::ops::Range;

use super::{DirectoryEntry, map::MAP_PAGE_ENTRIES};
use crate::{
    block::{BLOCK_BYTES, MAX_VOLUME_BYTES},
    format::{ActiveFormat, Feature},
};

const MAX_SNAPSHOT_COUNT: u16 = 256;
/// The spare slots hold deleted snapshots until their merges end. Format 6 has none.
pub(super) const MAX_SLOT_COUNT: u16 = MAX_SNAPSHOT_COUNT + 32;
const MAX_END_BLOCK: u64 = MAX_VOLUME_BYTES / BLOCK_BYTES as u64;

/// It never changes once a volume has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotArea {
    /// The volume can grow up to this block.
    pub first_block: u64,
    pub end_block: u64,
    /// The most snapshots, including deleted ones whose blocks are not yet reclaimed.
    pub slot_count: u16,
}

impl SnapshotArea {
    /// Leaves 4 TiB for the volume, and 10 TiB for saved blocks.
    pub const DEFAULT: Self =
        Self { first_block: 1 << 30, end_block: MAX_END_BLOCK, slot_count: MAX_SNAPSHOT_COUNT };

    /// Returns the area for a volume that has none.
    pub fn for_format(format: &ActiveFormat) -> Self {
        match format.is_enabled(Feature::SpareSnapshotSlots) {
            true => Self { slot_count: MAX_SLOT_COUNT, ..Self::DEFAULT },
            false => Self::DEFAULT,
        }
    }

    pub fn get_max_snapshot_count(&self) -> u16 {
        self.slot_count.min(MAX_SNAPSHOT_COUNT)
    }

    /// Checks an area that came from another process.
    pub fn is_well_formed(&self) -> bool {
        (1..self.end_block).contains(&self.first_block)
            && self.end_block <= MAX_END_BLOCK
            && (1..=MAX_SLOT_COUNT).contains(&self.slot_count)
            && !self.get_pool().is_empty()
    }

    pub fn get_max_volume_bytes(&self) -> u64 {
        self.first_block * BLOCK_BYTES as u64
    }

    pub fn get_directory_block(&self) -> u64 {
        self.first_block
    }

    /// Returns the directory and its copy. Format 2 left the copy zero.
    pub fn get_directory_blocks(&self) -> [u64; 2] {
        [self.get_directory_block(), self.end_block - 1]
    }

    pub fn get_header_block(&self, slot: u16) -> u64 {
        self.first_block + 1 + u64::from(slot)
    }

    pub fn get_map(&self, slot: u16) -> Range<u64> {
        let page_count = self.first_block.div_ceil(MAP_PAGE_ENTRIES);
        let start = self.get_header_block(self.slot_count) + u64::from(slot) * page_count;
        start..start + page_count
    }

    pub fn get_map_block(&self, slot: u16, page_index: u64) -> u64 {
        self.get_map(slot).start + page_index
    }

    pub(crate) fn list_map_blocks(
        self,
        layers: &[DirectoryEntry],
        page_index: u64,
    ) -> impl Iterator<Item = u64> {
        layers.iter().map(move |layer| self.get_map_block(layer.slot, page_index))
    }

    /// Returns the index of `block` within its map, if it belongs to one.
    pub fn find_page_index(&self, block: u64) -> Option<u64> {
        let Range { start, end } = self.get_map(0);
        (start..self.get_pool().start).contains(&block).then(|| (block - start) % (end - start))
    }

    pub fn get_pool(&self) -> Range<u64> {
        self.get_map(self.slot_count).start..self.end_block - 1
    }
}
