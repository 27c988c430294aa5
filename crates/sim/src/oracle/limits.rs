//! The documented limit: an owner continues from old data because nothing that it could reach
//! showed the later writes.
//!
//! The run goes on after that. Only the checks for old data are excused, so a surviving copy of
//! those writes must still be quarantined or saved, and the volume must still converge.

use std::collections::BTreeSet;

use mirrorvol_core::{
    coordinator::Event,
    lineage::{GenerationId, Member, Position},
    replica::ReplicaSummary,
};

use super::Oracle;
use crate::{
    content::Stamp,
    naming::{NodeIndex, get_node_index},
    violation::{Check, CheckResult},
};

/// What one owner has been told.
#[derive(Clone, Debug, Default, Hash)]
pub struct OwnerKnowledge {
    /// The position in each answer, until the owner has a proof.
    answers: Vec<(NodeIndex, Position)>,
    has_proof: bool,
    /// The nodes that it has ejected since it last proposed a generation to them.
    ejected_nodes: BTreeSet<NodeIndex>,
    /// The members of its last generation that it has not ejected, and the last request before it.
    pub(super) followers: (BTreeSet<NodeIndex>, Stamp),
}

impl OwnerKnowledge {
    /// A node that fails before the proof is like an absent one: its later writes may be unacknowledged.
    pub fn forget_answer(&mut self, node: NodeIndex) {
        self.answers.retain(|answer| answer.0 != node);
        self.followers.0.remove(&node);
    }

    pub fn record_proposal(&mut self, node: NodeIndex) {
        self.ejected_nodes.remove(&node);
    }

    pub fn record_answer(&mut self, node: NodeIndex, summary: &ReplicaSummary) {
        if !self.has_proof {
            let position = summary.get_position();
            let prepared =
                summary.prepared.iter().map(|it| Position { generation: it.id, ..position });
            self.answers.extend(prepared.chain([position]).map(|position| (node, position)));
            self.answers.sort_by_key(|answer| answer.0);
        }
    }
}

impl Oracle {
    pub fn has_reached_limit(&self) -> bool {
        self.has_reached_limit
    }

    /// Drops a violation that the documented limit explains.
    pub fn excuse_old_data(&self, result: CheckResult) -> CheckResult {
        use Check::{LostWrite, StaleRead, StaleReplicaUsed};
        match result.as_ref().map_err(|violation| violation.check) {
            Err(LostWrite | StaleRead | StaleReplicaUsed) if self.has_reached_limit => Ok(()),
            _ => result,
        }
    }

    pub fn record_event(&self, knowledge: &mut OwnerKnowledge, event: &Event) {
        match event {
            Event::GenerationCommitted(entry) => {
                let members = entry.members.iter().map(|member| get_node_index(&member.node));
                knowledge.followers = (
                    &members.collect::<BTreeSet<_>>() - &knowledge.ejected_nodes,
                    Stamp(self.request_count),
                );
            }
            Event::Ejected { node, .. } => {
                knowledge.followers.0.remove(&get_node_index(node));
                knowledge.ejected_nodes.insert(get_node_index(node));
            }
            _ => {}
        }
    }

    /// The owner treats a position in `head` as current. `has_waited` is whether it has given an absent member
    /// the time to start.
    pub fn record_proof(
        &mut self,
        knowledge: &mut OwnerKnowledge,
        head: GenerationId,
        has_waited: bool,
    ) {
        if std::mem::replace(&mut knowledge.has_proof, true) {
            return;
        }
        let answers = std::mem::take(&mut knowledge.answers);
        if self.is_restored && head != self.record.get_head_id() {
            self.has_reached_limit |=
                self.may_have_lost_all_copies() || self.is_head_untraceable(head, &answers);
            return;
        }
        let has_intact_member = self.has_provable_head();
        // Two members are each other's witness. Under a majority, two may be all that hold a write.
        let is_rollback_sufficient = match self.iterate_rolled_back_members().count() {
            0 => false,
            1 if self.record.has_majority_head() => self.may_have_lost_all_copies(),
            1 => !has_intact_member,
            _ => has_waited || !has_intact_member,
        };
        // A later position can be stale although an earlier one is not, since zeros repeat.
        let shows_all_writes = |&(node, position): &(NodeIndex, Position)| {
            position.generation == self.record.get_head_id()
                && self.iterate_rolled_back_members().all(|member| member != node)
                && self.history.get_image(position).is_some()
                && (self.history.iterate_images_from(position))
                    .all(|image| self.explain_stale(image, 0..image.len()).is_none())
        };
        self.has_reached_limit |= is_rollback_sufficient && !answers.iter().any(shows_all_writes);
    }

    /// Without the metadata, only the head's members know of it. So it cannot be found if none of
    /// them is intact, or if the intact ones are absent and the members of `old_head` do not know
    /// of its successor. A rebuild must wait for `min_write_replicas` absent nodes even then.
    fn is_head_untraceable(
        &self,
        old_head: GenerationId,
        answers: &[(NodeIndex, Position)],
    ) -> bool {
        let is_found_by_rebuild = self.is_rebuilt
            && self.iterate_intact_members().count() >= self.record.min_write_replicas;
        let is_denied = (self.abandoned_generations.contains(&old_head) && !is_found_by_rebuild)
            || self.nodes.iter().any(|node| node.rolled_back_incarnation > 0);
        self.iterate_intact_members()
            .all(|node| is_denied && answers.iter().all(|answer| answer.0 != node))
    }

    /// Returns whether no member is intact or, under a majority, only one that lacks a write.
    pub(super) fn may_have_lost_all_copies(&self) -> bool {
        let lacks_write = |node| {
            self.record.has_majority_head()
                && self
                    .find_intact_snapshot(node)
                    .is_some_and(|it| self.explain_stale(&it.image, 0..it.image.len()).is_some())
        };
        self.record.head.is_some()
            && self.iterate_intact_members().count() < 2
            && self.iterate_intact_members().all(lacks_write)
    }

    fn iterate_rolled_back_members(&self) -> impl Iterator<Item = NodeIndex> {
        self.iterate_members().filter_map(|member: &Member| {
            let node = get_node_index(&member.node);
            (member.incarnation.0 <= self.nodes[node].rolled_back_incarnation).then_some(node)
        })
    }
}
