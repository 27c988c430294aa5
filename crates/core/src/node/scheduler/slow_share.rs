//! Compares the share of slow requests with the share that a latency target permits.

/// The share at which the factor is 1. It leaves a margin to the 1% that a p99 permits.
const PERMITTED_SHARE: f64 = 0.007;
/// The logarithm of the decrease for one slow request.
const GAIN: f64 = 0.12;
/// The requests of an interval count as at most this many, which bounds an increase.
const MAX_REQUEST_COUNT: f64 = 100.0;
/// Bounds one decrease, in slow requests. A stall makes many requests slow at once.
const MAX_EXCESS_COUNT: f64 = 4.0;
/// Up to this many further slow requests prevent an increase until fast ones have balanced them.
/// So stalls that recur lower the rate although each one lowers it little.
const MAX_CARRIED_COUNT: f64 = 16.0;

#[derive(Clone, Default)]
pub struct SlowShare {
    request_count: f64,
    slow_count: f64,
    carried_count: f64,
}

impl SlowShare {
    pub fn record_request(&mut self, is_slow: bool) {
        self.request_count += 1.0;
        self.slow_count += f64::from(is_slow);
    }

    pub fn discard_requests(&mut self) {
        (self.request_count, self.slow_count) = (0.0, 0.0);
    }

    /// Returns a factor that is below 1 if too many of the recorded requests were slow.
    pub fn take_factor(&mut self) -> f64 {
        let scale = MAX_REQUEST_COUNT / self.request_count.max(MAX_REQUEST_COUNT);
        let excess_count = (self.slow_count - self.request_count * PERMITTED_SHARE) * scale;
        self.discard_requests();
        let applied_count = if excess_count > 0.0 {
            excess_count.min(MAX_EXCESS_COUNT)
        } else {
            (excess_count + self.carried_count).min(0.0)
        };
        self.carried_count =
            (self.carried_count + excess_count - applied_count).min(MAX_CARRIED_COUNT);
        (-GAIN * applied_count).exp()
    }
}
