//! The write-intent bitmap.
//!
//! Invariant: the set bits cover every region that changed after sequence `base`.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::Extent;

/// A region is 1 MiB, so that its checksums fill one 4 KiB page of the checksum table.
pub const REGION_BLOCKS: u64 = 256;

/// A set of region indexes, one bit each. It grows as regions are inserted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct RegionSet(Vec<u8>);

impl RegionSet {
    pub fn insert_range(&mut self, regions: Range<u64>) {
        let byte_count = regions.end.div_ceil(8) as usize;
        if self.0.len() < byte_count {
            self.0.resize(byte_count, 0);
        }
        for region in regions {
            self.0[(region / 8) as usize] |= 1 << (region % 8);
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other)| *byte |= other);
    }

    pub fn contains(&self, region: u64) -> bool {
        self.0.get((region / 8) as usize).is_some_and(|byte| byte >> (region % 8) & 1 == 1)
    }

    pub fn get_count(&self) -> u64 {
        self.0.iter().map(|byte| u64::from(byte.count_ones())).sum()
    }

    pub fn get_encoded_bytes(&self) -> usize {
        self.0.len()
    }
}

impl From<Bytes> for RegionSet {
    fn from(bytes: Bytes) -> Self {
        Self(bytes.into())
    }
}

impl From<RegionSet> for Bytes {
    fn from(set: RegionSet) -> Self {
        set.0.into()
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
