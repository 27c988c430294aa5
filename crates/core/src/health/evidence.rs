//! Fixed-size statistics of one node's requests. A score of 1 suffices for a verdict.

use std::time::Duration;

use super::LatencySample;

/// Accumulates the excess of late requests over `TOLERATED_SHARE`, as a CUSUM test does.
///
/// An interval adds at most `MAX_INCREMENT`, so no single pause reaches a score of 1.
#[derive(Clone, Copy, Default)]
pub struct LateShare {
    score: f32,
    interval_end: Duration,
    late_count: u32,
    total_count: u32,
}

impl LateShare {
    const INTERVAL: Duration = Duration::from_millis(100);
    const TOLERATED_SHARE: f32 = 0.35;
    const MAX_INCREMENT: f32 = 0.145;

    pub fn record_sample(&mut self, is_late: bool, max_score: f32, now: Duration) -> f32 {
        self.late_count += u32::from(is_late);
        self.total_count += 1;
        if now >= self.interval_end {
            let excess = self.late_count as f32 / self.total_count as f32 - Self::TOLERATED_SHARE;
            let score = self.score + excess.min(Self::MAX_INCREMENT);
            // Sparse samples must not stretch the intervals.
            let interval_end = (self.interval_end + Self::INTERVAL).max(now + Self::INTERVAL / 2);
            *self = Self { score: score.clamp(0.0, max_score), interval_end, ..Self::default() };
        }
        self.score
    }
}

/// Accumulates the time for which the node's pauses blocked guests, beyond `TOLERATED_SHARE`.
///
/// A pause adds at most `MAX_INCREMENT`, however long it is and however many requests it delays.
#[derive(Clone, Copy, Default)]
pub struct BlockedTime {
    score: f32,
    /// By how much the score falls in a second without a pause.
    decay_rate: f32,
    pause_end: Duration,
}

impl BlockedTime {
    const TOLERATED_SHARE: f32 = 0.08;
    pub const MAX_INCREMENT: f32 = 0.34;

    pub fn get_score(&self, now: Duration) -> f32 {
        (self.score - now.saturating_sub(self.pause_end).as_secs_f32() * self.decay_rate).max(0.0)
    }

    /// A score of 1 takes at least `min_blocked_time`. Shorter lags than that belong to one pause
    /// while they are less than half of it apart.
    pub fn record_pause(
        &mut self,
        sample: LatencySample,
        min_blocked_time: Duration,
        max_score: f32,
    ) -> f32 {
        let lag = sample.get_lag().min(sample.get_end_time().saturating_sub(self.pause_end));
        if lag >= min_blocked_time || sample.start_time >= self.pause_end + min_blocked_time / 2 {
            let increment = lag.div_duration_f32(min_blocked_time).min(Self::MAX_INCREMENT);
            self.score = (self.get_score(sample.start_time) + increment).min(max_score);
            self.decay_rate = increment * Self::TOLERATED_SHARE / lag.as_secs_f32();
        }
        self.pause_end = self.pause_end.max(sample.get_end_time());
        self.score
    }
}

/// Averages the lags over time, so a pause counts by its length although it gives few samples.
#[derive(Clone, Copy, Default)]
pub struct MeanLags {
    pub short_term: Duration,
    pub long_term: Duration,
    last_end_time: Duration,
}

impl MeanLags {
    const SHORT_TIME_CONSTANT: Duration = Duration::from_secs(1);
    const LONG_TIME_CONSTANT: Duration = Duration::from_secs(8);
    /// A sample of a nearly idle node stands for this time, or for its latency if that is longer.
    const MAX_INTERVAL: Duration = Duration::from_millis(100);

    pub fn record_sample(&mut self, sample: LatencySample) {
        let interval = sample.get_end_time().saturating_sub(self.last_end_time);
        self.last_end_time += interval;
        let interval = interval.min(sample.latency.max(Self::MAX_INTERVAL));
        for (mean, time_constant) in [
            (&mut self.short_term, Self::SHORT_TIME_CONSTANT),
            (&mut self.long_term, Self::LONG_TIME_CONSTANT),
        ] {
            let weight = interval.div_duration_f64(interval + time_constant);
            *mean = mean.mul_f64(1.0 - weight) + sample.get_lag().mul_f64(weight);
        }
    }
}

/// Estimates the 99th percentile of the lags: there its steps up and down cancel.
#[derive(Default)]
pub struct TailLag {
    estimate: Duration,
    sample_count: u32,
}

impl TailLag {
    const MIN_ESTIMATE: Duration = Duration::from_millis(1);
    /// The steps shrink to a tenth of the estimate within this many samples.
    const SETTLED_COUNT: u32 = 450;

    pub fn get_estimate(&self) -> Duration {
        self.estimate
    }

    pub fn record_lag(&mut self, lag: Duration) {
        self.sample_count = Self::SETTLED_COUNT.min(self.sample_count + 1);
        let step = self.estimate / (1 + 9 * self.sample_count / Self::SETTLED_COUNT);
        let next =
            if lag > self.estimate { self.estimate + step } else { self.estimate - step / 100 };
        self.estimate = next.max(Self::MIN_ESTIMATE);
    }
}

/// Returns the lower median.
pub fn find_median<T: Copy + Default + PartialOrd>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable_by(|left, right| left.partial_cmp(right).expect("no value is NaN"));
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
