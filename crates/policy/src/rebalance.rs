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

/// A source's load exceeds its target's by more than this fraction. The cluster's mean is no measure,
/// since placement can confine replicas to racks whose loads differ.
const LOAD_TOLERANCE: f64 = 0.05;

/// Returns the load above which a node moves a replica of `size_bytes` to `target`.
fn compute_min_source_load(target: &Candidate, size_bytes: u64) -> f64 {
    target.get_load_with(size_bytes).max(target.get_load_with(0) * (1.0 + LOAD_TOLERANCE))
}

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
    if move_count == 0 || !placer.has_any_room(SpaceThreshold::Preferred) {
        return Vec::new();
    }
    let step_bytes = placer.get_mean_replica_bytes();
    let thresholds = candidates.iter().map(|node| compute_min_source_load(node, step_bytes));
    let min_source_load = thresholds.fold(f64::INFINITY, f64::min);
    let sources = candidates.iter().filter(|node| node.get_load_with(0) > min_source_load);
    let mut sources = Vec::from_iter(sources.map(|it| (it.get_load_with(0), it.name.clone())));
    if sources.is_empty() {
        return Vec::new();
    }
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
            let is_useful = source_load > compute_min_source_load(target, step_bytes);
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
