//! The evidence against one node, and its verdicts.

use std::time::Duration;

use super::{
    Answer, Assessment, HealthEvent, LatencySample, NodeReport, RequestKind,
    evidence::{BlockedTime, LateShare, MeanLags, TailLag},
    fleet::{FleetState, LOADED_MULTIPLE, TIMEOUT_MULTIPLE},
    pings::{MAX_SILENCE_TIMEOUT, Pings},
    queue_delay::QueueDelay,
};
use crate::{id::Name, record::Slowness};

/// Lags raise the configured timeout by at most this factor, which bounds the wait for a failed rack.
const MAX_BASE_MULTIPLE: u32 = 2;
/// Lags of this many configured timeouts are rare even in a fleet with a heavy tail.
const WIDESPREAD_LAG_MULTIPLE: u32 = 4;
/// A node that answers no ping may lag by this multiple of the wait that all replicas have shared.
const SILENCE_MULTIPLE: u32 = 2;
/// A node's own queue excuses at most this multiple of its peers' latency. That of a slow node grows.
const MAX_QUEUE_MULTIPLE: u32 = 50;
/// A node is saturated once this much nominal service time is queued on it.
const SATURATION_BACKLOG: Duration = Duration::from_millis(64);
const SATURATION_TIME: Duration = Duration::from_millis(500);
/// Covers the resyncs of other gateways' volumes, which end at about the same time.
const RESYNC_GRACE_TIME: Duration = Duration::from_secs(3);
/// A node that has lagged for longer belongs to an earlier failure.
const MAX_GROUP_LAG: Duration = Duration::from_millis(150);
/// No node becomes slow while a commit in etcd takes this long.
const SLOW_METADATA_LATENCY: Duration = Duration::from_millis(200);
/// A node stays slow for this long after its last evidence. Each flap doubles that.
const MIN_HOLD_TIME: Duration = Duration::from_secs(1);
const MAX_FLAP_COUNT: u32 = 6;
/// A verdict within this time of the node's recovery is a flap.
const FLAP_TIME: Duration = Duration::from_secs(10);
/// These scores suffice for a flap, and extend the hold time. The second exceeds that of one pause, or
/// rare pauses would keep a node slow for ever.
const SUSPECT_LATE_SCORE: f32 = 0.6;
const SUSPECT_BLOCKED_SCORE: f32 = BlockedTime::MAX_INCREMENT + 0.01;
const PROBE_INTERVAL: Duration = Duration::from_millis(64);
/// The reported latencies change this rarely, because each volume writes them to its record.
const SLOWNESS_INTERVAL: Duration = Duration::from_secs(10);

struct SlowPeriod {
    slowness: Slowness,
    slowness_time: Duration,
    hold_end: Duration,
}

#[derive(Default)]
pub struct NodeState {
    stall_start: Option<Duration>,
    slow_period: Option<SlowPeriod>,
    flap_count: u32,
    flap_end: Duration,
    late_shares: [LateShare; RequestKind::COUNT],
    mean_lags: [MeanLags; RequestKind::COUNT],
    blocked_time: BlockedTime,
    tail_lag: TailLag,
    mean_peer_latency: Duration,
    /// It lengthens the timeouts.
    queue_delay: QueueDelay,
    /// It also excuses the lags of answered requests.
    shared_queue_delay: QueueDelay,
    /// When the nominal service time of the requests sent so far has passed.
    busy_end: Duration,
    saturation_end: Duration,
    resync_end: Duration,
    pub pings: Pings,
    last_timely_commit_time: Duration,
    last_sample_time: Duration,
    last_probe_time: Duration,
}

impl NodeState {
    pub fn new(now: Duration) -> Self {
        Self { last_sample_time: now, ..Self::default() }
    }

    pub fn is_slow(&self) -> bool {
        self.slow_period.is_some()
    }

    pub fn get_last_sample_time(&self) -> Duration {
        self.last_sample_time
    }

    /// The mean latency follows a change of load much sooner than a percentile does.
    pub fn estimate_p99_lag(&self) -> Duration {
        self.tail_lag.get_estimate().max(self.mean_peer_latency * 2)
    }

    pub fn get_long_term_lag(&self) -> Duration {
        self.mean_lags[RequestKind::Commit as usize].long_term
    }

    pub fn get_blocked_score(&self, now: Duration) -> f32 {
        self.blocked_time.get_score(now)
    }

    fn get_tolerated_lag(&self, now: Duration) -> Duration {
        self.queue_delay.get_tolerated_lag(now).max(self.shared_queue_delay.get_tolerated_lag(now))
    }

    fn get_base_timeout(&self, fleet: &FleetState, now: Duration) -> Duration {
        // A saturated node would fill its backlog at once if it were ejected, and then need a resync.
        let lag_timeout = match now < self.saturation_end {
            true => fleet.min_timeout * LOADED_MULTIPLE,
            false => fleet.get_unusual_lag().min(fleet.min_timeout * MAX_BASE_MULTIPLE),
        };
        lag_timeout.max(self.mean_peer_latency * TIMEOUT_MULTIPLE)
    }

    pub fn record_report(
        &mut self,
        node: &Name,
        report: &NodeReport,
        fleet: &mut FleetState,
        now: Duration,
    ) {
        self.busy_end = (self.busy_end.max(now) + report.load).min(now + SATURATION_BACKLOG);
        if self.busy_end == now + SATURATION_BACKLOG {
            self.saturation_end = now + SATURATION_TIME;
        }
        if let Some(Answer { time, queue_start, shared_queue_start, is_notice }) = report.answer {
            if is_notice {
                self.shared_queue_delay.extend_busy_period(time);
            }
            self.queue_delay.record_steady_answer(queue_start, time);
            self.shared_queue_delay.record_answer(shared_queue_start, time);
            self.pings.record_answer(time);
        }
        if report.is_resyncing {
            self.resync_end = now + RESYNC_GRACE_TIME;
        }
        // A shorter wait is this fleet's ordinary latency.
        let min_wait = fleet.min_timeout / 2;
        if report.shared_wait >= fleet.median_p99_lag.clamp(min_wait, min_wait * 4) {
            fleet.shared_wait.record_wait(report.shared_wait, now);
        }
        if (self.get_base_timeout(fleet, now)..MAX_GROUP_LAG).contains(&report.lag) {
            fleet.record_lagging_node(node, now);
        }
        for &sample in report.samples {
            self.record_sample(node, sample, fleet, now);
        }
        if !report.lag.is_zero() && self.poll_ping(report, fleet, now) {
            fleet.pings.push(node.clone());
        }
        if self.stall_start.take_if(|start| *start < self.last_timely_commit_time).is_some() {
            fleet.record_node_resumption(node, now);
        }
        if let Some(start) = report.stall_start
            && self.stall_start.is_none()
            && self.slow_period.is_none()
        {
            // A node that has served other volumes meanwhile has stalled only for this one.
            if fleet.has_guests && start >= self.last_timely_commit_time {
                self.stall_start = Some(start);
                fleet.record_node_stall(node, now);
            } else {
                fleet.charge_stall(now);
            }
        }
    }

    /// Returns whether to ping the node, which lags. That needs a timeout that a ping could shorten.
    fn poll_ping(&mut self, report: &NodeReport, fleet: &FleetState, now: Duration) -> bool {
        let base_timeout = self.get_base_timeout(fleet, now);
        let timeout = fleet.compute_stall_timeout(base_timeout, now).max(report.tolerated_lag);
        let silence_timeout = timeout
            .max(fleet.shared_wait.get_wait(now) * SILENCE_MULTIPLE)
            .min(MAX_SILENCE_TIMEOUT.max(fleet.min_timeout));
        self.stall_start.is_none()
            && timeout.max(fleet.shared_wait.get_tolerated_lag(now)) > silence_timeout * 3 / 2
            && self.pings.poll_ping(report.lag, silence_timeout, now)
    }

    pub fn build_assessment(
        &mut self,
        can_probe: bool,
        fleet: &FleetState,
        now: Duration,
    ) -> Assessment {
        let lacks_samples = self.stall_start.is_some()
            || (self.slow_period.is_some() && now >= self.last_sample_time + PROBE_INTERVAL);
        let needs_probe =
            lacks_samples && can_probe && now >= self.last_probe_time + PROBE_INTERVAL;
        if needs_probe {
            self.last_probe_time = now;
        }
        let base_timeout = self.get_base_timeout(fleet, now);
        let slowness = self.slow_period.as_ref().map(|period| period.slowness);
        Assessment {
            slowness,
            stall_start: self.stall_start,
            base_timeout,
            stall_timeout: fleet.compute_stall_timeout(base_timeout, now),
            tolerated_lag: self
                .get_tolerated_lag(now)
                .max(fleet.widespread_lag.get_tolerated_lag(now)),
            overload_lag: fleet.shared_wait.get_tolerated_lag(now),
            is_silent: self.pings.is_silent(),
            needs_probe,
        }
    }

    fn record_sample(
        &mut self,
        node: &Name,
        sample: LatencySample,
        fleet: &mut FleetState,
        now: Duration,
    ) {
        self.last_sample_time = now;
        self.pings.record_answer(sample.get_end_time());
        if sample.get_lag() >= fleet.min_timeout * WIDESPREAD_LAG_MULTIPLE && !self.is_slow() {
            fleet.widespread_lag.record_lag(node, sample.get_lag(), now);
        }
        if sample.kind != RequestKind::Confirmation {
            self.mean_peer_latency = (self.mean_peer_latency * 7 + sample.peer_latency) / 8;
        }
        if sample.kind == RequestKind::Commit {
            self.tail_lag.record_lag(sample.get_lag());
            if sample.get_lag() < self.get_base_timeout(fleet, now) / 2 {
                self.last_timely_commit_time = self.last_timely_commit_time.max(sample.start_time);
            }
        }
        match self.weigh_sample(sample, fleet, now) {
            Some(true) => self.mark_slow(node, sample, fleet, now),
            Some(false) => {}
            None if self.slow_period.take_if(|period| now >= period.hold_end).is_some() => {
                (self.late_shares, self.blocked_time) = Default::default();
                self.flap_count = MAX_FLAP_COUNT.min(self.flap_count + 1);
                self.flap_end = now + FLAP_TIME;
                fleet.events.push(HealthEvent::Recovered(node.clone()));
            }
            None => {}
        }
    }

    /// Adds `sample` to the evidence. If it is late, returns whether that now suffices for a verdict.
    fn weigh_sample(
        &mut self,
        sample: LatencySample,
        fleet: &FleetState,
        now: Duration,
    ) -> Option<bool> {
        let is_slow = self.slow_period.is_some();
        // Under saturation the whole queue forms at whichever node is marginally the slowest.
        let is_loaded = !is_slow && now < self.saturation_end.max(self.resync_end);
        let lag = sample.get_lag() / if is_loaded { LOADED_MULTIPLE } else { 1 };
        // In a noisy fleet the mean lag is the further evidence, so noise delays no outlier's verdict.
        let outlier_lag = fleet.noise.get_outlier_lag(fleet.median_p99_lag, now);
        let max_score = outlier_lag.map_or(fleet.slow_budget.get_multiple(now) as f32, |_| 1.0);
        let (min_late_score, min_blocked_score) = match is_slow || now < self.flap_end {
            true => (SUSPECT_LATE_SCORE, SUSPECT_BLOCKED_SCORE),
            false => (max_score, max_score),
        };
        // Queues make an overloaded fleet's lags persist, so those must be much longer.
        let overload_lag = fleet.median_p99_lag.saturating_sub(fleet.min_timeout) / 2;
        // On a congested link the queue forms at the slowest connection, and the peers are late too.
        let queue_lag = match sample.peer_latency >= fleet.min_timeout / 2 {
            true => self.get_tolerated_lag(now).min(sample.peer_latency * MAX_QUEUE_MULTIPLE),
            false => self.shared_queue_delay.get_tolerated_lag(now),
        };
        // A shorter queue is ordinary latency, which must not hide a slow node.
        let is_congested = queue_lag >= fleet.min_timeout * TIMEOUT_MULTIPLE;
        let queue_lag = if is_congested { queue_lag } else { Duration::ZERO };
        let shared_lag = Some(fleet.shared_wait.get_tolerated_lag(now))
            .filter(|_| fleet.shared_wait.get_wait(now) >= fleet.min_timeout * TIMEOUT_MULTIPLE);
        let min_lag = (fleet.min_timeout / 4)
            .max(overload_lag)
            .max(queue_lag)
            .max(shared_lag.unwrap_or_default());
        let is_late = lag >= min_lag.max(sample.peer_latency / 2);
        let late_score =
            self.late_shares[sample.kind as usize].record_sample(is_late, max_score, now);
        let is_pause = is_late && lag >= (fleet.min_timeout / 2).max(fleet.median_p99_lag * 2);
        // Pauses that rotate among the nodes count against none.
        let is_blocking = is_pause
            && self.blocked_time.record_pause(sample, fleet.get_unusual_lag() * 4, max_score)
                >= min_blocked_score + 2.0 * fleet.median_blocked_score;
        let mean_lags = &mut self.mean_lags[sample.kind as usize];
        mean_lags.record_sample(sample);
        // A slow node stays so down to half of the lag that made it slow.
        let is_outlier = Some(mean_lags.short_term * (1 + u32::from(is_slow))) >= outlier_lag;
        (is_late && is_outlier).then_some(late_score >= min_late_score || is_blocking)
    }

    fn mark_slow(
        &mut self,
        node: &Name,
        sample: LatencySample,
        fleet: &mut FleetState,
        now: Duration,
    ) {
        let slowness = Slowness {
            latency_micros: sample.latency.as_micros() as u64,
            peer_latency_micros: sample.peer_latency.as_micros() as u64,
        };
        if self.slow_period.is_none()
            && fleet.has_guests
            && fleet.free_slow_count > 0
            && fleet.get_metadata_latency(now) < SLOW_METADATA_LATENCY
        {
            if now >= self.flap_end {
                self.flap_count = 0;
            }
            self.slow_period = Some(SlowPeriod { slowness, slowness_time: now, hold_end: now });
            fleet.free_slow_count -= 1;
            fleet.slow_budget.charge_verdict(now);
            fleet.events.push(HealthEvent::BecameSlow(node.clone(), slowness));
        }
        let Some(period) = &mut self.slow_period else { return };
        // The next request may take as long as this one, and only its end shows that it was late.
        let hold_time = MIN_HOLD_TIME * (1 << self.flap_count) + sample.latency;
        period.hold_end = period.hold_end.max(now + hold_time);
        if now >= period.slowness_time + SLOWNESS_INTERVAL {
            (period.slowness, period.slowness_time) = (slowness, now);
        }
    }
}
