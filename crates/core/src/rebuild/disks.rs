//! The disks that held a replica, and on which their nodes no longer run. Each may be intact and not mounted.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::{RebuildInput, RebuildRefusal};
use crate::{
    id::{DiskId, Name},
    lineage::Generation,
    record::{Assignment, Branch, VolumeRecord},
};

/// Fails if a disk is missing that may hold writes which the head of `rebuilt` lacks. Such a disk
/// counts like an absent node. `answered_disks` has the present disk of each answered node.
pub fn check_former_disks(
    input: &RebuildInput,
    rebuilt: &VolumeRecord,
    answered_disks: &BTreeMap<Name, DiskId>,
) -> Result<(), RebuildRefusal> {
    let member_disks = collect_member_disks(input, &rebuilt.membership.head);
    // A former member may have been promoted, unless its node has rejoined on its present disk.
    let former_members = member_disks.iter().map(|&(node, _)| node).filter(|&node| {
        answered_disks.get(node).is_some_and(|&disk_id| !member_disks.contains(&(node, disk_id)))
    });
    let assigned =
        input.record.iter().flat_map(|record| &record.membership.assignments).map(|it| &it.node);
    let awaited = assigned.filter(|&node| {
        rebuilt.membership.head.iter().all(|head| head.find_member(node).is_none())
            && answered_disks.get(node).is_some_and(|&id| awaits_other_replica(input, node, id))
    });
    let nodes = &BTreeSet::from_iter(former_members.chain(awaited).cloned()) - input.lost_nodes;
    if nodes.is_empty() { Ok(()) } else { Err(RebuildRefusal::MissingDisks(nodes)) }
}

/// Sets `has_replaced_disk` for each node of `rebuilt` that had a replica on a disk that is not given up.
/// The record may have lost the blocks that only such a disk holds.
pub fn mark_replaced_disks(
    input: &RebuildInput,
    rebuilt: &mut VolumeRecord,
    answered_disks: &BTreeMap<Name, DiskId>,
) {
    let member_disks = collect_member_disks(input, &rebuilt.membership.head);
    for Assignment { node, has_replaced_disk, .. } in &mut rebuilt.membership.assignments {
        let Some(&disk_id) = answered_disks.get(node) else { continue };
        *has_replaced_disk = !input.lost_nodes.contains(node)
            && (member_disks.iter().any(|&(name, id)| name == node && id != disk_id)
                || input.record.is_some_and(|record| record.has_former_disk(node, disk_id)));
    }
}

/// Returns whether the stored record names a resync target or a quarantined replica on `node` that its
/// disk `disk_id` lacks.
fn awaits_other_replica(input: &RebuildInput, node: &Name, disk_id: DiskId) -> bool {
    let Some(record) = input.record else { return false };
    let is_missing = |branch: &Branch| {
        let mut members = input.replicas.iter().map(|details| &details.member);
        !record.membership.discards.contains(branch)
            && !members.any(|it| (&it.node, it.instance) == (node, branch.instance))
    };
    record.awaits_former_disk(node, disk_id)
        || record
            .membership
            .quarantined
            .iter()
            .any(|branch| branch.node == *node && is_missing(branch))
}

/// Returns the node and the disk of each member of a known generation.
fn collect_member_disks<'a>(
    input: &RebuildInput<'a>,
    head: &'a Option<Generation>,
) -> HashSet<(&'a Name, DiskId)> {
    let entries = input.replicas.iter().flat_map(|details| details.summary.lineage.iter());
    let members = entries.chain(head).flat_map(|entry| &entry.members);
    members.map(|member| (&member.node, member.disk_id)).collect()
}
