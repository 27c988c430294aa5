//! What an operator's choice of one replica's history discards.
//!
//! The other replicas are classified against the head that the choice would produce, by the same
//! function that the owner uses afterwards.

use std::collections::BTreeMap;

use mirrorvol_api::{ChoicePreview, CountBound, DiscardedHistory};
use mirrorvol_core::{
    block::BLOCK_LENGTH,
    classification::{Verdict, classify_replica, select_promotion_reason},
    counter::Sequence,
    id::{Name, SnapshotId},
    lineage::{Generation, Lineage, Position},
    lost_blocks::MAX_LOST_EXTENT_COUNT,
    message::ReplicaDetails,
    record::{Branch, Membership, ReplicaState, VolumeRecord},
    replica::ReplicaSummary,
    saved_acked_position::{AckedPositionVerdict, classify_acked_position},
};

use super::{
    assessment::{Assessment, is_head_member},
    lineage::{
        Answer, INCOMPLETE_PROMOTION_WARNING, MIXED_IMAGE_DESCRIPTION, SNAPSHOT_COUNT_WARNING,
        Survey, describe_position, find_fork_sequence, has_incomplete_promotion,
    },
};
use crate::observations::find_report;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ChoiceError {
    #[error("it is not assigned to this volume; see `mirrorvol volume status`")]
    NotAssigned,
    #[error("it is blank; see `mirrorvol volume lineage` for the replicas that hold data")]
    Blank,
    #[error("{0}; start the node and try again")]
    Unreachable(String),
}

pub type SnapshotNames = BTreeMap<SnapshotId, String>;

pub struct Choice {
    pub preview: ChoicePreview,
    /// The histories to erase, as far as their positions are known.
    pub discards: Vec<Branch>,
    /// Replicas whose writes the kept one holds. Any that is quarantined is erased too. Neither the
    /// preview nor its token covers them, because an owner may quarantine one at any moment.
    pub lossless_discards: Vec<Branch>,
    /// The kept replica is in sync already.
    pub is_current: bool,
    /// Those of `ChoicePreview::lost_snapshots`.
    pub lost_snapshot_ids: Vec<SnapshotId>,
}

/// Returns whether both describe the same writes. A change of generation alone does not matter.
pub fn has_same_content(first: &Branch, second: &Branch) -> bool {
    let position = Position { generation: first.position.generation, ..second.position };
    *first == Branch { position, ..second.clone() }
}

/// Returns whether the owner has recorded the quarantine of `branch`, or has reported that its
/// replica needs none or does not answer. The report of a commit can precede that decision.
pub fn is_finding_recorded(record: &VolumeRecord, branch: &Branch) -> bool {
    record.find_assignment(&branch.node).is_none()
        || record.membership.quarantined.iter().any(|recorded| has_same_content(branch, recorded))
        || find_report(record, &branch.node).is_some_and(|report| {
            !report.may_have_diverged
                && (report.incarnation.is_some() || report.state == ReplicaState::Offline)
        })
}

/// `directories` has the snapshots of each replica whose snapshot directory was read.
pub fn evaluate_choice(
    survey: &Survey,
    assessment: &Assessment,
    directories: &BTreeMap<Name, SnapshotNames>,
    node: &Name,
) -> Result<Choice, ChoiceError> {
    let record = survey.record;
    let kept = match survey.answers.get(node).ok_or(ChoiceError::NotAssigned)? {
        Answer::Replica(details) => details,
        Answer::Missing => return Err(ChoiceError::Blank),
        Answer::Unreachable(cause) => return Err(ChoiceError::Unreachable(cause.clone())),
    };
    let position = describe_position(&kept.summary).ok_or(ChoiceError::Blank)?;
    // A replica that is merely behind a current one has the head's history already.
    let needs_promotion = matches!(survey.classify_details(kept), Verdict::Diverged(_))
        || survey.iter_current(assessment).next().is_none();
    let (future_record, ancestry) = match needs_promotion {
        true => simulate_promotion(record, kept),
        false => (record.clone(), survey.ancestry.clone()),
    };

    let (mut discarded, mut discards, mut warnings) = (Vec::new(), Vec::new(), Vec::new());
    let mut lossless_discards = Vec::new();
    let may_lack_blocks_of = |node: &Name| {
        let other = survey.answers[node].get_details().map(|details| &details.summary.lineage);
        ancestry.as_ref().is_some_and(|history| has_incomplete_promotion(history, other))
    };
    let count_bound =
        if survey.has_snapshot_writes() { CountBound::AtMost } else { CountBound::Exact };
    for (other, answer) in survey.answers.iter().filter(|(other, _)| *other != node) {
        let unknown = DiscardedHistory {
            node: other.clone(),
            position: None,
            fork_sequence: None,
            write_count: None,
            count_bound,
        };
        // An owner replaces the recorded branch by another diverged replica of that node.
        let is_absent = |branch: &&Branch| {
            answer.get_details().is_none_or(|details| {
                details.summary.instance != branch.instance
                    && !matches!(survey.classify_details(details), Verdict::Diverged(_))
            })
        };
        if let Some(branch) =
            record.membership.quarantined.iter().find(|it| it.node == *other).filter(is_absent)
        {
            discarded.push(unknown);
            discards.push(branch.clone());
        } else if let Answer::Replica(details) = answer {
            let summary = &details.summary;
            let classify = |summary| {
                classify_replica(&future_record, ancestry.as_ref(), &details.member, summary)
            };
            let unmarked = ReplicaSummary { is_quarantined: false, ..summary.clone() };
            if let Verdict::Behind { .. } = classify(&unmarked) {
                lossless_discards.push(Branch::from_summary(other.clone(), summary));
            } else if let Verdict::Diverged(_) = classify(summary) {
                let fork_sequence = find_fork_sequence(&kept.summary, summary);
                let write_count = fork_sequence
                    .filter(|_| summary.resync_epoch.is_none() && !may_lack_blocks_of(other))
                    .map(|fork| summary.sequence.count_writes_since(fork));
                let position = describe_position(summary);
                discarded.push(DiscardedHistory {
                    position,
                    fork_sequence,
                    write_count,
                    ..unknown
                });
                discards.push(Branch::from_summary(other.clone(), summary));
            }
        } else if matches!(answer, Answer::Unreachable(_)) && needs_promotion {
            discarded.extend(is_head_member(record, other).then_some(unknown));
            warnings.push(format!(
                "{other} did not answer. If it holds writes that {node} lacks, it is \
                 quarantined when it returns."
            ));
        }
    }
    if survey.has_snapshot_writes() && discarded.iter().any(|it| it.write_count.is_some()) {
        warnings.push(SNAPSHOT_COUNT_WARNING.into());
    }
    if kept.summary.resync_epoch.is_none()
        && discarded.iter().any(|it| may_lack_blocks_of(&it.node))
    {
        warnings.push(INCOMPLETE_PROMOTION_WARNING.into());
    }
    warnings.extend(describe_separate_histories(survey, &discarded));
    let conflict_risk = describe_missed_conflicts(record, kept).filter(|_| needs_promotion);
    if needs_promotion {
        warnings.extend(list_promotion_risks(record, kept));
    }
    warnings.extend(conflict_risk.clone());
    let lost_snapshots =
        find_lost_snapshots(record, directories, kept, needs_promotion, &discarded);
    if !lost_snapshots.is_empty() {
        warnings.push(describe_snapshot_loss(record, kept, &lost_snapshots));
    }
    if record.volume.snapshot_area.is_some() {
        let unread = discarded.iter().filter(|history| !directories.contains_key(&history.node));
        warnings.extend(unread.map(|DiscardedHistory { node: other, .. }| {
            format!("The snapshots on {other} are unknown. Those that {node} lacks are lost too.")
        }));
    }

    let mut hasher = blake3::Hasher::new_derive_key("mirrorvol choice token 1");
    let kept_branch = needs_promotion.then(|| Branch::from_summary(node.clone(), &kept.summary));
    hasher.update(
        format!("{} {node} {}", record.volume.id, record.membership.last_forced_epoch).as_bytes(),
    );
    for Branch { node, instance, position, resync_epoch } in kept_branch.iter().chain(&discards) {
        hasher.update(
            format!(" {node} {instance} {} {resync_epoch:?}", position.sequence).as_bytes(),
        );
    }
    for id in lost_snapshots.keys() {
        hasher.update(format!(" {id}").as_bytes());
    }
    hasher.update(conflict_risk.unwrap_or_default().as_bytes());
    let (lost_snapshot_ids, lost_snapshots) = lost_snapshots.into_iter().unzip();
    let token = hasher.finalize().to_hex()[..32].to_owned();
    let is_current = survey.iter_current(assessment).any(|current| current.member.node == *node);
    let (volume, node) = (record.name.clone(), node.clone());
    let preview = ChoicePreview {
        volume,
        node,
        position,
        needs_promotion,
        discarded,
        lost_snapshots,
        warnings,
        token,
    };
    Ok(Choice { preview, discards, lossless_discards, is_current, lost_snapshot_ids })
}

/// The file is named after `position`, because one node can hold several histories in turn.
pub(crate) fn format_export_command(volume: &Name, node: &Name, position: Position) -> String {
    let (generation, sequence) = (position.generation.to_string(), position.sequence);
    format!(
        "`mirrorvol replica export {volume} --node {node} --output \
         {volume}-{node}-{generation:.8}-{sequence}.img`"
    )
}

/// Names one replica of each discarded branch, unless a single export saves them all.
fn describe_separate_histories(survey: &Survey, discarded: &[DiscardedHistory]) -> Option<String> {
    let contains = |first: &ReplicaDetails, second: &ReplicaDetails| {
        first.summary.resync_epoch.is_none()
            && find_fork_sequence(&first.summary, &second.summary) >= Some(second.summary.sequence)
    };
    let mut branch_ends: Vec<&ReplicaDetails> = Vec::new();
    for details in discarded.iter().filter_map(|it| survey.answers[&it.node].get_details()) {
        if !branch_ends.iter().any(|end| contains(end, details)) {
            branch_ends.retain(|end| !contains(details, end));
            branch_ends.push(details);
        }
    }
    let volume = &survey.record.name;
    let commands = (branch_ends.iter())
        .map(|end| format_export_command(volume, &end.member.node, end.summary.get_position()));
    (branch_ends.len() > 1).then(|| {
        format!(
            "The discarded replicas hold different histories. Save each first, with {}.",
            Vec::from_iter(commands).join(" and ")
        )
    })
}

/// Returns the record and the head's ancestry as they would be after the promotion of `kept`.
fn simulate_promotion(
    record: &VolumeRecord,
    kept: &ReplicaDetails,
) -> (VolumeRecord, Option<Lineage>) {
    let (epoch, mut ancestry) = (record.membership.epoch.get_next(), kept.summary.lineage.clone());
    let (sequence, members) = (kept.summary.sequence, vec![kept.member.clone()]);
    let reason = select_promotion_reason(&kept.summary);
    let head = Generation::new(ancestry.get_last(), sequence, epoch, members, reason, 0);
    ancestry.append_generation(head.clone());
    let (head, forks) = (Some(head), BTreeMap::new());
    let mut record = record.clone();
    record.membership =
        Membership { epoch, head, last_forced_epoch: epoch, forks, ..record.membership };
    (record, Some(ancestry))
}

fn list_promotion_risks(record: &VolumeRecord, kept: &ReplicaDetails) -> Vec<String> {
    let (node, summary) = (&kept.member.node, &kept.summary);
    let mut risks = Vec::new();
    if let Some(head) = &record.membership.head {
        let acked_position = record
            .get_head_acked_position()
            .map_or(head.start_sequence, |acked_position| acked_position.position.sequence);
        if head.id != summary.lineage.get_last_id() || summary.sequence < acked_position {
            risks.push(format!(
                "The volume's present history was acknowledged up to at least generation {}, write \
                 {acked_position}. {node} is not at that position.",
                head.number
            ));
        } else if let Some(sequence) = (record.get_max_takeover_sequence())
            .filter(|&it| it < summary.sequence)
            .or(record.get_required_sequence().filter(|&it| it > summary.sequence))
        {
            risks.push(format!(
                "A client has read the volume as of write {sequence}, and {node} ends at write {}. \
                 Blocks that it has read may change, so restart that client.",
                summary.sequence
            ));
        } else if let Some((holder, sequence)) =
            record.membership.stored_positions.find_write_after(head.id, summary.sequence)
        {
            risks.push(format!(
                "{node} ends at write {}. {holder} has stored write {sequence}, which may have been \
                 acknowledged.",
                summary.sequence
            ));
        }
    }
    let mut acked_positions = record.membership.saved_acked_positions.iter();
    if acked_positions.any(|&it| {
        classify_acked_position(record, &summary.lineage, it) == AckedPositionVerdict::Lost
    }) {
        risks.push(format!(
            "{node} lacks writes that a gateway acknowledged in an earlier generation."
        ));
    }
    if summary.resync_epoch.is_some() {
        risks.push(format!("{node} is {MIXED_IMAGE_DESCRIPTION}."));
    }
    risks
}

/// Names the blocks of which `kept` may have a valid old copy, because it lacks their conflict marks.
/// Marking them again would destroy intact blocks, since the record has only a superset.
fn describe_missed_conflicts(record: &VolumeRecord, kept: &ReplicaDetails) -> Option<String> {
    let ReplicaSummary { lineage, sequence, .. } = &kept.summary;
    // The sequences of another history say nothing about the head's marks.
    let has_head = record.membership.head.as_ref().is_some_and(|head| lineage.contains(head));
    let sequence = if has_head { *sequence } else { Sequence::ZERO };
    let blocks = record.status.lost_blocks.collect_untrusted_blocks(sequence);
    let runs = blocks.iterate_ranges(0..record.volume.get_client_block_count());
    let ranges = Vec::from_iter(runs.map(|run| {
        format!(
            "{}-{}",
            run.start * BLOCK_LENGTH,
            record.volume.size_bytes.min(run.end * BLOCK_LENGTH) - 1
        )
    }));
    let listed = ranges.get(..MAX_LOST_EXTENT_COUNT).map_or_else(
        || ranges.join(", "),
        |first| first.join(", ") + " and any others that `mirrorvol volume status` lists",
    );
    (!ranges.is_empty()).then(|| {
        format!(
            "The replicas' copies of some blocks disagreed, and {} may lack that finding. Its copies \
             are then served, and may be older than its position. They are within the bytes {listed}.",
            kept.member.node
        )
    })
}

/// Returns the snapshots that `volume export` can save whole.
fn list_readable_snapshots(record: &VolumeRecord) -> SnapshotNames {
    let list = &record.snapshots;
    let readable = list.published.iter().filter(|it| list.list_lost_extents(it).is_empty());
    readable.map(|it| (it.id, it.name.to_string())).collect()
}

/// The other replicas' snapshots are replaced by the kept one's, even where no write is discarded.
fn find_lost_snapshots(
    record: &VolumeRecord,
    directories: &BTreeMap<Name, SnapshotNames>,
    kept: &ReplicaDetails,
    needs_promotion: bool,
    discarded: &[DiscardedHistory],
) -> SnapshotNames {
    let published = list_readable_snapshots(record);
    let diverged = discarded.iter().filter_map(|history| directories.get(&history.node));
    let undamaged = record.snapshots.published.iter().filter(|it| !record.snapshots.is_damaged(it));
    let replaced = undamaged.filter(|_| needs_promotion).map(|it| (it.id, it.name.to_string()));
    let mut lost: SnapshotNames = diverged.flat_map(Clone::clone).chain(replaced).collect();
    let retained = match needs_promotion {
        true => directories.get(&kept.member.node).filter(|_| kept.summary.resync_epoch.is_none()),
        false => Some(&published),
    };
    lost.retain(|id, _| retained.is_none_or(|retained| !retained.contains_key(id)));
    lost
}

fn describe_snapshot_loss(
    record: &VolumeRecord,
    kept: &ReplicaDetails,
    lost: &SnapshotNames,
) -> String {
    let (volume, node) = (&record.name, &kept.member.node);
    let cause = match kept.summary.resync_epoch {
        Some(_) => "has a mixed image, in which every snapshot is damaged",
        None => "lacks them or some of their blocks",
    };
    let join = |names: Vec<(_, &String)>| {
        Vec::from_iter(names.into_iter().map(|it| it.1.as_str())).join(", ")
    };
    let mut text = format!(
        "These snapshots are lost, because {node} {cause}: {}. `replica export` saves no snapshot.",
        join(lost.iter().collect())
    );
    let readable = list_readable_snapshots(record);
    let (savable, others): (Vec<_>, Vec<_>) =
        lost.iter().partition(|it| readable.contains_key(it.0));
    if !savable.is_empty() {
        text += &format!(
            " Save {} first, with `mirrorvol volume export {volume}@SNAPSHOT --output FILE`.",
            join(savable)
        );
    }
    if !others.is_empty() {
        text += &format!(
            " No command can save {}: the volume lacks that data, and a listed snapshot of the same \
             name may be another one. Copy the data_dir of a discarded node to keep it.",
            join(others)
        );
    }
    text
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        block::Extent,
        counter::{Epoch, Sequence},
        id::InstanceId,
        lineage::ChangeReason,
        snapshot::{Snapshot, SnapshotArea},
    };

    use super::*;
    use crate::{fixture::Divergence, lineage::describe_lineage};

    fn evaluate_node(divergence: &Divergence, node: &str) -> Result<Choice, ChoiceError> {
        evaluate_with_snapshots(divergence, &BTreeMap::new(), node)
    }

    fn evaluate_with_snapshots(
        divergence: &Divergence,
        directories: &BTreeMap<Name, SnapshotNames>,
        node: &str,
    ) -> Result<Choice, ChoiceError> {
        let record = divergence.fleet.get_record();
        let assessment = Assessment::new(&divergence.fleet.view, record);
        let survey = Survey::new(record, divergence.answers.clone());
        evaluate_choice(&survey, &assessment, directories, &node.parse().unwrap())
    }

    fn list_losses(choice: &Choice) -> Vec<(&str, Option<Sequence>, Option<u64>)> {
        let discarded = choice.preview.discarded.iter();
        discarded
            .map(|entry| (entry.node.as_str(), entry.fork_sequence, entry.write_count))
            .collect()
    }

    #[test]
    fn keeping_the_head_discards_the_quarantined_side() {
        let choice = evaluate_node(&Divergence::new(), "node-2-0").unwrap();
        assert!(!choice.preview.needs_promotion);
        let expected = [
            ("node-0-0", Some(Sequence(10)), Some(20)),
            ("node-1-0", Some(Sequence(10)), Some(20)),
        ];
        assert_eq!(list_losses(&choice), expected);
    }

    #[test]
    fn keeping_a_quarantined_replica_discards_the_head() {
        let choice = evaluate_node(&Divergence::new(), "node-0-0").unwrap();
        assert!(choice.preview.needs_promotion);
        assert_eq!(list_losses(&choice), [("node-2-0", Some(Sequence(10)), Some(5))]);
        assert_eq!(choice.lossless_discards[0].node.as_str(), "node-1-0");
    }

    #[test]
    fn promotion_names_the_conflicts_that_its_replica_may_have_missed() {
        let mut divergence = Divergence::new();
        let former_token = evaluate_node(&divergence, "node-0-0").unwrap().preview.token;
        // The quarantined replica has a higher sequence, in another history.
        let losses = &mut divergence.fleet.edit_record().status.lost_blocks;
        (losses.extents, losses.mark_sequence) = (vec![Extent::from_block(2)], Some(Sequence(12)));
        let preview = evaluate_node(&divergence, "node-0-0").unwrap().preview;
        assert!(preview.warnings.concat().contains("bytes 8192-12287"), "{preview:?}");
        assert_ne!(preview.token, former_token);
        let preview = evaluate_node(&divergence, "node-2-0").unwrap().preview;
        assert!(!preview.warnings.concat().contains("disagreed"), "{preview:?}");
    }

    #[test]
    fn keeping_a_damaged_replica_discards_an_intact_one_at_its_position() {
        let mut divergence = Divergence::new();
        divergence.edit_details("node-0-0").summary.resync_epoch = Some(Epoch(1));
        let choice = evaluate_node(&divergence, "node-0-0").unwrap();
        assert_eq!(choice.lossless_discards, []);
        assert_eq!(list_losses(&choice)[0], ("node-1-0", Some(Sequence(30)), None));
    }

    #[test]
    fn loss_after_an_incomplete_promotion_is_unknown() {
        let mut divergence = Divergence::new();
        let lineage = &mut divergence.edit_details("node-2-0").summary.lineage;
        let (first, last) = (lineage.get_first().unwrap().clone(), lineage.get_last().unwrap());
        let head = Generation { reason: ChangeReason::ForcedIncomplete, ..last.clone() };
        *lineage = Lineage::from_iter([first, head.clone()]);
        divergence.fleet.edit_record().membership.head = Some(head);
        let choice = evaluate_node(&divergence, "node-2-0").unwrap();
        assert_eq!(Vec::from_iter(list_losses(&choice).iter().map(|it| it.2)), [None, None]);
        assert_eq!(choice.preview.warnings, [INCOMPLETE_PROMOTION_WARNING]);

        let record = divergence.fleet.get_record();
        let assessment = Assessment::new(&divergence.fleet.view, record);
        let lineage =
            describe_lineage(&Survey::new(record, divergence.answers.clone()), &assessment);
        assert_eq!(lineage.replicas[0].writes_since_fork, None);
        assert_eq!(lineage.warnings, [INCOMPLETE_PROMOTION_WARNING]);
    }

    #[test]
    fn token_ignores_the_quarantine_of_a_replica_equal_to_the_kept_one() {
        let mut divergence = Divergence::new();
        let token = evaluate_node(&divergence, "node-0-0").unwrap().preview.token;
        divergence.edit_details("node-1-0").summary.is_quarantined ^= true;
        assert_eq!(evaluate_node(&divergence, "node-0-0").unwrap().preview.token, token);
    }

    #[test]
    fn token_changes_when_the_discarded_side_gains_a_write() {
        let mut divergence = Divergence::new();
        let token = evaluate_node(&divergence, "node-0-0").unwrap().preview.token;
        divergence.edit_details("node-2-0").summary.sequence += 1;
        assert_ne!(evaluate_node(&divergence, "node-0-0").unwrap().preview.token, token);
    }

    #[test]
    fn choice_names_the_snapshots_that_it_loses() {
        let build_names = |names: &[(u64, &str)]| {
            names.iter().map(|&(id, name)| (SnapshotId(id), name.to_owned())).collect()
        };
        let directories = BTreeMap::from([
            ("node-0-0".parse().unwrap(), build_names(&[(1, "shared"), (2, "diverged")])),
            ("node-2-0".parse().unwrap(), build_names(&[(1, "shared"), (3, "current")])),
        ]);
        let mut divergence = Divergence::new();
        for (id, name) in [(SnapshotId(1), "shared"), (SnapshotId(3), "current")] {
            let (name, epoch) = (name.parse().unwrap(), Epoch(1));
            let snapshot = Snapshot {
                id,
                name,
                size_bytes: 4096,
                created_millis: 0,
                epoch,
                origin_id: None,
                group_id: None,
            };
            divergence.fleet.edit_record().snapshots.published.push(snapshot);
        }
        let assert_loss = |divergence: &Divergence, node, expected: &str| {
            let preview = evaluate_with_snapshots(divergence, &directories, node).unwrap().preview;
            assert_eq!(preview.lost_snapshots.join(", "), expected);
            assert!(preview.warnings.iter().any(|it| it.contains(&format!(": {expected}. "))));
            preview.warnings.join(" ")
        };
        assert_loss(&divergence, "node-2-0", "diverged");
        let warnings = assert_loss(&divergence, "node-0-0", "current");
        assert!(warnings.contains("Save current first, with `mirrorvol volume export volume-0@"));
        let kept_directory = directories[&"node-2-0".parse().unwrap()].clone();
        let equal_directories =
            divergence.answers.keys().map(|it| (it.clone(), kept_directory.clone())).collect();
        for node in ["node-0-0", "node-2-0"] {
            let warnings = evaluate_with_snapshots(&divergence, &equal_directories, node)
                .unwrap()
                .preview
                .warnings;
            assert!(warnings.iter().all(|warning| !warning.contains("snapshot")), "{warnings:?}");
        }
        divergence.edit_details("node-0-0").summary.resync_epoch = Some(Epoch(1));
        let warnings = assert_loss(&divergence, "node-0-0", "shared, current");
        assert!(warnings.contains("every snapshot is damaged"), "{warnings}");

        let warnings = evaluate_node(&Divergence::new(), "node-0-0").unwrap().preview.warnings;
        assert!(warnings.iter().all(|warning| !warning.contains("snapshot")), "{warnings:?}");
    }

    #[test]
    fn choice_names_unreadable_snapshots_that_it_erases_and_those_that_cannot_be_saved() {
        let names = [(SnapshotId(1), "weekly".to_owned()), (SnapshotId(2), "daily".to_owned())];
        let directories = BTreeMap::from([("node-0-0".parse().unwrap(), names.into())]);
        let mut divergence = Divergence::new();
        let list = &mut divergence.fleet.edit_record().snapshots;
        for (id, name) in [(SnapshotId(1), "weekly"), (SnapshotId(3), "daily")] {
            let (name, epoch) = (name.parse().unwrap(), Epoch(1));
            list.published.push(Snapshot {
                id,
                name,
                size_bytes: 8192,
                created_millis: 0,
                epoch,
                origin_id: None,
                group_id: None,
            });
        }
        list.lost_ranges.insert(SnapshotId(1), vec![Extent::from_block(1)]);
        let preview =
            evaluate_with_snapshots(&divergence, &directories, "node-2-0").unwrap().preview;
        assert_eq!(preview.lost_snapshots, ["weekly", "daily"]);
        let warnings = preview.warnings.join(" ");
        assert!(warnings.contains("No command can save weekly, daily"), "{warnings}");
        assert!(!warnings.contains("volume export"), "{warnings}");
    }

    #[test]
    fn loss_is_an_upper_bound_with_snapshots_and_unknown_for_a_mixed_image() {
        let mut divergence = Divergence::new();
        divergence.fleet.edit_record().volume.snapshot_area = Some(SnapshotArea::DEFAULT);
        divergence.edit_details("node-1-0").summary.resync_epoch = Some(Epoch(2));
        let discarded = evaluate_node(&divergence, "node-2-0").unwrap().preview.discarded;
        let counts: Vec<_> = discarded.iter().map(|it| (it.write_count, it.count_bound)).collect();
        assert_eq!(counts, [(Some(20), CountBound::AtMost), (None, CountBound::AtMost)]);
    }

    #[test]
    fn preview_names_each_discarded_branch_but_no_ancestor() {
        let mut divergence = Divergence::new();
        let join_warnings =
            |it: &Divergence| evaluate_node(it, "node-2-0").unwrap().preview.warnings.join(" ");
        divergence.edit_details("node-0-0").summary.sequence = Sequence(20);
        assert!(!join_warnings(&divergence).contains("different histories"));

        let details = divergence.edit_details("node-1-0");
        let (members, lineage) = (vec![details.member.clone()], &mut details.summary.lineage);
        let child = Generation::new(
            lineage.get_last(),
            Sequence(15),
            Epoch(2),
            members,
            ChangeReason::Forced,
            0,
        );
        lineage.append_generation(child);
        let warnings = join_warnings(&divergence);
        assert!(
            warnings.contains("--node node-0-0") && warnings.contains("--node node-1-0"),
            "{warnings}"
        );
    }

    #[test]
    fn quarantined_replica_on_an_unmounted_disk_is_discarded_as_unknown() {
        let mut divergence = Divergence::new();
        divergence.edit_details("node-0-0").summary =
            ReplicaSummary { instance: InstanceId(99), ..ReplicaSummary::default() };
        let choice = evaluate_node(&divergence, "node-2-0").unwrap();
        assert_eq!(list_losses(&choice)[0], ("node-0-0", None, None));
        assert_eq!(choice.discards, divergence.fleet.get_record().membership.quarantined);
    }

    #[test]
    fn blank_replica_cannot_be_kept() {
        let mut divergence = Divergence::new();
        divergence.edit_details("node-0-0").summary = ReplicaSummary::default();
        assert_eq!(evaluate_node(&divergence, "node-0-0").err(), Some(ChoiceError::Blank));
    }
}
