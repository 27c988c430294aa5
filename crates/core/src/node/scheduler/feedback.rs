//! Chooses the rate of background I/O from the latency of foreground requests.
//!
//! The rate is the highest of three:
//! - the one at which the p99 is just below the operator's target,
//! - the one that raises the latency by a small share of what it is during pauses,
//! - the minimum, with which the work finishes in bounded time.
//!
//! The node pauses only while the target permits no more than the minimum. Rates are costs per second.

use std::time::Duration;

use super::pause_comparison::{LatencySums, PauseComparison};

const MIB: f64 = (1 << 20) as f64;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// Background work always finishes.
const MIN_RATE: f64 = 8.0 * MIB;
/// The minimum under heavy load, relative to the cost of the foreground requests.
const MIN_SHARE: f64 = 0.125;
/// The rate stays within this multiple of the work that starts, so that a decrease has an effect.
const MAX_HEADROOM: f64 = 2.0;
/// A rate that is held at its required minimum counts as overdue despite its fluctuations.
const OVERDUE_MARGIN: f64 = 1.2;
/// The number of intervals that the mean of the background cost covers, and the other means.
const FAST_MEAN_LENGTH: f64 = 4.0;
const SLOW_MEAN_LENGTH: f64 = 20.0;

/// The rest of the target covers the time that a request spends outside the gateway's window.
const THRESHOLD_SHARE: f64 = 0.75;
/// A latency counts as at most this multiple of the threshold, so that one stall does not dominate.
const MAX_THRESHOLD_MULTIPLE: f64 = 1.5;
/// The logarithm of the increase in an interval whose latencies are far below the threshold.
const GAIN: f64 = 0.1;
/// An interval with fewer requests changes the rate less.
const FULL_GAIN_REQUEST_COUNT: f64 = 50.0;
/// Bounds the decrease in one interval. An interval above it may belong to a surge.
const MAX_TAIL_LOAD: f64 = 4.0;
/// The rest of a decrease cancels later increases, up to this much of the rate's logarithm. So
/// stalls that recur lower the rate although each one lowers it little.
const MAX_PENDING_DECREASE: f64 = 2.0;
/// A surge of this many intervals is no single stall, and stops the work for `PAUSE_PERIOD`. If it
/// continues for as long again, it has another cause, and the work resumes.
const MIN_SURGE_LENGTH: u32 = 3;

/// Pauses start at multiples of this in Unix time, so nodes that share a bottleneck pause together.
const PAUSE_PERIOD: Duration = Duration::from_secs(1);
const PAUSE_DURATION: Duration = Duration::from_millis(140);
/// Requests that complete in this first part of a pause have met the work that was in flight.
const DRAIN_DURATION: Duration = Duration::from_millis(40);
/// A node pauses for this long after the target has forced the rate to its minimum.
const YIELD_DURATION: Duration = Duration::from_secs(2);
/// The measurements of earlier work are discarded after this long without any.
const IDLE_RESET_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
struct Interval {
    start: Duration,
    /// With each outlier lowered to a limit.
    latencies: LatencySums,
    unclipped_latencies: LatencySums,
    /// The sum of `compute_tail_load` over the requests.
    tail_load: f64,
    foreground_cost: u64,
    background_cost: u64,
    required_cost: u64,
    /// Whether the rate delayed any work. A rate that did not is not raised.
    was_limiting: bool,
}

/// Returns a value whose mean is 1 if the p99 equals the threshold.
///
/// For exponential and log-normal latencies, the p99 is about twice the fourth root of the mean
/// fourth power. Unlike a count of slow requests, that mean uses every request.
fn compute_tail_load(threshold_multiple: f64) -> f64 {
    (2.0 * threshold_multiple.min(MAX_THRESHOLD_MULTIPLE)).powi(4)
}

#[derive(Clone)]
pub struct Feedback {
    threshold_seconds: f64,
    unix_time_origin: Duration,
    /// The rate that the latency target permits, or the minimum.
    target_rate: f64,
    pending_decrease: f64,
    comparison: PauseComparison,
    foreground_rate: f64,
    /// The mean over the intervals with background work.
    background_rate: f64,
    required_rate: f64,
    /// The intervals since work was first required. `required_rate` covers no earlier ones.
    required_interval_count: f64,
    last_demand: Option<Duration>,
    yield_end: Duration,
    surge_length: u32,
    hold_end: Duration,
    interval: Interval,
}

impl Feedback {
    pub fn new(latency_target: Duration, unix_time_origin: Duration) -> Self {
        Self {
            threshold_seconds: latency_target.as_secs_f64() * THRESHOLD_SHARE,
            unix_time_origin,
            target_rate: MIN_RATE,
            pending_decrease: 0.0,
            comparison: PauseComparison::default(),
            foreground_rate: 0.0,
            background_rate: 0.0,
            required_rate: 0.0,
            required_interval_count: 0.0,
            last_demand: None,
            yield_end: Duration::ZERO,
            surge_length: 0,
            hold_end: Duration::ZERO,
            interval: Interval::default(),
        }
    }

    fn get_min_rate(&self) -> f64 {
        MIN_RATE.max(self.foreground_rate * MIN_SHARE).max(self.required_rate)
    }

    pub fn get_rate(&self) -> f64 {
        if self.interval.start < self.hold_end {
            return self.get_min_rate();
        }
        let relative_rate = self.comparison.compute_permitted_rate(self.get_min_rate());
        let max_rate = self.background_rate * MAX_HEADROOM;
        self.target_rate.max(relative_rate.min(max_rate)).max(self.get_min_rate())
    }

    /// Returns whether less work starts than `require_cost` has asked for, or only just as much.
    pub fn is_overdue(&self) -> bool {
        self.background_rate < self.required_rate * OVERDUE_MARGIN
    }

    fn get_time_in_period(&self, time: Duration) -> Duration {
        Duration::from_nanos(
            ((self.unix_time_origin + time).as_nanos() % PAUSE_PERIOD.as_nanos()) as u64,
        )
    }

    /// Returns when to ask again, if no work may start now. Required work continues in a surge.
    pub fn find_pause_end(&self, now: Duration) -> Option<Duration> {
        if now < self.hold_end && self.required_rate < MIN_RATE {
            return Some(self.hold_end.min(now + ADJUSTMENT_INTERVAL));
        }
        let remaining = PAUSE_DURATION.saturating_sub(self.get_time_in_period(now));
        (now < self.yield_end && !remaining.is_zero()).then_some(now + remaining)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let seconds = latency.as_secs_f64();
        self.interval.tail_load += compute_tail_load(seconds / self.threshold_seconds);
        let max_seconds = (self.threshold_seconds * MAX_THRESHOLD_MULTIPLE)
            .max(self.comparison.get_outlier_seconds());
        self.interval.latencies.add_latency(seconds.min(max_seconds));
        self.interval.unclipped_latencies.add_latency(seconds);
    }

    pub fn record_foreground_cost(&mut self, cost: u64) {
        self.interval.foreground_cost += cost;
    }

    pub fn record_background_cost(&mut self, cost: u64) {
        self.interval.background_cost += cost;
    }

    pub fn refund_background_cost(&mut self, cost: u64) {
        self.interval.background_cost = self.interval.background_cost.saturating_sub(cost);
    }

    pub fn require_cost(&mut self, cost: u64) {
        self.interval.required_cost += cost;
    }

    /// Notes that background work is ready, and whether the rate delays it.
    pub fn record_demand(&mut self, is_delayed: bool, now: Duration) {
        if self.last_demand.replace(now).is_none_or(|time| now >= time + IDLE_RESET_TIME) {
            (self.target_rate, self.background_rate) = (MIN_RATE, MIN_RATE);
            (self.comparison, self.pending_decrease, self.required_interval_count) =
                Default::default();
        }
        self.interval.was_limiting |= is_delayed;
    }

    pub fn adjust_rate(&mut self, now: Duration) {
        let elapsed = now - self.interval.start;
        let is_measuring =
            |time| (DRAIN_DURATION..PAUSE_DURATION).contains(&self.get_time_in_period(time));
        let was_measuring = is_measuring(self.interval.start);
        if elapsed.is_zero()
            || (elapsed < ADJUSTMENT_INTERVAL && was_measuring == is_measuring(now))
        {
            return;
        }
        let interval =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        let interval_count = elapsed.div_duration_f64(ADJUSTMENT_INTERVAL);
        let update_mean = |mean: &mut f64, cost: u64, length: f64| {
            let weight = interval_count / length.max(interval_count);
            *mean += (cost as f64 / elapsed.as_secs_f64() - *mean) * weight;
        };
        update_mean(&mut self.foreground_rate, interval.foreground_cost, SLOW_MEAN_LENGTH);
        if interval.required_cost > 0 || self.required_interval_count > 0.0 {
            self.required_interval_count += interval_count;
        }
        let length = self.required_interval_count.clamp(FAST_MEAN_LENGTH, SLOW_MEAN_LENGTH);
        update_mean(&mut self.required_rate, interval.required_cost, length);

        self.detect_surge(&interval, now);
        if interval.background_cost > 0 || interval.was_limiting {
            update_mean(&mut self.background_rate, interval.background_cost, FAST_MEAN_LENGTH);
            let rate = interval.background_cost as f64 / elapsed.as_secs_f64();
            self.comparison.add_active_interval(interval.latencies, rate);
            if interval.start >= self.hold_end {
                self.update_target_rate(&interval, now);
            }
        } else if was_measuring && interval.start < self.yield_end {
            self.comparison.add_paused_interval(interval.latencies);
        }
    }

    fn detect_surge(&mut self, interval: &Interval, now: Duration) {
        let is_surging = interval.tail_load > interval.latencies.count * MAX_TAIL_LOAD
            && self.comparison.is_surge(interval.unclipped_latencies);
        self.surge_length = if is_surging { self.surge_length.saturating_add(1) } else { 0 };
        if self.surge_length == MIN_SURGE_LENGTH {
            self.hold_end = now + PAUSE_PERIOD;
        } else if self.surge_length == 2 * MIN_SURGE_LENGTH {
            self.hold_end = now;
        }
    }

    fn update_target_rate(&mut self, interval: &Interval, now: Duration) {
        let request_count = interval.latencies.count;
        let gain = GAIN * (request_count / FULL_GAIN_REQUEST_COUNT).min(1.0).sqrt();
        let tail_load = interval.tail_load / request_count.max(1.0);
        let full_step = gain * (1.0 - tail_load);
        let step = match full_step > 0.0 {
            true => (full_step - self.pending_decrease).max(0.0),
            false => full_step.max(GAIN * (1.0 - MAX_TAIL_LOAD)),
        };
        self.pending_decrease =
            (self.pending_decrease + step - full_step).min(MAX_PENDING_DECREASE);
        if step < 0.0 || interval.was_limiting {
            let max_rate = self.background_rate * MAX_HEADROOM;
            self.target_rate = (self.target_rate * step.exp()).min(max_rate);
        }
        if self.target_rate < self.get_min_rate() {
            (self.target_rate, self.pending_decrease) = (self.get_min_rate(), 0.0);
            if step < 0.0 {
                self.yield_end = now + YIELD_DURATION;
            }
        }
    }
}

#[cfg(test)]
mod tests;
