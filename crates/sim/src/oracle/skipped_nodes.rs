//! The takeovers for which an operator has proceeded without a node, after the members had restarted.
//!
//! No process can then tell whether that node's later writes were acknowledged, so its replica must be
//! quarantined, even if the oracle knows that they were not.

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    lineage::{Generation, Member},
    record::VolumeRecord,
    replica::{Replica, ReplicaSummary},
};

use super::Oracle;
use crate::naming::{NodeIndex, get_node_index, get_node_name};

impl Oracle {
    pub(super) fn record_skipped_nodes(&mut self, record: &VolumeRecord) {
        let Some(head) = &record.membership.head else { return };
        let members = head.members.iter().map(|member| &member.node);
        let removed = members.filter(|node| record.is_member_removed(node));
        let waived = record.membership.waiver.iter().flat_map(|waiver| waiver.get_nodes());
        self.skipped_nodes.extend(removed.chain(waived).map(|it| (head.epoch, get_node_index(it))));
        // Reads without a generation end the head as a commit does.
        let is_running = |member: &&Member| {
            let node = get_node_index(&member.node);
            let model = &self.nodes[node];
            member.incarnation.0 == model.incarnation
                && model.incarnation > model.lost_incarnation
                && !self.skipped_nodes.contains(&(head.epoch, node))
        };
        if let Some(sequence) = record.get_max_takeover_sequence()
            && head.members.iter().filter(is_running).count() < head.count_takeover_quorum()
        {
            let nodes = self.skipped_nodes.iter().filter(|it| it.0 == head.epoch);
            self.record_unproven_nodes(nodes.copied().collect(), sequence);
        }
    }

    fn record_unproven_nodes(&mut self, nodes: Vec<(Epoch, NodeIndex)>, fork_sequence: Sequence) {
        for node in nodes {
            let sequence = self.unproven_nodes.entry(node).or_insert(fork_sequence);
            *sequence = fork_sequence.min(*sequence);
        }
    }

    /// Handles the commit that has replaced the head of `previous` by `head`.
    pub(super) fn record_takeover(&mut self, previous: &VolumeRecord, head: &Generation) {
        let Some(parent) = previous.membership.head.as_ref().filter(|it| it.epoch != head.epoch)
        else {
            return;
        };
        let running_count = head.members.iter().filter(|it| parent.members.contains(it)).count();
        if running_count >= parent.count_takeover_quorum() {
            return;
        }
        let has_skipped_node = self.skipped_nodes.iter().any(|&(epoch, _)| epoch == parent.epoch);
        // The record has no trace of a target that was unassigned during its resync.
        let was_target = |node: NodeIndex| {
            let snapshot = self.nodes[node].replica.get_latest();
            snapshot.is_some_and(|it| it.replica.summary.resync_epoch == Some(parent.epoch))
        };
        let is_absent = |&(epoch, node): &(Epoch, NodeIndex)| {
            self.skipped_nodes.contains(&(epoch, node))
                || (previous.find_assignment(&get_node_name(node)).is_none()
                    && (has_skipped_node || was_target(node)))
        };
        let nodes = (0..self.nodes.len()).map(|node| (parent.epoch, node));
        self.record_unproven_nodes(nodes.filter(is_absent).collect(), head.start_sequence);
    }

    pub(super) fn has_missed_takeover(&self, node: NodeIndex) -> bool {
        self.unproven_nodes.keys().any(|&(_, other)| other == node)
    }

    /// Returns whether such a takeover without `node` has followed the last generation of `summary`.
    pub(super) fn precedes_unproven_takeover(
        &self,
        node: NodeIndex,
        summary: &ReplicaSummary,
    ) -> bool {
        let mut entries = summary.lineage.get_last().into_iter().chain(&summary.prepared);
        entries.any(|entry| self.unproven_nodes.contains_key(&(entry.epoch, node)))
    }

    /// Like `precedes_unproven_takeover`, for an unfinished resync with a write past that takeover's fork.
    pub(super) fn has_unproven_stream(&self, node: NodeIndex, replica: &Replica) -> bool {
        let origin = replica.summary.stream_generation.zip(replica.summary.resync_epoch);
        origin
            .and_then(|(_, epoch)| self.unproven_nodes.get(&(epoch, node)))
            .is_some_and(|&fork_sequence| replica.stream_sequence > fork_sequence)
    }

    /// Returns whether the later writes of `node` must stay on its replica, and not only in a file.
    pub(super) fn must_keep_later_writes(&self, node: NodeIndex, summary: &ReplicaSummary) -> bool {
        let epoch = summary.resync_epoch.or(summary.lineage.get_last().map(|last| last.epoch));
        epoch.is_some_and(|epoch| self.skipped_nodes.contains(&(epoch, node)))
    }
}
