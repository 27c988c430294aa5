//! Moves that even out the nodes' loads.
//!
//! A move adds a replica and retires the old one, which stays in the head until the new one is in
//! sync. Each move lowers the higher of two nodes' loads, so rebalancing terminates.

use std::collections::{HashMap, HashSet};

use mirrorvol_core::{id::Name, record::VolumeRecord, store::space::SpaceThreshold};

use super::{
    placement::{Candidate, Placer, ReplicaSize},
    repair::Reassignment,
};
use crate::view::View;

/// A node within this fraction of the mean load causes no move.
const LOAD_TOLERANCE: f64 = 0.05;

/// Plans up to `move_count` moves of `volumes`, which are healthy and have three assignments.
/// No move involves one of `busy_nodes`, and no node takes part in two.
pub fn plan_moves<'a>(
    view: &View,
    volumes: &[&'a VolumeRecord],
    mut busy_nodes: HashSet<Name>,
    move_count: usize,
    placer: &mut Placer,
) -> Vec<(&'a VolumeRecord, Reassignment)> {
    let candidates = placer.get_candidates();
    let allocated_bytes: f64 = candidates.iter().map(|node| node.allocated_bytes as f64).sum();
    let capacity_bytes: f64 = candidates.iter().map(|node| node.capacity_bytes as f64).sum();
    let mean_load = allocated_bytes / capacity_bytes;
    let is_outside = |load: f64| (load - mean_load).abs() > mean_load * LOAD_TOLERANCE;
    if move_count == 0
        || !placer.has_any_room(SpaceThreshold::Preferred)
        || !candidates.iter().any(|node| is_outside(node.get_load_with(0)))
    {
        return Vec::new();
    }
    let sources = candidates.iter().map(|node| (node.get_load_with(0), node.name.clone()));
    let mut sources: Vec<_> = sources.filter(|source| source.0 > mean_load).collect();
    sources.sort_by(|first, second| second.0.total_cmp(&first.0));
    let mut volumes_by_node: HashMap<&Name, Vec<&VolumeRecord>> = HashMap::new();
    // The source of a move could not be deleted while the volume may have lost blocks.
    for &record in volumes.iter().filter(|record| !record.requires_all_replicas()) {
        for assignment in &record.assignments {
            volumes_by_node.entry(&assignment.node).or_default().push(record);
        }
    }

    let mut moves: Vec<(&VolumeRecord, _)> = Vec::new();
    let mut moved_volumes = HashSet::new();
    for (source_load, source) in sources {
        if moves.len() == move_count {
            break;
        }
        let records = volumes_by_node.get(&source).filter(|_| !busy_nodes.contains(&source));
        let found = records.into_iter().flatten().find_map(|&record| {
            let (size_bytes, threshold) = (record.volume.size_bytes, SpaceThreshold::Preferred);
            let target = find_move_target(view, record, &source, threshold, &busy_nodes, placer)?;
            // A difference of less than one typical replica is not worth moving small volumes for.
            let step_bytes = size_bytes.max(placer.get_mean_replica_bytes());
            let is_useful = target.get_load_with(step_bytes) < source_load
                && (is_outside(source_load) || is_outside(target.get_load_with(0)));
            (is_useful && moved_volumes.insert(record.volume.id))
                .then(|| (record, target.name.clone()))
        });
        let Some((record, target)) = found else { continue };
        let size = ReplicaSize::from_record(view, record);
        let plan = start_move(view, record, size, &source, &target, "rebalancing", placer);
        busy_nodes.extend([source, target]);
        moves.push((record, plan));
    }
    moves
}

pub fn find_move_target<'a>(
    view: &View,
    record: &VolumeRecord,
    source: &Name,
    threshold: SpaceThreshold,
    busy_nodes: &HashSet<Name>,
    placer: &'a Placer,
) -> Option<&'a Candidate> {
    let others = record.assignments.iter().filter(|entry| entry.node != *source);
    let racks: Vec<_> = others.map(|entry| &view.nodes[&entry.node].rack).collect();
    let is_allowed = |node: &Name| node != source && !busy_nodes.contains(node);
    placer.find_node_above(ReplicaSize::from_record(view, record), threshold, &racks, is_allowed)
}

pub fn start_move(
    view: &View,
    record: &VolumeRecord,
    size: ReplicaSize,
    source: &Name,
    target: &Name,
    reason: &str,
    placer: &mut Placer,
) -> Reassignment {
    if placer.find_candidate(source).is_some() {
        placer.remove_replica(source, size.size_bytes);
    }
    placer.add_replica(target, size);
    let mut plan = Reassignment::new(record);
    plan.assign_node(view, target.clone(), reason);
    plan.retire_node(source, reason);
    plan
}
