//! Chooses the rate of background I/O from the latency of foreground requests.
//!
//! The rate settles where a small share of requests exceeds a threshold. The threshold follows the
//! p99 without background I/O, and stays below the operator's target if that p99 does.
//! Rates are costs per second.

use std::time::Duration;

const MIB: f64 = (1 << 20) as f64;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The share of requests above the threshold at which the rate is stable.
const SLOW_SHARE: f64 = 0.005;
const MAX_INCREASE: f64 = 1.1;
/// Applies until the first slow request, so that a short resync is not spent in ramping up.
const INITIAL_INCREASE: f64 = 1.5;
const MAX_DECREASE: f64 = 0.5;
/// Background work always finishes.
const MIN_RATE: f64 = 8.0 * MIB;
/// Applies if the foreground load alone misses the target, so that yielding cannot meet it.
const OVERLOAD_MIN_RATE: f64 = 16.0 * MIB;
/// The minimum under heavy load, relative to the cost of the foreground requests.
const MIN_SHARE: f64 = 0.125;
const INITIAL_RATE: f64 = 8.0 * MIB;
/// The rate stays within this multiple of the work that starts, so that a decrease has an effect.
const MAX_HEADROOM: f64 = 2.0;
/// The weight of one interval in the mean costs.
const MEAN_WEIGHT: f64 = 0.25;

/// The threshold as a multiple of the baseline, and its limits as shares of the target. The rest
/// of the target covers the time that a request spends outside the gateway's window.
const BASELINE_MULTIPLE: f64 = 1.4;
const MIN_THRESHOLD_SHARE: f64 = 0.3;
const MAX_THRESHOLD_SHARE: f64 = 0.5;
/// Overrides the upper limit, since no rate keeps the latency below the baseline.
const MIN_BASELINE_MULTIPLE: f64 = 1.2;
/// The baseline moves this much more slowly than the rate, so that one stall hardly changes it.
const BASELINE_GAIN: f64 = 0.1;
/// The baseline is at most this multiple of the peak latency in such a window, so that it does not
/// outlast an overload.
const MAX_PEAK_MULTIPLE: f64 = 1.5;
const PEAK_INTERVAL_COUNT: u32 = 40;
/// A rise of the baseline counts once it has lasted for this many of those windows. Nodes that recover
/// on a shared device delay commits just before their resyncs begin.
const HISTORY_LENGTH: usize = 6;
/// A baseline from fewer intervals than this yields to a peer's.
const MIN_BASELINE_INTERVAL_COUNT: u32 = 100;
/// Background work affects latency for this long after its end, through checkpoints.
const SETTLING_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
struct Interval {
    start: Duration,
    sample_count: u64,
    slow_count: u64,
    above_baseline_count: u64,
    foreground_cost: u64,
    background_cost: u64,
    /// Whether the rate delayed any work. A rate that did not is not raised.
    was_limiting: bool,
}

impl Interval {
    /// Returns the change of the rate if `slow_count` samples exceeded the threshold.
    fn compute_factor(&self, slow_count: u64) -> f64 {
        let slow_share = slow_count as f64 / self.sample_count as f64;
        MAX_INCREASE.powf(1.0 - slow_share / SLOW_SHARE).max(MAX_DECREASE)
    }
}

#[derive(Clone)]
pub struct Feedback {
    target_seconds: f64,
    /// Estimates the tail latency without background I/O.
    baseline_seconds: f64,
    /// `baseline_seconds` at the end of each recent window, oldest first.
    baseline_history: [f64; HISTORY_LENGTH],
    baseline_interval_count: u32,
    /// The longest latency in the present window of `PEAK_INTERVAL_COUNT` intervals.
    peak_seconds: f64,
    peak_interval_count: u32,
    rate: f64,
    foreground_rate: f64,
    background_rate: f64,
    last_demand: Option<Duration>,
    is_ramping_up: bool,
    interval: Interval,
}

impl Feedback {
    pub fn new(latency_target: Duration) -> Self {
        let target_seconds = latency_target.as_secs_f64();
        let baseline_seconds = target_seconds * MAX_THRESHOLD_SHARE / BASELINE_MULTIPLE;
        Self {
            target_seconds,
            baseline_seconds,
            baseline_history: [baseline_seconds; HISTORY_LENGTH],
            baseline_interval_count: 0,
            peak_seconds: 0.0,
            peak_interval_count: 0,
            rate: INITIAL_RATE,
            foreground_rate: 0.0,
            background_rate: 0.0,
            last_demand: None,
            is_ramping_up: true,
            interval: Interval::default(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    fn is_settled(&self, now: Duration) -> bool {
        self.last_demand.is_none_or(|time| now >= time + SETTLING_TIME)
    }

    /// Returns zero if too few requests were measured.
    pub fn get_baseline(&self) -> Duration {
        let is_known = self.baseline_interval_count >= MIN_BASELINE_INTERVAL_COUNT;
        Duration::from_secs_f64(if is_known { self.get_sustained_seconds() } else { 0.0 })
    }

    pub fn adopt_baseline(&mut self, baseline: Duration) {
        if self.get_baseline().is_zero() && !baseline.is_zero() {
            self.baseline_seconds = baseline.as_secs_f64();
            self.baseline_history.fill(self.baseline_seconds);
        }
    }

    fn get_sustained_seconds(&self) -> f64 {
        self.baseline_history.into_iter().fold(self.baseline_seconds, f64::min)
    }

    fn get_threshold_seconds(&self) -> f64 {
        let (baseline_seconds, target_seconds) =
            (self.get_sustained_seconds(), self.target_seconds);
        (baseline_seconds * BASELINE_MULTIPLE)
            .clamp(target_seconds * MIN_THRESHOLD_SHARE, target_seconds * MAX_THRESHOLD_SHARE)
            .max(baseline_seconds * MIN_BASELINE_MULTIPLE)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let seconds = latency.as_secs_f64();
        self.peak_seconds = self.peak_seconds.max(seconds);
        self.interval.sample_count += 1;
        self.interval.slow_count += u64::from(seconds > self.get_threshold_seconds());
        self.interval.above_baseline_count += u64::from(seconds > self.baseline_seconds);
    }

    /// Moves the baseline toward the threshold at which the rate would be stable. So the rate grows
    /// at any higher threshold, however bursty the latency is without background I/O.
    fn update_baseline(&mut self, interval: &Interval) {
        let factor = interval.compute_factor(interval.above_baseline_count).powf(-BASELINE_GAIN);
        self.set_baseline(self.baseline_seconds * factor);
        self.baseline_interval_count = self.baseline_interval_count.saturating_add(1);
    }

    fn limit_baseline(&mut self) {
        self.peak_interval_count += 1;
        if self.peak_interval_count == PEAK_INTERVAL_COUNT {
            self.set_baseline(self.baseline_seconds.min(self.peak_seconds * MAX_PEAK_MULTIPLE));
            (self.peak_seconds, self.peak_interval_count) = (0.0, 0);
            self.baseline_history.rotate_left(1);
            self.baseline_history[HISTORY_LENGTH - 1] = self.baseline_seconds;
        }
    }

    fn set_baseline(&mut self, seconds: f64) {
        self.baseline_seconds =
            seconds.max(self.target_seconds * MIN_THRESHOLD_SHARE / BASELINE_MULTIPLE);
    }

    pub fn record_foreground_cost(&mut self, cost: u64) {
        self.interval.foreground_cost += cost;
    }

    pub fn record_background_cost(&mut self, cost: u64) {
        self.interval.background_cost += cost;
    }

    /// Notes that background work is ready, and whether the rate delays it.
    pub fn record_demand(&mut self, is_delayed: bool, now: Duration) {
        if self.is_settled(now) {
            (self.rate, self.background_rate) = (INITIAL_RATE, INITIAL_RATE);
            self.is_ramping_up = true;
        }
        self.last_demand = Some(now);
        self.interval.was_limiting |= is_delayed;
    }

    pub fn adjust_rate(&mut self, now: Duration) {
        let elapsed = now - self.interval.start;
        if elapsed < ADJUSTMENT_INTERVAL || self.interval.sample_count == 0 {
            return;
        }
        let interval =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        let update_mean = |mean: &mut f64, cost: u64| {
            *mean += (cost as f64 / elapsed.as_secs_f64() - *mean) * MEAN_WEIGHT;
        };
        update_mean(&mut self.foreground_rate, interval.foreground_cost);
        update_mean(&mut self.background_rate, interval.background_cost);

        if self.is_settled(now) {
            self.update_baseline(&interval);
            self.limit_baseline();
        }

        let factor = interval.compute_factor(interval.slow_count);
        self.is_ramping_up &= factor >= 1.0;
        let factor = if self.is_ramping_up { INITIAL_INCREASE } else { factor };
        if factor < 1.0 || interval.was_limiting {
            let max_rate = (self.background_rate * MAX_HEADROOM).max(INITIAL_RATE);
            let is_overloaded = self.get_sustained_seconds() > self.target_seconds;
            let min_rate = (self.foreground_rate * MIN_SHARE).max(if is_overloaded {
                OVERLOAD_MIN_RATE
            } else {
                MIN_RATE
            });
            self.rate = (self.rate * factor).min(max_rate).max(min_rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// A node with one request per millisecond, whose latency rises with the background rate.
    struct Model {
        feedback: Feedback,
        now: Duration,
        rng: fastrand::Rng,
    }

    impl Model {
        /// Starts with 20 s of foreground load alone.
        fn new(healthy_p99_ms: f64) -> Self {
            let feedback = Feedback::new(Duration::from_millis(10));
            let mut model =
                Self { feedback, now: Duration::ZERO, rng: fastrand::Rng::with_seed(1) };
            model.run_load(20, healthy_p99_ms, None);
            model
        }

        /// A background rate of `doubling_rate` doubles the latency. Returns the p99 in
        /// milliseconds and the mean background rate.
        fn run_load(
            &mut self,
            seconds: usize,
            healthy_p99_ms: f64,
            doubling_rate: Option<f64>,
        ) -> (f64, f64) {
            let (mut latencies, mut total_cost) = (Vec::new(), 0.0);
            for _ in 0..seconds * 1000 {
                self.now += STEP;
                let mut p99_ms = healthy_p99_ms;
                if let Some(doubling_rate) = doubling_rate {
                    self.feedback.record_demand(true, self.now);
                    let cost = self.feedback.get_rate() * STEP.as_secs_f64();
                    self.feedback.record_background_cost(cost as u64);
                    total_cost += cost;
                    p99_ms *= 1.0 + self.feedback.get_rate() / doubling_rate;
                }
                // Exponential, with the given p99.
                let latency_ms = -(1.0 - self.rng.f64()).log(100.0) * p99_ms;
                latencies.push(latency_ms);
                self.feedback.record_latency(Duration::from_secs_f64(latency_ms / 1000.0));
                self.feedback.adjust_rate(self.now);
            }
            latencies.sort_by(f64::total_cmp);
            (latencies[latencies.len() * 99 / 100], total_cost / seconds as f64)
        }
    }

    #[test]
    fn p99_stays_below_the_target_and_twice_the_healthy_one() {
        for healthy_p99_ms in [1.5, 3.0, 5.0] {
            let (p99_ms, rate) =
                Model::new(healthy_p99_ms).run_load(30, healthy_p99_ms, Some(400.0 * MIB));
            assert!(
                p99_ms < (2.0 * healthy_p99_ms).min(10.0),
                "p99 {p99_ms} from {healthy_p99_ms}"
            );
            assert!(rate > 4.0 * MIN_RATE, "rate {rate} at a healthy p99 of {healthy_p99_ms}");
        }
    }

    #[test]
    fn burst_lowers_the_rate_to_its_minimum_within_a_second() {
        let mut model = Model::new(2.0);
        assert!(model.run_load(10, 2.0, Some(1000.0 * MIB)).1 > 100.0 * MIB);
        model.run_load(1, 8.0, Some(1000.0 * MIB));
        assert_eq!(model.feedback.get_rate(), MIN_RATE);
    }

    #[test]
    fn overload_before_a_resync_does_not_raise_its_p99() {
        let mut model = Model::new(200.0);
        model.run_load(6, 2.0, None);
        let (p99_ms, _) = model.run_load(30, 2.0, Some(400.0 * MIB));
        assert!(p99_ms < 10.0, "p99 {p99_ms}");
    }

    #[test]
    fn slow_seconds_just_before_a_resync_do_not_raise_its_p99() {
        let mut model = Model::new(3.0);
        model.run_load(3, 30.0, None);
        let (p99_ms, _) = model.run_load(30, 3.0, Some(400.0 * MIB));
        assert!(p99_ms < 10.0, "p99 {p99_ms}");
    }

    #[test]
    fn work_continues_if_the_foreground_alone_misses_the_target() {
        let (p99_ms, rate) = Model::new(25.0).run_load(30, 25.0, Some(1000.0 * MIB));
        assert!(p99_ms < 40.0 && rate > OVERLOAD_MIN_RATE, "p99 {p99_ms}, rate {rate}");
    }
}
