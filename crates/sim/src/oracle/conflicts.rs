//! The check that only conflicting blocks get a mark, which no repair removes.

use mirrorvol_core::{
    block::{Extent, iterate_blocks},
    replica::{Content, ReplicaRecord},
};

use super::Oracle;
use crate::{
    content::{Image, Stamp},
    naming::NodeIndex,
    violation::{CheckResult, ensure},
};

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct OldCopy {
    stamp: Stamp,
    /// What the model of its replica had in that block.
    expected_stamp: Option<Stamp>,
}

impl Oracle {
    /// `node` has got a copy of `block` with the old `stamp` that passes its checksum.
    pub fn record_old_copy(&mut self, node: NodeIndex, block: u64, stamp: Stamp) {
        self.record_changed_block(node, block);
        let latest = self.nodes[node].replica.get_latest();
        let expected_stamps = latest.and_then(|it| self.layout.get_block_stamps(&it.image, block));
        let expected_stamp = expected_stamps.map(|stamps| stamps[0]);
        self.old_copies.insert((block, node), OldCopy { stamp, expected_stamp });
    }

    /// Treats the old copies that `node` has recovered like other corrupt blocks, which are part of
    /// no position's image. After a durable overwrite, the return of such a copy is a lost write.
    pub(super) fn mask_old_copies(&self, node: NodeIndex, image: &mut Image) {
        for (&(block, _), copy) in self.old_copies.iter().filter(|(key, _)| key.1 == node) {
            let states = self.nodes[node].replica.iterate_states().flatten();
            let may_remain = states
                .filter_map(|it| self.layout.get_block_stamps(&it.image, block))
                .any(|it| it[0] == Stamp::UNREADABLE || Some(it[0]) == copy.expected_stamp);
            if may_remain && self.layout.get_block_stamps(image, block) == Some([copy.stamp; _]) {
                self.layout.fill_extent(image, Extent::from_block(block), Stamp::UNREADABLE);
            }
        }
    }

    pub(super) fn check_conflict_marks(
        &mut self,
        node: NodeIndex,
        record: &ReplicaRecord,
    ) -> CheckResult {
        let marked_blocks: Vec<u64> = match record {
            ReplicaRecord::Write { write, .. } if write.content == Content::ConflictMark => {
                write.extent.to_range().collect()
            }
            ReplicaRecord::SetChecksums { extents, checksums } => {
                checksums.list_marked_blocks(iterate_blocks(extents)).collect()
            }
            _ => return Ok(()),
        };
        for block in marked_blocks {
            if self.may_mark_unset_block(node, block) {
                (0..self.nodes.len()).for_each(|node| self.record_corruption(node, block));
                continue;
            }
            ensure!(
                self.old_copies.keys().any(|key| key.0 == block),
                LastCopyRemoved,
                "node {node} marks block {block}, whose valid copies never disagreed"
            );
        }
        Ok(())
    }
}
