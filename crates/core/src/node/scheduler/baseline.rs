//! Measures foreground latency without background I/O, and compares the present latency with it.
//!
//! The comparison uses the mean of the squared latencies. That follows the tail, and unlike a p99
//! it can be estimated from the few hundred requests that fall into pauses.

use std::time::Duration;

/// The root mean square may rise by 20%.
const PERMITTED_RATIO: f64 = 1.2 * 1.2;
/// An interval belongs to a surge if its root mean square is twice that of the earlier ones.
const SURGE_RATIO: f64 = 2.0 * 2.0;
/// The mean over this few requests counts if it exceeds the permitted ratio by `BURST_MULTIPLE`.
const BURST_MEMORY_COUNT: f64 = 200.0;
const BURST_MULTIPLE: f64 = 1.5;
/// The exponent of the ratio in the factor, for each request.
const GAIN: f64 = 0.001;
const MIN_FACTOR: f64 = 0.6;
/// The requests of an interval count as at most this many, which bounds an increase.
const MAX_REQUEST_COUNT: f64 = 100.0;
/// The estimate covers about this many requests. Pauses are rare, so they use a shorter memory.
const IDLE_MEMORY_COUNT: f64 = 4000.0;
const PAUSE_MEMORY_COUNT: f64 = 350.0;
/// Covers the same time as `PAUSE_MEMORY_COUNT`, so a change of the latency from another cause
/// moves both means together and leaves their ratio alone.
const ACTIVE_MEMORY_COUNT: f64 = 3000.0;
/// A latency counts as at most this multiple of the estimate, so that one stall does not dominate.
const MAX_LATENCY_MULTIPLE: f64 = 5.0;
/// If more requests than this exceed the threshold without background I/O, no rate can meet it.
const MAX_SLOW_SHARE: f64 = 0.005;

#[derive(Clone, Copy, Default)]
struct Sums {
    request_count: f64,
    slow_count: f64,
    squared_seconds: f64,
}

impl Sums {
    fn get_mean_square(&self) -> f64 {
        self.squared_seconds / self.request_count.max(1.0)
    }
}

#[derive(Clone)]
pub struct Baseline {
    threshold_seconds: f64,
    estimate: Sums,
    /// `estimate` after each of the last periods of `IDLE_MEMORY_COUNT` requests.
    history: [Option<Sums>; 2],
    period_request_count: f64,
    /// The mean over the recent requests that met background I/O.
    active_mean_square: f64,
    burst_mean_square: f64,
    /// The consecutive intervals of the present surge, and `active_mean_square` before them.
    surge: (u32, f64),
    interval: Sums,
}

impl Baseline {
    pub fn new(threshold_seconds: f64) -> Self {
        Self {
            threshold_seconds,
            estimate: Sums::default(),
            history: [None; 2],
            period_request_count: 0.0,
            active_mean_square: 0.0,
            burst_mean_square: 0.0,
            surge: (0, 0.0),
            interval: Sums::default(),
        }
    }

    /// Returns whether the foreground load alone leaves no room below the threshold.
    pub fn exceeds_threshold(&self) -> bool {
        self.estimate.slow_count > self.estimate.request_count * MAX_SLOW_SHARE
    }

    /// Returns the root mean square if `exceeds_threshold`.
    pub fn get_measurement(&self) -> Option<Duration> {
        self.exceeds_threshold()
            .then(|| Duration::from_secs_f64(self.estimate.get_mean_square().sqrt()))
    }

    /// A node that has just started takes a peer's `get_measurement`.
    pub fn adopt_measurement(&mut self, latency: Duration) {
        let request_count = PAUSE_MEMORY_COUNT;
        if !latency.is_zero() && self.estimate.request_count < request_count {
            let squared_seconds = latency.as_secs_f64().powi(2) * request_count;
            self.estimate = Sums {
                request_count,
                slow_count: 4.0 * MAX_SLOW_SHARE * request_count,
                squared_seconds,
            };
        }
    }

    pub fn record_latency(&mut self, seconds: f64) {
        let max_square = (self.estimate.get_mean_square() * MAX_LATENCY_MULTIPLE.powi(2))
            .max((2.0 * self.threshold_seconds).powi(2));
        self.interval.request_count += 1.0;
        self.interval.slow_count += f64::from(seconds > self.threshold_seconds);
        self.interval.squared_seconds += max_square.min(seconds * seconds);
    }

    /// Ends an interval with background I/O. The result is below 1 if that has raised the latency
    /// by more than is permitted.
    pub fn take_factor(&mut self) -> f64 {
        let interval = std::mem::take(&mut self.interval);
        let (count, earlier) =
            if self.surge.0 > 0 { self.surge } else { (0, self.active_mean_square) };
        let is_surging = interval.slow_count > 0.0
            && earlier > 0.0
            && interval.get_mean_square() > earlier * SURGE_RATIO;
        self.surge = (if is_surging { count + 1 } else { 0 }, earlier);
        for (mean, memory_count) in [
            (&mut self.active_mean_square, ACTIVE_MEMORY_COUNT),
            (&mut self.burst_mean_square, BURST_MEMORY_COUNT),
        ] {
            *mean += (interval.get_mean_square() - *mean)
                * (interval.request_count / memory_count).min(1.0);
        }
        let mean_square = self.active_mean_square.max(self.burst_mean_square / BURST_MULTIPLE);
        let ratio = (mean_square / self.estimate.get_mean_square().max(f64::EPSILON)).max(1.0);
        (PERMITTED_RATIO / ratio)
            .powf(GAIN * interval.request_count.min(MAX_REQUEST_COUNT))
            .max(MIN_FACTOR)
    }

    /// Returns for how many intervals the latency has been far above its earlier level.
    pub fn get_surge_length(&self) -> u32 {
        self.surge.0
    }

    /// Ignores an interval in which other nodes' background I/O may have raised the latency.
    pub fn discard_interval(&mut self) {
        self.interval = Sums::default();
    }

    pub fn finish_paused_interval(&mut self) {
        self.update_estimate(PAUSE_MEMORY_COUNT);
    }

    pub fn finish_idle_interval(&mut self) {
        self.period_request_count += self.interval.request_count;
        self.update_estimate(IDLE_MEMORY_COUNT);
        if self.period_request_count >= IDLE_MEMORY_COUNT {
            (self.history, self.period_request_count) =
                ([self.history[1], Some(self.estimate)], 0.0);
        }
    }

    /// Notes the start of background I/O. It discards a recent rise of the estimate, because nodes
    /// that recover on a shared device delay commits just before their resyncs begin.
    pub fn start_comparison(&mut self) {
        for earlier in self.history.into_iter().flatten() {
            if earlier.get_mean_square() * 2.0 < self.estimate.get_mean_square() {
                self.estimate = earlier;
            }
        }
        self.active_mean_square = self.estimate.get_mean_square();
        self.burst_mean_square = self.active_mean_square;
    }

    fn update_estimate(&mut self, memory_count: f64) {
        let (old, new) = (self.estimate, std::mem::take(&mut self.interval));
        let mut weight = memory_count / old.request_count.max(memory_count);
        // The squares of an overload that has ended would dominate for many times the memory.
        if new.squared_seconds * MAX_LATENCY_MULTIPLE
            < self.estimate.get_mean_square() * new.request_count
        {
            weight *= MAX_REQUEST_COUNT / (MAX_REQUEST_COUNT + new.request_count);
        }
        self.estimate = Sums {
            request_count: old.request_count * weight + new.request_count,
            slow_count: old.slow_count * weight + new.slow_count,
            squared_seconds: old.squared_seconds * weight + new.squared_seconds,
        };
    }
}
