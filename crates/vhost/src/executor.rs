//! The requests of a device, from their heads in its rings until their answers.
//!
//! A request that is interrupted, or fails for a reason that can end, starts again once all its
//! segments have returned. It continues at the first segment that has not succeeded.

use std::{collections::VecDeque, ops::Range, time::Duration};

use mirrorvol_core::coordinator::{IoError, IoReply, IoRequest};
use mirrorvol_session::{
    FirstAttempt, MAX_BATCH_BYTES, Submission, Window, compute_segment_charge, split_range,
};
use slab::Slab;
use tokio::time::Instant;

use crate::{
    device::Device,
    error::GuestError,
    protocol::{VIRTIO_BLK_S_IOERR, VIRTIO_BLK_S_OK, VIRTIO_BLK_S_UNSUPP},
    repetition::RepeatedWrites,
    replies::TaggedResult,
    request::{Command, DescriptorChain, DiskProperties, Operation},
    ring::SplitRing,
};

/// A full node refuses a write at once.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Small batches let the nodes work while the next is prepared. See `journal/vhost-user-blk.md`.
const MAX_BATCH_STEPS: usize = 32;

#[derive(Clone, Copy)]
struct RequestKey {
    queue_index: usize,
    head: u16,
    /// Numbers the requests of all queues in the order of their arrival.
    serial: u64,
    /// The length of the prefix that earlier attempts have finished.
    finished_bytes: u64,
    /// `None` until the export may have had it.
    first_attempt: Option<FirstAttempt>,
}

/// A request has the highest outcome of its segments.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Succeeded,
    Interrupted,
    Delayed,
    Failed,
}

struct ActiveRequest {
    key: RequestKey,
    chain: DescriptorChain,
    operation: Operation,
    range: Range<u64>,
    start_time: Instant,
    /// Where the next segment starts.
    next_offset: u64,
    /// Where the next attempt starts, if there is one.
    retry_offset: u64,
    /// Its outstanding segments, and one more until it has no further ones.
    reference_count: usize,
    outcome: Outcome,
}

struct Segment {
    request_index: usize,
    /// Within the request's data.
    data_offset: u64,
    charged_bytes: usize,
}

pub struct Executor<'a> {
    pub disk: DiskProperties,
    window: &'a Window<'a>,
    waiting: VecDeque<RequestKey>,
    /// These join `waiting` at `retry_time`.
    delayed: Vec<RequestKey>,
    pub retry_time: Option<Instant>,
    repeated_writes: RepeatedWrites,
    next_serial: u64,
    requests: Slab<ActiveRequest>,
    /// By tag.
    segments: Slab<Segment>,
    /// The request that has further segments.
    divided_request: Option<usize>,
    /// The window has no room for the next segment.
    is_window_full: bool,
}

impl<'a> Executor<'a> {
    pub fn new(disk: DiskProperties, window: &'a Window<'a>) -> Self {
        Self {
            disk,
            window,
            waiting: VecDeque::new(),
            delayed: Vec::new(),
            retry_time: None,
            repeated_writes: RepeatedWrites::default(),
            next_serial: 0,
            requests: Slab::new(),
            segments: Slab::new(),
            divided_request: None,
            is_window_full: false,
        }
    }

    pub fn has_outstanding_segments(&self) -> bool {
        !self.segments.is_empty()
    }

    pub fn can_fill_batch(&self, device: &Device) -> bool {
        !self.is_window_full
            && !device.may_have_migrated
            && (self.divided_request.is_some() || !self.waiting.is_empty())
    }

    /// Starts the rings that the front end has started, and takes the new heads of kicked rings.
    pub fn take_heads(&mut self, device: &mut Device) -> Result<(), GuestError> {
        let Device { queues, memory, has_event_index, may_have_migrated, .. } = device;
        for (queue_index, queue) in queues.iter_mut().enumerate() {
            let was_running = queue.ring.is_some();
            // A migration's destination makes the first attempt of its own attachment.
            let first_attempt = (!was_running && !queue.is_new).then_some(FirstAttempt::Unknown);
            let mut add_request = |head| {
                *may_have_migrated &= !was_running;
                let serial = self.next_serial;
                self.next_serial += 1;
                self.waiting.push_back(RequestKey {
                    queue_index,
                    head,
                    serial,
                    finished_bytes: 0,
                    first_attempt,
                });
            };
            if queue.ring.is_none()
                && !queue.is_broken
                && let Some(layout) = queue.get_active_layout().filter(|_| memory.is_writable())
            {
                match SplitRing::recover_ring(memory, layout, *has_event_index, &mut add_request) {
                    Ok(ring) => (queue.ring, queue.is_kicked) = (Some(ring), true),
                    Err(error) => queue.break_queue(error)?,
                }
                queue.is_new = false;
                // The last process may have ended between an answer and its interrupt.
                queue.interrupt_driver();
            }
            if std::mem::take(&mut queue.is_kicked) {
                queue.access_ring(|ring| ring.take_heads(memory, add_request))?;
            }
        }
        if self.retry_time.take_if(|time| *time <= Instant::now()).is_some() {
            self.delayed.sort_by_key(|key| key.serial);
            self.waiting.extend(self.delayed.drain(..));
        }
        Ok(())
    }

    /// Adds segments to the empty `batch`, while the window has room for them.
    pub fn fill_batch(
        &mut self,
        device: &mut Device,
        batch: &mut Vec<Submission>,
    ) -> Result<(), GuestError> {
        let mut batch_bytes = 0;
        for _ in 0..MAX_BATCH_STEPS {
            if !self.can_fill_batch(device) || batch_bytes >= MAX_BATCH_BYTES {
                break;
            }
            if self.divided_request.is_none() {
                let key = self.waiting.pop_front().expect("the batch can be filled");
                self.start_request(device, key)?;
            }
            if let Some(index) = self.divided_request {
                batch_bytes += self.add_segment(device, index, batch)?;
            }
        }
        Ok(())
    }

    fn start_request(&mut self, device: &mut Device, key: RequestKey) -> Result<(), GuestError> {
        let chain = device.queues[key.queue_index].access_ring(|ring| {
            DescriptorChain::read_chain(&device.memory, &ring.layout, key.head)
        });
        let Some(chain) = chain? else {
            self.repeated_writes.remove_write(key.serial);
            return Ok(());
        };
        let (status, data_bytes) = match chain.decode_command(&device.memory, &self.disk) {
            Ok(Command::Transfer(operation, range)) => {
                // The guest may have changed the request since the last attempt.
                let next_offset =
                    Some(range.start + key.finished_bytes).filter(|it| range.contains(it));
                let (next_offset, retry_offset) = (next_offset.unwrap_or(range.start), range.end);
                let outcome = Outcome::Succeeded;
                let request = ActiveRequest {
                    key,
                    chain,
                    operation,
                    range,
                    start_time: Instant::now(),
                    next_offset,
                    retry_offset,
                    reference_count: 1,
                    outcome,
                };
                self.divided_request = Some(self.requests.insert(request));
                return Ok(());
            }
            Ok(Command::Finished(data_bytes)) => (VIRTIO_BLK_S_OK, data_bytes),
            Ok(Command::Unsupported) => (VIRTIO_BLK_S_UNSUPP, 0),
            Err(error) => {
                tracing::debug!(error = %error.require_recoverable()?, "failed a guest's request");
                (VIRTIO_BLK_S_IOERR, 0)
            }
        };
        self.answer_request(device, key, &chain, status, data_bytes)
    }

    /// Returns the memory that it has reserved.
    fn add_segment(
        &mut self,
        device: &mut Device,
        request_index: usize,
        batch: &mut Vec<Submission>,
    ) -> Result<usize, GuestError> {
        let request = &mut self.requests[request_index];
        let mut range = request.next_offset..request.range.end;
        let has_data = matches!(request.operation, Operation::Read | Operation::Write);
        if has_data {
            range = split_range(range).next().expect("the range is not empty");
        }
        let charged_bytes = compute_segment_charge(&range, has_data);
        self.is_window_full = !self.window.try_reserve(charged_bytes);
        if self.is_window_full {
            return Ok(0);
        }
        let (offset_bytes, length_bytes) = (range.start, range.end - range.start);
        let data_offset = offset_bytes - request.range.start;
        let tag = self.segments.insert(Segment { request_index, data_offset, charged_bytes });
        let export_request = match request.operation {
            Operation::Read => Ok(IoRequest::Read { offset_bytes, length_bytes }),
            Operation::Write => (request.chain)
                .copy_input(&device.memory, data_offset..data_offset + length_bytes)
                .map(|data| IoRequest::Write { offset_bytes, data }),
            Operation::WriteZeros { keep_allocated } => {
                Ok(IoRequest::WriteZeros { offset_bytes, length_bytes, keep_allocated })
            }
        };
        let first_attempt = request.key.first_attempt;
        request.next_offset = range.end;
        if range.end == request.range.end {
            self.divided_request = None;
        } else {
            request.reference_count += 1;
        }
        match export_request {
            Ok(request) => {
                let (tag, is_continuation) = (tag as u64, data_offset > 0);
                batch.push(Submission {
                    tag,
                    request,
                    is_continuation,
                    bitmap_index: None,
                    first_attempt,
                });
            }
            Err(error) => {
                error.require_recoverable()?;
                self.finish_segment(device, tag, Outcome::Failed)?;
            }
        }
        Ok(charged_bytes)
    }

    pub fn handle_result(
        &mut self,
        device: &mut Device,
        (tag, result): TaggedResult,
    ) -> Result<(), GuestError> {
        let Segment { request_index, data_offset, .. } = self.segments[tag as usize];
        let ActiveRequest { key, chain, operation, range, .. } = &self.requests[request_index];
        let is_read = *operation == Operation::Read;
        let outcome = match result {
            Ok(_) if !self.repeated_writes.accepts_result(key.serial, range, is_read) => {
                Outcome::Delayed
            }
            Ok(IoReply::Data(parts)) => {
                match chain.store_output(&device.memory, data_offset, &parts) {
                    Ok(()) => Outcome::Succeeded,
                    Err(error) => error.require_recoverable().map(|_| Outcome::Failed)?,
                }
            }
            Ok(_) => Outcome::Succeeded,
            // QEMU cannot pause a guest for the errors of this device.
            Err(IoError::Timeout | IoError::NoSpace | IoError::FormerDiskNeeded { .. }) => {
                Outcome::Delayed
            }
            Err(error @ IoError::Superseded) => {
                tracing::warn!(%error, "failed a guest's request");
                Outcome::Failed
            }
            Err(_) => Outcome::Failed,
        };
        self.finish_segment(device, tag as usize, outcome)
    }

    fn finish_segment(
        &mut self,
        device: &mut Device,
        tag: usize,
        outcome: Outcome,
    ) -> Result<(), GuestError> {
        let Segment { request_index, data_offset, charged_bytes } = self.segments.remove(tag);
        self.window.release_bytes(charged_bytes);
        self.is_window_full = false;
        self.release_request(device, request_index, data_offset, outcome)
    }

    /// `outcome` applies to the data from `data_offset` on.
    fn release_request(
        &mut self,
        device: &mut Device,
        index: usize,
        data_offset: u64,
        outcome: Outcome,
    ) -> Result<(), GuestError> {
        let request = &mut self.requests[index];
        request.outcome = request.outcome.max(outcome);
        if outcome != Outcome::Succeeded {
            request.retry_offset = request.retry_offset.min(request.range.start + data_offset);
            if request.operation != Operation::Read {
                self.repeated_writes.add_write(request.key.serial, request.range.clone());
            }
        }
        request.reference_count -= 1;
        if request.reference_count > 0 {
            return Ok(());
        }
        let ActiveRequest {
            mut key,
            chain,
            operation,
            range,
            start_time,
            retry_offset,
            outcome,
            ..
        } = self.requests.remove(index);
        key.finished_bytes = retry_offset - range.start;
        key.first_attempt.get_or_insert(FirstAttempt::NotBefore(start_time.into_std()));
        match outcome {
            Outcome::Succeeded => {
                let data_bytes =
                    if operation == Operation::Read { range.end - range.start } else { 0 };
                self.answer_request(device, key, &chain, VIRTIO_BLK_S_OK, data_bytes as u32)?;
            }
            Outcome::Interrupted => self.waiting.push_front(key),
            Outcome::Delayed => {
                self.delayed.push(key);
                self.retry_time.get_or_insert_with(|| Instant::now() + RETRY_DELAY);
            }
            Outcome::Failed => self.answer_request(device, key, &chain, VIRTIO_BLK_S_IOERR, 0)?,
        }
        Ok(())
    }

    /// Takes back all that has not reached the export, including `batch`.
    pub fn interrupt_requests(
        &mut self,
        device: &mut Device,
        batch: &mut Vec<Submission>,
    ) -> Result<(), GuestError> {
        if let Some(index) = self.divided_request.take() {
            let ActiveRequest { next_offset, range, .. } = &self.requests[index];
            self.release_request(device, index, next_offset - range.start, Outcome::Interrupted)?;
        }
        let mut tags = batch.drain(..).rev().map(|submission| submission.tag as usize);
        tags.try_for_each(|tag| self.finish_segment(device, tag, Outcome::Interrupted))
    }

    /// Forgets the requests of a ring that has stopped. Requires that no segment is outstanding.
    pub fn remove_queue(&mut self, queue_index: usize) {
        assert!(self.requests.is_empty(), "queue {queue_index} stops beside an active request");
        let mut keep_request = |key: &RequestKey| {
            if key.queue_index == queue_index {
                self.repeated_writes.remove_write(key.serial);
            }
            key.queue_index != queue_index
        };
        self.waiting.retain(&mut keep_request);
        self.delayed.retain(keep_request);
    }

    fn answer_request(
        &mut self,
        Device { queues, memory, .. }: &mut Device,
        key: RequestKey,
        chain: &DescriptorChain,
        status: u32,
        data_bytes: u32,
    ) -> Result<(), GuestError> {
        self.repeated_writes.remove_write(key.serial);
        let answer = |ring: &mut SplitRing| {
            memory.store_value(chain.status_address, status as u8)?;
            ring.answer_request(memory, key.head, data_bytes + 1)
        };
        queues[key.queue_index].access_ring(answer).map(drop)
    }
}
