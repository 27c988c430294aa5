//! Whether enough nodes have compared their witness counters with etcd after the last etcd restart.
//!
//! A node advances its counter only if etcd is as recent as its own file. So a counter that names the
//! etcd restart shows that its node has no evidence of a restore.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_core::{
    id::Name,
    witness::{NodeChecks, WitnessCheck},
};
use tokio::time::Instant;

use super::{ClusterRecord, record::EtcdHistory, require_trusted};
use crate::{Client, Error, NodeRecord, Stored, etcd::add_jitter};

/// The pause after a listing, for each listed node. It bounds the listings per second of all gateways.
/// The elected controller lists more often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);

struct CheckProgress {
    check: WitnessCheck,
    /// It may include removed nodes.
    awaited_nodes: BTreeSet<Name>,
    node_count: usize,
}

impl Client {
    /// Returns the nodes of every `waive_witnesses` since the last etcd restart.
    pub async fn list_waived_witnesses(&self) -> Result<BTreeSet<Name>, Error> {
        let stored = require_trusted(self.update_cluster_record(|_| {}).await?)?;
        Ok(stored.value.history.map(|history| history.waived_nodes).unwrap_or_default())
    }

    /// Stops waiting for the checks of `nodes`, unless another etcd restart has followed the one
    /// with `etcd_restart_id`.
    pub async fn waive_witnesses(
        &self,
        etcd_restart_id: u64,
        nodes: &BTreeSet<Name>,
    ) -> Result<(), Error> {
        self.update_etcd_restart(etcd_restart_id, |history| {
            history.waived_nodes.extend(nodes.iter().cloned())
        })
        .await?;
        self.update_witness_check().await
    }

    /// Returns the nodes that have not checked their counters, and are neither removed nor waived.
    /// The result is empty once the check is complete.
    pub async fn list_awaited_witnesses(&self) -> Result<BTreeSet<Name>, Error> {
        let stored = require_trusted(self.update_cluster_record(|_| {}).await?)?;
        let progress = self.read_check_progress(&stored.value).await?;
        let progress = progress.filter(|it| it.check != WitnessCheck::Complete);
        let Some(CheckProgress { mut awaited_nodes, .. }) = progress else {
            return Ok(BTreeSet::new());
        };
        for node in self.list_entries::<NodeRecord>().await?.iter().filter(|it| it.value.is_removed)
        {
            awaited_nodes.remove(&node.value.last_registration.name);
        }
        Ok(awaited_nodes)
    }

    /// Stores the result of the nodes' checks so far.
    pub async fn update_witness_check(&self) -> Result<(), Error> {
        let stored = require_trusted(self.update_cluster_record(|_| {}).await?)?;
        match self.read_check_progress(&stored.value).await? {
            Some(progress) => self.store_check_progress(stored, progress).await.map(drop),
            None => Ok(()),
        }
    }

    /// Like `update_witness_check`, at a bounded rate. Returns `stored` or its successor.
    pub(super) async fn poll_witness_check(
        &self,
        stored: Stored<ClusterRecord>,
    ) -> Result<Stored<ClusterRecord>, Error> {
        // Concurrent calls leave the work to the first.
        let listing_time = self.cluster_monitor.next_listing_time.try_lock().ok();
        let Some(mut listing_time) = listing_time.filter(|time| **time <= Instant::now()) else {
            return Ok(stored);
        };
        let Some(progress) = self.read_check_progress(&stored.value).await? else {
            return Ok(stored);
        };
        *listing_time = Instant::now() + add_jitter(PAUSE_PER_NODE * progress.node_count as u32);
        self.store_check_progress(stored, progress).await
    }

    /// Returns `None` if `record` has a complete check.
    async fn read_check_progress(
        &self,
        record: &ClusterRecord,
    ) -> Result<Option<CheckProgress>, Error> {
        let continuity =
            record.get_continuity().filter(|it| it.witness_check != WitnessCheck::Complete);
        let (Some(continuity), Some(history)) = (continuity, &record.history) else {
            return Ok(None);
        };
        let (counters, (witnesses, _)) =
            tokio::try_join!(self.list_witness_counters(), self.read_witnesses(record))?;
        let checked = counters
            .iter()
            .filter(|it| it.1.checked_etcd_restart_id == Some(continuity.etcd_restart_id));
        let mut checks = NodeChecks {
            checked_nodes: checked.clone().map(|it| it.0.clone()).collect(),
            blank_nodes: checked.filter(|it| it.1.is_blank).map(|it| it.0.clone()).collect(),
            waived_nodes: history.waived_nodes.clone(),
        };
        let node_sets = match &witnesses {
            Some(it) => {
                Vec::from_iter(it.iterate_sets().map(|set| set.iterate_nodes().cloned().collect()))
            }
            None => vec![self.list_node_names().await?],
        };
        for nodes in &node_sets {
            self.waive_removed_nodes(nodes, &mut checks).await?;
        }
        let awaited_nodes = node_sets.iter().flatten().filter(|node| checks.is_awaited(node));
        let awaited_nodes = BTreeSet::from_iter(awaited_nodes.cloned());
        let check = match witnesses {
            Some(witnesses) => witnesses.evaluate_checks(&checks),
            // Any one node may be the only witness of a decision from before the first round.
            None if awaited_nodes.is_empty() => WitnessCheck::Complete,
            None => WitnessCheck::Pending,
        };
        Ok(Some(CheckProgress { check, awaited_nodes, node_count: counters.len() }))
    }

    /// Removals matter only if they cover all awaited `nodes`, so this stops at the first other node.
    async fn waive_removed_nodes(
        &self,
        nodes: &BTreeSet<Name>,
        checks: &mut NodeChecks,
    ) -> Result<(), Error> {
        for node in nodes {
            if !checks.is_awaited(node) {
                continue;
            }
            if self.get_entry::<NodeRecord>(node).await?.is_some_and(|it| !it.value.is_removed) {
                break;
            }
            checks.waived_nodes.insert(node.clone());
        }
        Ok(())
    }

    async fn store_check_progress(
        &self,
        stored: Stored<ClusterRecord>,
        progress: CheckProgress,
    ) -> Result<Stored<ClusterRecord>, Error> {
        let continuity =
            stored.value.get_continuity().filter(|it| it.witness_check < progress.check);
        let Some(continuity) = continuity else { return Ok(stored) };
        let raise_check = |history: &mut EtcdHistory| {
            history.set_witness_check(progress.check.max(history.get_witness_check()));
        };
        let stored = self.update_etcd_restart(continuity.etcd_restart_id, raise_check).await?;
        let (check, awaited_count) = (progress.check, progress.awaited_nodes.len());
        tracing::info!(?check, awaited_count, "the nodes have checked the restart of etcd");
        Ok(stored)
    }

    /// Has no effect if another etcd restart has followed the one with `etcd_restart_id`.
    async fn update_etcd_restart(
        &self,
        etcd_restart_id: u64,
        change: impl Fn(&mut EtcdHistory),
    ) -> Result<Stored<ClusterRecord>, Error> {
        let change_record = |record: &mut ClusterRecord| {
            if record
                .get_continuity()
                .is_some_and(|continuity| continuity.etcd_restart_id == etcd_restart_id)
                && let Some(history) = &mut record.history
            {
                change(history);
            }
        };
        require_trusted(self.update_cluster_record(change_record).await?)
    }
}
