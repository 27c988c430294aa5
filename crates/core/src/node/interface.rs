//! The node's inputs and outputs.

use std::{sync::Arc, time::Duration};

use crate::{
    counter::Epoch,
    id::{Name, VolumeId},
    lineage::Position,
    message::{AdminReply, NodeError, OwnerReply, Reply, Request, SessionId},
    replica::Write,
};

pub const DEFAULT_LATENCY_TARGET: Duration = Duration::from_millis(10);

/// Identifies an accepted connection. It is never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Pacing {
    /// Adapts the background rate so that the foreground p99 stays below `latency_target`.
    Feedback { latency_target: Duration },
    /// Predictable, but either slower or more disruptive than `Feedback`. For links that are
    /// billed or shared with traffic that mirrorvol cannot observe. See `journal/resync-pacing.md`.
    FixedRate { bytes_per_second: u64 },
}

#[derive(Clone, Debug, Hash)]
pub struct NodeConfig {
    pub pacing: Pacing,
    /// The most resyncs that copy blocks to this node at once.
    pub resync_slot_count: usize,
    /// The memory for requests that wait for the disk. Beyond it the node stops reading its sockets.
    pub max_queued_bytes: u64,
    /// The Unix time at which the node's clock is zero. Only the timing of probes depends on it.
    pub unix_time_origin: Duration,
}

impl Default for NodeConfig {
    fn default() -> Self {
        let pacing = Pacing::Feedback { latency_target: DEFAULT_LATENCY_TARGET };
        Self {
            pacing,
            resync_slot_count: 4,
            max_queued_bytes: 256 << 20,
            unix_time_origin: Duration::ZERO,
        }
    }
}

#[derive(Clone, Debug, Hash)]
pub enum NodeAction {
    /// Dropped if the connection has closed.
    Reply { connection: ConnectionId, reply: Reply },
    /// Sends on the link to `node`, connecting if necessary.
    Send { node: Name, request: Request },
}

#[derive(Clone, Copy, Debug, Hash)]
pub enum SaveRequester {
    Owner(SessionId),
    Admin { id: u64 },
}

/// The writes that a replica holds beyond the volume's history.
#[derive(Clone, Debug, Hash)]
pub struct DiscardedWrites {
    pub connection: ConnectionId,
    pub volume: VolumeId,
    pub requester: SaveRequester,
    /// The replica's position, which is that of the last write unless a resync streamed `writes`.
    pub position: Position,
    pub resync_epoch: Option<Epoch>,
    pub writes: Vec<Arc<Write>>,
}

impl DiscardedWrites {
    /// `result` is the path of the durable file, or the cause of the failure.
    pub fn build_reply(&self, result: Result<String, String>) -> Reply {
        self.requester.build_reply(self.volume, result.map(Some).map_err(NodeError::SaveFailed))
    }
}

impl SaveRequester {
    pub(super) fn build_reply(
        self,
        volume: VolumeId,
        path: Result<Option<String>, NodeError>,
    ) -> Reply {
        match self {
            Self::Owner(session) => {
                let body = path.map_or_else(OwnerReply::Closed, |path| {
                    OwnerReply::RetainedWritesSaved { path }
                });
                Reply::Owner { volume, session, body }
            }
            Self::Admin { id } => Reply::Admin {
                id,
                result: path.map(|path| AdminReply::RetainedWritesSaved { path }),
            },
        }
    }
}

/// Totals since the process started, and present values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct NodeStatistics {
    pub write_count: u64,
    pub written_bytes: u64,
    /// The parts of writes whose reservation was refused for lack of space.
    pub refused_write_count: u64,
    pub read_count: u64,
    pub read_bytes: u64,
    pub corrupt_block_count: u64,
    pub resync_copied_bytes: u64,
    pub finished_resync_count: u64,
    pub bitmap_audit_mismatch_count: u64,
    pub active_resync_count: u64,
    pub queued_resync_count: u64,
    pub remaining_resync_bytes: u64,
    pub background_bytes_per_second: u64,
    pub is_resync_throttled: bool,
}
