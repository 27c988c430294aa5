//! The loss of the metadata store, and the operator's rebuild of a record from the replicas.

use std::collections::BTreeSet;

use mirrorvol_core::{
    id::VolumeId,
    rebuild::{RebuildInput, rebuild_record},
    record::VolumeRecord,
};

use super::Run;
use crate::{
    cluster::Process,
    naming::{VolumeIndex, get_node_name},
    simulation::Fault,
    violation::CheckResult,
};

impl Run {
    /// The oracle checks a new head like a commit. After a refusal the lost record stays in use.
    pub(super) fn rebuild_metadata(
        &mut self,
        volume: VolumeIndex,
        uses_backup: bool,
    ) -> CheckResult {
        self.restart_processes()?;
        let cluster = &self.simulation.cluster;
        let nodes = (0..cluster.get_node_count())
            .filter_map(|index| Some((get_node_name(index), cluster.get_node(index)?)));
        let replicas = nodes
            .clone()
            .filter_map(|(_, node)| node.describe_replica(VolumeId(volume as u64)).ok());
        let input = RebuildInput {
            record: self.record_backup.get(volume).filter(|_| uses_backup),
            replicas: &Vec::from_iter(replicas),
            answered_nodes: &nodes.map(|(name, _)| name).collect(),
            absent_nodes: &BTreeSet::new(),
            lost_nodes: &BTreeSet::new(),
        };
        let rebuilt = (!input.replicas.is_empty()).then(|| rebuild_record(&input).ok()).flatten();
        let volumes = 0..cluster.get_volume_count();
        self.record_backup = volumes.map(|volume| cluster.get_record(volume).clone()).collect();
        let Some(rebuilt) = rebuilt else {
            self.simulation.coverage.count_state("metadata: rebuild refused");
            return Ok(());
        };
        let oracle = self.simulation.cluster.get_oracle_mut(volume);
        if rebuilt.get_head_id() != oracle.get_record().get_head_id() {
            oracle.record_lost_head();
        }
        self.simulation.coverage.count_state("metadata: rebuilt");
        self.simulation.update_record(volume, "rebuild", |record| {
            // The oracle tells owners apart by their epochs, so none is used twice.
            *record = VolumeRecord { epoch: rebuilt.epoch.max(record.epoch), ..rebuilt };
        })
    }

    /// Afterwards no owner exists, and each running node has only durable state.
    fn restart_processes(&mut self) -> CheckResult {
        for process in self.simulation.cluster.iterate_processes() {
            match process {
                Process::Host(host) => self.simulation.inject_fault(Fault::CrashHost(host))?,
                Process::Node(node) if self.simulation.cluster.get_node(node).is_some() => {
                    self.simulation.inject_fault(Fault::CutPower(node))?;
                    self.simulation.inject_fault(Fault::StartNode(node))?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}
