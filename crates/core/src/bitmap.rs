//! The write-intent bitmap.
//!
//! Invariant: the set bits cover every region that changed after sequence `base`.

use serde::{Deserialize, Serialize};

use crate::{block::Extent, index_set::IndexSet};

/// A region is 1 MiB, so that its checksums fill one 4 KiB page of the checksum table.
pub const REGION_BLOCKS: u64 = 256;

pub type RegionSet = IndexSet;
pub type BlockSet = IndexSet;

/// Two sets, so that bits can be cleared without a sequence number per region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntentBitmap {
    pub base: u64,
    /// Covers the changes after `base`, up to and including `split`.
    pub older: RegionSet,
    pub split: u64,
    /// Covers the changes after `split`.
    pub newer: RegionSet,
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

    pub fn mark_extent(&mut self, extent: Extent) {
        let end_region = extent.get_end().div_ceil(REGION_BLOCKS);
        self.newer.insert_range(extent.first_block / REGION_BLOCKS..end_region);
    }

    /// Clears the older set if every replica holds all writes up to `limit`, and that covers it.
    /// `sequence` is this replica's position.
    pub fn advance_base(&mut self, limit: u64, sequence: u64) {
        if limit >= self.split {
            self.base = self.split;
            self.older = std::mem::take(&mut self.newer);
            self.split = sequence;
        }
    }

    /// Makes the bitmap valid for any third replica, after a resync that ended at `sequence`.
    pub fn adopt_source(&mut self, source_base: u64, source_regions: &RegionSet, sequence: u64) {
        let mut older = self.get_regions();
        older.insert_all(source_regions);
        *self = Self { base: source_base, older, split: sequence, newer: RegionSet::default() };
    }
}
