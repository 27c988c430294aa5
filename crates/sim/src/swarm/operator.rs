//! The operator's commands.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS, block::BLOCK_BYTES, id::Name, lineage::Member, record::Assignment,
    store::Store,
};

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
        }
        self.schedule_return("remove", node);
    }

    /// Returns the head's members that have lost it and that only an operator can give up: those on
    /// another disk, and all of them if a single restarted member is left. Also the wiped resync targets.
    pub(super) fn list_members_to_remove(&self, volume: VolumeIndex) -> Vec<Name> {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        let Some(head) = &record.head else { return Vec::new() };
        let get_details = |member: &Member| {
            cluster.get_node(get_node_index(&member.node))?.describe_replica(record.volume.id).ok()
        };
        let has_other_disk = |member: &Member| {
            get_details(member).is_some_and(|it| it.member.disk_id != member.disk_id)
        };
        let has_position = |member: &&Member| {
            get_details(member).is_none_or(|it| {
                (it.member.disk_id, it.member.instance) == (member.disk_id, member.instance)
                    && !it.summary.is_damaged
                    && !it.summary.is_quarantined
                    && it
                        .summary
                        .lineage
                        .get_last()
                        .into_iter()
                        .chain(&it.summary.prepared)
                        .any(|entry| entry == head)
            })
        };
        let members = head.members.iter().filter(|member| !record.is_member_removed(&member.node));
        let (holders, mut lost): (Vec<&Member>, Vec<_>) = members.partition(has_position);
        let running_count = holders.iter().filter(|it| cluster.is_member_running(it)).count();
        let is_exact = record.is_sealed() || running_count >= head.count_takeover_quorum();
        let is_confirmed = cluster.continuity.covers_record(record);
        lost.retain(|member| match has_other_disk(member) {
            true => !is_exact || !is_confirmed,
            false => !is_exact && holders.len() == 1,
        });
        let is_wiped_target = |assignment: &&Assignment| {
            let node = cluster.get_node(get_node_index(&assignment.node));
            let disk_ids =
                assignment.target_disk_id.zip(node.map(|it| it.get_store().get_disk_id()));
            (!is_exact || !is_confirmed)
                && !record.is_member_removed(&assignment.node)
                && disk_ids.is_some_and(|(former, present)| former != present)
        };
        let targets = record.assignments.iter().filter(is_wiped_target).map(|it| &it.node);
        lost.into_iter().map(|member| &member.node).chain(targets).cloned().collect()
    }

    /// Leaves the record as after `node remove` and the return of each node. The nodes' other volumes
    /// are not affected, so that their checks stay in force.
    pub(super) fn remove_lost_members(&mut self, volume: VolumeIndex) -> CheckResult {
        let nodes = self.list_members_to_remove(volume);
        if nodes.is_empty() {
            return Ok(());
        }
        self.simulation.coverage.count_state("operator: removal needed to converge");
        self.simulation
            .update_record(volume, "remove", |record| record.removed_members.extend(nodes))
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
