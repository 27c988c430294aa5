//! An operator's decision that a volume proceeds without the answers of some of its nodes.
//!
//! A waiver only removes nodes from the set that a confirmation and a proof wait for. It changes no
//! assignment, acked position or quarantine, so a node that returns is classified like any other
//! absent one.
//!
//! It covers one outage. It ends with the next commit or etcd restart, and for each node with that
//! node's answer.

use std::collections::BTreeSet;

use crate::{
    continuity::Continuity,
    id::Name,
    lineage::{GenerationId, Member},
    record::VolumeRecord,
};

/// A restore of etcd can bring an ended waiver back, but it also changes one of these fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Outage {
    pub(crate) head_id: GenerationId,
    pub(crate) etcd_restart_id: u64,
    pub(crate) rebuilt_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Waiver {
    pub(crate) outage: Outage,
    /// Each is down, or runs on another disk than the record names.
    pub(crate) nodes: BTreeSet<Name>,
}

impl Waiver {
    /// Returns its nodes even if it has ended. `VolumeRecord::list_waived_nodes` does not.
    pub fn get_nodes(&self) -> &BTreeSet<Name> {
        &self.nodes
    }
}

impl VolumeRecord {
    fn identify_outage(&self, continuity: Continuity) -> Outage {
        Outage {
            head_id: self.get_head_id(),
            etcd_restart_id: continuity.etcd_restart_id,
            rebuilt_at_ms: continuity.terms.last.rebuilt_at_ms,
        }
    }

    /// Returns the nodes whose recorded disks need not answer under `continuity`.
    pub fn list_waived_nodes(&self, continuity: Option<Continuity>) -> &BTreeSet<Name> {
        static NO_NODES: BTreeSet<Name> = BTreeSet::new();
        let outage = continuity.map(|continuity| self.identify_outage(continuity));
        let waiver = self.membership.waiver.as_ref().filter(|waiver| Some(waiver.outage) == outage);
        waiver.map_or(&NO_NODES, |waiver| &waiver.nodes)
    }

    /// Ends the wait for the recorded disk of `node`. A confirmation that `node` has answered then
    /// requires no more than one without it. Only a promotion chooses between contradictory bounds.
    pub fn waive_node(&mut self, node: &Name, continuity: Continuity) {
        let min_sequence = self.get_min_takeover_sequence();
        if self.get_max_takeover_sequence().is_none_or(|max| Some(max) >= min_sequence) {
            self.clear_successor_sequence(node);
        }
        let mut nodes = self.list_waived_nodes(Some(continuity)).clone();
        nodes.insert(node.clone());
        self.membership.waiver = Some(Waiver { outage: self.identify_outage(continuity), nodes });
    }

    /// Ends the waiver of each node that has answered from its recorded disk, or all of it after a commit.
    pub fn expire_waiver<'a>(&mut self, answers: impl Iterator<Item = &'a Member>) {
        let Some(mut waiver) = self.membership.waiver.take() else { return };
        for member in answers.filter(|it| !self.awaits_former_disk(&it.node, it.disk_id)) {
            waiver.nodes.remove(&member.node);
        }
        let is_in_force = waiver.outage.head_id == self.get_head_id() && !waiver.nodes.is_empty();
        self.membership.waiver = is_in_force.then_some(waiver);
    }
}
