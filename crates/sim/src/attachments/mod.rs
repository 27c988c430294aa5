//! Seeded runs of guests that reconnect and resend as QEMU does, under faults and operator commands.
//!
//! Each gateway runs the production `AttachmentManager` and `RequestTable`, and the operator runs
//! the production commands. The replication below them is a model, `owner::ModelOwner`, with the
//! guarantees that `swarm` checks for the production coordinator.

mod controller;
mod disruptions;
mod gateway;
mod guest;
mod metadata;
mod oracle;
mod owner;
mod replicas;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use fastrand::Rng;
use mirrorvol_core::{
    attachment::{AttachmentList, Binding, Command},
    id::{AttachmentId, VolumeId},
    record::{Availability, VolumeRecord},
};

use self::{
    controller::{Controller, REBUILD_EPOCH_STEP, rebuild_volume},
    gateway::Gateway,
    guest::Guest,
    metadata::Metadata,
    oracle::{GuestId, Oracle},
    replicas::Replicas,
};
use crate::{
    simulation::Coverage,
    swarm::Outcome,
    trace::Trace,
    violation::{CheckResult, catch_panic, ensure},
};

const GATEWAY_COUNT: usize = 3;
const HOST_COUNT: usize = 2;
const REPLICA_COUNT: usize = 3;
const DISRUPTED_STEP_COUNT: usize = 3000;
const MAX_RECOVERY_STEP_COUNT: usize = 30_000;

/// What all simulated processes share.
struct World {
    rng: Rng,
    now: Duration,
    trace: Trace,
    coverage: Coverage,
    metadata: Metadata,
    oracle: Oracle,
    has_had_migration: bool,
    replicas: BTreeMap<VolumeId, Replicas>,
    host_bindings: [Vec<Binding>; HOST_COUNT],
    /// The explicit attachments that a command has confirmed, and that none has tried to end.
    attached_ids: BTreeSet<AttachmentId>,
    rebuild_count: u64,
    /// An owner from before the last rebuild has stored its list after it. If that ends an attachment,
    /// the replicas refuse the rebuilt record, and the operator has to rebuild again.
    has_missed_list: bool,
    last_id: u64,
}

impl World {
    fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn generate_attachment_id(&mut self) -> AttachmentId {
        AttachmentId(self.generate_id())
    }

    /// Returns the record, unless it awaits a rebuild.
    fn read_current_record(&self) -> Option<VolumeRecord> {
        let record = self.metadata.get_record().filter(|_| !self.metadata.is_lost)?;
        let is_marked =
            matches!(record.status.report.availability, Availability::MetadataOutdated { .. });
        (!is_marked).then(|| record.clone())
    }

    /// Returns whether replica `index` accepts the owner of `record`.
    fn open_session(&mut self, index: usize, record: &VolumeRecord) -> bool {
        let replicas = self.replicas.get_mut(&record.volume.id).expect("the volume has replicas");
        let former_list = replicas.0[index].label.attachments.clone();
        let is_accepted = replicas.open_session(index, record);
        self.has_missed_list |= record.membership.epoch.0 < self.rebuild_count * REBUILD_EPOCH_STEP
            && self
                .metadata
                .get_record()
                .is_some_and(|it| it.membership.epoch > record.membership.epoch)
            && replicas.0[index].label.attachments != former_list;
        is_accepted
    }

    /// Sharing and a migration last from the command that starts them until a replica has their end.
    fn note_permits(&mut self) {
        let Some(record) = self.metadata.get_record() else { return };
        let permits_several_writers = |list: &AttachmentList| {
            list.is_shared || list.entries.iter().any(|it| it.gateway != list.entries[0].gateway)
        };
        let stored = self.replicas[&record.volume.id].find_newest_list();
        let recorded = Some(record.attachments.build_list()).filter(|it| it.epoch > stored.epoch);
        if recorded.iter().chain([stored]).any(permits_several_writers) {
            self.oracle.permit_running_writers();
        }
    }

    fn record_line(&self, line: std::fmt::Arguments) {
        self.trace.record_line(self.now, line);
    }
}

struct Run {
    world: World,
    controller: Controller,
    gateways: Vec<Gateway>,
    guests: Vec<Guest>,
    /// The last `volume detach`, and the guests that lose the volume by it.
    last_detach: Option<(Command, Vec<GuestId>)>,
}

/// Runs `seed`, writing to `trace`. The result depends on nothing else.
pub fn run_attachment_seed(seed: u64, trace: Trace) -> (Outcome, Coverage) {
    let mut run = Run::new(seed, trace);
    let result = catch_panic(|| {
        run.run_with_disruptions()?;
        run.check_recovery()
    });
    (result.map_or_else(Outcome::Failed, |()| Outcome::Converged), run.world.coverage)
}

impl Run {
    fn new(seed: u64, trace: Trace) -> Self {
        let world = World {
            rng: Rng::with_seed(seed).fork(),
            now: Duration::ZERO,
            trace,
            coverage: Coverage::default(),
            metadata: Metadata::default(),
            oracle: Oracle::default(),
            has_had_migration: false,
            replicas: BTreeMap::new(),
            host_bindings: Default::default(),
            attached_ids: BTreeSet::new(),
            rebuild_count: 0,
            has_missed_list: false,
            last_id: 0,
        };
        let gateways = (0..GATEWAY_COUNT).map(Gateway::new).collect();
        Self {
            world,
            controller: Controller::default(),
            gateways,
            guests: Vec::new(),
            last_detach: None,
        }
    }

    fn run_with_disruptions(&mut self) -> CheckResult {
        self.heal_faults()?;
        let disruption_interval = self.world.rng.u32(5..80);
        for _ in 0..DISRUPTED_STEP_COUNT {
            if self.world.rng.u32(..disruption_interval) == 0 {
                self.inject_disruption()?;
            }
            self.run_step()?;
        }
        Ok(())
    }

    fn run_step(&mut self) -> CheckResult {
        let Self { world, controller, gateways, guests, .. } = self;
        controller.run_step(world);
        world.now += Duration::from_millis(world.rng.u64(..20));
        if guests.is_empty() || world.rng.u8(..4) > 0 {
            let index = world.rng.usize(..GATEWAY_COUNT);
            return gateways[index].run_step(world);
        }
        let index = world.rng.usize(..guests.len());
        let guest = &mut guests[index];
        guest.run_step(&mut gateways[guest.gateway_index], world)
    }

    /// Every guest that has not lost the volume is served again, and nothing outlasts the guests.
    fn check_recovery(&mut self) -> CheckResult {
        self.heal_faults()?;
        self.guests.iter_mut().for_each(|guest| guest.is_idle = false);
        let healing_time = self.world.now;
        self.run_until("every attached guest is served", |run| {
            let is_served = |guest: &Guest| guest.last_reply_time > healing_time;
            run.guests.iter().all(|guest| is_served(guest) || !run.has_active_attachment(guest))
        })?;
        while !self.guests.is_empty() {
            self.stop_guest(0);
        }
        self.run_until("all sockets are closed", |run| {
            !run.gateways.iter().any(Gateway::has_sockets)
        })?;
        self.run_until("no exited process has an attachment", |run| {
            run.world.metadata.iter_attachments().all(|entry| entry.is_explicit())
        })?;
        self.run_command(Command::Detach(None));
        self.run_until("no gateway has a task", |run| run.gateways.iter().all(Gateway::is_idle))
    }

    fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) -> CheckResult {
        let mut step_count = 0;
        while !condition(self) {
            step_count += 1;
            ensure!(step_count < MAX_RECOVERY_STEP_COUNT, NoConvergence, "expected: {description}");
            rebuild_volume(&mut self.world, None)?;
            self.run_step()?;
        }
        Ok(())
    }

    fn find_attachment_id(&self, guest: &Guest) -> Option<AttachmentId> {
        let bindings = &self.world.host_bindings[self.gateways[guest.gateway_index].host];
        let binding = bindings.iter().find(|binding| binding.process.pid == guest.id);
        guest.attachment.as_ref().map(|it| it.id).or(binding.map(|binding| binding.id))
    }

    fn has_active_attachment(&self, guest: &Guest) -> bool {
        let (id, gateway) =
            (self.find_attachment_id(guest), &self.gateways[guest.gateway_index].name);
        self.world.metadata.iter_attachments().any(|it| Some(it.id) == id && it.gateway == *gateway)
    }
}
