//! The operator's commands.

use mirrorvol_api::{RecoveryOutcome, RiskKind};
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::BLOCK_BYTES,
    id::{DiskId, Name},
    lineage::Member,
    store::Store,
};
use mirrorvol_policy::recovery::{Machines, VolumePlan};

use super::{Run, Timer, profile::MAX_REGION_COUNT};
use crate::{
    content::SECTOR_BYTES,
    naming::{NodeIndex, VolumeIndex, get_node_index},
    oracle::DataLoss,
    simulation::Fault,
    violation::CheckResult,
};

impl Run {
    /// Declares `node` lost. It may still be running, as it would be behind a partition.
    pub(super) fn remove_node(&mut self, node: NodeIndex) {
        self.registry.read_view(&self.simulation);
        self.registry.get_node_mut(node).is_removed = true;
        for oracle in self.simulation.cluster.iterate_oracles_mut() {
            oracle.record_data_loss(node, DataLoss::Detectable);
            oracle.set_node_removal(node, true);
        }
        self.schedule_return("remove", node);
    }

    /// Returns the nodes of the retained members that still hold the head, and whether they or the
    /// record give an exact proof.
    fn list_head_holders(&self, volume: VolumeIndex) -> (Vec<NodeIndex>, bool) {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        let Some(head) = &record.membership.head else { return (Vec::new(), true) };
        let has_position = |member: &&Member| {
            let node = cluster.get_node(get_node_index(&member.node));
            node.and_then(|node| node.describe_replica(record.volume.id).ok()).is_none_or(|it| {
                let mut entries =
                    it.summary.lineage.get_last().into_iter().chain(&it.summary.prepared);
                (it.member.disk_id, it.member.instance) == (member.disk_id, member.instance)
                    && !it.summary.is_damaged
                    && !it.summary.is_quarantined
                    && entries.any(|entry| entry == head)
            })
        };
        let members = head.members.iter().filter(|member| !record.is_member_removed(&member.node));
        let holders = Vec::from_iter(members.filter(has_position));
        let running_count = holders.iter().filter(|it| cluster.is_member_running(it)).count();
        let is_exact = record.is_clean_release() || running_count >= head.count_takeover_quorum();
        (holders.iter().map(|member| get_node_index(&member.node)).collect(), is_exact)
    }

    /// Returns the nodes whose former disk a proof or a confirmation waits for, with their present disks.
    fn list_awaited_former_disks(&self, volume: VolumeIndex) -> Vec<(Name, DiskId)> {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        let (_, is_exact) = self.list_head_holders(volume);
        if record.membership.head.is_none() || is_exact && cluster.continuity.covers_record(record)
        {
            return Vec::new();
        }
        let disks = record.membership.assignments.iter().filter_map(|it| {
            let node = cluster.get_node(get_node_index(&it.node))?;
            Some((it.node.clone(), node.get_store().get_disk_id()))
        });
        disks.filter(|(node, disk_id)| record.awaits_former_disk(node, *disk_id)).collect()
    }

    /// Returns the only member that holds the head, if nothing shows that it was not rolled back.
    pub(super) fn find_unproven_survivor(&self, volume: VolumeIndex) -> Option<NodeIndex> {
        let record = self.simulation.cluster.get_record(volume);
        let members = record.membership.head.iter().flat_map(|head| &head.members);
        let retained_count = members.filter(|it| !record.is_member_removed(&it.node)).count();
        let (holders, is_exact) = self.list_head_holders(volume);
        (!is_exact && holders.len() == 1 && retained_count > 1).then(|| holders[0])
    }

    /// Returns whether a proof waits for a lost disk or replica that only an operator can give up.
    pub(super) fn awaits_lost_member(&self, volume: VolumeIndex) -> bool {
        !self.list_awaited_former_disks(volume).is_empty()
            || self.find_unproven_survivor(volume).is_some()
    }

    /// Proceeds without the awaited disks, or else runs `node remove --former-disk` for each. Returns
    /// whether there was one.
    /// The nodes' other volumes are not affected, so that their checks stay in force.
    pub(super) fn remove_former_disks(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        let nodes = self.list_awaited_former_disks(volume);
        if nodes.is_empty() {
            return Ok(false);
        }
        let names = nodes.iter().map(|(node, _)| node.clone());
        let machines = Machines { nodes: names.collect(), ..Machines::default() };
        // The oracle excuses the rollback of a sole survivor only after a removal.
        let has_two_members = |plan: &VolumePlan| {
            plan.status.outcome == RecoveryOutcome::Recoverable
                && plan.risks.first() == Some(&RiskKind::RollbackOfAllRemaining)
        };
        let plan = self.proceed_without(volume, &machines, has_two_members)?;
        let is_pending = |plan: &VolumePlan| {
            plan.status.outcome == RecoveryOutcome::Pending
                && self.simulation.cluster.get_record(volume).membership.waiver.is_some()
        };
        if plan.is_some_and(|plan| has_two_members(&plan) || is_pending(&plan)) {
            return Ok(true);
        }
        self.simulation.coverage.count_state("operator: removal needed to converge");
        self.simulation.update_record(volume, "remove", |record| {
            nodes.iter().for_each(|(node, disk_id)| record.remove_former_disk(node, *disk_id))
        })?;
        Ok(true)
    }

    pub(super) fn drain_node(&mut self, node: NodeIndex) {
        self.registry.get_node_mut(node).is_draining = true;
        self.schedule_return("drain", node);
    }

    fn schedule_return(&mut self, command: &str, node: NodeIndex) {
        let line = format_args!("COMMAND {command} node {node}");
        self.simulation.trace.record_line(self.simulation.get_time(), line);
        let delay = self.sample_duration(self.profile.max_fault_duration * 3);
        self.set_timer(delay, Timer::ReturnNode(node));
    }

    /// Ends the drain of `node`. If it was removed, it returns with an empty disk.
    pub(super) fn return_node(&mut self, node: NodeIndex) -> CheckResult {
        let view = self.registry.get_node_mut(node);
        view.is_draining = false;
        if view.is_removed {
            self.simulation.inject_fault(Fault::WipeDisk(node))?;
            self.simulation
                .cluster
                .iterate_oracles_mut()
                .for_each(|it| it.set_node_removal(node, false));
            self.simulation.inject_fault(Fault::StartNode(node))?;
            self.registry.read_view(&self.simulation);
        }
        Ok(())
    }

    pub(super) fn force_promote(&mut self, volume: VolumeIndex, node: NodeIndex) -> CheckResult {
        if self.is_metadata_outdated(volume) {
            return Ok(());
        }
        let live_gateway = self.find_live_gateway(volume);
        for index in 0..self.clients.len() {
            if self.clients[index].connection.is_some_and(|(host, _)| Some(host) == live_gateway) {
                self.disconnect_client(index, true)?;
            }
        }
        let host = self.get_controller(volume);
        self.simulation.inject_fault(Fault::CrashHost(host))?;
        self.simulation.start_owner(host, Some(node))
    }

    pub(super) fn grow_volume(&mut self, volume: VolumeIndex) -> CheckResult {
        let max_sector_count = MAX_REGION_COUNT * REGION_BLOCKS * BLOCK_BYTES as u64 / SECTOR_BYTES;
        let sector_count =
            self.simulation.cluster.get_record(volume).volume.size_bytes / SECTOR_BYTES;
        let size_bytes = self.simulation.rng.u64(sector_count..=max_sector_count.max(sector_count))
            * SECTOR_BYTES;
        self.simulation
            .update_record(volume, "resize", |record| record.volume.size_bytes = size_bytes)
    }
}
