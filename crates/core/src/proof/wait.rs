//! Why no replica is proven current, and whose answer can change that.

use super::{Evidence, HeadState};
use crate::id::Name;

/// Why the record may come from a restored copy of etcd.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unconfirmed {
    /// `ConfirmationWait::AbsentNodes`.
    pub lacks_answers: bool,
    /// `ConfirmationWait::LostHistories`.
    pub lacks_histories: bool,
    /// Too few of the cluster's nodes have checked their witness counters.
    pub lacks_witnesses: bool,
}

/// Why the member with the highest position has no proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingProof {
    /// No member that holds the head has answered with a position at or above the acked position.
    NoMemberAtAckedPosition,
    /// The head's history lacks a write that a gateway has acknowledged.
    LostAckedPosition,
    /// A write that may have been acknowledged is on no replica that can supply it.
    LaterWriteUnavailable,
    /// Every member that has answered has later writes than the position that a client has read.
    ReadPositionUnavailable,
    /// Only a second member shows an old block that passes every check of disk format 1.
    UncomparedMember,
    /// The members have restarted, so only the absent nodes, disks or gateway can exclude a rollback.
    MissingAnswers,
    /// All have answered, but too few members hold the head to exclude a rollback.
    TooFewMembers,
    /// The volume needs no proof, but too few nodes can form its first generation.
    NoFirstGeneration,
}

/// At least one of `unconfirmed` and `missing_proof` is set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wait {
    pub unconfirmed: Option<Unconfirmed>,
    pub missing_proof: Option<MissingProof>,
    /// The assigned nodes that have not answered, in the order of their assignments.
    pub nodes: Vec<Name>,
    /// The nodes that have answered from another disk than the record names.
    pub former_disks: Vec<Name>,
    /// The gateway whose saved acked position is awaited.
    pub gateway: Option<Name>,
}

impl Wait {
    pub(super) fn new(evidence: &Evidence, missing_proof: Option<MissingProof>) -> Self {
        let unconfirmed = evidence.confirmation.err();
        let lacks_answers = unconfirmed.is_some_and(|it| it.lacks_answers);
        let needs_all_answers = missing_proof == Some(MissingProof::MissingAnswers);
        // The replicas that have answered cannot suffice, so a waived one is awaited again.
        let needs_replica = (missing_proof.is_some() && !needs_all_answers)
            || unconfirmed.is_some_and(|it| it.lacks_histories);
        let is_awaited = |node: &&Name| {
            needs_replica
                || ((lacks_answers || needs_all_answers) && !evidence.waived_nodes.contains(node))
        };
        let changed = evidence.replicas.iter().filter(|it| evidence.has_former_disk(it));
        let needs_gateway = needs_all_answers
            || (missing_proof == Some(MissingProof::UncomparedMember)
                && !evidence.record.is_clean_release());
        Self {
            unconfirmed,
            missing_proof,
            nodes: evidence.iterate_absent_nodes().filter(is_awaited).cloned().collect(),
            former_disks: changed.map(|it| &it.node).filter(is_awaited).cloned().collect(),
            gateway: evidence.awaited_gateway.filter(|_| needs_gateway).cloned(),
        }
    }

    pub fn lacks_witnesses(&self) -> bool {
        self.unconfirmed.is_some_and(|it| it.lacks_witnesses)
    }

    /// Yields the assigned nodes and the gateway that are awaited.
    pub fn iterate_names(&self) -> impl Iterator<Item = &Name> {
        self.nodes.iter().chain(&self.former_disks).chain(&self.gateway)
    }
}

impl<'a> Evidence<'a> {
    /// Yields the assigned nodes that have not answered, and whose answer can end a refusal of I/O.
    /// A replica outside the head can only complete the proof of a member, or the confirmation.
    pub fn iterate_absent_nodes(&self) -> impl Iterator<Item = &'a Name> {
        let record = self.record;
        let has_candidate = self.replicas.iter().any(|it| it.head_state == HeadState::Intact);
        let assigned = record.membership.assignments.iter().map(|assignment| &assignment.node);
        assigned.filter(|node| self.find_replica(node).is_none()).filter(move |&node| {
            record.membership.head.as_ref().is_none_or(|head| head.find_member(node).is_some())
                || (has_candidate
                    && (self.confirmation.is_err()
                        || record.iterate_evidence_nodes().any(|it| it == node)))
        })
    }
}
