//! The window: the writes that are sequenced and not yet acknowledged.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use super::{
    context::Context,
    request_timers::TimedRequest,
    session::{Role, Session},
};
use crate::{
    block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    message::OwnerRequest,
    replica::{MAX_WINDOW_BYTES, MAX_WINDOW_WRITES, Write},
};

/// How often replicas clear bitmap bits. Two intervals of writes stay marked.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(1);
/// One `Advance` for each of the bitmap's two sets.
pub const CLEARING_ADVANCE_COUNT: u8 = 2;
/// If no write carries a new `acked_sequence` to the replicas, an `Advance` does after one to two of
/// these intervals. A process's volumes share the due times, so their messages are batched.
const ANNOUNCEMENT_INTERVAL_MILLIS: u64 = 4;
/// An older latency says nothing about the present load.
const LATENCY_SAMPLE_VALIDITY: Duration = Duration::from_millis(250);

/// Numbers requests in the order of their arrival, and so of their deadlines.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Serial(pub u64);

#[derive(Clone, Copy, Hash)]
pub enum Origin {
    Client(Serial),
    Repair,
    /// It saves blocks for a snapshot, and nothing waits for its acknowledgement.
    SnapshotCopy,
}

#[derive(Clone, Hash)]
struct Entry {
    write: Arc<Write>,
    /// `None` for a write of an earlier owner.
    origin: Option<Origin>,
    issue_time: Duration,
}

#[derive(Clone, Default, Hash)]
pub struct Window {
    acked_sequence: u64,
    /// The last write that was loaded from a member. An earlier owner may have acknowledged it.
    inherited_sequence: u64,
    entries: VecDeque<Entry>,
    data_bytes: usize,
    mean_latency: Duration,
    /// The longest latency that no write has carried to the nodes yet, and when it was measured.
    unreported_latency: (Duration, Duration),
    /// The latency that the newest write carries.
    reported_latency: Duration,
    /// When to send `acked_sequence`, if the replicas have not been sent its present value.
    announcement_time: Option<Duration>,
    remaining_advance_count: u8,
    next_advance_time: Duration,
}

impl Window {
    pub fn start_at(&mut self, acked_sequence: u64) {
        assert!(self.entries.is_empty(), "the window already holds writes");
        self.acked_sequence = acked_sequence;
    }

    pub fn get_acked_sequence(&self) -> u64 {
        self.acked_sequence
    }

    pub fn get_issued_sequence(&self) -> u64 {
        self.acked_sequence + self.entries.len() as u64
    }

    pub fn get_inherited_sequence(&self) -> u64 {
        self.inherited_sequence
    }

    pub fn get_mean_latency(&self) -> Duration {
        self.mean_latency
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_WINDOW_WRITES
            || self.data_bytes + MAX_MESSAGE_BLOCKS as usize * BLOCK_BYTES > MAX_WINDOW_BYTES
    }

    /// Yields the writes that overlap `extent`, newest first.
    pub fn list_overlapping(&self, extent: Extent) -> impl Iterator<Item = &Write> {
        let writes = self.entries.iter().rev().map(|entry| &*entry.write);
        writes.filter(move |write| write.extent.overlaps(extent))
    }

    /// Returns the sequence of the newest write that may change the content of `extent`, or 0.
    /// A repair rewrites the present content.
    pub fn find_last_change(&self, extent: Extent) -> u64 {
        let is_change = |entry: &&Entry| {
            entry.write.extent.overlaps(extent) && !matches!(entry.origin, Some(Origin::Repair))
        };
        self.entries.iter().rfind(is_change).map_or(0, |entry| entry.write.sequence)
    }

    pub fn restart_advancing(&mut self) {
        self.remaining_advance_count = CLEARING_ADVANCE_COUNT;
    }

    /// Sends the writes that `session` has not been sent, if it follows or is being resynced.
    pub fn send_writes(&self, session: &mut Session, context: &mut Context) {
        let Some(open) = session.get_open_mut() else { return };
        if open.is_full || !matches!(open.role, Role::Following | Role::Resyncing(_)) {
            return;
        }
        let first_index = (open.sent_sequence - self.acked_sequence) as usize;
        open.sent_sequence = self.get_issued_sequence();
        for Entry { write, .. } in self.entries.range(first_index..) {
            open.backlog.add_write(write);
            if matches!(open.role, Role::Following) {
                let request = TimedRequest::Write { sequence: write.sequence };
                open.timers.note_request(request, write.get_data_bytes(), context.get_time());
            }
        }
        let latency_micros = self.reported_latency.as_micros().try_into().unwrap_or(u32::MAX);
        for Entry { write, .. } in self.entries.range(first_index..) {
            // A member that answers a takeover late can extend the window beyond its limit. The
            // earlier owner kept that limit, so it had acknowledged everything below it.
            let window_start = write.sequence.saturating_sub(MAX_WINDOW_WRITES as u64);
            let (write, acked_sequence) = (write.clone(), self.acked_sequence.max(window_start));
            context.send_request(
                session,
                OwnerRequest::Write { write, acked_sequence, latency_micros },
            );
        }
    }

    pub fn get_announcement_time(&self) -> Duration {
        self.announcement_time.unwrap_or(Duration::MAX)
    }

    /// Returns `acked_sequence` if it is due to be sent.
    pub fn poll_announcement(&mut self, now: Duration) -> Option<u64> {
        self.announcement_time.take_if(|time| *time <= now).map(|_| self.acked_sequence)
    }

    /// Returns whether the periodic `Advance` is due, and then schedules the next one.
    pub fn poll_advance(&mut self, context: &mut Context) -> bool {
        let is_due =
            self.remaining_advance_count > 0 && context.poll_deadline(self.next_advance_time);
        if is_due {
            self.remaining_advance_count -= 1;
            self.next_advance_time = context.get_time() + ADVANCE_INTERVAL;
        }
        is_due
    }

    /// Appends `write` to the total order.
    pub fn push_write(&mut self, write: Arc<Write>, origin: Option<Origin>, now: Duration) {
        assert_eq!(write.sequence, self.get_issued_sequence() + 1);
        let (latency, time) = std::mem::take(&mut self.unreported_latency);
        let is_recent = now <= time + LATENCY_SAMPLE_VALIDITY;
        self.reported_latency = if is_recent { latency } else { Duration::ZERO };
        if origin.is_none() {
            self.inherited_sequence = write.sequence;
        }
        self.announcement_time = None;
        self.data_bytes += write.get_data_bytes();
        self.entries.push_back(Entry { write, origin, issue_time: now });
    }

    /// Removes the oldest write as acknowledged, unless it is later than `durable_sequence`.
    pub fn pop_write(&mut self, durable_sequence: u64) -> Option<(Extent, Option<Origin>)> {
        let entry = self.entries.pop_front_if(|entry| entry.write.sequence <= durable_sequence)?;
        self.acked_sequence = entry.write.sequence;
        self.data_bytes -= entry.write.get_data_bytes();
        self.restart_advancing();
        Some((entry.write.extent, entry.origin))
    }

    /// If `durable_sequence` acknowledges a write, records its latency and schedules its announcement.
    pub fn note_acknowledgement(&mut self, durable_sequence: u64, now: Duration) {
        let oldest = self.entries.front().filter(|entry| entry.write.sequence <= durable_sequence);
        let Some(latency) = oldest.map(|entry| now - entry.issue_time) else { return };
        self.mean_latency = (self.mean_latency * 7 + latency.min(Duration::from_secs(1))) / 8;
        self.unreported_latency = (self.unreported_latency.0.max(latency), now);
        self.announcement_time.get_or_insert_with(|| {
            let interval_count = now.as_millis() as u64 / ANNOUNCEMENT_INTERVAL_MILLIS;
            Duration::from_millis((interval_count + 2) * ANNOUNCEMENT_INTERVAL_MILLIS)
        });
    }
}
