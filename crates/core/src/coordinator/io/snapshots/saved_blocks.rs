//! What the copier remembers about the newest snapshot, so that a write needs no read of its map.

use std::collections::BTreeMap;

use crate::{bitmap::BlockSet, block::Extent, snapshot::MapPage};

/// Bounds `blocks` to 8 MiB of memory.
const MAX_BLOCK_COUNT: u64 = 4 << 20;
/// They take 16 MiB of memory, and describe 16 GiB of the volume.
const MAX_PAGE_COUNT: usize = 4096;

#[derive(Clone, Default, Hash)]
pub struct SavedBlocks {
    /// These have an entry in one of the newest snapshot's layers.
    blocks: BlockSet,
    /// The size of `blocks`, which takes long to count.
    block_count: u64,
    /// By their block. Each has the content after all sequenced writes.
    pages: BTreeMap<u64, MapPage>,
}

impl SavedBlocks {
    pub fn contains_block(&self, block: u64) -> bool {
        self.blocks.contains(block)
    }

    /// `blocks` are ascending.
    pub fn insert_blocks(&mut self, blocks: impl IntoIterator<Item = u64>) {
        if self.block_count > MAX_BLOCK_COUNT {
            (self.blocks, self.block_count) = Default::default();
        }
        for extent in Extent::merge_blocks(blocks) {
            self.block_count += extent.block_count - self.blocks.count_in_range(extent.to_range());
            self.blocks.insert_range(extent.to_range());
        }
    }

    /// The caller returns the page with `insert_page`, once its own changes are sequenced.
    pub fn take_page(&mut self, map_block: u64) -> Option<MapPage> {
        self.pages.remove(&map_block)
    }

    pub fn insert_page(&mut self, map_block: u64, page: MapPage) {
        if self.pages.len() >= MAX_PAGE_COUNT {
            // A sequential writer has passed the preceding page, and for others any choice is as good.
            let preceding = self.pages.range(..map_block).next_back();
            let evicted = preceding.or(self.pages.last_key_value()).map(|(&block, _)| block);
            evicted.into_iter().for_each(|block| _ = self.pages.remove(&block));
        }
        self.pages.insert(map_block, page);
    }

    /// Forgets the pages that a sequenced write changes, such as that of a merge.
    pub fn note_write(&mut self, extent: Extent) {
        self.pages.extract_if(extent.to_range(), |_, _| true).for_each(drop);
    }
}
