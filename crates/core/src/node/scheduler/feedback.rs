//! Chooses the rate of background I/O from the latency of foreground requests.
//!
//! One integrator keeps the estimated p99 below the latency target. If that takes the rate too low, a
//! probe holds `MIN_RATE` to find the cause. If the p99 stays near the target or above it in two probes,
//! background I/O is not the cause, and the integrator instead keeps the mean latency near the lowest
//! recent one, and stalls near their share of the probes. Rates are costs per second.

use std::time::Duration;

const MIB: f64 = (1 << 20) as f64;
/// Background work always finishes.
pub const MIN_RATE: f64 = MIB;
const INITIAL_RATE: f64 = 8.0 * MIB;
const MAX_RATE: f64 = 4096.0 * MIB;
/// The rate rises up to this multiple of the work that starts.
const MAX_HEADROOM: f64 = 3.0;
/// The time constant of that work's mean rate.
const USAGE_SECONDS: f64 = 0.2;

pub const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// An interval without a request ends after this long, and does not change the integrator.
pub const MAX_INTERVAL: Duration = Duration::from_millis(250);
/// The measurements of earlier work are discarded after this long without any.
const IDLE_RESET_TIME: Duration = Duration::from_secs(15);

/// The share of the latency target that the p99 may reach at `MIN_RATE`. The rest covers the time
/// that a request spends outside the gateway.
const THRESHOLD_SHARE: f64 = 0.9;
/// That share falls by this much for each doubling of the rate, so that nodes which share a
/// bottleneck converge to equal rates.
const THRESHOLD_SHARE_PER_DOUBLING: f64 = 0.025;
/// It is higher by this much at `MIN_RATE`, and by half as much at twice that rate. So a p99 just
/// below the target does not stop the work.
const LOW_RATE_SHARE: f64 = 0.15;
/// A latency counts as at most this multiple of the threshold, so that one stall does not dominate.
const MAX_THRESHOLD_MULTIPLE: f64 = 1.35;

/// The change of the rate's logarithm per second, for an error of 1.
const GAIN: f64 = 0.5;
/// Added to the gain of an increase, in full while the recent tail load is 0.
const SEARCH_GAIN: f64 = 5.5;
/// The recent tail load at which `SEARCH_GAIN` no longer applies, and the time that it covers.
const SEARCH_END_LOAD: f64 = 0.4;
const RECENT_SECONDS: f64 = 3.0;
const MAX_RECENT_LOAD: f64 = 2.0;
/// Bounds the change of the rate's logarithm in one interval.
const MAX_STEP: f64 = 0.25;
/// The rest of a decrease cancels later increases, up to this much of the rate's logarithm. So
/// stalls that recur lower the rate although each one lowers it little.
const MAX_PENDING_DECREASE: f64 = 1.0;

/// The integrator takes several intervals to fall, while the queue of a saturated disk grows. So an
/// interval with this tail load, or with a baseline this mean error, makes the next one use `MIN_RATE`.
const OVERLOAD_TAIL_LOAD: f64 = 5.0;
const OVERLOAD_MEAN_ERROR: f64 = -2.0;
/// An overload without a baseline also lowers the rate to this multiple of the work that starts.
const OVERLOAD_HEADROOM: f64 = 2.0;

/// A decrease below this rate starts a probe.
pub const PROBE_RATE: f64 = 2.0 * MIB;
/// A node with a baseline, or whose tail load holds it below this rate, probes at each multiple of
/// `PROBE_PERIOD` in Unix time. Nodes that share a bottleneck then probe together, and none takes the
/// load of another for its baseline.
const PERIODIC_PROBE_RATE: f64 = 16.0 * MIB;
const PROBE_PERIOD: Duration = Duration::from_secs(4);
/// Requests that complete in this first part of a probe have met the earlier work.
const DRAIN_DURATION: Duration = Duration::from_millis(200);
const PROBE_DURATION: Duration = Duration::from_millis(600);
/// A probe continues until it has this many requests.
const MIN_PROBE_REQUEST_COUNT: f64 = 16.0;
/// A probe with a higher tail load, a p99 of about 90% of the target, leaves no room for background I/O.
const MAX_PROBE_LOAD: f64 = 0.6;
/// The lowest mean latency is that of any this many requests, times a multiple that covers their noise.
const LOWEST_MEAN_REQUEST_COUNT: f64 = 640.0;
const LOWEST_MEAN_MULTIPLE: f64 = 1.12;
/// It rises by a factor of e in this time, so a queue that outlasts a probe does not count as normal.
const LOWEST_MEAN_RISE_SECONDS: f64 = 25.0;
/// With a baseline, the mean latency may exceed the lowest one by this share of it, or by that share
/// of the target.
const MEAN_MARGIN: f64 = 0.16;
const MIN_MARGIN_SHARE: f64 = 0.06;
/// The time beyond that margin may be this multiple of its share in the last seconds of probes, plus
/// a constant.
const STALL_SHARE_MULTIPLE: f64 = 2.25;
const MIN_STALL_SHARE: f64 = 0.03;
const MAX_STALL_SHARE: f64 = 0.6;
const STALL_SHARE_SECONDS: f64 = 2.0;
/// The probes excuse no interval whose mean latency is this multiple of their highest one.
const PEAK_MULTIPLE: f64 = 1.1;
/// Replaces `GAIN` with a baseline. The error then counts up to `MAX_MEAN_ERROR`.
const BASELINE_GAIN: f64 = 12.0;
const MAX_MEAN_ERROR: f64 = 0.5;
/// The baseline is dropped after this many consecutive probes within the threshold, or once the recent
/// tail load has been below `MAX_CLEAN_LOAD` for `MAX_CLEAN_TIME`.
const MAX_CLEAN_PROBE_COUNT: u32 = 2;
const MAX_CLEAN_LOAD: f64 = 1.2;
const MAX_CLEAN_TIME: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Default)]
struct LatencySums {
    count: f64,
    /// The sum of the square roots of the latencies in seconds.
    root_sum: f64,
    tail_load: f64,
}

impl LatencySums {
    fn add_sums(&mut self, other: Self) {
        self.count += other.count;
        self.root_sum += other.root_sum;
        self.tail_load += other.tail_load;
    }

    /// Returns a mean that one burst raises less than the arithmetic one.
    fn get_mean_seconds(self) -> f64 {
        (self.root_sum / self.count).powi(2)
    }

    fn get_mean_tail_load(self) -> f64 {
        self.tail_load / self.count
    }
}

/// Returns a value whose mean is 1 if the p99 equals the threshold.
///
/// Unlike a count of slow requests, a power uses every request. A lower one would depend more on the
/// shape of the distribution, and underestimate the p99 of bursts.
pub fn compute_tail_load(threshold_multiple: f64) -> f64 {
    (1.7 * threshold_multiple.min(MAX_THRESHOLD_MULTIPLE)).powi(6)
}

#[derive(Clone, Default)]
struct Interval {
    start: Duration,
    latencies: LatencySums,
    background_cost: u64,
}

#[derive(Clone)]
struct Probe {
    start: Duration,
    latencies: LatencySums,
    is_confirmation: bool,
}

/// Exists while the foreground load alone leaves no room below the target.
#[derive(Clone)]
struct Baseline {
    clean_probe_count: u32,
    last_excess_time: Duration,
}

#[derive(Clone)]
pub struct Feedback {
    target_seconds: f64,
    threshold_seconds: f64,
    unix_time_origin: Duration,
    /// The rate outside a probe or an overload.
    rate: f64,
    is_overloaded: bool,
    pending_decrease: f64,
    recent_tail_load: f64,
    /// The time that `recent_tail_load` covers.
    observed_seconds: f64,
    lowest_mean_seconds: f64,
    /// The requests since the last update of `lowest_mean_seconds`.
    unmerged_latencies: LatencySums,
    /// The share of the probes' time in which the mean latency was beyond its margin.
    probe_stall_share: f64,
    /// The time that `probe_stall_share` covers.
    probed_seconds: f64,
    /// The highest mean latency of an interval in the last seconds of probes.
    probe_peak_seconds: f64,
    probe: Option<Probe>,
    baseline: Option<Baseline>,
    last_demand: Option<Duration>,
    interval: Interval,
    /// The recent cost per second of the work that has started.
    used_rate: f64,
}

impl Feedback {
    pub fn new(latency_target: Duration, unix_time_origin: Duration) -> Self {
        let mut feedback = Self {
            target_seconds: latency_target.as_secs_f64(),
            threshold_seconds: 0.0,
            unix_time_origin,
            rate: 0.0,
            is_overloaded: false,
            pending_decrease: 0.0,
            recent_tail_load: 0.0,
            observed_seconds: 0.0,
            lowest_mean_seconds: f64::INFINITY,
            unmerged_latencies: LatencySums::default(),
            probe_stall_share: 0.0,
            probed_seconds: 0.0,
            probe_peak_seconds: 0.0,
            probe: None,
            baseline: None,
            last_demand: None,
            interval: Interval::default(),
            used_rate: 0.0,
        };
        feedback.set_rate(INITIAL_RATE);
        feedback
    }

    pub fn get_rate(&self) -> f64 {
        if self.probe.is_some() || self.is_overloaded { MIN_RATE } else { self.rate }
    }

    fn set_rate(&mut self, rate: f64) {
        self.rate = rate.clamp(MIN_RATE, MAX_RATE);
        let share = THRESHOLD_SHARE - THRESHOLD_SHARE_PER_DOUBLING * (self.rate / MIN_RATE).log2()
            + LOW_RATE_SHARE * MIN_RATE / self.rate;
        self.threshold_seconds = self.target_seconds * share;
    }

    pub fn has_baseline(&self) -> bool {
        self.baseline.is_some()
    }

    /// Returns the rate outside a probe or an overload.
    pub fn get_steady_rate(&self) -> f64 {
        self.rate
    }

    pub fn record_latencies(&mut self, latency: Duration, count: u32) {
        let (seconds, count) = (latency.as_secs_f64(), f64::from(count));
        let tail_load = compute_tail_load(seconds / self.threshold_seconds) * count;
        self.interval.latencies.add_sums(LatencySums {
            count,
            root_sum: seconds.sqrt() * count,
            tail_load,
        });
    }

    pub fn record_background_cost(&mut self, cost: u64) {
        self.interval.background_cost += cost;
    }

    pub fn refund_background_cost(&mut self, cost: u64) {
        self.interval.background_cost = self.interval.background_cost.saturating_sub(cost);
    }

    /// Notes that background work is ready.
    pub fn record_demand(&mut self, now: Duration) {
        if self.last_demand.replace(now).is_none_or(|time| now >= time + IDLE_RESET_TIME) {
            (self.probe, self.baseline, self.pending_decrease) = Default::default();
            self.set_rate(INITIAL_RATE);
        }
    }

    pub fn adjust_rate(&mut self, now: Duration) {
        let elapsed = now - self.interval.start;
        let has_requests = self.interval.latencies.count > 0.0;
        if elapsed < if has_requests { MIN_INTERVAL } else { MAX_INTERVAL } {
            return;
        }
        let interval =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        if !has_requests {
            self.is_overloaded = false;
            return;
        }
        let seconds = elapsed.min(MAX_INTERVAL).as_secs_f64();
        let load_change = interval.latencies.get_mean_tail_load() - self.recent_tail_load;
        self.observed_seconds = (self.observed_seconds + seconds).min(RECENT_SECONDS);
        self.recent_tail_load = (self.recent_tail_load
            + load_change * seconds / self.observed_seconds)
            .min(MAX_RECENT_LOAD);
        let used_rate = interval.background_cost as f64 / elapsed.as_secs_f64();
        self.used_rate += (used_rate - self.used_rate) * seconds / (seconds + USAGE_SECONDS);
        self.update_lowest_mean(interval.latencies, seconds);
        self.update_baseline(now);
        self.is_overloaded = match self.baseline {
            Some(_) => self.compute_mean_error(interval.latencies) < OVERLOAD_MEAN_ERROR,
            None => interval.latencies.get_mean_tail_load() > OVERLOAD_TAIL_LOAD,
        };
        if self.probe.is_some() {
            self.continue_probe(&interval, seconds, now);
        } else if self.is_periodic_probe_due(interval.start, now) {
            self.start_probe(now);
        } else if self.has_demand(&interval) {
            self.apply_step(&interval, seconds, now);
        }
    }

    fn has_demand(&self, interval: &Interval) -> bool {
        self.last_demand.is_some_and(|time| interval.start < time + MAX_INTERVAL)
    }

    fn is_periodic_probe_due(&self, interval_start: Duration, now: Duration) -> bool {
        let count_periods =
            |time: Duration| (self.unix_time_origin + time).as_nanos() / PROBE_PERIOD.as_nanos();
        let is_held = self.rate < PERIODIC_PROBE_RATE && self.recent_tail_load > MAX_PROBE_LOAD;
        (is_held || self.baseline.is_some()) && count_periods(now) > count_periods(interval_start)
    }

    fn update_lowest_mean(&mut self, latencies: LatencySums, seconds: f64) {
        self.lowest_mean_seconds *= 1.0 + seconds / LOWEST_MEAN_RISE_SECONDS;
        self.unmerged_latencies.add_sums(latencies);
        if self.unmerged_latencies.count >= LOWEST_MEAN_REQUEST_COUNT {
            let mean_seconds = std::mem::take(&mut self.unmerged_latencies).get_mean_seconds();
            self.lowest_mean_seconds =
                self.lowest_mean_seconds.min(mean_seconds * LOWEST_MEAN_MULTIPLE);
        }
    }

    /// Returns 1 at the lowest mean latency, and 0 at the end of its margin.
    fn compute_mean_error(&self, latencies: LatencySums) -> f64 {
        let lowest_seconds = self.lowest_mean_seconds.min(latencies.get_mean_seconds());
        let margin = (lowest_seconds * MEAN_MARGIN).max(self.target_seconds * MIN_MARGIN_SHARE);
        1.0 - (latencies.get_mean_seconds() - lowest_seconds) / margin
    }

    fn update_baseline(&mut self, now: Duration) {
        let Some(baseline) = &mut self.baseline else { return };
        if self.recent_tail_load > MAX_CLEAN_LOAD {
            baseline.last_excess_time = now;
        } else if now >= baseline.last_excess_time + MAX_CLEAN_TIME {
            self.baseline = None;
        }
    }

    /// Returns the change of the rate's logarithm per second.
    fn compute_slope(&self, latencies: LatencySums) -> f64 {
        if self.baseline.is_none() {
            let error = 1.0 - latencies.get_mean_tail_load();
            let search_share = (1.0 - self.recent_tail_load / SEARCH_END_LOAD).max(0.0);
            return GAIN * error + SEARCH_GAIN * search_share * error.max(0.0);
        }
        // Increases and decreases cancel if this share of the time is stalled.
        let is_known = latencies.get_mean_seconds() < self.probe_peak_seconds * PEAK_MULTIPLE;
        let known_share = if is_known { self.probe_stall_share } else { 0.0 };
        let stall_share =
            (known_share * STALL_SHARE_MULTIPLE + MIN_STALL_SHARE).min(MAX_STALL_SHARE);
        let min_error = -MAX_MEAN_ERROR * (1.0 - stall_share) / stall_share;
        BASELINE_GAIN * self.compute_mean_error(latencies).clamp(min_error, MAX_MEAN_ERROR)
    }

    fn apply_step(&mut self, interval: &Interval, seconds: f64, now: Duration) {
        let full_step = self.compute_slope(interval.latencies) * seconds;
        let step = match full_step > 0.0 {
            true => (full_step - self.pending_decrease).max(0.0),
            false => full_step.max(-MAX_STEP),
        };
        self.pending_decrease =
            (self.pending_decrease + step - full_step).min(MAX_PENDING_DECREASE);
        if self.is_overloaded && self.baseline.is_none() {
            self.set_rate(
                (self.used_rate * OVERLOAD_HEADROOM).clamp(self.rate / MAX_HEADROOM, self.rate),
            );
        }
        if step < 0.0 || self.rate < self.used_rate * MAX_HEADROOM {
            self.set_rate(self.rate * step.min(MAX_STEP).exp());
        }
        if step < 0.0 && self.rate < PROBE_RATE {
            self.start_probe(now);
        }
    }

    fn start_probe(&mut self, now: Duration) {
        self.probe =
            Some(Probe { start: now, latencies: LatencySums::default(), is_confirmation: false });
        self.threshold_seconds = self.target_seconds * THRESHOLD_SHARE;
        self.pending_decrease = 0.0;
    }

    fn continue_probe(&mut self, interval: &Interval, seconds: f64, now: Duration) {
        let stall_share = (-self.compute_mean_error(interval.latencies)).clamp(0.0, 1.0);
        let Some(probe) = &mut self.probe else { return };
        if interval.start >= probe.start + DRAIN_DURATION {
            probe.latencies.add_sums(interval.latencies);
            let peak_seconds = self.probe_peak_seconds / (1.0 + seconds / STALL_SHARE_SECONDS);
            self.probe_peak_seconds = peak_seconds.max(interval.latencies.get_mean_seconds());
            self.probed_seconds = (self.probed_seconds + seconds).min(STALL_SHARE_SECONDS);
            self.probe_stall_share +=
                (stall_share - self.probe_stall_share) * seconds / self.probed_seconds;
        }
        let Probe { start, latencies, is_confirmation } = *probe;
        if now < start + PROBE_DURATION || latencies.count < MIN_PROBE_REQUEST_COUNT {
            return;
        }
        // One burst or stall must not give up the latency target, so a second probe confirms it.
        let is_slow = latencies.get_mean_tail_load() > MAX_PROBE_LOAD;
        if is_slow && self.baseline.is_none() && !is_confirmation {
            self.probe = Some(Probe {
                start: now - DRAIN_DURATION,
                latencies: LatencySums::default(),
                is_confirmation: true,
            });
            return;
        }
        let earlier = self.baseline.take();
        let clean_probe_count = match is_slow {
            true => 0,
            false => earlier.map_or(MAX_CLEAN_PROBE_COUNT, |it| it.clean_probe_count + 1),
        };
        self.probe = None;
        self.set_rate(self.rate);
        self.baseline = (clean_probe_count < MAX_CLEAN_PROBE_COUNT)
            .then_some(Baseline { clean_probe_count, last_excess_time: now });
    }
}
