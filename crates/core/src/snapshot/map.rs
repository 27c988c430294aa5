//! A page of a snapshot's map, which locates the saved content of blocks that have changed since.

use bytes::Bytes;

use crate::block::BLOCK_BYTES;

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

/// Its methods take the volume's block indexes, which must belong to this page.
#[derive(Clone, Hash)]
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
        self.0.iter().flat_map(|entry| entry.to_le_bytes()).collect()
    }

    pub fn get_entry(&self, block: u64) -> Option<SavedBlock> {
        match self.0[(block % MAP_PAGE_ENTRIES) as usize] {
            ABSENT_ENTRY => None,
            ZERO_ENTRY => Some(SavedBlock::Zero),
            LOST_ENTRY => Some(SavedBlock::Lost),
            address => Some(SavedBlock::Pooled(address.into())),
        }
    }

    pub fn set_entry(&mut self, block: u64, entry: Option<SavedBlock>) {
        self.0[(block % MAP_PAGE_ENTRIES) as usize] = match entry {
            None => ABSENT_ENTRY,
            Some(SavedBlock::Zero) => ZERO_ENTRY,
            Some(SavedBlock::Lost) => LOST_ENTRY,
            Some(SavedBlock::Pooled(address)) => address.try_into().expect("an index has 32 bits"),
        };
    }

    /// Yields the blocks that have an entry, if this is page `page_index` of its map.
    pub fn iterate_entries(&self, page_index: u64) -> impl Iterator<Item = (u64, SavedBlock)> {
        let blocks = page_index * MAP_PAGE_ENTRIES..(page_index + 1) * MAP_PAGE_ENTRIES;
        blocks.filter_map(|block| Some((block, self.get_entry(block)?)))
    }
}
