//! Combines the controllers of one kind of background work into its rate.
//!
//! While owners report the latencies of all volumes with resyncs, those decide. Nodes that share a
//! bottleneck then choose equal rates, whichever of them has the busiest volumes. The node's own
//! requests still limit its rate, since they are a small part of the reports.

use std::time::Duration;

use super::{
    allowance::Allowance,
    feedback::{Feedback, MAX_INTERVAL, MIN_RATE, PROBE_RATE},
};
use crate::latency_counts::LatencyCounts;

/// The reports apply for this long after the last one.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Meanwhile the node's own writes may reach this multiple of the latency target.
const OWN_TARGET_MULTIPLE: f64 = 1.45;
const MAX_REPORTED_WRITE_COUNT: u64 = 64;
/// Work that is delayed at a lower rate counts as throttled.
const THROTTLED_RATE: f64 = 8.0 * MIN_RATE;
/// A pull waits for its source, for the stream of writes, and for the disk.
const WINDOW_LATENCY_MULTIPLE: f64 = 2.0;

#[derive(Clone)]
pub struct Pacer {
    own: Feedback,
    reported: Feedback,
    allowance: Allowance,
    /// The end of the last report's validity, until that has passed.
    report_deadline: Option<Duration>,
    demand_deadline: Duration,
}

impl Pacer {
    pub fn new(latency_target: Duration, unix_time_origin: Duration, max_allowance: f64) -> Self {
        let feedback = Feedback::new(latency_target, unix_time_origin);
        Self {
            own: feedback.clone(),
            reported: feedback,
            allowance: Allowance::new(latency_target, max_allowance),
            report_deadline: None,
            demand_deadline: Duration::ZERO,
        }
    }

    /// Returns the lowest `get_rate` of the controllers that apply.
    fn find_lowest_rate(&self, get_rate: impl Fn(&Feedback) -> f64) -> f64 {
        match self.report_deadline {
            None => get_rate(&self.own),
            // Two baselines would follow the same cause, and the lower of two noisy rates is too low.
            Some(_) if self.own.has_baseline() && self.reported.has_baseline() => {
                get_rate(&self.reported)
            }
            Some(_) => get_rate(&self.own).min(get_rate(&self.reported)),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.find_lowest_rate(Feedback::get_rate).max(self.allowance.get_rate())
    }

    /// Returns whether the foreground latency holds the rate near `MIN_RATE`.
    pub fn is_throttled(&self) -> bool {
        let rate = self.find_lowest_rate(Feedback::get_steady_rate);
        rate.max(self.allowance.get_rate()) < THROTTLED_RATE
    }

    /// Returns the cost in flight with which the allowance is reached whatever the round trip.
    pub fn get_min_window(&self) -> f64 {
        self.allowance.get_rate() * self.allowance.get_typical_seconds() * WINDOW_LATENCY_MULTIPLE
    }

    /// Notes a latency that the node has measured itself.
    pub fn record_latency(&mut self, latency: Duration) {
        self.own.record_latencies(latency, 1);
        self.allowance.record_latency(latency);
    }

    /// An owner reports only the longest latency of the `write_count` writes that it has
    /// acknowledged since its last write. The others arrived later, and waited for the same commit.
    pub fn record_write_latencies(&mut self, longest: Duration, write_count: u64) {
        let write_count = write_count.clamp(1, MAX_REPORTED_WRITE_COUNT) as u32;
        let divisor = self.report_deadline.map_or(1.0, |_| OWN_TARGET_MULTIPLE);
        for latency in (1..=write_count).map(|index| longest * index / write_count) {
            self.own.record_latencies(latency.div_f64(divisor), 1);
            self.allowance.record_latency(latency);
        }
        self.allowance.record_owner_latency(longest);
    }

    pub fn record_local_latency(&mut self, latency: Duration) {
        self.allowance.record_local_latency(latency);
    }

    pub fn record_report(&mut self, latencies: &LatencyCounts, now: Duration) {
        self.report_deadline = Some(now + REPORT_TIMEOUT);
        for (latency, count) in latencies.iterate_buckets() {
            self.reported.record_latencies(latency, count);
        }
    }

    pub fn record_background_cost(&mut self, cost: u64) {
        self.own.record_background_cost(cost);
        self.reported.record_background_cost(cost);
    }

    pub fn refund_background_cost(&mut self, cost: u64) {
        self.own.refund_background_cost(cost);
        self.reported.refund_background_cost(cost);
    }

    /// Notes that background work is ready.
    pub fn record_demand(&mut self, now: Duration) {
        self.demand_deadline = now + MAX_INTERVAL;
        self.own.record_demand(now);
        self.reported.record_demand(now);
    }

    pub fn adjust_rate(&mut self, now: Duration) {
        self.report_deadline.take_if(|deadline| *deadline <= now);
        self.own.adjust_rate(now);
        self.reported.adjust_rate(now);
        let is_rate_minimal = self.find_lowest_rate(Feedback::get_rate) <= PROBE_RATE;
        self.allowance.adjust_rate(now < self.demand_deadline, is_rate_minimal, now);
    }
}
