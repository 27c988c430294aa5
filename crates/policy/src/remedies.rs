//! The nodes that a volume waits for, and what makes each usable again.

use std::collections::BTreeMap;

use mirrorvol_api::ReplicaState;
use mirrorvol_core::id::{Name, join_names};

use crate::{
    assessment::Assessment,
    space::{is_node_full, lacks_space},
    view::{DiskState, View},
};

pub(crate) fn list_nodes(
    assessment: &Assessment,
    predicate: impl Fn(&Name, ReplicaState) -> bool,
) -> Vec<Name> {
    let replicas =
        assessment.iter_replicas().filter(|&(entry, state)| predicate(&entry.node, state));
    replicas.map(|(assignment, _)| assignment.node.clone()).collect()
}

pub fn needs_space(view: &View, assessment: &Assessment, node: &Name) -> bool {
    is_node_full(view, node) || lacks_space(view, assessment.record, node)
}

/// Returns one option for each reason why `nodes` take no writes.
pub fn list_remedies(view: &View, assessment: &Assessment, nodes: &[Name]) -> Vec<String> {
    let get_instruction = |node| match view.get_disk_state(node) {
        _ if needs_space(view, assessment, node) => "Free some space on",
        Some(DiskState::Failed) => "Fix the disk errors and restart",
        _ => "Start or reconnect",
    };
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    nodes.iter().for_each(|node| groups.entry(get_instruction(node)).or_default().push(node));
    let describe_group =
        |(instruction, nodes)| format!("{instruction} {}. This loses no data.", join_names(nodes));
    groups.into_iter().map(describe_group).collect()
}
