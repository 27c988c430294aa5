//! A sparse latency histogram that merges exactly and serializes as a JSON object.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

/// Buckets are at most 1/64 wide relative to their value.
const SIGNIFICANT_BITS: u32 = 7;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// Sample counts by the bucket's inclusive upper bound, in microseconds.
    counts: BTreeMap<u64, u64>,
    max_us: u64,
    /// Samples above every limit: requests that failed or never finished.
    failed_count: u64,
}

impl Histogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_nanos().div_ceil(1000) as u64;
        let dropped_bits =
            (u64::BITS - latency_us.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.counts.entry(latency_us | ((1 << dropped_bits) - 1)).or_default() += 1;
        self.max_us = self.max_us.max(latency_us);
    }

    pub fn record_failure(&mut self) {
        self.failed_count += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        for (bound_us, count) in &other.counts {
            let total = self.counts.entry(*bound_us).or_default();
            *total = total.saturating_add(*count);
        }
        self.max_us = self.max_us.max(other.max_us);
        self.failed_count = self.failed_count.saturating_add(other.failed_count);
    }

    pub fn get_completed_count(&self) -> u64 {
        self.counts.values().fold(0, |total, count| total.saturating_add(*count))
    }

    pub fn get_failed_count(&self) -> u64 {
        self.failed_count
    }

    /// Never understates. Returns infinity if the quantile is a failure, and 0 without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let total_count = self.get_completed_count().saturating_add(self.failed_count);
        let mut rank = (quantile * total_count as f64).ceil() as u64;
        for (bound_us, count) in &self.counts {
            if rank <= *count {
                return self.max_us.min(*bound_us) as f64 / 1000.0;
            }
            rank -= count;
        }
        if total_count == 0 { 0.0 } else { f64::INFINITY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_histograms_are_tight_upper_bounds() {
        let mut halves = [Histogram::default(), Histogram::default()];
        for latency_ms in 1..=1000 {
            halves[latency_ms % 2].record_latency(Duration::from_millis(latency_ms as u64));
        }
        let [mut merged, other] = halves;
        merged.merge(&serde_json::from_str(&serde_json::to_string(&other).unwrap()).unwrap());
        for (quantile, expected_ms) in [(0.5, 500.0), (0.99, 990.0)] {
            let actual_ms = merged.get_quantile_ms(quantile);
            assert!((expected_ms..expected_ms * 1.016).contains(&actual_ms), "{actual_ms}");
        }
        assert_eq!(merged.get_quantile_ms(1.0), 1000.0);
    }

    #[test]
    fn failures_exceed_every_limit() {
        let mut histogram = Histogram::default();
        (0..98).for_each(|_| histogram.record_latency(Duration::from_millis(1)));
        (0..2).for_each(|_| histogram.record_failure());
        assert_eq!(histogram.get_quantile_ms(0.5), 1.0);
        assert_eq!(histogram.get_quantile_ms(0.99), f64::INFINITY);
    }
}
