//! The background copy. It sweeps over the candidates, and advances the cursor behind itself.
//!
//! A sweep passes an unreadable block, so that as little as possible depends on a damaged parent. The
//! cursor stays before that block, and a later sweep tries it again.
//!
//! The sweep needs only a writable volume. The cursor waits for all replicas, and so does the progress
//! that releases the parent, since an operator can promote any of them.

use std::time::Duration;

use super::{
    CopyProgress, ParentPriority,
    layer_io::LayerIo,
    range_fill::{FillEvent, RangeFill},
};
use crate::{block::BLOCK_LENGTH, coordinator::IoError, counter::Sequence};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// A write that takes this much longer than the fastest one has waited in a node's queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(4);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Applies while the copy waits for its replicas or for the record.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Whether the owner may copy now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CopyMode {
    /// This owner does not copy, is releasing the volume, or cannot write.
    Stopped,
    /// The copy would take the space that a node has left for guests.
    LowSpace,
    /// An operator waits for the copy, but any write could fail those of another gateway's guest.
    Migrating,
    Paced,
    Urgent,
}

/// Keeps the copy from queuing ahead of guests on the clone's nodes.
#[derive(Clone, Hash)]
struct Pacer {
    fill_count: usize,
    min_latency: Duration,
    resume_time: Duration,
}

impl Pacer {
    /// Adds a fill after a fast write, and halves them after a slow one. A single fill then pauses.
    fn record_write(&mut self, latency: Duration, mode: CopyMode, now: Duration) {
        let (max_fill_count, pause_factor) = if mode == CopyMode::Urgent { (8, 0) } else { (2, 3) };
        self.min_latency = self.min_latency.min(latency);
        if latency <= self.min_latency + MAX_QUEUE_DELAY {
            self.fill_count = max_fill_count.min(self.fill_count + 1);
        } else if self.fill_count > 1 {
            self.fill_count /= 2;
        } else {
            self.resume_time = now + MAX_PAUSE.min(latency * pause_factor);
        }
    }
}

#[derive(Clone, Hash)]
pub struct Flattener {
    mode: CopyMode,
    sweep: Option<RangeFill>,
    pacer: Pacer,
    /// The first block that the present sweep has skipped, and why.
    skip_error: Option<String>,
    /// Why the last sweep has not finished the copy.
    error: Option<String>,
    retry_time: Duration,
    retry_delay: Duration,
    /// The next cursor, which is valid for a replica that has the write of this sequence.
    pending_cursor: Option<(u64, Sequence)>,
    /// No write of the final cursor is later than this one.
    final_sequence: Option<Sequence>,
    next_cursor_time: Duration,
    next_report_time: Duration,
    /// What the record should have. It changes at a bounded rate.
    pub progress: CopyProgress,
}

impl Default for Flattener {
    fn default() -> Self {
        Self {
            mode: CopyMode::Stopped,
            sweep: None,
            pacer: Pacer { fill_count: 1, min_latency: Duration::MAX, resume_time: Duration::ZERO },
            skip_error: None,
            error: None,
            retry_time: Duration::ZERO,
            retry_delay: MIN_RETRY_DELAY,
            pending_cursor: None,
            final_sequence: None,
            next_cursor_time: Duration::ZERO,
            next_report_time: Duration::ZERO,
            progress: CopyProgress::default(),
        }
    }
}

/// Returns whether every assigned replica has the write `sequence`.
fn poll_replicas(io: &mut LayerIo, sequence: Sequence) -> bool {
    io.host.poll_deadline(io.host.get_time() + POLL_INTERVAL);
    io.host.find_replicated_sequence().is_ok_and(|it| it >= sequence)
}

impl Flattener {
    pub fn has_no_error(&self) -> bool {
        self.progress.error.is_none() && self.error.is_none()
    }

    pub fn run_pass(&mut self, io: &mut LayerIo, mode: CopyMode) {
        let now = io.host.get_time();
        if std::mem::replace(&mut self.mode, mode) != mode {
            // The running fills may be waiting for the rate limit.
            self.cancel_sweep(io);
            (self.retry_time, self.next_report_time) = Default::default();
        }
        if mode == CopyMode::Stopped {
            return;
        }
        if mode == CopyMode::Migrating {
            // Progress without a cursor would make the next owner restart the copy.
            if io.map.poll_header(io.host) != Ok(true) {
                return;
            }
        } else if io.host.poll_deadline(self.retry_time)
            && let Err(error) = self.advance_sweep(io, mode).and_then(|()| self.advance_cursor(io))
        {
            self.fail_sweep(io, error.to_string());
        }
        let progress = self.compute_progress(io, mode);
        let is_flat = progress.cursor == Some(io.map.layout.block_count);
        if progress != self.progress
            && (is_flat
                || progress.error != self.progress.error
                || io.host.poll_deadline(self.next_report_time))
        {
            let factor = if mode == CopyMode::Urgent { 1 } else { 5 };
            self.next_report_time = now + io.config.cursor_interval * factor;
            self.progress = progress;
        }
    }

    fn compute_progress(&mut self, io: &mut LayerIo, mode: CopyMode) -> CopyProgress {
        let (next_cursor, block_count) = (io.map.compute_next_cursor(), io.map.layout.block_count);
        if io.map.get_cursor() == Some(block_count) {
            let sequence = *self.final_sequence.get_or_insert(io.host.get_issued_sequence());
            if poll_replicas(io, sequence) || self.progress.cursor == Some(block_count) {
                return CopyProgress { cursor: Some(block_count), error: None };
            }
        }
        let error = match io.host.find_replicated_sequence() {
            Err(node) if next_cursor == block_count => {
                Some(format!("the replica on {node} may need the parent until it is in sync"))
            }
            _ if mode == CopyMode::Migrating => {
                Some("it waits for the guest's next write, or for the end of its migration".into())
            }
            _ if mode == CopyMode::LowSpace => Some("a node of the clone is low on space".into()),
            _ => self.error.clone(),
        };
        // A cursor in the record makes the next owner trust the header.
        let is_header_valid = io.map.get_cursor().is_some() && !io.map.is_header_stale();
        CopyProgress { cursor: is_header_valid.then(|| next_cursor.min(block_count - 1)), error }
    }

    fn advance_sweep(&mut self, io: &mut LayerIo, mode: CopyMode) -> Result<(), IoError> {
        if !io.map.poll_header(io.host)? {
            return Ok(());
        }
        let blocks = io.map.compute_next_cursor()..io.map.layout.block_count;
        if blocks.is_empty() || mode == CopyMode::LowSpace {
            self.cancel_sweep(io);
            return Ok(());
        }
        let sweep = self.sweep.get_or_insert_with(|| RangeFill::new(blocks));
        let is_paused = !io.host.poll_deadline(self.pacer.resume_time);
        let max_count = if is_paused { 0 } else { self.pacer.fill_count };
        let priority = match mode {
            CopyMode::Urgent => ParentPriority::UrgentCopy,
            _ => ParentPriority::Copy,
        };
        for event in sweep.advance_fills(io, priority, max_count)? {
            match event {
                FillEvent::Filled(None) => {}
                FillEvent::Filled(Some(latency)) => {
                    self.pacer.record_write(latency, mode, io.host.get_time());
                    (self.error, self.retry_delay) = (None, MIN_RETRY_DELAY);
                }
                FillEvent::Skipped(block, error) => {
                    let describe_error = || format!("at offset {}, {error}", block * BLOCK_LENGTH);
                    self.skip_error.get_or_insert_with(describe_error);
                }
            }
        }
        if sweep.is_finished() {
            match self.skip_error.take() {
                Some(error) => self.fail_sweep(io, error),
                None => self.sweep = None,
            }
        }
        Ok(())
    }

    fn advance_cursor(&mut self, io: &mut LayerIo) -> Result<(), IoError> {
        let (false, Some(cursor)) = (io.map.poll_header_transfer()?, io.map.get_cursor()) else {
            return Ok(());
        };
        let next_cursor = io.map.compute_next_cursor();
        let needs_rewrite = io.map.is_header_lost || io.map.is_header_stale();
        if (cursor == next_cursor && !needs_rewrite)
            || (self.sweep.is_some() && !io.host.poll_deadline(self.next_cursor_time))
        {
            return Ok(());
        }
        let (pending_cursor, sequence) =
            *self.pending_cursor.get_or_insert((next_cursor, io.host.get_issued_sequence()));
        let new_cursor = if poll_replicas(io, sequence) {
            self.pending_cursor = None;
            pending_cursor.max(cursor)
        } else if needs_rewrite {
            cursor
        } else {
            return Ok(());
        };
        self.next_cursor_time = io.host.get_time() + io.config.cursor_interval;
        io.map.write_cursor(io.host, new_cursor);
        Ok(())
    }

    fn fail_sweep(&mut self, io: &mut LayerIo, error: String) {
        self.cancel_sweep(io);
        (self.error, self.retry_time) = (Some(error), io.host.get_time() + self.retry_delay);
        self.retry_delay = MAX_RETRY_DELAY.min(self.retry_delay * 2);
        io.host.poll_deadline(self.retry_time);
    }

    fn cancel_sweep(&mut self, io: &mut LayerIo) {
        self.skip_error = None;
        self.sweep.take().iter_mut().for_each(|sweep| sweep.cancel_fills(io));
    }
}
