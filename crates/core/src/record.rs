//! The volume record: the one value per volume in the metadata store.
//!
//! Every change is a compare-and-swap that increments `version`. The controller changes the fields
//! up to `required_scrub_request`, and the owner changes the others.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    attachment::Attachments,
    clones::CloneState,
    continuity::Term,
    counter::{Epoch, Sequence},
    discarded_writes::SavedFiles,
    format::Gated,
    id::{DiskId, Incarnation, InstanceId, Name, OwnerId},
    lineage::{Generation, GenerationId, Member, Position, WriteQuorum},
    lost_blocks::LostBlocks,
    proof::{ReportedEvidence, StoredPositions},
    replica::{ReplicaSummary, VolumeDescriptor},
    saved_acked_position::SavedAckedPosition,
    settings::VolumeProperties,
    snapshot::{Snapshot, SnapshotList},
    waiver::Waiver,
};

/// The number of replicas that a healthy volume has.
pub const REPLICA_COUNT: usize = 3;
/// The `ReplicaReport::reason` of a node that `VolumeRecord::has_absent_quarantine`.
pub const ABSENT_QUARANTINE_REASON: &str = "its node's present disk lacks the quarantined replica";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Assignment {
    pub node: Name,
    /// The owner excludes this replica from the head once `REPLICA_COUNT` others are current.
    pub is_retiring: bool,
    /// The record's version before this assignment, until a witness quorum has recorded it.
    pub unwitnessed_version: Option<u64>,
    /// The disk to which an owner may have sent writes while the replica was no member. The controller
    /// sets it with the assignment, and the owner when the member leaves or another disk is resynced.
    pub target_disk_id: Option<DiskId>,
    /// The node's replica was copied to another disk. A former one may have the blocks that no source
    /// could supply, so the owner keeps this set until it knows that no block is lost.
    pub has_replaced_disk: bool,
    /// The head and the epoch in which the replica's unfinished resync began, if no acknowledged write
    /// was dropped since. It classifies a resync that is older than the retained history.
    pub stream_origin: Option<(GenerationId, Epoch)>,
}

impl Assignment {
    pub fn new(node: Name) -> Self {
        Self {
            node,
            is_retiring: false,
            unwitnessed_version: None,
            target_disk_id: None,
            has_replaced_disk: false,
            stream_origin: None,
        }
    }
}

/// Enforced by the gateway. `None` means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct IoLimits {
    pub requests_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
    /// Requires a lower `requests_per_second`.
    pub burst: Option<Gated<RequestBurst>>,
}

/// A volume that has been idle for long enough may have this rate for this long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestBurst {
    pub requests_per_second: u64,
    pub duration_seconds: u64,
}

/// Identifies one replica's history, so that an operator's choice applies to nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Branch {
    pub node: Name,
    pub instance: InstanceId,
    pub position: Position,
    pub resync_epoch: Option<Epoch>,
}

impl Branch {
    /// `summary` is as the node reported it. A prepared entry is ignored: it holds no writes.
    pub fn from_summary(node: Name, summary: &ReplicaSummary) -> Self {
        let ReplicaSummary { instance, resync_epoch, .. } = *summary;
        Self { node, instance, position: summary.get_position(), resync_epoch }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OwnerKind {
    Gateway,
    Controller,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Owner {
    pub kind: OwnerKind,
    pub name: Name,
    /// The owner is live while a process with this name and incarnation is registered.
    pub incarnation: Incarnation,
    pub id: OwnerId,
}

impl Owner {
    pub fn get_gateway(&self) -> Option<&Name> {
        (self.kind == OwnerKind::Gateway).then_some(&self.name)
    }
}

/// An acknowledged position. It says nothing about any other generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct AckedPosition {
    pub position: Position,
    /// No later write was issued in this generation, and none will be.
    pub is_clean_release: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaState {
    InSync,
    Behind,
    Resyncing,
    Unproven,
    Offline,
    Quarantined,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ResyncProgress {
    /// The size of the blocks that differ. It is an estimate until the comparison has ended.
    pub total_bytes: u64,
    /// The part of `total_bytes` that no longer differs.
    pub finished_bytes: u64,
    /// The data received from sources. Zero blocks have none.
    pub copied_bytes: u64,
}

impl ResyncProgress {
    pub fn get_remaining_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.finished_bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaReport {
    pub node: Name,
    pub state: ReplicaState,
    /// The node process that the state describes, if one answered.
    pub incarnation: Option<Incarnation>,
    /// Why the replica is not in sync.
    pub reason: Option<String>,
    pub progress: Option<ResyncProgress>,
    /// The replica's last generation, if it has one and neither follows the owner nor is resynced.
    pub last_generation_number: Option<u64>,
    /// The replica's last write, if it neither follows the owner nor is resynced.
    pub last_sequence: Option<Sequence>,
    /// Set while the owner finds the node slow.
    pub slowness: Option<Slowness>,
    /// The replica is not classified yet, or has diverged. `quarantined` may not have it yet.
    pub may_have_diverged: bool,
    /// The replica is idle, and partly resynced or damaged, so its position does not give its content.
    pub is_mixed: bool,
}

/// The latency of one recent request on a slow node, and on the fastest other replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slowness {
    pub latency_micros: u64,
    pub peer_latency_micros: u64,
}

impl std::fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [own_millis, peer_millis] =
            [self.latency_micros, self.peer_latency_micros].map(|micros| micros as f64 / 1000.0);
        write!(formatter, "{own_millis:.1} ms where its peers take {peer_millis:.1} ms")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Availability {
    /// The takeover is in progress.
    #[default]
    Starting,
    Writable,
    /// A replica is proven current, but fewer than `min_write_replicas` can take writes.
    ReadOnly,
    /// No reachable replica is proven current. `waiting_for` are the absent nodes that a proof needs.
    Unavailable {
        waiting_for: Vec<Name>,
    },
    /// A replica has seen a later epoch or generation than the record: the metadata is outdated.
    MetadataOutdated {
        node: Name,
    },
}

/// The view of the present owner or, if there is none, the final view of the last one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OwnerReport {
    pub availability: Availability,
    pub replicas: Vec<ReplicaReport>,
    /// Set while the volume is unavailable. It stays until the next owner has decided, so that status
    /// predicts no service during each repeated takeover.
    pub evidence: Option<ReportedEvidence>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ScrubResult {
    /// The value of `scrub_request` at the start of the scrub.
    pub request: u64,
    /// The epoch of the owner that started it. Earlier formats have 0.
    pub epoch: Epoch,
    /// The fewest replicas on which any block was read.
    pub replica_count: u64,
    /// The assigned replicas on which some block was not read. A retiring one counts only if fewer
    /// than `REPLICA_COUNT` others were read whole.
    pub unread_nodes: Vec<Name>,
    pub repaired_block_count: u64,
    /// Blocks without a valid copy, or whose valid copies disagree.
    pub lost_block_count: u64,
}

/// An unfinished scrub, at a point where every block before `next_block` was verified and repaired.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ScrubProgress {
    pub result: ScrubResult,
    pub next_block: u64,
    /// The replicas that were assigned at the start, and have answered every inspection since.
    pub read_nodes: Vec<Name>,
    /// The head's members and the record's `confirmed_term` at that point. Another owner resumes
    /// the scrub only if both are unchanged.
    pub members: Vec<Member>,
    pub confirmed_term: Term,
}

/// The scrub that must finish before the replicas on `nodes` are unassigned or deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SurplusScrub {
    /// A value of `scrub_request` that was set after all of `nodes` had become surplus.
    pub request: u64,
    pub nodes: BTreeSet<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VolumeRecord {
    /// A decrease shows that the metadata store was rolled back.
    pub version: u64,
    pub name: Name,
    pub volume: VolumeDescriptor,
    pub min_write_replicas: usize,
    /// The operator's choice. `select_quorum` decides what a generation gets.
    pub write_quorum: WriteQuorum,
    /// Two of the assigned nodes are in one rack.
    pub has_shared_rack: bool,
    /// The rack of each assigned node, while one of them is retiring.
    pub racks: BTreeMap<Name, Name>,
    /// A member of the head that is missing here was declared lost by an operator.
    pub assignments: Vec<Assignment>,
    /// Those members stay given up if their nodes are assigned again. A commit clears this.
    pub removed_members: BTreeSet<Name>,
    /// Set by `cluster recover`. The owner ends it.
    pub waiver: Option<Waiver>,
    pub limits: IoLimits,
    /// `None` until the settings of a volume of format 5 change.
    pub properties: Option<Gated<VolumeProperties>>,
    /// A client that was told a smaller size is disconnected at its next request, so that it
    /// reconnects and learns the present size.
    pub min_connection_bytes: u64,
    /// The only gateway that may attach next. Its takeover clears this.
    pub reserved_gateway: Option<Name>,
    /// The other gateway of a migration, which asks the owner to release. Any takeover clears this.
    pub handover_request: Option<Name>,
    /// The clients that may use the volume. Gateways change this too.
    pub attachments: Attachments,
    /// How often sharing or a migration has been permitted. An export compares it to detect a
    /// permit that was revoked again.
    pub writer_permit_count: u64,
    /// `volume import` has not confirmed that the content is complete.
    pub is_importing: bool,
    /// Diverged histories that an operator chose to discard. The owner erases and removes them.
    pub discards: Vec<Branch>,
    /// A scrub is due while this exceeds `last_scrub.request`. It is a Unix time in milliseconds,
    /// but never decreases, so it stays in the future after a request from a wrong clock.
    pub scrub_request: u64,
    /// The Unix time of the last periodic request.
    pub periodic_scrub_millis: u64,
    /// It loses its assigned nodes when an assignment is added or changed, since others may then be surplus.
    /// The owner removes a node that becomes a member again.
    pub surplus_scrub: Option<SurplusScrub>,
    /// `lost_blocks` may be incomplete until `last_scrub.request` reaches this. A rebuild raises it,
    /// and so does an owner that finds a resync of an earlier one.
    pub required_scrub_request: u64,

    pub epoch: Epoch,
    pub owner: Option<Owner>,
    /// `None` until generation 1 is committed, and so until the first write.
    pub head: Option<Generation>,
    /// The epoch of the newest forced generation, or 0.
    pub last_forced_epoch: Epoch,
    /// The id of that generation. `None` also if it precedes format 5, or the history that a rebuild found.
    pub last_forced_id: Option<GenerationId>,
    /// The epoch of an owner that is to commit a promotion, until a witness quorum has recorded it.
    pub unwitnessed_promotion: Option<Epoch>,
    pub acked_position: AckedPosition,
    /// Positions that ended owners had acknowledged. Gateways add them, and an owner removes those
    /// that are `AckedPositionVerdict::Obsolete`.
    pub saved_acked_positions: Vec<SavedAckedPosition>,
    /// The gateway of this generation has published its last acked position, or an operator has
    /// removed it.
    pub final_acked_position_generation: Option<GenerationId>,
    /// A rebuild has given up writes of lower epochs, and so their saved acked positions.
    pub min_acked_position_epoch: Option<Epoch>,
    /// An etcd term in which this record was known not to come from a restored copy.
    pub confirmed_term: Term,
    /// What the replicas have shown to a rebuild, or to an owner without a proof. A commit clears it.
    pub stored_positions: StoredPositions,
    /// A takeover adopts no lower position. The confirmation found a prepared child of the head, which
    /// may have acknowledged writes up to here if a restore erased its commit. A commit clears it.
    pub min_takeover_position: Option<Position>,
    /// The sequence of each replica that `min_takeover_position` is the highest of, so that a node's
    /// removal lowers it. It is empty for a position of format 3.
    pub successor_sequences: BTreeMap<Name, Sequence>,
    /// Where each assigned replica left the head's ancestry, if no later write in that generation was
    /// acknowledged. It classifies a replica that is older than the retained history.
    pub forks: BTreeMap<Name, Position>,
    pub quarantined: Vec<Branch>,
    pub report: OwnerReport,
    pub last_scrub: ScrubResult,
    pub scrub_progress: Option<ScrubProgress>,
    pub lost_blocks: LostBlocks,
    /// The members are known to have equal checksums, apart from `lost_blocks`. It is false in the
    /// records of earlier formats, whose replicas may have lost a write before they had digests.
    pub are_members_compared: bool,
    /// A rebuild found no record, so nothing suggests that an earlier format has written the volume.
    pub is_origin_unknown: bool,
    /// The guest may have lost these writes. The controller adds and removes files too.
    pub discarded_writes: SavedFiles,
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
        let assignments = nodes.into_iter().map(Assignment::new);
        Self {
            version: 1,
            name,
            volume,
            min_write_replicas,
            write_quorum: WriteQuorum::default(),
            has_shared_rack: false,
            racks: BTreeMap::new(),
            assignments: assignments.collect(),
            removed_members: BTreeSet::new(),
            waiver: None,
            limits: IoLimits::default(),
            properties: None,
            min_connection_bytes: 0,
            reserved_gateway: None,
            handover_request: None,
            attachments: Attachments::default(),
            writer_permit_count: 0,
            is_importing: false,
            discards: Vec::new(),
            scrub_request: 0,
            periodic_scrub_millis: 0,
            surplus_scrub: None,
            required_scrub_request: 0,
            epoch: Epoch::ZERO,
            owner: None,
            head: None,
            last_forced_epoch: Epoch::ZERO,
            last_forced_id: None,
            unwitnessed_promotion: None,
            acked_position: AckedPosition::default(),
            saved_acked_positions: Vec::new(),
            final_acked_position_generation: None,
            min_acked_position_epoch: None,
            confirmed_term: Term::default(),
            stored_positions: StoredPositions::default(),
            min_takeover_position: None,
            successor_sequences: BTreeMap::new(),
            forks: BTreeMap::new(),
            quarantined: Vec::new(),
            report: OwnerReport::default(),
            last_scrub: ScrubResult::default(),
            scrub_progress: None,
            lost_blocks: LostBlocks::default(),
            are_members_compared: true,
            is_origin_unknown: false,
            discarded_writes: SavedFiles::default(),
            snapshots: SnapshotList::default(),
            clone_state: None,
        }
    }

    /// Returns whether all but the version, the acked position and the report are equal.
    pub fn differs_only_in_status(&self, other: &Self) -> bool {
        let Self { version, acked_position, .. } = *self;
        *self == Self { version, acked_position, report: self.report.clone(), ..other.clone() }
    }

    pub fn get_head_id(&self) -> GenerationId {
        self.head.as_ref().map_or(GenerationId::NONE, |head| head.id)
    }

    /// Returns the acked position if it belongs to the head.
    pub fn get_head_acked_position(&self) -> Option<AckedPosition> {
        Some(self.acked_position)
            .filter(|acked_position| acked_position.position.generation == self.get_head_id())
    }

    /// Returns the sequence of `min_takeover_position` if that belongs to the head, without the writes
    /// that only removed replicas had.
    pub fn get_min_takeover_sequence(&self) -> Option<Sequence> {
        let position = self.min_takeover_position.filter(|it| it.generation == self.get_head_id());
        let (sequence, sequences) = (position?.sequence, &self.successor_sequences);
        let retained = sequences.iter().filter(|(node, _)| !self.is_member_removed(node));
        if sequences.is_empty() { Some(sequence) } else { retained.map(|entry| *entry.1).max() }
    }

    /// Adds the result of `NodeSurvey::list_successor_sequences`.
    pub fn raise_min_takeover_position(&mut self, sequences: &BTreeMap<Name, Sequence>) {
        let generation = self.get_head_id();
        let known = self.min_takeover_position.filter(|it| it.generation == generation);
        let mut merged = known.map(|_| self.successor_sequences.clone()).unwrap_or_default();
        for (node, &sequence) in sequences {
            let entry = merged.entry(node.clone()).or_default();
            *entry = sequence.max(*entry);
        }
        let max_sequence = merged.values().copied().max();
        if max_sequence >= known.map(|position| position.sequence) {
            self.min_takeover_position =
                max_sequence.map(|sequence| Position { generation, sequence });
            self.successor_sequences = merged;
        }
    }

    /// A majority suffices only if any two members are in two racks, and no replica is being moved.
    pub fn select_quorum(&self, member_count: usize) -> WriteQuorum {
        let is_majority_safe = member_count == REPLICA_COUNT
            && self.assignments.len() == REPLICA_COUNT
            && self.min_write_replicas < REPLICA_COUNT
            && !self.has_shared_rack;
        if is_majority_safe { self.write_quorum } else { WriteQuorum::All }
    }

    pub fn has_majority_head(&self) -> bool {
        self.head.as_ref().is_some_and(Generation::has_majority_quorum)
    }

    /// Returns whether the volume is from an earlier format, so that one member alone may have old blocks.
    pub fn needs_second_member(&self) -> bool {
        !self.are_members_compared && !self.is_origin_unknown
    }

    /// A node that `racks` lacks counts as its own rack.
    pub fn count_racks<'a>(&'a self, nodes: impl Iterator<Item = &'a Name>) -> usize {
        BTreeSet::from_iter(nodes.map(|node| self.racks.get(node).ok_or(node))).len()
    }

    pub fn has_unknown_lost_blocks(&self) -> bool {
        self.last_scrub.request < self.required_scrub_request
    }

    /// Returns whether only a scrub can show that no replaced disk holds the last copy of a block.
    pub fn has_unverified_replacement(&self) -> bool {
        self.has_unknown_lost_blocks() && self.assignments.iter().any(|it| it.has_replaced_disk)
    }

    /// Returns whether any replica may hold the last copy of a block of the volume or of a snapshot.
    pub fn requires_all_replicas(&self) -> bool {
        !self.lost_blocks.extents.is_empty()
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

    /// Returns whether an operator has given up the head's member on `node`.
    pub fn is_member_removed(&self, node: &Name) -> bool {
        self.find_assignment(node).is_none() || self.removed_members.contains(node)
    }

    /// Returns whether `node` has had a member of the head or a resync target on another disk than
    /// `disk_id`, which is not given up. That disk may be intact and not mounted, so the node's answer
    /// does not count for it.
    pub fn awaits_former_disk(&self, node: &Name, disk_id: DiskId) -> bool {
        self.find_expected_disk(node).is_some_and(|id| id != disk_id)
    }

    /// Returns the disk of `node` that may hold writes of the head, and that no operator has given up.
    pub fn find_expected_disk(&self, node: &Name) -> Option<DiskId> {
        let member =
            self.head.as_ref()?.find_member(node).filter(|_| !self.is_member_removed(node));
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
        (self.quarantined.iter())
            .any(|it| it.node == *node && it.instance != instance && !self.discards.contains(it))
    }

    /// Gives up the disk that `node` had before `disk_id`, if the volume `has_former_disk`.
    pub fn remove_former_disk(&mut self, node: &Name, disk_id: DiskId) {
        for assignment in self.assignments.iter_mut().filter(|it| it.node == *node) {
            assignment.has_replaced_disk = false;
        }
        if !self.awaits_former_disk(node, disk_id) {
            return;
        }
        let member = self.head.as_ref().and_then(|head| head.find_member(node));
        self.removed_members.extend(member.map(|member| member.node.clone()));
        self.quarantined.retain(|branch| branch.node != *node);
        self.successor_sequences.entry(node.clone()).and_modify(|it| *it = Sequence::ZERO);
        for assignment in self.assignments.iter_mut().filter(|it| it.node == *node) {
            assignment.target_disk_id = Some(disk_id);
        }
    }

    /// Yields the nodes that may know of a later write in the head. Any replica may have been a resync
    /// target, except a quarantined one that no operator has discarded.
    pub fn iterate_evidence_nodes(&self) -> impl Iterator<Item = &Name> {
        self.assignments.iter().map(|assignment| &assignment.node).filter(|&node| {
            self.head.as_ref().is_some_and(|head| head.find_member(node).is_some())
                || self.quarantined.iter().all(|branch| branch.node != *node)
                || self.discards.iter().any(|branch| branch.node == *node)
        })
    }

    pub fn find_assignment(&self, node: &Name) -> Option<&Assignment> {
        self.assignments.iter().find(|assignment| assignment.node == *node)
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
