//! The write-intent bitmap.
//!
//! Invariant: the set bits cover every region that changed after sequence `base`.

use serde::{Deserialize, Serialize};

use crate::{block::Extent, index_set::IndexSet};

/// A region is 1 MiB, so that its checksums fill one 4 KiB page of the checksum table.
pub const REGION_BLOCKS: u64 = 256;

pub type RegionSet = IndexSet;
pub type BlockSet = IndexSet;

/// A larger set of changed blocks is dropped. Every block of 250 GB fits.
const MAX_CHANGED_BLOCK_BYTES: usize = 8 << 20;

/// The exact blocks behind a set of regions, or `None` if they are unknown. They only make a resync
/// faster, which compares digests in any case.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangedBlocks(pub Option<BlockSet>);

impl Default for ChangedBlocks {
    fn default() -> Self {
        Self(Some(BlockSet::default()))
    }
}

/// Two sets, so that bits can be cleared without a sequence number per region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntentBitmap {
    pub base: u64,
    /// Covers the changes after `base`, up to and including `split`.
    pub older: RegionSet,
    pub split: u64,
    /// Covers the changes after `split`.
    pub newer: RegionSet,
    pub older_blocks: ChangedBlocks,
    pub newer_blocks: ChangedBlocks,
}

impl IntentBitmap {
    pub fn get_base(&self) -> u64 {
        self.base
    }

    pub fn get_regions(&self) -> RegionSet {
        let mut regions = self.older.clone();
        regions.insert_all(&self.newer);
        regions
    }

    /// Returns the blocks that changed after `base`, if they are known.
    pub fn get_changed_blocks(&self) -> Option<BlockSet> {
        let mut blocks = self.newer_blocks.0.clone()?;
        blocks.insert_all(self.older_blocks.0.as_ref()?);
        Some(blocks)
    }

    /// Returns the blocks of `extent` that may have changed after write `sequence`, or at any time.
    pub fn list_changes(&self, extent: Extent, sequence: Option<u64>) -> BlockSet {
        let mut blocks = BlockSet::default();
        if sequence < Some(self.base) {
            blocks.insert_range(extent.to_range());
        } else if let Some(exact_blocks) = self.get_changed_blocks() {
            blocks = exact_blocks;
        } else {
            for regions in self.get_regions().iterate_ranges(0..u64::MAX) {
                blocks.insert_range(regions.start * REGION_BLOCKS..regions.end * REGION_BLOCKS);
            }
        }
        blocks.remove_range(0..extent.first_block);
        blocks.remove_range(extent.get_end()..u64::MAX);
        blocks
    }

    /// Bounds the memory of the changed blocks. It takes too long to run for every write.
    pub fn limit_changed_blocks(&mut self) {
        self.newer_blocks.0.take_if(|blocks| !blocks.compress_to(MAX_CHANGED_BLOCK_BYTES));
    }

    pub fn mark_extent(&mut self, extent: Extent) {
        if let Some(blocks) = &mut self.newer_blocks.0 {
            blocks.insert_range(extent.to_range());
        }
        let end_region = extent.get_end().div_ceil(REGION_BLOCKS);
        self.newer.insert_range(extent.first_block / REGION_BLOCKS..end_region);
    }

    /// Clears the older set if every replica holds all writes up to `limit`, and that covers it.
    /// `sequence` is this replica's position.
    pub fn advance_base(&mut self, limit: u64, sequence: u64) {
        if limit >= self.split {
            self.base = self.split;
            self.older = std::mem::take(&mut self.newer);
            self.older_blocks = std::mem::take(&mut self.newer_blocks);
            self.split = sequence;
        }
    }

    /// Makes the bitmap valid for any third replica, after a resync that ended at `sequence`.
    pub fn adopt_source(&mut self, source_base: u64, source_regions: &RegionSet, sequence: u64) {
        let mut older = self.get_regions();
        older.insert_all(source_regions);
        *self = Self {
            base: source_base,
            older,
            split: sequence,
            older_blocks: ChangedBlocks(None),
            ..Self::default()
        };
    }
}
