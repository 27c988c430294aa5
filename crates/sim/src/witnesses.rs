//! The nodes' witness counters, in the metadata store and on their disks.
//!
//! The model stores the counters, and the production code decides every quorum. Its own check is that
//! no restore passes after it has erased a finished round.

use std::collections::BTreeSet;

use mirrorvol_core::{
    id::Name,
    witness::{NodeChecks, WitnessCheck, WitnessSet, Witnesses},
};

use crate::{
    naming::{NodeIndex, get_node_index, get_node_name},
    violation::{CheckResult, ensure},
};

/// What the metadata store holds.
#[derive(Clone)]
struct StoredState {
    counters: Vec<u64>,
    blank_nodes: BTreeSet<Name>,
    witnesses: Witnesses,
}

#[derive(Clone)]
pub struct WitnessBackup {
    stored: StoredState,
    round_count: u64,
    loss_count: usize,
    /// The nodes whose disks had lost their counters before the backup, and had not advanced them since.
    stale_nodes: BTreeSet<NodeIndex>,
}

#[derive(Clone)]
struct Round {
    number: u64,
    recording_nodes: BTreeSet<NodeIndex>,
    /// An operator's removal or rebuild may have replaced the quorum.
    is_forced: bool,
}

pub struct WitnessModel {
    /// The nodes that are not removed. The next round makes them the witnesses.
    pub nodes: WitnessSet,
    stored: StoredState,
    files: Vec<u64>,
    /// The counter in the copy of each disk.
    file_backups: Vec<u64>,
    checked_nodes: BTreeSet<Name>,
    /// An operator proceeds without these, until the next etcd restart.
    pub waived_nodes: BTreeSet<Name>,
    check: WitnessCheck,
    round: Option<Round>,
    round_count: u64,
    finished_rounds: Vec<Round>,
    /// The node of each wipe and rollback, oldest first.
    losses: Vec<NodeIndex>,
    /// The last restore's backup and the first round that it lacks, until the check has passed.
    erased_round: Option<(WitnessBackup, Round)>,
}

impl WitnessModel {
    /// `nodes` have finished a round. Their indexes are below `node_count`.
    pub fn new(node_count: usize, nodes: WitnessSet) -> Self {
        let witnesses = Witnesses { current: nodes.clone(), next: None };
        Self {
            nodes,
            stored: StoredState {
                counters: vec![1; node_count],
                blank_nodes: BTreeSet::new(),
                witnesses,
            },
            files: vec![1; node_count],
            file_backups: vec![1; node_count],
            checked_nodes: BTreeSet::new(),
            waived_nodes: BTreeSet::new(),
            check: WitnessCheck::Complete,
            round: None,
            round_count: 0,
            finished_rounds: Vec::new(),
            losses: Vec::new(),
            erased_round: None,
        }
    }

    pub fn get_witnesses(&self) -> &Witnesses {
        &self.stored.witnesses
    }

    pub fn back_up_disk(&mut self, node: NodeIndex) {
        self.file_backups[node] = self.files[node];
    }

    pub fn restore_disk(&mut self, node: NodeIndex) {
        self.files[node] = self.file_backups[node];
        self.losses.push(node);
    }

    pub fn wipe_disk(&mut self, node: NodeIndex) {
        self.files[node] = 0;
        self.losses.push(node);
    }

    pub fn back_up_store(&self) -> WitnessBackup {
        let nodes = 0..self.files.len();
        WitnessBackup {
            stored: self.stored.clone(),
            round_count: self.round_count,
            loss_count: self.losses.len(),
            stale_nodes: nodes.filter(|&it| self.files[it] < self.stored.counters[it]).collect(),
        }
    }

    pub fn restore_store(&mut self, backup: WitnessBackup) {
        self.stored = backup.stored.clone();
        let erased = self.finished_rounds.iter().find(|round| round.number > backup.round_count);
        self.erased_round =
            erased.filter(|round| !round.is_forced).map(|round| (backup, round.clone()));
        self.start_etcd_restart();
    }

    pub fn start_etcd_restart(&mut self) {
        (self.check, self.round) = (WitnessCheck::Pending, None);
        self.checked_nodes.clear();
        self.waived_nodes.clear();
    }

    /// Returns whether some disk, or its copy, would make its node mark the store as outdated.
    pub fn has_later_counter(&self) -> bool {
        let mut counters = self.stored.counters.iter().enumerate();
        counters.any(|(node, &counter)| self.files[node].max(self.file_backups[node]) > counter)
    }

    pub fn finish_rebuild(&mut self) {
        for (node, counter) in self.stored.counters.iter_mut().enumerate() {
            *counter = self.files[node].max(self.file_backups[node]).max(*counter);
        }
        self.stored.witnesses = Witnesses { current: self.nodes.clone(), next: None };
        (self.check, self.round, self.erased_round) = (WitnessCheck::Complete, None, None);
        self.round_count += 1;
        let (number, recording_nodes) = (self.round_count, BTreeSet::new());
        self.finished_rounds.push(Round { number, recording_nodes, is_forced: true });
    }

    /// Returns `false` without a change if the disk shows a restore.
    pub fn advance_counter(&mut self, node: NodeIndex) -> bool {
        let (file, counter) = (self.files[node], self.stored.counters[node]);
        if file > counter {
            return false;
        }
        if self.check == WitnessCheck::Complete {
            self.stored.blank_nodes.remove(&get_node_name(node));
        } else if counter > file + u64::from(file > 0) {
            self.stored.blank_nodes.insert(get_node_name(node));
        }
        (self.files[node], self.stored.counters[node]) = (counter + 1, counter + 1);
        self.checked_nodes.insert(get_node_name(node));
        true
    }

    pub fn check_counter(&mut self, node: NodeIndex) {
        if self.check != WitnessCheck::Complete
            && !self.checked_nodes.contains(&get_node_name(node))
        {
            self.advance_counter(node);
        }
    }

    fn is_removed(&self, node: &Name) -> bool {
        self.nodes.iterate_nodes().all(|it| it != node)
    }

    /// Returns how far the nodes have checked the last etcd restart.
    pub fn update_check(&mut self) -> CheckResult<WitnessCheck> {
        if self.check == WitnessCheck::Complete {
            return Ok(self.check);
        }
        let nodes = (0..self.files.len()).map(get_node_name);
        let checks = NodeChecks {
            checked_nodes: self.checked_nodes.clone(),
            blank_nodes: self.stored.blank_nodes.clone(),
            waived_nodes: nodes
                .filter(|it| self.is_removed(it) || self.waived_nodes.contains(it))
                .collect(),
        };
        let check = self.stored.witnesses.evaluate_checks(&checks);
        if check > self.check {
            self.check = check;
            self.check_intersection(&checks)?;
        }
        if self.check == WitnessCheck::Complete {
            self.erased_round = None;
        }
        Ok(self.check)
    }

    /// A partial check must have met one node of an erased round, and a complete check two. They have
    /// passed, so their disks were rolled back, or an operator has removed them.
    fn check_intersection(&self, checks: &NodeChecks) -> CheckResult {
        let Some((backup, round)) = &self.erased_round else { return Ok(()) };
        let lost_nodes =
            &backup.stale_nodes | &self.losses[backup.loss_count..].iter().copied().collect();
        let lost_count = (round.recording_nodes.iter())
            .filter(|&&it| {
                lost_nodes.contains(&it) || checks.waived_nodes.contains(&get_node_name(it))
            })
            .count();
        let node_count = backup.stored.witnesses.current.iterate_nodes().len();
        let required_count =
            node_count.min(if self.check == WitnessCheck::Complete { 2 } else { 1 });
        ensure!(
            lost_count >= required_count,
            LostWrite,
            "the check of {:?} is {:?}, although the restore has erased a round of the nodes {:?}",
            checks.checked_nodes,
            self.check,
            round.recording_nodes
        );
        Ok(())
    }

    pub fn is_round_running(&self) -> bool {
        self.round.is_some()
    }

    /// Returns whether a round would change the witnesses.
    pub fn has_new_witnesses(&self) -> bool {
        let Witnesses { current, next } = &self.stored.witnesses;
        self.check == WitnessCheck::Complete && (*current != self.nodes || next.is_some())
    }

    pub fn start_round(&mut self) {
        if self.check == WitnessCheck::Complete
            && let Some(proposed) = self.stored.witnesses.propose_nodes(&self.nodes)
        {
            self.stored.witnesses = proposed;
        }
        self.round_count += 1;
        let (number, recording_nodes) = (self.round_count, BTreeSet::new());
        self.round = Some(Round { number, recording_nodes, is_forced: false });
    }

    pub fn record_round(&mut self, node: NodeIndex) {
        let Some(mut round) = self.round.take() else { return };
        if !round.recording_nodes.contains(&node) && self.advance_counter(node) {
            round.recording_nodes.insert(node);
        }
        self.round = Some(round);
    }

    /// Ends the round and its change of the witnesses, if it has a quorum.
    pub fn finish_round(&mut self) -> bool {
        let (set, Some(round)) = (&self.stored.witnesses.current, &self.round) else {
            return false;
        };
        let has_recorded = |node: &Name| round.recording_nodes.contains(&get_node_index(node));
        if !set.has_quorum(has_recorded, |node| self.is_removed(node)) {
            return false;
        }
        let is_forced = set.iterate_nodes().any(|node| self.is_removed(node))
            && set.iterate_nodes().all(|node| has_recorded(node) || self.is_removed(node));
        self.finished_rounds.extend(self.round.take().map(|round| Round { is_forced, ..round }));
        if self.check == WitnessCheck::Complete
            && let Some(changed) = self.stored.witnesses.finish_change()
        {
            self.stored.witnesses = changed;
        }
        true
    }
}
