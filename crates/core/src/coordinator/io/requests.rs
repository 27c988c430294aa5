//! Client requests: splitting into parts, timeouts and completion.
//!
//! Overload must not fail a request, so its timeout restarts whenever a part of it or of an earlier
//! request succeeds, or a node that the volume waits for reports progress on other volumes. Later
//! requests do not count, or they could keep a blocked one waiting for ever.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use crate::block::Extent;
pub use crate::block::{BLOCK_LENGTH, cover_bytes, split_bytes};
use crate::coordinator::{
    context::Context,
    interface::{Action, IoError, IoReply, RequestId},
    window::Serial,
};

/// The client of the requests of a clone's layer. They are served like a guest's, and their results
/// are taken like those of the owner's own.
pub const LAYER_CLIENT: u64 = u64::MAX;

#[derive(Clone, Hash)]
struct PendingRequest {
    /// `None` for a request of the owner itself.
    id: Option<RequestId>,
    start_time: Duration,
    /// The start of its timeout.
    progress_time: Duration,
    issue_time: Option<Duration>,
    /// When a part of it, or of an earlier request that has ended, last succeeded.
    success_time: Duration,
    remaining_part_count: usize,
    reply: IoReply,
}

#[derive(Clone, Default, Hash)]
pub struct Requests {
    next_serial: Serial,
    pending: BTreeMap<Serial, PendingRequest>,
    /// The client and the bytes of each pending write of a guest.
    client_writes: BTreeMap<Serial, (u64, Range<u64>)>,
    own_results: BTreeMap<Serial, Result<IoReply, IoError>>,
    /// No timeout started before this time.
    restart_time: Duration,
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the earliest start of a request's timeout.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        let mut oldest_time = self.pending.first_key_value()?.1.progress_time;
        for request in self.pending.values() {
            if request.start_time >= oldest_time {
                break;
            }
            oldest_time = oldest_time.min(request.progress_time);
        }
        Some(oldest_time)
    }

    pub fn note_progress(&mut self, serial: Serial, now: Duration) {
        self.pending.entry(serial).and_modify(|request| request.progress_time = now);
    }

    pub fn restart_timeouts(&mut self, now: Duration) {
        self.restart_time = now;
    }

    pub fn note_issue(&mut self, serial: Serial, now: Duration) {
        self.pending.entry(serial).and_modify(|request| request.issue_time = Some(now));
    }

    pub fn contains(&self, serial: Serial) -> bool {
        self.pending.contains_key(&serial)
    }

    /// Returns whether the request is the owner's own, and not a client's.
    pub fn is_own(&self, serial: Serial) -> bool {
        self.pending.get(&serial).is_some_and(|request| request.id.is_none())
    }

    pub fn is_of_client(&self, serial: Serial) -> bool {
        self.pending.get(&serial).is_some_and(|request| request.id.is_some())
    }

    pub fn list_writes(&self) -> Vec<Serial> {
        let writes = self.pending.iter().filter(|(_, request)| request.reply == IoReply::Written);
        writes.map(|(&serial, _)| serial).collect()
    }

    /// Requires that the request `serial` is pending.
    pub fn record_client_write(&mut self, serial: Serial, client: u64, bytes: Range<u64>) {
        self.client_writes.insert(serial, (client, bytes));
    }

    /// Returns the pending writes to `bytes` of other clients than `client`.
    pub fn list_foreign_writes(&self, client: u64, bytes: Range<u64>) -> Vec<Serial> {
        let writes = self.client_writes.iter().filter(|(_, (writer, written))| {
            *writer != client && written.start.max(bytes.start) < written.end.min(bytes.end)
        });
        writes.map(|(&serial, _)| serial).collect()
    }

    pub fn iterate_written_extents(&self) -> impl Iterator<Item = Extent> {
        self.client_writes.values().map(|(_, bytes)| cover_bytes(bytes))
    }

    pub fn get_next_serial(&self) -> Serial {
        self.next_serial
    }

    pub fn allocate_serial(&mut self) -> Serial {
        let serial = self.next_serial;
        self.next_serial.0 += 1;
        serial
    }

    /// Adds a request that is answered with `reply` once its `part_count` parts are complete.
    pub fn insert_request(
        &mut self,
        serial: Serial,
        id: Option<RequestId>,
        part_count: usize,
        reply: IoReply,
        context: &mut Context,
    ) {
        if part_count == 0 {
            return self.deliver_result(serial, id, Ok(reply), None, context);
        }
        let start_time = context.get_time();
        let request = PendingRequest {
            id,
            start_time,
            progress_time: start_time,
            issue_time: None,
            success_time: Duration::ZERO,
            remaining_part_count: part_count,
            reply,
        };
        self.pending.insert(serial, request);
    }

    /// Sets the number of parts of a write that was held.
    pub fn set_part_count(&mut self, serial: Serial, part_count: usize) {
        assert!(part_count > 0, "an empty write is never held");
        self.pending.get_mut(&serial).expect("a held write is pending").remaining_part_count =
            part_count;
    }

    /// Like `set_part_count`, for a deferred request of any kind.
    pub fn set_parts(&mut self, serial: Serial, part_count: usize, reply: IoReply) {
        self.set_part_count(serial, part_count);
        self.pending.entry(serial).and_modify(|request| request.reply = reply);
    }

    fn deliver_result(
        &mut self,
        serial: Serial,
        id: Option<RequestId>,
        result: Result<IoReply, IoError>,
        issue_time: Option<Duration>,
        context: &mut Context,
    ) {
        if let Some(id) = id.filter(|id| id.client != LAYER_CLIENT) {
            context.push_action(Action::Complete { id, result, issue_time });
        } else {
            self.own_results.insert(serial, result);
            context.request_io();
        }
    }

    pub fn take_own_result(&mut self, serial: Serial) -> Option<Result<IoReply, IoError>> {
        self.own_results.remove(&serial)
    }

    pub fn cancel_client(&mut self, client: u64) {
        self.pending.retain(|_, request| request.id.is_none_or(|id| id.client != client));
        self.client_writes.retain(|_, write| write.0 != client);
    }

    /// Fails the requests whose deadline has passed, and returns whether there were any.
    pub fn expire_requests(&mut self, context: &mut Context) -> bool {
        let (now, timeout) = (context.get_time(), context.config.io_timeout);
        let started = self.pending.iter().take_while(|(_, it)| it.start_time + timeout <= now);
        let (mut serials, mut success_time) = (Vec::new(), self.restart_time);
        for (&serial, request) in started {
            success_time = success_time.max(request.success_time);
            if request.progress_time.max(success_time) + timeout <= now {
                serials.push(serial);
            }
        }
        for &serial in &serials {
            self.fail_request(serial, IoError::Timeout, context);
        }
        !serials.is_empty()
    }

    /// Completes one part of a request, after `update_reply` has added its result.
    pub fn complete_part(
        &mut self,
        serial: Serial,
        context: &mut Context,
        update_reply: impl FnOnce(&mut IoReply),
    ) {
        let Some(request) = self.pending.get_mut(&serial) else { return };
        update_reply(&mut request.reply);
        request.remaining_part_count -= 1;
        request.success_time = context.get_time();
        if request.remaining_part_count == 0 {
            let request = self.remove_request(serial).expect("the request is pending");
            self.deliver_result(serial, request.id, Ok(request.reply), request.issue_time, context);
        }
    }

    fn remove_request(&mut self, serial: Serial) -> Option<PendingRequest> {
        let request = self.pending.remove(&serial)?;
        self.client_writes.remove(&serial);
        if let Some((_, next)) = self.pending.range_mut(serial..).next() {
            next.success_time = next.success_time.max(request.success_time);
        }
        Some(request)
    }

    /// Returns whether the request was pending. The caller must then discard its other parts.
    pub fn fail_request(&mut self, serial: Serial, error: IoError, context: &mut Context) -> bool {
        let Some(request) = self.remove_request(serial) else { return false };
        self.deliver_result(serial, request.id, Err(error), None, context);
        true
    }
}
