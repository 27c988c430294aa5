//! A volume's record, derived from its replicas after the metadata store was lost or restored.
//!
//! The head is the newest generation that may have been committed. The record gets no seal and no
//! floor, so the next owner must prove a replica current in the usual way, and its epoch is above
//! every fence. Where a node that did not answer could hold a newer generation, nothing is written.

use std::collections::BTreeSet;

use mirrorvol_core::{
    id::Name,
    lineage::Generation,
    message::ReplicaDetails,
    record::{Assignment, Branch, Floor, OwnerReport, REPLICA_COUNT, VolumeRecord},
};

use super::status::join_names;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RebuildRefusal {
    #[error(
        "{} may hold a newer generation and did not answer; start each and rebuild again, or name \
         it with --lost-node if its data is gone", join_names(.0)
    )]
    AbsentNodes(BTreeSet<Name>),
    #[error(
        "{} lost their copy of the newest known generation and may have held later writes; name \
         each with --lost-node to continue from the remaining replicas", join_names(.0)
    )]
    BlankMembers(BTreeSet<Name>),
    #[error(
        "its replicas hold two different newest generations; stop the nodes of the side to discard \
         and name them with --lost-node"
    )]
    AmbiguousHead,
}

pub struct RebuildInput<'a> {
    /// The stored record, if there is one with this volume id.
    pub record: Option<&'a VolumeRecord>,
    /// At least one.
    pub replicas: &'a [ReplicaDetails],
    /// The nodes that listed and described all their replicas.
    pub answered_nodes: &'a BTreeSet<Name>,
    /// The nodes whose former data the operator has given up.
    pub lost_nodes: &'a BTreeSet<Name>,
}

pub fn rebuild_record(input: &RebuildInput) -> Result<VolumeRecord, RebuildRefusal> {
    let RebuildInput { record, replicas, answered_nodes, lost_nodes } = *input;
    let head = select_head(input)?;
    let newest =
        replicas.iter().max_by_key(|details| details.fence.epoch).expect("a replica exists");
    let history = replicas.iter().map(|details| &details.summary.lineage).find(|lineage| {
        head.is_some_and(|head| lineage.contains(head) || lineage.can_append(head))
    });

    // A replica that was ejected recently may have been promoted since, so it counts too.
    let mut involved = BTreeSet::new();
    for entry in
        head.into_iter().chain(history.into_iter().flat_map(|lineage| lineage.iter().rev()))
    {
        if involved.len() < REPLICA_COUNT {
            involved.extend(entry.members.iter().map(|member| member.node.clone()));
        }
    }
    involved.extend(
        record.iter().flat_map(|record| &record.assignments).map(|entry| entry.node.clone()),
    );
    let absent = &(&involved - answered_nodes) - lost_nodes;
    if !absent.is_empty() {
        return Err(RebuildRefusal::AbsentNodes(absent));
    }
    let members: BTreeSet<_> =
        head.iter().flat_map(|head| &head.members).map(|member| member.node.clone()).collect();
    let holders = replicas.iter().filter(|details| {
        head.is_some_and(|head| {
            details.summary.lineage.contains(head)
                || details.summary.prepared.as_ref() == Some(head)
        })
    });
    let holders: BTreeSet<_> = holders.map(|details| details.member.node.clone()).collect();
    let without_head = &members - &holders;
    if without_head.len() >= newest.label.min_write_replicas && !without_head.is_subset(lost_nodes)
    {
        return Err(RebuildRefusal::BlankMembers(&without_head - lost_nodes));
    }

    let label = &newest.label;
    let base = record.cloned().unwrap_or_else(|| {
        VolumeRecord::new(label.name.clone(), newest.volume, label.min_write_replicas, [])
    });
    // Members go first, because the earliest assignments are kept when there is a surplus.
    let others =
        replicas.iter().map(|details| &details.member.node).filter(|node| !members.contains(node));
    let nodes = members.intersection(answered_nodes).chain(others);
    let ancestors = history.into_iter().flat_map(|lineage| lineage.iter()).chain(head);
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
        migration_gateways: Vec::new(),
        handover_request: None,
        discards: Vec::new(),
        epoch: base.epoch.max(newest.fence.epoch) + 1,
        owner: None,
        head: head.cloned(),
        last_forced_epoch: forced_epochs.fold(base.last_forced_epoch, u64::max),
        floor: Floor::default(),
        quarantined: quarantined
            .map(|entry| Branch::from_summary(entry.member.node.clone(), &entry.summary))
            .collect(),
        report: OwnerReport::default(),
        ..base
    };
    let sizes = replicas.iter().map(|details| details.volume.size_bytes);
    rebuilt.volume.size_bytes = sizes.fold(rebuilt.volume.size_bytes, u64::max);
    Ok(rebuilt)
}

/// A forced generation has a higher epoch than the history that it replaces, and within one epoch
/// numbers ascend. A prepared entry counts unless one of its members shows that it lacks it: it
/// may have been committed, and writes may have been acknowledged because of that.
fn select_head<'a>(input: &RebuildInput<'a>) -> Result<Option<&'a Generation>, RebuildRefusal> {
    let replicas = input.replicas;
    let is_torn = |entry: &Generation| {
        replicas.iter().any(|ReplicaDetails { member, summary, .. }| {
            entry.find_member(&member.node).is_some_and(|named| named.instance == member.instance)
                && summary.lineage.get_last().is_some()
                && !summary.lineage.contains(entry)
                && summary.prepared.as_ref() != Some(entry)
        })
    };
    let active = replicas.iter().filter_map(|details| details.summary.lineage.get_last());
    let committed = active.chain(input.record.and_then(|record| record.head.as_ref()));
    let prepared = replicas.iter().filter_map(|details| details.summary.prepared.as_ref());
    let candidates: Vec<_> = committed
        .map(|entry| (entry, true))
        .chain(prepared.filter(|entry| !is_torn(entry)).map(|entry| (entry, false)))
        .collect();
    let get_rank =
        |&(entry, is_committed): &(&Generation, bool)| (entry.epoch, entry.number, is_committed);
    let Some(best) = candidates.iter().max_by_key(|candidate| get_rank(candidate)) else {
        return Ok(None);
    };
    if candidates.iter().any(|other| get_rank(other) == get_rank(best) && other.0.id != best.0.id) {
        return Err(RebuildRefusal::AmbiguousHead);
    }
    Ok(Some(best.0))
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{lineage::ChangeReason, replica::ReplicaSummary};

    use super::*;
    use crate::policy::fixture::{Divergence, Fleet};

    fn parse_names(names: &[&str]) -> BTreeSet<Name> {
        names.iter().map(|name| name.parse().unwrap()).collect()
    }

    /// Exactly the nodes of `replicas` answered.
    fn rebuild(
        replicas: &[ReplicaDetails],
        lost_nodes: &[&str],
    ) -> Result<VolumeRecord, RebuildRefusal> {
        let answered_nodes = &replicas.iter().map(|details| details.member.node.clone()).collect();
        rebuild_record(&RebuildInput {
            record: None,
            replicas,
            answered_nodes,
            lost_nodes: &parse_names(lost_nodes),
        })
    }

    /// Returns generation 1 and its three replicas.
    fn build_replicas() -> (Generation, Vec<ReplicaDetails>) {
        let fleet = Fleet::with_one_volume(3, 1);
        let head = fleet.get_record().head.clone().unwrap();
        let answers = ["node-0-0", "node-1-0", "node-2-0"]
            .map(|node| fleet.build_answer(node, std::slice::from_ref(&head), 7));
        (head, answers.iter().map(|(_, answer)| answer.get_details().unwrap().clone()).collect())
    }

    #[test]
    fn forced_branch_becomes_the_unsealed_head_above_every_fence() {
        let mut divergence = Divergence::new();
        divergence.edit_details("node-1-0").fence.epoch = 40;
        let replicas: Vec<_> = divergence
            .answers
            .values()
            .filter_map(|answer| answer.get_details().cloned())
            .collect();
        let rebuilt = rebuild(&replicas, &[]).unwrap();
        let original = divergence.fleet.get_record();
        assert_eq!(
            (&rebuilt.head, rebuilt.last_forced_epoch),
            (&original.head, original.last_forced_epoch)
        );
        assert_eq!((rebuilt.epoch, rebuilt.is_sealed()), (41, false));
        assert_eq!((rebuilt.assignments.len(), rebuilt.quarantined.len()), (3, 2));
    }

    #[test]
    fn absent_member_blocks_the_rebuild_until_it_is_declared_lost() {
        let (_, replicas) = build_replicas();
        let expected = RebuildRefusal::AbsentNodes(parse_names(&["node-2-0"]));
        assert_eq!(rebuild(&replicas[..2], &[]), Err(expected));
        assert_eq!(rebuild(&replicas[..2], &["node-2-0"]).unwrap().assignments.len(), 2);
    }

    #[test]
    fn two_blank_members_may_have_held_later_writes() {
        let (_, mut replicas) = build_replicas();
        replicas[0].summary = ReplicaSummary::default();
        assert!(rebuild(&replicas, &[]).is_ok());
        replicas[1].summary = ReplicaSummary::default();
        let expected = RebuildRefusal::BlankMembers(parse_names(&["node-0-0", "node-1-0"]));
        assert_eq!(rebuild(&replicas, &[]), Err(expected));
    }

    #[test]
    fn prepared_entry_is_the_head_only_if_all_its_members_have_it() {
        let (first, mut replicas) = build_replicas();
        let members = first.members[..2].to_vec();
        let second =
            Generation::new(Some(&first), 7, first.epoch, members, ChangeReason::MemberRemoved, 0);
        replicas[0].summary.prepared = Some(second.clone());
        assert_eq!(rebuild(&replicas, &[]).unwrap().head, Some(first));
        replicas[1].summary.prepared = Some(second.clone());
        assert_eq!(rebuild(&replicas, &[]).unwrap().head, Some(second));
    }
}
