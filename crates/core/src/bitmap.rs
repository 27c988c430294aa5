//! The write-intent bitmap.
//!
//! Invariant: the set bits cover every region that changed after sequence `base`.
//!
//! The base waits for the replica that left first. So each peer dirty set starts a set of its own,
//! which shows exactly the writes that its replica has missed.

mod changes;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use self::changes::{
    BitmapSummary, Changes, MAX_ADOPTED_BYTES, PeerDirtySet, list_departed_members,
};
use crate::{block::Extent, counter::Sequence, id::Name, index_set::IndexSet, lineage::Member};

/// A region is 1 MiB, so that its checksums fill one 4 KiB page of the checksum table.
pub const REGION_BLOCKS: u64 = 256;

pub type RegionSet = IndexSet;
pub type BlockSet = IndexSet;

/// A larger set of changed blocks is dropped. Every block of 250 GB fits.
const MAX_CHANGED_BLOCK_BYTES: usize = 8 << 20;

fn list_regions(extent: Extent) -> Range<u64> {
    extent.first_block / REGION_BLOCKS..extent.get_end().div_ceil(REGION_BLOCKS)
}

/// Replaces any earlier peer dirty set of the same disk, so there is at most one for each. No other is
/// dropped, since only its peer dirty set may prove that a disk holds the last copy of a block.
fn push_peer_dirty_set(peer_dirty_sets: &mut Vec<PeerDirtySet>, peer_dirty_set: PeerDirtySet) {
    peer_dirty_sets
        .retain(|it| (&it.node, it.disk_id) != (&peer_dirty_set.node, peer_dirty_set.disk_id));
    peer_dirty_sets.push(peer_dirty_set);
}

/// The exact blocks behind a set of regions, or `None` if they are unknown.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChangedBlocks(pub Option<BlockSet>);

impl Default for ChangedBlocks {
    fn default() -> Self {
        Self(Some(BlockSet::default()))
    }
}

/// Two sets, so that bits can be cleared without a sequence number per region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct IntentBitmap {
    pub base: Sequence,
    /// Covers the changes after `base`, up to and including `split`.
    pub older: RegionSet,
    pub split: Sequence,
    /// Covers the changes after `split`.
    pub newer: RegionSet,
    pub older_blocks: ChangedBlocks,
    pub newer_blocks: ChangedBlocks,
    /// Oldest first. Like `older`, each covers the changes up to and including `split`.
    pub peer_dirty_sets: Vec<PeerDirtySet>,
}

impl IntentBitmap {
    pub fn get_base(&self) -> Sequence {
        self.base
    }

    pub fn get_regions(&self) -> RegionSet {
        let mut regions = self.older.clone();
        regions.insert_all(&self.newer);
        regions
    }

    /// Returns the blocks that changed after `base`, if they are known.
    pub fn get_changed_blocks(&self) -> Option<BlockSet> {
        let mut blocks = self.newer_blocks.0.clone()?;
        blocks.insert_all(self.older_blocks.0.as_ref()?);
        Some(blocks)
    }

    fn get_newer_changes(&self) -> Changes {
        Changes {
            base: self.split,
            regions: self.newer.clone(),
            blocks: self.newer_blocks.0.clone(),
        }
    }

    fn get_older_changes(&self) -> Changes {
        Changes {
            base: self.base,
            regions: self.older.clone(),
            blocks: self.older_blocks.0.clone(),
        }
    }

    /// Returns the smallest set that covers the changes after `sequence`. If none does, the result
    /// has a later base.
    pub fn list_changes_since(&self, sequence: Sequence) -> Changes {
        let newer = self.get_newer_changes();
        if sequence >= self.split {
            return newer;
        }
        let peer_dirty_set =
            (self.peer_dirty_sets.iter().filter(|it| it.covers_sequence(sequence)))
                .max_by_key(|peer_dirty_set| peer_dirty_set.changes.base.min(sequence));
        let mut changes = peer_dirty_set
            .map_or_else(|| self.get_older_changes(), |it| it.list_changes_since(sequence));
        changes.insert_all(&newer);
        changes
    }

    /// Returns what the replica on `target` adopts at the end of its resync.
    pub fn build_summary(&self, target: &Name) -> BitmapSummary {
        let others = self
            .peer_dirty_sets
            .iter()
            .filter(|peer_dirty_set| peer_dirty_set.node.as_ref() != Some(target));
        let mut peer_dirty_sets: Vec<_> = others.cloned().collect();
        peer_dirty_sets.iter_mut().for_each(|it| it.changes.insert_all(&self.get_newer_changes()));
        let mut summary =
            BitmapSummary { base: self.base, regions: self.get_regions(), peer_dirty_sets };
        summary.limit_size();
        summary
    }

    /// Starts a set for `member` after write `sequence`. `last_writes` end with that write.
    pub fn add_peer_dirty_set(
        &mut self,
        member: Option<&Member>,
        last_writes: Vec<Extent>,
        sequence: Sequence,
    ) {
        let (mut older, newer) = (self.get_older_changes(), self.get_newer_changes());
        older.insert_all(&newer);
        self.peer_dirty_sets
            .iter_mut()
            .for_each(|peer_dirty_set| peer_dirty_set.changes.insert_all(&newer));
        (self.older, self.older_blocks) = (older.regions, ChangedBlocks(older.blocks));
        (self.newer, self.newer_blocks, self.split) =
            (RegionSet::default(), ChangedBlocks::default(), sequence);
        let peer_dirty_set = PeerDirtySet::new(member, last_writes, Changes::new(sequence));
        push_peer_dirty_set(&mut self.peer_dirty_sets, peer_dirty_set);
    }

    /// Returns the blocks of `extent` that may have changed after write `sequence`, or at any time.
    pub fn list_changes(&self, extent: Extent, sequence: Option<Sequence>) -> BlockSet {
        let mut blocks = BlockSet::default();
        if sequence < Some(self.base) {
            blocks.insert_range(extent.to_range());
        } else if let Some(exact_blocks) = self.get_changed_blocks() {
            blocks = exact_blocks;
        } else {
            for regions in self.get_regions().iterate_ranges(0..u64::MAX) {
                blocks.insert_range(regions.start * REGION_BLOCKS..regions.end * REGION_BLOCKS);
            }
        }
        blocks.remove_range(0..extent.first_block);
        blocks.remove_range(extent.get_end()..u64::MAX);
        blocks
    }

    /// Bounds the memory of the changed blocks. It takes too long to run for every write.
    pub fn limit_changed_blocks(&mut self) {
        self.newer_blocks.0.take_if(|blocks| !blocks.compress_to(MAX_CHANGED_BLOCK_BYTES));
    }

    pub fn mark_extent(&mut self, extent: Extent) {
        if let Some(blocks) = &mut self.newer_blocks.0 {
            blocks.insert_range(extent.to_range());
        }
        self.newer.insert_range(list_regions(extent));
    }

    /// Clears the older set if every replica holds all writes up to `limit`, and that covers it.
    /// `sequence` is this replica's position.
    pub fn advance_base(&mut self, limit: Sequence, sequence: Sequence) {
        if limit >= self.split {
            self.base = self.split;
            self.older = std::mem::take(&mut self.newer);
            self.older_blocks = std::mem::take(&mut self.newer_blocks);
            self.split = sequence;
            self.peer_dirty_sets.clear();
        }
    }

    /// Makes the bitmap valid for any third replica, after a resync that ended at `sequence`.
    pub fn adopt_source(
        &mut self,
        source_base: Sequence,
        source_regions: &RegionSet,
        source_peer_dirty_sets: &[PeerDirtySet],
        sequence: Sequence,
    ) {
        let mut older = self.get_regions();
        older.insert_all(source_regions);
        *self = Self {
            base: source_base,
            older,
            split: sequence,
            older_blocks: ChangedBlocks(None),
            peer_dirty_sets: source_peer_dirty_sets.to_vec(),
            ..Self::default()
        };
    }
}
