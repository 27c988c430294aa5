//! When checkpoints start, how fast they run, and when writers must wait for them.
//!
//! Changes collect in the active overlays. When those are a quarter full, a checkpoint freezes and applies
//! them while new ones fill. It runs in proportion to that fill, at the rate of `pacing.rs`, and may
//! spend the rest on pauses. Beyond that, appends are admitted in proportion to its progress,
//! so overload slows writers evenly too.
//!
//! Invariant: whenever an append is refused for lack of progress, the checkpoint is behind schedule.

use std::{ops::RangeInclusive, time::Duration};

use mirrorvol_core::store::{LogIndex, StoreHealth};

use super::{
    Engine, Purpose,
    pacing::{MAX_PACED_LAG, Rate},
};
use crate::{
    checkpoint::{Checkpoint, FULL, FrameWriter, Step, Work},
    config::StorageConfig,
    disk::{DiskError, FileId, Operation},
    format::{Stamp, checkpoint::CheckpointHeader, stamp::Watermark},
    job::OperationResult,
    table::MergeQuota,
};

/// The fill level at which a checkpoint starts, unless the log or the overlay is small.
const START_FILL: RangeInclusive<u64> = FULL / 4..=FULL / 2;
/// Within that range it waits for this much for each replica, whose stamp and sync cost as much as
/// a tenth of it.
const START_BYTES_PER_REPLICA: u64 = 1 << 20;
/// The least that a checkpoint with a random start covers.
const MIN_STAGGERED_BYTES: u64 = 512 << 10;
/// How far the fill level may run ahead of a checkpoint's schedule before writers wait.
const MAX_LAG: u64 = FULL * 20 / 100;
/// The lag at which a checkpoint runs at full speed, and a resync gets only its credit.
const MAX_BACKGROUND_LAG: u64 = FULL * 14 / 100;
/// A late step shortens the next pause by at most this, the resolution of a timer.
const MAX_STEP_CREDIT: Duration = Duration::from_millis(2);
/// The most that a frozen and an active overlay should hold together. The log fits 2.66 `FULL`.
const MAX_TOTAL_FILL: u64 = FULL * 5 / 2;

/// A replica's first checkpoint starts early. If a crash interrupts it, the next one truncates the
/// files, and on a `discard` mount each freed extent delays commits.
const MAX_NEW_REPLICA_BYTES: u64 = 4 << 20;

/// A checkpoint starts at most this many `idle_timeout`s after a trim.
const TRIM_DELAY_MULTIPLE: u32 = 3;
/// A checkpoint yields for at most this many `idle_timeout`s.
const YIELD_TIME_MULTIPLE: u32 = 6;

/// While no checkpoint can finish, the last `log_bytes` over this are kept for deletions.
const DELETION_LOG_DIVISOR: u64 = 32;

/// A clean stop merges a backlog of up to this size into the table files.
const MAX_SHUTDOWN_BACKLOG_BYTES: u64 = 512 << 10;

/// Limits on the steps of a checkpoint, in their cost.
struct Pace {
    /// What may be in flight. Any window admits one step.
    window_bytes: u64,
    bytes_per_second: f64,
    pause_end: Duration,
}

pub(super) struct RunningCheckpoint {
    pub checkpoint: Checkpoint,
    /// It starts once the log is durable up to here, the reads before `first_read_number` have
    /// completed, and the files of the replicas deleted up to `last_index` are being removed.
    required_position: u64,
    first_read_number: u64,
    pub last_index: LogIndex,
    pub overlay_bytes: u64,
    /// Its schedule starts at this fill level, so it can pause until then without any lag.
    slack_fill: u64,
    /// The growth of the fill level during which it should run.
    target_fill: u64,
    /// It yields to nothing from the earliest of these on. `continue_checkpoint` sets `yield_end`.
    trim_deadline: Option<Duration>,
    yield_end: Option<Duration>,
    /// A resync logs its blocks until this checkpoint or the next has created an image.
    pub is_awaited: bool,
    /// When its last step was due, and that step's cost.
    last_step: (Duration, u64),
    /// Set while it waits for nothing but the time of its next step.
    pub deadline: Option<Duration>,
}

impl Engine {
    pub(super) fn can_admit_record(&self) -> bool {
        match (&self.health, &self.running) {
            (StoreHealth::Failed(_), _) => false,
            // No checkpoint frees the log, so only what fits in it now can become durable.
            (StoreHealth::Full, _) => {
                self.log.get_used_bytes() + self.installs.get_reserved_log_bytes()
                    < self.config.log_bytes
            }
            (StoreHealth::Ready, _) if self.space.ledger.must_writers_wait() => false,
            (StoreHealth::Ready, None) => self.get_fill_level() < FULL,
            (StoreHealth::Ready, Some(running)) => self.get_lag(running) < MAX_LAG,
        }
    }

    pub(super) fn can_log_record(&self) -> bool {
        let StorageConfig { log_bytes, max_append_bytes, .. } = self.config;
        let reserved_bytes = self.installs.get_reserved_log_bytes();
        self.health != StoreHealth::Full
            || (self.get_active_log_bytes() + reserved_bytes + max_append_bytes <= log_bytes
                && self.log.get_used_bytes() + reserved_bytes
                    <= log_bytes - log_bytes / DELETION_LOG_DIVISOR)
    }

    /// Returns whether installs need no credit, because no checkpoint lags far behind the writers.
    pub fn is_on_schedule(&self) -> bool {
        self.running.as_ref().is_none_or(|running| self.get_lag(running) < MAX_BACKGROUND_LAG)
    }

    pub(super) fn can_admit_install(&self) -> bool {
        // A resync must not clear a damage mark that the next recovery would set again.
        let are_stamps_valid = self.restamp_checkpoint_count == 0;
        self.health == StoreHealth::Ready
            && self.can_admit_record()
            && self.installs.unfinished_bytes <= self.config.get_install_window_bytes()
            && (self.is_on_schedule() || self.installs.credit_bytes > 0)
            && are_stamps_valid
    }

    /// Returns how far the fill level is ahead of the checkpoint's progress.
    fn get_lag(&self, running: &RunningCheckpoint) -> u64 {
        let scheduled_fill = running.checkpoint.get_progress() * running.target_fill / FULL;
        self.get_fill_level().saturating_sub(running.slack_fill + scheduled_fill)
    }

    fn get_active_log_bytes(&self) -> u64 {
        self.log.get_end_position() - self.active_position
    }

    /// Returns how much of one checkpoint's memory or log space the active overlays use.
    fn get_fill_level(&self) -> u64 {
        let memory_level = self.replicas.active_bytes * FULL / (self.config.overlay_bytes / 2);
        let log_bytes = self.get_active_log_bytes();
        let log_level = log_bytes * FULL / self.config.get_checkpoint_log_bytes();
        // The data of unlogged installs rarely enters the log, but it must fit.
        let reserved_level = (log_bytes + self.installs.get_reserved_log_bytes()) * FULL
            / (self.config.log_bytes - self.config.max_append_bytes);
        memory_level.max(log_level).max(reserved_level)
    }

    fn convert_to_fill(&self, bytes: u64) -> u64 {
        bytes * FULL / (self.config.overlay_bytes / 2).min(self.config.get_checkpoint_log_bytes())
    }

    /// Returns the fill level at which a checkpoint starts. A small log or overlay has no slack.
    fn get_start_fill(&self) -> u64 {
        let replica_bytes = self.replicas.states.len() as u64 * START_BYTES_PER_REPLICA;
        let min_fill =
            self.convert_to_fill(replica_bytes).clamp(*START_FILL.start(), *START_FILL.end());
        self.convert_to_fill(self.config.min_checkpoint_bytes).clamp(min_fill, FULL)
    }

    /// Nodes whose writes began together would also checkpoint together. So the first checkpoint
    /// that the fill level starts comes at a random point, from a quarter of the usual level on.
    fn has_start_fill(&self) -> bool {
        let (fill_level, start_fill) = (self.get_fill_level(), self.get_start_fill());
        let min_fill = (start_fill / 4).max(self.convert_to_fill(MIN_STAGGERED_BYTES));
        fill_level >= start_fill
            || !self.pacer.is_staggered && fill_level >= min_fill && {
                let random = self.hasher.compute_digest(&self.next_checkpoint_number.to_le_bytes());
                fill_level >= min_fill + random as u64 % (start_fill - min_fill)
            }
    }

    pub(super) fn handle_step(&mut self, step: Step, result: OperationResult, now: Duration) {
        let running = self.running.as_mut().expect("a checkpoint outlives its operations");
        match result {
            Ok(output) => {
                if let Work::Operation(Operation::Write {
                    file: FileId::Image(_), segments, ..
                }) = &step.work
                {
                    let lengths = segments.iter().map(|segment| segment.get_length());
                    self.statistics.applied_bytes += lengths.sum::<u64>();
                }
                running.checkpoint.complete_step(&step, output);
            }
            // A failed sync may have dropped dirty pages, so its success on a retry proves nothing.
            Err(DiskError::NoSpace) if !step.is_sync() => {
                if !self.space.release_for_work(&step.work) {
                    self.health = StoreHealth::Full;
                    self.retry_deadline = Some(now + self.config.retry_interval);
                }
                running.checkpoint.retry_step(step);
            }
            Err(error) => {
                self.health = StoreHealth::Failed(format!("{}: {error}", step.work));
            }
        }
    }

    pub(super) fn schedule_checkpoint(&mut self, now: Duration) {
        self.pacer.record_fill_level(self.get_fill_level(), now);
        // A checkpoint replaces the table pages that reads have rebuilt.
        let invalid_page_count = self.replicas.tables.get_invalid_page_count();
        if self.replicas.active_bytes != self.observed_active_bytes
            || invalid_page_count != self.statistics.invalid_page_count
        {
            self.statistics.invalid_page_count = invalid_page_count;
            self.observed_active_bytes = self.replicas.active_bytes;
            let deadline = now + self.config.idle_timeout;
            // Only a checkpoint frees trimmed blocks, so light writes must not postpone it for ever.
            if self.space.ledger.has_active_trims() {
                self.trim_deadline
                    .get_or_insert(now + self.config.idle_timeout * TRIM_DELAY_MULTIPLE);
            }
            self.idle_deadline = Some(deadline.min(self.trim_deadline.unwrap_or(deadline)));
        }
        if self.running.as_ref().is_some_and(|running| running.checkpoint.is_complete()) {
            self.finish_checkpoint();
        }
        self.continue_punches(now);
        let is_idle = self.idle_deadline.is_some_and(|deadline| deadline <= now);
        let active_log_bytes = self.get_active_log_bytes();
        if active_log_bytes > self.config.log_bytes {
            self.health = StoreHealth::Failed(format!(
                "{active_log_bytes} bytes of records do not fit in a log of {} bytes",
                self.config.log_bytes
            ));
        } else if self.running.is_none()
            && (self.has_start_fill()
                || self.replicas.new_replica_bytes >= MAX_NEW_REPLICA_BYTES
                || is_idle
                || self.is_checkpoint_requested
                || self.restamp_checkpoint_count > 0
                || self.space.ledger.is_checkpoint_due()
                || self.is_shutting_down && self.punches.is_finished() && self.has_shutdown_work())
        {
            self.begin_checkpoint();
            if is_idle {
                self.replicas.tables.cache.release_pages();
            }
        }
    }

    pub(super) fn begin_checkpoint(&mut self) {
        self.close_install_batches();
        self.pacer.is_staggered = self.has_start_fill();
        // After a crash one checkpoint covers the log of two, which leaves less room.
        let target_fill = MAX_TOTAL_FILL.saturating_sub(self.get_fill_level()).min(FULL);
        // Installs take twice the bandwidth until a checkpoint has created their image.
        let is_awaited = std::mem::take(&mut self.is_checkpoint_requested);
        let target_fill = match is_awaited {
            true => target_fill.min(MAX_LAG + 2 * self.get_fill_level()),
            false => target_fill,
        };
        let end_fill = target_fill.saturating_sub(MAX_LAG);
        // A small checkpoint may still have much work on tables and trims.
        let work_fill = self.get_fill_level().max(self.get_start_fill().min(*START_FILL.end()));
        let target_fill = end_fill.min(work_fill * (FULL - MAX_LAG) / FULL);
        let stamp = Stamp { number: self.next_checkpoint_number, cursor: self.log.close_entries() };
        let anchor = self.log.append_anchor();
        let watermark =
            Watermark { label: self.label.clone(), stamp: Stamp { cursor: anchor, ..stamp } };
        let header = CheckpointHeader::new(self.label.clone(), stamp);
        let slot = self.next_checkpoint_slot;
        let frames = FrameWriter::new(
            header,
            slot,
            std::mem::take(&mut self.frame_history),
            &self.config.active_format,
        );
        let mut checkpoint = Checkpoint::new(frames, &watermark, self.seek_cost_bytes);
        let quota = self.choose_merge_quota();
        let may_defer_punches = !self.is_shutting_down && self.space.ledger.can_defer_punches();
        for state in self.replicas.states.values_mut() {
            checkpoint.add_replica(state, &self.hasher, quota, may_defer_punches);
            state.charged_bytes = 0;
        }
        self.punches.note_checkpoint(&self.replicas);
        self.running = Some(RunningCheckpoint {
            checkpoint,
            required_position: anchor.position,
            first_read_number: self.next_read_number,
            last_index: self.log.get_appended_index(),
            overlay_bytes: std::mem::take(&mut self.replicas.active_bytes),
            slack_fill: end_fill - target_fill,
            target_fill,
            trim_deadline: self.trim_deadline,
            yield_end: None,
            is_awaited,
            last_step: (Duration::ZERO, 0),
            deadline: None,
        });
        self.active_position = stamp.cursor.position;
        self.replicas.new_replica_bytes = 0;
        self.space.ledger.begin_checkpoint();
        self.next_checkpoint_number += 1;
        self.next_checkpoint_slot ^= 1;
        (self.observed_active_bytes, self.idle_deadline, self.trim_deadline) = (0, None, None);
    }

    pub(super) fn continue_checkpoint(&mut self, now: Duration) {
        self.retry_deadline.take_if(|deadline| *deadline <= now);
        let Some(mut running) = self.running.take() else { return };
        running.deadline = None;
        running.yield_end.get_or_insert(now + self.config.idle_timeout * YIELD_TIME_MULTIPLE);
        if self.can_continue(&running) {
            let Pace { window_bytes, bytes_per_second, pause_end } = self.choose_pace(&running);
            let get_due_time = |(time, cost_bytes): (Duration, u64)| {
                // A clean stop has no clock.
                pause_end.max(
                    time.min(now) + Duration::from_secs_f64(cost_bytes as f64 / bytes_per_second),
                )
            };
            while get_due_time(running.last_step) <= now
                && let Some(step) = running.checkpoint.poll_step(window_bytes)
            {
                let time = get_due_time(running.last_step).max(now.saturating_sub(MAX_STEP_CREDIT));
                running.last_step = (time, step.get_paced_bytes());
                self.start_step(step);
            }
            if !running.checkpoint.has_steps_in_flight() {
                running.deadline = Some(get_due_time(running.last_step));
            }
        }
        self.running = Some(running);
    }

    fn start_step(&mut self, step: Step) {
        match &step.work {
            Work::Operation(operation) => {
                self.submit_operation(operation.clone(), Purpose::Checkpoint(step));
            }
            Work::Table(work) => {
                let job_key = self.table_jobs.insert((work.start_job(), step));
                // Work that needs no I/O ends in the next `drive`, so that the window bounds it too.
                if let Some((step, result)) = self.poll_table_job(job_key) {
                    result.expect("only an operation can fail");
                    self.submit_operation(Operation::Yield, Purpose::Checkpoint(step));
                }
            }
        }
    }

    /// Returns the job's step and result once it has ended.
    pub(super) fn poll_table_job(
        &mut self,
        job_key: usize,
    ) -> Option<(Step, Result<(), DiskError>)> {
        let Self { table_jobs, operations, .. } = self;
        let submit =
            |key, next| operations.submit_operation(next, Purpose::TableJob { job_key, key });
        let result = table_jobs[job_key].0.poll_result(submit)?;
        Some((table_jobs.remove(job_key).1, result))
    }

    /// Returns whether a clean stop needs another checkpoint.
    pub(super) fn has_shutdown_work(&self) -> bool {
        self.has_unapplied_changes()
            || !self.has_merged_for_shutdown
                && (1..=MAX_SHUTDOWN_BACKLOG_BYTES).contains(&self.replicas.get_backlog_bytes())
    }

    fn choose_merge_quota(&mut self) -> MergeQuota {
        let (backlog_bytes, limit_bytes) =
            (self.replicas.get_backlog_bytes(), self.config.table_backlog_bytes);
        self.has_merged_for_shutdown = self.is_shutting_down
            && !self.has_unapplied_changes()
            && backlog_bytes <= MAX_SHUTDOWN_BACKLOG_BYTES;
        let kept_bytes = if self.has_merged_for_shutdown { 0 } else { limit_bytes };
        let kept_bytes = kept_bytes.min(self.space.get_max_backlog_bytes());
        let excess_bytes = backlog_bytes.saturating_sub(kept_bytes);
        MergeQuota {
            backlog_bytes,
            excess_bytes,
            is_forced: backlog_bytes > limit_bytes + self.config.max_excess_backlog_bytes,
        }
    }

    fn can_continue(&self, running: &RunningCheckpoint) -> bool {
        let is_recreated = |file: &FileId| {
            file.get_volume().is_some_and(|it| {
                self.replicas.states.contains_key(&it)
                    || self.deletions.iter().any(|later| later.volume == it)
            })
        };
        self.retry_deadline.is_none()
            && !self.space.ledger.is_releasing()
            && self.log.get_durable_position() >= running.required_position
            && !self.has_reads_before(running.first_read_number)
            && self.deletions.front().is_none_or(|deletion| deletion.index > running.last_index)
            && !self.removed_files.iter().any(is_recreated)
            && !self.installs.has_batches_up_to(running.last_index)
            && !self.punches.is_blocking_checkpoint()
    }

    fn choose_pace(&self, running: &RunningCheckpoint) -> Pace {
        let max_bytes = self.config.apply_window_bytes;
        let unlimited = Pace {
            window_bytes: max_bytes.max(1),
            bytes_per_second: f64::INFINITY,
            pause_end: Duration::ZERO,
        };
        // In these states a client or a resync waits for the end of the checkpoint.
        if self.is_shutting_down
            || self.health == StoreHealth::Full
            || self.restamp_checkpoint_count > 0
            || running.target_fill == 0
            || self.space.ledger.is_checkpoint_urgent()
        {
            return unlimited;
        }
        let lag = self.get_lag(running).min(MAX_BACKGROUND_LAG);
        let window_bytes = (max_bytes * lag / MAX_BACKGROUND_LAG * lag / MAX_BACKGROUND_LAG).max(1);
        if lag >= MAX_PACED_LAG {
            return Pace { window_bytes, ..unlimited };
        }
        // Only written bytes raise the lag, so light writes alone would never end the pauses.
        let yield_ends = [running.yield_end, running.trim_deadline, self.trim_deadline];
        let yield_end = yield_ends.into_iter().flatten().min().unwrap_or_default();
        let Rate { pause_end, fill_rate, share } =
            self.pacer.choose_rate(lag, yield_end, running.is_awaited);
        let cost_bytes = running.checkpoint.get_total_cost_bytes() as f64;
        let bytes_per_second = (fill_rate * cost_bytes / running.target_fill as f64)
            .max(self.config.min_apply_bytes_per_second as f64);
        Pace { window_bytes, bytes_per_second: bytes_per_second * share, pause_end }
    }

    pub(super) fn drop_applied_blocks(&mut self) {
        if self.applied_blocks.drop_some() {
            self.submit_operation(Operation::Yield, Purpose::DropBlocks);
        }
    }

    fn finish_checkpoint(&mut self) {
        let Some(running) = self.running.take() else { return };
        let frames = running.checkpoint.frames;
        self.frame_history = frames.history;
        for state in self.replicas.states.values_mut() {
            if let Some(frozen) = state.frozen.take() {
                state.stored.files = Some(frozen.files);
                state.stored.unpunched_blocks = frozen.unpunched_blocks;
                self.applied_blocks.add_overlay(frozen.overlay);
                if !frozen.deferred_blocks.is_empty() {
                    state.table.unpunched_blocks.lock().insert_all(&frozen.deferred_blocks);
                    self.punches.add_replica(state.table.volume);
                }
            }
        }
        self.drop_applied_blocks();
        self.log.trim_log(frames.header.stamp.cursor.position);
        self.replicas.tables.index_file.free_expired_blobs();
        if self.replicas.active_bytes == 0 {
            self.replicas.arena.release_chunks();
            self.installs.arena.release_chunks();
        }
        self.restamp_checkpoint_count = self.restamp_checkpoint_count.saturating_sub(1);
        self.statistics.checkpoint_count += 1;
        self.statistics.table_backlog_bytes = self.replicas.get_backlog_bytes();
        self.space.ledger.finish_checkpoint(frames.slot, frames.header.length);
        self.health = StoreHealth::Ready;
    }
}
