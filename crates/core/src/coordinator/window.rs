//! The window: the writes that are sequenced and not yet acknowledged.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use super::{
    Coordinator, Outbox,
    session::{Role, Session},
    writes::Origin,
};
use crate::{
    block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    classification::Verdict,
    message::OwnerRequest,
    replica::{MAX_WINDOW_BYTES, MAX_WINDOW_WRITES, Write},
};

/// How often replicas clear bitmap bits. Two intervals of writes stay marked.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(1);
/// One `Advance` for each of the bitmap's two sets.
const CLEARING_ADVANCE_COUNT: u8 = 2;
/// An older latency says nothing about the present load.
const LATENCY_SAMPLE_VALIDITY: Duration = Duration::from_millis(250);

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
    pub fn send_writes(&self, session: &mut Session, outbox: &mut Outbox) {
        let Some(open) = session.get_open_mut() else { return };
        if open.is_full || !matches!(open.role, Role::Following | Role::Resyncing(_)) {
            return;
        }
        let first_index = (open.sent_sequence - self.acked_sequence) as usize;
        open.sent_sequence = self.get_issued_sequence();
        if let Role::Resyncing(stream) = &mut open.role {
            self.entries.range(first_index..).for_each(|entry| stream.add_write(&entry.write));
        }
        let latency_micros = self.reported_latency.as_micros().try_into().unwrap_or(u32::MAX);
        for Entry { write, .. } in self.entries.range(first_index..) {
            // A member that answers a takeover late can extend the window beyond its limit. The
            // earlier owner kept that limit, so it had acknowledged everything below it.
            let window_start = write.sequence.saturating_sub(MAX_WINDOW_WRITES as u64);
            let (write, acked_sequence) = (write.clone(), self.acked_sequence.max(window_start));
            outbox.send_request(
                session,
                OwnerRequest::Write { write, acked_sequence, latency_micros },
            );
        }
    }

    fn record_latency(&mut self, latency: Duration, now: Duration) {
        self.mean_latency = (self.mean_latency * 7 + latency.min(Duration::from_secs(1))) / 8;
        self.unreported_latency = (self.unreported_latency.0.max(latency), now);
    }
}

impl Coordinator {
    /// Appends `write` to the total order, and sends it.
    pub(super) fn issue_write(&mut self, write: Arc<Write>, origin: Option<Origin>) {
        self.writes.update_blocks(&write, &mut self.reads);
        self.inspections.note_write(write.extent);
        let window = &mut self.window;
        assert_eq!(write.sequence, window.get_issued_sequence() + 1);
        let (latency, time) = std::mem::take(&mut window.unreported_latency);
        let is_recent = self.now <= time + LATENCY_SAMPLE_VALIDITY;
        window.reported_latency = if is_recent { latency } else { Duration::ZERO };
        if origin.is_none() {
            window.inherited_sequence = write.sequence;
        }
        window.data_bytes += write.get_data_bytes();
        window.entries.push_back(Entry { write, origin, issue_time: self.now });
        for session in &mut self.sessions {
            window.send_writes(session, &mut self.outbox);
        }
    }

    /// Acknowledges the writes that are durable on every member of the head.
    pub(super) fn acknowledge_writes(&mut self) {
        let Some(head) = self.stored.record.head.as_ref().filter(|_| self.owns_head()) else {
            return;
        };
        let durable_sequences = head.members.iter().map(|member| {
            let follower =
                self.find_open(member).filter(|open| matches!(open.role, Role::Following));
            follower.map_or(0, |follower| follower.durable_sequence)
        });
        let sequence = durable_sequences.min().unwrap_or(0);
        if let Some(oldest) = self.window.entries.front().filter(|e| e.write.sequence <= sequence) {
            self.window.record_latency(self.now - oldest.issue_time, self.now);
            self.complete_writes(sequence);
        }
    }

    pub(super) fn complete_writes(&mut self, sequence: u64) {
        while let Some(entry) = self.window.entries.pop_front_if(|e| e.write.sequence <= sequence) {
            self.window.acked_sequence = entry.write.sequence;
            self.window.data_bytes -= entry.write.get_data_bytes();
            self.window.restart_advancing();
            if let Some(origin) = entry.origin {
                self.finish_write(origin, entry.write.extent, Ok(()));
            }
        }
    }

    /// Periodically lets the replicas drop retained writes and clear bitmap bits.
    pub(super) fn advance_replicas(&mut self) {
        if self.window.remaining_advance_count > 0
            && self.change.is_none()
            && self.poll_deadline(self.window.next_advance_time)
        {
            self.window.remaining_advance_count -= 1;
            self.window.next_advance_time = self.now + ADVANCE_INTERVAL;
            self.send_advance();
        }
    }

    pub(super) fn send_advance(&mut self) {
        if !self.owns_head() {
            return;
        }
        // The base waits for every assigned replica, so that an absent one keeps its cheap resync.
        let is_reached_by = |session: &Session| {
            session.get_open().is_some_and(|open| match open.role {
                Role::Following => self.is_head_member(session),
                Role::Idle => matches!(open.verdict, Verdict::Diverged(_)),
                _ => false,
            })
        };
        let acked_sequence = self.window.acked_sequence;
        let base_limit = self.sessions.iter().all(is_reached_by).then_some(acked_sequence);
        for session in &self.sessions {
            if session.get_writable_follower().is_some() {
                self.outbox
                    .send_request(session, OwnerRequest::Advance { acked_sequence, base_limit });
            }
        }
    }
}
