//! One owner process's verdicts on its nodes, from the requests of all its volumes.
//!
//! A request's lag is the time for which it waited for one node alone, which is what ejecting that
//! node would have saved. So a slow gateway, a slow fleet and a stall of all nodes cause no lag.
//!
//! | verdict | begins when | ends with |
//! | --- | --- | --- |
//! | stalled | one request lags for the stall timeout | the first timely commit |
//! | slow | most requests lag, or pauses recur; in a noisy fleet, only with an outlier's mean lag | a hold time without such lags |
//!
//! Invariants:
//! - A node's own lags never raise its thresholds, except through the `Budget` that all nodes share,
//!   and while it keeps answering a bulk load.
//! - A verdict only costs redundancy or time. No safety rule depends on this module.

mod budget;
mod evidence;
mod fleet;
mod node;
mod noise;
mod pings;
mod queue_delay;
mod shared_wait;
#[cfg(test)]
mod tests;
mod widespread_lag;

use std::{collections::BTreeMap, time::Duration};

use self::{evidence::find_median, fleet::FleetState, node::NodeState};
use crate::{
    id::Name,
    record::{OwnerKind, Slowness},
};

/// At most one node in this many is slow. More would mean that the cause is not in the nodes.
const NODES_PER_SLOW_NODE: usize = 3;
/// How often the statistics over all nodes are computed.
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// Nodes without samples are forgotten after this long.
const RETENTION_TIME: Duration = Duration::from_secs(60);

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
    /// The latency that the request would have had without the node, and at most `latency`.
    pub peer_latency: Duration,
}

impl LatencySample {
    pub fn get_lag(&self) -> Duration {
        self.latency - self.peer_latency
    }

    pub fn get_end_time(&self) -> Duration {
        self.start_time + self.latency
    }
}

/// The reply to a read or a write, and the queue of the volume's own requests at that `time`.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub time: Duration,
    /// Since when a bulk load has waited for this node.
    pub queue_start: Option<Duration>,
    /// Since when a load has waited that any other replica would not have served sooner, as far as
    /// the volume can tell.
    pub shared_queue_start: Option<Duration>,
    /// The node has only reported that it works on other volumes' requests.
    pub is_notice: bool,
}

/// What one volume has observed of one node since its previous report.
#[derive(Default)]
pub struct NodeReport<'a> {
    pub samples: &'a [LatencySample],
    /// The nominal service time of the requests that it sent.
    pub load: Duration,
    /// For how long the replica has made no progress while enough others were ahead.
    pub lag: Duration,
    /// The replica has exceeded its stall timeout, with no progress since this time.
    pub stall_start: Option<Duration>,
    /// The longest time for which a write has waited for all replicas of the volume.
    pub shared_wait: Duration,
    /// The greatest `Assessment::tolerated_lag` among the volume's replicas.
    pub tolerated_lag: Duration,
    /// The last one since the previous report.
    pub answer: Option<Answer>,
    pub is_resyncing: bool,
    pub can_probe: bool,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Assessment {
    pub slowness: Option<Slowness>,
    /// The node is stalled, and has committed nothing in time since this time.
    pub stall_start: Option<Duration>,
    /// A healthy node rarely lags by this much.
    pub base_timeout: Duration,
    /// For how long a replica may make no progress while enough others are ahead.
    pub stall_timeout: Duration,
    /// The queue of this process's own requests, or a shortage on many nodes, explains a lag of up
    /// to this. No timeout is shorter.
    pub tolerated_lag: Duration,
    /// Like `tolerated_lag`, for an overload that has delayed all replicas of some volume.
    pub overload_lag: Duration,
    /// The node answers no ping, so neither of those explains its lag.
    pub is_silent: bool,
    /// Nothing else would show the node's recovery. No other volume is asked to probe it meanwhile.
    pub needs_probe: bool,
}

impl Assessment {
    pub fn new(timeout: Duration) -> Self {
        Self {
            slowness: None,
            stall_start: None,
            base_timeout: timeout,
            stall_timeout: timeout,
            tolerated_lag: Duration::ZERO,
            overload_lag: Duration::ZERO,
            is_silent: false,
            needs_probe: false,
        }
    }
}

/// A changed verdict, which all volumes must adopt at once.
#[derive(Debug, PartialEq)]
pub enum HealthEvent {
    Stalled(Name),
    Resumed(Name),
    BecameSlow(Name, Slowness),
    Recovered(Name),
}

pub struct Health {
    nodes: BTreeMap<Name, NodeState>,
    fleet: FleetState,
    refresh_time: Duration,
}

impl Health {
    /// A controller gives no verdicts: it delays no guest, and releases a volume before probes could
    /// clear a node. Its timeouts still adapt.
    pub fn new(kind: OwnerKind, min_timeout: Duration) -> Self {
        let fleet = FleetState::new(kind != OwnerKind::Controller, min_timeout);
        Self { nodes: BTreeMap::new(), fleet, refresh_time: Duration::ZERO }
    }

    pub fn take_events(&mut self) -> Vec<HealthEvent> {
        std::mem::take(&mut self.fleet.events)
    }

    /// The caller pings these nodes, and calls `record_ping_reply` for each answer.
    pub fn take_pings(&mut self) -> Vec<Name> {
        std::mem::take(&mut self.fleet.pings)
    }

    pub fn record_ping_reply(&mut self, node: &Name, now: Duration) {
        if let Some(state) = self.nodes.get_mut(node) {
            state.pings.record_answer(now);
        }
    }

    pub fn list_slow_nodes(&self) -> impl Iterator<Item = &Name> {
        self.nodes.iter().filter(|(_, state)| state.is_slow()).map(|(node, _)| node)
    }

    pub fn record_metadata_latency(&mut self, latency: Duration, now: Duration) {
        self.fleet.record_metadata_latency(latency, now);
    }

    pub fn assess_node(&mut self, node: &Name, report: &NodeReport, now: Duration) -> Assessment {
        if now >= self.refresh_time {
            self.refresh_fleet(now);
        }
        let state = match self.nodes.get_mut(node) {
            Some(state) => state,
            None => self.nodes.entry(node.clone()).or_insert(NodeState::new(now)),
        };
        state.record_report(node, report, &mut self.fleet, now);
        state.build_assessment(report.can_probe, &self.fleet, now)
    }

    fn refresh_fleet(&mut self, now: Duration) {
        self.refresh_time = now + REFRESH_INTERVAL;
        self.nodes.retain(|_, state| now < state.get_last_sample_time() + RETENTION_TIME);
        self.fleet.node_count = self.nodes.len() as u32;
        let states = || self.nodes.values();
        self.fleet.median_p99_lag = find_median(states().map(NodeState::estimate_p99_lag));
        self.fleet.median_blocked_score = find_median(states().map(|it| it.get_blocked_score(now)));
        let mean_lags = states().map(NodeState::get_long_term_lag).collect();
        self.fleet.noise.record_lags(mean_lags, self.fleet.min_timeout, now);
        let max_slow_count = self.nodes.len().div_ceil(NODES_PER_SLOW_NODE);
        self.fleet.free_slow_count = max_slow_count.saturating_sub(self.list_slow_nodes().count());
    }
}
