//! Whether a volume's record is the newest one, or may come from a restored copy of etcd.
//!
//! A restored record names an old head, and a replica that was ejected from that head matches it
//! exactly. etcd cannot tell a restart of all its members from a restore of their data directories,
//! so each such restart is a **gap** in its history. A record from before the last gap proves
//! nothing until the volume's own nodes have confirmed it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    id::Name,
    lineage::{ChangeReason, Generation},
    record::{REPLICA_COUNT, VolumeRecord},
    replica::ReplicaSummary,
};

/// A period in which one etcd process was the leader, so that no restore happened within it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term {
    /// From the cluster record. Raft terms start again after a loss of etcd, which a rebuild ends.
    pub rebuilt_at_ms: u64,
    pub raft_term: u64,
}

/// Consecutive terms without a gap. Both bounds are inclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermRange {
    pub first: Term,
    pub last: Term,
}

/// Disjoint ranges, oldest first. The earlier ones are kept because the process that can show that
/// an election was no gap may report after one that cannot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermHistory {
    earlier: Vec<TermRange>,
    latest: TermRange,
}

impl TermHistory {
    const MAX_EARLIER_COUNT: usize = 8;

    pub fn new(latest: TermRange) -> Self {
        Self { earlier: Vec::new(), latest }
    }

    pub fn get_latest(&self) -> TermRange {
        self.latest
    }

    /// Adds terms throughout which one etcd process ran, and joins the ranges that share a term.
    pub fn add_range(&mut self, range: TermRange) {
        let ranges = &mut self.earlier;
        ranges.extend([self.latest, range]);
        ranges.sort_by_key(|range| range.first);
        ranges.dedup_by(|later, earlier| {
            let is_joined = later.first <= earlier.last;
            if is_joined {
                earlier.last = earlier.last.max(later.last);
            }
            is_joined
        });
        self.latest = ranges.pop().expect("a range was just added");
        ranges.drain(..ranges.len().saturating_sub(Self::MAX_EARLIER_COUNT));
    }
}

/// What is known about etcd's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Continuity {
    /// From the last gap to the present. It starts at `Term::default()` if there was no gap.
    pub terms: TermRange,
    /// Nodes in two racks, or else all nodes, have verified their witness counters since the last
    /// gap. That excludes a restore unless its copy is newer than those counters.
    pub is_attested: bool,
}

impl Continuity {
    pub fn needs_attestation(&self) -> bool {
        self.terms.first > Term::default() && !self.is_attested
    }

    /// Returns whether no gap has followed the last confirmation of `record`.
    pub fn covers_record(&self, record: &VolumeRecord) -> bool {
        self.terms.first <= record.confirmed_term
    }
}

/// What one node's answer says about generations after the record's head. A node that holds such a
/// generation has already stopped the takeover, with `Verdict::MetadataOutdated`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeHistory {
    /// The node has not answered.
    Unknown,
    /// The node's replica is blank, rolled back or damaged, so it may have lost a later generation.
    Lost,
    /// The node was a member of no later generation.
    Intact,
}

impl NodeHistory {
    /// `summary` is the answer of `node`, after `settle_prepared`.
    pub fn from_summary(record: &VolumeRecord, node: &Name, summary: &ReplicaSummary) -> Self {
        let has_expected_history = match &record.head {
            // A wiped member of generation 1 looks like a node that has never had a replica.
            None => false,
            Some(head) if head.find_member(node).is_some() => summary.lineage.contains(head),
            Some(_) => summary.lineage.get_last().is_some(),
        };
        // A prepared entry may have been committed, and other members may have continued from it.
        if has_expected_history && !summary.is_damaged && summary.prepared.is_none() {
            Self::Intact
        } else {
            Self::Lost
        }
    }
}

/// Why no generation after the record's head has acknowledged a write that still exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// etcd has run without a gap since the record was last confirmed.
    Continuous,
    /// The nodes without an intact history cannot have formed a writable generation.
    IntactHistories,
    /// An operator has removed every node without an intact history.
    RemovedNodes,
    /// No node remains to wait for, and the witness counters attest to etcd.
    Attested,
}

/// Returns `None` while `record` may come from a restored copy. No replica is proven until then.
pub fn confirm_record(
    record: &VolumeRecord,
    continuity: Option<Continuity>,
    get_history: impl Fn(&Name) -> NodeHistory,
) -> Option<Confirmation> {
    if continuity.is_some_and(|continuity| continuity.covers_record(record)) {
        return Some(Confirmation::Continuous);
    }
    let members = record.head.iter().flat_map(|head| &head.members).map(|member| &member.node);
    let nodes = members.clone().chain(record.assignments.iter().map(|assignment| &assignment.node));
    let uncertain_nodes: BTreeSet<_> =
        nodes.filter(|node| get_history(node) != NodeHistory::Intact).collect();
    // A later generation has a member of the head, and `min_write_replicas` members in all. The
    // bounds of 2 make a second replica, and so a second rack, necessary for every volume.
    let has_all_members =
        members.clone().count() >= 2 && members.clone().all(|node| !uncertain_nodes.contains(node));
    if has_all_members || uncertain_nodes.len() < record.min_write_replicas.min(2) {
        return Some(Confirmation::IntactHistories);
    }
    let assigned_nodes =
        uncertain_nodes.into_iter().filter(|node| record.find_assignment(node).is_some());
    let histories: Vec<_> = assigned_nodes.map(get_history).collect();
    if histories.is_empty() {
        return Some(Confirmation::RemovedNodes);
    }
    let is_attested = continuity.is_some_and(|continuity| continuity.is_attested);
    (is_attested && !histories.contains(&NodeHistory::Unknown)).then_some(Confirmation::Attested)
}

/// Returns whether `generation` may leave behind two members of an earlier head. Those would confirm
/// a restored record to each other, so other nodes have to remember that it is outdated.
pub fn needs_witnesses(generation: &Generation) -> bool {
    generation.is_forced()
        || (generation.reason == ChangeReason::MemberAdded
            && generation.members.len() < REPLICA_COUNT)
}

/// Returns whether etcd has lost a write, given that it returned `later` after `earlier`. A rebuild
/// may lower the version, but then raises the epoch.
pub fn is_record_rolled_back(earlier: &VolumeRecord, later: &VolumeRecord) -> bool {
    earlier.volume.id == later.volume.id
        && (later.epoch, later.version) < (earlier.epoch, earlier.version)
}

#[cfg(test)]
mod tests;
