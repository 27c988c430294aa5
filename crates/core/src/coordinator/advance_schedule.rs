//! When the replicas get an `Advance`, which announces acknowledgements and clears bitmaps.
//!
//! A packet of its own would cost each replica as much as the write. So each write announces the
//! acknowledgements before it, and clearing shares a write's packet and commit. Only a volume
//! without further writes sends an `Advance` alone. See `journal/deferred-announcements.md`.
//!
//! Invariant: an acknowledgement is announced within `MAX_ANNOUNCEMENT_DELAY`. Until then the
//! replicas retain the write, so a takeover adopts it from any of them.

use std::time::Duration;

use super::context::Context;

pub const MAX_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
/// How often the replicas of a busy volume clear bitmap bits. Two intervals of writes stay marked.
const CLEARING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DueAdvance {
    /// It follows a write of the same pass, and clears the bitmap's older set.
    WithWrite,
    /// No write has followed the last acknowledgement or generation. It clears both sets.
    Idle,
}

#[derive(Clone, Default, Hash)]
pub struct AdvanceSchedule {
    /// When `DueAdvance::Idle` is due.
    idle_deadline: Option<Duration>,
    /// A write from this time on is followed by an `Advance`. `None` before the first write, and
    /// after `DueAdvance::Idle`.
    next_clearing_time: Option<Duration>,
    is_clearing_due: bool,
}

impl AdvanceSchedule {
    /// The write carries the acked sequence, and its acknowledgement will schedule an `Advance`.
    pub fn note_write(&mut self, now: Duration) {
        self.idle_deadline = None;
        self.is_clearing_due |= self.next_clearing_time.take_if(|time| *time <= now).is_some();
        self.next_clearing_time.get_or_insert(now + CLEARING_INTERVAL);
    }

    /// Makes `DueAdvance::Idle` due within `MAX_ANNOUNCEMENT_DELAY`, unless a write comes first.
    pub fn schedule_advance(&mut self, now: Duration) {
        self.idle_deadline.get_or_insert(now + MAX_ANNOUNCEMENT_DELAY);
    }

    /// Returns whether the replicas may lack an acknowledgement.
    pub fn is_advance_scheduled(&self) -> bool {
        self.idle_deadline.is_some()
    }

    /// Must follow every pass over the I/O queues.
    pub fn poll_advance(&mut self, context: &mut Context) -> Option<DueAdvance> {
        if self.idle_deadline.is_some_and(|deadline| context.poll_deadline(deadline)) {
            *self = Self::default();
            return Some(DueAdvance::Idle);
        }
        std::mem::take(&mut self.is_clearing_due).then_some(DueAdvance::WithWrite)
    }
}
