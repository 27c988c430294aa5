//! Client requests: validation, splitting into parts, timeouts and completion.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;

use super::{Action, Coordinator, IoError, IoReply, IoRequest, RequestId};
use crate::block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS};

pub const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;

/// Numbers requests in the order of their arrival, and so of their deadlines.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Serial(u64);

#[derive(Clone, Hash)]
struct PendingRequest {
    id: RequestId,
    deadline: Duration,
    remaining_part_count: usize,
    reply: IoReply,
}

#[derive(Clone, Default, Hash)]
pub struct Requests {
    next_serial: Serial,
    pending: BTreeMap<Serial, PendingRequest>,
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn contains(&self, serial: Serial) -> bool {
        self.pending.contains_key(&serial)
    }
}

/// Returns the blocks that `bytes` touches.
pub fn cover_bytes(bytes: &Range<u64>) -> Extent {
    Extent::from_range(bytes.start / BLOCK_LENGTH..bytes.end.div_ceil(BLOCK_LENGTH))
}

/// Splits `bytes` at block boundaries into ranges that touch at most `max_block_count` blocks.
pub fn split_bytes(
    bytes: Range<u64>,
    max_block_count: u64,
) -> impl Iterator<Item = Range<u64>> + use<> {
    let step = max_block_count * BLOCK_LENGTH;
    let first =
        if bytes.is_empty() { bytes.end } else { bytes.start / BLOCK_LENGTH * BLOCK_LENGTH };
    (first..bytes.end)
        .step_by(step as usize)
        .map(move |start| start.max(bytes.start)..(start + step).min(bytes.end))
}

impl Coordinator {
    pub fn submit_request(&mut self, id: RequestId, request: IoRequest, now: Duration) {
        self.note_input(now);
        let (offset_bytes, length_bytes) = match request {
            IoRequest::Write { offset_bytes, ref data } => (offset_bytes, data.len() as u64),
            IoRequest::Read { offset_bytes, length_bytes }
            | IoRequest::WriteZeros { offset_bytes, length_bytes, .. }
            | IoRequest::ReadAllocation { offset_bytes, length_bytes } => {
                (offset_bytes, length_bytes)
            }
        };
        let bytes = offset_bytes..offset_bytes.saturating_add(length_bytes);
        if bytes.end > self.stored.record.volume.size_bytes {
            return self.send_result(id, Err(IoError::OutOfRange));
        }
        let serial = self.requests.next_serial;
        self.requests.next_serial.0 += 1;
        let (remaining_part_count, reply) = match request {
            IoRequest::Write { data, .. } => {
                (self.queue_write(serial, offset_bytes, data), IoReply::Written)
            }
            IoRequest::WriteZeros { keep_allocated, .. } => {
                (self.queue_zeros(serial, bytes, keep_allocated), IoReply::Written)
            }
            IoRequest::Read { .. } => {
                let part_count = split_bytes(bytes, MAX_MESSAGE_BLOCKS)
                    .enumerate()
                    .map(|(index, part)| self.reads.queue_client_read(serial, index, part))
                    .count();
                (part_count, IoReply::Data(vec![Bytes::new(); part_count]))
            }
            IoRequest::ReadAllocation { .. } => {
                (self.inspections.queue_allocation(serial, bytes), IoReply::Allocation(Vec::new()))
            }
        };
        if remaining_part_count == 0 {
            return self.send_result(id, Ok(reply));
        }
        let deadline = self.now + self.config.io_timeout;
        let request = PendingRequest { id, deadline, remaining_part_count, reply };
        self.requests.pending.insert(serial, request);
    }

    /// Forgets the requests of a closed connection. Its sequenced writes still take effect.
    pub fn cancel_client(&mut self, client: u64) {
        self.requests.pending.retain(|_, request| request.id.client != client);
        (self.outbox.actions)
            .retain(|action| !matches!(action, Action::Complete { id, .. } if id.client == client));
        self.discard_orphaned_parts();
        self.note_input(self.now);
    }

    pub(super) fn expire_requests(&mut self) {
        let count_before = self.requests.pending.len();
        while let Some(entry) = self.requests.pending.first_entry()
            && entry.get().deadline <= self.now
        {
            let id = entry.remove().id;
            self.send_result(id, Err(IoError::Timeout));
        }
        if self.requests.pending.len() < count_before {
            self.discard_orphaned_parts();
        }
    }

    /// Completes one part of a request, after `update_reply` has added its result.
    pub(super) fn complete_part(
        &mut self,
        serial: Serial,
        update_reply: impl FnOnce(&mut IoReply),
    ) {
        let Some(request) = self.requests.pending.get_mut(&serial) else { return };
        update_reply(&mut request.reply);
        request.remaining_part_count -= 1;
        if request.remaining_part_count == 0 {
            let request = self.requests.pending.remove(&serial).expect("the request is pending");
            self.send_result(request.id, Ok(request.reply));
        }
    }

    pub(super) fn fail_request(&mut self, serial: Serial, error: IoError) {
        if let Some(request) = self.requests.pending.remove(&serial) {
            self.send_result(request.id, Err(error));
            self.discard_orphaned_parts();
        }
    }

    /// An unsequenced write must not take effect after its client has been told of a failure.
    fn discard_orphaned_parts(&mut self) {
        self.writes.discard_orphans(&self.requests, &mut self.reads);
        self.reads.discard_orphans(&self.requests);
        self.inspections.discard_orphans(&self.requests);
    }

    fn send_result(&mut self, id: RequestId, result: Result<IoReply, IoError>) {
        self.outbox.actions.push_back(Action::Complete { id, result });
    }
}
