//! Availability with faulty nodes: the other faults end, and one or two nodes stay down, hung or cut
//! off. With two, writes depend on the replacement that the controller assigns.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_core::{
    coordinator::IoError,
    id::Name,
    lineage::Member,
    record::{Assignment, REPLICA_COUNT, ReplicaState},
};
use mirrorvol_policy::assessment::is_marked_outdated;

use super::{Run, profile::COLD_BLOCK};
use crate::{
    cluster::Process,
    descriptions::describe_record,
    naming::{NodeIndex, VolumeIndex, get_node_index},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault},
    violation::{CheckResult, ensure},
};

/// Exceeds the timeouts that may expire one after another, such as that of a resync source.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The fault strikes while the volume is still recovering from the earlier ones.
const MAX_FAULT_DELAY: Duration = Duration::from_millis(10);
/// The time for the controller to assign a replacement, after the leases have expired.
const REPLACEMENT_TIME: Duration = Duration::from_millis(300);

impl Run {
    /// Requires reads and writes to be served if the other nodes suffice.
    pub(super) fn check_degraded_service(&mut self, volume: VolumeIndex) -> CheckResult {
        self.connect_clients(volume)?;
        let delay = self.sample_duration(MAX_FAULT_DELAY);
        self.run_for(delay)?;
        let faulty_count = 1 + usize::from(self.simulation.rng.u8(..3) == 0);
        let nodes = BTreeSet::from_iter((0..faulty_count).map(|_| self.choose_node(volume)));
        let mut full_nodes = BTreeSet::new();
        for &node in &nodes {
            let fault = self.choose_lasting_fault(node);
            if matches!(fault, Fault::SetDiskFull(..)) {
                full_nodes.insert(node);
            }
            self.simulation.inject_fault(fault)?;
        }
        if nodes.len() > 1 {
            // One corrupt block on the only source must not stop the writes to the others.
            let node = self.choose_node(volume);
            let (block, corruption) = (COLD_BLOCK, Corruption::DataBit);
            self.simulation.inject_fault(Fault::CorruptBlock {
                node,
                volume,
                block,
                corruption,
            })?;
            let deadline =
                self.simulation.get_time() + self.profile.lease_duration + REPLACEMENT_TIME;
            while self.simulation.get_time() < deadline {
                self.run_controller(volume)?;
                self.run_for(POLL_INTERVAL)?;
            }
        }

        let deadline = self.simulation.get_time() + SERVICE_TIMEOUT;
        let operator_time = deadline - SERVICE_TIMEOUT / 2;
        while self.is_service_expected(volume, &nodes, &full_nodes) {
            self.connect_clients(volume)?;
            let Err(error) = self.try_requests(volume)? else {
                self.simulation.coverage.count_state(match nodes.len() {
                    1 => "service: with one faulty node",
                    _ => "service: with two faulty nodes",
                });
                break;
            };
            // The last attempt must follow the operator's last deletion.
            if self.simulation.get_time() >= operator_time && self.delete_named_snapshots(volume)? {
                continue;
            }
            if self.simulation.get_time() >= deadline {
                // A write that a full member refuses reaches no other member, so it ejects none
                // that is silent. A node without power closes its connections, and is ejected.
                let record = self.simulation.cluster.get_record(volume);
                let replicas = record.status.report.replicas.iter();
                let in_sync = replicas.filter(|entry| entry.state == ReplicaState::InSync);
                let in_sync = in_sync.map(|entry| get_node_index(&entry.node));
                let retained_nodes = BTreeSet::from_iter(
                    in_sync.filter(|&node| self.simulation.cluster.get_node(node).is_some()),
                );
                ensure!(
                    matches!(error, Some(IoError::NoSpace))
                        && !retained_nodes.is_disjoint(&full_nodes)
                        && !self.is_service_expected(volume, &nodes, &retained_nodes),
                    Unavailable,
                    "the working nodes serve no write or no read: {}",
                    describe_record(record)
                );
                self.simulation.coverage.count_state("service: a full member hides a silent one");
                break;
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn choose_lasting_fault(&mut self, node: NodeIndex) -> Fault {
        let (process, others) = (Process::Node(node), self.simulation.cluster.iterate_processes());
        match self.simulation.rng.u8(..6) {
            0 => Fault::CutPower(node),
            1 => Fault::SetDiskHung(node, true),
            2 => Fault::SetDiskFull(node, true),
            3 => Fault::SetPaused(process, true),
            4 => Fault::BlockLinks(others.map(|other| (other, process)).collect()),
            _ => Fault::BlockLinks(others.map(|other| (process, other)).collect()),
        }
    }

    /// Returns whether the other nodes can prove a replica current, and can form a generation.
    /// The faults of `retained_nodes` do not remove them from the head.
    fn is_service_expected(
        &self,
        volume: VolumeIndex,
        faulty_nodes: &BTreeSet<NodeIndex>,
        retained_nodes: &BTreeSet<NodeIndex>,
    ) -> bool {
        let cluster = &self.simulation.cluster;
        let (oracle, record) = (cluster.get_oracle(volume), cluster.get_record(volume));
        let is_working = |&node: &NodeIndex| {
            !faulty_nodes.contains(&node) && !self.simulation.has_failed_disk(node)
        };
        let witnesses: Vec<_> = oracle.iterate_intact_members().filter(is_working).collect();
        let has_not_restarted = |member: &Member| {
            witnesses.contains(&get_node_index(&member.node)) && cluster.is_member_running(member)
        };
        let members = record.membership.head.iter().flat_map(|head| &head.members);
        // A member without free space stays in sync, so a retiring replica does not rejoin for it.
        let is_staying_member = |entry: &&Assignment| {
            !entry.is_retiring && members.clone().any(|member| member.node == entry.node)
        };
        let staying = record
            .membership
            .assignments
            .iter()
            .filter(is_staying_member)
            .map(|entry| get_node_index(&entry.node));
        let is_retiring_surplus =
            staying.filter(|node| is_working(node) || retained_nodes.contains(node)).count()
                >= REPLICA_COUNT;
        let usable = record
            .membership
            .assignments
            .iter()
            .filter(|it| !(it.is_retiring && is_retiring_surplus));
        let witness_set = &self.simulation.witnesses.model.get_witnesses().current;
        let has_quorum = witness_set.has_quorum(|it| is_working(&get_node_index(it)), |_| false);
        let usable = usable.filter(|it| has_quorum || it.unwitnessed_version.is_none());
        let is_quarantined =
            |node: &Name| record.membership.quarantined.iter().any(|it| it.node == *node);
        let assigned = usable.map(|it| &it.node).filter(|node| !is_quarantined(node));
        let running_count = members.filter(|member| has_not_restarted(member)).count();
        let has_proof = if record.has_majority_head() {
            running_count >= 2
        } else {
            let have_all_answered = !self.awaits_lost_member(volume)
                && record.iterate_evidence_nodes().all(|node| is_working(&get_node_index(node)));
            let is_acked_position_exact = record.is_clean_release()
                || (self.find_live_gateway(volume).is_some()
                    && record
                        .membership
                        .head
                        .as_ref()
                        .is_some_and(|head| head.epoch == record.membership.epoch));
            running_count >= 1
                || (witnesses.len() >= 2 && (is_acked_position_exact || have_all_answered))
        };
        let is_mark_explained =
            self.refused_volumes.contains(&volume) || oracle.has_lost_growth(record);
        // A confirmation has seen later writes, which an erased generation may have acknowledged.
        let has_takeover_position = record.get_min_takeover_sequence().is_none_or(|sequence| {
            let mut replicas =
                witnesses.iter().filter_map(|&node| cluster.get_replica(node, volume));
            replicas.any(|replica| replica.summary.sequence >= sequence)
        });
        has_proof
            && has_takeover_position
            // An owner serves no client during a revert, which may wait for an operator.
            && record.snapshots.find_active_revert().is_none()
            && self.has_read_position(volume, witnesses.clone())
            && !self.has_gateway_shown_exempt_loss(volume)
            && self.registry.count_racks(assigned.filter(|it| is_working(&get_node_index(it))))
                >= record.specification.min_write_replicas
            && !oracle.is_affected_by_restore(record.membership.epoch)
            && cluster.continuity.covers_record(record)
            && !cluster.is_marked_outdated
            && !(is_marked_outdated(record) && is_mark_explained)
    }

    /// Sends a write and then a read to the present gateway. `Err(None)` means that it has no reply.
    fn try_requests(&mut self, volume: VolumeIndex) -> CheckResult<Result<(), Option<IoError>>> {
        let block = self.simulation.cluster.get_oracle(volume).get_layout().get_block(0);
        for kind in [OperationKind::Write, OperationKind::Read] {
            let gateway = self.find_live_gateway(volume);
            let Some(host) = gateway.filter(|&host| !self.simulation.cluster.is_releasing(host))
            else {
                return Ok(Err(None));
            };
            let result =
                self.simulation.execute_operation(host, Operation::from_block(kind, block))?;
            self.handle_notifications();
            if !matches!(result, Some(Ok(_))) {
                return Ok(Err(result.and_then(Result::err)));
            }
        }
        Ok(Ok(()))
    }
}
