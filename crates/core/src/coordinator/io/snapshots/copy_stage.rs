//! The stages of one copy or restoration, and the writes with which it ends.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    block_read::{BlockRead, Contents},
    copy_obstacles::{Claims, OldContents, ReadCondition},
    held_writes::HeldWrites,
    operations::{SnapshotIo, build_write},
};
use crate::{
    block::ZERO_BLOCK,
    coordinator::{interface::IoError, window::Serial},
    snapshot::{DirectoryEntry, LayerPages, MapPage, SavedBlock},
};

/// The blocks to save, by their index in the volume. The content of a lost one is `None`.
pub type OldBlocks = BTreeMap<u64, Option<Bytes>>;

/// A map page with new entries.
#[derive(Clone, Default, Hash)]
pub struct PageUpdate {
    pub map_block: u64,
    pub page: MapPage,
    /// The blocks of the new entries, and the pool blocks that those name.
    pub blocks: Vec<u64>,
    pub addresses: Vec<u64>,
}

#[derive(Clone, Hash)]
pub enum Stage {
    /// It reads the page of each layer, unless that is `cached_page`, and then the claimed blocks.
    Reading {
        read: BlockRead,
        cached_page: Option<MapPage>,
        condition: ReadCondition,
    },
    /// It reads `map_blocks`, which are the pages of a snapshot that has `contents`.
    /// `known_pages` has the present content of some of them.
    Restoring {
        read: BlockRead,
        map_blocks: Vec<u64>,
        known_pages: BTreeMap<u64, Bytes>,
        contents: BTreeMap<u64, Bytes>,
    },
    /// It reads `map_blocks`, which were lost, and replaces those that still are.
    Discarding {
        read: BlockRead,
        map_blocks: Vec<u64>,
    },
    Allocating {
        map_block: u64,
        page: MapPage,
        old_blocks: OldBlocks,
    },
    /// The pool blocks of all copies of one pass share the request `serial`, which is `None` until the
    /// end of that pass. It completes as soon as it is sequenced.
    Saving {
        serial: Option<Serial>,
        update: PageUpdate,
    },
    /// `serial` completes as soon as it is sequenced.
    Writing {
        serial: Serial,
        update: PageUpdate,
    },
    /// Like `Writing`, for whole lost pages or pool blocks. `map_blocks` are the pages among those.
    /// Afterwards `blocks` have an entry.
    Replacing {
        serial: Serial,
        map_blocks: Vec<u64>,
        blocks: Vec<u64>,
    },
    /// The map was not written, so nothing else would free the blocks that reached the pool.
    Reverting {
        serial: Serial,
        error: IoError,
    },
}

impl Stage {
    /// Returns the request that completes when it is sequenced.
    pub fn get_write_serial(&self) -> Option<Serial> {
        match *self {
            Self::Saving { serial, .. } => serial,
            Self::Writing { serial, .. } | Self::Replacing { serial, .. } => Some(serial),
            _ => None,
        }
    }
}

pub fn list_pooled_blocks(old_blocks: &OldBlocks) -> impl Iterator<Item = (u64, &Bytes)> {
    let readable = old_blocks.iter().filter_map(|(&block, data)| Some((block, data.as_ref()?)));
    readable.filter(|(_, data)| data[..] != ZERO_BLOCK)
}

impl PageUpdate {
    /// `addresses` has one item for each of `list_pooled_blocks`, or is empty if those become lost.
    pub fn new(
        io: &SnapshotIo,
        map_block: u64,
        mut page: MapPage,
        old_blocks: &OldBlocks,
        addresses: Vec<u64>,
    ) -> Self {
        for (&block, data) in old_blocks {
            let is_zero = data.as_deref() == Some(&ZERO_BLOCK);
            page.set_entry(block, Some(if is_zero { SavedBlock::Zero } else { SavedBlock::Lost }));
        }
        for ((block, _), &address) in list_pooled_blocks(old_blocks).zip(&addresses) {
            assert!(io.area.get_pool().contains(&address), "block {address} is outside the pool");
            page.set_entry(block, Some(SavedBlock::Pooled(address)));
        }
        Self { map_block, page, blocks: old_blocks.keys().copied().collect(), addresses }
    }

    pub fn has_lost_entries(&self) -> bool {
        self.blocks.iter().any(|&block| self.page.get_entry(block) == Some(SavedBlock::Lost))
    }
}

/// Rewrites the unreadable `map_blocks` that `known_pages` has, if any. `pages` has each one's content.
pub fn rewrite_lost_pages(
    io: &mut SnapshotIo,
    map_blocks: &[u64],
    pages: &Contents,
    known_pages: &BTreeMap<u64, Bytes>,
) -> Option<Stage> {
    let lost_blocks = map_blocks.iter().zip(pages).filter(|it| it.1.is_none()).map(|it| *it.0);
    let map_blocks = Vec::from_iter(lost_blocks.filter(|block| known_pages.contains_key(block)));
    (!map_blocks.is_empty()).then(|| Stage::Replacing {
        serial: io
            .start_writes(map_blocks.iter().map(|it| build_write(*it, known_pages[it].clone()))),
        map_blocks,
        blocks: Vec::new(),
    })
}

/// Rewrites the suspect pool blocks that `contents` covers or, if there are none, the lost entries of
/// one layer. The layers before it have no entry for those blocks, so it has the same content.
pub fn plan_restoration(
    io: &mut SnapshotIo,
    map_blocks: &[u64],
    mut pages: LayerPages,
    contents: &BTreeMap<u64, Bytes>,
) -> Stage {
    let (mut pool_writes, mut old_blocks, mut layer_index) = (Vec::new(), BTreeMap::new(), None);
    for (&block, data) in contents {
        match pages.find_entry(block) {
            Some((_, SavedBlock::Pooled(it))) if io.losses.has_suspect_block(it..it + 1) => {
                pool_writes.push(build_write(it, data.clone()))
            }
            Some((index, SavedBlock::Lost)) if *layer_index.get_or_insert(index) == index => {
                old_blocks.insert(block, Some(data.clone()));
            }
            _ => {}
        }
    }
    match layer_index.filter(|_| pool_writes.is_empty()) {
        Some(index) => Stage::Allocating {
            map_block: map_blocks[index],
            page: pages.0.swap_remove(index),
            old_blocks,
        },
        None => Stage::Replacing {
            serial: io.start_writes(pool_writes),
            map_blocks: Vec::new(),
            blocks: Vec::new(),
        },
    }
}

/// Selects the claimed blocks that change and have no entry. No write has changed those since the
/// snapshot, so `contents` has the snapshot's content for them.
pub fn plan_copy(
    io: &mut SnapshotIo,
    layers: &[DirectoryEntry],
    held: &mut HeldWrites,
    page_index: u64,
    claims: &Claims,
    OldContents { pages: layer_pages, blocks: contents, .. }: OldContents,
) -> Stage {
    let (mut pages, mut lost_pages) = (Vec::new(), Vec::new());
    for (map_block, page) in io.area.list_map_blocks(layers, page_index).zip(layer_pages) {
        match page {
            Some(page) => pages.push(page),
            None => lost_pages.push(map_block),
        }
    }
    let mut old_blocks = BTreeMap::new();
    let claimed = claims.iter().flat_map(|(serial, it)| it.clone().map(|it| (*serial, it)));
    for ((serial, block), content) in claimed.zip(contents) {
        let is_unsaved = pages.iter().all(|page| page.get_entry(block).is_none());
        let Some(write) = held.find_write(serial).filter(|_| is_unsaved) else { continue };
        match content {
            Some(data) if !write.changes_block(block, &data) => {}
            // The write cannot succeed, so the block remains recoverable for the snapshots.
            None if !write.covers_block(block, io.volume.get_record().volume.size_bytes) => {
                held.fail_write(io, serial, &IoError::Corrupt { block })
            }
            content => _ = old_blocks.insert(block, content),
        }
    }
    if lost_pages.is_empty() {
        let map_block = io.area.get_map_block(layers[0].slot, page_index);
        return Stage::Allocating { map_block, page: pages.swap_remove(0), old_blocks };
    }
    // Nothing shows whether the blocks are saved. A lost page that became readable again might
    // lack their entries, and the snapshots would then have the new content.
    lost_pages.retain(|_| !old_blocks.is_empty());
    let writes = lost_pages.iter().map(|&it| build_write(it, MapPage::new_lost().to_block()));
    let serial = io.start_writes(writes);
    Stage::Replacing { serial, map_blocks: lost_pages, blocks: old_blocks.into_keys().collect() }
}
