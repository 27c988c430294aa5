//! The content of a clone's parent, and what a zero block on one of its replicas stands for.
//!
//! The oracle does not decode the map. A stored zero where the parent has data is the parent's content,
//! unless a client has requested zeros there. Then it may be either, and only clients' reads tell.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{Extent, iterate_blocks},
    record::VolumeRecord,
};

use super::{Oracle, register::Register};
use crate::{
    content::{BLOCK_SECTORS, Image, Layout, SECTOR_BYTES, Stamp},
    naming::NodeIndex,
};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ParentModel {
    /// Empty unless the volume is a clone.
    image: Image,
    /// The image indexes that a client has tried to zero, or whose map a promotion has made arbitrary.
    zeroed_indexes: BTreeSet<usize>,
    /// A query of the parent has failed.
    pub has_failed: bool,
    /// A query of the parent has failed for each of these blocks.
    lost_blocks: BTreeSet<u64>,
}

impl ParentModel {
    /// Some tracked blocks of the parent are holes, and some have zero sectors.
    pub fn new(layout: &Layout, record: &VolumeRecord) -> Self {
        let Some(state) = &record.clone_state else { return Self::default() };
        let has_data = |sector: u64| {
            sector * SECTOR_BYTES < state.parent.size_bytes
                && sector / BLOCK_SECTORS % 5 != 2
                && sector % 24 != 3
        };
        let blocks = Vec::from_iter(iterate_blocks(&layout.list_extents(u64::MAX)));
        let sectors =
            blocks.into_iter().flat_map(|it| it * BLOCK_SECTORS..(it + 1) * BLOCK_SECTORS);
        let image = sectors.map(|it| if has_data(it) { Stamp::PARENT } else { Stamp::ZERO });
        Self { image: image.collect(), ..Self::default() }
    }

    pub fn record_zeroing(&mut self, indexes: Range<usize>) {
        self.zeroed_indexes.extend(indexes.take(self.image.len()));
    }

    /// Returns the content that the `stored` stamp stands for, and the other one that it may stand for.
    pub fn resolve_stamp(&self, index: usize, stored: Stamp) -> (Stamp, Option<Stamp>) {
        match stored == Stamp::ZERO && self.image.get(index) == Some(&Stamp::PARENT) {
            true => (Stamp::PARENT, self.zeroed_indexes.contains(&index).then_some(Stamp::ZERO)),
            false => (stored, None),
        }
    }

    /// Returns the register of a sector whose history starts with the `stored` stamp.
    pub fn create_register(&self, index: usize, stored: Stamp, now: u32) -> Register {
        let (first, second) = self.resolve_stamp(index, stored);
        let mut register = Register::new(first);
        if second.is_some() {
            register.reset_value(first, second.into_iter(), now);
        }
        register
    }
}

impl Oracle {
    /// Returns whether an acknowledged write has replaced what a member's `stored` stamp stands for. No
    /// block is unset once the record shows the clone as flat, since its parent may then be deleted.
    pub(super) fn is_stored_stamp_stale(&self, index: usize, stored: Stamp) -> bool {
        let (first, second) = match self.record.needs_parent() {
            true => self.parent.resolve_stamp(index, stored),
            false => (stored, None),
        };
        [first].into_iter().chain(second).all(|stamp| self.registers[index].is_stale(stamp))
    }

    /// Returns whether a request to a clone may need the lost `block`, which an ordinary volume would
    /// not: a block of the map, or one that a snapshot may need filled before it is overwritten.
    pub fn may_clone_need_block(&self, block: u64, blocks: Range<u64>) -> bool {
        self.record.clone_state.as_ref().is_some_and(|state| {
            let layout = state.parent.get_layout();
            blocks.start < layout.block_count
                && ((layout.header_block..layout.get_pages().end).contains(&block)
                    || (blocks.contains(&block) && self.may_need_fills()))
        })
    }

    /// Returns whether the volume is an unfinished clone that may have a snapshot now.
    pub fn may_need_fills(&self) -> bool {
        let list = &self.record.snapshots;
        self.record.needs_parent() && (!list.published.is_empty() || list.has_work())
    }

    /// Returns whether a client has tried to zero `block`, which the parent has lost, and of
    /// which `node` has no current data. Under a snapshot, the clone's own loss of the block
    /// counts too, until `node` has readable data again.
    pub(super) fn may_mark_unset_block(&self, node: NodeIndex, block: u64) -> bool {
        let mut indexes =
            self.layout.find_indexes(block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS);
        let has_data = self.find_intact_snapshot(node).is_some_and(|it| {
            let is_data = |stamp: &Stamp| ![Stamp::ZERO, Stamp::UNREADABLE].contains(stamp);
            it.replica.summary.is_intact() && it.image[indexes.clone()].iter().any(is_data)
        });
        let is_saved = self.record.clone_state.is_some() && self.snapshots.has_creations();
        let is_zeroed =
            indexes.is_empty() || indexes.any(|it| self.parent.zeroed_indexes.contains(&it));
        (self.parent.lost_blocks.contains(&block) && !has_data && is_zeroed)
            || (is_saved
                && self.may_be_lost(block)
                && (!has_data || self.may_be_corrupt(node, block)))
    }

    pub fn record_parent_failure(&mut self) {
        self.parent.has_failed = true;
    }

    pub fn record_lost_parent_block(&mut self, block: u64) {
        self.parent.lost_blocks.insert(block);
    }

    pub fn has_parent_lost_block(&self, block: u64) -> bool {
        self.parent.lost_blocks.contains(&block)
    }

    pub fn read_parent(&self, extent: Extent) -> Bytes {
        let read_block = |block| {
            let stamps = self.layout.get_block_stamps(&self.parent.image, block);
            crate::content::encode_block(block, stamps.unwrap_or_default())
        };
        extent.to_range().flat_map(read_block).collect()
    }

    pub fn find_parent_data(&self, blocks: Range<u64>) -> BlockSet {
        let mut found = BlockSet::default();
        for (index, _) in self.parent.image.iter().enumerate().filter(|it| *it.1 == Stamp::PARENT) {
            let block = self.layout.get_block(index);
            found.insert_range(block.max(blocks.start)..blocks.end.min(block + 1));
        }
        found
    }
}
