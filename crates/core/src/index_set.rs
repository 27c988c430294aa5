//! Compressed sets of block or region indexes.
//!
//! One Roaring bitmap keeps its containers in an array, which an insertion shifts and a removal
//! scans, and a volume of 15 TiB has 61,440 of them. So a set has one bitmap for each chunk of
//! indexes, and an operation costs only the chunks that it overlaps. A copy shares its chunks until
//! they change.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::block::{BLOCK_BYTES, MAX_VOLUME_BYTES};

const _: () = assert!(MAX_VOLUME_BYTES / (BLOCK_BYTES as u64) < u32::MAX as u64);

/// The blocks of 4 GiB. A chunk has up to 16 containers, and 128 KiB.
const CHUNK_INDEXES: u32 = 1 << 20;

/// Its encoding takes 2 bytes for a scattered index, and at most a bit for each possible one.
/// Indexes from `u32::MAX` on are in no volume, and are never in a set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct IndexSet(
    /// The key is `index / CHUNK_INDEXES`. No chunk is empty.
    BTreeMap<u32, Arc<RoaringBitmap>>,
);

fn clamp_range(indexes: Range<u64>) -> Range<u32> {
    let [start, end] = [indexes.start, indexes.end].map(|it| it.try_into().unwrap_or(u32::MAX));
    start.min(end)..end
}

/// Returns the keys of the chunks that `indexes` overlaps.
fn get_chunk_keys(indexes: &Range<u32>) -> Range<u32> {
    if indexes.is_empty() {
        return 0..0;
    }
    indexes.start / CHUNK_INDEXES..indexes.end.div_ceil(CHUNK_INDEXES)
}

fn get_chunk_range(key: u32) -> Range<u32> {
    key * CHUNK_INDEXES..(key * CHUNK_INDEXES).saturating_add(CHUNK_INDEXES)
}

/// Returns the part of `indexes` in the chunk `key`, which it overlaps.
fn clamp_to_chunk(indexes: &Range<u32>, key: u32) -> Range<u32> {
    let chunk = get_chunk_range(key);
    indexes.start.max(chunk.start)..indexes.end.min(chunk.end)
}

impl IndexSet {
    /// Bit `index % 8` of byte `index / 8` stands for `index`.
    pub fn from_bits(bytes: &[u8]) -> Self {
        Self::from_bitmap(RoaringBitmap::from_lsb0_bytes(0, bytes))
    }

    fn from_bitmap(mut bitmap: RoaringBitmap) -> Self {
        bitmap.remove(u32::MAX);
        let Some((first, last)) = bitmap.min().zip(bitmap.max()) else { return Self::default() };
        if first / CHUNK_INDEXES == last / CHUNK_INDEXES {
            return Self([(first / CHUNK_INDEXES, Arc::new(bitmap))].into());
        }
        let (mut chunks, mut start) = (BTreeMap::new(), first);
        while let Some(index) = bitmap.range(start..).next() {
            let (key, mut chunk) = (index / CHUNK_INDEXES, RoaringBitmap::new());
            chunk.insert_range(get_chunk_range(key));
            chunk &= &bitmap;
            chunks.insert(key, Arc::new(chunk));
            start = get_chunk_range(key).end;
        }
        Self(chunks)
    }

    pub fn insert_range(&mut self, indexes: Range<u64>) {
        let indexes = clamp_range(indexes);
        for key in get_chunk_keys(&indexes) {
            let chunk = Arc::make_mut(self.0.entry(key).or_default());
            // Most writes have one block, and a range takes three searches.
            match clamp_to_chunk(&indexes, key) {
                indexes if indexes.len() == 1 => _ = chunk.insert(indexes.start),
                indexes => _ = chunk.insert_range(indexes),
            }
        }
    }

    pub fn remove_range(&mut self, indexes: Range<u64>) {
        let indexes = clamp_range(indexes);
        let remove_part = |&key: &u32, chunk: &mut Arc<RoaringBitmap>| {
            let part = clamp_to_chunk(&indexes, key);
            part == get_chunk_range(key) || {
                Arc::make_mut(chunk).remove_range(part);
                chunk.is_empty()
            }
        };
        self.0.extract_if(get_chunk_keys(&indexes), remove_part).for_each(drop);
    }

    pub fn insert_all(&mut self, other: &Self) {
        for (&key, added) in &other.0 {
            let chunk = self.0.entry(key).or_insert_with(|| added.clone());
            if !Arc::ptr_eq(chunk, added) {
                *Arc::make_mut(chunk) |= &**added;
            }
        }
    }

    pub fn remove_all(&mut self, other: &Self) {
        self.0.retain(|key, chunk| match other.0.get(key) {
            None => true,
            Some(removed) if Arc::ptr_eq(chunk, removed) => false,
            Some(removed) => {
                *Arc::make_mut(chunk) -= &**removed;
                !chunk.is_empty()
            }
        });
    }

    /// Replaces the set with its symmetric difference from `other`.
    pub fn toggle_all(&mut self, other: &Self) {
        for (&key, toggled) in &other.0 {
            let chunk = match self.0.remove(&key) {
                None => toggled.clone(),
                Some(chunk) if Arc::ptr_eq(&chunk, toggled) => continue,
                Some(chunk) => Arc::new(&*chunk ^ &**toggled),
            };
            self.0.extend((!chunk.is_empty()).then_some((key, chunk)));
        }
    }

    /// Keeps only the indexes that `other` contains.
    pub fn retain_all(&mut self, other: &Self) {
        self.0.retain(|key, chunk| {
            other.0.get(key).is_some_and(|kept| {
                *Arc::make_mut(chunk) &= &**kept;
                !chunk.is_empty()
            })
        });
    }

    /// Removes and returns the lowest indexes, at most `max_count`.
    pub fn pop_first(&mut self, max_count: u64) -> Vec<u64> {
        let indexes: Vec<_> = self.iterate_from(0).take(max_count as usize).collect();
        self.remove_range(0..indexes.last().map_or(0, |last| last + 1));
        indexes
    }

    pub fn contains(&self, index: u64) -> bool {
        u32::try_from(index).is_ok_and(|index| {
            self.0.get(&(index / CHUNK_INDEXES)).is_some_and(|chunk| chunk.contains(index))
        })
    }

    pub fn intersects(&self, other: &Self) -> bool {
        let (smaller, larger) =
            if self.0.len() <= other.0.len() { (self, other) } else { (other, self) };
        let mut chunks = smaller.0.iter();
        chunks.any(|(key, chunk)| larger.0.get(key).is_some_and(|it| !it.is_disjoint(chunk)))
    }

    pub fn find_first(&self) -> Option<u64> {
        self.0.first_key_value()?.1.min().map(u64::from)
    }

    /// Returns the shortest range that covers the set.
    pub fn find_bounds(&self) -> Option<Range<u64>> {
        Some(self.find_first()?..u64::from(self.0.last_key_value()?.1.max()?) + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_count(&self) -> u64 {
        self.0.values().map(|chunk| chunk.len()).sum()
    }

    pub fn count_in_range(&self, indexes: Range<u64>) -> u64 {
        self.iterate_chunks(indexes).map(|(chunk, part)| chunk.range_cardinality(part)).sum()
    }

    /// Yields the chunks that `indexes` overlaps, each with its part of them.
    fn iterate_chunks(
        &self,
        indexes: Range<u64>,
    ) -> impl Iterator<Item = (&RoaringBitmap, Range<u32>)> {
        let indexes = clamp_range(indexes);
        let chunks = self.0.range(get_chunk_keys(&indexes));
        chunks.map(move |(&key, chunk)| (&**chunk, clamp_to_chunk(&indexes, key)))
    }

    /// Yields the indexes from `first_index` on, in ascending order.
    pub fn iterate_from(&self, first_index: u64) -> impl Iterator<Item = u64> + '_ {
        let chunks = self.iterate_chunks(first_index..u64::MAX);
        chunks.flat_map(|(chunk, part)| chunk.range(part)).map(u64::from)
    }

    /// Yields the runs of consecutive indexes within `indexes`, in ascending order.
    pub fn iterate_ranges(&self, indexes: Range<u64>) -> impl Iterator<Item = Range<u64>> + '_ {
        let runs = self.iterate_chunks(indexes).flat_map(|(chunk, part)| {
            let mut iterator = chunk.range(part);
            std::iter::from_fn(move || iterator.next_range())
        });
        let mut runs =
            runs.map(|run| u64::from(*run.start())..u64::from(*run.end()) + 1).peekable();
        std::iter::from_fn(move || {
            let mut run = runs.next()?;
            while let Some(adjacent) = runs.next_if(|next| next.start == run.end) {
                run.end = adjacent.end;
            }
            Some(run)
        })
    }

    /// Chooses the smallest representation if the set exceeds `max_bytes`. Returns whether it fits.
    pub fn compress_to(&mut self, max_bytes: usize) -> bool {
        self.get_encoded_bytes() <= max_bytes || {
            self.0.values_mut().for_each(|chunk| _ = Arc::make_mut(chunk).optimize());
            self.get_encoded_bytes() <= max_bytes
        }
    }

    /// Returns an upper bound, which is also close to the memory in use.
    pub fn get_encoded_bytes(&self) -> usize {
        // A small Roaring bitmap omits the offsets of its containers, which the encoding may need.
        let sizes = self.0.values().map(|chunk| chunk.serialized_size() + 3 * size_of::<u32>());
        RoaringBitmap::new().serialized_size() + sizes.sum::<usize>()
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
        RoaringBitmap::deserialize_from(&bytes[..]).map(Self::from_bitmap)
    }
}

/// The encoding is the portable format of Roaring bitmaps. The disk format includes it.
impl From<IndexSet> for Bytes {
    fn from(set: IndexSet) -> Self {
        let mut bitmap = RoaringBitmap::new();
        set.0.values().for_each(|chunk| bitmap |= &**chunk);
        bitmap.optimize();
        let mut bytes = Vec::with_capacity(bitmap.serialized_size());
        bitmap.serialize_into(&mut bytes).expect("a write to memory succeeds");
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

    /// Returns a range near the boundary of a container or a chunk, or near the last index.
    fn generate_range(random: &mut fastrand::Rng) -> Range<u64> {
        let chunk_indexes = u64::from(CHUNK_INDEXES);
        let boundaries = [0, 1 << 16, chunk_indexes, 2 * chunk_indexes, 9 * chunk_indexes, 1 << 32];
        let start = (random.choice(boundaries).unwrap() + random.u64(0..40)).saturating_sub(20);
        start..start + random.choice([0, 1, 1, 1, 2, 25, 70_000, 2 * chunk_indexes]).unwrap()
    }

    fn list_runs(bitmap: &RoaringBitmap, indexes: Range<u64>) -> Vec<Range<u64>> {
        let mut iterator = bitmap.range(clamp_range(indexes));
        let runs = std::iter::from_fn(|| iterator.next_range());
        runs.map(|run| u64::from(*run.start())..u64::from(*run.end()) + 1).collect()
    }

    #[test]
    fn random_operations_match_those_of_a_single_bitmap() {
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut pairs: [(IndexSet, RoaringBitmap); 3] = Default::default();
            for _ in 0..60 {
                let (other_set, other_bitmap) = pairs[random.usize(..3)].clone();
                let (set, bitmap) = &mut pairs[random.usize(..3)];
                let range = generate_range(&mut random);
                match random.u8(..14) {
                    0..6 => {
                        _ = (
                            set.insert_range(range.clone()),
                            bitmap.insert_range(clamp_range(range)),
                        )
                    }
                    6..8 => {
                        _ = (
                            set.remove_range(range.clone()),
                            bitmap.remove_range(clamp_range(range)),
                        )
                    }
                    8 => _ = (set.insert_all(&other_set), *bitmap |= &other_bitmap),
                    9 => _ = (set.remove_all(&other_set), *bitmap -= &other_bitmap),
                    10 => _ = (set.retain_all(&other_set), *bitmap &= &other_bitmap),
                    11..13 => {
                        _ = (
                            set.toggle_all(&other_set),
                            *bitmap = (&*bitmap | &other_bitmap) - (&*bitmap & &other_bitmap),
                        )
                    }
                    _ => _ = set.compress_to(0),
                }
                let range = generate_range(&mut random);
                let clamped = clamp_range(range.clone());
                for range in [range.clone(), 0..u64::MAX] {
                    let runs = Vec::from_iter(set.iterate_ranges(range.clone()));
                    assert_eq!(runs, list_runs(bitmap, range), "seed={seed}");
                }
                let expected = bitmap.range(clamped.start..).take(50).map(u64::from);
                assert!(set.iterate_from(range.start).take(50).eq(expected), "seed={seed}");
                assert_eq!(set.contains(range.start), bitmap.contains(clamped.start));
                assert_eq!(set.count_in_range(range), bitmap.range_cardinality(clamped));
                assert_eq!((set.get_count(), set.is_empty()), (bitmap.len(), bitmap.is_empty()));
                let bounds = bitmap.min().zip(bitmap.max());
                assert_eq!(set.find_bounds(), bounds.map(|(a, b)| a.into()..u64::from(b) + 1));
                assert_eq!(set.intersects(&other_set), !bitmap.is_disjoint(&other_bitmap));
                let encoded = Bytes::from(set.clone());
                assert!(encoded.len() <= set.get_encoded_bytes(), "seed={seed}");
                let decoded = RoaringBitmap::deserialize_from(&encoded[..]).unwrap();
                assert_eq!(list_runs(&decoded, 0..u64::MAX), list_runs(bitmap, 0..u64::MAX));
                assert!(IndexSet::try_from(encoded).unwrap() == *set, "seed={seed}");
            }
        }
    }

    #[test]
    fn change_of_one_block_of_the_largest_volume_touches_one_small_chunk() {
        let mut original = IndexSet::default();
        original.insert_range(0..MAX_VOLUME_BYTES / BLOCK_BYTES as u64);
        let mut changed = original.clone();
        changed.remove_range(1 << 31..(1 << 31) + 1);
        let chunks = changed.0.values().zip(original.0.values());
        let copied = chunks.filter(|(new, old)| !Arc::ptr_eq(new, old));
        assert_eq!(copied.map(|(new, _)| new.statistics().n_containers).sum::<u32>(), 16);
        assert_eq!(changed.get_count() + 1, original.get_count());
    }
}
