//! One simulated file: what reads see, what is durable, and the changes in between.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use fastrand::Rng;
use mirrorvol_core::block::ZERO_BLOCK;
use rangemap::RangeSet;

use crate::buffer::PAGE_BYTES;

pub const PAGE: u64 = PAGE_BYTES as u64;
/// The unit that a power loss keeps or drops as a whole.
const SECTOR_BYTES: u64 = 512;

/// Sparse bytes. Clones share their pages.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FileContent {
    pub length: u64,
    /// Allocated pages, by index.
    pub pages: Arc<BTreeMap<u64, Bytes>>,
}

#[derive(Clone)]
pub enum Change {
    Write { offset: u64, data: Bytes },
    Zero(Range<u64>),
    SetLength(u64),
}

/// Splits `range` at the multiples of `unit`.
fn split_range(range: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    let indexes = range.start / unit..range.end.div_ceil(unit);
    indexes.map(move |index| range.start.max(index * unit)..range.end.min((index + 1) * unit))
}

impl FileContent {
    pub fn read_range(&self, range: Range<u64>) -> Bytes {
        let mut data = vec![0; (range.end - range.start) as usize];
        for (index, page) in self.pages.range(range.start / PAGE..range.end.div_ceil(PAGE)) {
            let (start, end) = (range.start.max(index * PAGE), range.end.min((index + 1) * PAGE));
            data[(start - range.start) as usize..(end - range.start) as usize]
                .copy_from_slice(&page[(start % PAGE) as usize..][..(end - start) as usize]);
        }
        data.into()
    }

    pub fn find_data(&self, offset: u64) -> u64 {
        let first_page = self.pages.range(offset / PAGE..).next();
        first_page.map_or(u64::MAX, |(index, _)| offset.max(index * PAGE))
    }

    pub fn find_non_zero_pages(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let pages = self.pages.range(range.start / PAGE..range.end / PAGE);
        pages.filter(|(_, page)| page[..] != ZERO_BLOCK).map(|(index, _)| index * PAGE)
    }

    pub fn is_allocated(&self, range: Range<u64>) -> bool {
        (range.start / PAGE..range.end.div_ceil(PAGE)).all(|index| self.pages.contains_key(&index))
    }

    pub fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Write { offset, data } => {
                let end = offset + data.len() as u64;
                for part in split_range(*offset..end, PAGE) {
                    let indexes = (part.start - offset) as usize..(part.end - offset) as usize;
                    self.write_within_page(part.start, data.slice(indexes));
                }
                self.length = self.length.max(end);
            }
            Change::Zero(range) => self.zero_range(range.clone()),
            Change::SetLength(length) => {
                self.zero_range(*length..self.length.next_multiple_of(PAGE).max(*length));
                self.length = *length;
            }
        }
    }

    fn write_within_page(&mut self, offset: u64, data: Bytes) {
        let page = Arc::make_mut(&mut self.pages).entry(offset / PAGE);
        let page = page.or_insert(Bytes::from_static(&ZERO_BLOCK));
        if data.len() == PAGE_BYTES {
            *page = data;
        } else {
            let mut bytes = Vec::from(std::mem::take(page));
            bytes[(offset % PAGE) as usize..][..data.len()].copy_from_slice(&data);
            *page = bytes.into();
        }
    }

    pub fn list_allocated_parts(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let pages = self.pages.range(range.start / PAGE..range.end.div_ceil(PAGE));
        pages
            .map(|(index, _)| range.start.max(index * PAGE)..range.end.min((index + 1) * PAGE))
            .collect()
    }

    fn zero_range(&mut self, range: Range<u64>) {
        for part in self.list_allocated_parts(range) {
            match (part.end - part.start) as usize {
                PAGE_BYTES => drop(Arc::make_mut(&mut self.pages).remove(&(part.start / PAGE))),
                length => {
                    self.write_within_page(part.start, Bytes::from_static(&ZERO_BLOCK[..length]))
                }
            }
        }
    }

    /// Applies all, none, or a random subset of the sectors of `change`.
    fn apply_torn_change(&mut self, change: &Change, random: &mut Rng) {
        match (change, random.u8(0..3)) {
            (_, 0) => {}
            (Change::Write { offset, data }, 1) => {
                for part in split_range(*offset..offset + data.len() as u64, SECTOR_BYTES) {
                    let data =
                        data.slice((part.start - offset) as usize..(part.end - offset) as usize);
                    if random.u8(0..4) > 0 {
                        self.apply_change(&Change::Write { offset: part.start, data });
                    }
                }
            }
            (Change::Zero(range), 1) => {
                for part in self.list_allocated_parts(range.clone()) {
                    if random.bool() {
                        self.zero_range(part);
                    }
                }
            }
            _ => self.apply_change(change),
        }
    }
}

#[derive(Clone, Default)]
pub struct SimulatedFile {
    pub visible: FileContent,
    durable: FileContent,
    /// The changes since the last sync, in order. The flag marks one that was synced by itself.
    unsynced: Vec<(Change, bool)>,
    /// The indexes of the pages that occupy space even without content.
    preallocated: RangeSet<u64>,
}

impl SimulatedFile {
    pub fn from_content(content: FileContent) -> Self {
        Self { visible: content.clone(), durable: content, ..Self::default() }
    }

    pub fn set_preallocated(&mut self, range: Range<u64>, is_allocated: bool) {
        let whole_pages = range.start.div_ceil(PAGE)..range.end / PAGE;
        if is_allocated {
            self.preallocated.insert(range.start / PAGE..range.end.div_ceil(PAGE));
        } else if !whole_pages.is_empty() {
            self.preallocated.remove(whole_pages);
        }
    }

    fn count_empty_bytes(&self, indexes: Range<u64>) -> u64 {
        (indexes.end - indexes.start - self.visible.pages.range(indexes).count() as u64) * PAGE
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        let empty_bytes = self.preallocated.iter().map(|it| self.count_empty_bytes(it.clone()));
        self.visible.pages.len() as u64 * PAGE + empty_bytes.sum::<u64>()
    }

    /// Returns the space that a write of `range` allocates.
    pub fn count_hole_bytes(&self, range: Range<u64>) -> u64 {
        let indexes = range.start / PAGE..range.end.div_ceil(PAGE);
        self.preallocated.gaps(&indexes).map(|gap| self.count_empty_bytes(gap)).sum()
    }

    pub fn apply_change(&mut self, change: Change, is_durable: bool) {
        self.visible.apply_change(&change);
        if is_durable && self.unsynced.is_empty() {
            self.durable.apply_change(&change);
        } else {
            self.unsynced.push((change, is_durable));
        }
    }

    pub fn sync_changes(&mut self) {
        for (change, _) in self.unsynced.drain(..) {
            self.durable.apply_change(&change);
        }
    }

    /// Keeps a random part of the unsynced changes, and makes no later sync retry the rest. A page
    /// cache goes on showing all of them, as Linux does after a failed sync.
    pub fn drop_unsynced_changes(&mut self, random: &mut Rng, is_cached: bool) {
        for (change, is_durable) in self.unsynced.drain(..) {
            if is_durable {
                self.durable.apply_change(&change);
            } else {
                self.durable.apply_torn_change(&change, random);
            }
        }
        if !is_cached {
            self.visible = self.durable.clone();
        }
    }

    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        let byte = self.visible.read_range(offset..offset + 1)[0] ^ (1 << bit);
        self.apply_change(Change::Write { offset, data: vec![byte].into() }, true);
    }
}
