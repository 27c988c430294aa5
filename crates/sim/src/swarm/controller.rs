//! The driver around the controller's production decisions. It makes none of its own.
//!
//! Each volume has a controller, which sees all volumes and acts on that one. An update is written
//! one pass after it was planned, so that other events come between the view and the write.

use std::{collections::HashSet, time::Duration};

use mirrorvol_core::{
    id::{Incarnation, VolumeId},
    record::OwnerKind,
};
use mirrorvol_policy::{
    ownership::OwnershipScheduler,
    planner::{Planner, RecordUpdate},
    view::View,
};

use super::{Run, collector::CollectionState};
use crate::{
    cluster::Process,
    naming::{HostIndex, NodeIndex, VolumeIndex, get_node_name},
    violation::{CheckResult, ensure},
};

pub(super) struct Controller {
    incarnation: Incarnation,
    planner: Planner,
    scheduler: OwnershipScheduler,
    is_attempt_running: bool,
    /// It runs `Profile::controller_clock_rate` times as fast as the simulation's clock.
    clock: Duration,
    last_pass_time: Duration,
    pub planned_update: Option<RecordUpdate>,
    pub collections: Vec<(NodeIndex, CollectionState)>,
}

impl Run {
    pub(super) fn get_controller(&self, volume: VolumeIndex) -> HostIndex {
        self.simulation.cluster.list_hosts(volume, OwnerKind::Controller)[0]
    }

    pub(super) fn run_controller(&mut self, volume: VolumeIndex) -> CheckResult {
        self.simulation.release_ended_owner(volume)?;
        // In the other runs, the proofs depend on the replicas' evidence alone.
        if self.profile.disruption_count.is_multiple_of(4) {
            self.simulation.cluster.enable_acked_position_publication();
            self.simulation.publish_saved_acked_positions(volume)?;
        }
        let host = self.get_controller(volume);
        let view = self.registry.read_view(&self.simulation);
        self.simulation.witnesses.set_nodes(view.list_witnesses());
        if !self.simulation.reaches_metadata(Process::Host(host)) || view.outdated_reason.is_some()
        {
            return Ok(());
        }
        let mut controller = self.take_controller(volume);
        let now = self.simulation.get_time();
        let elapsed = now - std::mem::replace(&mut controller.last_pass_time, now);
        controller.clock += elapsed * self.profile.controller_clock_rate;
        match controller.planned_update.take() {
            Some(update) => self.apply_update(volume, update)?,
            None => self.plan_update(volume, &mut controller, &view)?,
        }
        self.collect_replicas(volume, &mut controller, &view)?;
        self.schedule_ownership(volume, &mut controller)?;
        self.controllers[volume] = Some(controller);
        Ok(())
    }

    /// A crash of the host ends the state of its controller.
    fn take_controller(&mut self, volume: VolumeIndex) -> Controller {
        let (_, incarnation) =
            self.simulation.cluster.get_host_identity(self.get_controller(volume));
        let running = self.controllers[volume].take();
        running.filter(|running| running.incarnation == incarnation).unwrap_or_else(|| {
            let seed = self.simulation.rng.u64(..);
            Controller {
                incarnation,
                planner: Planner::new(self.profile.policy.clone(), seed, Duration::ZERO),
                scheduler: OwnershipScheduler::new(incarnation),
                is_attempt_running: false,
                clock: Duration::ZERO,
                last_pass_time: self.simulation.get_time(),
                planned_update: None,
                collections: Vec::new(),
            }
        })
    }

    fn plan_update(
        &mut self,
        volume: VolumeIndex,
        controller: &mut Controller,
        view: &View,
    ) -> CheckResult {
        // The Unix time stands still, so no periodic scrub is due. `Disruption::Scrub` causes them.
        let mut updates = controller.planner.plan_updates(view, controller.clock, 0).into_iter();
        controller.planned_update = updates.find(|it| it.record.volume.id.0 == volume as u64);
        let Some(update) = &controller.planned_update else { return Ok(()) };
        let members = self.simulation.cluster.get_oracle(volume).iterate_intact_members();
        let stored = self.simulation.cluster.get_record(volume);
        for node in members.map(get_node_name) {
            ensure!(
                update.record.find_assignment(&node).is_some()
                    || stored.find_assignment(&node).is_none()
                    || view.nodes[&node].is_removed,
                LostWrite,
                "the controller unassigns the intact member {node}: {:?}",
                update.reasons
            );
        }
        Ok(())
    }

    fn apply_update(&mut self, volume: VolumeIndex, update: RecordUpdate) -> CheckResult {
        let RecordUpdate { expected_revision, record: updated, reasons } = update;
        if self.simulation.cluster.read_record(volume).revision != expected_revision {
            self.simulation.coverage.count_state("controller: update conflict");
            return Ok(());
        }
        let command = reasons.join("; ");
        for (text, state) in [
            ("below min_write_replicas", "controller: urgent replacement"),
            ("it replaces", "controller: replacement"),
            ("rebalancing", "controller: rebalancing move"),
            ("is draining", "controller: drain"),
            ("unassigned", "controller: replica unassigned"),
            ("it returned", "controller: surplus replica assigned again"),
        ] {
            if command.contains(text) {
                self.simulation.coverage.count_state(state);
            }
        }
        self.simulation.update_record(volume, &command, |record| *record = updated)
    }

    fn schedule_ownership(
        &mut self,
        volume: VolumeIndex,
        controller: &mut Controller,
    ) -> CheckResult {
        let (host, id) = (self.get_controller(volume), VolumeId(volume as u64));
        self.simulation.cluster.flush_process(Process::Host(host))?;
        match self.simulation.cluster.get_coordinator(host) {
            Some(coordinator) if coordinator.is_settled() => {
                return self.simulation.release_owner(host);
            }
            Some(_) => return Ok(()),
            None => {}
        }
        if std::mem::take(&mut controller.is_attempt_running) {
            controller.scheduler.finish_attempt(id, controller.clock);
        }
        let mut view = self.registry.read_view(&self.simulation);
        view.volumes.retain(|_, stored| stored.record.volume.id == id);
        let due =
            controller.scheduler.select_volumes(&view, &HashSet::new(), true, controller.clock);
        controller.is_attempt_running = !due.is_empty();
        if due.is_empty() { Ok(()) } else { self.simulation.start_owner(host, None) }
    }
}
