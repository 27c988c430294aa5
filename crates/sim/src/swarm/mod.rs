//! Seeded runs: random clients, faults and operator commands, and then convergence.

mod clients;
mod clones;
mod collector;
mod controller;
mod convergence;
mod degraded;
mod disk_faults;
mod disruptions;
mod focus;
mod operator;
mod power_cut;
mod profile;
mod rebuild;
mod registry;
mod restore;
mod reverts;
mod runner;
mod schedule;
mod snapshot_dependencies;
mod snapshot_groups;
mod snapshot_proofs;
mod snapshots;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use fastrand::Rng;
use mirrorvol_core::format::{ActiveFormat, Format};
use mirrorvol_core::snapshot::GroupCreation;

use self::{
    clients::Client, controller::Controller, profile::Profile, registry::Registry, restore::Backup,
    schedule::Schedule,
};
pub use self::{
    focus::Focus,
    runner::{Workload, run_seeds, run_snapshot_seed},
    schedule::Entry,
};
use crate::{
    naming::{NodeIndex, VolumeIndex},
    simulation::{Fault, SharedMapCache, Simulation, SnapshotReader},
    trace::Trace,
    violation::{CheckResult, Violation, catch_panic},
};

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Converged,
    /// The faults destroyed every replica, and the volume rightly stayed unavailable.
    AllReplicasLost,
    /// The volume converged, after a rollback that no reachable process could detect.
    DocumentedLimit,
    Failed(Violation),
}

enum Timer {
    Client(usize),
    Controller(VolumeIndex),
    Disruption,
    Inject(Fault),
    DestroyData(NodeIndex, Fault),
    ReturnNode(NodeIndex),
    RestoreMetadata(Backup),
    MarkMetadata,
    RebuildMetadata,
    RollBackMembers(VolumeIndex),
    SnapshotUsers,
    RevertOperator,
}

/// The reserve file covers unacknowledged writes only with 85 MiB for each replica, and a node has up to two.
const FILE_SYSTEM_BYTES: u64 = 170 << 20;

struct Run {
    simulation: Simulation,
    profile: Profile,
    clients: Vec<Client>,
    /// One per volume, from its first pass on.
    controllers: Vec<Option<Controller>>,
    registry: Registry,
    /// The volumes whose record a refused rebuild has marked, until a rebuild succeeds.
    refused_volumes: BTreeSet<VolumeIndex>,
    snapshot_readers: Vec<SnapshotReader>,
    map_cache: SharedMapCache,
    takes_group_snapshots: bool,
    group_command: Option<GroupCreation>,
    /// No client connects before this time.
    attach_time: Duration,
    connection_count: u64,
    request_count: usize,
    /// Keyed by time, then by the order of insertion.
    timers: BTreeMap<(Duration, u64), Timer>,
    timer_count: u64,
    schedule: Schedule,
    remaining_disruption_count: u32,
    /// The number of transition messages after which the next disruption strikes early.
    trigger: Option<u32>,
}

/// A seed from this one on has the parameters of the seed that is this much lower, and its nodes queue
/// requests, whatever the profile.
pub const FIRST_QUEUE_SEED: u64 = 1_000_000_000_000;

impl Run {
    fn new(seed: u64, workload: Workload, trace: Trace) -> Self {
        // The generator's output for consecutive seeds is used once, to decorrelate them.
        let mut rng = Rng::with_seed(seed % FIRST_QUEUE_SEED).fork();
        let mut config = profile::generate_cluster(&mut rng);
        if seed >= FIRST_QUEUE_SEED {
            config.node.max_queued_bytes = 32 << 10;
        }
        let mut profile = Profile::generate(&mut rng);
        workload.focus.adjust_parameters(&mut rng, &mut config, &mut profile);
        let timing = profile::generate_timing(&mut rng);
        let mut storage_config = profile::generate_storage_config(&mut rng);
        let mut parent_behavior = Default::default();
        if workload.has_clones {
            parent_behavior = clones::generate_clones(&mut rng, &mut config, &profile);
            storage_config.active_format = ActiveFormat::new(Format::NEWEST);
        }
        config.coordinator.active_format = storage_config.active_format.clone();
        trace.record_line(
            Duration::ZERO,
            format_args!("{profile:?} {timing:?} {storage_config:?} {:?}", config.coordinator),
        );
        let create_client = |index: usize| Client {
            volume: index / profile.clients_per_volume,
            connection: None,
            unanswered: Vec::new(),
        };
        let client_count = config.volumes.len() * profile.clients_per_volume;
        let controllers = config.volumes.iter().map(|_| None).collect();
        let registry = Registry::generate(&mut rng, config.node_count, profile.lease_duration);
        let mut simulation = Simulation::new(config, timing, rng, trace);
        simulation.storage_config = storage_config;
        simulation.parent.behavior = parent_behavior;
        simulation.enlarge_disks(FILE_SYSTEM_BYTES);
        registry.copy_racks(&mut simulation);
        let mut run = Self {
            clients: (0..client_count).map(create_client).collect(),
            controllers,
            registry,
            snapshot_readers: Vec::new(),
            map_cache: SharedMapCache::default(),
            takes_group_snapshots: seed % 4 == 3,
            group_command: None,
            simulation,
            refused_volumes: BTreeSet::new(),
            attach_time: Duration::ZERO,
            connection_count: 0,
            request_count: 0,
            timers: BTreeMap::new(),
            timer_count: 0,
            remaining_disruption_count: profile.disruption_count,
            schedule: Schedule::default(),
            trigger: None,
            profile,
        };
        if workload.focus == Focus::Reverts {
            run.set_timer(Duration::ZERO, Timer::RevertOperator);
        }
        if workload.has_snapshots {
            run.set_timer(Duration::ZERO, Timer::SnapshotUsers);
        }
        run
    }

    fn execute_to_end(&mut self) -> Outcome {
        let result = catch_panic(|| {
            self.inject_disruptions()?;
            self.converge_volumes()
        });
        let cluster = &self.simulation.cluster;
        let has_reached_limit = (0..cluster.get_volume_count())
            .any(|volume| cluster.get_oracle(volume).has_reached_limit());
        let outcome = match result {
            Ok(Outcome::Converged) if has_reached_limit => Outcome::DocumentedLimit,
            Ok(outcome) => outcome,
            Err(violation) => Outcome::Failed(violation),
        };
        self.simulation.coverage.count_state(match outcome {
            Outcome::Converged => "outcome: converged",
            Outcome::AllReplicasLost => "outcome: all replicas lost",
            Outcome::DocumentedLimit => "outcome: documented limit",
            Outcome::Failed(_) => "outcome: failed",
        });
        outcome
    }

    fn sample_duration(&mut self, max: Duration) -> Duration {
        Duration::from_micros(self.simulation.rng.u64(..=max.as_micros() as u64))
    }

    fn set_timer(&mut self, delay: Duration, timer: Timer) {
        self.timer_count += 1;
        self.timers.insert((self.simulation.get_time() + delay, self.timer_count), timer);
    }

    fn inject_disruptions(&mut self) -> CheckResult {
        for node in 0..self.simulation.cluster.get_node_count() {
            self.simulation.inject_fault(Fault::StartNode(node))?;
        }
        for index in 0..self.clients.len() {
            self.set_timer(Duration::ZERO, Timer::Client(index));
        }
        for volume in 0..self.simulation.cluster.get_volume_count() {
            self.set_timer(self.profile.max_disruption_gap / 4, Timer::Controller(volume));
        }
        self.schedule_disruption();
        while self.remaining_disruption_count > 0 {
            let (&(time, _), _) =
                self.timers.first_key_value().expect("clients always have a timer");
            if self.simulation.run_step(time)? {
                self.poll_trigger();
            } else {
                let (_, timer) = self.timers.pop_first().expect("the timer is due");
                self.handle_timer(timer)?;
            }
            self.handle_notifications();
        }
        // Only its node's exit ends a handoff.
        let is_stop = |_: &_, timer: &mut _| matches!(timer, Timer::Inject(Fault::ShutDownNode(_)));
        for (_, timer) in self.timers.extract_if(.., is_stop).collect::<Vec<_>>() {
            self.handle_timer(timer)?;
        }
        if self.timers.values().any(|timer| matches!(timer, Timer::MarkMetadata)) {
            self.mark_metadata();
        }
        Ok(())
    }

    fn run_for(&mut self, duration: Duration) -> CheckResult {
        let limit = self.simulation.get_time() + duration;
        while self.simulation.run_step(limit)? {}
        self.handle_notifications();
        Ok(())
    }

    fn schedule_disruption(&mut self) {
        let is_targeted = self.simulation.rng.u8(..100) < self.profile.targeted_percent;
        self.trigger = is_targeted.then(|| self.simulation.rng.u32(1..24));
        let gap =
            self.sample_duration(self.profile.max_disruption_gap * if is_targeted { 3 } else { 1 });
        self.set_timer(gap, Timer::Disruption);
    }

    fn poll_trigger(&mut self) {
        if std::mem::take(&mut self.simulation.is_in_transition)
            && let Some(count) = self.trigger.take()
        {
            self.trigger = count.checked_sub(1);
            if self.trigger.is_none() {
                self.timers.retain(|_, timer| !matches!(timer, Timer::Disruption));
                self.set_timer(Duration::ZERO, Timer::Disruption);
            }
        }
    }

    fn handle_timer(&mut self, timer: Timer) -> CheckResult {
        match timer {
            Timer::Client(index) => self.run_client(index),
            Timer::Controller(volume) => {
                let gap = self.sample_duration(self.profile.max_disruption_gap / 2);
                self.set_timer(gap, Timer::Controller(volume));
                self.run_controller(volume)
            }
            Timer::Disruption => {
                // The last period has no disruption of its own: it lets the previous one act.
                let index = self.schedule.begin_entry(&mut self.simulation.rng);
                self.remaining_disruption_count =
                    index.map_or(0, |index| self.profile.disruption_count - index - 1);
                self.schedule_disruption();
                if self.remaining_disruption_count == 0 { Ok(()) } else { self.inject_disruption() }
            }
            Timer::SnapshotUsers => self.run_snapshot_users(),
            Timer::RevertOperator => self.run_revert_operator(),
            Timer::Inject(fault) => self.simulation.inject_fault(fault),
            Timer::DestroyData(node, fault) => self.destroy_data(node, fault),
            Timer::ReturnNode(node) => self.return_node(node),
            Timer::RestoreMetadata(backup) => self.restore_metadata(backup),
            Timer::MarkMetadata => {
                self.mark_metadata();
                Ok(())
            }
            Timer::RebuildMetadata => {
                // Each fence of a rebuild sets a timer, so their count would grow exponentially.
                let now = self.simulation.get_time();
                self.timers.retain(|key, it| key.0 > now || !matches!(it, Timer::RebuildMetadata));
                self.rebuild_metadata()
            }
            Timer::RollBackMembers(volume) => self.roll_back_members(volume),
        }
    }
}
