//! The record's evidence that a replica which is no member holds no acknowledged write that the head
//! lacks.
//!
//! The lineage alone cannot show that if the replica is older than the retained history, or if every
//! member had restarted before the takeover that followed its last write.
//!
//! A replica that a generation omits may keep following that generation's owner, and so activate any
//! of its later generations. An entry of `Membership::forks` or a `stream_origin` therefore covers
//! all that one owner has sent, and is removed if a takeover may have dropped a write of that owner.
//!
//! An owner may end before it stores the origin of a resync. So each takeover gives every replica
//! outside the head an origin, which covers all later streams until a takeover skips its node.
//!
//! A fork of the head itself says where the head ends. See `set_max_takeover_sequence`.

use std::{cmp::Reverse, collections::BTreeSet};

use crate::{
    counter::Sequence,
    id::Name,
    lineage::{Generation, GenerationId, Lineage, Position},
    proof::is_fork_exact,
    record::{Assignment, Membership, VolumeRecord},
    replica::ReplicaSummary,
};

/// The most forks of unassigned nodes in a record. Those with the lowest sequences are removed first.
const MAX_UNASSIGNED_FORK_COUNT: usize = 8;

/// Updates `forks` and each `stream_origin` for the commit of `entry`, which is not the head yet.
///
/// `ancestry` ends with the head. `answered_nodes` is `Takeover::get_answered_nodes` of `entry`'s owner.
pub fn record_forks(
    membership: &mut Membership,
    ancestry: Option<&Lineage>,
    entry: &Generation,
    answered_nodes: Option<&BTreeSet<Name>>,
) {
    for Assignment { node, stream_origin, .. } in &mut membership.assignments {
        stream_origin.take_if(|_| entry.is_forced() || entry.find_member(node).is_some());
    }
    let forks = &mut membership.forks;
    let Some(head) = membership.head.as_ref().filter(|_| !entry.is_forced()) else {
        return forks.clear();
    };
    let is_exact = head.epoch == entry.epoch || is_fork_exact(head, entry.members.iter());
    let has_final_position = forks.values().any(|fork| fork.generation == head.id);
    for node in entry.list_removed_nodes(head) {
        if is_exact || !has_final_position || forks.contains_key(&node) {
            let fork = Position { generation: head.id, sequence: entry.start_sequence };
            forks.insert(node, fork);
        }
    }
    if let Some(nodes) = answered_nodes.filter(|_| !is_exact) {
        remove_unproven_forks(membership, ancestry, nodes);
    }
    let Membership { assignments, forks, .. } = membership;
    forks.retain(|node, _| entry.find_member(node).is_none());
    let is_unassigned = |node: &Name| assignments.iter().all(|it| it.node != *node);
    let mut unassigned = Vec::from_iter(forks.keys().filter(|it| is_unassigned(it)).cloned());
    unassigned.sort_by_key(|node| Reverse(forks[node].sequence));
    unassigned.iter().skip(MAX_UNASSIGNED_FORK_COUNT).for_each(|node| _ = forks.remove(node));
}

fn add_stream_origins(assignments: &mut [Assignment], head: &Generation) {
    for target in assignments.iter_mut().filter(|it| head.find_member(&it.node).is_none()) {
        target.stream_origin.get_or_insert((head.id, head.epoch));
    }
}

/// Removes what covers the writes of the head's owner, except for `answered_nodes`. The takeover has
/// adopted their writes, and may have dropped an acknowledged one of any other node.
pub fn remove_unproven_forks(
    membership: &mut Membership,
    ancestry: Option<&Lineage>,
    answered_nodes: &BTreeSet<Name>,
) {
    let Membership { head: Some(head), epoch, assignments, forks, .. } = membership else { return };
    for assignment in assignments.iter_mut().filter(|it| !answered_nodes.contains(&it.node)) {
        assignment.stream_origin.take_if(|origin| origin.1 < *epoch);
    }
    forks.retain(|node, fork| {
        answered_nodes.contains(node)
            || ancestry.is_some_and(|it| precedes_owner(it, fork.generation, head))
    });
}

/// Returns whether an earlier owner than that of `head` has committed the child of `parent_id`.
fn precedes_owner(ancestry: &Lineage, parent_id: GenerationId, head: &Generation) -> bool {
    let child = ancestry.iter().rfind(|entry| entry.parent_id == parent_id);
    parent_id != head.id
        && child.or(ancestry.get_first()).is_some_and(|entry| entry.epoch != head.epoch)
}

impl VolumeRecord {
    /// Precedes a takeover. Without a final position, none has skipped a node since the head's commit.
    pub fn add_missing_stream_origins(&mut self) {
        if self.get_max_takeover_sequence().is_none()
            && let Membership { head: Some(head), assignments, .. } = &mut self.membership
        {
            add_stream_origins(assignments, head);
        }
    }

    pub fn get_max_takeover_sequence(&self) -> Option<Sequence> {
        let mut forks = self.membership.forks.values();
        forks.find(|fork| fork.generation == self.get_head_id()).map(|fork| fork.sequence)
    }

    /// States that a client may have read the volume without the head's writes after `sequence`. An owner
    /// that cannot commit a generation stores this instead, and so does one that releases the volume with
    /// unanswered writes. Those writes were not acknowledged, except
    /// perhaps those of a member whose fork `remove_unproven_forks` has removed since the first call.
    pub fn set_max_takeover_sequence(&mut self, sequence: Option<Sequence>) {
        let Membership { head: Some(head), assignments, forks, .. } = &mut self.membership else {
            return;
        };
        let head_forks = forks.extract_if(.., |_, fork| fork.generation == head.id);
        let mut nodes = Vec::from_iter(head_forks.map(|(node, _)| node));
        let Some(sequence) = sequence else { return };
        if nodes.is_empty() {
            nodes.extend(head.members.iter().map(|member| member.node.clone()));
            add_stream_origins(assignments, head);
        }
        forks.extend(nodes.into_iter().map(|it| (it, Position { generation: head.id, sequence })));
    }
}

/// Returns a write that the replica on `node` shares with the head, if `record` shows that it holds no
/// acknowledged write outside the head's history.
pub fn find_recorded_fork(
    record: &VolumeRecord,
    node: &Name,
    summary: &ReplicaSummary,
) -> Option<Sequence> {
    let last = summary.lineage.get_last()?;
    let fork = record.membership.forks.get(node);
    if let Some(fork) = fork.filter(|fork| fork.generation == last.id) {
        return Some(summary.sequence.min(fork.sequence));
    }
    let has_followed_ejection = fork.is_some_and(|fork| {
        let child = summary.lineage.iter().rfind(|entry| entry.parent_id == fork.generation);
        child.is_some_and(|child| {
            child.start_sequence == fork.sequence
                && summary.lineage.iter_from(child.number).all(|entry| {
                    entry.epoch == child.epoch
                        && !entry.is_forced()
                        && entry.find_member(node).is_none()
                })
        })
    });
    let origin = record.find_assignment(node).and_then(|assignment| assignment.stream_origin);
    let has_followed_resync = origin.is_some_and(|(id, epoch)| {
        last.id == id || (last.epoch == epoch && summary.lineage.find_since_promotion(id).is_some())
    });
    (has_followed_ejection || has_followed_resync)
        .then(|| summary.acked_sequence.max(last.start_sequence))
}

/// Like `find_recorded_fork`, for the last writes of the replica. Those may be of an unfinished resync.
pub fn has_recorded_fork(record: &VolumeRecord, node: &Name, summary: &ReplicaSummary) -> bool {
    match summary.stream_generation.zip(summary.resync_epoch) {
        None => find_recorded_fork(record, node, summary).is_some(),
        Some((generation, epoch)) => {
            let origin = record.find_assignment(node).and_then(|it| it.stream_origin);
            // A member has its fork instead of an origin.
            origin.is_some_and(|origin| origin.1 <= epoch)
                || record.membership.forks.get(node).is_some_and(|it| it.generation == generation)
        }
    }
}

#[cfg(test)]
mod tests;
