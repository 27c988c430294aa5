//! The messages that nodes receive, and their replies.
//!
//! `format::wire` defines their encoding.
//! A link delivers messages in order, or fails. A node handles the requests of a session in order.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;

use crate::{
    bitmap::{BitmapSummary, BlockSet, Changes},
    block::{Blocks, Checksums, Extent},
    counter::{Epoch, Sequence},
    digest::DigestLevel,
    format::Gated,
    id::{DiskId, InstanceId, Name, OwnerId, SnapshotId, VolumeId},
    latency_counts::LatencyCounts,
    lineage::{Generation, GenerationId, Lineage, Member, Position},
    lost_blocks::UnmarkedConflicts,
    record::ResyncProgress,
    replica::{Fence, ReplicaSummary, VolumeDescriptor, VolumeLabel, Write},
    settings::VolumeSettings,
    snapshot::IntactSnapshots,
    snapshot::SnapshotArea,
};

/// A shorter write is never paced. One of them ahead of a small write adds less than that write's own
/// latency.
pub const MIN_PACED_WRITE_BYTES: usize = 64 << 10;
/// No `OwnerReply::BulkRate` is lower.
pub const MIN_BULK_BYTES_PER_SECOND: u64 = 16 << 20;
/// The ids of an owner's requests to one particular replica start here. Those of its reads and
/// inspections of the volume stay below it.
pub const MIN_BATCH_REQUEST_ID: u64 = 1 << 63;
/// The most extents in one `OwnerRequest::Reserve`.
pub const MAX_RESERVED_EXTENTS: usize = 128;
/// The most blocks in those extents. The longest zero write has this many.
pub const MAX_RESERVED_BLOCKS: u64 = 1 << 18;

/// The most blocks in one `AdminRequest::ReadIntact`: a directory, 288 map pages, and data.
pub const MAX_INTACT_READ_BLOCKS: u64 = 384;

/// One owner's conversation with one replica, on one connection. A later number ends the earlier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SessionId {
    pub owner_id: OwnerId,
    pub number: u64,
}

/// The classes of background I/O, in the order in which a node serves them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// A resync that the volume's writes wait for, or of its last current replica. No rate limits it.
    Urgent,
    /// A resync that restores redundancy, or an export.
    Normal,
    /// A resync of a volume that already has full redundancy: a drain or rebalancing.
    Move,
    /// It runs only while the node has no other background I/O.
    Scrub,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Request {
    /// From a gateway or a controller.
    Owner { volume: VolumeId, session: SessionId, body: OwnerRequest },
    /// From a resync target. `session` is the source's, which proves that it is still current.
    /// The source waits until it has reached `min_sequence`.
    Peer {
        volume: VolumeId,
        session: SessionId,
        id: u64,
        min_sequence: Sequence,
        priority: Priority,
        body: PeerRequest,
    },
    /// From a controller, or `ReadIntact` from a gateway. It needs no session.
    Admin { id: u64, body: AdminRequest },
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Reply {
    Owner {
        volume: VolumeId,
        session: SessionId,
        body: OwnerReply,
    },
    /// `sequence` is the source's position when it read the answer.
    Peer {
        volume: VolumeId,
        id: u64,
        sequence: Sequence,
        body: PeerReply,
    },
    Admin {
        id: u64,
        result: Result<AdminReply, NodeError>,
    },
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum OwnerRequest {
    /// Fences the replica and starts the session. A missing replica is created blank.
    Open {
        volume: VolumeDescriptor,
        label: VolumeLabel,
        epoch: Epoch,
        intact_snapshots: Option<Box<IntactSnapshots>>,
    },
    /// `latency_micros` is the longest latency of the writes that completed since the previous
    /// one was sent, or 0. It drives the pacing of background I/O.
    Write {
        write: Arc<Write>,
        acked_sequence: Sequence,
        latency_micros: u32,
    },
    Read {
        id: u64,
        extent: Extent,
    },
    /// Reserves the space for one write to each of `extents`, which are ascending and disjoint. It
    /// cancels the session's previous reservation. Without extents it gets no reply.
    Reserve {
        id: u64,
        extents: Vec<Extent>,
        /// The blocks in which those writes store only zeros, and so allocate nothing.
        zero_blocks: BlockSet,
    },
    /// Asks whether the session is still open, and so whether no later owner has fenced it.
    Confirm {
        round: u64,
    },
    Advance {
        acked_sequence: Sequence,
        base_limit: Option<Sequence>,
    },
    /// Every replica that follows the writes gets it, at the entry's start, as a member or not.
    Prepare(Box<Generation>),
    Activate(GenerationId),
    /// Drops the prepared entry, which will never be committed.
    Abandon,
    /// Makes the node commit its log, and changes nothing.
    Probe {
        id: u64,
    },
    LoadRetainedWrites,
    /// Saves the retained writes past `fork_sequence` in a file, before a resync discards them.
    SaveRetainedWrites {
        fork_sequence: Sequence,
    },
    Resize {
        size_bytes: u64,
    },
    AddSnapshotArea(SnapshotArea),
    /// They have changed since the session's `Open`.
    SetSettings(Box<Gated<VolumeSettings>>),
    /// Reads checksums. With `verify` it also reads the blocks, as background I/O of that class.
    Inspect {
        id: u64,
        extent: Extent,
        verify: Option<Priority>,
    },
    /// Asks which blocks of `extent` may have changed after write `sequence`, or at any time.
    ListChanges {
        id: u64,
        extent: Extent,
        sequence: Option<Sequence>,
    },
    /// Replaces a corrupt block of the snapshot area, outside the order of writes. `data` matches the
    /// replica's checksum of `block`, unless that is lost.
    RewriteBlock {
        id: u64,
        block: u64,
        data: Bytes,
    },
    BeginResync(Box<ResyncPlan>),
    SetResyncPriority(Priority),
    /// Answers one `SourceCorrupt`, with the present content of those blocks that the owner holds.
    InstallRepairs(Vec<(u64, Bytes)>),
    FinishResync {
        lineage: Lineage,
        acked_sequence: Sequence,
    },
    Quarantine,
    DiscardHistory,
    /// Deletes a replica that has no history, so that the next `Open` creates an undamaged one.
    DeleteEmpty,
    /// Shows that the owner works, while its registration in the metadata store may have lapsed.
    Heartbeat,
    /// Like `Confirm`, for the confirmation of the record after an etcd restart.
    CheckFence {
        id: u64,
    },
    Close,
    /// The recent writes to all of this owner's volumes with resyncs. It gets no reply.
    ReportLatencies(Gated<LatencyCounts, 7>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct ResyncSource {
    pub node: Name,
    pub session: SessionId,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct ResyncPlan {
    /// Every current replica.
    pub sources: Vec<ResyncSource>,
    pub priority: Priority,
    /// The replicas that can take writes. A lower count goes first.
    pub current_replica_count: usize,
    pub stream_start: Sequence,
    /// The owner's head.
    pub generation: GenerationId,
    /// The last write that both hold. `None` makes all regions dirty.
    pub common_sequence: Option<Sequence>,
    /// A source's node is low on space, so the volume is about to stop growing.
    pub is_source_space_low: bool,
    pub conflicts: UnmarkedConflicts,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum OwnerReply {
    /// The fence is durable. A replica that `is_full` serves reads but takes no writes.
    Opened {
        member: Member,
        summary: Box<ReplicaSummary>,
        /// The last write received. It differs from `summary.sequence` only during a resync.
        stream_sequence: Sequence,
        is_full: bool,
    },
    /// All writes up to `sequence` are durable.
    Durable {
        sequence: Sequence,
    },
    Read {
        id: u64,
        blocks: Blocks,
        corrupt_blocks: Vec<u64>,
        /// The disk has failed a read, so `corrupt_blocks` may be intact.
        has_read_error: bool,
    },
    Confirmed {
        round: u64,
    },
    /// While `is_low`, the owner reserves space before it sequences a write that may allocate.
    /// A session starts without a shortage, and this reply may precede `Opened`.
    ///
    /// One that changes nothing says that the session's requests wait while the disk commits others.
    Space {
        is_low: bool,
        /// The node refuses writes that allocate.
        is_exhausted: bool,
    },
    /// `grants` has one entry for each extent. `None` announces that they follow in another reply.
    Reserved {
        id: u64,
        grants: Option<Vec<bool>>,
    },
    Prepared(GenerationId),
    /// The replica no longer holds a prepared entry, even after a crash.
    Abandoned,
    Probed {
        id: u64,
    },
    RetainedWrites(Vec<Arc<Write>>),
    /// The file at `path` is durable. There is none if an earlier resync has replaced the writes.
    RetainedWritesSaved {
        path: Option<String>,
    },
    /// Empty `checksums` stand for all zeros.
    Inspected {
        id: u64,
        checksums: Checksums,
        corrupt_blocks: Vec<u64>,
        /// The length of the hole that follows the extent. It is 0 unless the extent is all zeros.
        hole_block_count: u64,
    },
    Changes {
        id: u64,
        blocks: BlockSet,
    },
    /// The block is durable if `has_space`, and unchanged otherwise.
    BlockRewritten {
        id: u64,
        has_space: bool,
    },
    /// A verifying `Inspect` waits for the scheduler, and the node's disk is working.
    InspectionDeferred,

    ResyncProgress(ResyncProgress),
    /// A source of the resync cannot read `extents`. If `is_lost`, no source can.
    SourceCorrupt {
        extents: Vec<Extent>,
        is_lost: bool,
    },
    /// Only the stream remains: the target's content is that of its stream position.
    ResyncCopied,
    /// The position of `FinishResync` is durable.
    ResyncFinished,
    /// The session's bulk writes delay the small writes of other volumes, and should be paced.
    Contended,
    /// The session has ended.
    Closed(NodeError),
    FenceChecked {
        id: u64,
    },
    /// The node will exit soon, and answers until then. This reply may precede `Opened`.
    Stopping,
    /// Like `Contended`, with the most bytes per second that the bulk writes should have.
    BulkRate(Gated<u64>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum PeerRequest {
    /// The target is on `node`, and needs the changes after `common_sequence`.
    ReadBitmap {
        node: Name,
        common_sequence: Sequence,
    },
    /// `extents` consist of whole regions, and `digests` has one of the target's for each.
    Compare {
        extents: Vec<Extent>,
        digests: Checksums,
    },
    Pull {
        extents: Vec<Extent>,
    },
    /// `digests` has one entry, which covers the target's digests at `indexes`.
    CompareDigests {
        level: DigestLevel,
        indexes: Range<u64>,
        digests: Checksums,
    },
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum PeerReply {
    Bitmap {
        changes: Changes,
        summary: Box<BitmapSummary>,
        /// The space that the source's replica occupies.
        used_bytes: u64,
    },
    /// The regions whose digests differ. For `CompareDigests`, the digests stand for one region.
    Compared(Vec<RegionChecksums>),
    Pulled {
        blocks: Blocks,
        corrupt_blocks: Vec<u64>,
    },

    /// The request waits for the scheduler, and the source's disk is working. The answer follows.
    Deferred,
    Refused(NodeError),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct RegionChecksums {
    /// The region's index within the request.
    pub index: usize,
    /// One bit per block, set if its checksum is not zero. Empty if none is zero.
    pub presence: Bytes,
    /// The checksums that are not zero.
    pub checksums: Checksums,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum AdminRequest {
    ListReplicas,
    /// Lists the files that `SaveRetainedWrites` has created, also those of deleted replicas.
    ListSavedFiles,
    /// Asks which owner has sent a `Heartbeat` in the last few seconds.
    QueryHeartbeat {
        volume: VolumeId,
    },
    QueryReplica {
        volume: VolumeId,
    },
    /// Asks for the last sequence of each of these replicas. The reply omits those that do not exist.
    QuerySequences {
        volumes: Vec<VolumeId>,
    },
    /// Ends the session, and durably refuses every owner up to `epoch`.
    FenceReplica {
        volume: VolumeId,
        epoch: Epoch,
    },
    /// Like `OwnerRequest::SaveRetainedWrites`, before a deletion.
    SaveRetainedWrites {
        volume: VolumeId,
        fork_sequence: Sequence,
    },
    /// Refused if the replica has changed or has a session, since it may then be a member again.
    DeleteReplica {
        volume: VolumeId,
        instance: InstanceId,
        position: Position,
    },
    /// Reads up to `MAX_MESSAGE_BLOCKS` blocks, whatever the replica's state.
    ReadBlocks {
        volume: VolumeId,
        extent: Extent,
    },
    /// Reads up to `MAX_CHECKSUM_BLOCKS` checksums.
    ReadChecksums {
        volume: VolumeId,
        extent: Extent,
    },
    /// Reads the blocks or the checksums of `extents`, all at one position of an intact replica. It is
    /// refused after a promotion that is later than `head_epoch`, which may have damaged snapshots.
    ReadIntact {
        volume: VolumeId,
        head_epoch: Epoch,
        extents: Vec<Extent>,
        is_table_read: bool,
        options: Option<Gated<IntactReadOptions>>,
    },
    /// Lists every node that this one has seen in the metadata store, also before a loss of that.
    ListKnownNodes,
    /// Lets a process without the metadata store learn of revocations.
    ExchangeRevocations(Gated<RevocationOffer, 7>),
    /// Asks whether the metadata store has this key's attachment of this snapshot.
    QuerySnapshotAttachment(Gated<(Name, SnapshotId), 7>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct RevocationOffer {
    /// The length of the sender's revocation list.
    pub serial_count: u64,
    /// That list, or empty unless the receiver's is known to be shorter.
    pub der: Bytes,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct IntactReadOptions {
    /// A read of blocks also returns these checksums, as of the same position.
    pub checksum_extents: Vec<Extent>,
    /// The read starts at once, like an owner's.
    pub is_foreground: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum AdminReply {
    Replicas(Vec<(VolumeId, InstanceId)>),
    Replica(Box<ReplicaDetails>),
    Sequences(Vec<(VolumeId, Sequence)>),
    /// The volume and the path of each file, oldest first.
    SavedFiles(Vec<(VolumeId, String)>),
    Heartbeat(Option<OwnerId>),
    RetainedWritesSaved {
        path: Option<String>,
    },
    Deleted,
    Blocks {
        blocks: Blocks,
        corrupt_blocks: Vec<u64>,
    },
    Checksums(Checksums),
    /// Replaces `Checksums` if the extent and `hole_block_count` further blocks are zero.
    Zeros {
        hole_block_count: u64,
    },
    /// Answers `ReadIntact`. `content` is `Blocks`, `Checksums` or `Zeros`.
    Intact {
        position: Position,
        content: Box<AdminReply>,
        /// Those of `IntactReadOptions::checksum_extents`.
        checksums: Option<Gated<Checksums>>,
    },
    /// The read waits for the node's scheduler, and another reply follows.
    Deferred,
    /// A restored metadata store may name another disk than `disk_id`, on which this node runs.
    KnownNodes {
        names: Vec<Name>,
        disk_id: DiskId,
    },
    Revocations(Gated<RevocationOffer, 7>),
    /// False also if the node has got no answer from the metadata store.
    SnapshotAttachmentStored(Gated<bool, 7>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct ReplicaDetails {
    pub member: Member,
    pub volume: VolumeDescriptor,
    pub label: VolumeLabel,
    pub fence: Fence,
    pub summary: ReplicaSummary,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum NodeError {
    #[error("the replica is fenced at epoch {epoch}")]
    Fenced { epoch: Epoch },
    #[error("the session is not open")]
    SessionClosed,
    #[error("the node holds no such replica")]
    NoSuchReplica,
    #[error("the node holds an unrelated replica under this volume id")]
    Unrelated,
    #[error("the node's file system is full")]
    DiskFull,
    #[error("the node's disk has failed: {0}")]
    DiskFailed(String),
    #[error("the resync source failed: {0}")]
    SourceFailed(String),
    #[error("the resync restarts, because its set of streamed blocks has reached its size limit")]
    ResyncRestarted,
    #[error("the writes that a resync would discard cannot be saved: {0}")]
    SaveFailed(String),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error(
        "the image needs {image_bytes} bytes, but the node's maximum file size is {max_file_bytes} \
         bytes; its data_dir needs XFS or ext4 with 4 KiB blocks"
    )]
    ImageTooLarge { image_bytes: u64, max_file_bytes: u64 },
}
