//! The checks on each block's copies: no automatic action removes one that may be the last.
//!
//! A copy is valid if its bytes are those of the head's newest position. That is judged from the
//! bytes alone, whatever the replica's own position, marks and checksums say.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    block::{BlockHasher, Checksum, Checksums, Extent, iterate_blocks},
    coordinator::RequestId,
    record::VolumeRecord,
    replica::{Content, ReplicaRecord},
};

use super::{Oracle, OwnerKnowledge, ReplicaSnapshot, register::Instant};
use crate::{
    content::{
        BLOCK_SECTORS, BlockStamps, Image, Stamp, UnreadableBlock, encode_block,
        list_unreadable_blocks,
    },
    naming::{NodeIndex, get_node_index, get_node_name},
    violation::{CheckResult, ensure},
};

/// Where one node's blocks differ from those of its `ReplicaSnapshot`.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct BlockDamage {
    /// A fault may have changed these bytes since the node stored them.
    changed_blocks: BTreeSet<u64>,
    unreadable_blocks: BTreeMap<u64, UnreadableBlock>,
    /// A resync stored these as unreadable, so the product knows that its sources had no valid copy.
    unsupplied_blocks: BTreeSet<u64>,
    /// `unsupplied_blocks` has ever had an entry.
    pub has_stored_unreadable_block: bool,
    /// Pairs of a surplus node and a block that was corrupt here before the scrub for that node.
    detectable_blocks: BTreeSet<(NodeIndex, u64)>,
    /// Such pairs of which the disk has yet to show whether the fault made the block corrupt.
    unverified_blocks: BTreeSet<(NodeIndex, u64)>,
}

impl Oracle {
    /// A fault has changed the bytes of `block` in the image file on `node`.
    pub fn record_changed_block(&mut self, node: NodeIndex, block: u64) {
        self.record_corruption(node, block);
        self.nodes[node].damage.changed_blocks.insert(block);
        self.nodes[node].replica.faulty_image_blocks.insert(block);
    }

    /// `unreadable_blocks` are all that `node` could not read after its recovery.
    pub fn record_unreadable_blocks(
        &mut self,
        node: NodeIndex,
        unreadable_blocks: BTreeMap<u64, UnreadableBlock>,
    ) {
        let damage = &mut self.nodes[node].damage;
        damage.changed_blocks.clear();
        damage.unsupplied_blocks.retain(|block| unreadable_blocks.contains_key(block));
        damage.detectable_blocks.retain(|(_, block)| unreadable_blocks.contains_key(block));
        damage.unreadable_blocks = unreadable_blocks;
    }

    /// Records the corrupt blocks that a scrub must find before a replica is deleted: those that
    /// exist when it leaves the head, and when a scrub is requested on its behalf.
    pub(super) fn record_detectable_blocks(&mut self, previous: &VolumeRecord) {
        let previous_members = previous.membership.head.iter().flat_map(|head| &head.members);
        let excluded_nodes = previous_members
            .map(|member| &member.node)
            .filter(|&node| self.iterate_members().all(|member| member.node != *node));
        let scrub = self.record.specification.surplus_scrub.iter();
        let scrub = scrub.filter(|scrub| scrub.request > previous.specification.scrub_request);
        let surplus_nodes = excluded_nodes.chain(scrub.flat_map(|scrub| &scrub.nodes));
        for surplus_node in Vec::from_iter(surplus_nodes.map(get_node_index)) {
            for damage in self.nodes.iter_mut().map(|node| &mut node.damage) {
                let create_pair = |&block: &u64| (surplus_node, block);
                damage.detectable_blocks.extend(damage.unreadable_blocks.keys().map(create_pair));
                damage.unverified_blocks.extend(damage.changed_blocks.iter().map(create_pair));
            }
        }
    }

    pub fn has_unverified_blocks(&self, node: NodeIndex) -> bool {
        !self.nodes[node].damage.unverified_blocks.is_empty()
    }

    /// `corrupt_blocks` are those that a recovery of a copy of the disk of `node` cannot read. A
    /// fault leaves a block readable if the log still holds it, or if its bytes are the same.
    pub fn record_verified_blocks(&mut self, node: NodeIndex, corrupt_blocks: &[u64]) {
        let damage = &mut self.nodes[node].damage;
        let pairs = std::mem::take(&mut damage.unverified_blocks).into_iter();
        damage.detectable_blocks.extend(pairs.filter(|(_, block)| corrupt_blocks.contains(block)));
    }

    /// Returns `None` if a forced promotion chose a replica on which `block` was unreadable.
    fn get_current_content(&self, block: u64) -> Option<BlockStamps> {
        let image = self.history.get_newest_image(self.record.get_head_id())?;
        self.layout.get_block_stamps(image, block).filter(|stamps| stamps[0] != Stamp::UNREADABLE)
    }

    pub(super) fn has_valid_copy(
        &self,
        node: NodeIndex,
        snapshot: &ReplicaSnapshot,
        block: u64,
    ) -> bool {
        let damage = &self.nodes[node].damage;
        let stored = match damage.unreadable_blocks.get(&block) {
            Some(unreadable) => Some(unreadable.stamps),
            None => self.layout.get_block_stamps(&snapshot.image, block),
        };
        let is_blank = snapshot.replica.summary.lineage.get_last().is_none()
            || block >= snapshot.replica.volume.get_block_count();
        self.get_current_content(block).is_some_and(|current| {
            stored == Some(current)
                && !damage.changed_blocks.contains(&block)
                && !(is_blank && current.iter().all(|&stamp| stamp == Stamp::ZERO))
        })
    }

    /// Returns whether `block` holds zeros on `node`, although its checksum is that of data.
    pub(super) fn is_unreadable_hole(&self, node: NodeIndex, block: u64) -> bool {
        let unreadable = self.nodes[node].damage.unreadable_blocks.get(&block);
        unreadable.is_some_and(|it| it.stamps.iter().all(|&stamp| stamp == Stamp::ZERO))
    }

    /// Returns whether `block` holds whole sectors of writes on `node`, but not those of its checksum.
    pub(super) fn has_outdated_bytes(&self, node: NodeIndex, block: u64) -> bool {
        let unreadable = self.nodes[node].damage.unreadable_blocks.get(&block);
        unreadable.is_some_and(|it| !it.stamps.contains(&Stamp::UNREADABLE))
    }

    /// Returns the bytes of `block` on `node`, if it has a conflict mark there.
    pub fn find_marked_stamp(&self, node: NodeIndex, block: u64) -> Option<Stamp> {
        let unreadable = self.nodes[node].damage.unreadable_blocks.get(&block)?;
        (unreadable.checksum == Checksum::CONFLICT).then_some(unreadable.stamps[0])
    }

    pub(super) fn is_readable(&self, node: NodeIndex, block: u64) -> bool {
        let BlockDamage { changed_blocks, unreadable_blocks, .. } = &self.nodes[node].damage;
        !changed_blocks.contains(&block) && !unreadable_blocks.contains_key(&block)
    }

    /// Checks the blocks that `record` replaces in `before`, the replica on `node`.
    pub(super) fn check_overwrite(
        &mut self,
        node: NodeIndex,
        before: &ReplicaSnapshot,
        record: &ReplicaRecord,
    ) -> CheckResult {
        let (extents, unreadable_blocks) = match record {
            ReplicaRecord::Write { write, .. } if write.content == Content::ConflictMark => {
                return Ok(());
            }
            ReplicaRecord::Write { write, .. } => (&[write.extent][..], BTreeMap::new()),
            ReplicaRecord::Install { extents, blocks } => {
                let key = before.replica.volume.checksum_key;
                (&extents[..], list_unreadable_blocks(key, extents, blocks))
            }
            _ => return Ok(()),
        };
        extents.iter().for_each(|extent| self.record_repair(node, extent.to_range()));
        for (&block, installed) in &unreadable_blocks {
            ensure!(
                !self.has_valid_copy(node, before, block)
                    || Some(installed.stamps) == self.get_current_content(block),
                LastCopyRemoved,
                "a resync replaces the valid block {block} of node {node} with an unreadable one"
            );
            self.record_corruption(node, block);
        }
        let damage = &mut self.nodes[node].damage;
        let is_kept = |block: &u64| !extents.iter().any(|extent| extent.to_range().contains(block));
        damage.changed_blocks.retain(is_kept);
        damage.unsupplied_blocks.retain(is_kept);
        damage.detectable_blocks.retain(|(_, block)| is_kept(block));
        damage.unreadable_blocks.retain(|block, _| is_kept(block));
        damage.has_stored_unreadable_block |= !unreadable_blocks.is_empty();
        damage.unsupplied_blocks.extend(unreadable_blocks.keys());
        damage.unreadable_blocks.extend(unreadable_blocks);
        Ok(())
    }

    /// Returns the image after a `SetChecksums` record: each block keeps its bytes, and is readable
    /// if they match its new checksum.
    pub(super) fn apply_checksums(
        &mut self,
        node: NodeIndex,
        before: &ReplicaSnapshot,
        extents: &[Extent],
        checksums: &Checksums,
    ) -> Image {
        let (hasher, mut image) =
            (BlockHasher::new(before.replica.volume.checksum_key), before.image.clone());
        for (block, checksum) in iterate_blocks(extents).zip(checksums.iter()) {
            let damage = &mut self.nodes[node].damage;
            let unreadable = damage.unreadable_blocks.remove(&block).map(|it| it.stamps);
            let stamps = unreadable
                .or(self.layout.get_block_stamps(&image, block))
                .unwrap_or([Stamp::ZERO; _]);
            let indexes =
                self.layout.find_indexes(block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS);
            if !damage.changed_blocks.contains(&block)
                && hasher.compute_checksum(block, &encode_block(block, stamps)) == checksum
            {
                damage.unsupplied_blocks.remove(&block);
                indexes.zip(stamps).for_each(|(index, stamp)| image[index] = stamp);
            } else {
                damage.has_stored_unreadable_block = true;
                damage.unsupplied_blocks.insert(block);
                damage.unreadable_blocks.insert(block, UnreadableBlock { stamps, checksum });
                image[indexes].fill(Stamp::UNREADABLE);
                self.record_corruption(node, block);
            }
        }
        image
    }

    /// Checks that request `id`, which began at `start`, found no valid copy of `block` because none
    /// of the members that followed its owner throughout had one.
    pub(super) fn check_unreadable_reply(
        &self,
        knowledge: &OwnerKnowledge,
        id: RequestId,
        start: Instant,
        block: u64,
    ) -> CheckResult {
        let (followers, last_earlier_request) = &knowledge.followers;
        if Stamp::from_request(id) <= *last_earlier_request {
            return Ok(());
        }
        for &node in followers {
            let is_faulty = self.nodes[node].faults.may_be_unreadable(block, start)
                || self.record.find_assignment(&get_node_name(node)).is_none()
                || self.find_intact_snapshot(node).is_none();
            ensure!(
                is_faulty,
                UnrecoveredBlock,
                "{id:?} fails on block {block}, which is valid on member {node}"
            );
        }
        Ok(())
    }

    /// Checks the controller's decision to delete the surplus replica on `node`. Only an unread
    /// fault from after the request of the scrub for `node` cannot prevent the deletion.
    pub fn check_deletion(&self, node: NodeIndex) -> CheckResult {
        let Some(snapshot) = self.find_intact_snapshot(node) else { return Ok(()) };
        let members = || self.iterate_members().map(|member| get_node_index(&member.node));
        for member in members() {
            let damage = &self.nodes[member].damage;
            let detectable_blocks =
                damage.detectable_blocks.iter().map(|(_, block)| block).filter(|&&block| {
                    members().all(|other| {
                        self.nodes[other].damage.detectable_blocks.contains(&(node, block))
                    })
                });
            for &block in damage.unsupplied_blocks.iter().chain(detectable_blocks) {
                ensure!(
                    members().any(|other| self.is_readable(other, block))
                        || !self.has_valid_copy(node, snapshot, block),
                    LastCopyRemoved,
                    "node {node} is deleted with a valid block {block}, which member {member} lacks"
                );
            }
        }
        self.check_discarded_writes(node, snapshot, "the deletion")
    }

    /// Checks that `node` executes the deletion of a replica of an existing volume.
    pub fn check_removal(&self, node: NodeIndex) -> CheckResult {
        let is_member = self.iterate_intact_members().any(|member| member == node);
        ensure!(!is_member, LastCopyRemoved, "node {node} deletes an intact member of the head");
        Ok(())
    }

    /// Lists the blocks that the record reports as lost and that some member cannot read, although
    /// another, on which a fault had affected them, has just recovered them as valid zeros.
    pub fn list_zeroed_blocks(&self) -> Vec<u64> {
        let members = || self.iterate_members().map(|member| get_node_index(&member.node));
        let holds_only = |node: NodeIndex, block, stamp| {
            let snapshot = self.nodes[node].replica.get_latest();
            snapshot.and_then(|it| self.layout.get_block_stamps(&it.image, block))
                == Some([stamp; _])
        };
        let is_zeroed = |&block: &u64| {
            members().any(|node| holds_only(node, block, Stamp::UNREADABLE))
                && members().any(|node| {
                    holds_only(node, block, Stamp::ZERO)
                        && self.nodes[node].faults.has_affected(block)
                })
        };
        iterate_blocks(&self.record.status.lost_blocks.extents).filter(is_zeroed).collect()
    }

    /// Checks an idle, scrubbed volume whose nodes have all just recovered: a block is lost only if
    /// no node has a valid copy, or no member has the checksum that would prove such a copy current.
    /// Returns the lost blocks, each with whether a valid copy exists.
    pub fn check_lost_blocks(&self) -> CheckResult<Vec<(u64, bool)>> {
        let volume = self.record.volume;
        let hasher = BlockHasher::new(volume.checksum_key);
        let mut lost_blocks = Vec::new();
        for block in iterate_blocks(&self.layout.list_extents(volume.get_block_count())) {
            let checksums = self.iterate_members().map(|member| {
                let damage = &self.nodes[get_node_index(&member.node)].damage;
                damage.unreadable_blocks.get(&block).map(|unreadable| unreadable.checksum)
            });
            let Some(checksums) = checksums.collect::<Option<Vec<Checksum>>>() else { continue };
            let holder = (0..self.nodes.len()).find(|&node| {
                self.find_intact_snapshot(node)
                    .is_some_and(|snapshot| self.has_valid_copy(node, snapshot, block))
            });
            if let Some((node, current)) = holder.zip(self.get_current_content(block)) {
                let checksum = hasher.compute_checksum(block, &encode_block(block, current));
                ensure!(
                    !checksums.contains(&checksum),
                    UnrecoveredBlock,
                    "block {block} stays unreadable, but node {node} has a valid copy"
                );
            }
            let is_reported = self
                .record
                .status
                .lost_blocks
                .extents
                .iter()
                .any(|extent| extent.to_range().contains(&block));
            ensure!(
                is_reported,
                UnrecoveredBlock,
                "the record does not report the lost block {block}"
            );
            lost_blocks.push((block, holder.is_some()));
        }
        Ok(lost_blocks)
    }
}
