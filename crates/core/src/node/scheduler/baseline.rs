//! Estimates the tail latency of foreground requests without background I/O.
//!
//! The estimate is the threshold at which `SlowShare` would hold a rate steady. So the rate grows at
//! any higher threshold unless it causes latency, however bursty the latency is without it.

use std::time::Duration;

use super::slow_share::SlowShare;

/// How fast the estimate moves relative to the rate. Pauses are rare, so each counts for more.
const IDLE_GAIN: f64 = 0.1;
const PAUSE_GAIN: f64 = 0.3;
/// The estimate is at most this multiple of the longest latency in a window, so that it does not
/// outlast an overload.
const MAX_PEAK_MULTIPLE: f64 = 1.5;
const WINDOW_DURATION: Duration = Duration::from_secs(2);
const MIN_WINDOW_SAMPLE_COUNT: u64 = 200;
const HISTORY_LENGTH: usize = 3;

#[derive(Clone)]
pub struct Baseline {
    /// A lower estimate would not change the threshold.
    min_seconds: f64,
    seconds: f64,
    /// The estimate at the end of each recent window, oldest first.
    history: [f64; HISTORY_LENGTH],
    window_count: usize,
    window_start: Duration,
    window_sample_count: u64,
    peak_seconds: f64,
    slow_share: SlowShare,
}

impl Baseline {
    pub fn new(min_seconds: f64) -> Self {
        Self {
            min_seconds,
            seconds: min_seconds,
            history: [min_seconds; HISTORY_LENGTH],
            window_count: 0,
            window_start: Duration::ZERO,
            window_sample_count: 0,
            peak_seconds: 0.0,
            slow_share: SlowShare::default(),
        }
    }

    pub fn get_seconds(&self) -> f64 {
        self.seconds
    }

    fn get_sustained_seconds(&self) -> f64 {
        self.history.into_iter().fold(self.seconds, f64::min)
    }

    /// Returns `None` if too few requests were measured.
    pub fn get_measurement(&self) -> Option<Duration> {
        (self.window_count > HISTORY_LENGTH)
            .then(|| Duration::from_secs_f64(self.get_sustained_seconds()))
    }

    /// A node that has just started takes the highest measurement of its peers.
    pub fn adopt_measurement(&mut self, latency: Duration) {
        if self.get_measurement().is_none() {
            self.seconds = self.seconds.max(latency.as_secs_f64());
            self.history.fill(self.seconds);
        }
    }

    /// Nodes that recover on a shared device delay commits just before their resyncs begin.
    pub fn discard_recent_rise(&mut self) {
        self.seconds = self.get_sustained_seconds();
    }

    pub fn record_latency(&mut self, seconds: f64) {
        self.slow_share.record_request(seconds > self.seconds);
        self.peak_seconds = self.peak_seconds.max(seconds);
        self.window_sample_count += 1;
    }

    /// Ignores the latencies since the last interval, which background I/O may have raised.
    pub fn discard_interval(&mut self) {
        self.slow_share.discard_requests();
    }

    pub fn finish_paused_interval(&mut self) {
        self.update_estimate(PAUSE_GAIN);
    }

    pub fn finish_idle_interval(&mut self, now: Duration) {
        self.update_estimate(IDLE_GAIN);
        if now >= self.window_start + WINDOW_DURATION
            && self.window_sample_count >= MIN_WINDOW_SAMPLE_COUNT
        {
            self.seconds =
                self.seconds.min(self.peak_seconds * MAX_PEAK_MULTIPLE).max(self.min_seconds);
            (self.window_start, self.window_sample_count, self.peak_seconds) = (now, 0, 0.0);
            self.window_count += 1;
            self.history.rotate_left(1);
            self.history[HISTORY_LENGTH - 1] = self.seconds;
        }
    }

    fn update_estimate(&mut self, gain: f64) {
        self.seconds =
            (self.seconds * self.slow_share.take_factor().powf(-gain)).max(self.min_seconds);
    }
}
