//! Ends the leases that a gateway without etcd renews through the members of an earlier head.
//!
//! Those members may share its partition, while the volume has continued without them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    counter::Epoch,
    id::{Name, join_names},
    lineage::{Generation, Lineage},
    record::VolumeRecord,
};
use mirrorvol_metadata::SnapshotSocket;
use mirrorvol_policy::lineage::Answer;
use tokio::time::{Instant, sleep};

use crate::{context::Context, failure::Failure, replicas::query_replica};

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns once no generation from `min_epoch` up to `head` has enough members at it to renew a lease.
/// Requires that a later generation is committed.
pub async fn wait_for_former_members(
    context: &Context,
    record: &VolumeRecord,
    head: &Generation,
    min_epoch: Epoch,
) -> Result<(), Failure> {
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    loop {
        let result = check_former_members(context, record, head, min_epoch).await;
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// A silent node delays no positive result.
async fn check_former_members(
    context: &Context,
    record: &VolumeRecord,
    head: &Generation,
    min_epoch: Epoch,
) -> Result<(), Failure> {
    let lineage = read_lineage(context, record, head).await.ok_or_else(|| {
        let message = format!("no replica of volume {} has reported its history", record.name);
        Failure::new(ErrorCode::Unavailable, message)
    })?;
    let former_heads = select_former_heads(&lineage, head, min_epoch);
    let nodes = BTreeSet::from_iter(former_heads.keys().flatten().copied());
    let query_node = async |node| (node, query_replica(context, node, record.volume.id).await);
    let mut queries = FuturesUnordered::from_iter(nodes.into_iter().map(query_node));
    let mut answers = BTreeMap::new();
    loop {
        let list_holders = |(nodes, former): (&Vec<&Name>, &&Generation)| {
            let may_have_head = |node: &&Name| match answers.get(node) {
                Some(Answer::Missing) => false,
                Some(Answer::Replica(details)) => {
                    details.summary.lineage.get_last().is_some_and(|it| it.number <= former.number)
                }
                _ => {
                    let state = context.watcher.read_state();
                    !state.view.nodes.get(*node).is_some_and(|it| it.is_removed)
                }
            };
            let holders = Vec::from_iter(nodes.iter().copied().filter(may_have_head).cloned());
            (holders.len() >= SnapshotSocket::count_lease_quorum(former)).then_some(holders)
        };
        let Some(holders) = former_heads.iter().find_map(list_holders) else { return Ok(()) };
        let Some((node, answer)) = queries.next().await else {
            let message = format!(
                "former members of volume {} may still serve it: start {}, or run `mirrorvol node \
                 remove` for each that is lost for good",
                record.name,
                join_names(&holders)
            );
            return Err(Failure::new(ErrorCode::Unavailable, message));
        };
        answers.insert(node, answer);
    }
}

async fn read_lineage(
    context: &Context,
    record: &VolumeRecord,
    head: &Generation,
) -> Option<Lineage> {
    let assignments = record.membership.assignments.iter();
    let queries = assignments.map(|it| query_replica(context, &it.node, record.volume.id));
    let mut answers = FuturesUnordered::from_iter(queries);
    while let Some(answer) = answers.next().await {
        if let Some(details) = answer.get_details().filter(|it| it.summary.lineage.contains(head)) {
            return Some(details.summary.lineage.clone());
        }
    }
    None
}

/// Returns the last generation of each set of nodes. It includes the one before `min_epoch`, since a
/// promoted replica may lack the later ones.
fn select_former_heads<'a>(
    lineage: &'a Lineage,
    head: &Generation,
    min_epoch: Epoch,
) -> BTreeMap<Vec<&'a Name>, &'a Generation> {
    let mut former_heads = BTreeMap::new();
    for generation in lineage.iter().rev().skip_while(|it| it.number > head.number) {
        let nodes = generation.members.iter().map(|member| &member.node).collect();
        former_heads.entry(nodes).or_insert(generation);
        if generation.epoch < min_epoch {
            break;
        }
    }
    former_heads
}
