//! One owner process's judgement of its nodes' speed, from the requests of all its volumes.
//!
//! A node's peers are the nodes with which it shares a volume. A request is late if it took much
//! longer on the node than on its fastest peer, so a slow gateway or a slow fleet makes none late.
//! A node is slow while it is late far more often than its peers are.
//!
//! Invariant: a node's ejection timeout depends only on the latency of its peers.

mod history;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use self::history::{LagHistogram, LateSlots, SLOT_DURATION, Severity, get_slot};
use crate::{
    id::Name,
    record::{OwnerKind, Slowness},
};

/// A request is late from this fraction of the least ejection timeout on.
const LATE_DIVISOR: u32 = 3;
const FREQUENT_LAG_DIVISOR: u32 = 2;
/// It takes this multiple instead for `SATURATION_TIME` after the node or a peer was saturated.
const SATURATED_LATE_MULTIPLE: u32 = 2;
const SATURATION_TIME: Duration = Duration::from_millis(500);
/// The ejection timeout is this multiple of the peers' p99.9 lag, within the next limit.
const LAG_MULTIPLE: u32 = 3;
const MAX_TIMEOUT_MULTIPLE: u32 = 5;
/// A saturated node would fill its backlog at once if it were ejected, and then need a resync.
const SATURATED_TIMEOUT_MULTIPLE: u32 = 8;
/// It is also this multiple of the peers' mean latency, so that overload ejects nobody.
const LATENCY_MULTIPLE: u32 = 4;

const PERSISTENT_LATE_COUNT: u8 = 6;
/// A node stays slow for this long after its last late request. Each relapse doubles that.
const MIN_HOLD_TIME: Duration = Duration::from_secs(2);
const MAX_RELAPSE_COUNT: u32 = 5;
/// Relapses, and nodes without samples, are forgotten after this long.
const RETENTION_TIME: Duration = Duration::from_secs(60);
/// The reported latencies change this rarely, because each volume writes them to its record.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// At most one node in this many is slow. More would mean that the cause is not in the nodes.
const NODES_PER_SLOW_NODE: usize = 3;

/// Measured apart, because a node with a slow disk still confirms reads at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Commit,
    Confirmation,
    Read,
}

impl RequestKind {
    pub const COUNT: usize = 3;
}

#[derive(Clone, Copy, Debug)]
pub struct LatencySample {
    pub kind: RequestKind,
    pub start_time: Duration,
    pub latency: Duration,
    /// The latency of the fastest replica, which is at most `latency`.
    pub peer_latency: Duration,
}

impl LatencySample {
    pub fn get_lag(&self) -> Duration {
        self.latency - self.peer_latency
    }
}

#[derive(Debug, PartialEq)]
pub enum MonitorEvent {
    BecameSlow(Name, Slowness),
    Recovered(Name),
}

pub struct NodeAssessment {
    pub slowness: Option<Slowness>,
    /// For how long the node may make no progress while its peers are ahead.
    pub eject_timeout: Duration,
    /// The node is slow and lacks recent samples. No other volume is asked to probe it meanwhile.
    pub needs_probe: bool,
}

struct SlowPeriod {
    report: Slowness,
    report_time: Duration,
    hold_until: Duration,
}

#[derive(Default)]
struct NodeState {
    peers: BTreeSet<Name>,
    slow_period: Option<SlowPeriod>,
    late_slots: LateSlots,
    /// For each kind, the number of consecutive late requests, and when the last one ended.
    late_runs: [(u8, Duration); RequestKind::COUNT],
    commit_lags: LagHistogram,
    mean_peer_latency: Duration,
    lag_timeout: Duration,
    /// The nominal service time of the requests sent in the present slot.
    load: Duration,
    saturation_end: Duration,
    relapse_count: u32,
    recovery_time: Duration,
    last_sample_time: Duration,
    last_probe_time: Duration,
}

pub struct NodeMonitor {
    is_detecting: bool,

    min_eject_timeout: Duration,
    nodes: BTreeMap<Name, NodeState>,
    slot: u64,
    events: Vec<MonitorEvent>,
}

impl NodeMonitor {
    pub fn new(min_eject_timeout: Duration) -> Self {
        Self {
            is_detecting: true,
            min_eject_timeout,
            nodes: BTreeMap::new(),
            slot: 0,
            events: Vec::new(),
        }
    }

    /// A controller marks no node as slow: it delays no client, and releases a volume before probes
    /// could clear a node. Its ejection timeouts still adapt.
    pub fn for_owner(kind: OwnerKind, min_eject_timeout: Duration) -> Self {
        Self { is_detecting: kind != OwnerKind::Controller, ..Self::new(min_eject_timeout) }
    }

    pub fn take_events(&mut self) -> Vec<MonitorEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn list_slow_nodes(&self) -> impl Iterator<Item = &Name> {
        self.nodes.iter().filter(|(_, state)| state.slow_period.is_some()).map(|(node, _)| node)
    }

    /// Takes what one volume on `volume_nodes` has measured of `node` since its previous call.
    /// `load` is the nominal service time of the requests that it sent meanwhile.
    pub fn assess_node<'a>(
        &mut self,
        node: &Name,
        volume_nodes: impl Iterator<Item = &'a Name>,
        samples: &[LatencySample],
        load: Duration,
        now: Duration,
    ) -> NodeAssessment {
        self.advance_time(now);
        let state = self
            .nodes
            .entry(node.clone())
            .or_insert_with(|| NodeState { last_sample_time: now, ..NodeState::default() });
        state.peers.extend(volume_nodes.filter(|&peer| peer != node).cloned());
        state.load += load;
        if state.load >= SLOT_DURATION {
            state.saturation_end = now + SATURATION_TIME;
        }
        for &sample in samples {
            self.record_sample(node, sample, now);
        }
        let state = self.nodes.get_mut(node).expect("the node was inserted");
        let slowness = state.slow_period.as_ref().map(|period| period.report);
        let needs_probe = slowness.is_some()
            && now >= state.last_sample_time.max(state.last_probe_time) + SLOT_DURATION;
        if needs_probe {
            state.last_probe_time = now;
        }
        let is_saturated = now < state.saturation_end;
        let lag_timeout = if is_saturated {
            self.min_eject_timeout * SATURATED_TIMEOUT_MULTIPLE
        } else {
            state.lag_timeout
        };
        let adaptive_timeout = lag_timeout.max(state.mean_peer_latency * LATENCY_MULTIPLE);
        NodeAssessment {
            slowness,
            eject_timeout: adaptive_timeout.max(self.min_eject_timeout),
            needs_probe,
        }
    }

    fn advance_time(&mut self, now: Duration) {
        let Some(slot_count @ 1..) = get_slot(now).checked_sub(self.slot) else { return };
        self.slot += slot_count;
        self.nodes.retain(|_, state| now < state.last_sample_time + RETENTION_TIME);
        let timeouts: Vec<_> =
            self.nodes.values().map(|state| self.compute_lag_timeout(state)).collect();
        for (state, lag_timeout) in self.nodes.values_mut().zip(timeouts) {
            state.late_slots.advance_slots(slot_count);
            state.load = Duration::ZERO;
            state.lag_timeout = lag_timeout;
            if state.slow_period.is_none() && now >= state.recovery_time + RETENTION_TIME {
                state.relapse_count = 0;
            }
        }
    }

    fn list_peers<'a>(&'a self, state: &'a NodeState) -> impl Iterator<Item = &'a NodeState> {
        state.peers.iter().filter_map(|peer| self.nodes.get(peer))
    }

    fn compute_lag_timeout(&self, state: &NodeState) -> Duration {
        let mut lags: Vec<_> =
            self.list_peers(state).map(|peer| peer.commit_lags.compute_p999()).collect();
        lags.sort_unstable();
        let median_lag = lags.get(lags.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        (median_lag * LAG_MULTIPLE).min(self.min_eject_timeout * MAX_TIMEOUT_MULTIPLE)
    }

    fn record_sample(&mut self, node: &Name, sample: LatencySample, now: Duration) {
        let mut min_lag = self.min_eject_timeout / LATE_DIVISOR;
        if sample.get_lag() >= min_lag && self.is_excused_by_load(&self.nodes[node], now) {
            min_lag = self.min_eject_timeout * SATURATED_LATE_MULTIPLE;
        }
        let state = self.nodes.get_mut(node).expect("the node was inserted");
        if sample.kind == RequestKind::Commit {
            state.commit_lags.record_lag(sample.get_lag());
        }
        if sample.kind != RequestKind::Confirmation {
            state.mean_peer_latency = (state.mean_peer_latency * 7 + sample.peer_latency) / 8;
        }
        state.last_sample_time = now;
        if state.record_lateness(sample, min_lag, self.min_eject_timeout) {
            if self.is_detecting && self.is_outlier(&self.nodes[node]) {
                self.mark_slow(node, sample, now);
            }
        } else if state.slow_period.take_if(|period| now >= period.hold_until).is_some() {
            (state.late_slots, state.recovery_time) = (LateSlots::default(), now);
            state.relapse_count = MAX_RELAPSE_COUNT.min(state.relapse_count + 1);
            self.events.push(MonitorEvent::Recovered(node.clone()));
        }
    }

    /// Under saturation the whole queue forms at whichever node is marginally the slowest.
    fn is_excused_by_load(&self, state: &NodeState, now: Duration) -> bool {
        state.slow_period.is_none()
            && self.list_peers(state).chain([state]).any(|node| now < node.saturation_end)
    }

    fn is_outlier(&self, state: &NodeState) -> bool {
        let peer_slots: Vec<_> = self.list_peers(state).map(|peer| &peer.late_slots).collect();
        let slow_count = self.nodes.values().filter(|other| other.slow_period.is_some()).count();
        (state.slow_period.is_some() || slow_count < self.nodes.len().div_ceil(NODES_PER_SLOW_NODE))
            && state.late_slots.exceeds_peers(&peer_slots, state.relapse_count > 0)
    }

    fn mark_slow(&mut self, node: &Name, sample: LatencySample, now: Duration) {
        let state = self.nodes.get_mut(node).expect("the node was inserted");

        // The next request may take as long as this one, and only its end shows that it was late.
        let hold_until = now + MIN_HOLD_TIME * (1 << state.relapse_count) + sample.latency;
        let report = Slowness {
            latency_micros: sample.latency.as_micros() as u64,
            peer_latency_micros: sample.peer_latency.as_micros() as u64,
        };
        let period = state.slow_period.get_or_insert_with(|| {
            self.events.push(MonitorEvent::BecameSlow(node.clone(), report));
            SlowPeriod { report, report_time: now, hold_until }
        });
        period.hold_until = period.hold_until.max(hold_until);
        if now >= period.report_time + REPORT_INTERVAL {
            (period.report, period.report_time) = (report, now);
        }
    }
}

impl NodeState {
    /// Returns whether `sample` counts against the node. Requests that overlap an earlier late one
    /// share its cause, so one pause marks its slots once however many volumes it delays.
    fn record_lateness(
        &mut self,
        sample: LatencySample,
        min_lag: Duration,
        min_eject_timeout: Duration,
    ) -> bool {
        let (late_count, last_end_time) = &mut self.late_runs[sample.kind as usize];
        let lag = sample.get_lag();
        if lag < sample.peer_latency.max(min_lag) {
            *late_count = 0;
            return false;
        }
        let is_independent = sample.start_time >= *last_end_time;
        if is_independent {
            (*late_count, *last_end_time) =
                (late_count.saturating_add(1), sample.start_time + sample.latency);
        }
        let matches = [
            (Severity::Frequent, lag >= min_eject_timeout / FREQUENT_LAG_DIVISOR),
            (Severity::Long, lag >= min_eject_timeout.max(self.lag_timeout)),
            (Severity::Persistent, *late_count >= PERSISTENT_LATE_COUNT),
        ];
        for (severity, is_match) in matches {
            if is_match && is_independent {
                self.late_slots.mark_slots(severity, lag);
            }
        }
        matches.iter().any(|&(_, is_match)| is_match)
    }
}
