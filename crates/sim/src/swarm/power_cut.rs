//! A power cut of the whole site, after which one node stays down and the operator proceeds without it.
//!
//! The operator applies the plan of `cluster recover`, of which the oracle knows nothing. So every
//! acknowledged write must survive, and the node is quarantined only if it returns with later writes.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_api::RecoveryOutcome;
use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent, iterate_blocks},
    record::Availability,
};
use mirrorvol_policy::recovery::{Machines, VolumePlan, plan_recovery};

use super::{Run, disruptions::Disruption};
use crate::{
    cluster::Process,
    descriptions::describe_record,
    naming::{NodeIndex, VolumeIndex, get_node_index, get_node_name},
    oracle::{Operation, OperationKind},
    simulation::Fault,
    violation::{CheckResult, ensure},
};

/// The disruptions that destroy no data. After any other, the plan's risk may come true.
pub(super) const LOSSLESS_DISRUPTIONS: &[Disruption] = {
    use Disruption::*;
    &[
        CutPower,
        KillNode,
        CutPowerEverywhere,
        CrashOwner,
        BreakConnection,
        StallLink,
        Partition,
        SplitOwners,
        SlowNode,
        Takeover,
        Handover,
        DrainNode,
        SwitchQuorum,
    ]
};
const SERVICE_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Run {
    /// Strikes while the last disruption lasts, and requires volume 0 to be readable afterwards.
    pub(super) fn recover_from_power_cut(&mut self) -> CheckResult {
        let (volume, dead_node) = (0, self.choose_node(0));
        for process in Vec::from_iter(self.simulation.cluster.iterate_processes()) {
            match process {
                Process::Host(host) => self.simulation.inject_fault(Fault::CrashHost(host))?,
                Process::Node(node) => self.simulation.inject_fault(Fault::CutPower(node))?,
                Process::Metadata => {}
            }
        }
        self.simulation.heal_faults()?;
        self.simulation.inject_fault(Fault::CutPower(dead_node))?;
        if self.simulation.rng.u8(..4) > 0 {
            self.simulation.cluster.restart_metadata();
        }
        self.run_for(self.profile.lease_duration)?;

        let machines =
            Machines { nodes: BTreeSet::from([get_node_name(dead_node)]), ..Machines::default() };
        let deadline = self.simulation.get_time() + SERVICE_TIMEOUT;
        while !self.try_read(volume, dead_node)? {
            let plan = self.proceed_without(volume, &machines, |_| true)?;
            let is_refused =
                plan.is_some_and(|it| it.status.outcome == RecoveryOutcome::Unrecoverable);
            if is_refused && !self.has_enough_members(volume, dead_node) {
                self.simulation.coverage.count_state("power cut: the dead node is needed");
                return Ok(());
            }
            ensure!(
                !is_refused && self.simulation.get_time() < deadline,
                Unavailable,
                "no read is served without the dead node: {}",
                describe_record(self.simulation.cluster.get_record(volume))
            );
            self.run_controller(volume)?;
            self.run_for(POLL_INTERVAL)?;
        }
        self.simulation.coverage.count_state("power cut: served without the dead node");
        Ok(())
    }

    /// Runs `cluster recover --without --yes` for `volume` alone, and returns its plan if it has one.
    pub(super) fn proceed_without(
        &mut self,
        volume: VolumeIndex,
        machines: &Machines,
        is_accepted: impl Fn(&VolumePlan) -> bool,
    ) -> CheckResult<Option<VolumePlan>> {
        let mut view = self.registry.read_view(&self.simulation);
        view.volumes.retain(|_, stored| stored.record.volume.id.0 == volume as u64);
        let mut plan = plan_recovery(&view, Some(machines));
        self.simulation.witnesses.waive_nodes(&plan.waived_witnesses);
        let Some(plan) = plan.volumes.pop() else { return Ok(None) };
        if let Some(waiver) = plan.waiver.as_ref().filter(|_| is_accepted(&plan)) {
            self.simulation.coverage.count_state("operator: proceeded without a node or disk");
            self.simulation.update_record(volume, "recover", |record| waiver.apply_to(record))?;
        }
        Ok(Some(plan))
    }

    fn has_enough_members(&self, volume: VolumeIndex, dead_node: NodeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let members = cluster.get_oracle(volume).iterate_intact_members();
        let members = Vec::from_iter(members.filter(|&node| node != dead_node));
        let head = cluster.get_record(volume).membership.head.as_ref();
        head.is_some_and(|head| members.len() >= head.count_takeover_quorum())
            && self.has_read_position(volume, members)
    }

    fn try_read(&mut self, volume: VolumeIndex, dead_node: NodeIndex) -> CheckResult<bool> {
        self.connect_clients(volume)?;
        let gateway = self.find_live_gateway(volume);
        let Some(host) = gateway.filter(|&host| !self.simulation.cluster.is_releasing(host)) else {
            return Ok(false);
        };
        let block = self.find_block_without_unacknowledged_write(volume);
        // A write of zeros gives a conflict mark to a block that a clone's parent has lost.
        let oracle = self.simulation.cluster.get_oracle(volume);
        let first_block = iterate_blocks(&oracle.get_layout().list_extents(u64::MAX))
            .find(|&block| !oracle.has_parent_lost_block(block))
            .expect("a parent loses only some of the tracked blocks");
        let operation = Operation::from_block(OperationKind::Read, block.unwrap_or(first_block));
        let result = self.simulation.execute_operation(host, operation)?;
        self.handle_notifications();
        // Below `min_write_replicas`, a read waits for the unacknowledged writes that it depends on.
        let record = self.simulation.cluster.get_record(volume);
        let assigned = record.membership.assignments.iter().map(|it| &it.node);
        let dead_name = get_node_name(dead_node);
        let must_wait = block.is_none()
            && record.status.report.availability == Availability::ReadOnly
            && self.registry.count_racks(assigned.filter(|&node| *node != dead_name))
                < record.specification.min_write_replicas;
        Ok(matches!(result, Some(Ok(_))) || must_wait)
    }

    /// Returns a tracked block whose read depends on no write that a running replica retains, or that
    /// another client waits for. Any block can depend on the snapshot directory, which follows the
    /// client's blocks. A clone has no such block, since its layer also holds reads behind its own writes.
    fn find_block_without_unacknowledged_write(&self, volume: VolumeIndex) -> Option<u64> {
        let cluster = &self.simulation.cluster;
        let record = Some(cluster.get_record(volume)).filter(|it| it.clone_state.is_none())?;
        let replicas = (record.membership.assignments.iter())
            .filter_map(|it| cluster.get_replica(get_node_index(&it.node), volume));
        let retained =
            Vec::from_iter(replicas.flat_map(|it| &it.retained_writes).map(|it| it.extent));
        let whole_block_count = record.volume.size_bytes / BLOCK_LENGTH;
        let extents = cluster.get_oracle(volume).get_layout().list_extents(whole_block_count);
        let is_affected = |block: u64, extent: &Extent| {
            extent.to_range().contains(&block)
                || extent.get_end() > record.volume.get_client_block_count()
        };
        iterate_blocks(&extents).find(|&block| {
            !retained.iter().any(|it| is_affected(block, it))
                && !cluster.get_oracle(volume).has_pending_write(block)
        })
    }
}
