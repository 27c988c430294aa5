//! The volume record: the one value per volume in the metadata store.
//!
//! Every change is a compare-and-swap that increments `version`. Each part names its writers.

mod membership;
mod specification;
mod status;

use std::collections::{BTreeMap, BTreeSet};

pub use self::{
    membership::{AckedPosition, Assignment, Branch, Membership, Owner, OwnerKind},
    specification::{IoLimits, RequestBurst, Specification, SurplusScrub},
    status::{
        ABSENT_QUARANTINE_REASON, Availability, OwnerReport, ReplicaReport, ReplicaState,
        ResyncProgress, ScrubProgress, ScrubResult, Slowness, Status,
    },
};
use crate::{
    attachment::Attachments,
    clones::CloneState,
    counter::Sequence,
    format::Gated,
    id::{DiskId, InstanceId, Name},
    lineage::{Generation, GenerationId, Position, WriteQuorum},
    replica::VolumeDescriptor,
    snapshot::{Snapshot, SnapshotList},
};

/// The number of replicas that a healthy volume has.
pub const REPLICA_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VolumeRecord {
    /// A decrease shows that the metadata store was rolled back.
    pub version: u64,
    pub name: Name,
    pub volume: VolumeDescriptor,
    pub specification: Specification,
    pub membership: Membership,
    /// The clients that may use the volume. Gateways change this too.
    pub attachments: Attachments,
    pub status: Status,
    /// The controller adds its requests.
    pub snapshots: SnapshotList,
    /// Set at the creation of a clone, and kept once it is flat.
    pub clone_state: Option<Gated<CloneState>>,
}

impl VolumeRecord {
    pub fn new(
        name: Name,
        volume: VolumeDescriptor,
        min_write_replicas: usize,
        nodes: impl IntoIterator<Item = Name>,
    ) -> Self {
        let assignments = nodes.into_iter().map(Assignment::new).collect();
        Self {
            version: 1,
            name,
            volume,
            specification: Specification { min_write_replicas, ..Specification::default() },
            membership: Membership {
                assignments,
                are_members_compared: true,
                ..Membership::default()
            },
            attachments: Attachments::default(),
            status: Status::default(),
            snapshots: SnapshotList::default(),
            clone_state: None,
        }
    }

    /// Returns whether all but the version, the acked position and the report are equal.
    pub fn differs_only_in_status(&self, other: &Self) -> bool {
        let mut other = Self { version: self.version, ..other.clone() };
        other.membership.acked_position = self.membership.acked_position;
        other.status.report.clone_from(&self.status.report);
        *self == other
    }

    /// Returns whether all but the report are equal.
    pub fn differs_only_in_report(&self, other: &Self) -> bool {
        (self.version, self.membership.acked_position)
            == (other.version, other.membership.acked_position)
            && self.differs_only_in_status(other)
    }

    pub fn get_head_id(&self) -> GenerationId {
        self.membership.head.as_ref().map_or(GenerationId::NONE, |head| head.id)
    }

    /// Returns the acked position if it belongs to the head.
    pub fn get_head_acked_position(&self) -> Option<AckedPosition> {
        Some(self.membership.acked_position)
            .filter(|acked_position| acked_position.position.generation == self.get_head_id())
    }

    /// Returns the last write of the head that an owner or a gateway has published as acknowledged.
    pub fn find_max_acked_sequence(&self) -> Option<Sequence> {
        let saved = self.membership.saved_acked_positions.iter().map(|it| it.get_position());
        let positions = saved.chain([self.membership.acked_position.position]);
        positions.filter(|it| it.generation == self.get_head_id()).map(|it| it.sequence).max()
    }

    /// Returns the sequence of `min_takeover_position` if that belongs to the head, without the writes
    /// that only removed replicas had.
    pub fn get_min_takeover_sequence(&self) -> Option<Sequence> {
        let position =
            self.membership.min_takeover_position.filter(|it| it.generation == self.get_head_id());
        let (sequence, sequences) = (position?.sequence, &self.membership.successor_sequences);
        let retained = sequences.iter().filter(|(node, _)| !self.is_member_removed(node));
        if sequences.is_empty() { Some(sequence) } else { retained.map(|entry| *entry.1).max() }
    }

    /// Like `get_min_takeover_sequence`, if no removal of a node lowers it.
    pub fn get_required_sequence(&self) -> Option<Sequence> {
        self.get_min_takeover_sequence().filter(|_| self.membership.successor_sequences.is_empty())
    }

    /// Adds the result of `NodeSurvey::list_successor_sequences`.
    pub fn raise_min_takeover_position(&mut self, sequences: &BTreeMap<Name, Sequence>) {
        let generation = self.get_head_id();
        let known = self.membership.min_takeover_position.filter(|it| it.generation == generation);
        let mut merged =
            known.map(|_| self.membership.successor_sequences.clone()).unwrap_or_default();
        // Every node keeps a required position, so that giving up some of them does not lower it.
        if let Some(sequence) = self.get_required_sequence() {
            merged.extend(self.membership.assignments.iter().map(|it| (it.node.clone(), sequence)));
        }
        for (node, &sequence) in sequences {
            let entry = merged.entry(node.clone()).or_default();
            *entry = sequence.max(*entry);
        }
        let max_sequence = merged.values().copied().max();
        if max_sequence >= known.map(|position| position.sequence)
            && max_sequence > self.get_required_sequence()
        {
            self.membership.min_takeover_position =
                max_sequence.map(|sequence| Position { generation, sequence });
            self.membership.successor_sequences = merged;
        }
    }

    /// Stops requiring the writes that a confirmation has found only on `node`.
    pub(crate) fn clear_successor_sequence(&mut self, node: &Name) {
        let Membership { min_takeover_position, successor_sequences, .. } = &mut self.membership;
        if let Some((position, sequence)) =
            min_takeover_position.as_mut().zip(successor_sequences.get_mut(node))
        {
            *sequence = Sequence::ZERO;
            position.sequence = successor_sequences.values().copied().max().unwrap_or_default();
        }
    }

    /// A majority suffices only if any two members are in two racks, and no replica is being moved.
    pub fn select_quorum(&self, member_count: usize) -> WriteQuorum {
        let is_majority_safe = member_count == REPLICA_COUNT
            && self.membership.assignments.len() == REPLICA_COUNT
            && self.specification.min_write_replicas < REPLICA_COUNT
            && !self.membership.has_shared_rack;
        if is_majority_safe { self.specification.write_quorum } else { WriteQuorum::All }
    }

    pub fn has_majority_head(&self) -> bool {
        self.membership.head.as_ref().is_some_and(Generation::has_majority_quorum)
    }

    /// Returns whether the volume is from an earlier format, so that one member alone may have old blocks.
    pub fn needs_second_member(&self) -> bool {
        !self.membership.are_members_compared && !self.membership.is_origin_unknown
    }

    /// A node that `racks` lacks counts as its own rack. `nodes` are distinct.
    pub fn count_racks<'a>(&'a self, nodes: impl Iterator<Item = &'a Name>) -> usize {
        if self.membership.racks.is_empty() {
            return nodes.count();
        }
        BTreeSet::from_iter(nodes.map(|node| self.membership.racks.get(node).ok_or(node))).len()
    }

    /// Returns whether `nodes` are in enough racks to acknowledge a write.
    pub fn has_min_write_racks<'a>(&'a self, nodes: impl Iterator<Item = &'a Name>) -> bool {
        self.count_racks(nodes) >= self.specification.min_write_replicas
    }

    pub fn has_unknown_lost_blocks(&self) -> bool {
        self.status.last_scrub.request < self.specification.required_scrub_request
    }

    /// Returns whether only a scrub can show that no replaced disk holds the last copy of a block.
    pub fn has_unverified_replacement(&self) -> bool {
        self.has_unknown_lost_blocks()
            && self.membership.assignments.iter().any(|it| it.has_replaced_disk)
    }

    /// Returns whether any replica may hold the last copy of a block of the volume or of a snapshot.
    pub fn requires_all_replicas(&self) -> bool {
        !self.status.lost_blocks.extents.is_empty()
            || !self.snapshots.lost_ranges.is_empty()
            || self.iter_unreadable_snapshots().next().is_some()
    }

    /// Yields the snapshots that are damaged or incomplete on the members.
    pub fn iter_unreadable_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        let list = &self.snapshots;
        list.published
            .iter()
            .filter(|it| list.is_damaged(it) || list.lost_ranges.contains_key(&it.id))
    }

    pub fn is_clean_release(&self) -> bool {
        self.get_head_acked_position().is_some_and(|acked_position| acked_position.is_clean_release)
    }

    /// Records that the head's owner has ended with the unanswered writes up to `issued_sequence`. A
    /// takeover then needs `acked_sequence`, and can find no write after `issued_sequence`.
    pub fn record_unanswered_writes(
        &mut self,
        acked_sequence: Sequence,
        issued_sequence: Sequence,
    ) {
        self.set_max_takeover_sequence(Some(issued_sequence));
        let position = Position { generation: self.get_head_id(), sequence: acked_sequence };
        if self.membership.acked_position.position == position {
            self.membership.min_takeover_position = Some(position);
            self.membership.successor_sequences.clear();
        }
    }

    /// Returns whether no write after the acked position was acknowledged in the head. No owner stores
    /// a required position below such a write.
    pub fn is_acked_position_exact(&self) -> bool {
        self.get_head_acked_position().is_some_and(|acked_position| {
            acked_position.is_clean_release
                || (self.get_max_takeover_sequence().is_some()
                    && self.get_required_sequence() == Some(acked_position.position.sequence))
        })
    }

    /// Returns whether an operator has given up the head's member on `node`.
    pub fn is_member_removed(&self, node: &Name) -> bool {
        self.find_assignment(node).is_none() || self.membership.removed_members.contains(node)
    }

    /// Returns whether `node` has had a member of the head or a resync target on another disk than
    /// `disk_id`, which is not given up. That disk may be intact and not mounted, so the node's answer
    /// does not count for it.
    pub fn awaits_former_disk(&self, node: &Name, disk_id: DiskId) -> bool {
        self.find_expected_disk(node).is_some_and(|id| id != disk_id)
    }

    /// Returns the disk of `node` that may hold writes of the head, and that no operator has given up.
    pub fn find_expected_disk(&self, node: &Name) -> Option<DiskId> {
        let member = self
            .membership
            .head
            .as_ref()?
            .find_member(node)
            .filter(|_| !self.is_member_removed(node));
        member.map(|member| member.disk_id).or(self.find_assignment(node)?.target_disk_id)
    }

    /// Like `awaits_former_disk`, and includes a disk that may have only lost blocks.
    pub fn has_former_disk(&self, node: &Name, disk_id: DiskId) -> bool {
        self.awaits_former_disk(node, disk_id)
            || self.find_assignment(node).is_some_and(|it| it.has_replaced_disk)
    }

    /// Returns whether `node` has another replica than `instance`, whose quarantine no operator has
    /// ended. Its disk may be intact and not mounted.
    pub fn has_absent_quarantine(&self, node: &Name, instance: InstanceId) -> bool {
        (self.membership.quarantined.iter()).any(|it| {
            it.node == *node && it.instance != instance && !self.membership.discards.contains(it)
        })
    }

    /// Gives up the disk that `node` had before `disk_id`, if the volume `has_former_disk`.
    pub fn remove_former_disk(&mut self, node: &Name, disk_id: DiskId) {
        for assignment in self.membership.assignments.iter_mut().filter(|it| it.node == *node) {
            assignment.has_replaced_disk = false;
        }
        if !self.awaits_former_disk(node, disk_id) {
            return;
        }
        let member = self.membership.head.as_ref().and_then(|head| head.find_member(node));
        self.membership.removed_members.extend(member.map(|member| member.node.clone()));
        self.membership.quarantined.retain(|branch| branch.node != *node);
        self.clear_successor_sequence(node);
        for assignment in self.membership.assignments.iter_mut().filter(|it| it.node == *node) {
            assignment.target_disk_id = Some(disk_id);
        }
    }

    /// Yields the nodes that may know of a later write in the head. Any replica may have been a resync
    /// target, except a quarantined one that no operator has discarded.
    pub fn iterate_evidence_nodes(&self) -> impl Iterator<Item = &Name> {
        self.membership.assignments.iter().map(|assignment| &assignment.node).filter(|&node| {
            self.membership.head.as_ref().is_some_and(|head| head.find_member(node).is_some())
                || self.membership.quarantined.iter().all(|branch| branch.node != *node)
                || self.membership.discards.iter().any(|branch| branch.node == *node)
        })
    }

    pub fn find_assignment(&self, node: &Name) -> Option<&Assignment> {
        self.membership.assignments.iter().find(|assignment| assignment.node == *node)
    }
}

/// A record with the metadata store's revision of it, on which a compare-and-swap is conditional.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StoredRecord {
    pub revision: i64,
    pub record: VolumeRecord,
}

/// The outcome of one compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SwapOutcome {
    Written {
        revision: i64,
    },
    /// The revision differed. This is the record at that moment, or `None` if it is deleted.
    Conflict(Option<Box<StoredRecord>>),
    /// A timeout or a connection error. The swap may have happened, or may still happen.
    Unknown,
    /// The metadata store is full. The swap has not happened, and never will. Nor will any earlier
    /// swap that changes the head.
    Refused,
}
