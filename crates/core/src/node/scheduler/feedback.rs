//! Chooses the rate of background I/O from the latency of foreground requests.
//!
//! The rate settles where a small share of requests exceeds a threshold just below the operator's
//! target. A sudden surge of the latency resets the rate. If the foreground load alone exceeds the
//! threshold, the rate settles where it raises the latency by a small share.
//!
//! While the rate is being held back, short pauses measure the latency without
//! it, so it yields only to latency that it causes. Rates are costs per second.

use std::time::Duration;

use super::{baseline::Baseline, slow_share::SlowShare};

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
/// The weights of one interval in the mean of the background cost, and in the other means.
const FAST_MEAN_WEIGHT: f64 = 0.25;
const SLOW_MEAN_WEIGHT: f64 = 0.05;

/// The rest of the target covers the time that a request spends outside the gateway's window.
const THRESHOLD_SHARE: f64 = 0.75;
/// A surge that lasts this many intervals is no single stall. It holds the rate at its minimum for
/// `SURGE_HOLD_DURATION`, in which a pause measures the new baseline. Then the rate ramps up again.
const MIN_SURGE_LENGTH: u32 = 3;
const SURGE_HOLD_DURATION: Duration = PAUSE_PERIOD;

/// During the ramp-up each request raises the rate by this share, up to `MAX_RAMP_FACTOR` in one
/// interval. A node that sees few requests ramps up slowly, because it would notice harm late.
const RAMP_SHARE: f64 = 0.01;
const MAX_RAMP_FACTOR: f64 = 1.2;
/// The ramp-up ends once consecutive intervals have asked for this decrease in total.
const RAMP_END_FACTOR: f64 = 0.7;
/// Undoes the ramp-up's last increases, whose effect had not been measured yet.
const OVERSHOOT_FACTOR: f64 = 0.5;

/// Pauses start at multiples of this in Unix time, so nodes that share a bottleneck pause together.
const PAUSE_PERIOD: Duration = Duration::from_secs(1);
const PAUSE_DURATION: Duration = Duration::from_millis(140);
/// Requests that complete in this first part of a pause have met the work that was in flight.
const DRAIN_DURATION: Duration = Duration::from_millis(40);
/// A node pauses for this long after latency has limited its work.
const YIELD_DURATION: Duration = Duration::from_secs(4);
/// Other nodes' background work, and checkpoints, affect latency for this long after this node's.
const SETTLING_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
struct Interval {
    start: Duration,
    sample_count: u64,
    foreground_cost: u64,
    background_cost: u64,
    required_cost: u64,
    /// Whether the rate delayed any work. A rate that did not is not raised.
    was_limiting: bool,
}

#[derive(Clone)]
pub struct Feedback {
    threshold_seconds: f64,
    unix_time_origin: Duration,
    baseline: Baseline,
    slow_share: SlowShare,
    rate: f64,
    foreground_rate: f64,
    /// The mean over the intervals with background work.
    background_rate: f64,
    required_rate: f64,
    last_demand: Option<Duration>,
    yield_end: Duration,
    hold_end: Duration,
    /// The pending decrease while the rate ramps up.
    ramp_factor: Option<f64>,
    interval: Interval,
}

impl Feedback {
    pub fn new(latency_target: Duration, unix_time_origin: Duration) -> Self {
        let threshold_seconds = latency_target.as_secs_f64() * THRESHOLD_SHARE;
        Self {
            threshold_seconds,
            unix_time_origin,
            baseline: Baseline::new(threshold_seconds),
            slow_share: SlowShare::default(),
            rate: MIN_RATE,
            foreground_rate: 0.0,
            background_rate: 0.0,
            required_rate: 0.0,
            last_demand: None,
            yield_end: Duration::ZERO,
            hold_end: Duration::ZERO,
            ramp_factor: None,
            interval: Interval::default(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Returns whether less work starts than `require_cost` has asked for.
    pub fn is_overdue(&self) -> bool {
        self.background_rate < self.required_rate * OVERDUE_MARGIN
    }

    /// Returns zero unless the foreground load alone exceeds the threshold.
    pub fn get_baseline(&self) -> Duration {
        self.baseline.get_measurement().unwrap_or_default()
    }

    pub fn adopt_baseline(&mut self, baseline: Duration) {
        self.baseline.adopt_measurement(baseline);
    }

    fn is_settled(&self, now: Duration) -> bool {
        self.last_demand.is_none_or(|time| now >= time + SETTLING_TIME)
    }

    fn get_time_in_period(&self, time: Duration) -> Duration {
        Duration::from_nanos(
            ((self.unix_time_origin + time).as_nanos() % PAUSE_PERIOD.as_nanos()) as u64,
        )
    }

    /// Returns the end of the present pause, if there is one.
    pub fn find_pause_end(&self, now: Duration) -> Option<Duration> {
        let remaining = PAUSE_DURATION.saturating_sub(self.get_time_in_period(now));
        (now < self.yield_end && !remaining.is_zero()).then_some(now + remaining)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let seconds = latency.as_secs_f64();
        self.interval.sample_count += 1;
        self.slow_share.record_request(seconds > self.threshold_seconds);
        self.baseline.record_latency(seconds);
    }

    pub fn record_foreground_cost(&mut self, cost: u64) {
        self.interval.foreground_cost += cost;
    }

    pub fn record_background_cost(&mut self, cost: u64) {
        self.interval.background_cost += cost;
    }

    pub fn require_cost(&mut self, cost: u64) {
        self.interval.required_cost += cost;
    }

    /// Notes that background work is ready, and whether the rate delays it.
    pub fn record_demand(&mut self, is_delayed: bool, now: Duration) {
        if self.is_settled(now) {
            (self.rate, self.background_rate, self.ramp_factor) = (MIN_RATE, MIN_RATE, Some(1.0));
            self.baseline.start_comparison();
        }
        self.last_demand = Some(now);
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
        let update_mean = |mean: &mut f64, cost: u64, weight: f64| {
            let weight = (weight * elapsed.div_duration_f64(ADJUSTMENT_INTERVAL)).min(1.0);
            *mean += (cost as f64 / elapsed.as_secs_f64() - *mean) * weight;
        };
        update_mean(&mut self.foreground_rate, interval.foreground_cost, SLOW_MEAN_WEIGHT);
        update_mean(&mut self.required_rate, interval.required_cost, SLOW_MEAN_WEIGHT);

        let is_active = interval.background_cost > 0 || interval.was_limiting;
        if self.is_settled(now) {
            self.baseline.finish_idle_interval();
        } else if was_measuring && !is_active {
            self.baseline.finish_paused_interval();
        } else if !is_active {
            self.baseline.discard_interval();
        }
        if is_active {
            update_mean(&mut self.background_rate, interval.background_cost, FAST_MEAN_WEIGHT);
            self.update_rate(&interval, now);
        } else {
            self.slow_share.discard_requests();
        }
    }

    fn update_rate(&mut self, interval: &Interval, now: Duration) {
        let (absolute, relative) = (self.slow_share.take_factor(), self.baseline.take_factor());
        let is_relative = self.baseline.exceeds_threshold();
        let mut factor = if is_relative { relative } else { absolute };
        let ramp_factor = self.ramp_factor.map(|pending| (pending * factor).min(1.0));
        self.ramp_factor = ramp_factor
            .filter(|&pending| pending >= if is_relative { 1.0 } else { RAMP_END_FACTOR });
        if self.ramp_factor.is_some() {
            factor = factor.min(1.0)
                * MAX_RAMP_FACTOR.min(1.0 + RAMP_SHARE * interval.sample_count as f64);
        } else if ramp_factor.is_some() {
            factor *= OVERSHOOT_FACTOR;
        } else if interval.was_limiting && (factor < 1.0 || is_relative) {
            self.yield_end = now + YIELD_DURATION;
        }
        if self.baseline.get_surge_length() == MIN_SURGE_LENGTH {
            (self.hold_end, self.yield_end) = (now + SURGE_HOLD_DURATION, now + YIELD_DURATION);
        }
        if now < self.hold_end {
            (self.rate, self.ramp_factor) = (MIN_RATE, Some(1.0));
        } else if factor < 1.0 || interval.was_limiting {
            self.rate = (self.rate * factor).min(self.background_rate * MAX_HEADROOM);
        }
        self.rate =
            self.rate.max(MIN_RATE).max(self.foreground_rate * MIN_SHARE).max(self.required_rate);
    }
}

#[cfg(test)]
mod tests;
