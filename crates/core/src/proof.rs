//! The decision which replica is current, or why a volume waits.
//!
//! A disk restored from a copy taken inside the head generation has the right lineage and old data.
//! So holding the head proves nothing without further evidence that excludes such a rollback.
//! A proof that is not exact needs an answer from every replica that could know of a later write,
//! and the saved acked position of the head's gateway.
//!
//! Owners, status and `cluster recover` all call `find_current_replica`.

mod evidence;
mod stored_positions;
mod wait;

use std::collections::BTreeSet;

pub use self::{
    evidence::{Answer, HeadState, ReplicaEvidence, ReportedEvidence},
    stored_positions::StoredPositions,
    wait::{MissingProof, Unconfirmed, Wait},
};
use crate::{
    classification::{Verdict, list_stream_successors},
    counter::Sequence,
    id::Name,
    lineage::{Generation, Lineage, Member},
    record::VolumeRecord,
    replica::ReplicaSummary,
};

/// Everything that the decision may rely on.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub record: &'a VolumeRecord,
    /// Whether the record is known not to come from a restored copy of etcd.
    pub confirmation: Result<(), Unconfirmed>,
    /// One for each assigned replica that has answered.
    pub replicas: &'a [ReplicaEvidence],
    /// See `VolumeRecord::list_waived_nodes`.
    pub waived_nodes: &'a BTreeSet<Name>,
    /// The gateway that may have acknowledged writes above `recorded_acked_sequence`.
    pub awaited_gateway: Option<&'a Name>,
    /// The owner committed the head, or has already proved a member.
    pub is_acked_position_known_to_owner: bool,
    /// The highest sequence that is known to be acknowledged. See `compute_acked_position`.
    pub recorded_acked_sequence: Sequence,
    /// They include those of `record`.
    pub stored_positions: &'a StoredPositions,
    /// A saved acked position is `AckedPositionVerdict::Lost`.
    pub has_lost_acked_position: bool,
}

/// Why a member at or above the recorded acked position cannot have lost an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ProofKind {
    /// It has reached the positions of a takeover quorum of members that have not restarted since the
    /// generation began. If all members store each write, that is one, which may be itself.
    NotRestarted,
    /// The last acknowledged sequence is known exactly, from a release or to the owner itself. Or
    /// a replica has the writes up to the record's `get_max_takeover_sequence`.
    ExactAckedPosition,
    /// A second member that holds the head has answered, and none has a higher position.
    HighestOfSeveral,
    /// An operator has removed or waived every other member.
    SoleSurvivor,
}

impl ProofKind {
    /// Returns whether it holds even if every disk may have been rolled back at a restart.
    pub fn is_exact(self) -> bool {
        matches!(self, Self::NotRestarted | Self::ExactAckedPosition)
    }
}

/// The replica whose position a new owner adopts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source<'a> {
    pub node: &'a Name,
    pub sequence: Sequence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Current<'a> {
    /// The volume has no generation, so no write was acknowledged.
    Empty,
    /// A member has `proof`. It is current once it has the retained writes of `source`.
    Member { proof: ProofKind, source: Source<'a> },
}

/// Returns the position that includes every acknowledged write, or the reason why none is known to.
pub fn find_current_replica<'a>(evidence: &Evidence<'a>) -> Result<Current<'a>, Wait> {
    match evidence.prove_position() {
        Ok(current) if evidence.confirmation.is_ok() => Ok(current),
        result => Err(Wait::new(evidence, result.err())),
    }
}

impl<'a> Evidence<'a> {
    fn prove_position(&self) -> Result<Current<'a>, MissingProof> {
        if self.has_lost_acked_position {
            return Err(MissingProof::LostAckedPosition);
        }
        let Some(head) = &self.record.membership.head else { return Ok(Current::Empty) };
        // Every proof of a member also holds for one with a higher position.
        let members = self.replicas.iter().filter(|it| it.head_state == HeadState::Intact);
        let max_sequence = self.get_max_sequence();
        let is_usable = |it: &ReplicaEvidence| max_sequence.is_none_or(|max| it.sequence <= max);
        let candidate = members.max_by_key(|it| {
            (is_usable(it) && it.sequence >= self.recorded_acked_sequence, it.sequence)
        });
        let candidate = candidate.ok_or(MissingProof::NoMemberAtAckedPosition)?;
        // One of the two bounds is wrong, and a client may have read the volume at either.
        let are_bounds_contradictory =
            max_sequence.is_some() && max_sequence < self.record.get_min_takeover_sequence();
        if !is_usable(candidate) || are_bounds_contradictory {
            return Err(MissingProof::ReadPositionUnavailable);
        }
        let proof = self.find_proof(head, candidate)?;
        if Some(candidate.sequence) == max_sequence {
            let source = Source { node: &candidate.node, sequence: candidate.sequence };
            return Ok(Current::Member { proof, source });
        }
        let source = self.select_source(max_sequence).ok_or(MissingProof::LaterWriteUnavailable)?;
        if !proof.is_exact() && self.has_seen_write_after(head, source.sequence) {
            return Err(MissingProof::LaterWriteUnavailable);
        }
        Ok(Current::Member { proof, source })
    }

    /// Returns `VolumeRecord::get_max_takeover_sequence`, unless a later write was acknowledged.
    pub fn get_max_sequence(&self) -> Option<Sequence> {
        let max_sequence = self.record.get_max_takeover_sequence();
        max_sequence.filter(|&sequence| sequence >= self.recorded_acked_sequence)
    }

    /// Returns whether an operator has waived or removed a node. Unless the proof is exact, that node may
    /// have a later acknowledged write.
    pub fn has_skipped_node(&self) -> bool {
        let record = self.record;
        let mut members = record.membership.head.iter().flat_map(|head| &head.members);
        record.iterate_evidence_nodes().any(|node| self.is_waived(node))
            || members.any(|member| record.is_member_removed(&member.node))
    }

    pub fn list_answered_nodes(&self) -> BTreeSet<Name> {
        let nodes = self.replicas.iter().map(|replica| &replica.node);
        nodes.filter(|node| self.has_answered(node)).cloned().collect()
    }

    /// A waiver or a removal covers the writes of its node, which keeps them if it returns.
    fn has_seen_write_after(&self, head: &Generation, sequence: Sequence) -> bool {
        self.stored_positions.iterate_sequences(head.id).any(|(node, stored_sequence)| {
            stored_sequence > sequence
                && self.record.find_assignment(node).is_some()
                && !self.is_waived(node)
        })
    }

    /// Returns the replica with the last write in the head. It may be damaged or partly resynced.
    /// Writes after `max_sequence` do not count.
    pub fn select_source(&self, max_sequence: Option<Sequence>) -> Option<Source<'a>> {
        (self.replicas.iter())
            .filter_map(|replica| Some((replica, replica.loadable_sequence?)))
            .map(|(replica, sequence)| (replica, sequence.min(max_sequence.unwrap_or(sequence))))
            .filter(|&(_, sequence)| Some(sequence) >= self.record.get_min_takeover_sequence())
            .max_by_key(|&(replica, sequence)| (sequence, replica.is_intact))
            .map(|(replica, sequence)| Source { node: &replica.node, sequence })
    }

    fn find_replica(&self, node: &Name) -> Option<&'a ReplicaEvidence> {
        self.replicas.iter().find(|replica| replica.node == *node)
    }

    fn has_former_disk(&self, replica: &ReplicaEvidence) -> bool {
        self.record.awaits_former_disk(&replica.node, replica.disk_id)
    }

    /// Returns whether `node` has answered from the disk that the record names for it.
    fn has_answered(&self, node: &Name) -> bool {
        self.find_replica(node).is_some_and(|replica| !self.has_former_disk(replica))
    }

    fn is_waived(&self, node: &Name) -> bool {
        self.waived_nodes.contains(node) && !self.has_answered(node)
    }

    /// Returns the first kind of proof that applies to `candidate`.
    ///
    /// A damaged member with a higher position shows that `candidate` may have been rolled back. The
    /// proof then holds only if the owner replays that member's retained writes to `candidate`.
    fn find_proof(
        &self,
        head: &Generation,
        candidate: &ReplicaEvidence,
    ) -> Result<ProofKind, MissingProof> {
        let (record, sequence) = (self.record, candidate.sequence);
        let is_intact = |replica: &ReplicaEvidence| replica.head_state == HeadState::Intact;
        if !is_intact(candidate) || sequence < self.recorded_acked_sequence {
            return Err(MissingProof::NoMemberAtAckedPosition);
        }
        let has_returned = |node| self.find_replica(node).is_some_and(is_intact);
        let others = (head.members.iter().map(|member| &member.node))
            .filter(|&node| *node != candidate.node && !self.is_waived(node))
            .filter(|&node| !record.is_member_removed(node) || has_returned(node))
            .map(|node| self.find_replica(node));
        let have_all_answered = record
            .iterate_evidence_nodes()
            .all(|node| self.has_answered(node) || self.is_waived(node));
        let find_max_sequence = |is_selected: &dyn Fn(&ReplicaEvidence) -> bool| {
            let selected = others.clone().flatten().filter(|other| is_selected(other));
            selected.map(|other| other.sequence).max()
        };
        let second_sequence = find_max_sequence(&is_intact)
            .or_else(|| find_max_sequence(&|other| other.head_state == HeadState::Interrupted));
        let is_later_write_unavailable =
            find_max_sequence(&|other| other.lacks_retained_writes) > Some(sequence);

        let position_holders = (others.clone().flatten().chain([candidate]))
            .filter(|replica| replica.head_state != HeadState::Missing);
        let is_running = |replica: &ReplicaEvidence| {
            head.find_member(&replica.node).is_some_and(|it| it.incarnation == replica.incarnation)
        };
        let running_count =
            position_holders.clone().filter(|it| is_running(it) && it.sequence <= sequence).count();

        let awaits_comparison = record.needs_second_member()
            && !others.clone().flatten().any(is_intact)
            && others.clone().any(|other| other.is_none());

        if awaits_comparison {
            Err(MissingProof::UncomparedMember)
        } else if running_count >= head.count_takeover_quorum() {
            Ok(ProofKind::NotRestarted)
        } else if record.is_acked_position_exact()
            || self.is_acked_position_known_to_owner
            || self.get_max_sequence().is_some_and(|max| {
                sequence == max
                    || self.select_source(Some(max)).is_some_and(|it| it.sequence == max)
            })
        {
            Ok(ProofKind::ExactAckedPosition)
        } else if is_later_write_unavailable {
            Err(MissingProof::LaterWriteUnavailable)
        } else if self.awaited_gateway.is_some() || !have_all_answered {
            Err(MissingProof::MissingAnswers)
        } else if head.has_majority_quorum() {
            // A write may be on two members only. If one of them was rolled back, the other must still
            // have its position, and no answer shows which member that is. So all must have theirs.
            let is_highest = position_holders.clone().all(|replica| replica.sequence <= sequence);
            let have_all_positions = position_holders.count() == others.clone().count() + 1;
            (second_sequence.is_some() && is_highest && have_all_positions)
                .then_some(ProofKind::HighestOfSeveral)
                .ok_or(MissingProof::TooFewMembers)
        } else if second_sequence.is_some_and(|second_sequence| sequence >= second_sequence) {
            Ok(ProofKind::HighestOfSeveral)
        } else if others.count() == 0 {
            Ok(ProofKind::SoleSurvivor)
        } else {
            Err(MissingProof::TooFewMembers)
        }
    }
}

/// Returns the highest sequence that `record` or one of `answers` shows to be acknowledged.
///
/// A replica that is damaged or resyncing counts too: it can lose an `acked_sequence`, but it never
/// stores one that an owner did not send.
pub fn compute_acked_position(record: &VolumeRecord, answers: &[Answer]) -> Sequence {
    let Some(head) = &record.membership.head else { return Sequence::ZERO };
    let holders = answers.iter().filter(|answer| answer.summary.lineage.get_last_id() == head.id);
    // Sequences continue across generations, and only a forced one gives up acknowledged writes.
    let targets = answers.iter().filter(|answer| {
        answer.summary.resync_epoch >= Some(record.membership.last_forced_epoch)
            && !matches!(answer.verdict, Verdict::Pending | Verdict::Diverged(_))
    });
    (holders.map(|answer| answer.summary.acked_sequence))
        .chain(targets.map(|answer| answer.summary.stream_acked_sequence))
        .chain(
            record.get_head_acked_position().map(|acked_position| acked_position.position.sequence),
        )
        .fold(head.start_sequence, Sequence::max)
}

/// Returns whether `successors` include a takeover quorum of `parent` that has not restarted. A write
/// that they lack was then never acknowledged. Otherwise all of them may have been rolled back.
pub fn is_fork_exact<'a>(
    parent: &Generation,
    successors: impl Iterator<Item = &'a Member>,
) -> bool {
    successors.filter(|member| parent.members.contains(member)).count()
        >= parent.count_takeover_quorum()
}

/// Returns the fork sequence if the replica may retain writes past it that were acknowledged.
pub fn find_unproven_fork(ancestry: &Lineage, summary: &ReplicaSummary) -> Option<Sequence> {
    find_unproven_position_fork(ancestry, summary).or_else(|| find_stream_fork(ancestry, summary))
}

/// Like `find_unproven_fork`, for the writes up to the replica's position, unless a resync has begun.
pub fn find_unproven_position_fork(
    ancestry: &Lineage,
    summary: &ReplicaSummary,
) -> Option<Sequence> {
    // Damage sets `resync_epoch` too, but only a resync replaces the retained writes by its stream.
    let has_stream = summary.resync_epoch.is_some()
        && (!summary.is_damaged || summary.stream_acked_sequence > Sequence::ZERO);
    let last = summary.lineage.get_last().filter(|_| !has_stream)?;
    let child = ancestry.find_takeover(last)?;
    let parent = ancestry.iter().rfind(|entry| entry.id == child.parent_id).unwrap_or(last);
    let is_fork_exact = is_fork_exact(parent, child.members.iter());
    (summary.sequence > child.start_sequence && !is_fork_exact).then_some(child.start_sequence)
}

/// A resync target's position omits its streamed writes. Their fork is the start of the first
/// generation of a later owner.
fn find_stream_fork(ancestry: &Lineage, summary: &ReplicaSummary) -> Option<Sequence> {
    let child = list_stream_successors(ancestry, summary)?.next()?;
    let parent = ancestry.iter().rfind(|entry| entry.id == child.parent_id)?;
    (!is_fork_exact(parent, child.members.iter())).then_some(child.start_sequence)
}

#[cfg(test)]
mod tests;
