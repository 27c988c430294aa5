//! The witness quorum: which nodes must record a decision, and whose checks then exclude its loss.
//!
//! A restored record names neither a later replacement nor a later promotion, so its own nodes cannot
//! always show that it is outdated. Each node therefore keeps a counter in etcd and on its disk. In a
//! **round**, the nodes advance their counters. After an etcd restart, each node compares the two
//! copies.
//!
//! Invariants:
//! - A new assignment, a promotion or a change of the witnesses takes effect only after a quorum has
//!   finished a round that began after etcd stored it.
//! - The nodes of a complete check include two of every quorum, so one disk may be rolled back.
//! - The witnesses do not change between an etcd restart and the completion of its check.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    counter::Epoch,
    id::{Name, VolumeId},
    record::{REPLICA_COUNT, VolumeRecord},
};

/// How many nodes every quorum shares with a complete check.
const SHARED_NODE_COUNT: usize = 2;

/// How far the nodes' checks since the last etcd restart exclude the loss of a witnessed decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WitnessCheck {
    Pending,
    /// Every quorum has a checked node. That suffices for an owner that has kept its members.
    Partial,
    #[default]
    Complete,
}

/// The nodes that have found no restore since the last etcd restart, and those that are not awaited.
#[derive(Clone, Debug, Default)]
pub struct NodeChecks {
    pub checked_nodes: BTreeSet<Name>,
    /// Those of `checked_nodes` whose disks had lost their counters, so that their checks prove nothing.
    pub blank_nodes: BTreeSet<Name>,
    /// An operator has removed these, or proceeds without them. They count toward no quorum.
    pub waived_nodes: BTreeSet<Name>,
}

impl NodeChecks {
    pub fn is_awaited(&self, node: &Name) -> bool {
        !self.checked_nodes.contains(node) && !self.waived_nodes.contains(node)
    }

    fn is_evidence(&self, node: &Name) -> bool {
        self.checked_nodes.contains(node) && !self.blank_nodes.contains(node)
    }
}

/// The nodes that count toward a quorum, each with its rack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WitnessSet(pub(crate) BTreeMap<Name, Name>);

impl FromIterator<(Name, Name)> for WitnessSet {
    fn from_iter<T: IntoIterator<Item = (Name, Name)>>(nodes: T) -> Self {
        Self(BTreeMap::from_iter(nodes))
    }
}

impl WitnessSet {
    pub fn iterate_nodes(&self) -> impl ExactSizeIterator<Item = &Name> {
        self.0.keys()
    }

    /// Yields each node and its rack.
    pub fn iterate_locations(&self) -> impl Iterator<Item = (&Name, &Name)> {
        self.0.iter()
    }

    pub fn count_quorum(&self) -> usize {
        self.0.len().div_ceil(2).max(SHARED_NODE_COUNT.min(self.0.len()))
    }

    /// Returns whether every quorum has `SHARED_NODE_COUNT` nodes outside each rack, so that a check
    /// needs no node of one rack. With fewer racks, every volume would wait for that rack anyway.
    fn spans_racks(&self) -> bool {
        self.count_quorum() > SHARED_NODE_COUNT
            && self.count_rack_nodes(|_| true).len() > REPLICA_COUNT
    }

    /// Returns the number of selected nodes in each rack that has one.
    fn count_rack_nodes(&self, is_selected: impl Fn(&Name) -> bool) -> Vec<usize> {
        let mut counts = BTreeMap::<_, usize>::new();
        for (_, rack) in self.0.iter().filter(|(node, _)| is_selected(node)) {
            *counts.entry(rack).or_default() += 1;
        }
        counts.into_values().collect()
    }

    /// Returns whether a round is finished once the nodes for which `has_recorded` holds have stored it.
    /// If `is_removed` leaves no quorum, all the other nodes suffice.
    pub fn has_quorum(
        &self,
        has_recorded: impl Fn(&Name) -> bool,
        is_removed: impl Fn(&Name) -> bool,
    ) -> bool {
        let rack_counts = self.count_rack_nodes(&has_recorded);
        let recorded_count: usize = rack_counts.iter().sum();
        let survives_any_rack =
            rack_counts.iter().all(|count| recorded_count - count >= SHARED_NODE_COUNT);
        (recorded_count >= self.count_quorum() && (survives_any_rack || !self.spans_racks()))
            || self.iterate_nodes().all(|node| has_recorded(node) || is_removed(node))
    }

    fn evaluate_checks(&self, checks: &NodeChecks) -> WitnessCheck {
        let rack_counts = self.count_rack_nodes(|node| !checks.is_evidence(node));
        let min_shared_count = self.count_quorum().saturating_sub(rack_counts.iter().sum());
        if min_shared_count >= SHARED_NODE_COUNT
            || (self.spans_racks() && rack_counts.len() == 1)
            || !self.iterate_nodes().any(|node| checks.is_awaited(node))
        {
            WitnessCheck::Complete
        } else if min_shared_count > 0 {
            WitnessCheck::Partial
        } else {
            WitnessCheck::Pending
        }
    }
}

/// The stored set of witnesses, and its change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witnesses {
    /// A round needs a quorum of this set.
    pub current: WitnessSet,
    /// It replaces `current` after a round. A restore may have erased that replacement and later rounds,
    /// so a check needs both sets.
    pub next: Option<WitnessSet>,
}

impl Witnesses {
    /// Returns the value to store before a round, if `nodes` are not the witnesses yet.
    pub fn propose_nodes(&self, nodes: &WitnessSet) -> Option<Self> {
        (self.current != *nodes || self.next.is_some())
            .then(|| Self { current: self.current.clone(), next: Some(nodes.clone()) })
    }

    /// Returns the value to store after a round that began with `self`.
    pub fn finish_change(&self) -> Option<Self> {
        self.next.clone().map(|current| Self { current, next: None })
    }

    pub fn iterate_sets(&self) -> impl Iterator<Item = &WitnessSet> {
        [&self.current].into_iter().chain(&self.next)
    }

    pub fn evaluate_checks(&self, checks: &NodeChecks) -> WitnessCheck {
        self.iterate_sets().map(|set| set.evaluate_checks(checks)).min().unwrap_or_default()
    }
}

/// The decisions in one version of a record that wait for a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingDecisions {
    volume: VolumeId,
    /// Each node has its `Assignment::unwitnessed_version`.
    assignments: BTreeMap<Name, u64>,
    promotion_epoch: Option<Epoch>,
}

impl PendingDecisions {
    pub fn from_record(record: &VolumeRecord) -> Option<Self> {
        let assignments =
            BTreeMap::from_iter(
                record.membership.assignments.iter().filter_map(|it| {
                    it.unwitnessed_version.map(|version| (it.node.clone(), version))
                }),
            );
        let promotion_epoch = record.membership.unwitnessed_promotion;
        (!assignments.is_empty() || promotion_epoch.is_some()).then_some(Self {
            volume: record.volume.id,
            assignments,
            promotion_epoch,
        })
    }

    /// Returns the promotion alone, which an operator may force without a round.
    pub fn from_promotion(record: &VolumeRecord) -> Option<Self> {
        let promotion_epoch = Some(record.membership.unwitnessed_promotion?);
        Some(Self { volume: record.volume.id, assignments: BTreeMap::new(), promotion_epoch })
    }

    /// Lets these decisions take effect in `record`. Later ones keep waiting.
    pub fn mark_witnessed(&self, record: &mut VolumeRecord) {
        if record.volume.id != self.volume {
            return;
        }
        for assignment in &mut record.membership.assignments {
            let witnessed_version = self.assignments.get(&assignment.node);
            assignment.unwitnessed_version.take_if(|version| Some(&*version) == witnessed_version);
        }
        record
            .membership
            .unwitnessed_promotion
            .take_if(|epoch| Some(*epoch) == self.promotion_epoch);
    }
}

impl VolumeRecord {
    /// Makes the nodes that `previous` does not assign wait for a round.
    pub fn require_witnesses(&mut self, previous: &VolumeRecord) {
        let added = self
            .membership
            .assignments
            .iter_mut()
            .filter(|it| previous.find_assignment(&it.node).is_none());
        added.for_each(|assignment| assignment.unwitnessed_version = Some(previous.version));
    }

    /// Returns whether the replica on `node` may receive neither writes nor a copy yet.
    pub fn awaits_witnesses(&self, node: &Name) -> bool {
        self.find_assignment(node).is_some_and(|it| it.unwitnessed_version.is_some())
    }
}

#[cfg(test)]
mod tests;
