//! The outstanding requests of a connection, and the encoding of their replies.
//!
//! A reply is queued only once its result is complete, so an error never follows a successful
//! header. Memory stays charged to the connection's window until the reply is written.

use std::{sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use mirrorvol_core::coordinator::{AllocationRun, IoError, IoReply};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;
use zerocopy::IntoBytes;

use crate::{
    ConnectionError,
    command::CommandError,
    memory::{ContiguousPermit, REQUEST_OVERHEAD_BYTES},
    protocol::*,
};

/// Shorter data is copied. It is a slice of a larger receive buffer, which a client that does not
/// read its replies would otherwise keep allocated.
const BUFFER_BYTES: usize = 64 << 10;
/// The most descriptors in one block status reply.
pub const MAX_EXTENT_COUNT: usize = 4096;
const CONTIGUOUS_REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// How a command's reply is encoded.
#[derive(Clone, Copy)]
pub enum ReplyFormat {
    Simple,
    Structured,
    BlockStatus { max_extent_count: usize },
}

/// The progress of a command that consists of several requests.
pub struct SegmentGroup {
    pub remaining_count: usize,
    pub error: Option<CommandError>,
}

pub struct PendingRequest {
    pub cookie: u64,
    pub format: ReplyFormat,
    pub offset_bytes: u64,
    pub charged_bytes: usize,
    pub group: Option<Arc<Mutex<SegmentGroup>>>,
    pub permit: Option<ContiguousPermit>,
}

/// Encoded replies, and the memory to release once they are written.
#[derive(Default)]
pub struct ReplyBatch {
    pub buffers: Vec<Bytes>,
    pub charged_bytes: usize,
    pub permits: Vec<ContiguousPermit>,
}

/// Receives the results of one connection's requests, from any thread.
#[derive(Default)]
pub struct ReplyQueue {
    state: Mutex<QueueState>,
    changed: Notify,
}

#[derive(Default)]
struct QueueState {
    requests: Slab<PendingRequest>,
    batch: ReplyBatch,
    /// The bytes that follow `batch.buffers`.
    tail: BytesMut,
    close_reason: Option<String>,
}

impl ReplyQueue {
    /// Takes exactly one result for each `Submission`.
    pub fn complete(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.update_state(|state| {
            let request = state.requests.remove(tag as usize);
            state.push_result(request, result);
        });
    }

    /// Ends the connection without replies to its outstanding requests.
    pub fn close(&self, reason: String) {
        self.state.lock().close_reason.get_or_insert(reason);
        self.changed.notify_one();
    }

    /// Returns the request's tag.
    pub(crate) fn register_request(&self, request: PendingRequest) -> u64 {
        self.state.lock().requests.insert(request) as u64
    }

    /// Answers a command that needs no request. It is charged `REQUEST_OVERHEAD_BYTES`.
    pub(crate) fn push_status(
        &self,
        cookie: u64,
        format: ReplyFormat,
        error: Option<CommandError>,
    ) {
        self.update_state(|state| {
            state.batch.charged_bytes += REQUEST_OVERHEAD_BYTES;
            state.push_status(cookie, format, error);
        });
    }

    /// Waits for replies, and exchanges them with the empty `batch`.
    pub(crate) async fn take_batch(&self, batch: &mut ReplyBatch) -> Result<(), ConnectionError> {
        loop {
            {
                let mut state = self.state.lock();
                if state.batch.charged_bytes > 0 {
                    state.freeze_tail();
                    std::mem::swap(&mut state.batch, batch);
                    return Ok(());
                }
                if let Some(reason) = &state.close_reason {
                    return Err(ConnectionError::ExportClosed(reason.clone()));
                }
            }
            self.changed.notified().await;
        }
    }

    /// Returns an error if a connection whose client does not read its replies must end. A paused
    /// client stays connected, unless it holds memory for which others may wait.
    pub(crate) fn check_blocked_writer(
        &self,
        batch: &ReplyBatch,
        blocked_duration: Duration,
    ) -> Result<(), ConnectionError> {
        let state = self.state.lock();
        if let Some(reason) = &state.close_reason {
            return Err(ConnectionError::ExportClosed(reason.clone()));
        }
        let holds_permits = !(batch.permits.is_empty() && state.batch.permits.is_empty());
        if holds_permits && blocked_duration >= CONTIGUOUS_REPLY_TIMEOUT {
            return Err(ConnectionError::ReplyTimeout(CONTIGUOUS_REPLY_TIMEOUT));
        }
        Ok(())
    }

    fn update_state(&self, update: impl FnOnce(&mut QueueState)) {
        let mut state = self.state.lock();
        if state.close_reason.is_some() {
            return;
        }
        let was_empty = state.batch.charged_bytes == 0;
        update(&mut state);
        drop(state);
        if was_empty {
            self.changed.notify_one();
        }
    }
}

impl QueueState {
    fn push_result(&mut self, request: PendingRequest, result: Result<IoReply, IoError>) {
        let PendingRequest { cookie, format, offset_bytes, charged_bytes, group, permit } = request;
        self.batch.charged_bytes += charged_bytes;
        self.batch.permits.extend(permit);
        let mut error = result.as_ref().err().map(|error| CommandError {
            code: if *error == IoError::OutOfRange { EINVAL } else { EIO },
            message: error.to_string(),
        });
        let mut is_last = true;
        if let Some(group) = group {
            let mut group = group.lock();
            group.remaining_count -= 1;
            is_last = group.remaining_count == 0;
            error = group.error.take().or(error);
            group.error.clone_from(&error);
        }
        match (result, format) {
            (Ok(IoReply::Data(parts)), _) if error.is_none() => {
                self.push_data(cookie, format, offset_bytes, parts, is_last);
            }
            (Ok(IoReply::Allocation(runs)), ReplyFormat::BlockStatus { max_extent_count }) => {
                self.push_extents(cookie, &runs[..runs.len().min(max_extent_count)]);
            }
            _ if is_last => self.push_status(cookie, format, error),
            _ => {}
        }
    }

    fn push_status(&mut self, cookie: u64, format: ReplyFormat, error: Option<CommandError>) {
        match (format, error) {
            (ReplyFormat::Simple, error) => {
                self.push_simple_header(cookie, error.map_or(0, |error| error.code));
            }
            (_, None) => self.push_chunk_header(cookie, REPLY_TYPE_NONE, 0, true),
            (_, Some(CommandError { code, message })) => {
                let message_length = (message.len() as u16).to_be_bytes();
                let data = [&code.to_be_bytes()[..], &message_length, message.as_bytes()].concat();
                self.push_chunk_header(cookie, REPLY_TYPE_ERROR, data.len(), true);
                self.push_bytes(&data);
            }
        }
    }

    fn push_data(
        &mut self,
        cookie: u64,
        format: ReplyFormat,
        offset_bytes: u64,
        parts: Vec<Bytes>,
        is_last: bool,
    ) {
        if let ReplyFormat::Simple = format {
            self.push_simple_header(cookie, 0);
        } else {
            let length = size_of::<u64>() + parts.iter().map(Bytes::len).sum::<usize>();
            self.push_chunk_header(cookie, REPLY_TYPE_OFFSET_DATA, length, is_last);
            self.push_bytes(&offset_bytes.to_be_bytes());
        }
        for part in parts {
            if part.len() < BUFFER_BYTES {
                self.push_bytes(&part);
            } else {
                self.freeze_tail();
                self.batch.buffers.push(part);
            }
        }
    }

    fn push_extents(&mut self, cookie: u64, runs: &[AllocationRun]) {
        let descriptors = runs.iter().flat_map(|run| {
            [run.length_bytes as u32, if run.is_zero { STATE_HOLE | STATE_ZERO } else { 0 }]
        });
        let fields = std::iter::once(BASE_ALLOCATION_ID).chain(descriptors);
        let data: Vec<u8> = fields.flat_map(u32::to_be_bytes).collect();
        self.push_chunk_header(cookie, REPLY_TYPE_BLOCK_STATUS, data.len(), true);
        self.push_bytes(&data);
    }

    fn push_simple_header(&mut self, cookie: u64, error: u32) {
        let header = SimpleReplyHeader {
            magic: SIMPLE_REPLY_MAGIC.into(),
            error: error.into(),
            cookie: cookie.into(),
        };
        self.push_bytes(header.as_bytes());
    }

    fn push_chunk_header(&mut self, cookie: u64, chunk_type: u16, length: usize, is_last: bool) {
        let header = ChunkHeader {
            magic: STRUCTURED_REPLY_MAGIC.into(),
            flags: if is_last { REPLY_FLAG_DONE } else { 0 }.into(),
            chunk_type: chunk_type.into(),
            cookie: cookie.into(),
            length: (length as u32).into(),
        };
        self.push_bytes(header.as_bytes());
    }

    /// Starts a new buffer instead of growing the tail, so a burst leaves no large allocation.
    fn push_bytes(&mut self, bytes: &[u8]) {
        if self.tail.capacity() - self.tail.len() < bytes.len() {
            self.freeze_tail();
            self.tail.reserve(BUFFER_BYTES);
        }
        self.tail.extend_from_slice(bytes);
    }

    fn freeze_tail(&mut self) {
        if !self.tail.is_empty() {
            self.batch.buffers.push(self.tail.split().freeze());
        }
    }
}
