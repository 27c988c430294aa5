//! The loss or the restore of the metadata store, and the operator's `cluster rebuild`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mirrorvol_core::{
    continuity::is_record_rolled_back,
    id::{Name, VolumeId},
    lineage::Member,
    record::StoredRecord,
    store::Store,
};
use mirrorvol_policy::{
    assessment::is_marked_outdated,
    rebuild_plan::{FleetSurvey, RebuildStep, plan_rebuild},
};

use super::{Run, Timer};
use crate::{
    cluster::Process,
    naming::{NodeIndex, VolumeIndex, get_node_index, get_node_name},
    oracle::DataLoss,
    simulation::Fault,
    violation::CheckResult,
    witnesses::WitnessBackup,
};

/// Exceeds the faults of most runs, at whose end every node reaches the metadata store.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(30);

pub(super) struct Backup {
    /// One per volume.
    records: Vec<StoredRecord>,
    witnesses: WitnessBackup,
    /// These stopped when the backup was taken, and start when it is restored.
    stale_nodes: Vec<NodeIndex>,
    /// The owner was displaced after the backup, and every process keeps running.
    splits_owners: bool,
}

impl Run {
    pub(super) fn schedule_restore(&mut self, volume: VolumeIndex) -> CheckResult {
        let splits_owners = self.simulation.rng.u8(..3) == 0;
        let stale_count = if splits_owners { 0 } else { self.simulation.rng.u8(..4) };
        let stale_nodes = Vec::from_iter((0..stale_count).map(|_| self.choose_node(volume)));
        for &node in &stale_nodes {
            self.simulation.inject_fault(Fault::KillNode(node))?;
        }
        self.simulation.follow_metadata_history();
        let cluster = &self.simulation.cluster;
        let backup = Backup {
            records: (0..cluster.get_volume_count()).map(|it| cluster.read_record(it)).collect(),
            witnesses: self.simulation.witnesses.model.back_up_store(),
            stale_nodes,
            splits_owners,
        };
        let delay = self.sample_duration(self.profile.max_fault_duration);
        self.set_timer(delay, Timer::RestoreMetadata(backup));
        if splits_owners { self.displace_owner(volume, delay) } else { Ok(()) }
    }

    /// The owner keeps some nodes, and its successor gets the others. Just after `restore_delay` the
    /// owner reaches the store again, without having seen any record of the successor.
    fn displace_owner(&mut self, volume: VolumeIndex, restore_delay: Duration) -> CheckResult {
        let Some(owner) = self.find_live_gateway(volume).map(Process::Host) else { return Ok(()) };
        let (nodes, hosts): (Vec<_>, Vec<_>) = (self.simulation.cluster.iterate_processes())
            .filter(|&process| process != owner)
            .partition(|process| matches!(process, Process::Node(_)));
        let mut node_links = Vec::new();
        for node in nodes {
            let others = if self.simulation.rng.bool() { &hosts[..] } else { &[owner] };
            node_links.extend(others.iter().flat_map(|&host| [(host, node), (node, host)]));
        }
        let store_links = vec![(owner, Process::Metadata), (Process::Metadata, owner)];
        let node_delay = restore_delay + self.sample_duration(self.profile.max_fault_duration);
        let store_delay = restore_delay + Duration::from_micros(1);
        for (links, delay) in [(node_links, node_delay), (store_links, store_delay)] {
            self.set_timer(delay, Timer::Inject(Fault::UnblockLinks(links.clone())));
            self.simulation.inject_fault(Fault::BlockLinks(links))?;
        }
        self.take_over(volume)
    }

    pub(super) fn restore_metadata(&mut self, backup: Backup) -> CheckResult {
        let rng = &mut self.simulation.rng;
        let (bumps_revision, are_hosts_running) = (rng.bool(), rng.bool() || backup.splits_owners);
        self.simulation.follow_metadata_history();
        self.simulation.witnesses.model.restore_store(backup.witnesses.clone());
        // A running daemon sees the revision decrease, and the witness counters may show any restore.
        let is_detected = (are_hosts_running
            && (!bumps_revision || self.has_owner_seen_later_record(&backup)))
            || self.simulation.rng.u8(..4) == 0
            || self.simulation.witnesses.model.has_later_counter();
        let line =
            format_args!("FAULT restore etcd, bumped {bumps_revision}, detected {is_detected}");
        self.simulation.trace.record_line(self.simulation.get_time(), line);
        if !are_hosts_running {
            self.crash_hosts()?;
        }
        for node in 0..self.simulation.cluster.get_node_count() {
            match self.simulation.rng.u8(..6) {
                _ if backup.stale_nodes.contains(&node) => {
                    self.simulation.inject_fault(Fault::StartNode(node))?;
                }
                _ if backup.splits_owners => {}
                0 => self.destroy_data(node, Fault::WipeDisk(node))?,
                1..4 => self.stop_node(Fault::KillNode(node), node)?,
                _ => {}
            }
        }
        for (volume, stored) in backup.records.into_iter().enumerate() {
            self.simulation.cluster.restore_record(volume, stored);
        }
        self.controllers.fill_with(|| None);
        if is_detected {
            // The process with the evidence may reach the store after an owner does.
            let delay = self.sample_duration(MAX_DETECTION_DELAY);
            match self.simulation.rng.bool() {
                true => self.mark_metadata(),
                false => self.set_timer(delay, Timer::MarkMetadata),
            }
        }
        self.simulation.coverage.count_state(match is_detected {
            true => "metadata: restored, and marked as outdated",
            false => "metadata: restored unnoticed",
        });
        Ok(())
    }

    pub(super) fn mark_metadata(&mut self) {
        self.simulation.cluster.is_marked_outdated = true;
        self.simulation
            .trace
            .record_line(self.simulation.get_time(), format_args!("etcd is marked"));
        let delay = self.sample_duration(self.profile.max_disruption_gap);
        self.set_timer(delay, Timer::RebuildMetadata);
    }

    fn has_owner_seen_later_record(&self, backup: &Backup) -> bool {
        let cluster = &self.simulation.cluster;
        cluster.iterate_processes().any(|process| {
            let Process::Host(host) = process else { return false };
            let volume = cluster.get_host_volume(host);
            cluster.get_coordinator(host).is_some_and(|owner| {
                [owner.get_record(), cluster.get_record(volume)]
                    .into_iter()
                    .any(|seen| is_record_rolled_back(seen, &backup.records[volume].record))
            })
        })
    }

    /// Rebuilds into an empty store, unless a volume would have no record afterwards.
    pub(super) fn lose_metadata(&mut self) -> CheckResult {
        let survey = FleetSurvey { records: Vec::new(), ..self.survey_fleet() };
        let (steps, _) = plan_rebuild(&survey);
        let volumes = self.simulation.cluster.list_existing_volumes();
        if steps.iter().filter(|step| step.write.is_some()).count() < volumes.len() {
            return Ok(());
        }
        self.crash_hosts()?;
        for volume in volumes {
            let stored = self.simulation.cluster.read_record(volume);
            self.simulation.cluster.restore_record(volume, stored);
            self.simulation.cluster.get_oracle_mut(volume).record_metadata_loss();
        }
        self.simulation.cluster.is_marked_outdated = true;
        self.simulation.coverage.count_state("metadata: lost");
        self.apply_rebuild(steps, &survey.lost_nodes)
    }

    pub(super) fn is_metadata_outdated(&self, volume: VolumeIndex) -> bool {
        self.simulation.cluster.is_marked_outdated
            || is_marked_outdated(self.simulation.cluster.get_record(volume))
    }

    /// Returns whether only a promotion can end the wait for a proof: too many replicas have lost
    /// their history to confirm a record from before an etcd restart, or a member of a majority has.
    pub(super) fn lacks_intact_histories(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let (record, oracle) = (cluster.get_record(volume), cluster.get_oracle(volume));
        let Some(head) = &record.membership.head else { return false };
        let get_summary = |node| Some(&cluster.get_replica(get_node_index(node), volume)?.summary);
        let assigned = || record.membership.assignments.iter().map(|assignment| &assignment.node);
        let children = assigned().filter_map(|node| get_summary(node)?.prepared.as_ref());
        let successors = children.filter(|entry| entry.parent_id == head.id);
        let is_spare = |node: &&Name| head.find_member(node).is_none();
        let added_nodes: BTreeSet<_> = (successors.flat_map(|entry| &entry.members))
            .map(|member| &member.node)
            .filter(is_spare)
            .collect();
        let spares = &added_nodes | &assigned().filter(is_spare).collect();
        let is_lost = |node: &&Name| {
            record.find_assignment(node).is_none()
                || cluster.get_replica(get_node_index(node), volume).is_none_or(|it| {
                    it.summary.is_damaged || it.summary.lineage.get_last().is_none()
                })
        };
        let intact_nodes =
            Vec::from_iter(oracle.iterate_intact_members().filter(|_| !oracle.is_outdated(record)));
        let (intact_members, lost_members): (Vec<&Member>, Vec<_>) =
            head.members.iter().partition(|it| intact_nodes.contains(&get_node_index(&it.node)));
        // A clean release, or two members that have not restarted, prove a majority without its
        // third member.
        let lacks_proof = head.has_majority_quorum()
            && lost_members.iter().any(|member| record.find_assignment(&member.node).is_some())
            && !record.is_clean_release()
            && intact_members.iter().filter(|member| cluster.is_member_running(member)).count() < 2;
        // Intact members confirm a record whatever the spares hold, unless an entry has added one.
        let has_all_members = lost_members.is_empty()
            && intact_members.len() >= 2
            && !added_nodes.iter().any(is_lost);
        let node_count = head.members.len() + spares.len();
        let lost_count = lost_members.len() + spares.into_iter().filter(is_lost).count();
        let lacks_confirmation = !cluster.continuity.covers_record(record)
            && !has_all_members
            && lost_count
                >= record.specification.min_write_replicas.min(2).min(node_count - 1).max(1);
        // Every intact member has restarted, and may have been rolled back from the position of a
        // damaged one, whose writes a resync has dropped.
        let get_replica =
            |member: &&Member| cluster.get_replica(get_node_index(&member.node), volume);
        let intact_sequence =
            intact_members.iter().filter_map(get_replica).map(|it| it.summary.sequence).max();
        let lacks_later_writes = !record.is_clean_release()
            && !intact_members.iter().any(|member| cluster.is_member_running(member))
            && lost_members.iter().filter_map(get_replica).any(|it| {
                it.summary.is_damaged
                    && it.summary.lineage.get_last_id() == head.id
                    && Some(it.summary.sequence) > intact_sequence
                    && it.retained_writes.is_empty()
            });
        lacks_proof || lacks_confirmation || lacks_later_writes
    }

    /// Returns whether the only trace of the acked position's write is in an unfinished copy of a
    /// history that the metadata and its members have lost.
    pub(super) fn is_acked_position_from_lost_history(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let (record, oracle) = (cluster.get_record(volume), cluster.get_oracle(volume));
        let Some(acked_position) = record.get_head_acked_position() else { return false };
        let summaries = (record.membership.assignments.iter())
            .filter_map(|it| cluster.get_replica(get_node_index(&it.node), volume))
            .map(|replica| &replica.summary);
        oracle.is_restored()
            && oracle.has_reached_limit()
            && summaries
                .clone()
                .any(|it| it.stream_acked_sequence == acked_position.position.sequence)
            && summaries
                .filter(|it| it.is_intact() && it.lineage.get_last_id() == record.get_head_id())
                .all(|it| it.sequence < acked_position.position.sequence)
    }

    /// A node answers only with durable state, so one that is syncing counts as absent.
    pub(super) fn survey_fleet(&mut self) -> FleetSurvey {
        let mut lost_nodes = BTreeSet::new();
        let view = self.registry.read_view(&self.simulation);
        let cluster = &self.simulation.cluster;
        let (mut answered_nodes, mut absent_nodes) = (BTreeSet::new(), BTreeSet::new());
        let mut answered_disks = BTreeMap::new();
        let mut replicas: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for index in 0..cluster.get_node_count() {
            let name = get_node_name(index);
            let node = cluster.get_node(index).filter(|node| {
                view.find_live_process(&name).is_some()
                    && node.get_store().get_durable_index() == node.get_store().get_appended_index()
            });
            for volume in cluster.list_existing_volumes() {
                let id = VolumeId(volume as u64);
                if let Some(details) = node.and_then(|node| node.describe_replica(id).ok()) {
                    replicas.entry(id).or_default().push(details);
                }
            }
            if let Some(node) = node {
                answered_disks.insert(name.clone(), node.get_store().get_disk_id());
                answered_nodes.insert(name);
            } else if view.nodes[&name].is_removed {
                // The operator repeats each removal that still applies with `--lost-node`.
                lost_nodes.insert(name);
            } else {
                absent_nodes.insert(name);
            }
        }
        FleetSurvey {
            is_outdated: self.simulation.cluster.is_marked_outdated,
            records: view.volumes.values().map(|stored| StoredRecord::clone(stored)).collect(),
            replicas,
            answered_nodes,
            answered_disks,
            absent_nodes,
            lost_nodes,
            kept_generations: Vec::new(),
            min_epoch: Default::default(),
            term: cluster.continuity.terms.last,
        }
    }

    pub(super) fn apply_rebuild(
        &mut self,
        steps: Vec<RebuildStep>,
        lost_nodes: &BTreeSet<Name>,
    ) -> CheckResult {
        let lost_nodes = Vec::from_iter(lost_nodes.iter().map(get_node_index));
        self.simulation
            .cluster
            .iterate_oracles_mut()
            .for_each(|it| it.record_lost_nodes(&lost_nodes));
        if self.simulation.cluster.is_marked_outdated {
            self.simulation.cluster.finish_rebuild();
        }
        for RebuildStep { write, result, fences, .. } in steps {
            // The record stays marked until a later rebuild finds these fences in place.
            for (node, request) in fences {
                self.simulation.coverage.count_state("metadata: replica fenced by a rebuild");
                let host = self.get_controller(0);
                self.simulation.cluster.send_admin_request(host, get_node_index(&node), request);
                self.set_timer(self.profile.max_disruption_gap / 4, Timer::RebuildMetadata);
            }
            self.simulation.coverage.count_state(match result {
                Ok(_) => "metadata: rebuilt",
                Err(_) => "metadata: rebuild refused",
            });
            let command = format!("rebuild: {result:?}");
            let Some((_, rebuilt)) = write else {
                let line = format_args!("COMMAND {command}");
                self.simulation.trace.record_line(self.simulation.get_time(), line);
                continue;
            };
            let volume = rebuilt.volume.id.0 as VolumeIndex;
            match result {
                Ok(_) => self.refused_volumes.remove(&volume),
                Err(_) => self.refused_volumes.insert(volume),
            };
            // A rebuild gives up a removed node that does not answer, also if it has restarted and
            // become a member since its removal.
            for node in 0..self.simulation.cluster.get_node_count() {
                if result.is_ok()
                    && self.registry.get_node_mut(node).is_removed
                    && rebuilt.find_assignment(&get_node_name(node)).is_none()
                {
                    let oracle = self.simulation.cluster.get_oracle_mut(volume);
                    oracle.record_data_loss(node, DataLoss::Detectable);
                }
            }
            self.simulation.update_record(volume, &command, |record| *record = rebuilt)?;
        }
        Ok(())
    }

    fn crash_hosts(&mut self) -> CheckResult {
        for process in self.simulation.cluster.iterate_processes() {
            if let Process::Host(host) = process {
                self.simulation.inject_fault(Fault::CrashHost(host))?;
            }
        }
        Ok(())
    }
}
