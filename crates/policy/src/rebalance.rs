//! Moves that even out the nodes' loads.
//!
//! A move adds a replica and retires the old one, which stays in the head until the new one is in
//! sync. Each move lowers the higher of two nodes' loads, so rebalancing terminates.

use std::collections::{BinaryHeap, HashMap, HashSet};

use mirrorvol_core::{
    id::Name,
    record::{REPLICA_COUNT, VolumeRecord},
    store::space::SpaceThreshold,
};

use super::{
    move_budget::{MoveBudget, compute_move_cost},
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

/// Returns the number of moves that rebalancing would start if nothing limited them and every volume
/// were healthy. Ties are broken at random, so the real number can differ slightly.
pub fn count_planned_moves(view: &View, overcommit_ratio: f64) -> usize {
    let is_movable = |record: &&VolumeRecord| {
        record.membership.assignments.len() == REPLICA_COUNT
            && record
                .membership
                .assignments
                .iter()
                .all(|entry| view.find_live_process(&entry.node).is_some())
    };
    let volumes = Vec::from_iter(view.volumes.values().map(|it| &it.record).filter(is_movable));
    let mut placer = Placer::new(view, overcommit_ratio, 0);
    plan_moves(view, &volumes, MoveBudget::new_unlimited(), &mut placer).len()
}

/// Plans moves of `volumes`, which have three assignments, each from the node with the highest load.
pub(crate) fn plan_moves<'a>(
    view: &View,
    volumes: &[&'a VolumeRecord],
    mut budget: MoveBudget,
    placer: &mut Placer,
) -> Vec<(&'a VolumeRecord, Reassignment)> {
    let candidates = placer.get_candidates();
    if !budget.has_room(1) || !placer.has_any_room(SpaceThreshold::Preferred) {
        return Vec::new();
    }
    let step_bytes = placer.get_mean_replica_bytes();
    let thresholds = candidates.iter().map(|node| compute_min_source_load(node, step_bytes));
    let min_source_load = thresholds.fold(f64::INFINITY, f64::min);
    // The bits of a non-negative `f64` sort like its value.
    let rank_source = |node: &Candidate| {
        let load = node.get_load_with(0);
        (load > min_source_load).then(|| (load.to_bits(), node.name.clone()))
    };
    let mut sources = BinaryHeap::from_iter(candidates.iter().filter_map(rank_source));
    if sources.is_empty() {
        return Vec::new();
    }
    let mut volumes_by_node: HashMap<&Name, Vec<&VolumeRecord>> = HashMap::new();
    // The source of a move could not be deleted while the volume may have lost blocks.
    for &record in volumes.iter().rev().filter(|record| !record.requires_all_replicas()) {
        for assignment in &record.membership.assignments {
            volumes_by_node.entry(&assignment.node).or_default().push(record);
        }
    }

    let mut moves: Vec<(&VolumeRecord, _)> = Vec::new();
    let mut moved_volumes = HashSet::new();
    while let Some((load_bits, source)) = sources.pop().filter(|_| budget.has_room(1)) {
        let Some(records) = volumes_by_node.get_mut(&source) else { continue };
        // Each replica is considered once, which bounds the time of a pass.
        let found = std::iter::from_fn(|| records.pop()).find_map(|record| {
            let cost = compute_move_cost(view, record);
            let is_allowed = |node: &Name| budget.has_node_room(node, cost);
            if !budget.has_room(cost) || !is_allowed(&source) {
                return None;
            }
            let (size_bytes, threshold) = (record.volume.size_bytes, SpaceThreshold::Preferred);
            let target = find_move_target(view, record, &source, threshold, is_allowed, placer)?;
            // A difference of less than one typical replica is not worth moving small volumes for.
            let step_bytes = size_bytes.max(placer.get_mean_replica_bytes());
            let is_useful = f64::from_bits(load_bits) > compute_min_source_load(target, step_bytes);
            (is_useful && moved_volumes.insert(record.volume.id))
                .then(|| (record, target.name.clone(), cost))
        });
        let Some((record, target, cost)) = found else { continue };
        let size = ReplicaSize::from_record(view, record);
        moves.push((
            record,
            start_move(view, record, size, &source, &target, "rebalancing", placer),
        ));
        sources.extend(placer.find_candidate(&source).and_then(rank_source));
        budget.add_move(cost, [source, target]);
    }
    moves
}

pub(crate) fn find_move_target<'a>(
    view: &View,
    record: &VolumeRecord,
    source: &Name,
    threshold: SpaceThreshold,
    is_available: impl Fn(&Name) -> bool,
    placer: &'a Placer,
) -> Option<&'a Candidate> {
    let others = record.membership.assignments.iter().filter(|entry| entry.node != *source);
    let racks: Vec<_> = others.map(|entry| &view.nodes[&entry.node].rack).collect();
    let is_allowed = |node: &Name| node != source && is_available(node);
    placer.find_node_above(ReplicaSize::from_record(view, record), threshold, &racks, is_allowed)
}

pub(crate) fn start_move(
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
