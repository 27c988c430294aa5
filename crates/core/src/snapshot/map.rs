//! A page of a snapshot's map, which locates the saved content of blocks that have changed since.

use bytes::Bytes;

use super::SnapshotArea;
use crate::{bitmap::BlockSet, block::BLOCK_BYTES};

const ENTRY_BYTES: usize = size_of::<u32>();
/// One page describes 4 MiB of the volume.
pub const MAP_PAGE_ENTRIES: u64 = (BLOCK_BYTES / ENTRY_BYTES) as u64;
const ABSENT_ENTRY: u32 = 0;
const ZERO_ENTRY: u32 = 1;
/// Every pool starts at a higher address.
const LOST_ENTRY: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SavedBlock {
    Zero,
    /// The content could not be saved, or the page that located it was unreadable. Reads fail.
    Lost,
    /// The index of a block in the pool.
    Pooled(u64),
}

impl SavedBlock {
    pub(super) fn decode_entry(entry: u32) -> Option<Self> {
        match entry {
            ABSENT_ENTRY => None,
            ZERO_ENTRY => Some(Self::Zero),
            LOST_ENTRY => Some(Self::Lost),
            address => Some(Self::Pooled(address.into())),
        }
    }

    pub(super) fn encode_entry(self) -> u32 {
        match self {
            Self::Zero => ZERO_ENTRY,
            Self::Lost => LOST_ENTRY,
            Self::Pooled(address) => address.try_into().expect("an index has 32 bits"),
        }
    }
}

/// Its methods take the volume's block indexes, which must belong to this page.
/// The default has no entries, and only stands in for a page that was moved.
#[derive(Clone, Default, Hash)]
pub struct MapPage(Vec<u32>);

impl MapPage {
    /// Returns the page that replaces an unreadable one.
    pub fn new_lost() -> Self {
        Self(vec![LOST_ENTRY; MAP_PAGE_ENTRIES as usize])
    }

    pub fn from_block(data: &[u8]) -> Self {
        assert_eq!(data.len(), BLOCK_BYTES, "a map page is one block");
        Self(data.as_chunks().0.iter().map(|entry| u32::from_le_bytes(*entry)).collect())
    }

    pub fn to_block(&self) -> Bytes {
        Vec::from_iter(self.0.iter().map(|entry| entry.to_le_bytes())).into_flattened().into()
    }

    pub fn get_entry(&self, block: u64) -> Option<SavedBlock> {
        SavedBlock::decode_entry(self.0[(block % MAP_PAGE_ENTRIES) as usize])
    }

    pub fn set_entry(&mut self, block: u64, entry: Option<SavedBlock>) {
        self.0[(block % MAP_PAGE_ENTRIES) as usize] =
            entry.map_or(ABSENT_ENTRY, SavedBlock::encode_entry);
    }

    /// Turns the lost blocks of the next layer into those of this page's layer.
    pub fn update_lost_blocks(
        &self,
        page_index: u64,
        lost_blocks: &mut BlockSet,
        is_lost: impl Fn(u64) -> bool,
    ) {
        for (block, entry) in self.iterate_entries(page_index) {
            if entry == SavedBlock::Lost || matches!(entry, SavedBlock::Pooled(it) if is_lost(it)) {
                lost_blocks.insert_range(block..block + 1);
            } else {
                lost_blocks.remove_range(block..block + 1);
            }
        }
    }

    /// Yields the blocks that have an entry, if this is page `page_index` of its map.
    pub fn iterate_entries(&self, page_index: u64) -> impl Iterator<Item = (u64, SavedBlock)> {
        let pairs = (page_index * MAP_PAGE_ENTRIES..).zip(&self.0);
        pairs.filter_map(|(block, &entry)| Some((block, SavedBlock::decode_entry(entry)?)))
    }
}

/// The same page of consecutive layers, the oldest first. An unreadable page has only lost entries.
#[derive(Clone, Hash)]
pub struct LayerPages(pub Vec<MapPage>);

impl LayerPages {
    pub fn from_blocks(blocks: &[Option<Bytes>]) -> Self {
        let decode_page =
            |it: &Option<Bytes>| it.as_deref().map_or_else(MapPage::new_lost, MapPage::from_block);
        Self(blocks.iter().map(decode_page).collect())
    }

    /// Returns the entry that defines `block` of the first layer, and the index of its page.
    pub fn find_entry(&self, block: u64) -> Option<(usize, SavedBlock)> {
        self.0.iter().enumerate().find_map(|(index, page)| Some((index, page.get_entry(block)?)))
    }

    /// Returns the replica's block that holds `block` of the first layer, or `None` if that is zero.
    /// The error is the index of the page on which it is lost.
    pub fn locate_block(&self, area: &SnapshotArea, block: u64) -> Result<Option<u64>, usize> {
        match self.find_entry(block) {
            None => Ok(Some(block)),
            Some((_, SavedBlock::Zero)) => Ok(None),
            Some((_, SavedBlock::Pooled(it))) if area.get_pool().contains(&it) => Ok(Some(it)),
            Some((index, _)) => Err(index),
        }
    }
}
