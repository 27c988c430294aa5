//! The replicas' histories and verdicts, from their answers to a query.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    iter::successors,
};

use mirrorvol_api::{
    self as api, CountBound, GenerationInfo, ReplicaLineage, ReplicaPosition, ReplicaState,
    VolumeLineage,
};
use mirrorvol_core::{
    classification::{Verdict, classify_replica, extract_ancestry, settle_prepared},
    counter::Sequence,
    id::{Name, join_names},
    lineage::{ChangeReason, Generation, GenerationId, Lineage, Position},
    message::ReplicaDetails,
    record::VolumeRecord,
    replica::ReplicaSummary,
};

use super::assessment::{Assessment, is_head_member};
use crate::observations::{find_report, is_quarantined};

pub const MIXED_IMAGE_DESCRIPTION: &str =
    "partly resynced or damaged: its image is mixed, with blocks from different points in time";

pub const SNAPSHOT_COUNT_WARNING: &str = "The counts of writes include those that maintain \
    snapshots, so the side with the higher count may have fewer writes of clients.";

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

    /// Returns whether sequence numbers may also count the writes that maintain snapshots.
    pub fn has_snapshot_writes(&self) -> bool {
        let mut volumes = self.iter_replicas().map(|it| &it.volume).chain([&self.record.volume]);
        volumes.any(|volume| volume.snapshot_area.is_some())
    }

    /// Returns the replicas that are in sync by the record, and that confirmed it by their answer.
    pub fn iter_current(&self, assessment: &Assessment) -> impl Iterator<Item = &ReplicaDetails> {
        self.iter_replicas().filter(|details| {
            self.classify_details(details) == Verdict::HoldsHead
                && !is_newer_than_record(self.record, details)
                && self
                    .record
                    .membership
                    .head
                    .iter()
                    .any(|head| head.members.contains(&details.member))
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
    (
        after.volume.id,
        after.membership.epoch,
        &after.membership.owner,
        &after.membership.head,
        &after.membership.assignments,
    ) == (
        before.volume.id,
        before.membership.epoch,
        &before.membership.owner,
        &before.membership.head,
        &before.membership.assignments,
    )
}

/// Returns whether the replica has seen more than `record`, which was read after it answered.
pub fn is_newer_than_record(record: &VolumeRecord, details: &ReplicaDetails) -> bool {
    explain_outdated_record(record, details).is_some()
}

fn explain_outdated_record(record: &VolumeRecord, details: &ReplicaDetails) -> Option<String> {
    let verdict = classify_replica(record, None, &details.member, &details.summary);
    let (epoch, size_bytes) = (details.fence.epoch, details.volume.size_bytes);
    if verdict == Verdict::MetadataOutdated {
        Some(verdict.to_string())
    } else if epoch > record.membership.epoch {
        Some(format!("metadata outdated: it has seen epoch {epoch}, later than the recorded one"))
    } else if size_bytes > record.volume.size_bytes {
        Some(format!("metadata outdated: it has {size_bytes} bytes, more than the recorded size"))
    } else if !record
        .attachments
        .build_list()
        .can_replace(&details.label.attachments, &details.summary)
        || record.build_label().has_outdated_readers(&details.label)
    {
        Some("metadata outdated: it has later attachments than the recorded ones".into())
    } else {
        None
    }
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

pub const INCOMPLETE_PROMOTION_WARNING: &str = "A damaged or partly resynced replica was promoted. Its \
    history may lack any earlier block, and read as zeros there. The replicas from before that promotion \
    may hold the only copy, even without a write since the fork.";

/// Returns whether `history` has the promotion of an incomplete replica that `other` does not have.
/// Positions then do not count the writes that only `other` holds. `None` is an unknown history.
pub fn has_incomplete_promotion(history: &Lineage, other: Option<&Lineage>) -> bool {
    let first_number = other.and_then(Lineage::get_first).map_or(0, |first| first.number);
    history.iter_from(first_number).any(|entry| {
        entry.reason == ChangeReason::ForcedIncomplete && other.is_none_or(|it| !it.contains(entry))
    })
}

/// Returns whether the quarantined replica on `node` may hold blocks that the promoted one lacked.
fn precedes_incomplete_promotion(survey: &Survey, node: &Name) -> bool {
    let details = survey.answers.get(node).and_then(Answer::get_details);
    is_quarantined(survey.record, node)
        && (survey.ancestry.as_ref())
            .is_some_and(|it| has_incomplete_promotion(it, details.map(|it| &it.summary.lineage)))
}

type GenerationIndex<'a> = HashMap<GenerationId, &'a Generation>;

/// Where one replica's history leaves the other side of a divergence.
struct Fork {
    /// `None` if no reachable replica links both sides. `write_count` is then a lower bound.
    generation: Option<GenerationId>,
    /// `None` for a mixed image, which its position does not describe.
    write_count: Option<u64>,
}

/// Returns the last position that both histories contain, if `generations` links them.
fn find_common_position(
    generations: &GenerationIndex,
    first: Position,
    second: Position,
) -> Option<Position> {
    let iter_ancestors = |last| {
        successors(Some(last), |position: &Position| {
            let entry = generations.get(&position.generation)?;
            Some(Position { generation: entry.parent_id, sequence: entry.start_sequence })
        })
    };
    let ends: HashMap<_, _> =
        iter_ancestors(second).map(|it| (it.generation, it.sequence)).collect();
    let common = iter_ancestors(first).find(|it| ends.contains_key(&it.generation))?;
    let sequence = common.sequence.min(ends[&common.generation]);
    generations.contains_key(&common.generation).then_some(Position { sequence, ..common })
}

/// Compares a quarantined replica with the head, and any other replica with the quarantined ones.
fn find_fork(survey: &Survey, generations: &GenerationIndex, node: &Name) -> Option<Fork> {
    let (record, head) = (survey.record, survey.record.membership.head.as_ref()?);
    let branch = record.membership.quarantined.iter().find(|branch| branch.node == *node);
    let (position, resync_epoch) = match survey.answers.get(node)? {
        Answer::Replica(details) => (details.summary.get_position(), details.summary.resync_epoch),
        Answer::Unreachable(_) => (branch?.position, branch?.resync_epoch),
        Answer::Missing => return None,
    };
    let other_side = if branch.is_some() {
        let others = survey.iter_replicas().filter(|it| !is_quarantined(record, &it.member.node));
        let positions = others.map(|details| details.summary.get_position());
        let last = positions.filter(|it| it.generation == head.id).max_by_key(|it| it.sequence);
        let start = Position { generation: head.id, sequence: head.start_sequence };
        vec![last.or((position.generation != head.id).then_some(start))?]
    } else {
        record.membership.quarantined.iter().map(|branch| branch.position).collect()
    };
    let forks = other_side.into_iter().map(|other| {
        match find_common_position(generations, position, other) {
            Some(common) => (common.sequence, Some(common.generation)),
            // No quarantined history descends from the head.
            None => (other.sequence.min(head.start_sequence), None),
        }
    });
    let forks: Vec<_> = forks.collect();
    let &(sequence, generation) = forks.iter().min()?;
    Some(Fork {
        generation: generation.filter(|_| forks.iter().all(|(_, id)| id.is_some())),
        write_count: (resync_epoch.is_none() && !precedes_incomplete_promotion(survey, node))
            .then(|| position.sequence.count_writes_since(sequence)),
    })
}

/// Returns no count where it would be neither an upper bound nor an informative lower one.
fn bound_write_count(survey: &Survey, fork: &Fork) -> (Option<u64>, CountBound) {
    match (fork.generation, survey.has_snapshot_writes()) {
        (Some(_), false) => (fork.write_count, CountBound::Exact),
        (Some(_), true) => (fork.write_count, CountBound::AtMost),
        (None, false) => (fork.write_count.filter(|&count| count > 0), CountBound::AtLeast),
        (None, true) => (None, CountBound::AtMost),
    }
}

fn list_warnings(survey: &Survey, replicas: &[ReplicaLineage]) -> Vec<String> {
    let mut warnings = Vec::new();
    if replicas.iter().any(|replica| precedes_incomplete_promotion(survey, &replica.node)) {
        warnings.push(INCOMPLETE_PROMOTION_WARNING.into());
    }
    let is_fork_unknown =
        replicas.iter().any(|it| it.is_quarantined && it.fork_generation_id.is_none());
    let awaited = replicas.iter().filter(|replica| {
        replica.verdict == api::Verdict::Unreachable
            && match replica.is_quarantined {
                true => replica.fork_generation_id.is_none(),
                false => survey.ancestry.is_none() && is_head_member(survey.record, &replica.node),
            }
    });
    let nodes = join_names(awaited.map(|replica| &replica.node));
    if is_fork_unknown && !nodes.is_empty() {
        warnings.push(format!(
            "The histories have forked. Start or reconnect {nodes} to see where, and the writes of \
             each side."
        ));
    }
    if survey.has_snapshot_writes() && replicas.iter().any(|it| it.writes_since_fork.is_some()) {
        warnings.push(SNAPSHOT_COUNT_WARNING.into());
    }
    warnings
}

pub fn describe_lineage(survey: &Survey, assessment: &Assessment) -> VolumeLineage {
    let record = survey.record;
    let histories = survey.iter_replicas().flat_map(|details| details.summary.lineage.iter());
    let by_number: BTreeMap<_, _> = histories
        .chain(&record.membership.head)
        .map(|entry| ((entry.number, entry.id), entry))
        .collect();
    let by_id: GenerationIndex = by_number.values().map(|&entry| (entry.id, entry)).collect();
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
        let fork = find_fork(survey, &by_id, &assignment.node);
        let (writes_since_fork, count_bound) =
            fork.as_ref().map(|fork| bound_write_count(survey, fork)).unwrap_or_default();
        let reason = match position.as_ref().is_some_and(|position| position.is_resyncing) {
            true => format!("{reason}; {MIXED_IMAGE_DESCRIPTION}"),
            false => reason,
        };
        Some(ReplicaLineage {
            node: assignment.node.clone(),
            state,
            verdict,
            reason,
            position,
            is_quarantined: is_quarantined(record, &assignment.node),
            writes_since_fork,
            count_bound,
            fork_generation_id: fork.and_then(|fork| fork.generation).map(|id| id.to_string()),
        })
    });
    let replicas: Vec<_> = replicas.collect();
    VolumeLineage {
        name: record.name.clone(),
        head: record.membership.head.as_ref().map(|head| head.id.to_string()),
        generations: generations.collect(),
        warnings: list_warnings(survey, &replicas),
        replicas,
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
        _ => match explain_outdated_record(survey.record, details) {
            Some(reason) => return (api::Verdict::MetadataOutdated, reason),
            None => survey.classify_details(details),
        },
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
    use mirrorvol_api::{GraphEntry, LineageGraph};
    use mirrorvol_core::{
        counter::Epoch, lineage::ChangeReason, record::Branch, snapshot::SnapshotArea,
    };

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

    #[test]
    fn blank_replica_that_is_newer_than_the_record_holds_no_descendant() {
        let mut divergence = Divergence::new();
        let nodes: Vec<_> = divergence.answers.keys().map(Name::to_string).collect();
        for node in &nodes {
            let summary = &mut divergence.edit_details(node).summary;
            (summary.lineage, summary.is_quarantined) = (Lineage::default(), false);
        }
        divergence.edit_details(&nodes[0]).fence.epoch = Epoch(99);
        divergence.edit_details(&nodes[1]).volume.size_bytes += 512;
        let replicas = build_graph(&divergence).replicas;
        for (replica, expected) in replicas.iter().zip(["has seen epoch 99", "bytes"]) {
            assert_eq!(replica.verdict, api::Verdict::MetadataOutdated);
            assert!(replica.reason.contains(expected), "{}", replica.reason);
        }
    }

    fn stop_nodes(divergence: &mut Divergence, nodes: &[&str]) {
        for node in nodes {
            divergence.fleet.stop_node(node);
            divergence.answers.insert(node.parse().unwrap(), Answer::Unreachable("down".into()));
        }
    }

    /// Appends a generation to the replica on `node`, and makes it the head.
    fn commit_generation(divergence: &mut Divergence, node: &str, reason: ChangeReason) {
        let ReplicaDetails { summary, member, .. } = divergence.edit_details(node);
        let (parent, members) = (summary.lineage.get_last(), vec![member.clone()]);
        let head = Generation::new(parent, summary.sequence, Epoch(3), members, reason, 1);
        summary.lineage.append_generation(head.clone());
        summary.is_quarantined = false;
        divergence.fleet.edit_record().membership.head = Some(head);
    }

    fn build_graph(divergence: &Divergence) -> LineageGraph {
        let (view, record) = (&divergence.fleet.view, divergence.fleet.get_record());
        let survey = Survey::new(record, divergence.answers.clone());
        LineageGraph::from_lineage(describe_lineage(&survey, &Assessment::new(view, record)), 9)
    }

    fn list_counts(graph: &LineageGraph) -> Vec<String> {
        let format_count = |replica: &ReplicaLineage| match replica.writes_since_fork {
            Some(count) => format!("{}{count}", replica.count_bound.get_prefix()),
            None => "unknown".into(),
        };
        graph.replicas.iter().map(format_count).collect()
    }

    fn list_fork_numbers(graph: &LineageGraph) -> Vec<u64> {
        let numbers = graph.rows.iter().filter_map(|row| match &row.entry {
            GraphEntry::Generation { generation, is_fork: true, .. } => Some(generation.number),
            _ => None,
        });
        numbers.collect()
    }

    #[test]
    fn counts_that_include_snapshot_writes_are_upper_bounds() {
        let mut divergence = Divergence::new();
        assert_eq!(list_counts(&build_graph(&divergence)), ["20", "20", "5"]);
        let volume = &mut divergence.edit_details("node-0-0").volume;
        volume.snapshot_area = Some(SnapshotArea::DEFAULT);
        let graph = build_graph(&divergence);
        assert_eq!(list_counts(&graph), ["at most 20", "at most 20", "at most 5"]);
        assert_eq!(graph.warnings, [SNAPSHOT_COUNT_WARNING]);
    }

    #[test]
    fn second_promotion_is_not_shown_as_the_fork() {
        let mut divergence = Divergence::new();
        let summary = &divergence.edit_details("node-2-0").summary;
        let branch = Branch::from_summary("node-2-0".parse().unwrap(), summary);
        divergence.fleet.edit_record().membership.quarantined = vec![branch];
        commit_generation(&mut divergence, "node-0-0", ChangeReason::Forced);
        let graph = build_graph(&divergence);
        assert_eq!(list_counts(&graph), ["20", "20", "5"]);
        assert_eq!(list_fork_numbers(&graph), [1]);

        stop_nodes(&mut divergence, &["node-2-0"]);
        let graph = build_graph(&divergence);
        assert_eq!(list_counts(&graph), ["at least 15", "at least 15", "unknown"]);
        assert_eq!(list_fork_numbers(&graph), [0; 0]);
        assert!(graph.warnings[0].contains("Start or reconnect node-2-0 to see where"));
    }

    #[test]
    fn fork_is_shown_or_its_nodes_are_named_while_the_promoted_side_is_down() {
        for (is_head_forced, expected_count) in [(true, "20"), (false, "at least 15")] {
            let mut divergence = Divergence::new();
            if !is_head_forced {
                commit_generation(&mut divergence, "node-2-0", ChangeReason::OwnerChanged);
            }
            stop_nodes(&mut divergence, &["node-1-0", "node-2-0"]);
            let graph = build_graph(&divergence);
            assert_eq!(list_counts(&graph), [expected_count, expected_count, "unknown"]);
            assert_eq!(list_fork_numbers(&graph) == [1], is_head_forced);
            assert_eq!(graph.warnings.concat().contains("node-2-0 to see where"), !is_head_forced);
        }
    }

    #[test]
    fn replica_that_is_behind_does_not_move_the_fork() {
        let mut divergence = Divergence::new();
        divergence.fleet.edit_record().membership.quarantined.pop();
        let summary = &mut divergence.edit_details("node-1-0").summary;
        summary.lineage = summary.lineage.iter().take(1).cloned().collect();
        (summary.sequence, summary.is_quarantined) = (Sequence(3), false);
        assert_eq!(list_counts(&build_graph(&divergence)), ["20", "0", "5"]);
    }

    #[test]
    fn partly_resynced_replica_is_called_mixed_and_has_no_count() {
        let mut divergence = Divergence::new();
        divergence.edit_details("node-0-0").summary.resync_epoch = Some(Epoch(2));
        let graph = build_graph(&divergence);
        assert!(graph.replicas[0].reason.contains("its image is mixed"), "{:?}", graph.replicas[0]);
        assert_eq!(list_counts(&graph), ["unknown", "20", "5"]);
    }
}
