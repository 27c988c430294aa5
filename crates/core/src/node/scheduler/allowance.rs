//! The rate that background I/O keeps while slow requests lose their time outside this node.
//!
//! A noisy network or a busy gateway can hold the p99 near the target or above it. Yielding to that gains
//! nothing, and the mean of such latencies varies too much for `Feedback` to find the cause. The
//! allowance rises while two comparisons both clear the background I/O:
//! - The node's own latencies have a small share of the tail load and of the typical latency. That covers its disk.
//! - The geometric mean latency is near its value without background I/O. That covers links and CPUs.

use std::time::Duration;

use super::feedback::{MAX_INTERVAL, MIN_INTERVAL, MIN_RATE, compute_tail_load};

/// The change of the allowance's logarithm per second, for an error of 1.
const GAIN: f64 = 2.0;
const MIN_ERROR: f64 = -4.0;
/// The allowance starts here once the error exceeds `MIN_START_ERROR`. Without work it stays here,
/// since a source's work has gaps.
const START_RATE: f64 = 8.0 * MIN_RATE;
const MIN_START_ERROR: f64 = 0.5;
/// A write waits for three nodes, so equal disks that cause the whole tail have a share of a third.
const MAX_LOCAL_SHARE: f64 = 0.12;
/// Bursts at a busy disk have long latencies and short commits, but their geometric means are closer.
const MAX_TYPICAL_LOCAL_SHARE: f64 = 0.35;
const TAIL_SECONDS: f64 = 1.0;
/// An interval in which the node's own tail load exceeds this, and its share, suspends the allowance.
const OVERLOAD_TAIL_LOAD: f64 = 6.0;
/// Below this tail load `Feedback` raises its own rate quickly.
const MIN_TAIL_LOAD: f64 = 0.4;
/// The geometric mean may exceed its reference by this logarithm, which is 25%.
const MAX_LOG_EXCESS: f64 = 0.2;
/// An interval that exceeds it by this one suspends the allowance.
const OVERLOAD_LOG_EXCESS: f64 = 0.45;
const MEAN_SECONDS: f64 = 0.1;
/// A queue that background I/O has left must not become the reference.
const DRAIN_SECONDS: f64 = 0.3;
/// The first reference is the mean of this time, in which the rate is still low.
const INITIAL_SECONDS: f64 = 1.0;
/// The time constant of the reference without background I/O, and of its decrease with it.
const REFERENCE_SECONDS: f64 = 1.5;
const REFERENCE_DECREASE_SECONDS: f64 = 20.0;

/// The sum and the count of one interval's values.
#[derive(Clone, Copy, Default)]
struct Mean(f64, u32);

impl Mean {
    fn add_value(&mut self, value: f64) {
        *self = Self(self.0 + value, self.1 + 1);
    }

    fn get_mean(self) -> Option<f64> {
        (self.1 > 0).then(|| self.0 / f64::from(self.1))
    }
}

#[derive(Clone, Default)]
struct Interval {
    start: Duration,
    tail_load: Mean,
    /// Of the writes' whole latency, as their owners have reported it.
    log_latency: Mean,
    /// Of the time that requests spent in this node.
    local_tail_load: Mean,
    local_log_latency: Mean,
}

#[derive(Clone, Default)]
pub struct Allowance {
    target_seconds: f64,
    max_rate: f64,
    rate: f64,
    is_suspended: bool,
    unloaded_seconds: f64,
    /// The time with latencies from owners, up to `INITIAL_SECONDS`.
    observed_seconds: f64,
    tail_load: f64,
    local_tail_load: f64,
    local_log_latency: Option<f64>,
    /// The recent mean of the latency's logarithm, and its reference.
    log_latencies: Option<(f64, f64)>,
    interval: Interval,
}

fn update_average(average: &mut f64, value: f64, seconds: f64, time_constant: f64) {
    *average += (value - *average) * seconds / (seconds + time_constant);
}

impl Allowance {
    pub fn new(latency_target: Duration, max_rate: f64) -> Self {
        let target_seconds = latency_target.as_secs_f64();
        Self { target_seconds, max_rate, rate: MIN_RATE, ..Self::default() }
    }

    pub fn get_rate(&self) -> f64 {
        if self.is_suspended { MIN_RATE } else { self.rate }
    }

    /// Returns the recent geometric mean latency, which counts only up to 1.6 times its reference.
    pub fn get_typical_seconds(&self) -> f64 {
        self.log_latencies.map_or(0.0, |(recent, _)| recent.exp())
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let tail_load = compute_tail_load(latency.as_secs_f64() / self.target_seconds);
        self.interval.tail_load.add_value(tail_load);
    }

    pub fn record_owner_latency(&mut self, latency: Duration) {
        self.interval.log_latency.add_value(latency.as_secs_f64().ln());
    }

    pub fn record_local_latency(&mut self, latency: Duration) {
        let seconds = latency.max(Duration::from_micros(1)).as_secs_f64();
        self.interval.local_tail_load.add_value(compute_tail_load(seconds / self.target_seconds));
        self.interval.local_log_latency.add_value(seconds.ln());
    }

    /// `is_rate_minimal` is set if the rate without the allowance is too low to affect the latency.
    pub fn adjust_rate(&mut self, has_demand: bool, is_rate_minimal: bool, now: Duration) {
        let elapsed = now - self.interval.start;
        let Some(tail_load) =
            self.interval.tail_load.get_mean().filter(|_| elapsed >= MIN_INTERVAL)
        else {
            return;
        };
        let interval =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        let seconds = elapsed.min(MAX_INTERVAL).as_secs_f64();
        update_average(&mut self.tail_load, tail_load, seconds, TAIL_SECONDS);
        let is_unloaded = !has_demand || (is_rate_minimal && self.rate < 2.0 * MIN_RATE);
        self.unloaded_seconds = if is_unloaded { self.unloaded_seconds + seconds } else { 0.0 };
        self.is_suspended = false;
        if let Some(local_load) = interval.local_tail_load.get_mean() {
            update_average(&mut self.local_tail_load, local_load, seconds, TAIL_SECONDS);
            self.is_suspended |= local_load > OVERLOAD_TAIL_LOAD.max(tail_load * MAX_LOCAL_SHARE);
        }
        if let Some(log_latency) = interval.local_log_latency.get_mean() {
            let average = self.local_log_latency.get_or_insert(log_latency);
            update_average(average, log_latency, seconds, TAIL_SECONDS);
        }
        if let Some(log_latency) = interval.log_latency.get_mean() {
            self.record_log_latency(log_latency, seconds);
        }
        let error = self.compute_error().clamp(MIN_ERROR, 1.0);
        let min_rate = if error > MIN_START_ERROR { START_RATE } else { MIN_RATE };
        let max_rate = match has_demand {
            true => self.max_rate,
            false => self.max_rate.min(START_RATE),
        };
        self.rate = (self.rate * (GAIN * error * seconds).exp()).max(min_rate).min(max_rate);
    }

    /// Returns a positive value if every comparison clears the background I/O.
    fn compute_error(&self) -> f64 {
        match self.log_latencies {
            Some((recent, reference)) if self.tail_load > MIN_TAIL_LOAD => {
                let typical_share = self.local_log_latency.map_or(0.0, |it| (it - recent).exp());
                let shares = [
                    (recent - reference) / MAX_LOG_EXCESS,
                    self.local_tail_load / self.tail_load / MAX_LOCAL_SHARE,
                    (typical_share / MAX_TYPICAL_LOCAL_SHARE).powi(4),
                ];
                1.0 - shares.into_iter().fold(0.0, f64::max)
            }
            _ => MIN_ERROR,
        }
    }

    fn record_log_latency(&mut self, log_latency: f64, seconds: f64) {
        let (recent, reference) = self.log_latencies.get_or_insert((log_latency, log_latency));
        self.is_suspended |= log_latency > *reference + OVERLOAD_LOG_EXCESS;
        let bounded_latency = log_latency.min(*reference + OVERLOAD_LOG_EXCESS);
        update_average(recent, bounded_latency, seconds, MEAN_SECONDS);
        if self.observed_seconds < INITIAL_SECONDS {
            update_average(reference, log_latency, seconds, self.observed_seconds);
            self.observed_seconds += seconds;
        } else if self.unloaded_seconds > DRAIN_SECONDS {
            update_average(reference, bounded_latency, seconds, REFERENCE_SECONDS);
        } else if recent < reference {
            update_average(reference, *recent, seconds, REFERENCE_DECREASE_SECONDS);
        }
    }
}
