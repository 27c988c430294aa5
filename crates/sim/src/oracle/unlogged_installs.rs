//! What a crash may do to the installs of an unfinished resync, whose data may bypass the log.
//!
//! Such a block may have its earlier content again. It may be unreadable only if the install
//! replaced other data, so that the node had no valid copy of it.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{block::iterate_blocks, replica::ReplicaRecord, store::LogIndex};

use super::ReplicaSnapshot;
use crate::content::{BLOCK_SECTORS, BlockStamps, Layout, Stamp};

#[derive(Clone, Debug, Hash)]
struct Install {
    index: LogIndex,
    before: BlockStamps,
    after: BlockStamps,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct UnloggedInstalls {
    /// One node's installs by block, oldest first, since it last started or was durably intact.
    unfinished: BTreeMap<u64, Vec<Install>>,
    /// The blocks in which any install has replaced other data.
    overwritten_blocks: BTreeSet<u64>,
    /// The blocks that have held data under the checksum of zeros since the last recovery. Their
    /// earlier content is zeros.
    pub stray_blocks: BTreeSet<u64>,
}

impl UnloggedInstalls {
    pub fn record_change(
        &mut self,
        layout: &Layout,
        index: LogIndex,
        record: &ReplicaRecord,
        snapshots: [&ReplicaSnapshot; 2],
    ) {
        let ReplicaRecord::Install { extents, .. } = record else { return };
        for block in iterate_blocks(extents) {
            if let [Some(before), Some(after)] =
                snapshots.map(|snapshot| layout.get_block_stamps(&snapshot.image, block))
            {
                if before != after && before != [Stamp::ZERO; _] {
                    self.overwritten_blocks.insert(block);
                }
                let is_stray = self.stray_blocks.remove(&block) && before[0] == Stamp::UNREADABLE;
                let before = if is_stray { [Stamp::ZERO; _] } else { before };
                self.unfinished.entry(block).or_default().push(Install { index, before, after });
            }
        }
    }

    pub fn forget_installs(&mut self, last_index: LogIndex) {
        self.unfinished
            .values_mut()
            .for_each(|installs| installs.retain(|it| it.index > last_index));
    }

    pub fn has_overwritten(&self, block: u64) -> bool {
        self.overwritten_blocks.contains(&block)
    }

    /// Returns the blocks that an old copy of the disk, taken during their install, has torn.
    pub fn list_torn_blocks(&self, layout: &Layout, recovered: &ReplicaSnapshot) -> Vec<u64> {
        let is_torn = |&block: &u64| {
            recovered.replica.summary.resync_epoch.is_some()
                && layout.get_block_stamps(&recovered.image, block) == Some([Stamp::UNREADABLE; _])
        };
        self.overwritten_blocks.iter().copied().filter(is_torn).collect()
    }

    /// Returns `expected` without the installs that `recovered` lacks, and those that it has torn.
    pub fn undo_installs(
        &self,
        layout: &Layout,
        expected: &ReplicaSnapshot,
        recovered: &ReplicaSnapshot,
    ) -> (ReplicaSnapshot, Vec<u64>) {
        let (mut undone, mut torn_blocks) = (expected.clone(), Vec::new());
        let is_resyncing = expected.replica.summary.resync_epoch.is_some();
        for (&block, installs) in self.unfinished.iter().filter(|_| is_resyncing) {
            let [Some(mut stamps), Some(found)] =
                [expected, recovered].map(|it| layout.get_block_stamps(&it.image, block))
            else {
                continue;
            };
            for Install { before, after, .. } in installs.iter().rev() {
                if stamps == *after && stamps != found && before != after {
                    stamps = *before;
                    if found == [Stamp::UNREADABLE; _] && stamps != [Stamp::ZERO; _] {
                        torn_blocks.push(block);
                    }
                }
            }
            let indexes = layout.find_indexes(block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS);
            if stamps == found {
                undone.image[indexes].copy_from_slice(&stamps);
            }
        }
        (undone, torn_blocks)
    }
}
