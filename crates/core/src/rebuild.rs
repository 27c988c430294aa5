//! A volume's record, derived from its replicas after the metadata store was lost or restored.
//!
//! The head is the newest generation that may have been committed. The record gets no clean release, so
//! the next owner must prove a replica current in the usual way, and its epoch is above every
//! fence. Nothing is written while a node or a disk is missing, since it could hold a newer
//! generation, or where another history exists and no operator has selected one.
//!
//! A restored record supplies settings, and evidence that makes the volume refuse I/O. It never
//! supplies the head.

mod disks;
mod head;
mod selection;

use std::collections::{BTreeMap, BTreeSet};

pub use self::disks::{check_former_disks, mark_replaced_disks};
pub(crate) use self::head::list_recent_members;
pub use self::selection::HeadDescription;
use self::{
    head::{Candidate, list_heads},
    selection::{check_other_histories, has_live_alternative, select_head},
};
use crate::{
    block::Extent,
    continuity::{NodeSurvey, Term},
    counter::{Epoch, Sequence},
    id::{Name, OwnerId, join_names},
    lineage::{GenerationId, Position},
    message::ReplicaDetails,
    record::{
        AckedPosition, Assignment, Branch, Membership, REPLICA_COUNT, Specification, Status,
        VolumeRecord,
    },
};

/// A rebuilt epoch exceeds every known one by this, and so also those of owners that only absent nodes
/// have seen.
pub(crate) const REBUILD_EPOCH_STEP: u64 = 1_000_000;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RebuildRefusal {
    #[error(
        "{} may hold a newer generation and did not answer; start each and rebuild again, or name \
         it with --lost-node if its data is gone", join_names(.0)
    )]
    AbsentNodes(BTreeSet<Name>),
    #[error(
        "{} have no intact copy of the newest known generation and may have shared later writes \
         with a replacement; start every node and rebuild again, or name each with --lost-node to \
         continue from the remaining replicas", join_names(.0)
    )]
    BlankMembers(BTreeSet<Name>),
    #[error(
        "{} had a replica on another disk, which may hold writes that the others lack; restart each \
         on that disk and rebuild again, or name it with --lost-node if that disk is gone", join_names(.0)
    )]
    MissingDisks(BTreeSet<Name>),
    #[error(
        "its histories have diverged: {}; rebuild again with --keep-generation ID to select one and \
         quarantine the others", describe_branches(.0)
    )]
    DivergentBranches(Vec<HeadDescription>),
    #[error(
        "the history on {} differs from {head}, and etcd may have lost a choice between them; \
         rebuild again with --keep-generation ID, and then select the history to keep with \
         `mirrorvol volume resolve`",
        join_names(nodes)
    )]
    DivergedReplicas { nodes: BTreeSet<Name>, head: HeadDescription },
    #[error(
        "its record names generation {number}, formerly on {}, which the replicas do not continue; \
         restart those nodes on their former disks and rebuild again. Otherwise --keep-generation \
         ID continues from {head}, and gives up the writes that only the recorded history had",
        join_names(members)
    )]
    MissingGeneration { number: u64, members: BTreeSet<Name>, head: HeadDescription },
    #[error("no replica that answered has a history; start its nodes and rebuild again")]
    NoHistory,
    #[error("no node that answered holds a replica of it; start its nodes and rebuild again")]
    NoReplica,
    /// The caller sends `AdminRequest::FenceReplica` with `epoch` to each replica below it, and asks again.
    #[error("an owner was changing its generation; the rebuild fences that owner first")]
    UnfencedOwner { epoch: Epoch },
}

fn describe_branches(heads: &[HeadDescription]) -> String {
    Vec::from_iter(heads.iter().map(HeadDescription::to_string)).join(", and ")
}

pub struct RebuildInput<'a> {
    /// The stored record, if there is one with this volume id.
    pub record: Option<&'a VolumeRecord>,
    /// At least one.
    pub replicas: &'a [ReplicaDetails],
    /// The nodes that listed and described all their replicas.
    pub answered_nodes: &'a BTreeSet<Name>,
    /// The other nodes of the cluster, as far as the metadata store or an answering node knows them.
    pub absent_nodes: &'a BTreeSet<Name>,
    /// The nodes whose former data the operator has given up.
    pub lost_nodes: &'a BTreeSet<Name>,
    /// The newest generations of the divergent histories that the operator has selected.
    pub kept_generations: &'a [GenerationId],
    /// etcd's term when the nodes were asked.
    pub term: Term,
    /// Exceeds the epochs that followed an earlier rebuild, which every replica here may have missed.
    pub min_epoch: Epoch,
}

pub fn rebuild_record(input: &RebuildInput) -> Result<VolumeRecord, RebuildRefusal> {
    let heads = list_heads(input);
    heads.iter().try_for_each(|&head| check_absent_nodes(input, head))?;
    let head = select_head(input, &heads)?;
    check_members(input, head)?;
    // If `head` was never committed, any member of its parent may have continued with a replacement.
    if let Some(parent) = head.find_unreplaced_parent() {
        check_absent_nodes(input, parent)?;
        check_members(input, parent)?;
    }
    let mut rebuilt = build_record(input, head);
    check_other_histories(input, head, &rebuilt)?;
    // An owner that still runs could abandon or replace an entry that it has only prepared, or
    // activate one that the operator gives up.
    let mut prepared = input.replicas.iter().filter_map(|it| it.summary.prepared.as_ref());
    let may_head_change = !head.is_committed
        || (input.kept_generations.contains(&head.entry.id)
            && prepared.any(|entry| entry.parent_id == head.entry.id));
    if may_head_change && input.replicas.iter().any(|it| it.fence.owner_id != OwnerId::NONE) {
        // A repeated rebuild must not raise `epoch`. Its requests may arrive after the next takeover,
        // whose epoch exceeds only the fences that the last survey has seen.
        let fences = input.replicas.iter().map(|details| details.fence);
        let epochs = fences.map(|fence| fence.epoch + u64::from(fence.owner_id != OwnerId::NONE));
        let epoch = epochs.fold(Epoch::ZERO, Epoch::max);
        return Err(RebuildRefusal::UnfencedOwner { epoch });
    }
    // A lost node does not show which other member was rolled back, so only a promotion gives up
    // the acked position.
    let stored_sequence =
        rebuilt.get_head_acked_position().map(|acked_position| acked_position.position.sequence);
    let sequence = find_acked_sequence(input, head).max(stored_sequence.unwrap_or_default());
    rebuilt.membership.acked_position = AckedPosition {
        position: Position { generation: head.entry.id, sequence },
        is_clean_release: false,
    };
    // The announcement of a holder's last write may have been deferred.
    for ReplicaDetails { member, summary, .. } in head.iterate_holders(input) {
        let is_retained = !summary.is_quarantined && summary.stream_generation.is_none();
        if summary.sequence > sequence && is_retained {
            let position = Position { generation: head.entry.id, sequence: summary.sequence };
            rebuilt.membership.stored_positions.raise_position(&member.node, position);
        }
    }
    let has_lost_nodes = may_lose_writes(input, head);
    let is_selected = input.kept_generations.contains(&head.entry.id);
    if has_lost_nodes || is_selected {
        rebuilt.membership.min_acked_position_epoch = Some(rebuilt.membership.epoch);
        rebuilt.raise_min_takeover_position(&list_unannounced_sequences(input, head, sequence));
    }
    let min_sequence = sequence.max(rebuilt.get_min_takeover_sequence().unwrap_or_default());
    if let Some(entry) =
        head.find_ending_entry(input).filter(|it| it.start_sequence >= min_sequence)
    {
        // That takeover may have skipped any other member, which therefore gets no fork.
        let fork = Position { generation: head.entry.id, sequence: entry.start_sequence };
        let members = entry.members.iter().filter(|it| head.entry.find_member(&it.node).is_some());
        let nodes = members.map(|member| member.node.clone());
        rebuilt.membership.forks.extend(nodes.clone().map(|node| (node, fork)));
        // A read may also have returned the writes before that position.
        rebuilt.raise_min_takeover_position(&nodes.map(|node| (node, fork.sequence)).collect());
    }
    // The clients of a history that was quarantined before have ended with that quarantine.
    let has_given_up_replicas = if is_selected {
        has_lost_nodes || has_live_alternative(input, head, &heads, &rebuilt)
    } else {
        has_lost_nodes && may_lose_list(input, head) && !rebuilt.has_running_members(input.replicas)
    };
    rebuilt.rebuild_settings(input.replicas);
    rebuilt.rebuild_attachments(input.replicas, has_given_up_replicas);
    Ok(rebuilt)
}

/// Returns whether a lost node may have writes that the intact members of `head` lack.
fn may_lose_writes(input: &RebuildInput, head: Candidate) -> bool {
    let members: BTreeSet<_> = head.entry.members.iter().map(|it| it.node.clone()).collect();
    let intact_members = &members - &list_uncertain_members(input, head);
    let mut nodes = list_involved_nodes(input, head);
    nodes.extend(input.replicas.iter().map(|details| details.member.node.clone()));
    !(&nodes - &intact_members).is_disjoint(input.lost_nodes)
}

/// Like `may_lose_writes`. A member of a restored record's earlier head has left the volume since, unless
/// the replicas show otherwise, so it counts no more than without that record.
fn may_lose_list(input: &RebuildInput, head: Candidate) -> bool {
    let mut record = input.record.cloned();
    if let Some(Membership { head: Some(recorded), assignments, .. }) =
        record.as_mut().map(|record| &mut record.membership)
        && head.descends_from(recorded)
    {
        assignments.retain(|assignment| recorded.find_member(&assignment.node).is_none());
    }
    may_lose_writes(&RebuildInput { record: record.as_ref(), ..*input }, head)
}

/// Returns the last write of each remaining intact holder of `head`, if it follows `acked_sequence`.
/// A successor that is given up may have acknowledged it without the other members of `head`, so not
/// even a member that has never restarted proves that position by itself.
fn list_unannounced_sequences<'a>(
    input: &RebuildInput<'a>,
    head: Candidate<'a>,
    acked_sequence: Sequence,
) -> BTreeMap<Name, Sequence> {
    (head.iterate_holders(input))
        .filter(|it| it.summary.is_intact())
        .filter(|it| it.summary.sequence > acked_sequence)
        .filter(|it| !input.lost_nodes.contains(&it.member.node))
        .map(|it| (it.member.node.clone(), it.summary.sequence))
        .collect()
}

fn find_acked_sequence<'a>(input: &RebuildInput<'a>, head: Candidate<'a>) -> Sequence {
    let sequences = head.iterate_holders(input).map(|details| details.summary.acked_sequence);
    sequences.fold(Sequence::ZERO, Sequence::max)
}

/// One member and a replacement on any other node suffice for a later generation. So unlike an
/// owner, whose record names the replacements, a rebuild needs every member. It also needs the history
/// of a recent member that answered, which may have been promoted.
fn check_members(input: &RebuildInput, head: Candidate) -> Result<(), RebuildRefusal> {
    let lost_nodes = input.lost_nodes;
    let uncertain_members = list_uncertain_members(input, head);
    if !uncertain_members.is_subset(lost_nodes) {
        return Err(RebuildRefusal::BlankMembers(&uncertain_members - lost_nodes));
    }
    Ok(())
}

/// Returns the members of `head` that have no intact copy of it, and the blank recent members.
fn list_uncertain_members(input: &RebuildInput, head: Candidate) -> BTreeSet<Name> {
    let record = build_record(input, head);
    let mut survey = NodeSurvey::new(&record);
    input.replicas.iter().for_each(|it| survey.add_answer(&it.member.node, &it.summary));
    let uncertain_members = survey.list_uncertain_members();
    &uncertain_members | &select_blank_nodes(input, &head.list_recent_members())
}

/// Returns those of `nodes` that answered without any trace of a generation.
fn select_blank_nodes(input: &RebuildInput, nodes: &BTreeSet<Name>) -> BTreeSet<Name> {
    let mut blank_nodes = nodes & input.answered_nodes;
    for ReplicaDetails { member, summary, .. } in input.replicas {
        let has_entry = summary.lineage.get_last().is_some() || summary.prepared.is_some();
        if has_entry || (summary.resync_epoch.is_some() && !summary.is_damaged) {
            blank_nodes.remove(&member.node);
        }
    }
    blank_nodes
}

/// Returns what a rebuild takes from a stored record. Every other field starts as in a new volume.
fn copy_retained_fields(record: &VolumeRecord) -> VolumeRecord {
    let record = record.clone();
    let VolumeRecord { specification, membership, status, .. } = record;
    let blank = VolumeRecord::new(record.name, record.volume, specification.min_write_replicas, []);
    VolumeRecord {
        version: record.version,
        // The settings, and counters that must not repeat.
        specification: Specification {
            write_quorum: specification.write_quorum,
            limits: specification.limits,
            properties: specification.properties,
            min_connection_bytes: specification.min_connection_bytes,
            writer_permit_count: specification.writer_permit_count,
            scrub_request: specification.scrub_request,
            periodic_scrub_millis: specification.periodic_scrub_millis,
            ..blank.specification
        },
        membership: Membership {
            has_shared_rack: membership.has_shared_rack,
            epoch: membership.epoch,
            // Evidence of writes.
            acked_position: membership.acked_position,
            saved_acked_positions: membership.saved_acked_positions,
            stored_positions: membership.stored_positions,
            min_takeover_position: membership.min_takeover_position,
            successor_sequences: membership.successor_sequences,
            ..blank.membership
        },
        // Evidence of losses.
        status: Status {
            last_scrub: status.last_scrub,
            lost_blocks: status.lost_blocks,
            discarded_writes: status.discarded_writes,
            ..blank.status
        },
        // It is provisional until an owner has read the replicas' directory.
        snapshots: record.snapshots,
        ..blank
    }
}

/// Keeps the stored acked position. The replicas of a running owner answered at different times, so
/// one may be below what another knows to be acknowledged without having been rolled back.
fn build_record(input: &RebuildInput, head: Candidate) -> VolumeRecord {
    let RebuildInput { record, replicas, answered_nodes, term, .. } = *input;
    let holders = head.iterate_holders(input);
    let Candidate { entry: head, history, .. } = head;
    let newest =
        replicas.iter().max_by_key(|details| details.fence.epoch).expect("a replica exists");
    let members: BTreeSet<_> = head.members.iter().map(|member| member.node.clone()).collect();
    let label = &newest.label;
    let mut base = record.map(copy_retained_fields).unwrap_or_else(|| {
        let mut record =
            VolumeRecord::new(label.name.clone(), newest.volume, label.min_write_replicas, []);
        record.specification.write_quorum = head.quorum;
        record
    });
    record.inspect(|record| {
        base.status.lost_blocks.note_rebuild(record.membership.head.as_ref(), head)
    });
    let found_epoch = base.membership.epoch.max(newest.fence.epoch);
    // Members go first, because the earliest assignments are kept when there is a surplus.
    let others =
        replicas.iter().map(|details| &details.member.node).filter(|node| !members.contains(node));
    let nodes = members.intersection(answered_nodes).chain(others);
    let ancestors = history.into_iter().flat_map(|lineage| lineage.iter()).chain([head]);
    // Any generation before the retained history may have been forced.
    let truncated =
        history.and_then(|lineage| lineage.get_first()).filter(|first| first.number > 1);
    let promotions = Vec::from_iter(ancestors.filter(|entry| entry.is_forced()));
    let forced_epochs = promotions.iter().chain(&truncated).map(|entry| entry.epoch);
    let quarantined = replicas.iter().filter(|details| details.summary.is_quarantined);
    let mut rebuilt = VolumeRecord {
        version: base.version + 1,
        specification: Specification {
            is_importing: head.is_importing,
            required_scrub_request: base.status.last_scrub.request + 1,
            ..base.specification
        },
        membership: Membership {
            assignments: nodes.map(|node| Assignment::new(node.clone())).collect(),
            are_members_compared: record
                .is_some_and(|record| record.membership.are_members_compared),
            is_origin_unknown: head.is_compared
                && record.is_none_or(|record| record.membership.is_origin_unknown),
            epoch: input.min_epoch.max(found_epoch + REBUILD_EPOCH_STEP),
            head: Some(head.clone()),
            last_forced_epoch: forced_epochs.fold(Epoch::ZERO, Epoch::max),
            last_forced_id: promotions.last().map(|entry| entry.id),
            confirmed_term: term,
            removed_members: &members & input.lost_nodes,
            quarantined: quarantined
                .map(|entry| Branch::from_summary(entry.member.node.clone(), &entry.summary))
                .collect(),
            ..base.membership
        },
        ..base
    };
    let area = replicas.iter().find_map(|details| details.volume.snapshot_area);
    rebuilt.volume.snapshot_area = rebuilt.volume.snapshot_area.or(area);
    // A restored record without the area may have grown into it. No replica with the area accepts that.
    let recorded_bytes =
        if rebuilt.volume.is_well_formed() { rebuilt.volume.size_bytes } else { 0 };
    let sizes = replicas.iter().map(|details| details.volume.size_bytes);
    rebuilt.volume.size_bytes = sizes.fold(recorded_bytes, u64::max);
    if rebuilt.volume.snapshot_area.is_some() {
        rebuilt.snapshots.note_rebuild();
        // A command may have confirmed these since. The directory shows which are still open.
        rebuilt.snapshots.open_creations.clear();
        if rebuilt.membership.last_forced_epoch
            > record.map_or(Epoch::ZERO, |it| it.membership.last_forced_epoch)
        {
            let intact_epochs = holders.filter_map(|it| it.summary.intact_snapshot_epoch);
            rebuilt.snapshots.unknown_damage_epoch =
                Some(intact_epochs.fold(rebuilt.membership.last_forced_epoch, Epoch::min));
        }
    }
    // The lost record may have been keeping a surplus replica for the last valid copy of a block.
    if rebuilt.membership.assignments.len() > REPLICA_COUNT {
        rebuilt.status.lost_blocks.extents =
            vec![Extent::from_range(0..rebuilt.volume.get_block_count())];
        rebuilt.status.lost_blocks.is_check_pending = true;
    }
    rebuilt
}

/// Returns the nodes that are known to be possible members of a generation after `head`.
fn list_involved_nodes(input: &RebuildInput, head: Candidate) -> BTreeSet<Name> {
    // A replica that was ejected recently may have been promoted since, so it counts too.
    let mut involved = head.list_recent_members();
    let assignments = input.record.iter().flat_map(|record| &record.membership.assignments);
    involved.extend(assignments.map(|entry| entry.node.clone()));
    let targets = head.iterate_holders(input).flat_map(|details| &details.summary.copy_targets);
    involved.extend(targets.map(|target| target.node.clone()));
    let prepared = input.replicas.iter().filter_map(|details| details.summary.prepared.as_ref());
    let attempts = prepared.filter(|entry| entry.number >= head.entry.number);
    involved.extend(attempts.flat_map(|entry| &entry.members).map(|member| member.node.clone()));
    involved
}

/// Fails if a node has neither answered nor been given up. Any node may hold a generation after `head`:
/// the only other trace of a promotion can be on a replica that was rolled back.
fn check_absent_nodes(input: &RebuildInput, head: Candidate) -> Result<(), RebuildRefusal> {
    let nodes = &list_involved_nodes(input, head) | &head.list_former_members();
    let absent = &(&(&nodes - input.answered_nodes) | input.absent_nodes) - input.lost_nodes;
    if !absent.is_empty() {
        return Err(RebuildRefusal::AbsentNodes(absent));
    }
    Ok(())
}
