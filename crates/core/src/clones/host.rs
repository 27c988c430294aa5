//! What the layer needs from the volume's owner and from the reader of its parent.

use std::{ops::Range, time::Duration};

use bytes::Bytes;

use crate::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    coordinator::{IoError, IoReply, IoRequest},
    counter::Sequence,
    id::Name,
};

/// Identifies a request of a client to the layer, or of the layer to the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

/// What the volume's snapshots require of a write that is started now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WritePolicy {
    /// The snapshots are unknown, or are being changed.
    Wait,
    /// No snapshot needs the old content.
    Overwrite,
    /// A snapshot may need the old content.
    Save,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ParentPriority {
    /// A client waits for the result.
    Foreground,
    /// The copy of a clone that an operator waits for.
    UrgentCopy,
    Copy,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ParentQuery {
    /// The extent crosses no multiple of `MAX_MESSAGE_BLOCKS`.
    Read(Extent, ParentPriority),
    /// Finds a superset of the blocks that are not zero.
    FindData(Range<u64>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum ParentReply {
    Data(Bytes),
    Blocks(BlockSet),
}

#[derive(Clone, Debug, PartialEq, Hash, thiserror::Error)]
pub enum ParentError {
    /// Other blocks may be readable.
    #[error("a block of the parent snapshot has no valid copy")]
    Corrupt,
    /// No wait helps.
    #[error("the parent snapshot {0} is missing or damaged")]
    Lost(String),
    #[error("the parent snapshot is unreadable: {0}")]
    Unavailable(String),
}

pub trait CloneHost {
    fn get_time(&self) -> Duration;

    /// Returns whether `deadline` has passed, and otherwise makes a pass run then.
    fn poll_deadline(&mut self, deadline: Duration) -> bool;

    /// Makes another pass follow the present one.
    fn request_pass(&mut self);

    fn get_write_policy(&self) -> WritePolicy;

    fn is_writable(&self) -> bool;

    /// Returns the last write that a read can have seen.
    fn get_issued_sequence(&self) -> Sequence;

    /// Returns the last write that is durable on every assigned replica, or the node of one that is
    /// absent or needs a resync.
    fn find_replicated_sequence(&self) -> Result<Sequence, Name>;

    /// Starts a request like a client's, at any address of the replica. A read sees every write that
    /// is sequenced by now, and returns only acknowledged data, fills and cursors.
    fn start_request(&mut self, request: IoRequest) -> Handle;

    /// Like `start_request`, for a read that fails with `IoError::ReadFailed` after a disk's error.
    fn start_own_read(&mut self, block: u64) -> Handle;

    /// Returns whether a replica that reads do not reach may have a block which they find lost.
    fn has_unread_replica(&self) -> bool;

    /// Queues `writes` in their order, ahead of every later write and snapshot, and saves nothing for
    /// the snapshots. After a failure, only a prefix of them takes effect.
    fn start_direct_writes(&mut self, writes: Vec<IoRequest>) -> Handle;

    /// Makes `block` unreadable until it is overwritten, ahead of every later write.
    fn mark_unreadable(&mut self, block: u64);

    /// After an error, no part of the request is sequenced any more.
    fn poll_request(&mut self, handle: Handle) -> Option<Result<IoReply, IoError>>;

    /// Has the effect of an error, without a result.
    fn cancel_request(&mut self, handle: Handle);

    fn complete_client_request(&mut self, handle: Handle, result: Result<IoReply, IoError>);

    /// Restarts the timeout of a client's request.
    fn note_progress(&mut self, handle: Handle);

    /// Requires one call of `CloneLayer::handle_parent_reply` with `id`.
    fn query_parent(&mut self, id: u64, query: ParentQuery);
}

pub(super) fn build_read(extent: Extent) -> IoRequest {
    let [offset_bytes, length_bytes] =
        [extent.first_block, extent.block_count].map(|count| count * BLOCK_LENGTH);
    IoRequest::Read { offset_bytes, length_bytes }
}

pub(super) fn build_write(first_block: u64, data: Bytes) -> IoRequest {
    IoRequest::Write { offset_bytes: first_block * BLOCK_LENGTH, data }
}

pub(super) fn extract_data(reply: IoReply) -> Bytes {
    match reply {
        IoReply::Data(mut parts) if parts.len() == 1 => parts.remove(0),
        IoReply::Data(parts) => parts.concat().into(),
        reply => unreachable!("a read completed with {reply:?}"),
    }
}
