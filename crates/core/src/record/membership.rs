//! The part of a volume's record from which a takeover decides which replicas are current.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    continuity::Term,
    counter::{Epoch, Sequence},
    id::{DiskId, Incarnation, InstanceId, Name, OwnerId},
    lineage::{Generation, GenerationId, Position},
    proof::StoredPositions,
    replica::ReplicaSummary,
    saved_acked_position::SavedAckedPosition,
    waiver::Waiver,
};

/// The replicas, the owner and the lineage. The controller writes the fields before `epoch`, and the
/// owner writes the others, unless a field states otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Membership {
    /// Two of the assigned nodes are in one rack.
    pub has_shared_rack: bool,
    /// The rack of each assigned node, while one of them is retiring or two share a rack.
    pub racks: BTreeMap<Name, Name>,
    /// A member of the head that is missing here was declared lost by an operator.
    pub assignments: Vec<Assignment>,
    /// Those members stay given up if their nodes are assigned again. A commit clears this.
    pub removed_members: BTreeSet<Name>,
    /// Set by `cluster recover`. The owner ends it.
    pub waiver: Option<Waiver>,
    /// The only gateway that may attach next. Its takeover clears this.
    pub reserved_gateway: Option<Name>,
    /// The other gateway of a migration, which asks the owner to release. Any takeover clears this.
    pub handover_request: Option<Name>,
    /// Diverged histories that an operator chose to discard. The owner erases and removes them.
    pub discards: Vec<Branch>,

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
    /// Where each former member left the generations, if no acknowledged write that it may hold was
    /// dropped since. See `forks::find_recorded_fork`.
    pub forks: BTreeMap<Name, Position>,
    pub quarantined: Vec<Branch>,
    /// The members are known to have equal checksums, apart from `lost_blocks`. It is false in the
    /// records of earlier formats, whose replicas may have lost a write before they had digests.
    pub are_members_compared: bool,
    /// A rebuild found no record, so nothing suggests that an earlier format has written the volume.
    pub is_origin_unknown: bool,
}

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
