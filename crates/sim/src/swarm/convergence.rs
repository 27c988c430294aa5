//! The end of a run: once the faults stop, every volume must recover and serve all requests.
//!
//! The operator acts only where the design needs one: to rebuild outdated metadata, to discard
//! quarantined histories, to give up former disks after a restart of all members, and to promote a
//! replica when the members can prove none current. A volume without any history is deleted.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_api::VolumeState;
use mirrorvol_core::{
    block::BLOCK_BYTES,
    coordinator::IoError,
    counter::Sequence,
    id::VolumeId,
    lineage::Member,
    node::Pacing,
    record::{Availability, OwnerKind, REPLICA_COUNT, ReplicaState},
    replica::Replica,
    saved_acked_position::{AckedPositionVerdict, classify_acked_position},
};
use mirrorvol_policy::{
    assessment::{Assessment, is_scrub_pending},
    lineage::is_newer_than_record,
    status::describe_volume,
};

use super::{Outcome, Run};
use crate::{
    cluster::Process,
    content::{BLOCK_SECTORS, SECTOR_BYTES},
    descriptions::describe_record,
    naming::{VolumeIndex, get_node_index},
    oracle::{Operation, OperationKind},
    simulation::{Fault, Timing},
    violation::{Check, CheckResult, Violation, ensure},
};

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The controller's longest backoff then takes three seconds.
const CONTROLLER_CLOCK_RATE: u32 = 100;
/// How long an unavailable volume waits for the operator.
const OPERATOR_DELAY: Duration = Duration::from_secs(3);

impl Run {
    pub(super) fn converge_volumes(&mut self) -> CheckResult<Outcome> {
        self.simulation.timing = Timing::default();
        self.simulation.parent.behavior = Default::default();
        self.profile.controller_clock_rate = CONTROLLER_CLOCK_RATE;
        if self.profile.ends_with_power_cut {
            self.recover_from_power_cut()?;
        }
        self.simulation.heal_faults()?;
        for node in 0..self.simulation.cluster.get_node_count() {
            self.return_node(node)?;
            if self.simulation.has_pending_loss(node) {
                self.simulation.inject_fault(Fault::KillNode(node))?;
                self.simulation.heal_faults()?;
            }
        }
        if self.profile.keeps_one_fault {
            self.check_degraded_service(0)?;
            self.simulation.heal_faults()?;
        }
        self.simulation.cluster.resume_watches();
        let mut outcome = Outcome::Converged;
        for volume in 0..self.simulation.cluster.get_volume_count() {
            if self.simulation.cluster.is_deleted(volume) {
                self.wait_until_deleted(volume)?;
                continue;
            }
            if !self.recover_volume(volume)? {
                if self.simulation.cluster.get_oracle(volume).get_record().membership.head.is_some()
                {
                    outcome = Outcome::AllReplicasLost;
                }
                self.delete_lost_volume(volume)?;
                continue;
            }
            // A revert that waits for the operator repeats its trims, so no overlay would be empty.
            for other in self.simulation.cluster.list_existing_volumes() {
                let list = &self.simulation.cluster.get_record(other).snapshots;
                if list.find_active_revert().is_some() {
                    self.recover_volume(other)?;
                }
            }
            self.wait_until_healthy(volume, true)?;
            if self.simulation.cluster.get_oracle(volume).has_corruption() {
                self.scrub_members(volume)?;
            }
            self.wait_until_flat(volume)?;
            self.check_service(volume)?;
            if self.simulation.cluster.get_record(volume).volume.snapshot_area.is_some() {
                self.check_snapshots(volume)?;
            }
        }
        self.restart_nodes()?;
        self.repair_zeroed_blocks()?;
        for volume in self.simulation.cluster.list_existing_volumes() {
            let oracle = self.simulation.cluster.get_oracle(volume);
            oracle.check_identical_members()?;
            for (_, has_valid_copy) in oracle.check_lost_blocks()? {
                self.simulation.coverage.count_state(match has_valid_copy {
                    true => "lost block: its bytes are kept, but no checksum proves them",
                    false => "lost block: faults destroyed every copy",
                });
            }
        }
        Ok(outcome)
    }

    /// Returns `false` if no replica with a history is left.
    fn recover_volume(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        if self.profile.converges_detached {
            self.detach_volume(volume)?;
        }
        self.wait_until_healthy(volume, !self.profile.converges_detached)
    }

    /// Deletes a volume that has lost every replica, or that a rebuild refuses because it has never
    /// had a generation. The checks of the other volumes then continue.
    fn delete_lost_volume(&mut self, volume: VolumeIndex) -> CheckResult {
        ensure!(
            !self.has_member_with_history(volume),
            NoConvergence,
            "no assigned replica of v{volume} has a history, but an intact member has one"
        );
        self.simulation.coverage.count_state("operator: volume without a history deleted");
        self.simulation.delete_volume(volume, None);
        self.wait_until_deleted(volume)
    }

    /// Recovery compares what each disk really holds with the oracle's model of it.
    fn restart_nodes(&mut self) -> CheckResult {
        // The last reads may have started repairs.
        self.run_for(POLL_INTERVAL)?;
        self.wait_for_third_members()?;
        for node in 0..self.simulation.cluster.get_node_count() {
            self.simulation.inject_fault(Fault::CutPower(node))?;
            self.simulation.inject_fault(Fault::StartNode(node))?;
        }
        Ok(())
    }

    /// A recovery may zero the stray data in a region whose checksums are all zero, and so give a
    /// lost block a valid copy. The owner then gets one scrub to repair the other members from it.
    fn repair_zeroed_blocks(&mut self) -> CheckResult {
        let volumes = self.simulation.cluster.list_existing_volumes();
        let mut scrubbed_blocks = BTreeSet::new();
        loop {
            let scrubbed_count = scrubbed_blocks.len();
            for &volume in &volumes {
                let blocks = self.simulation.cluster.get_oracle(volume).list_zeroed_blocks();
                scrubbed_blocks.extend(blocks.into_iter().map(|block| (volume, block)));
            }
            if scrubbed_blocks.len() == scrubbed_count {
                return Ok(());
            }
            self.simulation.coverage.count_state("lost block: zeroed by a recovery");
            for &volume in &volumes {
                self.wait_until_healthy(volume, true)?;
                self.scrub_members(volume)?;
            }
            self.restart_nodes()?;
        }
    }

    /// A scrub skips a member while that is ejected as slow, so it is repeated until it has read all.
    fn scrub_members(&mut self, volume: VolumeIndex) -> CheckResult {
        let deadline = self.simulation.get_time() + CONVERGENCE_TIMEOUT;
        loop {
            self.wait_until_applied()?;
            self.simulation.request_scrub(volume)?;
            self.wait_until_healthy(volume, true)?;
            let scrub = &self.simulation.cluster.get_record(volume).status.last_scrub;
            let is_complete = scrub.replica_count >= REPLICA_COUNT as u64;
            if is_complete || self.simulation.get_time() >= deadline {
                return self.check_condition(volume, is_complete, "no scrub reads all members");
            }
        }
    }

    pub(super) fn detach_volume(&mut self, volume: VolumeIndex) -> CheckResult {
        for index in self.list_clients(volume) {
            self.disconnect_client(index, true)?;
        }
        for host in self.simulation.cluster.list_hosts(volume, OwnerKind::Gateway) {
            self.simulation.cluster.cancel_departed_clients(host)?;
            self.simulation.release_owner(host)?;
        }
        Ok(())
    }

    pub(super) fn connect_clients(&mut self, volume: VolumeIndex) -> CheckResult {
        for index in self.list_clients(volume) {
            if self.clients[index].connection.is_none() {
                let gateway = self.choose_gateway(volume);
                self.connect_client(index, gateway, false)?;
            }
        }
        Ok(())
    }

    fn list_clients(&self, volume: VolumeIndex) -> Vec<usize> {
        (0..self.clients.len()).filter(|&index| self.clients[index].volume == volume).collect()
    }

    /// Requires every owner of a deleted volume to end, and its replicas and files to disappear.
    fn wait_until_deleted(&mut self, volume: VolumeIndex) -> CheckResult {
        let deadline = self.simulation.get_time() + CONVERGENCE_TIMEOUT;
        loop {
            self.run_controller(volume)?;
            self.run_poll_interval()?;
            let (simulation, cluster) = (&self.simulation, &self.simulation.cluster);
            let is_used_by = |process: &Process| match *process {
                Process::Host(host) => {
                    cluster.get_host_volume(host) == volume
                        && cluster.get_coordinator(host).is_some()
                }
                Process::Node(node) => {
                    cluster.get_replica(node, volume).is_some()
                        || simulation
                            .list_files(node)
                            .iter()
                            .any(|file| file.get_volume() == Some(VolumeId(volume as u64)))
                }
                Process::Metadata => false,
            };
            let Some(process) = cluster.iterate_processes().find(is_used_by) else { break };
            ensure!(
                simulation.get_time() < deadline,
                NoConvergence,
                "{process:?} still uses the deleted v{volume}"
            );
        }
        self.simulation.coverage.count_state("controller: deleted volume collected");
        Ok(())
    }

    /// A scrub does not read the file under a block that is still in an overlay.
    pub(super) fn wait_until_applied(&mut self) -> CheckResult {
        let config = &self.simulation.storage_config;
        let apply_time =
            Duration::from_secs(config.overlay_bytes / config.min_apply_bytes_per_second);
        let deadline = self.simulation.get_time() + CONVERGENCE_TIMEOUT + apply_time;
        while let cluster = &self.simulation.cluster
            && let Some(node) = (0..cluster.get_node_count()).find(|&node| {
                cluster.get_node(node).is_some_and(|node| {
                    node.get_store().inner.get_statistics().overlay_used_bytes > 0
                })
            })
        {
            ensure!(
                self.simulation.get_time() < deadline,
                NoConvergence,
                "node {node} keeps its overlay"
            );
            self.run_poll_interval()?;
        }
        Ok(())
    }

    /// A majority acknowledges the last write before a delayed third member has stored it, and does not
    /// wait until that member has synced the end of a resync.
    fn wait_for_third_members(&mut self) -> CheckResult {
        let deadline = self.simulation.get_time() + CONVERGENCE_TIMEOUT;
        for volume in self.simulation.cluster.list_existing_volumes() {
            while let oracle = self.simulation.cluster.get_oracle(volume)
                && oracle.get_record().has_majority_head()
                && (oracle.check_identical_members().is_err() || oracle.has_unsynced_position())
                && self.simulation.get_time() < deadline
            {
                self.run_for(POLL_INTERVAL)?;
            }
        }
        Ok(())
    }

    pub(super) fn run_poll_interval(&mut self) -> CheckResult {
        self.run_for(POLL_INTERVAL)?;
        // An injected disk error may have surfaced only now.
        for node in 0..self.simulation.cluster.get_node_count() {
            if self.simulation.has_failed_disk(node) {
                self.simulation.inject_fault(Fault::StartNode(node))?;
            }
        }
        Ok(())
    }

    /// Returns `false` if no replica with a history is left.
    pub(super) fn wait_until_healthy(
        &mut self,
        volume: VolumeIndex,
        is_attached: bool,
    ) -> CheckResult<bool> {
        let start = self.simulation.get_time();
        let mut operator_time = start + OPERATOR_DELAY;
        let mut deadline = start + CONVERGENCE_TIMEOUT;
        let mut scrub_duration = self.compute_scrub_duration();
        loop {
            let now = self.simulation.get_time();
            let record = self.simulation.cluster.get_record(volume);
            if self.is_metadata_outdated(volume) {
                if !self.try_rebuild(volume)? && now > operator_time {
                    return Ok(false);
                }
            } else if record
                .membership
                .quarantined
                .iter()
                .any(|branch| !record.membership.discards.contains(branch))
            {
                self.resolve_divergence(volume)?;
            } else if now > operator_time && self.is_promotion_needed(volume) {
                if !self.promote_any_replica(volume)? {
                    return Ok(false);
                }
                operator_time = now + OPERATOR_DELAY;
                self.run_for(POLL_INTERVAL)?;
            } else if now > operator_time {
                if let Availability::Unavailable { .. } = record.status.report.availability
                    && !self.remove_former_disks(volume)?
                    && let Some(node) = self.find_unproven_survivor(volume)
                {
                    self.simulation.coverage.count_state("operator: sole survivor promoted");
                    self.force_promote(volume, node)?;
                    operator_time = now + OPERATOR_DELAY;
                    self.run_for(POLL_INTERVAL)?;
                }
                if self.is_former_disk_named(volume) {
                    self.remove_former_disks(volume)?;
                }
                self.delete_blocking_snapshots(volume)?;
                self.unblock_revert(volume)?;
            }
            if is_attached {
                self.connect_clients(volume)?;
            }
            self.run_controller(volume)?;
            self.run_poll_interval()?;
            let result = match self.check_health(volume) {
                Ok(()) if is_attached => {
                    let is_idle = self.are_clients_idle(volume)?;
                    self.check_condition(volume, is_idle, "the clients or the owner are not idle")
                }
                result => result,
            };
            let now = self.simulation.get_time();
            if now >= deadline && is_scrub_pending(self.simulation.cluster.get_record(volume)) {
                // Only once, so that a stalled scrub and an endless series of scrubs still fail.
                deadline += std::mem::take(&mut scrub_duration);
            }
            if result.is_ok() || now >= deadline {
                return result.map(|()| true);
            }
        }
    }

    /// Returns the time in which a node's fixed rate permits one scrub of each volume, or zero
    /// without a fixed rate.
    fn compute_scrub_duration(&self) -> Duration {
        let cluster = &self.simulation.cluster;
        let Pacing::FixedRate { bytes_per_second } = cluster.node_config.pacing else {
            return Duration::ZERO;
        };
        let volumes = cluster.list_existing_volumes().into_iter();
        let block_count: u64 =
            volumes.map(|volume| cluster.get_record(volume).volume.get_block_count()).sum();
        Duration::from_millis(block_count * BLOCK_BYTES as u64 * 1000 / bytes_per_second)
    }

    /// Fails with `problem` as the signature, unless `is_met`.
    fn check_condition(
        &self,
        volume: VolumeIndex,
        is_met: bool,
        problem: &'static str,
    ) -> CheckResult {
        if is_met {
            return Ok(());
        }
        let record = describe_record(self.simulation.cluster.get_record(volume));
        let detail = format!("{problem}: {record}");
        Err(Violation { check: Check::NoConvergence, detail, template: Some(problem) })
    }

    /// Checks that the record shows three running replicas in sync, and no work to do. A volume
    /// with lost blocks may keep more.
    fn check_health(&self, volume: VolumeIndex) -> CheckResult {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        let members = record.membership.head.iter().flat_map(|head| &head.members);
        let reports = &record.status.report.replicas;
        let in_sync_count =
            reports.iter().filter(|report| report.state == ReplicaState::InSync).count();
        // The controller keeps a surplus replica that has seen a later epoch than a restored record.
        let mut replicas = (0..cluster.get_node_count())
            .filter_map(|node| cluster.get_node(node)?.describe_replica(record.volume.id).ok());
        let assigned_count = record.membership.assignments.len();
        let is_in_sync = match record.membership.owner {
            Some(_) => in_sync_count == assigned_count,
            None => record.is_clean_release(),
        };
        let is_unavailable =
            matches!(record.status.report.availability, Availability::Unavailable { .. });
        let are_members_assigned = members.clone().count() == assigned_count
            && members.clone().all(|member| record.find_assignment(&member.node).is_some());
        let are_replicas_assigned = replicas.all(|details| {
            record.find_assignment(&details.member.node).is_some()
                || is_newer_than_record(record, &details)
        });
        let conditions = [
            (!self.is_metadata_outdated(volume), "the metadata is outdated"),
            (
                record.membership.owner.is_none() || cluster.find_owner(volume).is_some(),
                "the recorded owner has ended",
            ),
            (!is_unavailable, "the volume is unavailable"),
            (record.snapshots.find_active_revert().is_none(), "a revert has not ended"),
            (record.membership.quarantined.is_empty(), "a replica is quarantined"),
            (
                record.specification.scrub_request == record.status.last_scrub.request,
                "a scrub is pending",
            ),
            (!record.status.lost_blocks.is_check_pending, "the check of lost blocks is pending"),
            (assigned_count >= REPLICA_COUNT, "too few replicas are assigned"),
            (
                assigned_count == REPLICA_COUNT
                    || record.status.lost_blocks.block_count > 0
                    || !record.snapshots.lost_ranges.is_empty(),
                "a surplus replica is assigned",
            ),
            (are_members_assigned, "the members are not the assigned replicas"),
            (
                members.clone().all(|member| cluster.is_member_running(member)),
                "a member has restarted",
            ),
            (is_in_sync, "a replica is not in sync, or the record has no clean release"),
            (are_replicas_assigned, "an unassigned replica is not deleted"),
        ];
        conditions
            .into_iter()
            .try_for_each(|(is_met, problem)| self.check_condition(volume, is_met, problem))
    }

    fn are_clients_idle(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        let Some(owner) = self.find_live_gateway(volume) else { return Ok(false) };
        self.simulation.cluster.flush_process(Process::Host(owner))?;
        let cluster = &self.simulation.cluster;
        let is_idle = |index: usize| {
            let connection = self.clients[index].connection;
            connection
                .is_some_and(|(host, id)| host == owner && cluster.count_requests(host, id) == 0)
        };
        let hosts = [OwnerKind::Gateway, OwnerKind::Controller]
            .into_iter()
            .map(|kind| cluster.list_hosts(volume, kind));
        Ok(self.list_clients(volume).into_iter().all(is_idle)
            && hosts.flatten().all(|host| host == owner || cluster.get_coordinator(host).is_none())
            && !cluster.is_releasing(owner)
            && cluster.get_coordinator(owner).is_some_and(|coordinator| coordinator.is_settled()))
    }

    /// Returns `false` if the rebuild is refused, and no intact member has a history.
    fn try_rebuild(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        self.rebuild_with_choices()?;
        Ok(!self.is_metadata_outdated(volume) || self.has_member_with_history(volume))
    }

    fn has_member_with_history(&self, volume: VolumeIndex) -> bool {
        let has_history = |node| {
            self.simulation
                .cluster
                .get_replica(node, volume)
                .is_some_and(|replica| replica.summary.lineage.get_last().is_some())
        };
        self.simulation.cluster.get_oracle(volume).iterate_intact_members().any(has_history)
    }

    /// Returns whether the status of a degraded volume awaits former disks, and enough of them to have
    /// acknowledged writes by themselves after a restore.
    fn is_former_disk_named(&mut self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        if cluster.continuity.covers_record(record) {
            return false;
        }
        let view = self.registry.read_view(&self.simulation);
        let status = describe_volume(&view, &Assessment::new(&view, record));
        status.state == VolumeState::Degraded
            && status.waiting_for.len() >= record.specification.min_write_replicas
    }

    fn is_promotion_needed(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let record = cluster.get_record(volume);
        let is_available = matches!(
            record.status.report.availability,
            Availability::Writable | Availability::ReadOnly
        );
        let oracle = cluster.get_oracle(volume);
        let is_quarantined = |node| {
            cluster.get_replica(node, volume).is_some_and(|replica| replica.summary.is_quarantined)
        };
        let usable_count =
            oracle.iterate_intact_members().filter(|&node| !is_quarantined(node)).count();
        let required_count = if record.has_majority_head() { 2 } else { 1 };
        let is_blocked_by_quarantine =
            usable_count < required_count && oracle.iterate_intact_members().any(is_quarantined);
        // The oracle's members are those of the newest head, which a restored record may lack.
        let recorded_acked_sequence =
            record.get_head_acked_position().map(|acked_position| acked_position.position.sequence);
        let has_history = |member: &&Member| {
            let replica = cluster.get_replica(get_node_index(&member.node), volume);
            replica.is_some_and(|it| {
                it.summary.is_intact()
                    && it.summary.lineage.get_last().is_some()
                    && Some(it.summary.sequence) >= recorded_acked_sequence
            })
        };
        let is_restored_head_unprovable = record.membership.head.as_ref().is_some_and(|head| {
            oracle.get_record().get_head_id() != head.id
                && head.members.iter().filter(has_history).count() < required_count
        });
        // A member in its resync is no intact replica, which matters once another one has lost its data.
        let is_whole = |&node: &usize| {
            cluster.get_replica(node, volume).is_some_and(|it| it.summary.resync_epoch.is_none())
        };
        let member_count =
            oracle.get_record().membership.head.as_ref().map_or(0, |it| it.members.len());
        let has_lost_source = oracle.iterate_intact_members().count() < member_count
            && oracle.iterate_intact_members().filter(is_whole).count() < required_count;
        (!is_available || record.membership.assignments.is_empty())
            && (!oracle.has_provable_head()
                || has_lost_source
                || is_blocked_by_quarantine
                || self.lacks_intact_histories(volume)
                || self.is_acked_position_from_lost_history(volume)
                || self.has_gateway_shown_exempt_loss(volume)
                || self.is_stored_write_destroyed(volume)
                || !self.has_read_position(volume, oracle.iterate_intact_members().collect())
                || is_restored_head_unprovable)
    }

    /// Returns whether no assigned replica still has a write that one of them has shown to an
    /// owner, or that the record lists as acknowledged or read.
    fn is_stored_write_destroyed(&self, volume: VolumeIndex) -> bool {
        let (cluster, record) =
            (&self.simulation.cluster, self.simulation.cluster.get_record(volume));
        let replicas = (record.membership.assignments.iter())
            .filter_map(|it| cluster.get_replica(get_node_index(&it.node), volume));
        let Some(head) = &record.membership.head else { return false };
        let find_last_write = |replica: &Replica| {
            let summary = &replica.summary;
            let holds_head =
                summary.lineage.contains(head) || summary.prepared.as_ref() == Some(head);
            let has_stream = summary.resync_epoch == Some(head.epoch);
            holds_head
                .then_some(summary.sequence)
                .max(has_stream.then_some(replica.stream_sequence))
        };
        let sequence = replicas.filter_map(find_last_write).max();
        let shown_sequences = (record.membership.stored_positions.iterate_sequences(head.id))
            .filter_map(|(node, shown)| record.find_assignment(node).and(Some(shown)));
        let acked_sequence = record.get_head_acked_position().map(|it| it.position.sequence);
        // The record is the product's claim, so the oracle must have seen that write.
        shown_sequences.chain(acked_sequence).chain(record.get_required_sequence()).any(|shown| {
            cluster.get_oracle(volume).has_stored_write(head, shown) && Some(shown) > sequence
        })
    }

    /// Returns false if all of `nodes` have passed the position at which a read-only owner has served.
    pub(super) fn has_read_position(&self, volume: VolumeIndex, nodes: Vec<usize>) -> bool {
        let cluster = &self.simulation.cluster;
        let mut replicas = nodes.into_iter().filter_map(|node| cluster.get_replica(node, volume));
        (cluster.get_record(volume).get_max_takeover_sequence())
            .is_none_or(|sequence| replicas.any(|it| it.summary.sequence <= sequence))
    }

    /// Returns whether an owner has continued without writes of which no disk had a trace, and the
    /// gateway that acknowledged them has since published its acked position.
    pub(super) fn has_gateway_shown_exempt_loss(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let (record, oracle) = (cluster.get_record(volume), cluster.get_oracle(volume));
        let mut replicas =
            (0..cluster.get_node_count()).filter_map(|node| cluster.get_replica(node, volume));
        let mut lineages = replicas.clone().map(|it| &it.summary.lineage);
        let ancestry = lineages.find(|it| it.get_last_id() == record.get_head_id());
        if record.membership.saved_acked_positions.iter().any(|&acked_position| {
            oracle.has_reset_below(acked_position.sequence)
                && ancestry.is_some_and(|it| {
                    classify_acked_position(record, it, acked_position)
                        == AckedPositionVerdict::Lost
                })
        }) {
            return true;
        }
        let Some(acked_position) = record.get_head_acked_position() else { return false };
        oracle.has_reset_below(acked_position.position.sequence)
            && replicas.all(|it| it.summary.sequence < acked_position.position.sequence)
            && cluster
                .iterate_saved_acked_positions(volume)
                .any(|it| it.sequence == acked_position.position.sequence)
    }

    fn promote_any_replica(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        let cluster = &self.simulation.cluster;
        let assignments = cluster.get_record(volume).membership.assignments.iter();
        let mut nodes = assignments.map(|assignment| get_node_index(&assignment.node));
        let get_summary = |node| cluster.get_replica(node, volume).map(|replica| &replica.summary);
        let has_history = |&node: &usize| {
            get_summary(node).is_some_and(|summary| summary.lineage.get_last().is_some())
        };
        let Some(node) = nodes.find(has_history) else {
            // Before generation 1 there is nothing to lose, unless a restore has erased that generation.
            let record = cluster.get_record(volume);
            let has_lost_writes = cluster.get_oracle(volume).is_restored()
                && record
                    .membership
                    .saved_acked_positions
                    .iter()
                    .any(|it| it.sequence > Sequence::ZERO);
            return Ok(record.membership.head.is_none() && !has_lost_writes);
        };
        self.simulation.coverage.count_state("operator: promotion needed to converge");
        self.force_promote(volume, node)?;
        Ok(true)
    }

    /// Reads every tracked block, and writes the first one.
    fn check_service(&mut self, volume: VolumeIndex) -> CheckResult {
        let Some(host) = self.find_live_gateway(volume) else { return Ok(()) };
        let cluster = &self.simulation.cluster;
        let descriptor =
            cluster.get_coordinator(host).expect("the owner is running").get_record().volume;
        let extents = cluster
            .get_oracle(volume)
            .get_layout()
            .list_extents(descriptor.get_client_block_count());
        let reads = extents.iter().map(|extent| {
            let end = (extent.get_end() * BLOCK_SECTORS).min(descriptor.size_bytes / SECTOR_BYTES);
            Operation {
                kind: OperationKind::Read,
                sectors: extent.first_block * BLOCK_SECTORS..end,
            }
        });
        let write = Operation::from_block(OperationKind::Write, extents[0].first_block);
        for operation in reads.chain([write]) {
            let mut result = self.simulation.execute_operation(host, operation.clone())?;
            if matches!(
                (&operation.kind, &result),
                (OperationKind::Write, Some(Err(IoError::FormerDiskNeeded { .. })))
            ) && self.remove_blocking_disks(volume)?
            {
                result = self.simulation.execute_operation(host, operation.clone())?;
            }
            let is_write = operation.kind == OperationKind::Write;
            // A clone's snapshot needs the block, and a lost map or a former disk prevents its loss.
            if is_write
                && matches!(result, Some(Err(IoError::Corrupt { .. })))
                && self.delete_snapshots_of_unfinished_clone(volume)?
            {
                result = self.simulation.execute_operation(host, operation.clone())?;
            }
            let is_served = matches!(result, Some(Ok(_)))
                || (!is_write && matches!(result, Some(Err(IoError::Corrupt { .. }))));
            ensure!(is_served, NoConvergence, "{operation:?} ended with {result:?}");
        }
        Ok(())
    }
}
