//! Faults that leave a replica with a snapshot's directory entry but not its content, and readers
//! that ask such a replica before it is resynced.

use std::time::Duration;

use super::{Run, Timer, disruptions::Disruption};
use crate::{
    cluster::Process,
    naming::{NodeIndex, VolumeIndex, get_node_index},
    simulation::{Fault, SnapshotReader},
    violation::CheckResult,
};

/// How long an operator's `resolve` gets to discard a history.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(200);

impl Run {
    /// Sometimes cuts a node off from its peers, so that its resyncs receive only the owner's
    /// writes, and promotes another replica during a resync.
    pub(super) fn disturb_resync(&mut self, volume: VolumeIndex) -> CheckResult {
        if !self.profile.disruptions.contains(&Disruption::ForcePromote) {
            return Ok(());
        }
        let (target, other) = (self.choose_node(volume), self.choose_node(volume));
        let replica = self.simulation.cluster.get_replica(target, volume);
        let is_resyncing = replica.is_some_and(|it| it.summary.resync_epoch.is_some());
        match self.simulation.rng.u8(..40) {
            0..4 if is_resyncing && other != target => self.force_promote(volume, other),
            4 if !is_resyncing => {
                let peers = (0..self.simulation.cluster.get_node_count()).map(Process::Node);
                let links = Vec::from_iter(peers.map(|peer| (Process::Node(target), peer)));
                let delay = self.profile.max_fault_duration * 4;
                self.set_timer(delay, Timer::Inject(Fault::UnblockLinks(links.clone())));
                self.simulation.inject_fault(Fault::BlockLinks(links))?;
                self.stop_node(Fault::KillNode(target), target)
            }
            _ => Ok(()),
        }
    }

    /// Keeps the head. The owner of a volume with snapshots is then paused after the first discard,
    /// while the blank replica gets each query up to the first that fails.
    pub(super) fn resolve_divergence(&mut self, volume: VolumeIndex) -> CheckResult {
        self.simulation.discard_quarantined(volume)?;
        if self.list_queries(volume).is_empty() {
            return Ok(());
        }
        let Some(node) = self.wait_for_discard(volume)? else { return Ok(()) };
        let owner = self.simulation.cluster.find_owner(volume).map(Process::Host);
        let Some(owner) = owner.filter(|&it| !self.simulation.is_paused(it)) else { return Ok(()) };
        let host = self.choose_gateway(volume);
        if Process::Host(host) == owner {
            return Ok(());
        }
        self.simulation.coverage.count_state("snapshot: discarded replica queried");
        self.simulation.inject_fault(Fault::SetPaused(owner, true))?;
        for query in self.list_queries(volume) {
            let reader =
                SnapshotReader::new(&mut self.simulation, (volume, host), query, Some(node));
            if reader.wait_for_outcome(&mut self.simulation)?.is_err() {
                break;
            }
        }
        self.simulation.inject_fault(Fault::SetPaused(owner, false))
    }

    fn wait_for_discard(&mut self, volume: VolumeIndex) -> CheckResult<Option<NodeIndex>> {
        let discards = &self.simulation.cluster.get_record(volume).membership.discards;
        let nodes = Vec::from_iter(discards.iter().map(|branch| get_node_index(&branch.node)));
        let limit = self.simulation.get_time() + DISCARD_TIMEOUT;
        while !nodes.is_empty() && self.simulation.run_step(limit)? {
            let is_blank = |&&node: &&NodeIndex| {
                let replica = self.simulation.cluster.get_replica(node, volume);
                replica.is_some_and(|it| {
                    it.summary.lineage.get_last().is_none() && it.summary.is_intact()
                })
            };
            if let Some(&node) = nodes.iter().find(is_blank) {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }
}
