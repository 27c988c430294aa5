//! Moves that take replicas off a node before it is full.
//!
//! A move's target keeps at least one margin more free space than its source has, so a replica does
//! not move back unless some volume grows.

use std::collections::{BTreeMap, HashSet};

use mirrorvol_core::{id::Name, record::VolumeRecord, store::space::SpaceThreshold};

use crate::{
    placement::{Placer, ReplicaSize},
    rebalance::{find_move_target, start_move},
    repair::Reassignment,
    space::get_replica_bytes,
    view::View,
};

/// Plans one move for each node that is short of space. `volumes` have three replicas, all in sync.
/// No move involves one of `busy_nodes`, to which the nodes of the planned moves are added.
pub fn plan_evacuations<'a>(
    view: &View,
    volumes: &[&'a VolumeRecord],
    busy_nodes: &mut HashSet<Name>,
    placer: &mut Placer,
) -> Vec<(&'a VolumeRecord, Reassignment)> {
    let mut sources: BTreeMap<_, Vec<&VolumeRecord>> = BTreeMap::new();
    // The old replica of a volume with lost blocks is kept, so its move would free nothing.
    for &record in volumes.iter().filter(|record| !record.requires_all_replicas()) {
        for node in record.membership.assignments.iter().map(|assignment| &assignment.node) {
            let space = &view.nodes[node].space;
            if space.is_below(SpaceThreshold::Warning) && !view.nodes[node].is_in_maintenance {
                sources.entry((space.free_bytes, node)).or_default().push(record);
            }
        }
    }
    let mut moves: Vec<(&VolumeRecord, _)> = Vec::new();
    let mut moved_volumes = HashSet::new();
    let volume_ids: HashSet<_> = volumes.iter().map(|record| record.volume.id).collect();
    for ((_, source), mut records) in sources {
        let space = &view.nodes[source].space;
        // The replicas of finished moves occupy their space until they are collected.
        let surplus = space.replicas.iter().filter(|usage| {
            volume_ids.contains(&usage.volume)
                && records.iter().all(|it| it.volume.id != usage.volume)
        });
        let free_bytes = space.free_bytes + surplus.map(|usage| usage.used_bytes).sum::<u64>();
        let deficit_bytes =
            SpaceThreshold::Warning.to_bytes(space.margin_bytes).saturating_sub(free_bytes);
        if deficit_bytes == 0 || busy_nodes.contains(source) {
            continue;
        }
        let threshold = match space.is_below(SpaceThreshold::NewReplica) {
            true => SpaceThreshold::Warning,
            false => SpaceThreshold::Preferred,
        };
        if !placer.has_any_room(threshold) {
            continue;
        }
        // The smallest replica that ends the shortage goes first, or else the largest.
        records.retain(|record| !moved_volumes.contains(&record.volume.id));
        records.sort_by_key(|record| {
            let used_bytes = get_replica_bytes(view, record, source);
            (used_bytes < deficit_bytes, used_bytes.abs_diff(deficit_bytes))
        });
        let found = records.into_iter().find_map(|record| {
            let size = ReplicaSize::from_record(view, record);
            let is_idle = |node: &Name| !busy_nodes.contains(node);
            let target = find_move_target(view, record, source, threshold, is_idle, placer)?;
            Some((record, size, target.name.clone()))
        });
        let Some((record, size, target)) = found else { continue };
        let reason = format!("{source} is nearly full");
        let plan = start_move(view, record, size, source, &target, &reason, placer);
        moved_volumes.insert(record.volume.id);
        busy_nodes.extend([source.clone(), target]);
        moves.push((record, plan));
    }
    moves
}
