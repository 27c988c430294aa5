//! Keeps the `PageIndex`es and the scan results of all snapshots that a process reads, within a
//! memory limit. No entry needs invalidation: see `map_index`.

use std::{collections::BTreeMap, sync::Arc};

use super::map_index::{LayerList, PageEntries, PageIndex, PageSummary, SUMMARY_PAGE_COUNT};
use crate::{
    bitmap::BlockSet,
    id::{SnapshotId, VolumeId},
};

/// Half of it holds the index of 10 million scattered changed blocks, or of 1 TiB without changes.
const DEFAULT_MAX_BYTES: usize = 256 << 20;
/// The key, the node of the tree and the allocations of one entry.
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// Names one entry. Readers that miss the same key can wait for one of them to load it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CacheKey(Part);

/// `u128` is a `LayerList::digest`, so the entries of a former directory are no longer found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Layers(VolumeId, SnapshotId),
    Summary(VolumeId, u128, u64),
    Earlier(VolumeId, u128, u64),
    Newest(VolumeId, u128, u64),
    Data(VolumeId, SnapshotId, u64),
}

#[derive(Clone)]
enum Value {
    Layers(Arc<LayerList>),
    Summary(Arc<PageSummary>),
    Entries(Arc<PageEntries>),
    Blocks(Arc<BlockSet>),
}

impl Value {
    fn count_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES
            + match self {
                Self::Layers(layers) => layers.count_bytes(),
                Self::Summary(summary) => summary.count_bytes(),
                Self::Entries(entries) => entries.count_bytes(),
                Self::Blocks(blocks) => blocks.get_encoded_bytes(),
            }
    }
}

/// One page of one snapshot's map.
#[derive(Clone, Copy)]
pub struct PageAddress {
    pub volume: VolumeId,
    pub snapshot: SnapshotId,
    pub page_index: u64,
}

impl PageAddress {
    fn get_layers_part(self) -> Part {
        Part::Layers(self.volume, self.snapshot)
    }

    /// Returns the parts of the summary, the earlier entries and the newest entries.
    fn get_page_parts(self, LayerList { digest, .. }: &LayerList) -> [Part; 3] {
        let Self { volume, page_index, .. } = self;
        [
            Part::Summary(volume, *digest, page_index / SUMMARY_PAGE_COUNT),
            Part::Earlier(volume, *digest, page_index),
            Part::Newest(volume, *digest, page_index),
        ]
    }

    /// Returns the first part that `index` lacks and that takes more than one page to load.
    pub fn find_missing_key(self, index: &PageIndex, uses_summaries: bool) -> Option<CacheKey> {
        let Some(layers) = &index.layers else { return Some(CacheKey(self.get_layers_part())) };
        let [summary, earlier, _] = self.get_page_parts(layers);
        let needs_summary = uses_summaries && index.summary.is_none();
        (layers.needs_summary() && index.earlier.is_none()).then_some(CacheKey(if needs_summary {
            summary
        } else {
            earlier
        }))
    }
}

/// An approximation of LRU: when `recent` reaches half of the limit, it replaces `previous`.
pub struct MapCache {
    max_bytes: usize,
    recent: BTreeMap<Part, Value>,
    recent_bytes: usize,
    previous: BTreeMap<Part, Value>,
}

impl Default for MapCache {
    fn default() -> Self {
        Self::new(DEFAULT_MAX_BYTES)
    }
}

impl MapCache {
    fn new(max_bytes: usize) -> Self {
        Self { max_bytes, recent: BTreeMap::new(), recent_bytes: 0, previous: BTreeMap::new() }
    }

    fn find_value(&mut self, part: Part) -> Option<Value> {
        if let Some(value) = self.recent.get(&part) {
            return Some(value.clone());
        }
        let value = self.previous.remove(&part)?;
        self.insert_value(part, value.clone());
        Some(value)
    }

    fn insert_value(&mut self, part: Part, value: Value) {
        if self.recent_bytes >= self.max_bytes / 2 {
            (self.previous, self.recent_bytes) = (std::mem::take(&mut self.recent), 0);
        }
        self.recent_bytes += value.count_bytes();
        self.recent_bytes -= self.recent.insert(part, value).map_or(0, |old| old.count_bytes());
    }

    fn find_entries(&mut self, part: Part) -> Option<Arc<PageEntries>> {
        let Value::Entries(entries) = self.find_value(part)? else { return None };
        Some(entries)
    }

    pub fn load_index(&mut self, address: PageAddress) -> PageIndex {
        let Some(Value::Layers(layers)) = self.find_value(address.get_layers_part()) else {
            return PageIndex::default();
        };
        let [summary, earlier, newest] = address.get_page_parts(&layers);
        let summary = match layers.needs_summary().then(|| self.find_value(summary)) {
            Some(Some(Value::Summary(summary))) => Some(summary),
            _ => None,
        };
        let earlier = (!layers.list_earlier().is_empty()).then(|| self.find_entries(earlier));
        let (earlier, newest) = (earlier.flatten(), self.find_entries(newest));
        PageIndex { layers: Some(layers), summary, earlier, newest }
    }

    /// Stores the parts of `index` that a read has added to `loaded`, or has replaced.
    pub fn store_index(&mut self, address: PageAddress, loaded: &PageIndex, index: &PageIndex) {
        fn select_new<T>(old: &Option<Arc<T>>, new: &Option<Arc<T>>) -> Option<Arc<T>> {
            new.clone().filter(|new| old.as_ref().is_none_or(|old| !Arc::ptr_eq(old, new)))
        }
        let Some(layers) = &index.layers else { return };
        let [summary, earlier, newest] = address.get_page_parts(layers);
        let changes = [
            (
                address.get_layers_part(),
                select_new(&loaded.layers, &index.layers).map(Value::Layers),
            ),
            (summary, select_new(&loaded.summary, &index.summary).map(Value::Summary)),
            (earlier, select_new(&loaded.earlier, &index.earlier).map(Value::Entries)),
            (newest, select_new(&loaded.newest, &index.newest).map(Value::Entries)),
        ];
        for (part, value) in changes {
            value.into_iter().for_each(|value| self.insert_value(part, value));
        }
    }

    /// Returns the key of the result of `SnapshotScan::for_data`, for a range that `index` identifies.
    pub fn get_data_key(volume: VolumeId, snapshot: SnapshotId, index: u64) -> CacheKey {
        CacheKey(Part::Data(volume, snapshot, index))
    }

    pub fn load_data_blocks(&mut self, CacheKey(part): CacheKey) -> Option<Arc<BlockSet>> {
        let Value::Blocks(blocks) = self.find_value(part)? else { return None };
        Some(blocks)
    }

    pub fn store_data_blocks(&mut self, CacheKey(part): CacheKey, blocks: Arc<BlockSet>) {
        self.insert_value(part, Value::Blocks(blocks));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unused_entries_are_evicted_at_the_limit_and_used_ones_stay() {
        let mut cache = MapCache::new(100 * ENTRY_OVERHEAD_BYTES);
        let get_key = |index| MapCache::get_data_key(VolumeId(1), SnapshotId(1), index);
        for index in 0..1000 {
            cache.store_data_blocks(get_key(index), Arc::default());
            assert!(cache.load_data_blocks(get_key(0)).is_some());
            assert!(cache.recent.len() + cache.previous.len() <= 100);
        }
        assert!(cache.load_data_blocks(get_key(1)).is_none());
    }
}
