//! The statistics and budgets that all nodes share, and the timeouts that follow from them.

use std::time::Duration;

use super::{
    HealthEvent, budget::Budget, noise::FleetNoise, shared_wait::SharedWait,
    widespread_lag::WidespreadLag,
};
use crate::id::Name;

/// The base timeout is this multiple of the median node's p99 lag, and at least this multiple of
/// the mean latency of the node's peers.
pub const TIMEOUT_MULTIPLE: u32 = 3;
/// Multiplies the lags that count against a node that is saturated or is a resync target.
pub const LOADED_MULTIPLE: u32 = 8;
/// Pauses that are too rare for a p99 are still frequent among many nodes. So the timeout of a single
/// node is at least the configured one for each this many nodes, up to `TIMEOUT_MULTIPLE` times.
const NODES_PER_TIMEOUT: u32 = 30;
/// This many nodes that lag at once suggest a failed rack, which has a budget of its own.
const GROUP_NODE_COUNT: usize = 5;
/// A rack of which few volumes are busy is found one node at a time. So while this many nodes have
/// stalled within `OUTAGE_DURATION` and not resumed, further stalls belong to the same failure.
const OUTAGE_NODE_COUNT: usize = 2;
const OUTAGE_DURATION: Duration = Duration::from_secs(3);
/// A volume with an overdue request reports more often than this.
const REPORT_VALIDITY: Duration = Duration::from_millis(12);
const STALL_REFILL_INTERVAL: Duration = Duration::from_secs(10);
const SLOW_REFILL_INTERVAL: Duration = Duration::from_secs(40);
const METADATA_LATENCY_VALIDITY: Duration = Duration::from_secs(3);

struct NodeStall {
    node: Name,
    verdict_time: Duration,
    is_charged: bool,
}

/// What applies to all nodes.
pub struct FleetState {
    pub has_guests: bool,
    pub min_timeout: Duration,
    pub node_count: u32,
    pub median_p99_lag: Duration,
    pub median_blocked_score: f32,
    /// How many more nodes may become slow.
    pub free_slow_count: usize,
    /// The last two latencies of commits in etcd, and when each ended.
    metadata_latencies: [(Duration, Duration); 2],
    /// The last distinct nodes that lagged by the base timeout, and when, newest last.
    lagging_nodes: Vec<(Name, Duration)>,
    /// The recent verdicts on nodes that have not resumed, oldest first.
    node_stalls: Vec<NodeStall>,
    /// For a stall of a single node, and of a group.
    stall_budgets: [Budget; 2],
    pub widespread_lag: WidespreadLag,
    pub shared_wait: SharedWait,
    pub noise: FleetNoise,
    pub slow_budget: Budget,
    pub events: Vec<HealthEvent>,
    pub pings: Vec<Name>,
}

impl FleetState {
    pub fn new(has_guests: bool, min_timeout: Duration) -> Self {
        Self {
            has_guests,
            min_timeout,
            node_count: 0,
            median_p99_lag: Duration::ZERO,
            median_blocked_score: 0.0,
            free_slow_count: 0,
            metadata_latencies: Default::default(),
            lagging_nodes: Vec::new(),
            node_stalls: Vec::new(),
            stall_budgets: [STALL_REFILL_INTERVAL; 2].map(Budget::new),
            widespread_lag: WidespreadLag::default(),
            shared_wait: SharedWait::default(),
            noise: FleetNoise::default(),
            slow_budget: Budget::new(SLOW_REFILL_INTERVAL),
            events: Vec::new(),
            pings: Vec::new(),
        }
    }

    pub fn record_metadata_latency(&mut self, latency: Duration, now: Duration) {
        self.metadata_latencies = [self.metadata_latencies[1], (latency, now)];
    }

    pub fn charge_stall(&mut self, now: Duration) {
        self.stall_budgets[self.select_stall_budget(now)].charge_verdict(now);
    }

    /// A stall during an outage is charged only if the node resumes soon, which shows that it was none.
    pub fn record_node_stall(&mut self, node: &Name, now: Duration) {
        let is_charged = !self.has_outage(now);
        if is_charged {
            self.charge_stall(now);
        }
        self.node_stalls.retain(|stall| now < stall.verdict_time + OUTAGE_DURATION);
        self.node_stalls.push(NodeStall { node: node.clone(), verdict_time: now, is_charged });
        self.events.push(HealthEvent::Stalled(node.clone()));
    }

    pub fn record_node_resumption(&mut self, node: &Name, now: Duration) {
        for stall in self.node_stalls.extract_if(.., |stall| stall.node == *node) {
            if !stall.is_charged && now < stall.verdict_time + OUTAGE_DURATION {
                self.stall_budgets.iter_mut().for_each(|budget| budget.charge_verdict(now));
            }
        }
        self.events.push(HealthEvent::Resumed(node.clone()));
    }

    fn has_outage(&self, now: Duration) -> bool {
        let stall = self.node_stalls.iter().nth_back(OUTAGE_NODE_COUNT - 1);
        stall.is_some_and(|stall| now < stall.verdict_time + OUTAGE_DURATION)
    }

    /// A healthy node of this fleet rarely lags by this much.
    pub fn get_unusual_lag(&self) -> Duration {
        (self.median_p99_lag * TIMEOUT_MULTIPLE).max(self.min_timeout)
    }

    /// One slow commit says nothing about the next.
    pub fn get_metadata_latency(&self, now: Duration) -> Duration {
        let [(previous, _), (last, end_time)] = self.metadata_latencies;
        if now < end_time + METADATA_LATENCY_VALIDITY { previous.min(last) } else { Duration::ZERO }
    }

    pub fn record_lagging_node(&mut self, node: &Name, now: Duration) {
        self.lagging_nodes.retain(|(other, _)| other != node);
        if self.lagging_nodes.len() == GROUP_NODE_COUNT {
            self.lagging_nodes.remove(0);
        }
        self.lagging_nodes.push((node.clone(), now));
    }

    /// Returns the index of the budget that a stall would be charged to.
    fn select_stall_budget(&self, now: Duration) -> usize {
        let lagging = self.lagging_nodes.iter().filter(|&&(_, time)| now < time + REPORT_VALIDITY);
        usize::from(lagging.count() == GROUP_NODE_COUNT || self.has_outage(now))
    }

    /// An ejection cannot end a wait sooner than a commit in etcd. It rarely pays for the pause of a
    /// single node, so that must also be longer than the fleet's usual ones.
    pub fn compute_stall_timeout(&self, base_timeout: Duration, now: Duration) -> Duration {
        let node_count =
            self.node_count.clamp(NODES_PER_TIMEOUT, NODES_PER_TIMEOUT * TIMEOUT_MULTIPLE);
        let count_timeout = self.min_timeout * node_count / NODES_PER_TIMEOUT;
        let single_timeout =
            self.get_unusual_lag().clamp(count_timeout, self.min_timeout * LOADED_MULTIPLE);
        let compute_timeout = |(min_timeout, budget): (Duration, &Budget)| {
            min_timeout.max(base_timeout).max(self.get_metadata_latency(now))
                + self.min_timeout * (budget.get_multiple(now) - 1)
        };
        let budgets = &self.stall_budgets[..=self.select_stall_budget(now)];
        let timeouts =
            [single_timeout, Duration::ZERO].into_iter().zip(budgets).map(compute_timeout);
        timeouts.min().expect("a budget is selected")
    }
}
