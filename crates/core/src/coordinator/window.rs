//! The window: the writes that are sequenced and not yet acknowledged.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use super::{
    advance_schedule::AdvanceSchedule, context::Context, request_timers::TimedRequest,
    session::ReplicaSession,
};
use crate::{
    block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    counter::Sequence,
    message::OwnerRequest,
    replica::{MAX_WINDOW_BYTES, MAX_WINDOW_WRITES, Write},
};

/// An older latency says nothing about the present load.
const LATENCY_SAMPLE_VALIDITY: Duration = Duration::from_millis(250);

/// Numbers requests in the order of their arrival, and so of their deadlines.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Serial(pub u64);

#[derive(Clone, Copy, Hash)]
pub enum Origin {
    Client(Serial),
    /// It stores a clone's unset blocks, whose content stays the same.
    Fill(Serial),
    Repair,
    /// It saves blocks for a snapshot, and nothing waits for its acknowledgement.
    SnapshotCopy,
    ConflictMark,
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
    acked_sequence: Sequence,
    /// The last write that was loaded from a member. An earlier owner may have acknowledged it.
    inherited_sequence: Sequence,
    entries: VecDeque<Entry>,
    data_bytes: usize,
    mean_latency: Duration,
    /// The longest latency that no write has carried to the nodes yet, and when it was measured.
    unreported_latency: (Duration, Duration),
    /// The latency that the newest write carries.
    reported_latency: Duration,
    pub advances: AdvanceSchedule,
}

impl Window {
    pub fn start_at(&mut self, acked_sequence: Sequence) {
        assert!(self.entries.is_empty(), "the window already holds writes");
        self.acked_sequence = acked_sequence;
    }

    pub fn get_acked_sequence(&self) -> Sequence {
        self.acked_sequence
    }

    pub fn get_issued_sequence(&self) -> Sequence {
        self.acked_sequence + self.entries.len() as u64
    }

    pub fn get_inherited_sequence(&self) -> Sequence {
        self.inherited_sequence
    }

    pub fn get_mean_latency(&self) -> Duration {
        self.mean_latency
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_WINDOW_WRITES || !self.can_add_data(MAX_MESSAGE_BLOCKS)
    }

    pub fn can_add_data(&self, block_count: u64) -> bool {
        self.data_bytes + block_count as usize * BLOCK_BYTES <= MAX_WINDOW_BYTES
    }

    /// Yields the writes that overlap `extent`, newest first.
    pub fn list_overlapping(&self, extent: Extent) -> impl Iterator<Item = &Write> {
        let writes = self.entries.iter().rev().map(|entry| &*entry.write);
        writes.filter(move |write| write.extent.overlaps(extent))
    }

    /// Returns the sequence of the newest write that may change the content of `extent`, or 0.
    /// A repair or a fill rewrites the present content.
    pub fn find_last_change(&self, extent: Extent) -> Sequence {
        let is_change = |entry: &&Entry| {
            entry.write.extent.overlaps(extent)
                && !matches!(entry.origin, Some(Origin::Repair | Origin::Fill(_)))
        };
        self.entries.iter().rfind(is_change).map_or(Sequence::ZERO, |entry| entry.write.sequence)
    }

    /// Sends the writes that `session` has not been sent, if it follows or is being resynced.
    pub fn send_writes(&self, session: &mut ReplicaSession, context: &mut Context) {
        self.send_writes_until(session, context, self.get_issued_sequence());
    }

    /// Like `send_writes`, up to `last_sequence`, which is not below the last write that was sent.
    pub fn send_writes_until(
        &self,
        session: &mut ReplicaSession,
        context: &mut Context,
        last_sequence: Sequence,
    ) {
        let Some(open) = session.get_open_mut() else { return };
        if open.is_full || open.is_idle() {
            return;
        }
        let first_index = (open.sent_sequence - self.acked_sequence) as usize;
        let indexes = first_index..(last_sequence - self.acked_sequence) as usize;
        open.sent_sequence = last_sequence;
        for Entry { write, .. } in self.entries.range(indexes.clone()) {
            open.backlog.add_write(write);
            if open.is_following() {
                let request = TimedRequest::Write { sequence: write.sequence };
                open.timers.note_request(request, write.get_data_bytes(), context.get_time());
            }
        }
        let latency_micros = self.reported_latency.as_micros().try_into().unwrap_or(u32::MAX);
        for Entry { write, .. } in self.entries.range(indexes) {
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

    /// Appends `write` to the total order.
    pub fn push_write(&mut self, write: Arc<Write>, origin: Option<Origin>, now: Duration) {
        assert_eq!(write.sequence, self.get_issued_sequence().get_next());
        let (latency, time) = std::mem::take(&mut self.unreported_latency);
        let is_recent = now <= time + LATENCY_SAMPLE_VALIDITY;
        self.reported_latency = if is_recent { latency } else { Duration::ZERO };
        if origin.is_none() {
            self.inherited_sequence = write.sequence;
        }
        self.advances.note_write(now);
        self.data_bytes += write.get_data_bytes();
        self.entries.push_back(Entry { write, origin, issue_time: now });
    }

    /// Removes the oldest write as acknowledged, unless it is later than `durable_sequence`.
    pub fn pop_write(
        &mut self,
        durable_sequence: Sequence,
    ) -> Option<(Arc<Write>, Option<Origin>)> {
        let entry = self.entries.pop_front_if(|entry| entry.write.sequence <= durable_sequence)?;
        self.acked_sequence = entry.write.sequence;
        self.data_bytes -= entry.write.get_data_bytes();
        Some((entry.write, entry.origin))
    }

    /// If `durable_sequence` acknowledges a write, records its latency and schedules its announcement.
    pub fn note_acknowledgement(&mut self, durable_sequence: Sequence, now: Duration) {
        let oldest = self.entries.front().filter(|entry| entry.write.sequence <= durable_sequence);
        let Some(latency) = oldest.map(|entry| now - entry.issue_time) else { return };
        self.mean_latency = (self.mean_latency * 7 + latency.min(Duration::from_secs(1))) / 8;
        self.unreported_latency = (self.unreported_latency.0.max(latency), now);
        self.advances.schedule_advance(now);
    }
}
