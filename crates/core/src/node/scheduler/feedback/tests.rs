use super::*;

const STEP: Duration = Duration::from_millis(1);

/// A node with one request per millisecond, whose latency rises with the background rate.
struct Model {
    feedback: Feedback,
    now: Duration,
    rng: fastrand::Rng,
    /// For each request.
    required_cost: u64,
}

impl Model {
    /// Starts with 20 s of foreground load alone.
    fn new(healthy_p99_ms: f64) -> Self {
        let feedback = Feedback::new(Duration::from_millis(10), Duration::ZERO);
        let mut model = Self {
            feedback,
            now: Duration::ZERO,
            rng: fastrand::Rng::with_seed(1),
            required_cost: 0,
        };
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
            self.feedback.adjust_rate(self.now);
            self.feedback.require_cost(self.required_cost);
            let mut p99_ms = healthy_p99_ms;
            if let Some(doubling_rate) = doubling_rate
                && self.feedback.find_pause_end(self.now).is_none()
            {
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
        }
        latencies.sort_by(f64::total_cmp);
        (latencies[latencies.len() * 99 / 100], total_cost / seconds as f64)
    }
}

#[test]
fn rate_uses_the_room_below_the_target() {
    for healthy_p99_ms in [1.5, 3.0, 5.0] {
        let (p99_ms, rate) =
            Model::new(healthy_p99_ms).run_load(30, healthy_p99_ms, Some(400.0 * MIB));
        assert!((5.0..10.0).contains(&p99_ms), "p99 {p99_ms} from {healthy_p99_ms}");
        assert!(rate > 100.0 * MIB, "rate {rate} at a healthy p99 of {healthy_p99_ms}");
    }
}

#[test]
fn burst_lowers_the_rate_to_its_minimum_within_a_second() {
    for (burst_p99_ms, doubling_rate) in [(8.0, 1000.0 * MIB), (2.0, 0.5 * MIB)] {
        let mut model = Model::new(2.0);
        assert!(model.run_load(10, 2.0, Some(1000.0 * MIB)).1 > 100.0 * MIB);
        model.run_load(1, burst_p99_ms, Some(doubling_rate));
        assert_eq!(model.feedback.get_rate(), MIN_RATE, "burst_p99_ms={burst_p99_ms}");
        let (_, rate) = model.run_load(10, 2.0, Some(1000.0 * MIB));
        assert!(rate > 100.0 * MIB, "rate {rate} after the burst");
    }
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
    assert!(p99_ms < 1.25 * 25.0 && rate > 100.0 * MIB, "p99 {p99_ms}, rate {rate}");
}

#[test]
fn rate_recovers_from_a_rise_of_the_latency_that_it_does_not_cause() {
    let mut model = Model::new(4.0);
    model.run_load(40, 14.0, Some(2000.0 * MIB));
    let (p99_ms, rate) = model.run_load(60, 14.0, Some(2000.0 * MIB));
    assert!(p99_ms < 1.25 * 14.0 && rate > 200.0 * MIB, "p99 {p99_ms}, rate {rate}");
}

#[test]
fn required_work_starts_whatever_latency_it_causes() {
    let mut model = Model::new(5.0);
    model.required_cost = 40 << 10;
    let (_, rate) = model.run_load(30, 5.0, Some(10.0 * MIB));
    assert!((32.0 * MIB..40.0 * MIB).contains(&rate), "rate {rate}");
}

#[test]
fn surge_from_another_cause_stops_the_work_only_briefly() {
    let mut model = Model::new(2.0);
    model.run_load(10, 2.0, Some(1000.0 * MIB));
    let (_, rate) = model.run_load(1, 40.0, Some(f64::INFINITY));
    assert!(model.feedback.hold_end + PAUSE_PERIOD / 2 < model.now, "the work is still stopped");
    assert!(rate > 100.0 * MIB, "rate {rate}");
}

#[test]
fn stalls_that_recur_lower_the_rate() {
    let mut model = Model::new(2.0);
    model.run_load(10, 2.0, Some(1000.0 * MIB));
    let initial_rate = model.feedback.get_rate();
    for _ in 0..20 {
        (0..30).for_each(|_| model.feedback.record_latency(Duration::from_millis(30)));
        model.run_load(1, 2.0, Some(1000.0 * MIB));
    }
    let rate = model.feedback.get_rate();
    assert!(rate < initial_rate / 10.0, "rate {rate} after initial_rate {initial_rate}");
}

#[test]
fn work_does_not_pause_while_the_target_has_room() {
    let mut model = Model::new(3.0);
    model.run_load(2, 3.0, Some(400.0 * MIB));
    let yield_end = model.feedback.yield_end;
    model.run_load(30, 3.0, Some(400.0 * MIB));
    assert_eq!(model.feedback.yield_end, yield_end);
}
