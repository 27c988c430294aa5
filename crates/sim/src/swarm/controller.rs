//! The controller's policy and the operator's commands, as changes of the volume record.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::BLOCK_BYTES,
    id::VolumeId,
    message::AdminRequest,
    record::{Assignment, OwnerKind, REPLICA_COUNT, ReplicaState, VolumeRecord},
};

use super::{Run, profile::MAX_REGION_COUNT};
use crate::{
    cluster::Process,
    content::SECTOR_BYTES,
    naming::{HostIndex, NodeIndex, VolumeIndex, get_node_index, get_node_name},
    simulation::Fault,
    violation::CheckResult,
};

fn is_member(record: &VolumeRecord, assignment: &Assignment) -> bool {
    record.head.as_ref().is_some_and(|head| head.find_member(&assignment.node).is_some())
}

fn count_staying(record: &VolumeRecord) -> usize {
    record.assignments.iter().filter(|assignment| !assignment.is_retiring).count()
}

impl Run {
    pub(super) fn get_controller(&self, volume: VolumeIndex) -> HostIndex {
        self.simulation.cluster.list_hosts(volume, OwnerKind::Controller)[0]
    }

    pub(super) fn run_controller(&mut self, volume: VolumeIndex) -> CheckResult {
        let host = self.get_controller(volume);
        if self.simulation.is_paused(Process::Host(host)) {
            return Ok(());
        }
        if self.simulation.cluster.is_deleted(volume) {
            (0..self.simulation.cluster.get_node_count())
                .for_each(|node| self.delete_replica(volume, node));
            return Ok(());
        }
        if count_staying(self.simulation.cluster.get_record(volume)) < REPLICA_COUNT {
            self.add_replica(volume)?;
        }
        let record = self.simulation.cluster.get_record(volume);
        if count_staying(record) > REPLICA_COUNT {
            let last = record.assignments.iter().rfind(|assignment| !assignment.is_retiring);
            self.retire_replica(volume, get_node_index(&last.expect("some are staying").node))?;
        }
        self.delete_surplus_replica(volume)?;
        self.simulation.cluster.flush_process(Process::Host(host))?;
        let cluster = &self.simulation.cluster;
        match cluster.get_coordinator(host) {
            Some(coordinator) if coordinator.is_settled() => self.simulation.release_owner(host),
            None if self.find_live_gateway(volume).is_none() && !self.is_healthy(volume) => {
                self.simulation.start_owner(host, None)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the record shows three running replicas in sync, and no work to do.
    pub(super) fn is_healthy(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        let members = record.head.iter().flat_map(|head| &head.members);
        let reports = &record.report.replicas;
        (record.is_sealed() || cluster.find_owner(volume).is_some())
            && record.scrub_request == record.last_scrub.request
            && record.quarantined.is_empty()
            && record.assignments.len() == REPLICA_COUNT
            && record.assignments.iter().all(|assignment| is_member(record, assignment))
            && members.clone().count() == REPLICA_COUNT
            && members.clone().all(|member| cluster.is_member_running(member))
            && reports.iter().filter(|report| report.state == ReplicaState::InSync).count()
                == REPLICA_COUNT
    }

    fn add_replica(&mut self, volume: VolumeIndex) -> CheckResult {
        let record = self.simulation.cluster.get_record(volume);
        let names = (0..self.simulation.cluster.get_node_count()).map(get_node_name);
        let candidates: Vec<_> =
            names.filter(|node| record.find_assignment(node).is_none()).collect();
        let candidate = self.simulation.rng.choice(candidates);
        self.simulation.update_record(volume, "assign a replica", |record| match candidate {
            Some(node) => record.assignments.push(Assignment { node, is_retiring: false }),
            None => {
                let retiring = record.assignments.iter_mut().find(|entry| entry.is_retiring);
                retiring.expect("there are at least three nodes").is_retiring = false;
            }
        })
    }

    fn delete_surplus_replica(&mut self, volume: VolumeIndex) -> CheckResult {
        let record = self.simulation.cluster.get_record(volume);
        let assignments = || record.assignments.iter();
        let member_count = assignments().filter(|entry| is_member(record, entry)).count();
        let is_surplus = |entry: &&Assignment| entry.is_retiring && !is_member(record, entry);
        let Some(surplus) =
            assignments().find(is_surplus).filter(|_| member_count >= REPLICA_COUNT)
        else {
            return Ok(());
        };
        let node = get_node_index(&surplus.node);
        self.unassign_replica(volume, node)?;
        self.simulation.coverage.count_state("controller: surplus replica unassigned");
        self.delete_replica(volume, node);
        Ok(())
    }

    fn delete_replica(&mut self, volume: VolumeIndex, node: NodeIndex) {
        if let Some(replica) = self.simulation.cluster.get_replica(node, volume) {
            let (host, instance) = (self.get_controller(volume), replica.summary.instance);
            let request = AdminRequest::DeleteReplica {
                volume: VolumeId(volume as u64),
                instance,
                position: replica.summary.get_position(),
            };
            self.simulation.cluster.send_admin_request(host, node, request);
        }
    }

    /// For a member of the head, this is `node remove`.
    pub(super) fn unassign_replica(&mut self, volume: VolumeIndex, node: NodeIndex) -> CheckResult {
        self.simulation.update_record(volume, "unassign a replica", |record| {
            record.assignments.retain(|assignment| get_node_index(&assignment.node) != node);
        })
    }

    /// The controller then assigns a replacement.
    pub(super) fn retire_replica(&mut self, volume: VolumeIndex, node: NodeIndex) -> CheckResult {
        self.simulation.update_record(volume, "retire a replica", |record| {
            for assignment in &mut record.assignments {
                assignment.is_retiring |= get_node_index(&assignment.node) == node;
            }
        })
    }

    pub(super) fn force_promote(&mut self, volume: VolumeIndex, node: NodeIndex) -> CheckResult {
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
