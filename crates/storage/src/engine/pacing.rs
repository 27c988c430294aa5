//! The rate of a checkpoint while it is near its schedule.
//!
//! It follows the writers' mean rate and not their bursts, and yields to slow commits and to resyncs.
//! That only uses up slack and lag: from `MAX_PACED_LAG` on, nothing here delays a checkpoint.

use std::time::Duration;

use crate::checkpoint::FULL;

pub const MAX_PACED_LAG: u64 = FULL * 12 / 100;
/// At the least lag, a checkpoint has this fraction of the writers' rate. So a steady lag is 3%.
const MIN_RATE_FRACTION: f64 = 0.75;
/// The time constant of the writers' mean rate.
const AVERAGING_SECONDS: f64 = 4.0;
/// A commit that takes longer shows a saturated device. It is half of the default latency target.
const SLOW_COMMIT_TIME: Duration = Duration::from_millis(5);
/// The checkpoint then pauses for this multiple of that commit's duration.
const PAUSE_MULTIPLE: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// Commits that exceed `SLOW_COMMIT_TIME` by this much in all take away the whole rate, which returns
/// linearly in `RECOVERY_SECONDS`. So the rate settles where commits are slow for 0.5% of the time.
const MAX_EXCESS_SECONDS: f64 = 0.04;
const RECOVERY_SECONDS: f64 = 8.0;
/// A checkpoint keeps a sixteenth of its rate, so that its next step has a near deadline.
const MAX_BACKOFF: f64 = 15.0 / 16.0;
/// A checkpoint without lag pauses for this long after the I/O of a resync. It covers the gaps
/// between the requests that one source receives.
const RESYNC_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CheckpointPacer {
    /// The moving average of the fill level's growth each second.
    fill_rate: f64,
    last_sample: (Duration, u64),
    pause_end: Duration,
    /// The fraction of its rate that a checkpoint without lag gives up.
    backoff: f64,
    /// The end of the last slow commit. Concurrent ones count once.
    slow_commit_end: Duration,
    /// The node has done I/O for a resync since the last sample.
    has_resync_io: bool,
    resync_pause_end: Duration,
    /// The fill level has started the last checkpoint, so its time is unrelated to other nodes'.
    pub is_staggered: bool,
}

/// The limit on the steps of a checkpoint.
pub struct Rate {
    /// No step starts before this time.
    pub pause_end: Duration,
    /// The fill that the steps make up for each second.
    pub fill_rate: f64,
    /// The fraction of that, or of the minimum rate, that is used.
    pub share: f64,
}

impl CheckpointPacer {
    /// A `fill_level` below the last one belongs to new overlays.
    pub fn record_fill_level(&mut self, fill_level: u64, now: Duration) {
        let (time, old_level) = std::mem::replace(&mut self.last_sample, (now, fill_level));
        let seconds = now.saturating_sub(time).as_secs_f64();
        let growth = fill_level.saturating_sub(old_level) as f64;
        self.fill_rate =
            (self.fill_rate + growth / AVERAGING_SECONDS) / (1.0 + seconds / AVERAGING_SECONDS);
        self.backoff = (self.backoff - seconds / RECOVERY_SECONDS).max(0.0);
        if std::mem::take(&mut self.has_resync_io) {
            self.resync_pause_end = now + RESYNC_PAUSE;
        }
    }

    pub fn record_resync_io(&mut self) {
        self.has_resync_io = true;
    }

    pub fn record_commit(&mut self, duration: Duration, now: Duration) {
        if duration > SLOW_COMMIT_TIME {
            self.pause_end = self.pause_end.max(now + (duration * PAUSE_MULTIPLE).min(MAX_PAUSE));
            let uncounted = now.saturating_sub(std::mem::replace(&mut self.slow_commit_end, now));
            let excess_seconds = (duration - SLOW_COMMIT_TIME).min(uncounted).as_secs_f64();
            self.backoff = (self.backoff + excess_seconds / MAX_EXCESS_SECONDS).min(MAX_BACKOFF);
        }
    }

    /// `lag` is below `MAX_PACED_LAG`. The checkpoint yields only until `yield_end`, and not to a
    /// resync if it `is_awaited` by one.
    pub fn choose_rate(&self, lag: u64, yield_end: Duration, is_awaited: bool) -> Rate {
        let resync_pause_end = if is_awaited { Duration::ZERO } else { self.resync_pause_end };
        let backoff = if self.last_sample.0 < yield_end { self.backoff } else { 0.0 };
        let headroom = 1.0 - lag as f64 / MAX_PACED_LAG as f64;
        let (pause_end, fill_rate, share) = match lag {
            0 => (self.pause_end.max(resync_pause_end), self.fill_rate, 1.0 - backoff),
            _ => (self.pause_end, self.fill_rate * MIN_RATE_FRACTION / headroom, 1.0),
        };
        Rate { pause_end: pause_end.min(yield_end), fill_rate, share }
    }
}
