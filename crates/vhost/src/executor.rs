//! The requests of a device, from their heads in its rings until their answers.
//!
//! A request that is interrupted, or fails for a reason that can end, starts again once all its
//! segments have returned. It continues at the first segment that has not succeeded.
//!
//! Reads and writes have separate windows, so that a read-only volume's waiting writes block no read.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use mirrorvol_core::coordinator::{IoError, IoReply, IoRequest};
use mirrorvol_session::{
    FirstAttempt, MAX_BATCH_BYTES, SEGMENT_BYTES, Submission, Window, compute_segment_charge,
    is_error_temporary, split_range,
};
use slab::Slab;
use tokio::time::Instant;

use crate::{
    device::Device,
    error::GuestError,
    protocol::{VIRTIO_BLK_S_IOERR, VIRTIO_BLK_S_OK, VIRTIO_BLK_S_UNSUPP},
    queue::{Progress, Queue},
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
    progress: Progress,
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

/// The reads or the writes that wait for memory.
struct Lane<'a> {
    window: &'a Window<'a>,
    /// The request that has further segments.
    divided_request: Option<usize>,
    /// The requests that have arrived behind `divided_request`.
    blocked: VecDeque<RequestKey>,
    /// The window has no room for the next segment.
    is_window_full: bool,
}

impl Lane<'_> {
    fn is_ready(&self) -> bool {
        !self.is_window_full && (self.divided_request.is_some() || !self.blocked.is_empty())
    }
}

fn get_lane_index(operation: Operation) -> usize {
    usize::from(operation != Operation::Read)
}

pub struct Executor<'a> {
    pub disk: DiskProperties,
    lanes: [Lane<'a>; 2],
    waiting: VecDeque<RequestKey>,
    /// These join `waiting` at `retry_time`.
    delayed: Vec<RequestKey>,
    pub retry_time: Option<Instant>,
    repeated_writes: RepeatedWrites,
    next_serial: u64,
    has_reported_wait: bool,
    requests: Slab<ActiveRequest>,
    /// By tag.
    segments: Slab<Segment>,
}

impl<'a> Executor<'a> {
    pub fn new(disk: DiskProperties, windows: &'a [Window<'a>; 2]) -> Self {
        let create_lane = |window| Lane {
            window,
            divided_request: None,
            blocked: VecDeque::new(),
            is_window_full: false,
        };
        Self {
            disk,
            lanes: windows.each_ref().map(create_lane),
            waiting: VecDeque::new(),
            delayed: Vec::new(),
            retry_time: None,
            repeated_writes: RepeatedWrites::default(),
            next_serial: 0,
            has_reported_wait: false,
            requests: Slab::new(),
            segments: Slab::new(),
        }
    }

    pub fn has_outstanding_segments(&self) -> bool {
        !self.segments.is_empty()
    }

    pub fn can_fill_batch(&self, device: &Device) -> bool {
        device.can_store() && (!self.waiting.is_empty() || self.lanes.iter().any(Lane::is_ready))
    }

    /// Starts the rings that the front end has started, and takes the new heads of kicked rings.
    pub fn take_heads(&mut self, device: &mut Device) -> Result<(), GuestError> {
        if !device.can_store() {
            return Ok(());
        }
        let Device { queues, memory, has_event_index, has_inherited_requests, .. } = device;
        for (queue_index, queue) in queues.iter_mut().enumerate() {
            let new_layout =
                queue.get_active_layout().filter(|_| queue.ring.is_none() && !queue.is_broken);
            let (mut inherited_count, mut known_progress) = (0_u16, BTreeMap::new());
            if new_layout.is_some() {
                known_progress = std::mem::take(&mut queue.progress);
                if !std::mem::replace(&mut queue.has_had_ring, true) && *has_inherited_requests {
                    inherited_count = queue.count_initial_requests(memory);
                }
            }
            let mut add_request = |head| {
                let first_attempt = (inherited_count > 0).then_some(FirstAttempt::Inherited);
                let progress = (known_progress.remove(&head))
                    .unwrap_or(Progress { first_attempt, ..Progress::default() });
                inherited_count = inherited_count.saturating_sub(1);
                let serial = self.next_serial;
                self.next_serial += 1;
                self.waiting.push_back(RequestKey { queue_index, head, serial, progress });
            };
            if let Some(layout) = new_layout {
                match SplitRing::recover_ring(memory, layout, *has_event_index, &mut add_request) {
                    Ok(ring) => (queue.ring, queue.is_kicked) = (Some(ring), true),
                    Err(error) => queue.break_queue(error)?,
                }
                queue.needs_interrupt = true;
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
            let ready_lane = self.lanes.iter_mut().find(|lane| lane.is_ready());
            if ready_lane.as_ref().is_none_or(|lane| lane.divided_request.is_none()) {
                let keys = ready_lane.map_or(&mut self.waiting, |lane| &mut lane.blocked);
                let key = keys.pop_front().expect("the batch can be filled");
                self.start_request(device, key)?;
            }
            let mut ready_lanes = self.lanes.iter().filter(|lane| lane.is_ready());
            if let Some(index) = ready_lanes.find_map(|lane| lane.divided_request) {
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
                let is_repeated = key.progress.first_attempt.is_some();
                let is_long = range.end - range.start > SEGMENT_BYTES;
                if operation != Operation::Read
                    && (is_repeated || (is_long && operation == Operation::Write))
                {
                    self.repeated_writes.add_write(key.serial, range.clone(), is_repeated);
                }
                let lane = &mut self.lanes[get_lane_index(operation)];
                if lane.divided_request.is_some() {
                    lane.blocked.push_back(key);
                    return Ok(());
                }
                // The guest may have changed the request since the last attempt.
                let next_offset =
                    Some(range.start + key.progress.finished_bytes).filter(|it| range.contains(it));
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
                lane.divided_request = Some(self.requests.insert(request));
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
        let lane = &mut self.lanes[get_lane_index(request.operation)];
        lane.is_window_full = !lane.window.try_reserve(charged_bytes);
        if lane.is_window_full {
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
        let first_attempt =
            request.key.progress.get_repeated_attempt().map(|attempt| match attempt {
                FirstAttempt::Inherited => device.describe_inherited_request(),
                other => other,
            });
        if first_attempt == Some(FirstAttempt::Unconfirmed)
            && request.operation != Operation::Read
            && !std::mem::replace(&mut self.has_reported_wait, true)
        {
            tracing::warn!(
                attachment = %format_args!("{:016x}", device.attachment_id),
                "the guest may be a paused copy, so its unanswered writes may wait until it sends \
                 another request; if it runs here and hangs, suspend and resume it"
            );
        }
        request.next_offset = range.end;
        if range.end == request.range.end {
            lane.divided_request = None;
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
        let ActiveRequest { key, chain, operation, range, start_time, .. } =
            &mut self.requests[request_index];
        let Some(result) = result else {
            return self.finish_segment(device, tag as usize, Outcome::Interrupted);
        };
        let progress = &mut key.progress;
        progress.is_rest_new |= progress.first_attempt.is_none();
        progress.first_attempt.get_or_insert(FirstAttempt::NotBefore(start_time.into_std()));
        let is_read = *operation == Operation::Read;
        let outcome = match result {
            _ if !device.can_store() => Outcome::Delayed,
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
            Err(error) if is_error_temporary(&error) => Outcome::Delayed,
            Err(error @ IoError::Superseded) => {
                tracing::warn!(%error, "failed a guest's request");
                Outcome::Failed
            }
            Err(_) => Outcome::Failed,
        };
        progress.is_rest_new &= outcome == Outcome::Succeeded;
        self.finish_segment(device, tag as usize, outcome)
    }

    fn finish_segment(
        &mut self,
        device: &mut Device,
        tag: usize,
        outcome: Outcome,
    ) -> Result<(), GuestError> {
        let Segment { request_index, data_offset, charged_bytes } = self.segments.remove(tag);
        let lane = &mut self.lanes[get_lane_index(self.requests[request_index].operation)];
        lane.window.release_bytes(charged_bytes);
        lane.is_window_full = false;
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
                self.repeated_writes.add_write(request.key.serial, request.range.clone(), true);
            }
        }
        request.reference_count -= 1;
        if request.reference_count > 0 {
            return Ok(());
        }
        let ActiveRequest { mut key, chain, operation, range, retry_offset, outcome, .. } =
            self.requests.remove(index);
        key.progress.finished_bytes = retry_offset - range.start;
        // A request that has finished without an answer starts again.
        key.progress.is_rest_new &= retry_offset < range.end;
        match if device.can_store() { outcome } else { Outcome::Delayed } {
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
        for lane_index in 0..self.lanes.len() {
            let lane = &mut self.lanes[lane_index];
            self.waiting.append(&mut lane.blocked);
            lane.is_window_full = false;
            if let Some(index) = lane.divided_request.take() {
                let ActiveRequest { next_offset, range, .. } = &self.requests[index];
                let data_offset = next_offset - range.start;
                self.release_request(device, index, data_offset, Outcome::Interrupted)?;
            }
        }
        let mut tags = batch.drain(..).map(|submission| submission.tag as usize);
        tags.try_for_each(|tag| self.finish_segment(device, tag, Outcome::Interrupted))
    }

    /// Stops the selected rings. Requires `interrupt_requests`, and that no segment is outstanding.
    ///
    /// QEMU stops its queues one by one. So the others' requests are delayed, or each stop would wait.
    pub fn stop_rings(&mut self, device: &mut Device, is_selected: impl Fn(&Queue) -> bool) {
        assert!(self.requests.is_empty(), "a ring stops beside an active request");
        for queue in device.queues.iter_mut().filter(|it| it.ring.is_some() && is_selected(it)) {
            queue.stop_ring();
        }
        self.delayed.extend(self.waiting.drain(..));
        for key in self
            .delayed
            .extract_if(.., |key| device.queues[key.queue_index].ring.is_none())
            .collect::<Vec<_>>()
        {
            self.repeated_writes.remove_write(key.serial);
            let progress = key.progress.first_attempt.map(|_| (key.head, key.progress));
            device.queues[key.queue_index].progress.extend(progress);
        }
        self.retry_time = (!self.delayed.is_empty()).then(|| Instant::now() + RETRY_DELAY);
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
