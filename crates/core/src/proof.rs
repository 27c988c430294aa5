//! Proofs that a member of the head generation holds every acknowledged write.
//!
//! A disk restored from a copy taken inside the head generation has the right lineage and old data.
//! So holding the head proves nothing without further evidence that excludes such a rollback.
//! A proof that is not exact needs an answer from every replica that could know of a later write,
//! and the saved floor of the head's gateway.

use crate::{
    classification::{Verdict, is_member_at_head, list_stream_successors},
    counter::Sequence,
    id::Name,
    lineage::{Generation, Lineage, Member},
    record::VolumeRecord,
    replica::ReplicaSummary,
};

/// What a fenced replica reported, and its classification.
#[derive(Clone, Copy)]
pub struct Answer<'a> {
    pub member: &'a Member,
    pub summary: &'a ReplicaSummary,
    pub verdict: Verdict,
    /// The owner asked for its unacknowledged writes, and they did not reach its position.
    pub lacks_retained_writes: bool,
}

/// Everything that a proof may rely on.
pub struct Evidence<'a> {
    pub record: &'a VolumeRecord,
    /// One for each assigned replica that has answered.
    pub answers: &'a [Answer<'a>],
    /// The owner committed the head, or has already proved a member.
    pub is_floor_known_to_owner: bool,
    /// The highest sequence that is known to be acknowledged. See `compute_floor`.
    pub floor_sequence: Sequence,
}

/// Why a member at or above the recorded floor cannot have lost an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Proof {
    /// It has reached the positions of a takeover quorum of members that have not restarted since the
    /// generation began. If all members store each write, that is one, which may be itself.
    NotRestarted,
    /// The last acknowledged sequence is known exactly, from a seal or to the owner itself.
    ExactFloor,
    /// A second member that holds the head has answered, and none has a higher position.
    HighestOfSeveral,
    /// An operator has removed every other member.
    SoleSurvivor,
}

/// Returns the first kind of proof that applies to `candidate`.
///
/// A damaged member with a higher position shows that `candidate` may have been rolled back. The
/// proof then holds only if the caller replays that member's retained writes to `candidate`.
pub fn find_proof(evidence: &Evidence, candidate: Answer) -> Option<Proof> {
    let Evidence { record, answers, .. } = *evidence;
    let head = record.head.as_ref()?;
    let sequence = candidate.summary.sequence;
    if candidate.verdict != Verdict::HoldsHead || sequence < evidence.floor_sequence {
        return None;
    }
    let find_answer = |node: &Name| answers.iter().find(|answer| answer.member.node == *node);
    let has_returned = |node| find_answer(node).is_some_and(|it| it.verdict == Verdict::HoldsHead);
    let others = (head.members.iter().map(|member| &member.node))
        .filter(|&node| *node != candidate.member.node)
        .filter(|&node| !record.is_member_removed(node) || has_returned(node))
        .map(find_answer);
    let have_all_answered = record.iterate_evidence_nodes().all(|node| {
        find_answer(node).is_some_and(|it| !record.awaits_former_disk(node, it.member.disk_id))
    });
    let find_max_sequence = |is_selected: &dyn Fn(&Answer) -> bool| {
        let selected = others.clone().flatten().filter(|other| is_selected(other));
        selected.map(|other| other.summary.sequence).max()
    };
    // A member whose resync was interrupted keeps its position, which is the evidence that it
    // was before. No write is acknowledged under the head meanwhile.
    let is_interrupted = |other: &Answer| {
        matches!(other.verdict, Verdict::Behind { .. })
            && !other.summary.is_damaged
            && is_member_at_head(record, other.member, other.summary)
    };
    let second_sequence = find_max_sequence(&|other| other.verdict == Verdict::HoldsHead)
        .or_else(|| find_max_sequence(&is_interrupted));
    let is_later_write_unavailable = find_max_sequence(&|other| {
        other.lacks_retained_writes && is_member_at_head(record, other.member, other.summary)
    }) > Some(sequence);

    let position_holders = others
        .clone()
        .flatten()
        .chain([&candidate])
        .filter(|answer| answer.verdict == Verdict::HoldsHead || is_interrupted(answer));
    let running_count = position_holders
        .clone()
        .filter(|answer| {
            head.members.contains(answer.member) && answer.summary.sequence <= sequence
        })
        .count();

    // Only a second member shows an old block that passes every check of disk format 1.
    let awaits_comparison = record.needs_second_member()
        && others.clone().flatten().all(|other| other.verdict != Verdict::HoldsHead)
        && others.clone().any(|other| other.is_none());

    if awaits_comparison {
        None
    } else if running_count >= head.count_takeover_quorum() {
        Some(Proof::NotRestarted)
    } else if record.is_sealed() || evidence.is_floor_known_to_owner {
        Some(Proof::ExactFloor)
    } else if is_later_write_unavailable
        || !have_all_answered
        || record.find_awaited_gateway().is_some()
    {
        None
    } else if head.has_majority_quorum() {
        // A write may be on two members only. If one of them was rolled back, the other must still
        // have its position, and no answer shows which member that is. So all must have theirs.
        let is_highest = position_holders.clone().all(|answer| answer.summary.sequence <= sequence);
        let have_all_positions = position_holders.count() == others.clone().count() + 1;
        (second_sequence.is_some() && is_highest && have_all_positions)
            .then_some(Proof::HighestOfSeveral)
    } else if second_sequence.is_some_and(|second_sequence| sequence >= second_sequence) {
        Some(Proof::HighestOfSeveral)
    } else if others.count() == 0 {
        Some(Proof::SoleSurvivor)
    } else {
        None
    }
}

/// Returns the highest sequence that `record` or one of `answers` shows to be acknowledged.
///
/// A replica that is damaged or resyncing counts too: it can lose an `acked_sequence`, but it never
/// stores one that an owner did not send.
pub fn compute_floor(record: &VolumeRecord, answers: &[Answer]) -> Sequence {
    let Some(head) = &record.head else { return Sequence::ZERO };
    let holders = answers.iter().filter(|answer| answer.summary.lineage.get_last_id() == head.id);
    // Sequences continue across generations, and only a forced one gives up acknowledged writes.
    let targets = answers.iter().filter(|answer| {
        answer.summary.resync_epoch >= Some(record.last_forced_epoch)
            && !matches!(answer.verdict, Verdict::Pending | Verdict::Diverged(_))
    });
    (holders.map(|answer| answer.summary.acked_sequence))
        .chain(targets.map(|answer| answer.summary.stream_acked_sequence))
        .chain(record.get_head_floor().map(|floor| floor.position.sequence))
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
    // Damage sets `resync_epoch` too, but only a resync replaces the retained writes by its stream.
    let has_stream = summary.resync_epoch.is_some()
        && (!summary.is_damaged || summary.stream_acked_sequence > Sequence::ZERO);
    let position_fork = find_position_fork(ancestry, summary).filter(|_| !has_stream);
    position_fork.or_else(|| find_stream_fork(ancestry, summary))
}

fn find_position_fork(ancestry: &Lineage, summary: &ReplicaSummary) -> Option<Sequence> {
    let last = summary.lineage.get_last()?;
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
