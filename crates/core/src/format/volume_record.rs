//! The stored type of a volume's record in etcd. `docs/internals/formats.md` has the rules for a change.
//!
//! These types also decode every released format, so each field that a later format has added has a
//! default. Those that repeat a type of the disk differ from it in names or omitted fields.

use std::collections::BTreeMap;

use super::{
    Gated,
    conversion::{
        StoredForm, build_default, define_conversion, define_flat_conversion, define_stored_enum,
        define_stored_struct, serialize_as,
    },
    etcd::StoredTerm,
    revert::StoredRevert,
    stored::{
        StoredAccess, StoredArea, StoredCloneParent, StoredExtent, StoredIoLimits,
        StoredListVersion, StoredMember, StoredPosition, StoredPrincipal, StoredProperties,
        StoredReason,
    },
};
use crate::{
    attachment::{Attachment, AttachmentState, Attachments, SocketState, UnreadLog},
    attachment::{DecodedAttachment, DecodedAttachments},
    bitmap::BlockSet,
    clones::{CloneState, CopyProgress},
    continuity::{NodeHistory, Term},
    discarded_writes::{SavedFile, SavedFiles},
    id::Name,
    lineage::{Generation, WriteQuorum},
    lost_blocks::LostBlocks,
    proof::{HeadState, ReplicaEvidence, ReportedEvidence, StoredPositions},
    record::{
        AckedPosition, Assignment, Availability, Branch, Membership, Owner, OwnerKind, OwnerReport,
        ReplicaReport, ReplicaState, ResyncProgress, ScrubProgress, ScrubResult, Slowness,
        Specification, Status, SurplusScrub, VolumeRecord,
    },
    replica::VolumeDescriptor,
    saved_acked_position::SavedAckedPosition,
    snapshot::{GroupPhase, GroupRequest, Snapshot, SnapshotList, SnapshotRequest},
    waiver::{Outage, Waiver},
};

serialize_as! {
    VolumeRecord => StoredVolumeRecord,
    // The tests of their conversions decode these parts alone.
    Attachments => StoredAttachments,
    LostBlocks => StoredLostBlocks,
    SnapshotList => StoredSnapshotList,
}

/// The fields of all parts are stored side by side, in this order.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct StoredVolumeRecord {
    version: u64,
    name: Name,
    volume: StoredVolumeDescriptor,
    min_write_replicas: usize,
    #[serde(default = "build_default::<WriteQuorum, _>")]
    write_quorum: StoredWriteQuorum,
    #[serde(default)]
    has_shared_rack: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    racks: BTreeMap<Name, Name>,
    assignments: Vec<StoredAssignment>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed_members: Vec<Name>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    waiver: Option<StoredWaiver>,
    limits: StoredIoLimits,
    min_connection_bytes: u64,
    reserved_gateway: Option<Name>,
    handover_request: Option<Name>,
    #[serde(default = "build_default::<Attachments, _>")]
    attachments: StoredAttachments,
    #[serde(default)]
    writer_permit_count: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_importing: bool,
    discards: Vec<StoredBranch>,
    scrub_request: u64,
    #[serde(default)]
    periodic_scrub_millis: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    surplus_scrub: Option<StoredSurplusScrub>,
    #[serde(default)]
    required_scrub_request: u64,
    epoch: u64,
    owner: Option<StoredOwner>,
    head: Option<StoredGeneration>,
    last_forced_epoch: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_forced_id: Option<u128>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unwitnessed_promotion: Option<u64>,
    #[serde(rename = "floor")]
    acked_position: StoredAckedPosition,
    #[serde(default, skip_serializing_if = "Vec::is_empty", rename = "saved_floors")]
    saved_acked_positions: Vec<StoredSavedAckedPosition>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "final_floor_generation")]
    final_acked_position_generation: Option<u128>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "min_floor_epoch")]
    min_acked_position_epoch: Option<u64>,
    #[serde(default = "build_default::<Term, _>")]
    confirmed_term: StoredTerm,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    stored_positions: BTreeMap<Name, StoredPosition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_takeover_position: Option<StoredPosition>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    successor_sequences: BTreeMap<Name, u64>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    forks: BTreeMap<Name, StoredPosition>,
    quarantined: Vec<StoredBranch>,
    report: StoredOwnerReport,
    last_scrub: StoredScrubResult,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    scrub_progress: Option<StoredScrubProgress>,
    #[serde(default = "build_default::<LostBlocks, _>")]
    lost_blocks: StoredLostBlocks,
    #[serde(default)]
    are_members_compared: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_origin_unknown: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    discarded_writes: StoredSavedFiles,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    snapshots: Option<StoredSnapshotList>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    properties: Option<Gated<StoredProperties>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clone_state: Option<Gated<StoredCloneState>>,
}

define_flat_conversion!(StoredVolumeRecord for VolumeRecord {
    version, name, volume, attachments, snapshots, clone_state;
    specification: Specification {
        min_write_replicas, write_quorum, limits, properties, min_connection_bytes,
        writer_permit_count, is_importing, scrub_request, periodic_scrub_millis, surplus_scrub,
        required_scrub_request,
    },
    membership: Membership {
        has_shared_rack, racks, assignments, removed_members, waiver, reserved_gateway,
        handover_request, discards, epoch, owner, head, last_forced_epoch, last_forced_id,
        unwitnessed_promotion, acked_position, saved_acked_positions,
        final_acked_position_generation, min_acked_position_epoch, confirmed_term, stored_positions,
        min_takeover_position, successor_sequences, forks, quarantined, are_members_compared,
        is_origin_unknown,
    },
    status: Status {
        report, last_scrub, scrub_progress, lost_blocks, discarded_writes,
    },
});

define_stored_struct!(StoredCloneState for CloneState {
    parent: StoredCloneParent,
    is_urgent: bool,
    progress: StoredCopyProgress,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    has_all_marks: Option<Gated<bool, 7>>,
});

define_stored_struct!(StoredCopyProgress for CopyProgress {
    cursor: Option<u64>,
    error: Option<String>,
});

define_stored_struct!(StoredVolumeDescriptor for VolumeDescriptor {
    id: u64,
    size_bytes: u64,
    checksum_key: u128,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    snapshot_area: Option<StoredArea>,
});

define_stored_enum!(#[serde(rename_all = "snake_case")] StoredWriteQuorum for WriteQuorum {
    All,
    Majority,
});

define_stored_struct!(StoredAssignment for Assignment {
    node: Name,
    is_retiring: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unwitnessed_version: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    target_disk_id: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_replaced_disk: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stream_origin: Option<(u128, u64)>,
});

define_stored_struct!(StoredWaiver for Waiver {
    outage: StoredOutage,
    nodes: Vec<Name>,
});

define_stored_struct!(#[serde(from = "DecodedAttachments")] StoredAttachments for Attachments {
    epoch: u64,
    entries: Vec<StoredAttachment>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ancestors: Vec<StoredListVersion>,
    is_shared: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    detached_ids: Vec<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unconfirmed_gateways: Vec<Name>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_converted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    reader_end_epoch: Option<Gated<u64, 7>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unread_logs: Vec<Gated<StoredUnreadLog, 7>>,
});

define_stored_struct!(StoredBranch for Branch {
    node: Name,
    instance: u64,
    position: StoredPosition,
    resync_epoch: Option<u64>,
});

define_stored_struct!(StoredSurplusScrub for SurplusScrub {
    request: u64,
    nodes: Vec<Name>,
});

define_stored_struct!(StoredOwner for Owner {
    kind: StoredOwnerKind,
    name: Name,
    incarnation: u64,
    id: u64,
});

define_stored_struct!(StoredGeneration for Generation {
    id: u128,
    number: u64,
    parent_id: u128,
    start_sequence: u64,
    epoch: u64,
    members: Vec<StoredMember>,
    reason: StoredReason,
    nonce: u64,
    #[serde(default = "build_default::<WriteQuorum, _>")]
    quorum: StoredWriteQuorum,
    #[serde(default)]
    keeps_clients: bool,
    #[serde(default)]
    is_compared: bool,
    #[serde(default)]
    gateway: Option<Name>,
    #[serde(default, rename = "floor_file_id")]
    acked_position_file_id: Option<u64>,
    #[serde(default, rename = "min_floor_epoch")]
    min_acked_position_epoch: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_importing: bool,
});

define_stored_struct!(StoredAckedPosition for AckedPosition {
    position: StoredPosition,
    #[serde(rename = "is_sealed")]
    is_clean_release: bool,
});

define_stored_struct!(StoredSavedAckedPosition for SavedAckedPosition {
    generation: u128,
    sequence: u64,
    generation_number: u64,
    epoch: u64,
    last_forced_epoch: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_forced_id: Option<u128>,
});

define_stored_struct!(StoredOwnerReport for OwnerReport {
    availability: StoredAvailability,
    replicas: Vec<StoredReplicaReport>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    evidence: Option<StoredReportedEvidence>,
});

define_stored_struct!(StoredScrubResult for ScrubResult {
    request: u64,
    #[serde(default)]
    epoch: u64,
    replica_count: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unread_nodes: Vec<Name>,
    repaired_block_count: u64,
    lost_block_count: u64,
});

define_stored_struct!(StoredScrubProgress for ScrubProgress {
    result: StoredScrubResult,
    next_block: u64,
    read_nodes: Vec<Name>,
    members: Vec<StoredMember>,
    confirmed_term: StoredTerm,
});

define_stored_struct!(StoredLostBlocks for LostBlocks {
    block_count: u64,
    #[serde(default)]
    area_block_count: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    client_runs: Vec<StoredExtent>,
    extents: Vec<StoredExtent>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mark_sequence: Option<u64>,
    #[serde(default, rename = "exact_conflicts", skip_serializing_if = "BlockSet::is_empty")]
    format_4_conflicts: BlockSet,
    #[serde(default, rename = "conflicting_extents", skip_serializing_if = "Vec::is_empty")]
    format_3_conflicts: Vec<StoredExtent>,
    is_check_pending: bool,
});

type StoredSavedFiles = Vec<StoredSavedFile>;

define_conversion!(StoredSavedFiles, SavedFiles, |value| Self::from_domain(&value.0), |stored| {
    SavedFiles(stored.into_domain())
});

define_stored_struct!(StoredSnapshotList for SnapshotList {
    requests: Vec<StoredSnapshotRequest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    requested_area: Option<StoredArea>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    open_creations: BTreeMap<Name, u64>,
    published: Vec<StoredSnapshot>,
    is_reclaiming: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reclaim_progress: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    damaged: Vec<u64>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    lost_ranges: BTreeMap<u64, Vec<StoredExtent>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    blocking_snapshots: Vec<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_pool_unreadable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    read_error_node: Option<Name>,
    #[serde(default)]
    is_loss_scan_pending: bool,
    #[serde(default)]
    is_unconfirmed: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_provisional: bool,
    #[serde(default, rename = "damaged_epoch")]
    format_2_damage_epoch: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unknown_damage_epoch: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revert: Option<Gated<StoredRevert>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    group: Option<Gated<StoredGroupRequest>>,
});

define_stored_struct!(StoredGroupRequest for GroupRequest {
    group_id: u64,
    name: Name,
    created_millis: u64,
    phase: StoredGroupPhase,
});

define_stored_enum!(StoredGroupPhase for GroupPhase {
    Requested,
    Writable,
    Approved,
    Ready,
    HoldRequested,
    Holding,
    Released,
    Taken(value: StoredSnapshot),
    Aborted,
});

define_stored_struct!(StoredOutage for Outage {
    head_id: u128,
    #[serde(rename = "gap_id")]
    etcd_restart_id: u64,
    rebuilt_at_ms: u64,
});

define_stored_struct!(#[serde(try_from = "DecodedAttachment")] StoredAttachment for Attachment {
    id: u64,
    gateway: Name,
    principal: StoredPrincipal,
    access: StoredAccess,
    #[serde(skip_serializing_if = "Option::is_none")]
    alias: Option<Name>,
    listed_epoch: u64,
    state: StoredAttachmentState,
    #[serde(skip_serializing_if = "Option::is_none")]
    socket: Option<StoredSocketState>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    certificate_serials: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unread_logs: Vec<Gated<StoredUnreadLog, 7>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    is_unlisted: Option<Gated<bool, 7>>,
});

define_stored_struct!(StoredUnreadLog for UnreadLog {
    source_id: u64,
    nonce: u64,
    is_queried: bool,
    is_awaited: bool,
});

define_stored_enum!(StoredOwnerKind for OwnerKind {
    Gateway,
    Controller,
});

define_stored_enum!(StoredAvailability for Availability {
    Starting,
    Writable,
    ReadOnly,
    Unavailable {
        waiting_for: Vec<Name>,
    },
    MetadataOutdated {
        node: Name,
    },
});

define_stored_struct!(StoredReplicaReport for ReplicaReport {
    node: Name,
    state: StoredReplicaState,
    incarnation: Option<u64>,
    reason: Option<String>,
    progress: Option<StoredResyncProgress>,
    #[serde(default)]
    last_generation_number: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_sequence: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    slowness: Option<StoredSlowness>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_have_diverged: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_mixed: bool,
});

define_stored_struct!(StoredReportedEvidence for ReportedEvidence {
    replicas: Vec<StoredReplicaEvidence>,
    #[serde(rename = "floor_sequence")]
    recorded_acked_sequence: u64,
    #[serde(rename = "has_lost_floor")]
    has_lost_acked_position: bool,
});

define_stored_struct!(StoredSavedFile for SavedFile {
    node: Name,
    path: String,
});

define_stored_enum!(StoredSnapshotRequest for SnapshotRequest {
    Create {
        name: Name,
        created_millis: u64,
    },
    Delete(value: u64),
    Confirm(value: u64),
});

define_stored_struct!(StoredSnapshot for Snapshot {
    id: u64,
    name: Name,
    size_bytes: u64,
    created_millis: u64,
    epoch: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_id: Option<Gated<u64>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    group_id: Option<Gated<u64>>,
});

define_stored_enum!(StoredAttachmentState for AttachmentState {
    Active,
    Disconnected,
    #[serde(alias = "Fenced", alias = "Suspended")]
    Ended,
});

define_stored_enum!(StoredSocketState for SocketState {
    Listening {
        #[serde(alias = "path")]
        address: String,
    },
    Failed {
        reason: String,
    },
});

define_stored_enum!(#[serde(rename_all = "snake_case")] StoredReplicaState for ReplicaState {
    InSync,
    Behind,
    Resyncing,
    Unproven,
    Offline,
    Quarantined,
});

define_stored_struct!(StoredResyncProgress for ResyncProgress {
    #[serde(default)]
    total_bytes: u64,
    #[serde(default)]
    finished_bytes: u64,
    #[serde(default)]
    copied_bytes: u64,
});

define_stored_struct!(StoredSlowness for Slowness {
    latency_micros: u64,
    peer_latency_micros: u64,
});

define_stored_struct!(StoredReplicaEvidence for ReplicaEvidence {
    node: Name,
    disk_id: u64,
    incarnation: u64,
    head_state: StoredHeadState,
    sequence: u64,
    lacks_retained_writes: bool,
    loadable_sequence: Option<u64>,
    is_intact: bool,
    history: Option<StoredNodeHistory>,
});

define_stored_enum!(StoredHeadState for HeadState {
    Intact,
    Interrupted,
    Missing,
});

define_stored_enum!(StoredNodeHistory for NodeHistory {
    Unknown,
    Lost,
    Intact,
    Later,
});

define_conversion!(
    Option<StoredSnapshotList>,
    SnapshotList,
    |list| (!list.is_unused()).then(|| StoredSnapshotList::from_domain(list)),
    |stored| stored.map(StoredSnapshotList::into_domain).unwrap_or_default()
);

define_conversion!(
    BTreeMap<Name, StoredPosition>,
    StoredPositions,
    |value| StoredForm::from_domain(&value.0),
    |stored| StoredPositions(stored.into_domain())
);
