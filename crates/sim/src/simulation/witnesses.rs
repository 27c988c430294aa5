//! The nodes' checks after an etcd restart, and the controller's witness rounds.
//!
//! Only as many nodes take part in a round as its quorum needs, which is the worst case for a check.

use std::collections::BTreeSet;

use fastrand::Rng;
use mirrorvol_core::{
    id::Name,
    lineage::GenerationId,
    record::VolumeRecord,
    witness::{PendingDecisions, WitnessCheck, WitnessSet},
};

use super::Simulation;
use crate::{
    cluster::Process,
    naming::{NodeIndex, VolumeIndex, create_name, get_node_name},
    violation::CheckResult,
    witnesses::WitnessModel,
};

pub struct WitnessDriver {
    pub model: WitnessModel,
    rng: Rng,
    /// `Continuity::etcd_restart_id` and `Term::rebuilt_at_ms`, as the model knows them.
    etcd_restart_id: u64,
    rebuilt_at_ms: u64,
    /// What the running round covers.
    decisions: Vec<(VolumeIndex, PendingDecisions)>,
    /// The heads with one member, at the last step.
    sole_member_heads: Vec<GenerationId>,
    /// The nodes that could take part at the last attempt, which left the check or a round unfinished.
    last_nodes: Option<Vec<NodeIndex>>,
}

impl WitnessDriver {
    /// Each node is in a rack of its own.
    pub(super) fn new(node_count: usize, seed: u64) -> Self {
        let nodes = (0..node_count).map(|it| (get_node_name(it), create_name(format!("rack{it}"))));
        Self {
            model: WitnessModel::new(node_count, nodes.collect()),
            rng: Rng::with_seed(seed),
            etcd_restart_id: 0,
            rebuilt_at_ms: 0,
            decisions: Vec::new(),
            sole_member_heads: Vec::new(),
            last_nodes: None,
        }
    }

    /// `nodes` are those that no operator has removed.
    pub fn set_nodes(&mut self, nodes: WitnessSet) {
        if self.model.nodes != nodes {
            (self.model.nodes, self.last_nodes) = (nodes, None);
        }
    }

    pub fn waive_nodes(&mut self, nodes: &BTreeSet<Name>) {
        self.model.waived_nodes.extend(nodes.iter().cloned());
        self.last_nodes = None;
    }

    pub fn remove_node(&mut self, node: NodeIndex) {
        let nodes = self.model.nodes.iterate_locations().filter(|it| *it.0 != get_node_name(node));
        self.set_nodes(nodes.map(|(node, rack)| (node.clone(), rack.clone())).collect());
    }
}

impl Simulation {
    pub(super) fn run_witnesses(&mut self) -> CheckResult {
        self.follow_metadata_history();
        if self.cluster.is_marked_outdated || self.cluster.is_metadata_full {
            return Ok(());
        }
        self.record_sole_members();
        let is_checked = self.cluster.continuity.witness_check == WitnessCheck::Complete;
        let is_round_due = self.witnesses.model.has_new_witnesses()
            || !self.list_decisions(PendingDecisions::from_record).is_empty();
        if is_checked && !is_round_due {
            return Ok(());
        }
        let mut nodes = self.list_working_nodes();
        let starts_round = is_round_due && !self.witnesses.model.is_round_running();
        if starts_round {
            self.witnesses.decisions = self.list_decisions(PendingDecisions::from_record);
            self.witnesses.model.start_round();
        }
        if self.witnesses.last_nodes.replace(nodes.clone()).is_none_or(|it| it != nodes)
            || starts_round
        {
            self.witnesses.rng.shuffle(&mut nodes);
            self.check_counters(&nodes)?;
            if self.run_round(&nodes)? {
                return self.run_witnesses();
            }
        }
        for (volume, promotion) in self.list_decisions(PendingDecisions::from_promotion) {
            self.coverage.count_state("witnesses: promotion forced without a quorum");
            self.update_record(volume, "force", |record| promotion.mark_witnessed(record))?;
        }
        Ok(())
    }

    /// Tells the model of each etcd restart and rebuild.
    pub fn follow_metadata_history(&mut self) {
        let (driver, continuity) = (&mut self.witnesses, self.cluster.continuity);
        if driver.rebuilt_at_ms != continuity.terms.last.rebuilt_at_ms {
            (driver.rebuilt_at_ms, driver.last_nodes) = (continuity.terms.last.rebuilt_at_ms, None);
            driver.model.finish_rebuild();
        }
        if driver.etcd_restart_id != continuity.etcd_restart_id {
            (driver.etcd_restart_id, driver.last_nodes) = (continuity.etcd_restart_id, None);
            if continuity.witness_check != WitnessCheck::Complete {
                driver.model.start_etcd_restart();
            }
        }
    }

    /// The owner of a generation with one member asks every node to advance its counter.
    fn record_sole_members(&mut self) {
        let heads = (0..self.cluster.get_volume_count())
            .flat_map(|it| &self.cluster.get_record(it).membership.head);
        let heads =
            Vec::from_iter(heads.filter(|head| head.members.len() == 1).map(|head| head.id));
        let previous = std::mem::replace(&mut self.witnesses.sole_member_heads, heads);
        let is_new = self.witnesses.sole_member_heads.iter().any(|id| !previous.contains(id));
        // A restore brings back an old head.
        if is_new && self.cluster.continuity.witness_check == WitnessCheck::Complete {
            for node in self.list_working_nodes() {
                self.witnesses.model.advance_counter(node);
            }
        }
    }

    fn list_working_nodes(&self) -> Vec<NodeIndex> {
        let is_working = |&node: &NodeIndex| {
            self.reaches_metadata(Process::Node(node))
                && !self.machines[node].is_disk_hung
                && !self.has_failed_disk(node)
        };
        (0..self.machines.len()).filter(is_working).collect()
    }

    fn list_decisions(
        &self,
        select: fn(&VolumeRecord) -> Option<PendingDecisions>,
    ) -> Vec<(VolumeIndex, PendingDecisions)> {
        let volumes =
            (0..self.cluster.get_volume_count()).filter(|&it| !self.cluster.is_deleted(it));
        volumes
            .filter_map(|it| select(self.cluster.get_record(it)).map(|found| (it, found)))
            .collect()
    }

    fn check_counters(&mut self, nodes: &[NodeIndex]) -> CheckResult {
        if self.cluster.continuity.witness_check == WitnessCheck::Complete {
            return Ok(());
        }
        nodes.iter().for_each(|&node| self.witnesses.model.check_counter(node));
        self.cluster.continuity.witness_check = self.witnesses.model.update_check()?;
        if self.cluster.continuity.witness_check == WitnessCheck::Complete
            && nodes.len() < self.machines.len()
        {
            self.coverage.count_state("witnesses: etcd restart checked without every node");
        }
        Ok(())
    }

    /// Returns whether a round has ended.
    fn run_round(&mut self, nodes: &[NodeIndex]) -> CheckResult<bool> {
        let model = &mut self.witnesses.model;
        let is_finished = model.finish_round()
            || nodes.iter().any(|&node| {
                model.record_round(node);
                model.finish_round()
            });
        if is_finished {
            self.coverage.count_state("witnesses: round finished");
            for (volume, decisions) in std::mem::take(&mut self.witnesses.decisions) {
                self.update_record(volume, "witnessed", |record| decisions.mark_witnessed(record))?;
            }
        }
        Ok(is_finished)
    }
}
