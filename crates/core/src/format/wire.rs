//! The stored types of the wire's messages. `docs/internals/formats.md` has the rules for a change.
//!
//! A frame holds fields by position, and variants by name. A reader refuses a variant or a further
//! field that it does not know.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    Gated,
    conversion::{
        StoredForm, define_conversion, define_stored_enum, define_stored_struct, serialize_as,
    },
    stored::{
        StoredArea, StoredBlocks, StoredChanges, StoredDescriptor, StoredExtent, StoredFence,
        StoredGeneration, StoredLabel, StoredLineage, StoredMember, StoredPeerDirtySet,
        StoredPosition, StoredSettings, StoredSummary, StoredWrite,
    },
};
use crate::{
    bitmap::{BitmapSummary, BlockSet, RegionSet},
    block::Blocks,
    digest::DigestLevel,
    id::Name,
    latency_counts::LatencyCounts,
    lost_blocks::UnmarkedConflicts,
    message::{
        AdminReply, AdminRequest, IntactReadOptions, NodeError, OwnerReply, OwnerRequest,
        PeerReply, PeerRequest, Priority, RegionChecksums, ReplicaDetails, Reply, Request,
        ResyncPlan, ResyncSource, RevocationOffer, SessionId,
    },
    record::ResyncProgress,
    replica::{Content, Write},
    snapshot::IntactSnapshots,
};

serialize_as! {
    Request => StoredRequest,
    Reply => StoredReply,
    // The simulator mutates their encodings.
    OwnerRequest => StoredOwnerRequest,
    OwnerReply => StoredOwnerReply,
    PeerRequest => StoredPeerRequest,
    PeerReply => StoredPeerReply,
}

define_stored_struct!(StoredSessionId for SessionId {
    owner_id: u64,
    number: u64,
});

define_stored_enum!(StoredPriority for Priority {
    Urgent,
    Normal,
    Move,
    Scrub,
});

define_stored_enum!(StoredRequest for Request {
    Owner { volume: u64, session: StoredSessionId, body: StoredOwnerRequest },
    Peer {
        volume: u64,
        session: StoredSessionId,
        id: u64,
        min_sequence: u64,
        priority: StoredPriority,
        body: StoredPeerRequest,
    },
    Admin { id: u64, body: StoredAdminRequest },
});

define_stored_enum!(StoredReply for Reply {
    Owner { volume: u64, session: StoredSessionId, body: StoredOwnerReply },
    Peer { volume: u64, id: u64, sequence: u64, body: StoredPeerReply },
    Admin { id: u64, result: Result<StoredAdminReply, StoredNodeError> },
});

define_stored_enum!(StoredOwnerRequest for OwnerRequest {
    Open {
        volume: StoredDescriptor,
        label: StoredLabel,
        epoch: u64,
        intact_snapshots: Option<Box<StoredIntactSnapshots>>,
    },
    Write { write: SharedWrite, acked_sequence: u64, latency_micros: u32 },
    Read { id: u64, extent: StoredExtent },
    Reserve { id: u64, extents: Vec<StoredExtent>, zero_blocks: BlockSet },
    Confirm { round: u64 },
    Advance { acked_sequence: u64, base_limit: Option<u64> },
    Prepare(value: Box<StoredGeneration>),
    Activate(value: u128),
    Abandon,
    Probe { id: u64 },
    LoadRetainedWrites,
    SaveRetainedWrites { fork_sequence: u64 },
    Resize { size_bytes: u64 },
    AddSnapshotArea(value: StoredArea),
    Inspect { id: u64, extent: StoredExtent, verify: Option<StoredPriority> },
    ListChanges { id: u64, extent: StoredExtent, sequence: Option<u64> },
    RewriteBlock { id: u64, block: u64, data: Bytes },
    BeginResync(value: Box<StoredResyncPlan>),
    SetResyncPriority(value: StoredPriority),
    InstallRepairs(value: Vec<(u64, Bytes)>),
    FinishResync { lineage: StoredLineage, acked_sequence: u64 },
    Quarantine,
    DiscardHistory,
    DeleteEmpty,
    Heartbeat,
    CheckFence { id: u64 },
    Close,
    SetSettings(value: Box<Gated<StoredSettings>>),
    ReportLatencies(value: Gated<StoredLatencyCounts, 7>),
});

define_stored_struct!(StoredLatencyCounts for LatencyCounts {
    counts: Vec<u32>,
});

define_stored_struct!(StoredResyncSource for ResyncSource {
    node: Name,
    session: StoredSessionId,
});

define_stored_struct!(StoredResyncPlan for ResyncPlan {
    sources: Vec<StoredResyncSource>,
    priority: StoredPriority,
    current_replica_count: usize,
    stream_start: u64,
    generation: u128,
    common_sequence: Option<u64>,
    is_source_space_low: bool,
    conflicts: StoredUnmarkedConflicts,
});

define_stored_enum!(StoredOwnerReply for OwnerReply {
    Opened {
        member: StoredMember,
        summary: Box<StoredSummary>,
        stream_sequence: u64,
        is_full: bool,
    },
    Durable { sequence: u64 },
    Read { id: u64, blocks: StoredBlocks, corrupt_blocks: Vec<u64>, has_read_error: bool },
    Confirmed { round: u64 },
    Space { is_low: bool, is_exhausted: bool },
    Reserved { id: u64, grants: Option<Vec<bool>> },
    Prepared(value: u128),
    Abandoned,
    Probed { id: u64 },
    RetainedWrites(value: Vec<SharedWrite>),
    RetainedWritesSaved { path: Option<String> },
    Inspected {
        id: u64,
        checksums: Bytes,
        corrupt_blocks: Vec<u64>,
        hole_block_count: u64,
    },
    Changes { id: u64, blocks: BlockSet },
    BlockRewritten { id: u64, has_space: bool },
    InspectionDeferred,
    ResyncProgress(value: StoredResyncProgress),
    SourceCorrupt { extents: Vec<StoredExtent>, is_lost: bool },
    ResyncCopied,
    ResyncFinished,
    Contended,
    Closed(value: StoredNodeError),
    FenceChecked { id: u64 },
    Stopping,
    BulkRate(value: Gated<u64>),
});

define_stored_enum!(StoredPeerRequest for PeerRequest {
    ReadBitmap { node: Name, common_sequence: u64 },
    Compare { extents: Vec<StoredExtent>, digests: Bytes },
    Pull { extents: Vec<StoredExtent> },
    CompareDigests { level: StoredDigestLevel, indexes: Range<u64>, digests: Bytes },
});

define_stored_enum!(StoredPeerReply for PeerReply {
    Bitmap { changes: StoredChanges, summary: Box<StoredBitmapSummary>, used_bytes: u64 },
    Compared(value: Vec<StoredRegionChecksums>),
    Pulled { blocks: StoredBlocks, corrupt_blocks: Vec<u64> },
    Deferred,
    Refused(value: StoredNodeError),
});

define_stored_struct!(StoredRegionChecksums for RegionChecksums {
    index: usize,
    presence: Bytes,
    checksums: Bytes,
});

define_stored_enum!(StoredAdminRequest for AdminRequest {
    ListReplicas,
    ListSavedFiles,
    QueryHeartbeat { volume: u64 },
    QueryReplica { volume: u64 },
    QuerySequences { volumes: Vec<u64> },
    FenceReplica { volume: u64, epoch: u64 },
    SaveRetainedWrites { volume: u64, fork_sequence: u64 },
    DeleteReplica { volume: u64, instance: u64, position: StoredPosition },
    ReadBlocks { volume: u64, extent: StoredExtent },
    ReadChecksums { volume: u64, extent: StoredExtent },
    ReadIntact {
        volume: u64,
        head_epoch: u64,
        extents: Vec<StoredExtent>,
        is_table_read: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        options: Option<Gated<StoredIntactReadOptions>>,
    },
    ListKnownNodes,
    ExchangeRevocations(value: Gated<StoredRevocationOffer, 7>),
    QuerySnapshotAttachment(value: Gated<(Name, u64), 7>),
});

define_stored_struct!(StoredRevocationOffer for RevocationOffer {
    serial_count: u64,
    der: Bytes,
});

define_stored_struct!(StoredIntactReadOptions for IntactReadOptions {
    checksum_extents: Vec<StoredExtent>,
    is_foreground: bool,
});

define_stored_enum!(StoredAdminReply for AdminReply {
    Replicas(value: Vec<(u64, u64)>),
    Replica(value: Box<StoredReplicaDetails>),
    Sequences(value: Vec<(u64, u64)>),
    SavedFiles(value: Vec<(u64, String)>),
    Heartbeat(value: Option<u64>),
    RetainedWritesSaved { path: Option<String> },
    Deleted,
    Blocks { blocks: StoredBlocks, corrupt_blocks: Vec<u64> },
    Checksums(value: Bytes),
    Zeros { hole_block_count: u64 },
    Intact {
        position: StoredPosition,
        content: Box<StoredAdminReply>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        checksums: Option<Gated<Bytes>>,
    },
    Deferred,
    KnownNodes { names: Vec<Name>, disk_id: u64 },
    Revocations(value: Gated<StoredRevocationOffer, 7>),
    SnapshotAttachmentStored(value: Gated<bool, 7>),
});

define_stored_struct!(StoredReplicaDetails for ReplicaDetails {
    member: StoredMember,
    volume: StoredDescriptor,
    label: StoredLabel,
    fence: StoredFence,
    summary: StoredSummary,
});

define_stored_enum!(StoredNodeError for NodeError {
    Fenced { epoch: u64 },
    SessionClosed,
    NoSuchReplica,
    Unrelated,
    DiskFull,
    DiskFailed(value: String),
    SourceFailed(value: String),
    ResyncRestarted,
    SaveFailed(value: String),
    InvalidRequest(value: String),
    ImageTooLarge { image_bytes: u64, max_file_bytes: u64 },
});

define_stored_struct!(StoredIntactSnapshots for IntactSnapshots {
    head_id: u128,
    min_epoch: u64,
});

define_stored_struct!(StoredUnmarkedConflicts for UnmarkedConflicts {
    exact: BlockSet,
    possible: BlockSet,
});

define_stored_struct!(StoredResyncProgress for ResyncProgress {
    total_bytes: u64,
    finished_bytes: u64,
    copied_bytes: u64,
});

define_stored_enum!(StoredDigestLevel for DigestLevel {
    Region,
    Group,
});

define_stored_struct!(StoredBitmapSummary for BitmapSummary {
    base: u64,
    regions: RegionSet,
    peer_dirty_sets: Vec<StoredPeerDirtySet>,
});

/// Has the encoding of `StoredWrite`, and borrows the blocks: the first clone of a `Bytes` allocates.
pub struct SharedWrite(Arc<Write>);

define_conversion!(SharedWrite, Arc<Write>, |write| Self(write.clone()), |stored| stored.0);

impl Serialize for SharedWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct BorrowedWrite<'a> {
            sequence: u64,
            extent: StoredExtent,
            content: BorrowedContent<'a>,
        }

        #[derive(Serialize)]
        enum BorrowedContent<'a> {
            Data { checksums: &'a Bytes, data: &'a Bytes },
        }

        let Write { sequence, extent, content } = &*self.0;
        let Content::Data(Blocks { checksums, data }) = content else {
            return StoredWrite::from_domain(&*self.0).serialize(serializer);
        };
        let content = BorrowedContent::Data { checksums: &checksums.0, data };
        BorrowedWrite { sequence: sequence.0, extent: StoredExtent::from_domain(extent), content }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SharedWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        StoredWrite::deserialize(deserializer).map(|stored| Self(Arc::new(stored.into_domain())))
    }
}
