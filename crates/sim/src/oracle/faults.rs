//! The faults that were injected on each node, and the errors that each of them explains.
//!
//! A fault explains only errors of its own node and blocks, and only until they are repaired.

use std::{collections::BTreeSet, ops::Range};

use mirrorvol_core::{counter::Epoch, lineage::GenerationId, message::OwnerReply};

use super::{Oracle, register::Instant};
use crate::{
    naming::NodeIndex,
    violation::{CheckResult, ensure},
};

pub const ALL_BLOCKS: Range<u64> = 0..u64::MAX;

#[derive(Clone, Debug, Hash)]
struct BlockEvent {
    time: Instant,
    blocks: Range<u64>,
    /// The blocks were rewritten or verified. Otherwise a fault may have made them unreadable.
    is_repair: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct NodeFaults {
    /// Oldest first. The first one is a fault.
    block_events: Vec<BlockEvent>,
    has_read_errors: bool,
    /// The last head in which an owner has continued without the node.
    ejection_head: Option<GenerationId>,
    /// Another program has taken space, and the node has not found it free again.
    lacks_space: bool,
    has_lacked_space: bool,
    /// The time of the last reservation that the node has refused.
    refusal_time: Option<Instant>,
    /// The epochs whose last session began while the replica took no writes.
    refused_epochs: BTreeSet<Epoch>,
}

impl NodeFaults {
    /// Returns whether a fault has ever affected `block`. An old copy of the disk can bring it back.
    pub fn has_affected(&self, block: u64) -> bool {
        self.block_events.iter().any(|event| !event.is_repair && event.blocks.contains(&block))
    }

    /// A crash or an old copy of the disk may have undone any repair.
    pub fn record_restart(&mut self) {
        self.block_events.retain(|event| !event.is_repair);
        self.has_read_errors = false;
    }

    /// Returns whether `block` may have been unreadable at any time since `start`.
    pub fn may_be_unreadable(&self, block: u64, start: Instant) -> bool {
        let events = self.block_events.iter().filter(|event| event.blocks.contains(&block));
        let mut events = events.filter(|event| !event.is_repair || event.time < start);
        events.next_back().is_some_and(|event| !event.is_repair)
    }
}

impl Oracle {
    /// Returns whether a fault has affected any block of this volume.
    pub fn has_corruption(&self) -> bool {
        self.nodes.iter().any(|node| !node.faults.block_events.is_empty())
    }

    /// Returns whether a fault has affected more than single blocks: their checksums, or a file.
    pub fn has_file_damage(&self) -> bool {
        let mut events = self.nodes.iter().flat_map(|node| &node.faults.block_events);
        events.any(|event| !event.is_repair && event.blocks.end - event.blocks.start > 1)
    }

    /// Returns whether replicas may have different checksums for a block that no write has changed.
    pub fn may_have_wrong_checksums(&self) -> bool {
        self.has_file_damage()
            || self.nodes.iter().any(|node| node.damage.has_stored_unreadable_block)
    }

    pub fn may_be_corrupt(&self, node: NodeIndex, block: u64) -> bool {
        self.nodes[node].faults.may_be_unreadable(block, Instant::MAX)
    }

    /// Returns whether, at one time, `block` may have been unreadable on every intact member.
    pub fn may_be_lost(&self, block: u64) -> bool {
        self.possibly_lost_ranges.iter().any(|&(start, end)| (start..end).contains(&block))
    }

    /// An owner that has enough other members continues without `node`. It stays in the head until
    /// the next commit, which the quorum `majority` does not need.
    pub(super) fn record_ejection(&mut self, node: NodeIndex) {
        if self.iterate_members().count() > self.record.specification.min_write_replicas {
            self.nodes[node].faults.ejection_head = Some(self.record.get_head_id());
            self.record_possible_losses();
        }
    }

    /// Must follow each event that adds a fault, undoes a repair or changes the intact members.
    pub(super) fn record_possible_losses(&mut self) {
        let get_faults = |node: NodeIndex| &self.nodes[node].faults;
        let members = Vec::from_iter(self.iterate_intact_members().map(get_faults));
        let is_ejected =
            |faults: &NodeFaults| faults.ejection_head == Some(self.record.get_head_id());
        if members.iter().any(|faults| faults.block_events.is_empty() && !is_ejected(faults)) {
            return;
        }
        let events = self.nodes.iter().flat_map(|node| &node.faults.block_events);
        let bounds = BTreeSet::from_iter(events.flat_map(|it| [it.blocks.start, it.blocks.end]));
        let is_lost = |&(block, _): &(u64, u64)| {
            let mut holders =
                members.iter().filter(|it| !it.may_be_unreadable(block, Instant::MAX));
            // A second ejection stops the writes, so it leaves no other member outdated.
            holders.next().is_none_or(|first| is_ejected(first) && holders.next().is_none())
                && self.nodes.iter().any(|node| node.faults.has_affected(block))
        };
        let ranges = bounds.iter().copied().zip(bounds.iter().copied().skip(1));
        self.possibly_lost_ranges.extend(ranges.filter(is_lost));
    }

    /// A fault may have made `blocks` unreadable on `node`. Reads rebuild a damaged digest or table
    /// page from what it covers, so a second fault there extends to the whole range of the first.
    pub fn record_block_fault(&mut self, node: NodeIndex, blocks: Range<u64>) {
        let events = &mut self.nodes[node].faults.block_events;
        let earlier_ranges = events.iter().filter(|it| !it.is_repair).map(|it| &it.blocks);
        let blocks = earlier_ranges
            .filter(|earlier| earlier.start < blocks.end && blocks.start < earlier.end)
            .fold(blocks.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end));
        events.push(BlockEvent { time: self.clock, blocks, is_repair: false });
        self.record_possible_losses();
    }

    pub fn record_corruption(&mut self, node: NodeIndex, block: u64) {
        self.record_block_fault(node, block..block + 1);
    }

    pub(super) fn record_repair(&mut self, node: NodeIndex, blocks: Range<u64>) {
        let faults = &mut self.nodes[node].faults;
        if !faults.block_events.is_empty() && !faults.has_read_errors {
            faults.block_events.push(BlockEvent { time: self.clock, blocks, is_repair: true });
        }
    }

    /// A failed read of a checksum table can lose its checksums, so that fault outlasts the errors.
    pub fn set_read_errors(&mut self, node: NodeIndex, has_read_errors: bool) {
        self.nodes[node].faults.has_read_errors = has_read_errors;
        if has_read_errors {
            self.record_block_fault(node, ALL_BLOCKS);
        }
    }

    pub fn set_space_shortage(&mut self, node: NodeIndex, lacks_space: bool) {
        let faults = &mut self.nodes[node].faults;
        faults.lacks_space = lacks_space;
        faults.has_lacked_space |= lacks_space;
    }

    /// Checks that `node` refuses writes only for lack of space.
    pub fn check_space_reply(&mut self, node: NodeIndex, reply: &OwnerReply) -> CheckResult {
        let epoch =
            self.nodes[node].replica.get_latest().map_or(Epoch::ZERO, |it| it.replica.fence.epoch);
        let faults = &mut self.nodes[node].faults;
        match reply {
            OwnerReply::Reserved { grants: Some(grants), .. } if grants.contains(&false) => {
                ensure!(
                    faults.lacks_space,
                    UnexpectedError,
                    "node {node} has space, but refuses it"
                );
                faults.refusal_time = Some(self.clock);
            }
            // A node repeats the reservation of a refused write only at intervals.
            OwnerReply::Opened { is_full: true, .. } => {
                ensure!(
                    faults.has_lacked_space,
                    UnexpectedError,
                    "node {node} has space, but is full"
                );
                faults.refused_epochs.insert(epoch);
            }
            OwnerReply::Opened { .. } if faults.refused_epochs.remove(&epoch) => {
                faults.refusal_time = Some(self.clock);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether a node has refused space since `start`, or still does so in `epoch`.
    pub(super) fn has_space_refusal(&self, epoch: Epoch, start: Instant) -> bool {
        (self.nodes.iter().map(|node| &node.faults)).any(|faults| {
            faults.refusal_time >= Some(start) || faults.refused_epochs.contains(&epoch)
        })
    }
}
