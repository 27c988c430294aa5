//! The rate that background I/O keeps while slow requests lose their time outside this node.
//!
//! A noisy network or a busy gateway can hold the p99 near the target or above it. Yielding to that gains
//! nothing, and the mean of such latencies varies too much for `Feedback` to find the cause. The
//! allowance rises while two comparisons both clear the background I/O:
//! - The node's own latencies have a small share of the tail load. That covers its disk.
//! - The geometric mean latency is near its value without background I/O. That covers links and CPUs.

/// The change of the allowance's logarithm per second, for an error of 1.
const GAIN: f64 = 2.0;
const MIN_ERROR: f64 = -4.0;
/// Without work the allowance rises to this multiple of the minimum, since a source's work has gaps.
const IDLE_RATE_MULTIPLE: f64 = 8.0;
/// A write waits for three nodes, so equal disks that cause the whole tail have a share of a third.
const MAX_LOCAL_SHARE: f64 = 0.12;
const TAIL_SECONDS: f64 = 1.0;
/// An interval in which the node's own tail load exceeds this, and its share, suspends the allowance.
const OVERLOAD_TAIL_LOAD: f64 = 6.0;
/// Below this tail load `Feedback` raises its own rate quickly.
const MIN_TAIL_LOAD: f64 = 0.4;
/// The geometric mean may exceed its reference by this logarithm, which is 25%.
const MAX_LOG_EXCESS: f64 = 0.22;
/// An interval that exceeds it by this one suspends the allowance.
const OVERLOAD_LOG_EXCESS: f64 = 0.45;
const MEAN_SECONDS: f64 = 0.1;
/// A queue that background I/O has left must not become the reference.
const DRAIN_SECONDS: f64 = 0.3;
/// The time constant of the reference without background I/O, and of its decrease with it.
const REFERENCE_SECONDS: f64 = 1.5;
const REFERENCE_DECREASE_SECONDS: f64 = 20.0;

/// The means of one interval's requests.
#[derive(Clone, Copy)]
pub struct Observation {
    pub seconds: f64,
    /// Of the writes' whole latency, if an owner has reported any.
    pub log_latency: Option<f64>,
    pub tail_load: f64,
    /// Of the time that requests spent in this node, if it has completed any.
    pub local_tail_load: Option<f64>,
    pub has_demand: bool,
    /// The rate that `Feedback` has chosen is too low to affect the latency.
    pub is_own_rate_minimal: bool,
}

#[derive(Clone, Default)]
pub struct Allowance {
    min_rate: f64,
    max_rate: f64,
    rate: f64,
    is_suspended: bool,
    unloaded_seconds: f64,
    tail_load: f64,
    local_tail_load: f64,
    /// The recent mean of the latency's logarithm, and its reference.
    log_latencies: Option<(f64, f64)>,
}

fn update_average(average: &mut f64, value: f64, seconds: f64, time_constant: f64) {
    *average += (value - *average) * seconds / (seconds + time_constant);
}

impl Allowance {
    pub fn new(min_rate: f64, max_rate: f64) -> Self {
        Self { min_rate, max_rate, rate: min_rate, ..Self::default() }
    }

    pub fn get_rate(&self) -> f64 {
        if self.is_suspended { self.min_rate } else { self.rate }
    }

    /// Returns the recent geometric mean latency, which counts only up to 1.6 times its reference.
    pub fn get_typical_seconds(&self) -> f64 {
        self.log_latencies.map_or(0.0, |(recent, _)| recent.exp())
    }

    pub fn adjust_rate(&mut self, observation: Observation) {
        let Observation { seconds, tail_load, .. } = observation;
        update_average(&mut self.tail_load, tail_load, seconds, TAIL_SECONDS);
        let is_unloaded = !observation.has_demand
            || (observation.is_own_rate_minimal && self.rate < 2.0 * self.min_rate);
        self.unloaded_seconds = if is_unloaded { self.unloaded_seconds + seconds } else { 0.0 };
        self.is_suspended = false;
        if let Some(local_load) = observation.local_tail_load {
            update_average(&mut self.local_tail_load, local_load, seconds, TAIL_SECONDS);
            self.is_suspended |= local_load > OVERLOAD_TAIL_LOAD.max(tail_load * MAX_LOCAL_SHARE);
        }
        if let Some(log_latency) = observation.log_latency {
            self.record_log_latency(log_latency, seconds);
        }
        let error = match self.log_latencies {
            Some((recent, reference)) if self.tail_load > MIN_TAIL_LOAD => {
                let local_share = self.local_tail_load / self.tail_load;
                1.0 - ((recent - reference) / MAX_LOG_EXCESS).max(local_share / MAX_LOCAL_SHARE)
            }
            _ => MIN_ERROR,
        };
        let step = GAIN * error.clamp(MIN_ERROR, 1.0) * seconds;
        let max_rate = match observation.has_demand {
            true => self.max_rate,
            false => self.max_rate.min(self.min_rate * IDLE_RATE_MULTIPLE),
        };
        self.rate = (self.rate * step.exp()).clamp(self.min_rate, max_rate);
    }

    fn record_log_latency(&mut self, log_latency: f64, seconds: f64) {
        let (recent, reference) = self.log_latencies.get_or_insert((log_latency, log_latency));
        self.is_suspended |= log_latency > *reference + OVERLOAD_LOG_EXCESS;
        let bounded_latency = log_latency.min(*reference + OVERLOAD_LOG_EXCESS);
        update_average(recent, bounded_latency, seconds, MEAN_SECONDS);
        if self.unloaded_seconds > DRAIN_SECONDS {
            update_average(reference, bounded_latency, seconds, REFERENCE_SECONDS);
        } else if recent < reference {
            update_average(reference, *recent, seconds, REFERENCE_DECREASE_SECONDS);
        }
    }
}
