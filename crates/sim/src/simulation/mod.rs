//! A discrete-event scheduler for a `Cluster` whose nodes run the production storage engine.
//!
//! A run is a function of its seed and of the calls made on it.

mod commands;
mod coverage;
mod damage;
mod faults;
mod machine;
mod mutation;
mod parent;
mod snapshot_reader;
mod space;
mod witnesses;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use fastrand::Rng;
use mirrorvol_core::health::Health;
use mirrorvol_storage::{Engine, StorageConfig};

pub use self::{
    commands::{REPLY_TIMEOUT, SCRIPT_CLIENT, switch_quorum},
    coverage::Coverage,
    damage::Corruption,
    faults::Fault,
    machine::DISK_BYTES,
    machine::NodeDelay,
    parent::ParentBehavior,
    snapshot_reader::{Query, QueryOutcome, SharedMapCache, SnapshotReader},
};
use self::{machine::Machine, parent::ParentDriver, witnesses::WitnessDriver};
use crate::{
    cluster::{Call, Channel, Cluster, ClusterConfig, Message, Notification, Process},
    naming::{HostIndex, NodeIndex, get_node_index},
    trace::Trace,
    violation::CheckResult,
};

/// The distribution of one kind of delay.
#[derive(Clone, Debug)]
pub struct Latency {
    pub usual_micros: Range<u64>,
    /// One delay in this many is up to `MAX_SPIKE` longer. Zero means none.
    pub spike_interval: u32,
}

const MAX_SPIKE_MICROS: u64 = 400_000;
const METADATA_TIMEOUT: Duration = Duration::from_millis(300);

impl Latency {
    pub const fn from_micros(usual_micros: Range<u64>) -> Self {
        Self { usual_micros, spike_interval: 0 }
    }

    fn sample_delay(&self, rng: &mut Rng) -> Duration {
        let is_spike = self.spike_interval > 0 && rng.u32(..self.spike_interval) == 0;
        let spike_micros = if is_spike { rng.u64(..MAX_SPIKE_MICROS) >> rng.u32(..6) } else { 0 };
        Duration::from_micros(rng.u64(self.usual_micros.clone()) + spike_micros)
    }
}

#[derive(Clone, Debug)]
pub struct Timing {
    pub network: Latency,
    pub disk: Latency,
    pub metadata: Latency,
    /// The share of inputs after which a process waits for more before it acts.
    pub batching_percent: u8,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            network: Latency::from_micros(50..200),
            disk: Latency::from_micros(100..400),
            metadata: Latency::from_micros(500..2000),
            batching_percent: 0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Deliver(Channel),
    CompleteDiskOperation(NodeIndex),
    Flush(Process),
    TimeOutCall(Call),
    AnswerParentCall(HostIndex, u64),
}

/// Selects messages that wait, with everything behind them on their channel.
pub type MessageFilter = Box<dyn Fn(Channel, &Message) -> bool>;

pub struct Simulation {
    pub cluster: Cluster<Engine>,
    pub rng: Rng,
    pub timing: Timing,
    pub storage_config: StorageConfig,
    pub coverage: Coverage,
    pub trace: Trace,
    notifications: Vec<(HostIndex, Notification)>,
    /// Set by each message of a takeover, a generation change or a resync. The workload clears it.
    pub is_in_transition: bool,
    /// The share of messages that are changed in transit. That is outside the fault model.
    pub mutation_percent: u8,
    /// One for each running host process.
    pub monitors: BTreeMap<HostIndex, Health>,
    pub witnesses: WitnessDriver,
    pub parent: ParentDriver,
    machines: Vec<Machine>,
    /// The size of each node's file system.
    disk_bytes: u64,
    /// Keyed by time, then by the order of insertion.
    steps: BTreeMap<(Duration, u64), Step>,
    step_count: u64,
    /// Steps that were due while they were blocked.
    parked_steps: Vec<Step>,
    last_delivery_times: BTreeMap<Channel, Duration>,
    /// Pairs of a sender and a receiver, once per fault that blocks them.
    blocked_links: Vec<(Process, Process)>,
    paused_processes: BTreeSet<Process>,
    held_messages: Option<MessageFilter>,
}

impl Simulation {
    /// No node is running yet.
    pub fn new(config: ClusterConfig, timing: Timing, mut rng: Rng, trace: Trace) -> Self {
        Self {
            machines: (0..config.node_count).map(|_| Machine::new(rng.u64(..))).collect(),
            disk_bytes: DISK_BYTES,
            witnesses: WitnessDriver::new(config.node_count, rng.get_seed()),
            parent: ParentDriver::default(),
            cluster: Cluster::new(config),
            rng,
            timing,
            storage_config: StorageConfig::for_simulation(),
            coverage: Coverage::default(),
            trace,
            notifications: Vec::new(),
            is_in_transition: false,
            mutation_percent: 0,
            monitors: BTreeMap::new(),
            steps: BTreeMap::new(),
            step_count: 0,
            parked_steps: Vec::new(),
            last_delivery_times: BTreeMap::new(),
            blocked_links: Vec::new(),
            paused_processes: BTreeSet::new(),
            held_messages: None,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.cluster.now
    }

    pub fn is_paused(&self, process: Process) -> bool {
        self.paused_processes.contains(&process)
    }

    pub fn is_link_blocked(&self, sender: Process, receiver: Process) -> bool {
        self.is_paused(receiver) || self.blocked_links.contains(&(sender, receiver))
    }

    /// Returns whether `process` is running, and can exchange messages with the metadata store.
    pub fn reaches_metadata(&self, process: Process) -> bool {
        !matches!(process, Process::Node(node) if self.cluster.get_node(node).is_none())
            && !self.is_link_blocked(process, Process::Metadata)
            && !self.is_link_blocked(Process::Metadata, process)
    }

    /// Replaces the filter of held messages.
    pub fn hold_messages(&mut self, filter: Option<MessageFilter>) {
        self.held_messages = filter;
        self.unpark_steps();
    }

    /// Runs the next step or timer. If none is due by `limit`, advances to it and returns `false`.
    pub fn run_step(&mut self, limit: Duration) -> CheckResult<bool> {
        self.answer_acked_position_requests()?;
        self.run_witnesses()?;
        self.verify_changed_blocks();
        self.collect_outputs();
        let step_time = self.steps.first_key_value().map_or(Duration::MAX, |(key, _)| key.0);
        let timers = self.cluster.iterate_processes().filter(|&process| !self.is_paused(process));
        let timer = timers
            .filter_map(|process| Some((self.get_deadline(process)?, process)))
            .min()
            .filter(|&(deadline, _)| deadline < step_time);
        let time = timer.map_or(step_time, |(deadline, _)| deadline);
        // Each step takes time, so that a timer that is always due cannot stop the clock.
        self.cluster.now = time.min(limit).max(self.cluster.now) + Duration::from_micros(1);
        if time > limit {
            return Ok(false);
        }
        match timer {
            Some((_, Process::Node(node))) => self.drive_node(node)?,
            Some((_, process)) => {
                if let Process::Host(host) = process {
                    self.cluster.exchange_latencies(host, &mut self.monitors);
                    self.answer_pings(host);
                }
                self.cluster.tick_process(process)?;
            }
            None => {
                let (_, step) = self.steps.pop_first().expect("a step is due");
                self.execute_step(step)?;
            }
        }
        self.collect_outputs();
        Ok(true)
    }

    fn answer_pings(&mut self, host: HostIndex) {
        for name in self.monitors.get_mut(&host).map(Health::take_pings).unwrap_or_default() {
            let node = get_node_index(&name);
            if self.cluster.get_node(node).is_some()
                && !self.is_link_blocked(Process::Host(host), Process::Node(node))
                && !self.is_link_blocked(Process::Node(node), Process::Host(host))
                && let Some(health) = self.monitors.get_mut(&host)
            {
                health.record_ping_reply(&name, self.cluster.now);
            }
        }
    }

    fn get_deadline(&self, process: Process) -> Option<Duration> {
        let storage_deadline = match process {
            Process::Node(node) => self.cluster.get_node(node)?.get_store().inner.get_deadline(),
            _ => None,
        };
        self.cluster.get_deadline(process).into_iter().chain(storage_deadline).min()
    }

    fn is_step_blocked(&self, step: Step) -> bool {
        match step {
            Step::Deliver(channel) => {
                let (sender, receiver) = channel.get_ends();
                let is_held = |filter: &MessageFilter| {
                    self.cluster
                        .network
                        .peek_message(channel)
                        .is_some_and(|message| filter(channel, message))
                };
                self.is_link_blocked(sender, receiver)
                    || self.cluster.is_backpressured(channel)
                    || self.held_messages.as_ref().is_some_and(is_held)
            }
            Step::CompleteDiskOperation(node) => self.machines[node].is_completion_blocked(),
            Step::Flush(process) => self.is_paused(process),
            Step::AnswerParentCall(host, _) => self.is_paused(Process::Host(host)),
            Step::TimeOutCall(call) => self.is_paused(Process::Host(call.host)),
        }
    }

    fn execute_step(&mut self, step: Step) -> CheckResult {
        if self.is_step_blocked(step) {
            self.park_step(step);
            return Ok(());
        }
        match step {
            Step::Deliver(channel) => {
                if self.mutation_percent > 0 && self.rng.u8(..100) < self.mutation_percent {
                    self.mutate_message(channel);
                }
                let Some(message) = self.cluster.network.peek_message(channel) else {
                    return Ok(());
                };
                self.trace.record_message(self.cluster.now, channel, message);
                self.is_in_transition |=
                    self.coverage.count_message(&self.cluster, channel, message);
                self.cluster.deliver_message(channel)?;
                self.request_flush(channel.get_ends().1)
            }
            Step::CompleteDiskOperation(node) => {
                self.machines[node].complete_operation();
                self.record_silent_damage(node);
                self.request_flush(Process::Node(node))
            }
            Step::Flush(process) => self.flush_process(process),
            Step::TimeOutCall(call) if self.cluster.is_call_awaited(call) => {
                self.trace.record_line(self.cluster.now, format_args!("{call:?} times out"));
                if self.rng.bool() {
                    self.cluster.network.pop_message(Channel::MetadataRequest(call));
                }
                self.cluster.time_out_call(call)
            }
            Step::TimeOutCall(_) => Ok(()),
            Step::AnswerParentCall(_, number) => self.answer_parent_call(number),
        }
    }

    /// Lets `process` act on its input, now or after a batch.
    pub fn request_flush(&mut self, process: Process) -> CheckResult {
        if self.is_paused(process) || self.rng.u8(..100) < self.timing.batching_percent {
            let delay = Duration::from_micros(self.rng.u64(..200));
            self.schedule_step(self.cluster.now + delay, Step::Flush(process));
            return Ok(());
        }
        self.flush_process(process)
    }

    fn flush_process(&mut self, process: Process) -> CheckResult {
        match process {
            Process::Node(node) => self.drive_node(node),
            _ => self.cluster.flush_process(process),
        }
    }

    fn schedule_step(&mut self, time: Duration, step: Step) {
        self.step_count += 1;
        self.steps.insert((time, self.step_count), step);
    }

    /// Makes every message in transit and every disk operation due now.
    fn end_delays(&mut self) {
        let is_delayed = |_: &_, step: &mut Step| {
            matches!(
                step,
                Step::Deliver(_) | Step::CompleteDiskOperation(_) | Step::AnswerParentCall(..)
            )
        };
        for (_, step) in Vec::from_iter(self.steps.extract_if(.., is_delayed)) {
            self.schedule_step(self.cluster.now, step);
        }
        self.last_delivery_times.clear();
    }

    fn park_step(&mut self, step: Step) {
        if let Step::Deliver(channel @ Channel::Requests(connection)) = step {
            self.machines[connection.node].has_backpressure |=
                self.cluster.is_backpressured(channel);
        }
        self.parked_steps.push(step);
    }

    /// A channel's messages stay together. So each channel has the same chance to go first whatever
    /// its backlog, like the connections that a real node reads in turn.
    fn unpark_steps(&mut self) {
        let mut channel_delays = BTreeMap::new();
        for step in std::mem::take(&mut self.parked_steps) {
            if self.is_step_blocked(step) {
                self.park_step(step);
            } else {
                let mut delay =
                    Duration::from_micros(self.rng.u64(self.timing.network.usual_micros.clone()));
                if let Step::Deliver(channel) = step {
                    delay = *channel_delays.entry(channel).or_insert(delay);
                }
                self.schedule_step(self.cluster.now + delay, step);
            }
        }
    }

    fn collect_outputs(&mut self) {
        self.schedule_parent_replies();
        let now = self.cluster.now;
        for channel in std::mem::take(&mut self.cluster.network.enqueued) {
            let time = match channel {
                Channel::Requests(_) | Channel::Replies(_) => {
                    let mut time = now + self.timing.network.sample_delay(&mut self.rng);
                    let last_time = self.last_delivery_times.entry(channel).or_default();
                    if let Channel::Requests(connection) = channel {
                        let NodeDelay { link, message_interval, .. } =
                            self.machines[connection.node].delay;
                        time = (time + link).max(*last_time + message_interval);
                    }
                    *last_time = time.max(*last_time);
                    *last_time
                }
                _ => now + self.timing.metadata.sample_delay(&mut self.rng),
            };
            self.schedule_step(time, Step::Deliver(channel));
            if let Channel::MetadataRequest(call) = channel {
                self.schedule_step(now + METADATA_TIMEOUT, Step::TimeOutCall(call));
            }
        }
        for (host, notification) in self.cluster.notifications.drain(..) {
            self.trace.record_notification(now, host, &notification);
            self.coverage.count_notification(&notification);
            self.notifications.push((host, notification));
        }
    }
}
