//! The outstanding requests of a connection, and the encoding of their replies.
//!
//! A reply is queued only once its result is complete, so an error follows a successful header only
//! in a streamed reply. Memory stays charged to the connection's window until the reply is written.
//!
//! The segments of a command are answered in order. So its unanswered part is a shorter command, which
//! a suspension can put back into the input.

use std::{collections::VecDeque, sync::Arc};

use bytes::{Bytes, BytesMut};
use mirrorvol_core::{
    block::BLOCK_BYTES,
    coordinator::{AllocationRun, IoError, IoReply},
};
use mirrorvol_session::{REQUEST_OVERHEAD_BYTES, ReplySink};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;
use zerocopy::IntoBytes;

use crate::{ConnectionError, context::get_context_id, protocol::*, state::CommandError};

const BUFFER_BYTES: usize = 64 << 10;
/// The most descriptors in one block status reply.
pub const MAX_EXTENT_COUNT: usize = 4096;

/// How a command's reply is encoded.
#[derive(Clone, Copy)]
pub enum ReplyFormat {
    Simple,
    Structured,
    BlockStatus { max_extent_count: usize },
}

/// The part of its command that a request is.
pub enum RequestPart {
    Whole,
    Segment(Arc<Mutex<SegmentGroup>>),
    /// The block status in one context: that dirty bitmap or, without an index, the allocation.
    Context(Arc<Mutex<SegmentGroup>>, Option<usize>),
    /// The first segment of a contiguous reply of `total_bytes`, whose segments complete in order.
    StreamStart {
        total_bytes: usize,
    },
    StreamContinuation,
}

impl RequestPart {
    fn get_group(&self) -> Option<&Arc<Mutex<SegmentGroup>>> {
        if let Self::Segment(group) | Self::Context(group, _) = self { Some(group) } else { None }
    }

    pub fn get_bitmap_index(&self) -> Option<usize> {
        if let Self::Context(_, index) = self { *index } else { None }
    }
}

/// The progress of a command that consists of several requests.
pub struct SegmentGroup {
    remaining_count: usize,
    /// Of the submitted requests that are not answered, in order.
    tags: VecDeque<usize>,
    error: Option<CommandError>,
    /// Its contexts do not fit in the window together, so each is sent as soon as it can be.
    is_released: bool,
}

impl SegmentGroup {
    pub fn new(request_count: usize) -> Arc<Mutex<Self>> {
        let (remaining_count, tags) = (request_count, VecDeque::new());
        Arc::new(Mutex::new(Self { remaining_count, tags, error: None, is_released: false }))
    }

    pub fn has_unanswered_requests(&self) -> bool {
        !self.tags.is_empty()
    }

    pub fn take_error(&mut self) -> Option<CommandError> {
        self.error.take()
    }
}

pub struct PendingRequest {
    pub header: RequestHeader,
    pub format: ReplyFormat,
    pub offset_bytes: u64,
    /// Empty unless it is a write.
    pub payload: Bytes,
    pub charged_bytes: usize,
    pub part: RequestPart,
}

struct Entry {
    /// Numbers the requests in the order of their submission.
    serial: u64,
    request: PendingRequest,
    /// It waits for the earlier requests of its command.
    result: Option<Result<IoReply, IoError>>,
}

/// The unanswered parts of commands, in the encoding of a client.
#[derive(Default)]
pub struct WithdrawnCommands {
    pub input: Vec<u8>,
    pub command_count: usize,
    pub charged_bytes: usize,
}

/// Encoded replies, and the memory to release once they are written.
#[derive(Default)]
pub struct ReplyBatch {
    pub buffers: Vec<Bytes>,
    pub charged_bytes: usize,
}

/// Receives the results of one connection's requests, from any thread.
#[derive(Default)]
pub struct ReplyQueue {
    state: Mutex<QueueState>,
    changed: Notify,
    /// Notified when the last outstanding request of a withdrawal has returned.
    returned: Notify,
}

#[derive(Default)]
struct QueueState {
    requests: Slab<Entry>,
    next_serial: u64,
    /// The requests that the export has not completed.
    outstanding_count: usize,
    /// A request that times out stays unanswered.
    is_withdrawing: bool,
    batch: ReplyBatch,
    /// The bytes that follow `batch.buffers`.
    tail: BytesMut,
    close_reason: Option<String>,
    is_stream_started: bool,
}

impl ReplySink for ReplyQueue {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.update_state(|state| {
            state.outstanding_count -= 1;
            if !state.is_withdrawing || !matches!(result, Err(IoError::Timeout)) {
                state.store_result(tag as usize, result);
            }
            if state.is_withdrawing && state.outstanding_count == 0 {
                self.returned.notify_one();
            }
        });
    }

    fn close_session(&self, reason: String) {
        self.state.lock().close_reason.get_or_insert(reason);
        self.changed.notify_one();
    }
}

impl ReplyQueue {
    /// Returns the request's tag.
    pub(crate) fn register_request(&self, request: PendingRequest) -> u64 {
        let (mut state, group) = (self.state.lock(), request.part.get_group().cloned());
        let entry = Entry { serial: state.next_serial, request, result: None };
        let tag = state.requests.insert(entry);
        state.next_serial += 1;
        state.outstanding_count += 1;
        group.inspect(|group| group.lock().tags.push_back(tag));
        tag as u64
    }

    pub(crate) fn release_contexts(&self, group: &Mutex<SegmentGroup>) {
        self.update_state(|state| {
            group.lock().is_released = true;
            state.push_group_results(group);
        });
    }

    /// Precedes `Export::withdraw_requests`.
    pub(crate) fn start_withdrawal(&self) {
        self.state.lock().is_withdrawing = true;
    }

    /// Returns once the export has completed every request. It fails those commands that cannot start
    /// again: one whose earlier segment has failed, and a block status whose reply has begun.
    pub(crate) async fn finish_withdrawal(&self) {
        while self.state.lock().outstanding_count > 0 {
            self.returned.notified().await;
        }
        self.update_state(|state| {
            state.is_withdrawing = false;
            let must_fail = |entry: &Entry| match &entry.request.part {
                RequestPart::Segment(group) => group.lock().error.is_some(),
                RequestPart::Context(group, _) => group.lock().is_released,
                _ => false,
            };
            let failed =
                state.requests.iter().filter(|(_, it)| it.result.is_none() && must_fail(it));
            for tag in Vec::from_iter(failed.map(|(tag, _)| tag)) {
                state.store_result(tag, Err(IoError::Timeout));
            }
        });
    }

    /// Follows `finish_withdrawal`. A command whose last segments were not submitted lacks their payload.
    pub(crate) fn take_withdrawn_commands(&self) -> WithdrawnCommands {
        let mut entries = Vec::from_iter(self.state.lock().requests.drain());
        entries.sort_by_key(|entry| entry.serial);
        let is_same_command = |a: &Entry, b: &Entry| {
            let groups = a.request.part.get_group().zip(b.request.part.get_group());
            groups.is_some_and(|(a, b)| Arc::ptr_eq(a, b))
        };
        let mut commands = WithdrawnCommands::default();
        for parts in entries.chunk_by(is_same_command) {
            let PendingRequest { header, offset_bytes, .. } = &parts[0].request;
            commands.input.extend(header.skip_bytes(offset_bytes - header.offset.get()).as_bytes());
            commands.command_count += 1;
            for Entry { request, .. } in parts {
                commands.input.extend_from_slice(&request.payload);
                commands.charged_bytes += request.charged_bytes;
            }
        }
        commands
    }

    /// Like `take_withdrawn_commands`, during a streamed read. Returns the memory to release.
    pub(crate) fn discard_withdrawn_segment(&self) -> usize {
        self.state.lock().requests.drain().map(|entry| entry.request.charged_bytes).sum()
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

    /// Returns an error after `close_session`.
    pub(crate) fn check_open(&self) -> Result<(), ConnectionError> {
        let reason = self.state.lock().close_reason.clone();
        reason.map_or(Ok(()), |reason| Err(ConnectionError::ExportClosed(reason)))
    }

    /// Returns whether the last `RequestPart::StreamStart` succeeded, so that its reply needs the
    /// remaining segments.
    pub(crate) fn is_stream_started(&self) -> bool {
        self.state.lock().is_stream_started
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
    fn store_result(&mut self, tag: usize, result: Result<IoReply, IoError>) {
        let Some(group) = self.requests[tag].request.part.get_group().cloned() else {
            let request = self.requests.remove(tag).request;
            return self.push_result(request, result);
        };
        self.requests[tag].result = Some(result);
        // No shorter command has only the remaining contexts, so a withdrawal needs all of them.
        if let RequestPart::Context(..) = self.requests[tag].request.part {
            let group = group.lock();
            let results = group.tags.iter().filter(|&&tag| self.requests[tag].result.is_some());
            if !group.is_released && results.count() < group.remaining_count {
                return;
            }
        }
        self.push_group_results(&group);
    }

    fn push_group_results(&mut self, group: &Mutex<SegmentGroup>) {
        loop {
            let next_tag =
                group.lock().tags.pop_front_if(|tag| self.requests[*tag].result.is_some());
            let Some(Entry { request, result, .. }) = next_tag.map(|it| self.requests.remove(it))
            else {
                return;
            };
            self.push_result(request, result.expect("it has a result"));
        }
    }

    fn push_result(&mut self, request: PendingRequest, result: Result<IoReply, IoError>) {
        let PendingRequest { header, format, offset_bytes, charged_bytes, part, .. } = request;
        let cookie = header.cookie.get();
        self.batch.charged_bytes += charged_bytes;
        let mut error = result.as_ref().err().map(|error| CommandError {
            code: match error {
                IoError::OutOfRange => EINVAL,
                IoError::NoSpace => ENOSPC,
                _ => EIO,
            },
            message: error.to_string(),
        });
        let (mut is_last, mut data_bytes) = (true, None);
        let bitmap_index = part.get_bitmap_index();
        match part {
            RequestPart::Whole => {}
            RequestPart::Segment(group) | RequestPart::Context(group, _) => {
                let mut group = group.lock();
                group.remaining_count -= 1;
                is_last = group.remaining_count == 0;
                error = group.error.take().or(error);
                group.error.clone_from(&error);
            }
            RequestPart::StreamStart { total_bytes } => {
                (self.is_stream_started, data_bytes) = (error.is_none(), Some(total_bytes));
            }
            RequestPart::StreamContinuation => return self.continue_stream(offset_bytes, result),
        }
        match (result, format) {
            (Ok(IoReply::Data(parts)), _) if error.is_none() => {
                if let ReplyFormat::Simple = format {
                    self.push_simple_header(cookie, 0);
                } else {
                    let data_bytes =
                        data_bytes.unwrap_or_else(|| parts.iter().map(Bytes::len).sum());
                    let length = size_of::<u64>() + data_bytes;
                    self.push_chunk_header(cookie, REPLY_TYPE_OFFSET_DATA, length, is_last);
                    self.push_bytes(&offset_bytes.to_be_bytes());
                }
                self.push_data(parts);
            }
            (Ok(IoReply::Allocation(runs)), ReplyFormat::BlockStatus { max_extent_count })
                if error.is_none() =>
            {
                let runs = &runs[..runs.len().min(max_extent_count)];
                self.push_extents(cookie, bitmap_index, runs, is_last);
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

    /// The header has promised the data, so the protocol requires a disconnect after an error.
    fn continue_stream(&mut self, offset_bytes: u64, result: Result<IoReply, IoError>) {
        match result {
            Ok(IoReply::Data(parts)) => self.push_data(parts),
            Ok(_) => unreachable!("a read returns data"),
            Err(error) => {
                let reason = format!("a streamed read failed at offset {offset_bytes}: {error}");
                self.close_reason = Some(reason);
            }
        }
    }

    fn push_data(&mut self, parts: Vec<Bytes>) {
        for part in parts {
            // A part of a block would keep more memory allocated than its request is charged.
            if !part.len().is_multiple_of(BLOCK_BYTES) && part.len() < BUFFER_BYTES {
                self.push_bytes(&part);
            } else {
                self.freeze_tail();
                self.batch.buffers.push(part);
            }
        }
    }

    fn push_extents(
        &mut self,
        cookie: u64,
        bitmap_index: Option<usize>,
        runs: &[AllocationRun],
        is_last: bool,
    ) {
        let (zero_flags, other_flags) =
            bitmap_index.map_or((STATE_HOLE | STATE_ZERO, 0), |_| (0, STATE_DIRTY));
        let descriptors = runs.iter().flat_map(|run| {
            [run.length_bytes as u32, if run.is_zero { zero_flags } else { other_flags }]
        });
        let fields = std::iter::once(get_context_id(bitmap_index)).chain(descriptors);
        let data: Vec<u8> = fields.flat_map(u32::to_be_bytes).collect();
        self.push_chunk_header(cookie, REPLY_TYPE_BLOCK_STATUS, data.len(), is_last);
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
