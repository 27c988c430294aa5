//! The facts about a replica on which a proof depends.
//!
//! An owner derives them from each answer. If it finds no proof, it stores them in its report, so that
//! the controller reaches the same decision while the volume has no owner.

use crate::{
    classification::{Verdict, is_member_at_head},
    continuity::NodeHistory,
    counter::Sequence,
    id::{DiskId, Incarnation, Name},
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
    /// The owner asked for its unacknowledged writes, and they did not reach its position.
    pub lacks_retained_writes: bool,
}

/// What a replica has of the head generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HeadState {
    /// It is a member, and has the head's data up to its position.
    Intact,
    /// It is a member whose resync was interrupted. It keeps its position, which is the evidence that
    /// it was before, and no write is acknowledged under the head meanwhile.
    Interrupted,
    /// It is no member, or is blank, damaged, diverged or rolled back to before the head.
    Missing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaEvidence {
    pub node: Name,
    pub disk_id: DiskId,
    pub incarnation: Incarnation,
    pub head_state: HeadState,
    pub sequence: Sequence,
    /// It is a member at the head, and cannot supply the writes up to `sequence`.
    pub lacks_retained_writes: bool,
    /// The last write of the head that an owner can load from it.
    pub loadable_sequence: Option<Sequence>,
    /// It is neither damaged nor partly resynced.
    pub is_intact: bool,
    /// What it contributes to a confirmation. Only a report has it.
    pub history: Option<NodeHistory>,
}

impl ReplicaEvidence {
    /// `last_head_write` is the last write of the head in its log, or `None` unless it is idle.
    pub fn from_answer(
        record: &VolumeRecord,
        answer: Answer,
        last_head_write: Option<Sequence>,
    ) -> Self {
        let Answer { member, summary, verdict, lacks_retained_writes } = answer;
        let is_member = is_member_at_head(record, member, summary);
        let head_state = match verdict {
            Verdict::HoldsHead => HeadState::Intact,
            Verdict::Behind { .. } if is_member && !summary.is_damaged => HeadState::Interrupted,
            _ => HeadState::Missing,
        };
        // Retained writes carry their checksums, so they are valid although the image may not be.
        let has_valid_log = matches!(verdict, Verdict::HoldsHead | Verdict::Behind { .. });
        Self {
            node: member.node.clone(),
            disk_id: member.disk_id,
            incarnation: member.incarnation,
            head_state,
            sequence: summary.sequence,
            lacks_retained_writes: lacks_retained_writes && is_member,
            loadable_sequence: last_head_write.filter(|_| has_valid_log && !lacks_retained_writes),
            is_intact: summary.is_intact(),
            history: None,
        }
    }
}

/// The evidence of an owner that has found no proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReportedEvidence {
    pub replicas: Vec<ReplicaEvidence>,
    pub recorded_acked_sequence: Sequence,
    pub has_lost_acked_position: bool,
}
