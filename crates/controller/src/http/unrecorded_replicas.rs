//! The replicas of volumes that have neither a record nor a tombstone. Only their nodes know of them.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream};
use mirrorvol_core::{
    id::{Name, VolumeId},
    message::ReplicaDetails,
};
use tokio::time::timeout;

use crate::{
    context::Context,
    failure::Failure,
    replicas::{MAX_CONCURRENT_NODES, list_replicas, query_node_replicas},
    tombstone::{Tombstone, check_deletion},
};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the volumes with a history that the running ones of `nodes` hold, and that etcd lacks.
pub async fn list_unrecorded_volumes(context: &Context, nodes: &BTreeSet<Name>) -> BTreeSet<Name> {
    let (nodes, known_ids) = {
        let view = &context.watcher.read_state().view;
        let nodes = nodes.iter().filter(|node| view.find_live_process(node).is_some()).cloned();
        let ids = view.volumes.values().map(|stored| stored.record.volume.id);
        (Vec::from_iter(nodes), &BTreeSet::from_iter(ids))
    };
    let surveys = stream::iter(nodes)
        .map(|node| async move { list_unrecorded_replicas(context, &node, known_ids).await });
    let results: Vec<_> = surveys.buffer_unordered(MAX_CONCURRENT_NODES).collect().await;
    let replicas = results.into_iter().flatten().flatten();
    replicas.filter(|it| it.summary.lineage.get_last().is_some()).map(|it| it.label.name).collect()
}

/// Returns why no node of `volumes` may be stopped or drained.
pub fn explain_unrecorded_volumes(volumes: &BTreeSet<Name>) -> Option<String> {
    let name = volumes.first()?;
    Some(format!(
        "volume {name} has replicas there, but no record until `mirrorvol cluster rebuild` restores it"
    ))
}

/// Returns `None` if `node` does not answer within `SURVEY_TIMEOUT`.
pub async fn list_unrecorded_replicas(
    context: &Context,
    node: &Name,
    known_ids: &BTreeSet<VolumeId>,
) -> Option<Vec<ReplicaDetails>> {
    timeout(SURVEY_TIMEOUT, survey_node(context, node, known_ids)).await.ok()?.ok()
}

async fn survey_node(
    context: &Context,
    node: &Name,
    known_ids: &BTreeSet<VolumeId>,
) -> Result<Vec<ReplicaDetails>, Failure> {
    let mut replicas = Vec::new();
    let mut volumes = list_replicas(context, node).await?;
    volumes.retain(|id| !known_ids.contains(id));
    for details in query_node_replicas(context, node, volumes).await? {
        let id = details.volume.id;
        // The volume may be newer than `known_ids`. A deletion replaces its record by the tombstone.
        let stored = context.metadata.read_record(&details.label.name).await?;
        let is_known = stored.is_some_and(|it| it.record.volume.id == id)
            || match context.metadata.get_entry::<Tombstone>(&Tombstone::format_key(id)).await? {
                Some(tombstone) => check_deletion(context, tombstone.value, &details).await?,
                None => false,
            };
        replicas.extend((!is_known).then_some(details));
    }
    Ok(replicas)
}
