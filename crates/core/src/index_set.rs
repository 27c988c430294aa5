//! Compressed sets of block or region indexes.

use std::{
    hash::{Hash, Hasher},
    ops::Range,
};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::block::{BLOCK_BYTES, MAX_VOLUME_BYTES};

const _: () = assert!(MAX_VOLUME_BYTES / (BLOCK_BYTES as u64) < u32::MAX as u64);

/// Its encoding takes 2 bytes for a scattered index, and at most a bit for each possible one.
/// Indexes from `u32::MAX` on are in no volume, and are never in a set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct IndexSet(RoaringBitmap);

fn clamp_range(indexes: Range<u64>) -> Range<u32> {
    let [start, end] = [indexes.start, indexes.end].map(|it| it.try_into().unwrap_or(u32::MAX));
    start.min(end)..end
}

impl IndexSet {
    /// Bit `index % 8` of byte `index / 8` stands for `index`.
    pub fn from_bits(bytes: &[u8]) -> Self {
        Self(RoaringBitmap::from_lsb0_bytes(0, bytes))
    }

    pub fn insert_range(&mut self, indexes: Range<u64>) {
        // Most writes have one block, and a range takes three searches.
        match clamp_range(indexes) {
            indexes if indexes.len() == 1 => _ = self.0.insert(indexes.start),
            indexes => _ = self.0.insert_range(indexes),
        }
    }

    pub fn remove_range(&mut self, indexes: Range<u64>) {
        self.0.remove_range(clamp_range(indexes));
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.0 |= &other.0;
    }

    pub fn remove_all(&mut self, other: &Self) {
        self.0 -= &other.0;
    }

    /// Keeps only the indexes that `other` contains.
    pub fn retain_all(&mut self, other: &Self) {
        self.0 &= &other.0;
    }

    /// Removes and returns the lowest indexes, at most `max_count`.
    pub fn pop_first(&mut self, max_count: u64) -> Vec<u64> {
        let indexes: Vec<_> = self.iterate_from(0).take(max_count as usize).collect();
        self.remove_range(0..indexes.last().map_or(0, |last| last + 1));
        indexes
    }

    pub fn contains(&self, index: u64) -> bool {
        index.try_into().is_ok_and(|index| self.0.contains(index))
    }

    pub fn intersects(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0)
    }

    pub fn find_first(&self) -> Option<u64> {
        self.0.min().map(u64::from)
    }

    /// Returns the shortest range that covers the set.
    pub fn find_bounds(&self) -> Option<Range<u64>> {
        Some(self.find_first()?..u64::from(self.0.max()?) + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn count_in_range(&self, indexes: Range<u64>) -> u64 {
        self.0.range_cardinality(clamp_range(indexes))
    }

    /// Yields the indexes from `first_index` on, in ascending order.
    pub fn iterate_from(&self, first_index: u64) -> impl Iterator<Item = u64> + '_ {
        self.0.range(clamp_range(first_index..u64::MAX)).map(u64::from)
    }

    /// Yields the runs of consecutive indexes within `indexes`, in ascending order.
    pub fn iterate_ranges(&self, indexes: Range<u64>) -> impl Iterator<Item = Range<u64>> + '_ {
        let mut iterator = self.0.range(clamp_range(indexes));
        std::iter::from_fn(move || iterator.next_range())
            .map(|run| u64::from(*run.start())..u64::from(*run.end()) + 1)
    }

    /// Chooses the smallest representation if the set exceeds `max_bytes`. Returns whether it fits.
    pub fn compress_to(&mut self, max_bytes: usize) -> bool {
        self.get_encoded_bytes() <= max_bytes
            || self.0.optimize() && self.get_encoded_bytes() <= max_bytes
    }

    /// Returns an upper bound, which is also close to the memory in use.
    pub fn get_encoded_bytes(&self) -> usize {
        self.0.serialized_size()
    }
}

impl Hash for IndexSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_count().hash(state);
        self.iterate_ranges(0..u64::MAX).for_each(|run| run.hash(state));
    }
}

impl TryFrom<Bytes> for IndexSet {
    type Error = std::io::Error;

    fn try_from(bytes: Bytes) -> std::io::Result<Self> {
        RoaringBitmap::deserialize_from(&bytes[..]).map(Self)
    }
}

/// The encoding is the portable format of Roaring bitmaps. The disk format includes it.
impl From<IndexSet> for Bytes {
    fn from(mut set: IndexSet) -> Self {
        set.0.optimize();
        let mut bytes = Vec::with_capacity(set.get_encoded_bytes());
        set.0.serialize_into(&mut bytes).expect("a write to memory succeeds");
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_keeps_the_runs_and_rejects_truncation() {
        let runs = [3..4, 65_000..200_000, 4_000_000_000..4_000_000_002];
        let mut set = IndexSet::default();
        runs.iter().for_each(|run| set.insert_range(run.clone()));
        let encoded = Bytes::from(set.clone());
        assert!(encoded.len() < 100, "encoded_bytes={}", encoded.len());
        let decoded = IndexSet::try_from(encoded.clone()).unwrap();
        assert_eq!(decoded, set);
        assert_eq!(decoded.iterate_ranges(0..u64::MAX).collect::<Vec<_>>(), runs);
        assert_eq!(decoded.count_in_range(199_999..u64::MAX), 3);
        assert!(IndexSet::try_from(encoded.slice(..encoded.len() - 1)).is_err());
    }
}
