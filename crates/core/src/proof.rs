//! Proofs that a member of the head generation holds every acknowledged write.
//!
//! A disk restored from a copy taken inside the head generation has the right lineage and old data.
//! So holding the head proves nothing without further evidence that excludes such a rollback.

use crate::{
    classification::{Verdict, is_member_at_head},
    lineage::Member,
    record::VolumeRecord,
    replica::ReplicaSummary,
};

/// What a fenced replica reported, and its classification.
#[derive(Clone, Copy)]
pub struct Answer<'a> {
    pub member: &'a Member,
    pub summary: &'a ReplicaSummary,
    pub verdict: Verdict,
}

/// Everything that a proof may rely on.
pub struct Evidence<'a> {
    pub record: &'a VolumeRecord,
    /// One for each assigned replica that has answered.
    pub answers: &'a [Answer<'a>],
    /// The owner committed the head, or has already proved a member.
    pub is_floor_known_to_owner: bool,
}

/// Why a member at or above the recorded floor cannot have lost an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Proof {
    /// Its node has not restarted since the generation began.
    NotRestarted,
    /// The last acknowledged sequence is known exactly, from a seal or to the owner itself.
    ExactFloor,
    /// A second member that holds the head has answered, and none has a higher position.
    HighestOfSeveral,
    /// Every other member has answered without the head, or was removed by an operator.
    SoleSurvivor,
}

/// Returns the first kind of proof that applies to `candidate`.
pub fn find_proof(evidence: &Evidence, candidate: Answer) -> Option<Proof> {
    let Evidence { record, answers, .. } = *evidence;
    let head = record.head.as_ref()?;
    let sequence = candidate.summary.sequence;
    if candidate.verdict != Verdict::HoldsHead || sequence < get_recorded_floor(record) {
        return None;
    }
    // A member without an assignment was removed by an operator.
    let others = (head.members.iter())
        .filter(|member| member.node != candidate.member.node)
        .filter(|member| record.find_assignment(&member.node).is_some())
        .map(|member| answers.iter().find(|answer| answer.member.node == member.node));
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
    let is_lost =
        |other: Option<&Answer>| other.is_some_and(|other| other.verdict != Verdict::HoldsHead);

    if head.members.contains(candidate.member) {
        Some(Proof::NotRestarted)
    } else if record.is_sealed() || evidence.is_floor_known_to_owner {
        Some(Proof::ExactFloor)
    } else if second_sequence.is_some_and(|second_sequence| sequence >= second_sequence) {
        Some(Proof::HighestOfSeveral)
    } else if others.clone().all(is_lost) {
        Some(Proof::SoleSurvivor)
    } else {
        None
    }
}

/// Returns the highest sequence that `record` shows to be acknowledged.
pub fn get_recorded_floor(record: &VolumeRecord) -> u64 {
    let start_sequence = record.head.as_ref().map_or(0, |head| head.start_sequence);
    record.get_head_floor().map_or(0, |floor| floor.position.sequence).max(start_sequence)
}

#[cfg(test)]
mod tests;
