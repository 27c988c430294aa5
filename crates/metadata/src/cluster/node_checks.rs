//! Whether every node has compared its witness counter with etcd after the last gap.
//!
//! A node advances its counter only if etcd is as recent as its own file. So a counter that was written
//! after the gap shows that its node has no evidence of a restore.

use std::collections::HashSet;

use mirrorvol_core::id::Name;

use super::{ClusterRecord, require_trusted};
use crate::{Client, Error, NodeRecord, Stored, entry::format_key, witness::TABLE};

impl Client {
    /// Stops waiting for the nodes' checks, because an operator states that the last gap was no restore.
    pub async fn skip_node_checks(&self) -> Result<(), Error> {
        let gap_id = self.check_cluster().await?.gap_id;
        self.finish_node_checks(gap_id).await.map(drop)
    }

    /// Returns `stored`, or its successor if the last node has checked its counter since.
    pub(super) async fn update_node_checks(
        &self,
        stored: Stored<ClusterRecord>,
    ) -> Result<Stored<ClusterRecord>, Error> {
        let gap_revision = stored.value.history.as_ref().and_then(|it| it.unchecked_gap_revision);
        // Concurrent calls leave the work to the first.
        let (Some(gap_revision), Some(continuity), Ok(mut unchecked_node)) = (
            gap_revision,
            stored.value.get_continuity(),
            self.cluster_monitor.unchecked_node.try_lock(),
        ) else {
            return Ok(stored);
        };
        if let Some(node) = &*unchecked_node
            && self.is_node_unchecked(node, gap_revision).await?
        {
            return Ok(stored);
        }
        *unchecked_node = self.find_unchecked_node(gap_revision).await?;
        match *unchecked_node {
            Some(_) => Ok(stored),
            None => self.finish_node_checks(continuity.gap_id).await,
        }
    }

    /// The choice is random, so that few listings are needed in whichever order the nodes start.
    async fn find_unchecked_node(&self, gap_revision: i64) -> Result<Option<Name>, Error> {
        let (counters, _) = self.list_prefix(&format_key(TABLE, ""), true).await?;
        let checked = counters.into_iter().filter(|pair| pair.mod_revision > gap_revision);
        let checked_keys: HashSet<_> = checked.map(|pair| pair.key).collect();
        let mut nodes = Vec::from_iter(self.list_node_names().await?);
        nodes.retain(|node| !checked_keys.contains(&format_key(TABLE, node)));
        fastrand::shuffle(&mut nodes);
        for node in nodes {
            if self.is_node_unchecked(&node, gap_revision).await? {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    async fn is_node_unchecked(&self, node: &Name, gap_revision: i64) -> Result<bool, Error> {
        let (counter, _) = self.read_key(&format_key(TABLE, node)).await?;
        Ok(counter.is_none_or(|pair| pair.mod_revision <= gap_revision)
            && self.get_entry::<NodeRecord>(node).await?.is_some_and(|it| !it.value.is_removed))
    }

    /// Has no effect if another gap has followed the one with `gap_id`.
    async fn finish_node_checks(&self, gap_id: u64) -> Result<Stored<ClusterRecord>, Error> {
        let finish_checks = |record: &mut ClusterRecord| {
            if record.get_continuity().is_some_and(|continuity| continuity.gap_id == gap_id)
                && let Some(history) = &mut record.history
            {
                history.unchecked_gap_revision = None;
            }
        };
        require_trusted(self.update_cluster_record(finish_checks).await?)
    }
}
