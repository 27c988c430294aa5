//! Whether nodes may be stopped.
//!
//! Nodes enter maintenance through one queue. Each counts those before it as stopped, whether or
//! not they still run. So concurrent requests are approved in order, and none waits for a later one.

use std::collections::BTreeSet;

use mirrorvol_api::{ReplicaState, StopSafety};
use mirrorvol_core::id::Name;

use crate::{assessment::Assessment, view::View};

const MAX_BLOCKING_VOLUMES: usize = 100;

/// Stopping `nodes` is safe if each volume on them stays writable and loses no resync source that
/// it needs to become writable. `queue` lists the nodes in the order of their maintenance's start.
pub fn check_stop_safety(view: &View, queue: &[Name], nodes: BTreeSet<Name>) -> StopSafety {
    let earlier_nodes = find_earlier_nodes(view, queue, &nodes);
    let is_stopped = |node: &Name| nodes.contains(node) && view.find_live_process(node).is_some();
    let (mut blocking_volumes, mut blocking_nodes) = (Vec::new(), BTreeSet::new());
    for record in view.volumes.values().map(|stored| &stored.record) {
        if !record.assignments.iter().any(|assignment| is_stopped(&assignment.node)) {
            continue;
        }
        let (earlier, remaining): (Vec<_>, Vec<_>) = Assessment::new(view, record)
            .iter_replicas()
            .filter(|(entry, state)| *state == ReplicaState::InSync && !nodes.contains(&entry.node))
            .map(|(assignment, _)| &assignment.node)
            .partition(|node| earlier_nodes.contains(node));
        if remaining.len() < record.min_write_replicas {
            blocking_volumes.push(&record.name);
            blocking_nodes.extend(earlier);
        }
    }
    StopSafety {
        is_in_maintenance: nodes.iter().all(|node| view.nodes[node].is_in_maintenance),
        nodes: nodes.into_iter().collect(),
        is_safe_to_stop: blocking_volumes.is_empty(),
        blocking_volume_count: blocking_volumes.len(),
        blocking_volumes: blocking_volumes
            .into_iter()
            .take(MAX_BLOCKING_VOLUMES)
            .cloned()
            .collect(),
        blocking_nodes: blocking_nodes.into_iter().cloned().collect(),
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
    use mirrorvol_core::id::join_names;

    use super::*;
    use crate::fixture::Fleet;

    fn check_target(fleet: &Fleet, queue: &[&str], target: &str) -> StopSafety {
        let queue: Vec<_> = queue.iter().map(|node| node.parse().unwrap()).collect();
        check_stop_safety(
            &fleet.view,
            &queue,
            fleet.view.find_target_nodes(&target.parse().unwrap()),
        )
    }

    #[test]
    fn stopping_a_second_rack_is_unsafe() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        assert!(check_target(&fleet, &[], "rack-1").is_safe_to_stop);
        fleet.stop_node("node-0-0");
        assert_eq!(join_names(&check_target(&fleet, &[], "rack-1").blocking_volumes), "volume-0");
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
}
