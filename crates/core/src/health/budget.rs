//! Limits the rate of one kind of verdict, by demanding more evidence for each one beyond it.

use std::time::Duration;

/// This many verdicts in a row need no additional evidence.
const BURST_COUNT: u32 = 4;
const MAX_LEVEL: u32 = 5;
/// Verdicts within this time share a cause, and count as one.
const EPISODE_DURATION: Duration = Duration::from_millis(100);

/// A token bucket that can be overdrawn, since a failed node must be ejected in any case.
pub struct Budget {
    refill_interval: Duration,
    /// When the bucket is full again.
    refill_time: Duration,
    episode_end: Duration,
}

impl Budget {
    pub fn new(refill_interval: Duration) -> Self {
        Self { refill_interval, refill_time: Duration::ZERO, episode_end: Duration::ZERO }
    }

    pub fn charge_verdict(&mut self, now: Duration) {
        if now >= self.episode_end {
            self.episode_end = now + EPISODE_DURATION;
            self.refill_time = (self.refill_time.max(now) + self.refill_interval)
                .min(now + self.refill_interval * (BURST_COUNT + MAX_LEVEL));
        }
    }

    /// Returns 1 while a token is left, and doubles with each missing one.
    pub fn get_multiple(&self, now: Duration) -> u32 {
        let debt = self.refill_time.saturating_sub(now);
        let used_count = debt.as_nanos().div_ceil(self.refill_interval.as_nanos()) as u32;
        let settled_count = used_count.saturating_sub(u32::from(now < self.episode_end));
        1 << (settled_count + 1).saturating_sub(BURST_COUNT).min(MAX_LEVEL)
    }
}
