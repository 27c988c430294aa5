//! The rate of a checkpoint while it is near its schedule.
//!
//! It follows the writers' mean rate and not their bursts, and pauses while commits are slow. Both
//! only use up lag: from `MAX_PACED_LAG` on, nothing here delays a checkpoint.

use std::time::Duration;

use crate::checkpoint::FULL;

pub const MAX_PACED_LAG: u64 = FULL * 12 / 100;
/// A checkpoint has the writers' rate until this fraction of `MAX_PACED_LAG` remains.
const STEADY_HEADROOM: f64 = 0.75;
/// The time constant of the writers' mean rate.
const AVERAGING_SECONDS: f64 = 4.0;
/// A commit that takes longer shows a saturated device. It is half of the default latency target.
const SLOW_COMMIT_TIME: Duration = Duration::from_millis(5);
/// The checkpoint then pauses for this multiple of that commit's duration.
const PAUSE_MULTIPLE: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct CheckpointPacer {
    /// The moving average of the fill level's growth each second.
    fill_rate: f64,
    last_sample: (Duration, u64),
    pause_end: Duration,
}

impl CheckpointPacer {
    /// A `fill_level` below the last one belongs to new overlays.
    pub fn record_fill_level(&mut self, fill_level: u64, now: Duration) {
        let (time, old_level) = std::mem::replace(&mut self.last_sample, (now, fill_level));
        let decay = 1.0 + now.saturating_sub(time).as_secs_f64() / AVERAGING_SECONDS;
        let growth = fill_level.saturating_sub(old_level) as f64;
        self.fill_rate = (self.fill_rate + growth / AVERAGING_SECONDS) / decay;
    }

    pub fn record_commit(&mut self, duration: Duration, now: Duration) {
        if duration > SLOW_COMMIT_TIME {
            self.pause_end = self.pause_end.max(now + (duration * PAUSE_MULTIPLE).min(MAX_PAUSE));
        }
    }

    /// Returns the time before which no step starts, and the fill that the steps make up for each
    /// second from then on. `lag` is below `MAX_PACED_LAG`.
    pub fn choose_rate(&self, lag: u64) -> (Duration, f64) {
        let headroom = 1.0 - lag as f64 / MAX_PACED_LAG as f64;
        (self.pause_end, self.fill_rate * (STEADY_HEADROOM / headroom).max(1.0))
    }
}
