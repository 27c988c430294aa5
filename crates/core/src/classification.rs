//! Classification: what a replica's lineage says about its data.

use std::fmt;

use crate::{
    counter::Sequence,
    forks::find_recorded_fork,
    lineage::{ChangeReason, Generation, Lineage, Member},
    proof::find_unproven_position_fork,
    record::VolumeRecord,
    replica::ReplicaSummary,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// It has no history, and needs a full copy.
    Blank,
    /// No replica has supplied the head's ancestry yet.
    Pending,
    /// It has activated a descendant of the head.
    MetadataOutdated,
    Diverged(Divergence),
    /// It is a member of the head and holds it. It is current only with a proof.
    HoldsHead,
    /// `common_sequence` is the last write shared with the head, if bitmaps can be trusted from it.
    Behind {
        common_sequence: Option<Sequence>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Divergence {
    AlreadyQuarantined,
    BeyondHistory,
    IncompletePromotion,
    NotAnAncestor,
    WritesPastFork {
        fork_sequence: Sequence,
    },
    /// Its node has saved writes that the head lacks, and the record does not show that they were
    /// unacknowledged. A summary omits the writes of a resync, so `classify_replica` never returns this.
    UnprovenWrites,
    ResyncBeforeForce,
    ResyncFromOtherHistory,
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Blank => write!(formatter, "blank: it has no history"),
            Self::Pending => write!(formatter, "pending: no reachable replica holds the head"),
            Self::MetadataOutdated => {
                write!(formatter, "metadata outdated: it holds a descendant of the recorded head")
            }
            Self::Diverged(divergence) => write!(formatter, "diverged: {divergence}"),
            Self::HoldsHead => write!(formatter, "member of the head generation"),
            Self::Behind { common_sequence: Some(sequence) } => {
                write!(formatter, "behind: it shares the head's writes up to sequence {sequence}")
            }
            Self::Behind { common_sequence: None } => {
                write!(formatter, "behind: all its regions must be compared")
            }
        }
    }
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::AlreadyQuarantined => {
                write!(formatter, "it stays quarantined until `volume resolve`")
            }
            Self::BeyondHistory => {
                write!(
                    formatter,
                    "it is older than the retained history, and may not be part of it"
                )
            }
            Self::IncompletePromotion => {
                write!(formatter, "it may hold blocks that the incomplete promoted replica lacks")
            }
            Self::NotAnAncestor => {
                write!(formatter, "its last generation is not in the head's ancestry")
            }
            Self::UnprovenWrites => {
                write!(formatter, "it holds writes past the fork that may have been acknowledged")
            }
            Self::WritesPastFork { fork_sequence } => {
                write!(formatter, "it holds writes past the fork at sequence {fork_sequence}")
            }
            Self::ResyncBeforeForce => {
                write!(formatter, "it holds blocks of a history that a forced promotion replaced")
            }
            Self::ResyncFromOtherHistory => {
                write!(formatter, "it holds blocks of a generation outside the head's ancestry")
            }
        }
    }
}

/// Returns the ancestry of the record's head, if `summary` holds the head, active or prepared.
pub fn extract_ancestry(record: &VolumeRecord, summary: &ReplicaSummary) -> Option<Lineage> {
    let mut summary = summary.clone();
    settle_prepared(record, None, &mut summary);
    (summary.lineage.get_last_id() == record.get_head_id()).then_some(summary.lineage)
}

/// Activates the prepared entry if it is known to be committed, and returns whether it did.
/// Any other prepared entry is ignored: the writes after its start belong to its parent.
pub fn settle_prepared(
    record: &VolumeRecord,
    ancestry: Option<&Lineage>,
    summary: &mut ReplicaSummary,
) -> bool {
    let is_committed = summary.prepared.as_ref().is_some_and(|entry| {
        // The head names its parent, even while no replica supplies `ancestry`.
        record
            .membership
            .head
            .as_ref()
            .is_some_and(|head| [head.id, head.parent_id].contains(&entry.id))
            || ancestry.is_some_and(|chain| chain.contains(entry))
            // A fork names a former head, which may be older than `ancestry`.
            || record.membership.forks.values().any(|fork| fork.generation == entry.id)
    });
    if is_committed {
        summary.activate_prepared();
    }
    is_committed
}

/// Returns whether the replica's lineage ends with the head, and the head names this replica.
pub fn is_member_at_head(record: &VolumeRecord, member: &Member, summary: &ReplicaSummary) -> bool {
    record.membership.head.as_ref().is_some_and(|head| {
        head.id == summary.lineage.get_last_id()
            && head.find_member(&member.node).is_some_and(|named| {
                (named.disk_id, named.instance) == (member.disk_id, member.instance)
            })
    })
}

/// Returns the generations of `ancestry` that other owners committed after the replica's unfinished
/// resync, oldest first. `None` without such a resync, or if `ancestry` lacks its generation.
pub fn list_stream_successors<'a>(
    ancestry: &'a Lineage,
    summary: &ReplicaSummary,
) -> Option<impl Iterator<Item = &'a Generation> + use<'a>> {
    let epoch = summary.resync_epoch?;
    let number = match summary.stream_generation.map(|id| ancestry.iter().rfind(|it| it.id == id)) {
        Some(entry) => entry?.number,
        // Only the epoch is left to order it.
        None => ancestry.iter().rfind(|entry| entry.epoch <= epoch).map_or(0, |entry| entry.number),
    };
    // An owner's promotion precedes its resyncs, so a later one with its epoch is another owner's.
    let later = ancestry.iter_from(number + 1).map(|entry| &**entry);
    Some(later.skip_while(move |entry| entry.epoch == epoch && !entry.is_forced()))
}

fn find_stream_divergence(
    record: &VolumeRecord,
    ancestry: &Lineage,
    member: &Member,
    summary: &ReplicaSummary,
) -> Option<Divergence> {
    if summary.resync_epoch? < record.membership.last_forced_epoch {
        return Some(Divergence::ResyncBeforeForce);
    }
    let Some(successors) = list_stream_successors(ancestry, summary) else {
        let origin = record.find_assignment(&member.node).and_then(|it| it.stream_origin);
        let is_recorded = origin == summary.stream_generation.zip(summary.resync_epoch);
        return (!is_recorded).then_some(Divergence::ResyncFromOtherHistory);
    };
    let mut successors = successors.peekable();
    let fork_sequence = successors.peek()?.start_sequence;
    if successors.any(Generation::is_forced) {
        return Some(Divergence::ResyncBeforeForce);
    }
    // A later owner that started below the writes of an unfinished resync had lost them.
    (summary.stream_acked_sequence > fork_sequence)
        .then_some(Divergence::WritesPastFork { fork_sequence })
}

/// Returns the reason of the generation that promotes the replica with `summary`.
pub fn select_promotion_reason(summary: &ReplicaSummary) -> ChangeReason {
    match summary.resync_epoch {
        Some(_) => ChangeReason::ForcedIncomplete,
        None => ChangeReason::Forced,
    }
}

/// Classifies the replica on `member`, after `settle_prepared`. The first matching rule applies.
pub fn classify_replica(
    record: &VolumeRecord,
    ancestry: Option<&Lineage>,
    member: &Member,
    summary: &ReplicaSummary,
) -> Verdict {
    if summary.is_quarantined {
        return Verdict::Diverged(Divergence::AlreadyQuarantined);
    }
    let last = summary.lineage.get_last();
    if last.is_none() && summary.resync_epoch.is_none() {
        return Verdict::Blank;
    }
    let is_ahead = match &record.membership.head {
        Some(head) => summary.lineage.find_child(head).is_some(),
        None => last.is_some(),
    };
    if is_ahead || last.is_some_and(|last| last.epoch > record.membership.epoch) {
        return Verdict::MetadataOutdated;
    }
    let Some(ancestry) = ancestry else { return Verdict::Pending };

    let mut common_sequence = last.map(|_| summary.sequence);
    if let Some(last) = last.filter(|last| last.id != record.get_head_id()) {
        let is_before_history =
            ancestry.get_first().is_some_and(|first| last.number + 1 < first.number);
        match ancestry.find_child(last) {
            Some(child) => {
                common_sequence = Some(summary.sequence.min(child.start_sequence));
                if let Some(child) = ancestry.find_takeover(last)
                    && let fork_sequence = child.start_sequence
                    && summary.sequence > fork_sequence
                    && (child.is_forced() || summary.acked_sequence > fork_sequence)
                {
                    return Verdict::Diverged(Divergence::WritesPastFork { fork_sequence });
                }
                // A replica learns of an acknowledgement late, so any of these writes may have had one.
                if let Some(fork_sequence) = find_unproven_position_fork(ancestry, summary)
                    && find_recorded_fork(record, &member.node, summary).is_none()
                {
                    return Verdict::Diverged(Divergence::WritesPastFork { fork_sequence });
                }
            }
            None if !is_before_history => return Verdict::Diverged(Divergence::NotAnAncestor),
            // The owner of its unfinished resync has classified its earlier history.
            None if summary.stream_generation.is_some() => {
                common_sequence = Some(summary.acked_sequence.max(last.start_sequence));
            }
            None => match find_recorded_fork(record, &member.node, summary) {
                Some(sequence) => common_sequence = Some(sequence),
                None => return Verdict::Diverged(Divergence::BeyondHistory),
            },
        }
    }
    if let Some(divergence) = find_stream_divergence(record, ancestry, member, summary) {
        return Verdict::Diverged(divergence);
    }
    let mut successors = last.into_iter().flat_map(|last| ancestry.iter_from(last.number + 1));
    if successors.any(|entry| entry.reason == ChangeReason::ForcedIncomplete) {
        return Verdict::Diverged(Divergence::IncompletePromotion);
    }
    if is_member_at_head(record, member, summary) && summary.resync_epoch.is_none() {
        return Verdict::HoldsHead;
    }
    // A promoted replica may have been partly resynced, so its position does not give its content.
    let is_across_forced =
        last.is_some_and(|last| record.membership.last_forced_epoch > last.epoch);
    Verdict::Behind { common_sequence: common_sequence.filter(|_| !is_across_forced) }
}

#[cfg(test)]
mod tests;
