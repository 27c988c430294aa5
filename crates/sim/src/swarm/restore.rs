//! The loss or the restore of the metadata store, and the operator's `cluster rebuild`.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    continuity::is_record_rolled_back, id::VolumeId, record::StoredRecord, store::Store,
};
use mirrorvol_policy::{
    assessment::is_marked_outdated,
    rebuild_plan::{FleetSurvey, RebuildStep, plan_rebuild},
};

use super::{Run, Timer};
use crate::{
    cluster::Process,
    naming::{NodeIndex, VolumeIndex, get_node_index, get_node_name},
    simulation::Fault,
    violation::CheckResult,
};

pub(super) struct Backup {
    /// One per volume.
    records: Vec<StoredRecord>,
    witness_request_count: u64,
    /// These stopped when the backup was taken, and start when it is restored.
    stale_nodes: Vec<NodeIndex>,
}

impl Run {
    pub(super) fn schedule_restore(&mut self, volume: VolumeIndex) -> CheckResult {
        let stale_count = self.simulation.rng.u8(..4);
        let stale_nodes = Vec::from_iter((0..stale_count).map(|_| self.choose_node(volume)));
        for &node in &stale_nodes {
            self.simulation.inject_fault(Fault::KillNode(node))?;
        }
        let cluster = &self.simulation.cluster;
        let backup = Backup {
            records: (0..cluster.get_volume_count()).map(|it| cluster.read_record(it)).collect(),
            witness_request_count: cluster.witness_request_count,
            stale_nodes,
        };
        let delay = self.sample_duration(self.profile.max_fault_duration);
        self.set_timer(delay, Timer::RestoreMetadata(backup));
        Ok(())
    }

    pub(super) fn restore_metadata(&mut self, backup: Backup) -> CheckResult {
        let rng = &mut self.simulation.rng;
        let (bumps_revision, are_hosts_running) = (rng.bool(), rng.bool());
        // A running daemon sees the revision decrease, and the witness counters may show any restore.
        let is_detected = (are_hosts_running
            && (!bumps_revision || self.has_owner_seen_later_record(&backup)))
            || self.simulation.rng.u8(..4) == 0
            || self.has_later_witness(&backup);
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
            self.registry.is_marked_outdated = true;
            let delay = self.sample_duration(self.profile.max_disruption_gap);
            self.set_timer(delay, Timer::RebuildMetadata);
        }
        self.simulation.coverage.count_state(match is_detected {
            true => "metadata: restored, and marked as outdated",
            false => "metadata: restored unnoticed",
        });
        Ok(())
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

    /// Returns whether the witness counters must have advanced since `backup`: on an owner's
    /// request, or because a node has created a replica.
    fn has_later_witness(&self, backup: &Backup) -> bool {
        let cluster = &self.simulation.cluster;
        cluster.witness_request_count > backup.witness_request_count
            || backup.records.iter().enumerate().any(|(volume, stored)| {
                let mut members = cluster.get_oracle(volume).iterate_intact_members();
                members.any(|node| stored.record.find_assignment(&get_node_name(node)).is_none())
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
        }
        self.registry.is_marked_outdated = true;
        self.simulation.coverage.count_state("metadata: lost");
        self.apply_rebuild(steps)
    }

    pub(super) fn is_metadata_outdated(&self, volume: VolumeIndex) -> bool {
        self.registry.is_marked_outdated
            || is_marked_outdated(self.simulation.cluster.get_record(volume))
    }

    /// With `accepts_blank_members`, the operator gives up whatever the running nodes have lost.
    pub(super) fn rebuild_metadata(&mut self, accepts_blank_members: bool) -> CheckResult {
        let mut survey = self.survey_fleet();
        if accepts_blank_members {
            survey.lost_nodes.extend(survey.answered_nodes.clone());
        }
        let (steps, _) = plan_rebuild(&survey);
        self.apply_rebuild(steps)
    }

    /// A node answers only with durable state, so one that is syncing counts as absent.
    fn survey_fleet(&mut self) -> FleetSurvey {
        let mut lost_nodes = BTreeSet::new();
        let view = self.registry.read_view(&self.simulation);
        let cluster = &self.simulation.cluster;
        let (mut answered_nodes, mut absent_nodes) = (BTreeSet::new(), BTreeSet::new());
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
            match node {
                Some(_) => answered_nodes.insert(name),
                None if view.nodes[&name].is_removed => lost_nodes.insert(name),
                None => absent_nodes.insert(name),
            };
        }
        FleetSurvey {
            is_outdated: self.registry.is_marked_outdated,
            records: view.volumes.values().map(|stored| StoredRecord::clone(stored)).collect(),
            replicas,
            answered_nodes,
            absent_nodes,
            lost_nodes,
        }
    }

    fn apply_rebuild(&mut self, steps: Vec<RebuildStep>) -> CheckResult {
        if std::mem::take(&mut self.registry.is_marked_outdated) {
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
