//! The overall progress of a series of moves, as one controller has observed it.

use std::{collections::HashSet, time::Duration};

use mirrorvol_api::MoveSummary;
use mirrorvol_core::{id::VolumeId, record::VolumeRecord};

/// A move that starts this long after the last one has ended begins a new series.
const MAX_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct MoveMeter {
    moving_volumes: HashSet<VolumeId>,
    finished_count: usize,
    start_time: Duration,
    last_end_time: Duration,
}

impl MoveMeter {
    /// `record` is `None` if the volume `id` was deleted.
    pub fn record_change(&mut self, id: VolumeId, record: Option<&VolumeRecord>, now: Duration) {
        if record
            .is_some_and(|record| record.membership.assignments.iter().any(|it| it.is_retiring))
        {
            if self.is_between_series(now) {
                (self.finished_count, self.start_time) = (0, now);
            }
            self.moving_volumes.insert(id);
        } else if self.moving_volumes.remove(&id) {
            self.finished_count += usize::from(record.is_some());
            self.last_end_time = now;
        }
    }

    fn is_between_series(&self, now: Duration) -> bool {
        self.moving_volumes.is_empty()
            && (self.finished_count == 0 || now > self.last_end_time + MAX_PAUSE)
    }

    pub fn summarize_moves(&self, planned_count: usize, now: Duration) -> MoveSummary {
        let running_count = self.moving_volumes.len();
        let remaining_count = (running_count + planned_count) as u64;
        let is_idle = remaining_count == 0 || self.is_between_series(now);
        let finished_count = if is_idle { 0 } else { self.finished_count };
        let elapsed_millis = now.saturating_sub(self.start_time).as_millis() as u64;
        let remaining_millis =
            (elapsed_millis * remaining_count).checked_div(finished_count as u64);
        let remaining_seconds = remaining_millis.map(|millis| millis.div_ceil(1000));
        MoveSummary { finished_count, running_count, planned_count, remaining_seconds }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Fleet;

    #[test]
    fn series_counts_finished_moves_and_starts_again_after_a_pause() {
        let idle = Fleet::with_one_volume(3, 1).get_record().clone();
        let mut moving = idle.clone();
        moving.membership.assignments[0].is_retiring = true;
        let mut meter = MoveMeter::default();
        let mut summarize_after = |id, record, seconds| {
            let now = Duration::from_secs(seconds);
            meter.record_change(VolumeId(id), record, now);
            let summary = meter.summarize_moves(3, now);
            (summary.finished_count, summary.running_count, summary.remaining_seconds)
        };
        assert_eq!(summarize_after(1, Some(&moving), 100), (0, 1, None));
        assert_eq!(summarize_after(1, Some(&idle), 110), (1, 0, Some(30)));
        assert_eq!(summarize_after(2, Some(&moving), 111), (1, 1, Some(44)));
        assert_eq!(summarize_after(2, None, 112), (1, 0, Some(36)));
        assert_eq!(summarize_after(3, Some(&moving), 200), (0, 1, None));
    }
}
