//! The replicas' histories and verdicts, from their answers to a query.

use std::collections::{BTreeMap, HashSet};

use mirrorvol_api::{
    self as api, GenerationInfo, ReplicaLineage, ReplicaPosition, ReplicaState, VolumeLineage,
};
use mirrorvol_core::{
    classification::{Verdict, classify_replica, extract_ancestry, settle_prepared},
    counter::Sequence,
    id::Name,
    lineage::{Generation, GenerationId, Lineage},
    message::ReplicaDetails,
    record::VolumeRecord,
    replica::ReplicaSummary,
};

use super::assessment::{Assessment, find_report, is_quarantined};

/// A node's answer to `AdminRequest::QueryReplica`.
#[derive(Clone, Debug)]
pub enum Answer {
    Replica(Box<ReplicaDetails>),
    Missing,
    Unreachable(String),
}

/// The answers of a volume's nodes, with their committed prepared entries activated.
pub struct Survey<'a> {
    pub record: &'a VolumeRecord,
    pub ancestry: Option<Lineage>,
    pub answers: BTreeMap<Name, Answer>,
}

impl<'a> Survey<'a> {
    /// `record` must have been read after the answers, or a healthy replica can appear newer.
    pub fn new(record: &'a VolumeRecord, answers: BTreeMap<Name, Answer>) -> Self {
        let mut survey = Self { record, ancestry: None, answers };
        let ancestry =
            survey.iter_replicas().find_map(|entry| extract_ancestry(record, &entry.summary));
        for answer in survey.answers.values_mut() {
            if let Answer::Replica(details) = answer {
                settle_prepared(record, ancestry.as_ref(), &mut details.summary);
            }
        }
        Self { ancestry, ..survey }
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = &ReplicaDetails> {
        self.answers.values().filter_map(Answer::get_details)
    }

    pub fn classify_details(&self, details: &ReplicaDetails) -> Verdict {
        classify_replica(self.record, self.ancestry.as_ref(), &details.member, &details.summary)
    }

    /// Returns the replicas that are in sync by the record, and that confirmed it by their answer.
    pub fn iter_current(&self, assessment: &Assessment) -> impl Iterator<Item = &ReplicaDetails> {
        self.iter_replicas().filter(|details| {
            self.classify_details(details) == Verdict::HoldsHead
                && !is_newer_than_record(self.record, details)
                && self.record.head.iter().any(|head| head.members.contains(&details.member))
                && assessment.get_replica_state(&details.member.node) == Some(ReplicaState::InSync)
        })
    }
}

impl Answer {
    pub fn get_details(&self) -> Option<&ReplicaDetails> {
        match self {
            Self::Replica(details) => Some(details),
            _ => None,
        }
    }
}

/// Returns whether answers that nodes gave between the reads of `before` and `after` all describe
/// one volume, owner, head and set of assignments.
pub fn is_survey_consistent(before: &VolumeRecord, after: &VolumeRecord) -> bool {
    (after.volume.id, after.epoch, &after.owner, &after.head, &after.assignments)
        == (before.volume.id, before.epoch, &before.owner, &before.head, &before.assignments)
}

/// Returns whether the replica has seen more than `record`, which was read after it answered.
pub fn is_newer_than_record(record: &VolumeRecord, details: &ReplicaDetails) -> bool {
    details.fence.epoch > record.epoch
        || details.volume.size_bytes > record.volume.size_bytes
        || classify_replica(record, None, &details.member, &details.summary)
            == Verdict::MetadataOutdated
}

pub fn describe_position(summary: &ReplicaSummary) -> Option<ReplicaPosition> {
    summary.lineage.get_last().map(|last| ReplicaPosition {
        generation_id: last.id.to_string(),
        generation_number: last.number,
        sequence: summary.sequence,
        acked_sequence: summary.acked_sequence,
        is_resyncing: summary.resync_epoch.is_some(),
    })
}

/// Returns the last write that both hold, if their retained histories have a common generation.
pub fn find_fork_sequence(first: &ReplicaSummary, second: &ReplicaSummary) -> Option<Sequence> {
    let common = first.lineage.iter().rev().find(|entry| second.lineage.contains(entry))?;
    let get_end = |summary: &ReplicaSummary| {
        summary.lineage.find_child(common).map_or(summary.sequence, |child| child.start_sequence)
    };
    Some(get_end(first).min(get_end(second)))
}

/// Returns the writes of the replica on `node` that the other side of a divergence lacks.
fn count_writes_since_fork(survey: &Survey, node: &Name) -> Option<u64> {
    let record = survey.record;
    record.quarantined.first()?;
    let branch = record.quarantined.iter().find(|branch| branch.node == *node);
    let summary = survey.answers.get(node)?.get_details().map(|details| &details.summary);
    let sequence = summary.map(|it| it.sequence).or(branch.map(|it| it.position.sequence))?;
    let other_side = (survey.iter_replicas())
        .filter(|other| is_quarantined(record, &other.member.node) != branch.is_some());
    let fork_sequence = other_side.filter_map(|other| find_fork_sequence(summary?, &other.summary));
    // Without both lineages, the fork is known to be no later than the last promotion.
    let find_promotion = || survey.ancestry.as_ref()?.iter().rev().find(|it| it.is_forced());
    let fork_sequence = fork_sequence.min().or_else(|| Some(find_promotion()?.start_sequence))?;
    Some(sequence.count_writes_since(fork_sequence))
}

pub fn describe_lineage(survey: &Survey, assessment: &Assessment) -> VolumeLineage {
    let record = survey.record;
    let histories = survey.iter_replicas().flat_map(|details| details.summary.lineage.iter());
    let by_number: BTreeMap<_, _> =
        histories.chain(&record.head).map(|entry| ((entry.number, entry.id), entry)).collect();
    let mut ancestor_ids = HashSet::from([record.get_head_id()]);
    let generations = by_number.into_values().rev().map(|entry| {
        let is_head_ancestor = ancestor_ids.contains(&entry.id);
        ancestor_ids.extend(is_head_ancestor.then_some(entry.parent_id));
        describe_generation(entry, is_head_ancestor)
    });
    let replicas = assessment.iter_replicas().filter_map(|(assignment, state)| {
        let answer = survey.answers.get(&assignment.node)?;
        let (verdict, reason) = explain_answer(survey, &assignment.node, answer, state);
        let position = answer.get_details().and_then(|details| describe_position(&details.summary));
        Some(ReplicaLineage {
            node: assignment.node.clone(),
            state,
            verdict,
            reason,
            position,
            is_quarantined: is_quarantined(record, &assignment.node),
            writes_since_fork: count_writes_since_fork(survey, &assignment.node),
        })
    });
    VolumeLineage {
        name: record.name.clone(),
        head: record.head.as_ref().map(|head| head.id.to_string()),
        generations: generations.collect(),
        replicas: replicas.collect(),
    }
}

fn describe_generation(entry: &Generation, is_head_ancestor: bool) -> GenerationInfo {
    GenerationInfo {
        id: entry.id.to_string(),
        number: entry.number,
        parent_id: (entry.parent_id != GenerationId::NONE).then(|| entry.parent_id.to_string()),
        start_sequence: entry.start_sequence,
        epoch: entry.epoch,
        members: entry.members.iter().map(|member| member.node.clone()).collect(),
        reason: entry.reason.to_string(),
        is_forced: entry.is_forced(),
        is_head_ancestor,
    }
}

fn explain_answer(
    survey: &Survey,
    node: &Name,
    answer: &Answer,
    state: ReplicaState,
) -> (api::Verdict, String) {
    let details = match answer {
        Answer::Replica(details) => details,
        Answer::Missing => return (api::Verdict::Blank, Verdict::Blank.to_string()),
        Answer::Unreachable(cause) => return (api::Verdict::Unreachable, cause.clone()),
    };
    // The quarantine mark hides the finding that caused it.
    let summary = ReplicaSummary { is_quarantined: false, ..details.summary.clone() };
    let unmarked =
        classify_replica(survey.record, survey.ancestry.as_ref(), &details.member, &summary);
    let verdict = match unmarked {
        Verdict::Diverged(_) => unmarked,
        _ if is_newer_than_record(survey.record, details) => Verdict::MetadataOutdated,
        _ => survey.classify_details(details),
    };
    let category = match verdict {
        Verdict::HoldsHead if state == ReplicaState::InSync => api::Verdict::Current,
        Verdict::HoldsHead => {
            let reported = find_report(survey.record, node).and_then(|entry| entry.reason.clone());
            let default = "it holds the head generation, but no owner has proved it current";
            return (api::Verdict::Unproven, reported.unwrap_or_else(|| default.into()));
        }
        Verdict::Blank => api::Verdict::Blank,
        Verdict::Pending => api::Verdict::Pending,
        Verdict::MetadataOutdated => api::Verdict::MetadataOutdated,
        Verdict::Diverged(_) => api::Verdict::Diverged,
        Verdict::Behind { .. } => api::Verdict::Behind,
    };
    (category, verdict.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Divergence;

    #[test]
    fn both_branches_appear_with_the_cause_of_the_quarantine() {
        let Divergence { fleet, answers } = Divergence::new();
        let record = fleet.get_record();
        let assessment = Assessment::new(&fleet.view, record);
        let lineage = describe_lineage(&Survey::new(record, answers), &assessment);
        let mut generations: Vec<_> = lineage
            .generations
            .iter()
            .map(|entry| (entry.number, entry.is_head_ancestor))
            .collect();
        generations.sort();
        assert_eq!(generations, [(1, true), (2, false), (2, true)]);
        let verdicts: Vec<_> = lineage.replicas.iter().map(|replica| replica.verdict).collect();
        assert_eq!(
            verdicts,
            [api::Verdict::Diverged, api::Verdict::Diverged, api::Verdict::Current]
        );
        assert!(lineage.replicas[0].reason.contains("not in the head's ancestry"));
    }
}
