//! The check that a returning replica keeps every block that no write has changed since it left.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    block::{Checksum, iterate_blocks},
    counter::Sequence,
    lineage::Position,
    record::VolumeRecord,
    replica::ReplicaRecord,
};

use super::{Oracle, ReplicaSnapshot};
use crate::{
    content::BLOCK_SECTORS,
    naming::{NodeIndex, get_node_name},
    violation::{CheckResult, ensure},
};

/// The records that any node has appended, including those that a crash has undone.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct WriteLog {
    /// The highest sequence of a write to each tracked block.
    last_sequences: BTreeMap<u64, Sequence>,
    /// The blocks that a resync has changed, by its target and the target's position.
    resynced_blocks: BTreeSet<(NodeIndex, Sequence, u64)>,
    /// Where each node's latest stream of writes began.
    stream_starts: BTreeMap<NodeIndex, Sequence>,
    /// The first and last position of each finished stream.
    finished_streams: BTreeSet<(Sequence, Sequence)>,
    /// The nodes that a record has omitted since they last activated a generation.
    unassigned_nodes: BTreeSet<NodeIndex>,
    /// The highest `base_limit` of any bitmap.
    base_limit: Sequence,
}

impl WriteLog {
    pub(super) fn record_assignments(&mut self, record: &VolumeRecord, node_count: usize) {
        let is_unassigned = |&node: &_| record.find_assignment(&get_node_name(node)).is_none();
        self.unassigned_nodes.extend((0..node_count).filter(is_unassigned));
    }
}

impl Oracle {
    /// Checks that `record` takes no provably current block from `before`, the replica on `node`.
    pub(super) fn check_current_blocks(
        &mut self,
        node: NodeIndex,
        before: &ReplicaSnapshot,
        record: &ReplicaRecord,
    ) -> CheckResult {
        if let ReplicaRecord::SetChecksums { extents, checksums } = record {
            for (block, checksum) in iterate_blocks(extents).zip(checksums.iter()) {
                ensure!(
                    checksum != Checksum::LOST || !self.is_provably_current(node, before, block),
                    LastCopyRemoved,
                    "a resync invalidates block {block} of node {node}, which no write has changed \
                     since sequence {}",
                    before.replica.summary.sequence
                );
            }
        }
        let (log, summary) = (&mut self.write_log, &before.replica.summary);
        match record {
            ReplicaRecord::Write { write, .. } => {
                let blocks = write.extent.to_range();
                let sectors = blocks.start * BLOCK_SECTORS..blocks.end * BLOCK_SECTORS;
                for index in self.layout.find_indexes(sectors).step_by(BLOCK_SECTORS as usize) {
                    let last = log.last_sequences.entry(self.layout.get_block(index)).or_default();
                    *last = write.sequence.max(*last);
                }
            }
            ReplicaRecord::Install { extents, .. }
            | ReplicaRecord::SetChecksums { extents, .. } => {
                for block in iterate_blocks(extents) {
                    if summary.resync_epoch.is_some() {
                        log.resynced_blocks.insert((node, summary.sequence, block));
                    } else {
                        log.last_sequences.insert(block, Sequence::MAX);
                    }
                }
            }
            &ReplicaRecord::BeginResync { stream_start, .. } => {
                log.stream_starts.insert(node, stream_start);
            }
            ReplicaRecord::FinishResync { .. } => {
                let start = log.stream_starts.get(&node).copied().unwrap_or_default();
                log.finished_streams.insert((start, before.replica.stream_sequence));
            }
            ReplicaRecord::Activate => _ = log.unassigned_nodes.remove(&node),
            &ReplicaRecord::Advance { base_limit: Some(limit), .. } => {
                log.base_limit = log.base_limit.max(limit);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the target's copy of `block` is current, and every source can know that. The
    /// exceptions are those of the limit in `docs/internals/fault-model.md`.
    fn is_provably_current(&self, node: NodeIndex, target: &ReplicaSnapshot, block: u64) -> bool {
        let (log, summary) = (&self.write_log, &target.replica.summary);
        let Some(generation) = summary.lineage.get_last() else { return false };
        let head_end = Position { generation: self.record.get_head_id(), sequence: Sequence::MAX };
        let has_left_intact = generation.find_member(&get_node_name(node)).is_some()
            && self.nodes[node].rolled_back_incarnation == 0
            && !summary.is_damaged
            && self.history.is_ancestor(summary.get_position(), head_end)
            && !self.may_diverge();
        let last_sequence = log.last_sequences.get(&block).copied().unwrap_or_default();
        // A source that was itself in a resync knows only the start of its stream.
        let is_in_stream =
            |&(start, end): &(Sequence, Sequence)| start < last_sequence && summary.sequence <= end;
        // The bitmaps wait only for assigned replicas.
        let is_before_base =
            log.unassigned_nodes.contains(&node) && summary.sequence <= log.base_limit;
        // The writes after the final position are no part of the volume's history.
        let final_sequence = self.record.get_max_takeover_sequence().unwrap_or(Sequence::MAX);
        has_left_intact
            && !is_before_base
            && last_sequence <= summary.sequence.min(final_sequence)
            && !log.finished_streams.iter().any(is_in_stream)
            && !log.resynced_blocks.contains(&(node, summary.sequence, block))
            && self.is_readable(node, block)
            && self.has_valid_copy(node, target, block)
    }
}
