//! Whether a volume's record is the newest one, or may come from a restored copy of etcd.
//!
//! A restored record names an old head, and a replica that was ejected from that head matches it
//! exactly. etcd cannot tell a restart of all its members from a restore of their data directories,
//! so each such restart is an **etcd restart** in its history. A record from before the last etcd
//! restart proves nothing until the volume's own nodes have confirmed it, and the witness quorum
//! has excluded a later decision that involves other nodes.
//!
//! Invariants:
//! - No commit and no confirmation reaches an etcd on the other side of an etcd restart.
//! - A blank, damaged or rolled-back replica confirms nothing.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    classification::settle_prepared,
    counter::{Epoch, Sequence},
    id::{DiskId, Name},
    lineage::Generation,
    record::VolumeRecord,
    replica::ReplicaSummary,
    witness::WitnessCheck,
};

/// A period in which one etcd process was the leader, so that no restore happened within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    /// From the cluster record. Raft terms start again after a loss of etcd, which a rebuild ends.
    pub rebuilt_at_ms: u64,
    pub raft_term: u64,
}

/// Consecutive terms without an etcd restart. Both bounds are inclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TermRange {
    pub first: Term,
    pub last: Term,
}

/// Disjoint ranges, oldest first. The earlier ones are kept because the process that can show that
/// an election was no etcd restart may report after one that cannot.
#[derive(Clone, Debug, PartialEq)]
pub struct TermHistory {
    pub(crate) earlier: Vec<TermRange>,
    pub(crate) latest: TermRange,
}

impl TermHistory {
    const MAX_EARLIER_COUNT: usize = 8;

    pub fn new(latest: TermRange) -> Self {
        Self { earlier: Vec::new(), latest }
    }

    pub fn get_latest(&self) -> TermRange {
        self.latest
    }

    /// Returns the range before the last etcd restart.
    pub fn get_previous(&self) -> Option<TermRange> {
        self.earlier.last().copied()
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
    /// From the last etcd restart to the present. It starts at `Term::default()` if there was no
    /// etcd restart.
    pub terms: TermRange,
    /// Identifies the last etcd restart. Two restores of one backup start the same term.
    pub etcd_restart_id: u64,
    pub witness_check: WitnessCheck,
}

impl Continuity {
    /// Returns whether no etcd restart has followed the last confirmation of `record`.
    pub fn covers_record(&self, record: &VolumeRecord) -> bool {
        self.terms.first <= record.membership.confirmed_term
    }
}

/// Returns whether a swap from `previous` to `next` may reach only an etcd whose continuity covers
/// `next`. A restore can bring back the value that a displaced owner's swap expects. Any other swap
/// leaves a restored record as unconfirmed as it was.
pub fn needs_continuity(previous: &VolumeRecord, next: &VolumeRecord) -> bool {
    next.membership.head != previous.membership.head
        || next.membership.confirmed_term != previous.membership.confirmed_term
        || next.needs_confirmed_record(previous)
}

/// What one node's answer says about generations after the record's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NodeHistory {
    /// The node has not answered.
    Unknown,
    /// The node's replica is blank, rolled back or damaged, so it may have lost a later generation.
    Lost,
    /// The node has activated no later generation.
    Intact,
    /// The node has activated a generation that the record should name, and does not.
    Later,
}

impl NodeHistory {
    /// `summary` is the answer of `node`, after `settle_prepared`.
    fn from_summary(record: &VolumeRecord, node: &Name, summary: &ReplicaSummary) -> Self {
        // A wiped member of generation 1 looks like a node that has never had a replica.
        let Some(head) = &record.membership.head else { return Self::Lost };
        let is_later = |entry: &Generation| {
            entry.epoch > head.epoch
                || (entry.is_forced() && entry.epoch > record.membership.last_forced_epoch)
        };
        let has_expected_history = if head.find_member(node).is_some() {
            // A member of a majority may lag behind the acked position without a rollback.
            let acked_position =
                record.get_head_acked_position().filter(|_| !head.has_majority_quorum());
            summary.lineage.contains(head)
                && acked_position.is_none_or(|acked_position| {
                    summary.sequence >= acked_position.position.sequence
                })
        } else {
            // The target of a first copy has no lineage yet, but knows what was acknowledged.
            summary.lineage.get_last().is_some() || summary.resync_epoch.is_some()
        };
        if !summary.is_quarantined && summary.lineage.iter().any(is_later) {
            Self::Later
        } else if has_expected_history && !summary.is_damaged {
            Self::Intact
        } else {
            Self::Lost
        }
    }
}

impl ReplicaSummary {
    /// Returns whether `node` has been a member beside this replica, or has started a copy from it.
    fn may_have_supplied(&self, node: &Name) -> bool {
        self.copy_targets.iter().any(|target| target.node == *node)
            || self.lineage.iter().chain(&self.prepared).any(|it| it.find_member(node).is_some())
    }
}

/// Why a volume's own nodes do not exclude a generation after the record's head.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ConfirmationWait {
    /// These assigned nodes have not answered since the etcd restart, or have answered from another
    /// disk.
    AbsentNodes(BTreeSet<Name>),
    /// These nodes lack their histories, or only a prepared generation names them. They may have formed
    /// a writable generation by themselves.
    LostHistories(BTreeSet<Name>),
}

/// The answers of a volume's nodes since the last etcd restart, for an owner or a rebuild.
pub struct NodeSurvey<'a> {
    record: &'a VolumeRecord,
    histories: BTreeMap<&'a Name, NodeHistory>,
    /// The members of the head's prepared children. A restore may hide the commit of such an entry,
    /// and any of its members may have continued from it.
    successors: BTreeSet<&'a Name>,
    /// Those children.
    children: Vec<&'a Generation>,
    /// The last sequence of each intact replica that holds the head.
    sequences: BTreeMap<&'a Name, Sequence>,
    /// An operator proceeds without the answers of these nodes.
    waived_nodes: BTreeSet<Name>,
    /// The arguments of `add_answer`.
    summaries: BTreeMap<&'a Name, &'a ReplicaSummary>,
    /// See `find_unused_nodes`.
    unused_nodes: BTreeSet<&'a Name>,
    /// No prepared child of this epoch was committed.
    abandoned_epoch: Option<Epoch>,
}

impl<'a> NodeSurvey<'a> {
    pub fn new(record: &'a VolumeRecord) -> Self {
        Self {
            record,
            histories: BTreeMap::new(),
            successors: BTreeSet::new(),
            children: Vec::new(),
            sequences: BTreeMap::new(),
            waived_nodes: BTreeSet::new(),
            summaries: BTreeMap::new(),
            unused_nodes: BTreeSet::new(),
            abandoned_epoch: None,
        }
    }

    /// Starts a survey for the owner that committed the head, and has abandoned all its later entries.
    pub fn for_head_owner(record: &'a VolumeRecord) -> Self {
        Self { abandoned_epoch: Some(record.membership.epoch), ..Self::new(record) }
    }

    pub fn add_answer(&mut self, node: &'a Name, summary: &'a ReplicaSummary) {
        let head_id = self.record.get_head_id();
        let child = summary.prepared.iter().filter(|entry| entry.parent_id == head_id);
        let child = child.filter(|entry| Some(entry.epoch) != self.abandoned_epoch);
        self.children.extend(child.clone());
        self.successors.extend(child.flat_map(|entry| &entry.members).map(|member| &member.node));
        self.summaries.insert(node, summary);
        let mut settled = summary.clone();
        settle_prepared(self.record, None, &mut settled);
        if settled.is_intact() && settled.lineage.get_last_id() == head_id {
            self.sequences.insert(node, settled.sequence);
        }
        self.add_history(node, NodeHistory::from_summary(self.record, node, &settled));
    }

    /// Returns each replica's last write that a prepared child of the head may have acknowledged. A member of
    /// the head can lack it and still have a proof, since it may not be a member of that child.
    /// A member without its history may have been the last one with that entry, so any replica may then
    /// have been in the child. No write after the record's `get_max_takeover_sequence` counts, unless
    /// `may_have_raised_position` holds.
    pub fn list_successor_sequences(&self) -> BTreeMap<Name, Sequence> {
        let may_lack_entry = !self.list_uncertain_members().is_empty();
        let max_sequence = self.record.get_max_takeover_sequence().unwrap_or(Sequence::MAX);
        let find_sequence = |(&node, &sequence): (&&Name, &Sequence)| {
            let is_successor = self.successors.contains(node);
            let is_raised = (self.children.iter()).any(|child| {
                child.find_member(node).is_some()
                    && self.may_have_raised_position(child, max_sequence)
            });
            let sequence = if is_raised { sequence } else { sequence.min(max_sequence) };
            (is_successor || may_lack_entry).then(|| (node.clone(), sequence))
        };
        self.sequences.iter().filter_map(find_sequence).collect()
    }

    /// Returns whether the owner that made `max_sequence` final may have raised it and committed `child`,
    /// both of which a restore has erased. That owner follows the head's, and no later one has served
    /// at `max_sequence`. Any earlier owner had lost the record before it could commit. A promotion
    /// shows neither, and serves nothing until it is activated.
    fn may_have_raised_position(&self, child: &Generation, max_sequence: Sequence) -> bool {
        let is_later_service = |other: &&Generation| {
            other.epoch > child.epoch && other.start_sequence == max_sequence && !other.is_forced()
        };
        child.start_sequence > max_sequence
            && !child.is_forced()
            && self.record.membership.head.as_ref().is_some_and(|head| child.epoch > head.epoch)
            && !self.children.iter().any(is_later_service)
    }

    pub fn add_history(&mut self, node: &'a Name, history: NodeHistory) {
        self.histories.insert(node, history);
    }

    /// Notes the disk from which `node` has answered. Its former disk may hold the history that it lacks.
    pub fn check_disk(&mut self, node: &Name, disk_id: DiskId) {
        if self.record.awaits_former_disk(node, disk_id)
            && self.get_history(node) == NodeHistory::Lost
        {
            self.histories.remove(node);
        }
    }

    /// Makes `node` count as removed, unless it has answered. Call this after `check_disk`.
    pub fn waive_node(&mut self, node: &Name) {
        if !self.histories.contains_key(node) {
            self.waived_nodes.insert(node.clone());
        }
    }

    /// Stops counting a blank replica as lost if the head's members show that it has never had data. A
    /// source durably lists the target of a copy before it sends a block, unless its lineage names it.
    pub fn find_unused_nodes(&mut self) {
        let find_intact_summary = |node| {
            self.summaries.get(node).filter(|_| self.get_history(node) == NodeHistory::Intact)
        };
        let sources = self.iterate_members().map(find_intact_summary);
        let Some(sources) = Option::<Vec<_>>::from_iter(sources) else { return };
        let is_unused = |&(node, summary): &(&&Name, &&ReplicaSummary)| {
            summary.lineage.get_last().is_none()
                && summary.prepared.is_none()
                && !summary.is_damaged
                && !sources.iter().any(|source| source.may_have_supplied(node))
        };
        self.unused_nodes = self.summaries.iter().filter(is_unused).map(|it| *it.0).collect();
    }

    pub fn get_history(&self, node: &Name) -> NodeHistory {
        self.histories.get(node).copied().unwrap_or(NodeHistory::Unknown)
    }

    fn iterate_members(&self) -> impl Iterator<Item = &'a Name> + use<'a> {
        self.record.membership.head.iter().flat_map(|head| &head.members).map(|member| &member.node)
    }

    /// Returns a node whose answer shows that the record is outdated.
    pub fn find_later_node(&self) -> Option<&'a Name> {
        self.histories.iter().find(|entry| *entry.1 == NodeHistory::Later).map(|entry| *entry.0)
    }

    /// Returns the head's members that may have been members of a later generation.
    pub fn list_uncertain_members(&self) -> BTreeSet<Name> {
        let members = self.iterate_members();
        members.filter(|node| self.get_history(node) != NodeHistory::Intact).cloned().collect()
    }

    /// Returns the assigned nodes that have neither answered nor been waived.
    pub fn list_absent_nodes(&self) -> BTreeSet<Name> {
        let assigned = self.record.membership.assignments.iter().map(|it| &it.node);
        let is_absent =
            |it: &&Name| !self.waived_nodes.contains(*it) && !self.histories.contains_key(it);
        assigned.filter(is_absent).cloned().collect()
    }

    /// Fails while the record's nodes may have acknowledged a write in a generation after the head.
    /// `WitnessCheck` covers the generations with other nodes.
    pub fn confirm_record(&self) -> Result<(), ConfirmationWait> {
        let record = self.record;
        let is_waived = |node: &Name| self.waived_nodes.contains(node);
        let assigned =
            || record.membership.assignments.iter().map(|it| &it.node).filter(|it| !is_waived(it));
        // An absent node may have been promoted, or have continued with another absent one.
        let absent_nodes = self.list_absent_nodes();
        if !absent_nodes.is_empty() {
            return Err(ConfirmationWait::AbsentNodes(absent_nodes));
        }
        // A wiped member of generation 1 looks like a node that has never had a replica.
        if record.membership.head.is_none() {
            return Ok(());
        }
        let members = BTreeSet::from_iter(self.iterate_members());
        // A confirmation would store contradictory bounds, which only a promotion ends. The entry of a
        // waived member may show which one is right.
        let max_sequence = record.get_max_takeover_sequence().unwrap_or(Sequence::MAX);
        let waived_members =
            BTreeSet::from_iter(self.iterate_members().filter(|it| is_waived(it)).cloned());
        if !waived_members.is_empty()
            && self.children.iter().any(|it| self.may_have_raised_position(it, max_sequence))
        {
            return Err(ConfirmationWait::AbsentNodes(waived_members));
        }
        let continuing_nodes = &members | &self.successors;
        let used_nodes = assigned().filter(|node| !self.unused_nodes.contains(node));
        let uncertain_nodes: BTreeSet<_> = (continuing_nodes.iter().copied().chain(used_nodes))
            .filter(|node| self.get_history(node) != NodeHistory::Intact)
            .collect();
        // A later generation has a node of its parent, and `min_write_replicas` members in all. The
        // bounds of 2 make a second replica, and so a second rack, necessary for every volume.
        let has_all_members = members.len() >= 2 && continuing_nodes.is_disjoint(&uncertain_nodes);
        let intact_count = self.histories.values().filter(|it| **it == NodeHistory::Intact).count();
        // A node that only a prepared child names may be unassigned because `record` is older than it.
        let is_given_up = |node: &&Name| {
            is_waived(node) || (members.contains(node) && record.is_member_removed(node))
        };
        // A waiver accepts that a restore may have erased a generation of the absent nodes, so a
        // replica outside the head adds no risk to it. Status knows no prepared entry, and decides alike.
        let has_sufficient_waiver = !self.waived_nodes.is_empty()
            && uncertain_nodes.intersection(&members).all(is_given_up);
        let is_confirmed = has_all_members
            || has_sufficient_waiver
            || (intact_count >= 2
                && uncertain_nodes.len() < record.specification.min_write_replicas.min(2))
            || uncertain_nodes.iter().all(is_given_up);
        if is_confirmed {
            return Ok(());
        }
        let lost_nodes = uncertain_nodes.into_iter().filter(|node| !is_given_up(node));
        Err(ConfirmationWait::LostHistories(lost_nodes.cloned().collect()))
    }
}

/// Returns whether etcd has lost a write, given that it returned `later` after `earlier`. A rebuild
/// may lower the version, but then raises the epoch.
pub fn is_record_rolled_back(earlier: &VolumeRecord, later: &VolumeRecord) -> bool {
    earlier.volume.id == later.volume.id
        && (later.membership.epoch, later.version) < (earlier.membership.epoch, earlier.version)
}

#[cfg(test)]
mod tests;
