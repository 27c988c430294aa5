//! A volume's record, derived from its replicas after the metadata store was lost or restored.
//!
//! The head is the newest generation that may have been committed. The record gets no seal, so
//! the next owner must prove a replica current in the usual way, and its epoch is above every
//! fence. Where a node that did not answer could hold a newer generation, nothing is written.

use std::collections::BTreeSet;

use crate::{
    block::Extent,
    id::{Name, OwnerId, join_names},
    lineage::{Generation, Lineage, Position},
    message::ReplicaDetails,
    record::{Assignment, Branch, Floor, OwnerReport, REPLICA_COUNT, VolumeRecord},
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RebuildRefusal {
    #[error(
        "{} may hold a newer generation and did not answer; start each and rebuild again, or name \
         it with --lost-node if its data is gone", join_names(.0)
    )]
    AbsentNodes(BTreeSet<Name>),
    #[error(
        "{} lost their copy of the newest known generation and may have shared later writes with \
         a replacement; start every node and rebuild again, or name each with --lost-node to \
         continue from the remaining replicas", join_names(.0)
    )]
    BlankMembers(BTreeSet<Name>),
    #[error(
        "its replicas hold two different newest generations; stop the nodes of the side to discard \
         and name them with --lost-node"
    )]
    AmbiguousHead,
    #[error(
        "no replica that answered has a history; start its nodes and rebuild again, or delete it"
    )]
    NoHistory,
    #[error(
        "no node that answered holds a replica of it; start its nodes and rebuild again, or delete \
         it if it was deleted after the backup"
    )]
    NoReplica,
    /// The caller sends `AdminRequest::FenceReplica` with `epoch` to each replica, and asks again.
    #[error("an owner was changing its generation; the rebuild fences that owner first")]
    UnfencedOwner { epoch: u64 },
}

pub struct RebuildInput<'a> {
    /// The stored record, if there is one with this volume id.
    pub record: Option<&'a VolumeRecord>,
    /// At least one.
    pub replicas: &'a [ReplicaDetails],
    /// The nodes that listed and described all their replicas.
    pub answered_nodes: &'a BTreeSet<Name>,
    /// The other nodes of the cluster, as far as the metadata store knows them.
    pub absent_nodes: &'a BTreeSet<Name>,
    /// The nodes whose former data the operator has given up.
    pub lost_nodes: &'a BTreeSet<Name>,
}

pub fn rebuild_record(input: &RebuildInput) -> Result<VolumeRecord, RebuildRefusal> {
    let RebuildInput { record, replicas, answered_nodes, absent_nodes, lost_nodes } = *input;
    let (head, is_committed) = select_head(input)?;
    let newest =
        replicas.iter().max_by_key(|details| details.fence.epoch).expect("a replica exists");
    let history = replicas
        .iter()
        .map(|details| &details.summary.lineage)
        .find(|lineage| lineage.contains(head) || lineage.can_append(head));

    check_absent_nodes(input, head, history)?;
    // An owner that still runs could abandon or replace an entry that it has only prepared.
    if !is_committed && replicas.iter().any(|details| details.fence.owner_id != OwnerId::NONE) {
        return Err(RebuildRefusal::UnfencedOwner { epoch: newest.fence.epoch + 1 });
    }
    let members: BTreeSet<_> = head.members.iter().map(|member| member.node.clone()).collect();
    let holders = replicas.iter().filter(|details| holds_generation(details, head));
    let acked_sequence =
        holders.clone().map(|details| details.summary.acked_sequence).max().unwrap_or(0);
    let holders: BTreeSet<_> = holders.map(|details| details.member.node.clone()).collect();
    let without_head = &members - &holders;
    // One member and a replacement on any other node suffice for a later generation.
    if !without_head.is_subset(lost_nodes) {
        return Err(RebuildRefusal::BlankMembers(&without_head - lost_nodes));
    }
    if !without_head.is_empty() && !absent_nodes.is_subset(lost_nodes) {
        return Err(RebuildRefusal::AbsentNodes(absent_nodes - lost_nodes));
    }

    let label = &newest.label;
    let base = record.cloned().unwrap_or_else(|| {
        let record =
            VolumeRecord::new(label.name.clone(), newest.volume, label.min_write_replicas, []);
        VolumeRecord { write_quorum: head.quorum, ..record }
    });
    // Members go first, because the earliest assignments are kept when there is a surplus.
    let others =
        replicas.iter().map(|details| &details.member.node).filter(|node| !members.contains(node));
    let nodes = members.intersection(answered_nodes).chain(others);
    let ancestors = history.into_iter().flat_map(|lineage| lineage.iter()).chain([head]);
    // Any generation before the retained history may have been forced.
    let truncated =
        history.and_then(|lineage| lineage.get_first()).filter(|first| first.number > 1);
    let forced_epochs =
        ancestors.filter(|entry| entry.is_forced()).chain(truncated).map(|entry| entry.epoch);
    let quarantined = replicas.iter().filter(|details| details.summary.is_quarantined);
    let mut rebuilt = VolumeRecord {
        version: base.version + 1,
        assignments: nodes
            .map(|node| Assignment { node: node.clone(), is_retiring: false })
            .collect(),
        reserved_gateway: None,

        handover_request: None,
        discards: Vec::new(),
        required_scrub_request: base.last_scrub.request + 1,
        epoch: base.epoch.max(newest.fence.epoch) + 1,
        owner: None,
        head: Some(head.clone()),
        last_forced_epoch: forced_epochs.fold(base.last_forced_epoch, u64::max),
        floor: Floor {
            position: Position { generation: head.id, sequence: acked_sequence },
            is_sealed: false,
        },
        quarantined: quarantined
            .map(|entry| Branch::from_summary(entry.member.node.clone(), &entry.summary))
            .collect(),
        report: OwnerReport::default(),
        ..base
    };
    let sizes = replicas.iter().map(|details| details.volume.size_bytes);
    rebuilt.volume.size_bytes = sizes.fold(rebuilt.volume.size_bytes, u64::max);
    let area = replicas.iter().find_map(|details| details.volume.snapshot_area);
    rebuilt.volume.snapshot_area = rebuilt.volume.snapshot_area.or(area);
    if rebuilt.volume.snapshot_area.is_some() {
        let known_epoch = record.map_or(0, |record| record.last_forced_epoch);
        rebuilt
            .snapshots
            .note_rebuild(Some(rebuilt.last_forced_epoch).filter(|&it| it > known_epoch));
    }
    // A restored record that has missed an owner may name clients that were displaced since.
    if record.is_some_and(|record| record.epoch < newest.fence.epoch) {
        rebuilt.attachments.fence_all();
    }
    rebuilt.attachments.note_rebuild(rebuilt.epoch);
    // The lost record may have been keeping a surplus replica for the last valid copy of a block.
    if rebuilt.assignments.len() > REPLICA_COUNT {
        rebuilt.lost_blocks.extents = vec![Extent::from_range(0..rebuilt.volume.get_block_count())];
        rebuilt.lost_blocks.is_check_pending = true;
    }
    Ok(rebuilt)
}

/// Fails if a node that did not answer may hold a generation after `head`.
fn check_absent_nodes(
    input: &RebuildInput,
    head: &Generation,
    history: Option<&Lineage>,
) -> Result<(), RebuildRefusal> {
    let RebuildInput { record, replicas, answered_nodes, absent_nodes, lost_nodes } = *input;
    // A replica that was ejected recently may have been promoted since, so it counts too.
    let mut involved = BTreeSet::new();
    for entry in
        [head].into_iter().chain(history.into_iter().flat_map(|lineage| lineage.iter().rev()))
    {
        if involved.len() < REPLICA_COUNT {
            involved.extend(entry.members.iter().map(|member| member.node.clone()));
        }
    }
    involved.extend(
        record.iter().flat_map(|record| &record.assignments).map(|entry| entry.node.clone()),
    );
    let prepared = replicas.iter().filter_map(|details| details.summary.prepared.as_ref());
    let siblings = prepared.filter(|entry| entry.parent_id == head.parent_id);
    involved.extend(siblings.flat_map(|entry| &entry.members).map(|member| member.node.clone()));
    let absent = &(&involved - answered_nodes) - lost_nodes;
    if !absent.is_empty() {
        return Err(RebuildRefusal::AbsentNodes(absent));
    }
    // A generation that shares no node with its parent is only in its own members' lineages. It
    // needs `min_write_replicas` members to acknowledge a write. `lost_nodes` count as possible
    // members, because the operator has not given up the writes that they share with an absent node.
    let min_write_replicas =
        record.map_or(replicas[0].label.min_write_replicas, |record| record.min_write_replicas);
    let possible_member_count = absent_nodes.union(lost_nodes).count();
    if possible_member_count >= min_write_replicas && !absent_nodes.is_subset(lost_nodes) {
        return Err(RebuildRefusal::AbsentNodes(absent_nodes - lost_nodes));
    }
    Ok(())
}

/// Returns whether the replica shows that `entry` was never committed: it is a member that has every
/// earlier write but not the entry, or the owner that prepared the entry sent it later writes in the
/// parent generation. A member that lacks earlier writes may have been rolled back.
///
/// It also does so if it holds another child of the parent: an owner with a restored record has then
/// prepared `entry`, in a later epoch but without the writes of that child.
fn disproves_commit(details: &ReplicaDetails, entry: &Generation) -> bool {
    let ReplicaDetails { member, summary, .. } = details;
    let is_member =
        entry.find_member(&member.node).is_some_and(|named| named.instance == member.instance);
    let is_in_parent = summary
        .lineage
        .get_last()
        .is_some_and(|last| (last.id, last.epoch) == (entry.parent_id, entry.epoch));
    let has_parent = entry.number == 1 || summary.lineage.iter().any(|it| it.id == entry.parent_id);
    let has_earlier_writes =
        has_parent && summary.sequence >= entry.start_sequence && !summary.is_damaged;
    let is_sibling = |other: &Generation| {
        other.parent_id == entry.parent_id && other.id != entry.id && !other.is_forced()
    };
    (!entry.is_forced() && summary.lineage.iter().any(is_sibling))
        || (is_member && has_earlier_writes && !holds_generation(details, entry))
        || (is_in_parent && summary.sequence > entry.start_sequence)
}

fn holds_generation(details: &ReplicaDetails, entry: &Generation) -> bool {
    details.summary.lineage.contains(entry) || details.summary.prepared.as_ref() == Some(entry)
}

/// A forced generation has a higher epoch than the history that it replaces, and within one epoch
/// numbers ascend. A prepared entry counts unless a replica disproves it: it may have been
/// committed, and writes may have been acknowledged because of that. Also returns whether the head
/// is known to be committed.
fn select_head<'a>(input: &RebuildInput<'a>) -> Result<(&'a Generation, bool), RebuildRefusal> {
    let replicas = input.replicas;
    let is_torn =
        |entry: &Generation| replicas.iter().any(|details| disproves_commit(details, entry));
    let active = replicas.iter().filter_map(|details| details.summary.lineage.get_last());
    let committed = active.chain(input.record.and_then(|record| record.head.as_ref()));
    let prepared = replicas.iter().filter_map(|details| details.summary.prepared.as_ref());
    let candidates: Vec<_> = committed
        .map(|entry| (entry, true))
        .chain(prepared.filter(|entry| !is_torn(entry)).map(|entry| (entry, false)))
        .collect();
    let get_rank =
        |&(entry, is_committed): &(&Generation, bool)| (entry.epoch, entry.number, is_committed);
    let best = candidates
        .iter()
        .max_by_key(|candidate| (get_rank(candidate), candidate.0.start_sequence))
        .ok_or(RebuildRefusal::NoHistory)?;
    // Prepared attempts of one owner hold no writes, and the later start includes the earlier.
    let is_rival = |other: &Generation| {
        if best.1 { other.id != best.0.id } else { other.parent_id != best.0.parent_id }
    };
    if candidates.iter().any(|other| get_rank(other) == get_rank(best) && is_rival(other.0)) {
        return Err(RebuildRefusal::AmbiguousHead);
    }
    Ok(*best)
}
