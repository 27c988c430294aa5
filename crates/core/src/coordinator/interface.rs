//! The coordinator's inputs and outputs.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;

use crate::{
    classification::Verdict,
    clones::{CloneConfig, ParentError, ParentQuery},
    counter::Sequence,
    format::ActiveFormat,
    id::{AckedPositionFileId, Name},
    lineage::Generation,
    message::{NodeError, Request},
    record::{ScrubResult, VolumeRecord},
};

#[derive(Clone, Debug, Hash)]
pub struct CoordinatorConfig {
    /// A request fails once neither it nor an earlier one has made progress for this long.
    pub io_timeout: Duration,
    /// The least time for which a member must lag behind the others before it is ejected.
    pub eject_timeout: Duration,
    /// How long a takeover waits for silent nodes before it continues without them.
    pub takeover_timeout: Duration,
    pub acked_position_interval: Duration,
    /// A resync's attempt ends once its target lacks this many acknowledged writes. Only the simulator
    /// sets a value below the size of the backlog.
    pub max_target_lag_count: u64,
    /// The file in which this process saves its acked positions.
    pub acked_position_file_id: Option<AckedPositionFileId>,
    pub clones: CloneConfig,
    pub active_format: ActiveFormat,
}

impl Default for CoordinatorConfig {
    fn default() -> Self {
        Self {
            io_timeout: Duration::from_secs(30),
            eject_timeout: Duration::from_millis(20),
            takeover_timeout: Duration::from_millis(500),
            acked_position_interval: Duration::from_secs(10),
            max_target_lag_count: super::backlog::MAX_WRITE_COUNT as u64,
            acked_position_file_id: None,
            clones: CloneConfig::default(),
            active_format: ActiveFormat::default(),
        }
    }
}

/// Chosen by the caller. `client` identifies a connection, and `tag` a request on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub client: u64,
    pub tag: u64,
}

/// Offsets and lengths need no alignment. The caller bounds the bytes that it has outstanding.
#[derive(Clone, Debug, Hash)]
pub enum IoRequest {
    Read {
        offset_bytes: u64,
        length_bytes: u64,
    },
    Write {
        offset_bytes: u64,
        data: Bytes,
    },
    WriteZeros {
        offset_bytes: u64,
        length_bytes: u64,
        keep_allocated: bool,
    },
    /// Describes a non-empty prefix of the range.
    ReadAllocation {
        offset_bytes: u64,
        length_bytes: u64,
    },
}

impl IoRequest {
    pub fn get_bytes(&self) -> Range<u64> {
        let (offset_bytes, length_bytes) = match *self {
            Self::Write { offset_bytes, ref data } => (offset_bytes, data.len() as u64),
            Self::Read { offset_bytes, length_bytes }
            | Self::WriteZeros { offset_bytes, length_bytes, .. }
            | Self::ReadAllocation { offset_bytes, length_bytes } => (offset_bytes, length_bytes),
        };
        offset_bytes..offset_bytes.saturating_add(length_bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum IoReply {
    /// The write is durable on the generation's write quorum.
    Written,
    /// The verified data, in consecutive parts.
    Data(Vec<Bytes>),
    Allocation(Vec<AllocationRun>),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct AllocationRun {
    pub length_bytes: u64,
    pub is_zero: bool,
}

/// For a write, any error but `OutOfRange` means that the outcome is unknown.
#[derive(Clone, Debug, PartialEq, Hash, thiserror::Error)]
pub enum IoError {
    #[error("the request exceeds the volume's size")]
    OutOfRange,
    #[error("too few current replicas answered within the I/O timeout")]
    Timeout,
    #[error("a replica's node has no space for the write")]
    NoSpace,
    #[error("block {block} has no valid copy on any current replica")]
    Corrupt { block: u64 },
    /// Only the owner's own reads distinguish this from `Corrupt`.
    #[error("block {block} has no valid copy, and the disk of {node} fails to read it")]
    ReadFailed { block: u64, node: Name },
    #[error(
        "a snapshot needs block {block}, which only the former disk of {node} may hold; restart the \
         node on that disk, or run `mirrorvol node remove {node} --former-disk`"
    )]
    FormerDiskNeeded { block: u64, node: Name },
    /// Only a gateway's `RequestTable` reports it.
    #[error(
        "the write was not repeated, because another gateway or client has written since its first attempt"
    )]
    Superseded,
    #[error(transparent)]
    Parent(#[from] ParentError),
}

#[derive(Clone, Debug, Hash)]
pub enum Action {
    /// Sends on the link to `node`, connecting if necessary.
    Send {
        node: Name,
        request: Request,
    },
    /// Requires exactly one call of `handle_swap_outcome`. At most one is outstanding. If it
    /// `needs_continuity`, it must not reach a metadata store that does not cover `record`.
    SwapRecord {
        expected_revision: i64,
        record: Box<VolumeRecord>,
    },
    /// Starts a linearizable read. Requires exactly one call of `handle_record_read`.
    ReadRecord,
    /// Reads a clone's parent. Requires exactly one call of `handle_parent_reply`.
    QueryParent {
        id: u64,
        query: ParentQuery,
    },
    Complete {
        id: RequestId,
        result: Result<IoReply, IoError>,
        /// When the last part of a write was sent to the replicas.
        issue_time: Option<Duration>,
    },
    Report(Event),
    /// The last action. Outstanding requests get no reply, and their clients must be disconnected.
    Close(CloseReason),
}

/// For logs and metrics.
#[derive(Clone, Debug, Hash)]
pub enum Event {
    GenerationCommitted(Arc<Generation>),
    Classified { node: Name, verdict: Verdict },
    Ejected { node: Name, cause: SessionFailure },
    ResyncStarted { node: Name, sources: String },
    ResyncFailed { node: Name, cause: SessionFailure },
    ResyncFinished { node: Name },
    ReplayFinished { node: Name },
    WritesDiscarded { node: Name, path: String },
    HistoryDiscarded { node: Name },
    CorruptionFound { node: Name, blocks: ReportedBlocks },
    BlockRepaired { blocks: ReportedBlocks },
    ScrubFinished(ScrubResult),
}

#[derive(Clone, Copy, Debug, Hash)]
pub enum ReportedBlocks {
    One {
        block: u64,
    },
    /// Those that have followed the last event of this kind.
    Further {
        block_count: u64,
    },
}

impl From<u64> for ReportedBlocks {
    fn from(block: u64) -> Self {
        Self::One { block }
    }
}

impl ReportedBlocks {
    pub fn find_block(self) -> Option<u64> {
        match self {
            Self::One { block } => Some(block),
            Self::Further { .. } => None,
        }
    }

    pub fn get_count(self) -> u64 {
        match self {
            Self::One { .. } => 1,
            Self::Further { block_count } => block_count,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Hash, thiserror::Error)]
pub enum SessionFailure {
    #[error("the link failed")]
    LinkFailed,
    #[error("it lagged behind the other replicas for {0:?}")]
    Lagged(Duration),
    #[error("its node is slow")]
    SlowNode,
    #[error("its node is stopping")]
    Stopping,
    #[error("it did not keep up with the writes")]
    BacklogFull,
    #[error("its resync source is no longer current")]
    SourceLost,
    #[error("it sent an invalid reply")]
    InvalidReply,
    #[error(transparent)]
    Node(NodeError),
}

#[derive(Clone, Debug, PartialEq, Hash, thiserror::Error)]
pub enum CloseReason {
    #[error("the volume was released")]
    Released,
    #[error("another owner acquired the volume first")]
    Contended,
    #[error("another owner took the volume over")]
    Fenced,
    #[error("the volume was deleted")]
    Deleted,
    #[error("the volume record is older than the replicas; run `mirrorvol cluster rebuild`")]
    MetadataOutdated,
    #[error("all of etcd has restarted, so the volume must be acquired again")]
    MetadataRestarted,
    #[error("the replica on {node} holds writes that the other members lack")]
    NewerReplicaFound { node: Name },
    #[error("a gateway has acknowledged write {sequence}, which the members have lost")]
    SavedAckedPositionMissing { sequence: Sequence },
    #[error("the replica on {node} cannot be promoted: {reason}")]
    PromotionFailed { node: Name, reason: String },
}
