//! Finds members of a majority that lack writes although they are reported in sync.
//!
//! A majority acknowledges without etcd, so an owner that is cut off from etcd cannot report them.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};
use mirrorvol_core::{
    counter::Sequence,
    id::{Name, VolumeId},
    record::ReplicaState,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    context::Context,
    replicas::{MAX_CONCURRENT_NODES, query_replica},
};

/// A member that follows its owner reaches another member's position within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns the nodes with such a member, among the volumes of `nodes`, and those that do not answer
/// within `query_timeout`.
pub async fn list_lagging_nodes(
    context: &Context,
    nodes: &BTreeSet<Name>,
    query_timeout: Duration,
) -> BTreeSet<Name> {
    let survey = &LagSurvey { context, query_timeout, lagging_nodes: Mutex::default() };
    stream::iter(list_in_sync_members(context, nodes))
        .for_each_concurrent(MAX_CONCURRENT_NODES, |(volume, members)| {
            survey.compare_members(volume, members)
        })
        .await;
    std::mem::take(&mut survey.lagging_nodes.lock())
}

fn list_in_sync_members(context: &Context, nodes: &BTreeSet<Name>) -> Vec<(VolumeId, Vec<Name>)> {
    let view = &context.watcher.read_state().view;
    (view.volumes.values().map(|stored| &stored.record))
        .filter(|record| record.has_majority_head() && record.owner.is_some())
        .filter(|record| record.assignments.iter().any(|it| nodes.contains(&it.node)))
        .map(|record| {
            let reports =
                record.report.replicas.iter().filter(|it| it.state == ReplicaState::InSync);
            (record.volume.id, reports.map(|it| it.node.clone()).collect())
        })
        .collect()
}

struct LagSurvey<'a> {
    context: &'a Context,
    query_timeout: Duration,
    /// They are not queried again, so a hung node costs one `query_timeout` in all.
    lagging_nodes: Mutex<BTreeSet<Name>>,
}

impl LagSurvey<'_> {
    async fn compare_members(&self, volume: VolumeId, members: Vec<Name>) {
        let sequences = join_all(members.iter().map(|it| self.query_sequence(it, volume))).await;
        let max_sequence = sequences.iter().copied().max().flatten();
        for (node, mut sequence) in members.into_iter().zip(sequences) {
            if sequence.is_some() && sequence < max_sequence {
                sleep(CATCH_UP_TIMEOUT).await;
                sequence = self.query_sequence(&node, volume).await;
            }
            if sequence.is_none() || sequence < max_sequence {
                self.lagging_nodes.lock().insert(node);
            }
        }
    }

    async fn query_sequence(&self, node: &Name, volume: VolumeId) -> Option<Sequence> {
        if self.lagging_nodes.lock().contains(node) {
            return None;
        }
        let query = query_replica(self.context, node, volume);
        Some(timeout(self.query_timeout, query).await.ok()?.get_details()?.summary.sequence)
    }
}
