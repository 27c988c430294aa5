//! Latency histograms that are plain counters, so that a data path records under a lock that it
//! already holds.

use std::{fmt, ops::AddAssign, time::Duration};

use prometheus_client::{
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet},
    metrics::MetricType,
};

/// Inclusive upper bounds. A further bucket has no bound.
const BOUNDS_MICROS: [u64; 15] = [
    100, 250, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 50_000, 100_000, 300_000, 1_000_000,
    3_000_000, 10_000_000, 30_000_000,
];

#[derive(Clone, Copy, Debug, Default)]
pub struct LatencyHistogram {
    counts: [u64; BOUNDS_MICROS.len() + 1],
    total_micros: u64,
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration, sample_count: u64) {
        let micros = latency.as_micros() as u64;
        self.counts[BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += sample_count;
        self.total_micros = self.total_micros.wrapping_add(micros.wrapping_mul(sample_count));
    }

    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_micros(self.total_micros)
    }

    pub fn encode_series(&self, mut series: MetricEncoder) -> fmt::Result {
        // `histogram_quantile` returns NaN without the bucket `+Inf`.
        let bounds = BOUNDS_MICROS.iter().map(|&micros| micros as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(self.counts).collect();
        let total_seconds = self.get_total().as_secs_f64();
        series.encode_histogram::<NoLabelSet>(total_seconds, self.get_count(), &buckets, None)
    }
}

impl AddAssign for LatencyHistogram {
    fn add_assign(&mut self, other: Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(sum, count)| *sum += count);
        self.total_micros = self.total_micros.wrapping_add(other.total_micros);
    }
}

/// Encodes the metric `write_stage_seconds`, of which gateways and nodes each have some stages.
pub fn encode_write_stages(
    encoder: &mut DescriptorEncoder,
    stages: &[(&str, LatencyHistogram)],
) -> fmt::Result {
    let help = "Time that writes spent in each stage.";
    let mut family =
        encoder.encode_descriptor("write_stage_seconds", help, None, MetricType::Histogram)?;
    stages.iter().try_for_each(|(stage, histogram)| {
        histogram.encode_series(family.encode_family(&[("stage", *stage)])?)
    })
}
