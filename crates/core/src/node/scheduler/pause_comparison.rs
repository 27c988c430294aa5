//! Compares foreground latency during background I/O with that during its pauses.
//!
//! The comparison uses the mean of the squared latencies. That follows the tail, and unlike a p99
//! it can be estimated from the few hundred requests that fall into pauses.
//!
//! Invariant: both means cover the same time, so latency from another cause leaves their ratio alone.

/// The mean square may rise by this share, which is 20% of its root.
const PERMITTED_INCREASE: f64 = 0.45;
/// A node at its minimum rate may add this, and a faster one proportionally less. Nodes that share
/// a bottleneck measure the same increase, so without it the first to ramp up would keep its lead.
const MIN_RATE_INCREASE: f64 = 0.35;
/// The relative error of a mean square is about this, over the root of its number of requests.
const ERROR_MULTIPLE: f64 = 1.2;
/// The means cover about this many requests that met background I/O.
const MEMORY_COUNT: f64 = 4000.0;
/// The requests of an interval count as at most this many, so the means cover several pauses.
const MAX_INTERVAL_COUNT: f64 = 50.0;
/// The multiples of the root mean square for one request, and for a whole interval.
const OUTLIER_MULTIPLE: f64 = 4.0;
const SURGE_MULTIPLE: f64 = 2.0;

#[derive(Clone, Copy, Default)]
pub struct LatencySums {
    pub count: f64,
    squared_seconds: f64,
}

impl LatencySums {
    pub fn add_latency(&mut self, seconds: f64) {
        self.count += 1.0;
        self.squared_seconds += seconds * seconds;
    }

    fn get_mean_square(self) -> f64 {
        self.squared_seconds / self.count.max(f64::MIN_POSITIVE)
    }

    /// Returns the number of requests for which `interval` counts.
    fn add_interval(&mut self, interval: Self) -> f64 {
        let count = interval.count.min(MAX_INTERVAL_COUNT);
        self.count += count;
        self.squared_seconds += interval.get_mean_square() * count;
        count
    }

    fn scale_weight(&mut self, factor: f64) {
        self.count *= factor;
        self.squared_seconds *= factor;
    }
}

#[derive(Clone, Default)]
pub struct PauseComparison {
    active: LatencySums,
    paused: LatencySums,
    /// The sum of the background rates that the requests of `active` met.
    rate_sum: f64,
}

impl PauseComparison {
    pub fn add_active_interval(&mut self, latencies: LatencySums, background_rate: f64) {
        self.rate_sum += background_rate * self.active.add_interval(latencies);
        self.limit_memory(MEMORY_COUNT);
    }

    fn limit_memory(&mut self, active_count: f64) {
        let factor = active_count / self.active.count.max(active_count);
        self.active.scale_weight(factor);
        self.paused.scale_weight(factor);
        self.rate_sum *= factor;
    }

    pub fn add_paused_interval(&mut self, latencies: LatencySums) {
        // No pause covers the earlier requests, which may have met the start of a node.
        if self.paused.count < 1.0 {
            self.limit_memory(MAX_INTERVAL_COUNT);
        }
        self.paused.add_interval(latencies);
    }

    /// Returns the rate that causes the permitted increase, if the increase is proportional to it.
    /// Its error counts as a part of the increase, so the result falls to zero without pauses.
    pub fn compute_permitted_rate(&self, min_rate: f64) -> f64 {
        if self.paused.squared_seconds == 0.0 || self.active.count == 0.0 {
            return 0.0;
        }
        let increase = self.active.get_mean_square() / self.paused.get_mean_square() - 1.0;
        let error = ERROR_MULTIPLE / self.paused.count.sqrt();
        let mean_rate = self.rate_sum / self.active.count;
        (mean_rate * PERMITTED_INCREASE + min_rate * MIN_RATE_INCREASE)
            / (increase.max(0.0) + error)
    }

    /// Returns the latency above which a request would dominate the means.
    pub fn get_outlier_seconds(&self) -> f64 {
        self.active.get_mean_square().sqrt() * OUTLIER_MULTIPLE
    }

    /// Returns whether `latencies` are far above those that background I/O has met so far.
    pub fn is_surge(&self, latencies: LatencySums) -> bool {
        self.active.count > 0.0
            && latencies.get_mean_square() > self.active.get_mean_square() * SURGE_MULTIPLE.powi(2)
    }
}
