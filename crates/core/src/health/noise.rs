//! Tells a slow node from a fleet in which many machines are slower than the rest.
//!
//! There the guests' tail latency comes from all of those nodes. Ejecting some of them gains little,
//! and ejecting all would keep a large share of the volumes degraded. See `journal/noisy-fleets.md`.

use std::time::Duration;

/// The fleet is noisy if this many nodes lag more than the median one, in the long-term mean.
const LAGGING_NODE_COUNT: usize = 3;
/// They must lag more by the configured timeout over this.
const TIMEOUT_DIVISOR: u32 = 10;
const VALIDITY: Duration = Duration::from_secs(30);
/// A node is an outlier if its mean lag is this multiple of the median node's p99 lag.
const P99_MULTIPLE: u32 = 4;
/// It is also one at this multiple of the least mean lag among those lagging nodes.
const NOISE_MULTIPLE: u32 = 6;

#[derive(Default)]
pub struct FleetNoise {
    noise_lag: Duration,
    end_time: Duration,
}

impl FleetNoise {
    /// `mean_lags` has one entry for each node.
    pub fn record_lags(
        &mut self,
        mut mean_lags: Vec<Duration>,
        min_timeout: Duration,
        now: Duration,
    ) {
        mean_lags.sort_unstable_by(|left, right| right.cmp(left));
        if let Some(&lag) = mean_lags.get(LAGGING_NODE_COUNT - 1)
            && lag >= mean_lags[mean_lags.len() / 2] + min_timeout / TIMEOUT_DIVISOR
        {
            (self.noise_lag, self.end_time) = (lag, now + VALIDITY);
        }
    }

    /// Returns the mean lag that a slow node needs, if the fleet is noisy.
    pub fn get_outlier_lag(&self, median_p99_lag: Duration, now: Duration) -> Option<Duration> {
        (now < self.end_time)
            .then(|| (median_p99_lag * P99_MULTIPLE).min(self.noise_lag * NOISE_MULTIPLE))
    }
}
