//! Whether nodes may be stopped or removed.
//!
//! Nodes enter maintenance through one queue. Each counts those before it as stopped, whether or
//! not they still run. So concurrent requests are approved in order, and none waits for a later one.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_api::{ReplicaState, StopSafety};
use mirrorvol_core::{
    id::{Name, VolumeId},
    record::{REPLICA_COUNT, VolumeRecord},
};

use crate::{
    assessment::{Assessment, is_discarded},
    observations::{is_marked_outdated, is_quarantined},
    space::is_node_full,
    view::View,
};

const MAX_LISTED_VOLUMES: usize = 100;

fn assess_volumes<'a>(
    view: &'a View,
    nodes: &BTreeSet<Name>,
) -> impl Iterator<Item = Assessment<'a>> {
    let is_affected = |record: &&VolumeRecord| {
        record.membership.assignments.iter().any(|it| nodes.contains(&it.node))
    };
    let records = view.volumes.values().map(|stored| &stored.record);
    records.filter(is_affected).map(|record| Assessment::new(view, record))
}

/// Yields the volumes whose replicas may have moved to any node since the backup of their record.
fn iterate_outdated_volumes(view: &View) -> impl Iterator<Item = &Name> {
    let records = view.volumes.values().map(|stored| &stored.record);
    records.filter(|record| is_marked_outdated(record)).map(|record| &record.name)
}

/// Returns why the records may omit replicas that a node holds.
pub fn explain_unknown_replicas(view: &View) -> Option<String> {
    let name = iterate_outdated_volumes(view).next()?;
    Some(format!(
        "the record of volume {name} is outdated, so its replicas may be on any node until \
         `mirrorvol cluster rebuild` refuses no volume"
    ))
}

/// Returns each node that `check_stop_safety` can count as a substitute for `nodes`, with one of
/// its volumes. A registration outlasts its process, so the caller must query these nodes.
pub fn list_substitute_nodes(view: &View, nodes: &BTreeSet<Name>) -> BTreeMap<Name, VolumeId> {
    let mut substitutes = BTreeMap::new();
    for assessment in assess_volumes(view, nodes) {
        let others = assessment.iter_substitutes().filter(|it| !nodes.contains(&it.node));
        substitutes.extend(others.map(|it| (it.node.clone(), assessment.record.volume.id)));
    }
    substitutes
}

/// Stopping `nodes` is safe if each volume that needs one of them has `min_write_replicas`
/// substitutes with free space. `queue` lists the nodes in the order of their maintenance's start. `silent_nodes`
/// are registered, but did not answer a query.
pub fn check_stop_safety(
    view: &View,
    queue: &[Name],
    nodes: BTreeSet<Name>,
    silent_nodes: &BTreeSet<Name>,
) -> StopSafety {
    let earlier_nodes = find_earlier_nodes(view, queue, &nodes);
    let (mut blocking_volumes, mut blocking_nodes) = (Vec::new(), BTreeSet::new());
    let mut last_copy_volumes = Vec::new();
    for assessment in assess_volumes(view, &nodes) {
        let record = assessment.record;
        let (earlier, remaining): (Vec<_>, Vec<_>) = (assessment.iter_substitutes())
            .map(|assignment| &assignment.node)
            .filter(|node| !nodes.contains(node) && !silent_nodes.contains(node))
            .partition(|node| earlier_nodes.contains(node));
        if !record.has_min_write_racks(earlier.iter().chain(&remaining).copied())
            || record.requires_all_replicas()
            || nodes.iter().any(|node| is_quarantined(record, node) && !is_discarded(record, node))
        {
            last_copy_volumes.push(&record.name);
        }
        // The planner keeps `REPLICA_COUNT` replicas, which may include all that are to be stopped.
        let stopped = assessment.iter_replicas().filter(|(entry, state)| {
            (nodes.contains(&entry.node) || earlier_nodes.contains(&entry.node))
                && !entry.is_retiring
                && !matches!(state, ReplicaState::Offline | ReplicaState::Quarantined)
        });
        let stopped_count = view.select_distinct_racks(stopped.map(|(entry, _)| entry)).len();
        let writable_count =
            record.count_racks(remaining.into_iter().filter(|node| !is_node_full(view, node)));
        let remaining_count = writable_count.min(REPLICA_COUNT.saturating_sub(stopped_count));
        if remaining_count < record.specification.min_write_replicas
            && nodes.iter().any(|node| assessment.is_replica_needed(view, node))
        {
            blocking_volumes.push(&record.name);
            blocking_nodes.extend(earlier);
        }
    }
    // A node keeps its files of discarded writes after its replica is unassigned.
    let with_saved_file = view.volumes.values().map(|stored| &stored.record).filter(|record| {
        record.status.discarded_writes.get_files().iter().any(|file| nodes.contains(&file.node))
    });
    last_copy_volumes.extend(with_saved_file.map(|record| &record.name));
    for volumes in [&mut blocking_volumes, &mut last_copy_volumes] {
        volumes.extend(iterate_outdated_volumes(view));
        volumes.sort();
        volumes.dedup();
    }
    let truncate_list =
        |names: &[&Name]| names.iter().take(MAX_LISTED_VOLUMES).copied().cloned().collect();
    StopSafety {
        is_in_maintenance: nodes.iter().all(|node| view.nodes[node].is_in_maintenance),
        nodes: nodes.into_iter().collect(),
        is_safe_to_stop: blocking_volumes.is_empty(),
        blocking_volume_count: blocking_volumes.len(),
        blocking_volumes: truncate_list(&blocking_volumes),
        blocking_nodes: blocking_nodes.into_iter().cloned().collect(),
        etcd_blocker: None,
        other_requests: Vec::new(),
        last_copy_volume_count: last_copy_volumes.len(),
        last_copy_volumes: truncate_list(&last_copy_volumes),
    }
}

/// Returns the nodes in maintenance, except those that entered `queue` after all of `nodes`.
fn find_earlier_nodes<'a>(
    view: &'a View,
    queue: &'a [Name],
    nodes: &BTreeSet<Name>,
) -> BTreeSet<&'a Name> {
    let find_index = |node| queue.iter().position(|entry| entry == node).unwrap_or(queue.len());
    let (earlier, later) = queue.split_at(nodes.iter().map(find_index).max().unwrap_or(0));
    let flagged = view.nodes.iter().filter(|(_, node)| node.is_in_maintenance);
    flagged.map(|(name, _)| name).filter(|name| !later.contains(name)).chain(earlier).collect()
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        block::Extent,
        discarded_writes::SavedFile,
        id::join_names,
        record::{self, Assignment},
    };

    use super::*;
    use crate::fixture::{Divergence, Fleet};

    fn check_target(fleet: &Fleet, queue: &[&str], target: &str) -> StopSafety {
        let queue: Vec<_> = queue.iter().map(|node| node.parse().unwrap()).collect();
        check_stop_safety(
            &fleet.view,
            &queue,
            fleet.view.find_target_nodes(&target.parse().unwrap()),
            &BTreeSet::new(),
        )
    }

    #[test]
    fn file_of_discarded_writes_is_a_last_copy() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.add_node(3, 0);
        for node in ["node-0-0", "node-3-0"] {
            assert_eq!(check_target(&fleet, &[], node).last_copy_volume_count, 0);
            let file = SavedFile { node: node.parse().unwrap(), path: "/data/saved".into() };
            fleet.edit_record().status.discarded_writes.add_file(file);
            assert_eq!(join_names(&check_target(&fleet, &[], node).last_copy_volumes), "volume-0");
        }
    }

    #[test]
    fn removal_names_a_quarantined_history_until_it_is_discarded() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let branch = record::Branch::from_summary("node-0-0".parse().unwrap(), &Default::default());
        fleet.edit_record().membership.quarantined.push(branch.clone());
        fleet.stop_node("node-0-0");
        assert_eq!(
            join_names(&check_target(&fleet, &[], "node-0-0").last_copy_volumes),
            "volume-0"
        );
        fleet.edit_record().membership.discards.push(branch);
        assert_eq!(check_target(&fleet, &[], "node-0-0").last_copy_volume_count, 0);
    }

    #[test]
    fn stopping_a_second_rack_is_unsafe() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        assert!(check_target(&fleet, &[], "rack-1").is_safe_to_stop);
        fleet.stop_node("node-0-0");
        assert_eq!(join_names(&check_target(&fleet, &[], "rack-1").blocking_volumes), "volume-0");
    }

    #[test]
    fn replica_on_a_full_node_cannot_take_the_writes_of_a_stopped_one() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.edit_node("node-2-0").space.free_bytes = 0;
        let safety = check_target(&fleet, &[], "rack-0");
        assert_eq!((safety.is_safe_to_stop, safety.last_copy_volume_count), (false, 0));
        assert!(check_target(&fleet, &[], "rack-2").is_safe_to_stop);
    }

    #[test]
    fn running_node_in_maintenance_blocks_only_later_requests() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let queue = ["node-1-0", "node-0-0"];
        queue.iter().for_each(|node| fleet.edit_node(node).is_in_maintenance = true);
        for (queue, target, expected) in [
            (&queue[..], "rack-1", ""),
            (&queue, "rack-0", "node-1-0"),
            (&queue, "rack-2", "node-0-0, node-1-0"),
            (&queue[..1], "rack-1", "node-0-0"),
        ] {
            let safety = check_target(&fleet, queue, target);
            assert_eq!(join_names(&safety.blocking_nodes), expected, "{target}");
            assert_eq!(safety.is_safe_to_stop, expected.is_empty(), "{target}");
        }
    }

    #[test]
    fn removal_of_a_stopped_node_names_the_volumes_of_which_it_may_hold_the_last_copy() {
        let list_volumes =
            |fleet: &Fleet, node| join_names(&check_target(fleet, &[], node).last_copy_volumes);
        assert_eq!(list_volumes(&Fleet::with_only_ejected_replica(), "node-1-0"), "volume-0");

        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.stop_node("node-0-0");
        assert_eq!(list_volumes(&fleet, "node-0-0"), "");
        fleet.edit_record().status.lost_blocks.extents.push(Extent::from_block(1));
        assert_eq!(list_volumes(&fleet, "node-0-0"), "volume-0");

        let mut fleet = Divergence::new().fleet;
        fleet.edit_record().specification.min_write_replicas = 1;
        assert_eq!(list_volumes(&fleet, "node-0-0"), "volume-0");
    }

    #[test]
    fn replica_that_is_or_may_become_surplus_is_no_substitute() {
        for is_retiring in [true, false] {
            let mut fleet = Fleet::with_one_volume(3, 1);
            fleet.add_node(3, 0);
            fleet
                .edit_record()
                .membership
                .assignments
                .push(Assignment::new("node-3-0".parse().unwrap()));
            fleet.settle_volumes();
            fleet.edit_record().membership.assignments[0].is_retiring = is_retiring;
            let queue = ["node-3-0", "node-1-0"];
            assert!(check_target(&fleet, &queue, "node-3-0").is_safe_to_stop);
            assert!(!check_target(&fleet, &queue, "node-1-0").is_safe_to_stop);
        }
    }

    #[test]
    fn unregistered_member_is_needed_until_its_owner_reports_it_offline() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        fleet.stop_node("node-0-0");
        fleet.stop_node("node-1-0");
        assert!(!check_target(&fleet, &[], "node-1-0").is_safe_to_stop);
        fleet.edit_record().status.report.replicas[1].state = record::ReplicaState::Offline;
        assert!(check_target(&fleet, &[], "node-1-0").is_safe_to_stop);
    }

    #[test]
    fn node_with_the_name_of_another_rack_is_safe_to_stop() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        assert!(check_target(&fleet, &[], "node-0-0").is_safe_to_stop);
        fleet.edit_node("node-1-0").rack = "node-0-0".parse().unwrap();
        for (target, expected) in [("node.node-0-0", "node-0-0"), ("rack.node-0-0", "node-1-0")] {
            let safety = check_target(&fleet, &[], target);
            assert_eq!(join_names(&safety.nodes), expected);
            assert!(safety.is_safe_to_stop, "the stop of one healthy node is refused");
        }
        // An approval must hold for both readings of the unqualified name.
        assert!(!check_target(&fleet, &[], "node-0-0").is_safe_to_stop);
    }
}
