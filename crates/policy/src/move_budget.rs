//! How many rebalancing moves may run beside the present copies.
//!
//! A copy occupies one of the cluster's slots, and each of its nodes. The move of a nearly empty
//! replica mostly waits for etcd and for the planner, so several of those share a slot and a node.

use std::collections::HashMap;

use mirrorvol_core::{id::Name, record::VolumeRecord};

use crate::{space::find_volume_bytes, view::View};

const NODES_PER_SLOT: usize = 10;
/// The cost of a copy that shares nothing. The move of a nearly empty replica costs 1.
const SLOT_COST: usize = 16;
const MAX_NEARLY_EMPTY_BYTES: u64 = 16 << 20;
/// Sharing never raises the number of copies above this, since each writes about 20 times to etcd.
const MAX_SHARED_COPY_COUNT: usize = 32;

/// A volume whose usage no member has reported counts as full.
pub fn compute_move_cost(view: &View, record: &VolumeRecord) -> usize {
    match find_volume_bytes(view, record) {
        Some(..=MAX_NEARLY_EMPTY_BYTES) => 1,
        _ => SLOT_COST,
    }
}

pub struct MoveBudget {
    free_cost: usize,
    free_copy_count: usize,
    max_node_cost: usize,
    node_costs: HashMap<Name, usize>,
}

impl MoveBudget {
    pub fn new(node_count: usize) -> Self {
        let slot_count = node_count.div_ceil(NODES_PER_SLOT);
        Self {
            free_cost: slot_count * SLOT_COST,
            free_copy_count: slot_count.max(MAX_SHARED_COPY_COUNT),
            max_node_cost: SLOT_COST,
            node_costs: HashMap::new(),
        }
    }

    pub fn new_unlimited() -> Self {
        Self {
            free_cost: usize::MAX,
            free_copy_count: usize::MAX,
            max_node_cost: usize::MAX,
            node_costs: HashMap::new(),
        }
    }

    pub fn has_room(&self, cost: usize) -> bool {
        self.free_copy_count > 0 && cost <= self.free_cost
    }

    pub fn has_node_room(&self, node: &Name, cost: usize) -> bool {
        self.node_costs.get(node).unwrap_or(&0) + cost <= self.max_node_cost
    }

    pub fn add_move(&mut self, cost: usize, nodes: impl IntoIterator<Item = Name>) {
        self.free_cost = self.free_cost.saturating_sub(cost);
        self.free_copy_count = self.free_copy_count.saturating_sub(1);
        nodes.into_iter().for_each(|node| *self.node_costs.entry(node).or_default() += cost);
    }

    /// A repair or an evacuation shares nothing, whatever its size.
    pub fn add_repair(&mut self, nodes: impl IntoIterator<Item = Name>) {
        self.add_move(SLOT_COST, nodes);
    }

    pub fn exclude_nodes(&mut self, nodes: impl IntoIterator<Item = Name>) {
        self.node_costs.extend(nodes.into_iter().map(|node| (node, SLOT_COST)));
    }
}
