//! When checkpoints start, how fast they run, and when writers must wait for them.
//!
//! Changes collect in the active overlays. When those are full, a checkpoint freezes and applies
//! them while new ones fill. Appends are admitted in proportion to that checkpoint's progress, so
//! overload slows writers evenly instead of stopping them once per checkpoint.

use std::time::Duration;

use mirrorvol_core::store::{LogIndex, StoreHealth};

use super::{Engine, Purpose};
use crate::{
    checkpoint::{Checkpoint, Step},
    config::StorageConfig,
    disk::{DiskError, FileId, Operation},
    format::{Stamp, checkpoint::CheckpointHeader, stamp::Watermark},
};

/// Fill levels and progress are in thousandths.
const FULL: u64 = 1000;
/// The fill level that writers may reach before a checkpoint has made any progress.
const INITIAL_ALLOWANCE: u64 = 150;

pub(super) struct RunningCheckpoint {
    pub checkpoint: Checkpoint,
    /// It starts once the log is durable up to here, the reads before `first_read_number` have
    /// completed, and the files of the replicas deleted up to `last_index` are gone.
    required_position: u64,
    first_read_number: u64,
    pub last_index: LogIndex,
    pub overlay_bytes: u64,
}

impl Engine {
    pub(super) fn can_admit_record(&self) -> bool {
        let StorageConfig { log_bytes, max_append_bytes, .. } = self.config;
        match (&self.health, &self.running) {
            (StoreHealth::Failed(_), _) => false,
            // No checkpoint frees the log, so only what fits in it now can become durable.
            (StoreHealth::Full, _) => {
                self.get_active_log_bytes() + max_append_bytes <= log_bytes
                    && self.log.get_used_bytes() <= log_bytes - log_bytes / 16
            }
            (StoreHealth::Ready, None) => self.get_fill_level() < FULL,
            (StoreHealth::Ready, Some(running)) => {
                let earned = running.checkpoint.get_progress() * (FULL - INITIAL_ALLOWANCE) / FULL;
                self.get_fill_level() < INITIAL_ALLOWANCE + earned
            }
        }
    }

    pub(super) fn can_admit_install(&self) -> bool {
        // This leaves foreground writes at least half of the initial allowance.
        let is_on_schedule = self.running.as_ref().is_none_or(|running| {
            self.get_fill_level()
                < INITIAL_ALLOWANCE / 2 + running.checkpoint.get_progress() * 3 / 4
        });
        // A resync must not clear a damage mark that the next recovery would set again.
        let are_stamps_valid = self.restamp_checkpoint_count == 0;
        self.health == StoreHealth::Ready
            && self.can_admit_record()
            && is_on_schedule
            && are_stamps_valid
    }

    fn get_active_log_bytes(&self) -> u64 {
        self.log.get_end_position() - self.active_position
    }

    /// Returns how much of one checkpoint's memory or log space the active overlays use.
    fn get_fill_level(&self) -> u64 {
        let memory_level = self.replicas.active_bytes * FULL / (self.config.overlay_bytes / 2);
        memory_level
            .max(self.get_active_log_bytes() * FULL / self.config.get_checkpoint_log_bytes())
    }

    pub(super) fn handle_step(&mut self, step: Step, error: Option<DiskError>, now: Duration) {
        let running = self.running.as_mut().expect("a checkpoint outlives its operations");
        match error {
            None => {
                if let Operation::Write { file: FileId::Image(_), segments, .. } = &step.operation {
                    let lengths = segments.iter().map(|segment| segment.get_length());
                    self.statistics.applied_bytes += lengths.sum::<u64>();
                }
                running.checkpoint.complete_step(&step);
            }
            // A failed sync may have dropped dirty pages, so its success on a retry proves nothing.
            Some(DiskError::NoSpace) if !step.operation.is_sync() => {
                running.checkpoint.retry_step(step);
                self.health = StoreHealth::Full;
                self.retry_deadline = Some(now + self.config.retry_interval);
            }
            Some(error) => {
                self.health = StoreHealth::Failed(format!("{}: {error}", step.operation));
            }
        }
    }

    pub(super) fn schedule_checkpoint(&mut self, now: Duration) {
        if self.replicas.active_bytes != self.observed_active_bytes {
            self.observed_active_bytes = self.replicas.active_bytes;
            self.idle_deadline = Some(now + self.config.idle_timeout);
        }
        if self.running.as_ref().is_some_and(|running| running.checkpoint.is_complete()) {
            self.finish_checkpoint();
        }
        let active_log_bytes = self.get_active_log_bytes();
        if active_log_bytes > self.config.log_bytes {
            self.health = StoreHealth::Failed(format!(
                "{active_log_bytes} bytes of records do not fit in a log of {} bytes",
                self.config.log_bytes
            ));
        } else if self.running.is_none()
            && (self.get_fill_level() >= FULL
                || self.idle_deadline.is_some_and(|deadline| deadline <= now)
                || self.restamp_checkpoint_count > 0
                || self.is_shutting_down && self.has_unapplied_changes())
        {
            self.begin_checkpoint();
        }
    }

    pub(super) fn begin_checkpoint(&mut self) {
        let stamp = Stamp { number: self.next_checkpoint_number, cursor: self.log.close_entries() };
        let anchor = self.log.append_anchor();
        let watermark =
            Watermark { label: self.label.clone(), stamp: Stamp { cursor: anchor, ..stamp } };
        let header = CheckpointHeader::new(self.label.clone(), stamp);
        let mut checkpoint =
            Checkpoint::new(header, self.next_checkpoint_slot, &watermark, self.seek_cost_bytes);
        for state in self.replicas.states.values_mut() {
            checkpoint.add_replica(state, &self.hasher);
        }
        self.running = Some(RunningCheckpoint {
            checkpoint,
            required_position: anchor.position,
            first_read_number: self.next_read_number,
            last_index: self.log.get_appended_index(),
            overlay_bytes: std::mem::take(&mut self.replicas.active_bytes),
        });
        self.active_position = stamp.cursor.position;
        self.next_checkpoint_number += 1;
        self.next_checkpoint_slot ^= 1;
        (self.observed_active_bytes, self.idle_deadline) = (0, None);
    }

    pub(super) fn continue_checkpoint(&mut self, now: Duration) {
        let Some(running) = &self.running else { return };
        self.retry_deadline.take_if(|deadline| *deadline <= now);
        if self.retry_deadline.is_some()
            || self.log.get_durable_position() < running.required_position
            || self.has_reads_before(running.first_read_number)
            || self.deletions.front().is_some_and(|deletion| deletion.index <= running.last_index)
            || self.removal_count > 0
        {
            return;
        }
        // The window opens as writers gain on the checkpoint, which aims to finish at 75% fill.
        let lag =
            (self.get_fill_level() * 4 / 3 + 25).saturating_sub(running.checkpoint.get_progress());
        let window_bytes = match self.is_shutting_down {
            true => self.config.apply_window_bytes,
            false => {
                self.config.apply_window_bytes * lag.min(INITIAL_ALLOWANCE) / INITIAL_ALLOWANCE
            }
        };
        let window_bytes = window_bytes.max(self.config.apply_window_bytes / 8).max(1);
        while let Some(step) =
            self.running.as_mut().and_then(|running| running.checkpoint.poll_step(window_bytes))
        {
            self.submit_operation(step.operation.clone(), Purpose::Checkpoint(step));
        }
    }

    fn finish_checkpoint(&mut self) {
        let Some(running) = self.running.take() else { return };
        let stamp = running.checkpoint.get_header().stamp;
        for state in self.replicas.states.values_mut() {
            if let Some(frozen) = state.frozen.take() {
                state.stored.files = Some(frozen.files);
            }
        }
        self.log.trim_log(stamp.cursor.position);
        if self.replicas.active_bytes == 0 {
            self.replicas.arena.release_chunks();
        }
        self.restamp_checkpoint_count = self.restamp_checkpoint_count.saturating_sub(1);
        self.statistics.checkpoint_count += 1;
        self.health = StoreHealth::Ready;
    }
}
