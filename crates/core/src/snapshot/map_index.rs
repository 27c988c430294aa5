//! What readers remember about a snapshot's maps, so that a read does not visit every later layer.
//!
//! Invariant: nothing here is trusted to be current. It holds two kinds of knowledge:
//! - That a snapshot equals a later one in a block. Snapshots never change, so that stays true.
//! - The entries of a page with a given checksum. A read uses one only if its reply has that checksum
//!   at the same position as the data. So a write, a merge or a reused pool block causes a reload.
//!
//! A **segment** is a snapshot's layer with the deleted ones that follow it. Merges move entries
//! within a segment, so its pages always come from one reply.

use std::{ops::Range, sync::Arc};

use twox_hash::XxHash3_128;

use super::{DirectoryEntry, MAP_PAGE_ENTRIES, MapPage, SavedBlock, SnapshotArea, query::Sample};
use crate::block::{Checksum, MAX_CHECKSUM_BLOCKS};

/// The pages of each layer in one `PageSummary`. One request has their checksums for all layers.
pub const SUMMARY_PAGE_COUNT: u64 = MAX_CHECKSUM_BLOCKS / super::area::MAX_SLOT_COUNT as u64;

/// The layers of one snapshot, in one directory.
pub struct LayerList {
    entries: Vec<DirectoryEntry>,
    /// The start of the newest segment, whose first page changes with the volume's writes.
    newest_index: usize,
    /// Identifies the ids, slots and deletions of `entries`.
    pub(super) digest: u128,
    /// `None` if the directory was corrupt, and `entries` are from its copy.
    pub(super) directory_checksum: Option<Checksum>,
}

impl LayerList {
    /// `entries` start with a snapshot that is not deleted.
    pub(super) fn new(entries: &[DirectoryEntry], directory_checksum: Option<Checksum>) -> Self {
        let fields = entries.iter().flat_map(|it| [it.id.0, it.slot.into(), it.is_deleted.into()]);
        Self {
            entries: entries.to_vec(),
            newest_index: entries.iter().rposition(|entry| !entry.is_deleted).unwrap_or(0),
            digest: XxHash3_128::oneshot(&Vec::from_iter(fields.flat_map(u64::to_le_bytes))),
            directory_checksum,
        }
    }

    pub(super) fn list_earlier(&self) -> &[DirectoryEntry] {
        &self.entries[..self.newest_index]
    }

    pub(super) fn list_newest(&self) -> &[DirectoryEntry] {
        &self.entries[self.newest_index..]
    }

    /// A summary costs one request, which is more than it can save for a single page.
    pub(super) fn needs_summary(&self) -> bool {
        self.newest_index > 1
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of_val(&self.entries[..])
    }
}

/// For consecutive pages, the earlier layers whose segment has entries on that page.
pub struct PageSummary(Box<[(u8, u16)]>);

impl PageSummary {
    fn get_pages(area: &SnapshotArea, page_index: u64) -> Range<u64> {
        let start = page_index / SUMMARY_PAGE_COUNT * SUMMARY_PAGE_COUNT;
        start..(start + SUMMARY_PAGE_COUNT).min(area.get_map(0).count() as u64)
    }

    /// Yields the blocks whose checksums `from_sample` needs.
    pub(super) fn list_blocks(
        area: SnapshotArea,
        layers: &LayerList,
        page_index: u64,
    ) -> impl Iterator<Item = u64> {
        let pages = Self::get_pages(&area, page_index);
        let list_pages = move |slot| pages.clone().map(move |it| area.get_map_block(slot, it));
        layers.list_earlier().iter().map(|layer| layer.slot).flat_map(list_pages)
    }

    pub(super) fn from_sample(
        area: SnapshotArea,
        layers: &LayerList,
        page_index: u64,
        sample: &Sample,
    ) -> Self {
        let (pages, mut slots) = (Self::get_pages(&area, page_index), Vec::new());
        for segment in layers.list_earlier().chunk_by(|_, next| next.is_deleted) {
            let mut empty_counts = vec![0; pages.clone().count()];
            for layer in segment {
                let start = area.get_map_block(layer.slot, pages.start);
                for block in sample.list_zero_checksums(start..start + (pages.end - pages.start)) {
                    empty_counts[(block - start) as usize] += 1;
                }
            }
            for (offset, _) in (0..).zip(empty_counts).filter(|it| it.1 < segment.len()) {
                slots.extend(segment.iter().map(|layer| (offset, layer.slot)));
            }
        }
        // A stable sort keeps the layers of each page in their order.
        slots.sort_by_key(|&(offset, _)| offset);
        Self(slots.into())
    }

    /// Yields the slots whose page must be read, the oldest layer first.
    pub(super) fn list_slots(&self, page_index: u64) -> impl Iterator<Item = u16> {
        let offset = (page_index % SUMMARY_PAGE_COUNT) as u8;
        let start = self.0.partition_point(|it| it.0 < offset);
        self.0[start..].iter().take_while(move |it| it.0 == offset).map(|it| it.1)
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// The page on which an entry was found.
#[derive(Clone, Copy)]
pub(super) struct SourcePage {
    pub block: u64,
    /// `None` if it was unreadable.
    pub checksum: Option<Checksum>,
}

/// Consecutive blocks with equal entries, or with consecutive pool addresses, on one source page.
#[derive(Clone, Copy)]
struct Run {
    offsets: [u16; 2],
    source_index: u16,
    first_entry: u32,
}

impl Run {
    fn get_entry(&self, offset: u16) -> Option<SavedBlock> {
        Some(match SavedBlock::decode_entry(self.first_entry)? {
            SavedBlock::Pooled(it) => SavedBlock::Pooled(it + u64::from(offset - self.offsets[0])),
            entry => entry,
        })
    }
}

/// The first entry of each block in the same page of several layers.
pub struct PageEntries {
    sources: Box<[(u64, Checksum)]>,
    runs: Box<[Run]>,
}

impl PageEntries {
    /// `sample` has the data of `map_blocks`, which are the oldest first. An unreadable page has only
    /// lost entries.
    pub(super) fn from_sample(map_blocks: &[u64], sample: &Sample) -> Self {
        let mut first_entries = [None; MAP_PAGE_ENTRIES as usize];
        let get_source = |&it: &u64| (it, sample.get_checksum(it).unwrap_or(Checksum::LOST));
        let sources: Box<[_]> = map_blocks.iter().map(get_source).collect();
        for (index, &(map_block, checksum)) in sources.iter().enumerate().rev() {
            let page = match sample.get_block(map_block) {
                Ok(_) if checksum == Checksum::ZERO => continue,
                Ok(data) => MapPage::from_block(data),
                Err(_) => MapPage::new_lost(),
            };
            for (offset, entry) in page.iterate_entries(0) {
                first_entries[offset as usize] = Some((index as u16, entry));
            }
        }
        let mut runs: Vec<Run> = Vec::new();
        for (offset, found) in (0..).zip(first_entries) {
            let Some((source_index, entry)) = found else { continue };
            match runs.last_mut() {
                Some(run)
                    if (run.offsets[1], run.source_index) == (offset, source_index)
                        && run.get_entry(offset) == Some(entry) =>
                {
                    run.offsets[1] += 1
                }
                _ => runs.push(Run {
                    offsets: [offset, offset + 1],
                    source_index,
                    first_entry: entry.encode_entry(),
                }),
            }
        }
        Self { sources, runs: runs.into() }
    }

    fn get_source(&self, index: usize) -> SourcePage {
        let (block, checksum) = self.sources[index];
        SourcePage { block, checksum: Some(checksum).filter(|it| *it != Checksum::LOST) }
    }

    pub(super) fn list_sources(&self) -> impl Iterator<Item = SourcePage> {
        (0..self.sources.len()).map(|index| self.get_source(index))
    }

    pub(super) fn find_entry(&self, block: u64) -> Option<(SourcePage, SavedBlock)> {
        let offset = (block % MAP_PAGE_ENTRIES) as u16;
        let run = self.runs.get(self.runs.partition_point(|run| run.offsets[1] <= offset))?;
        let entry = (run.offsets[0] <= offset).then(|| run.get_entry(offset))??;
        Some((self.get_source(run.source_index.into()), entry))
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of_val(&*self.sources) + size_of_val(&*self.runs)
    }
}

/// What is known about one page of one snapshot. The other fields belong to `layers`.
#[derive(Clone, Default)]
pub struct PageIndex {
    pub(super) layers: Option<Arc<LayerList>>,
    pub(super) summary: Option<Arc<PageSummary>>,
    /// The layers before the newest segment. A block without an entry equals the newest snapshot's.
    pub(super) earlier: Option<Arc<PageEntries>>,
    pub(super) newest: Option<Arc<PageEntries>>,
}
