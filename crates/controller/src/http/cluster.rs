//! The cluster's summary, and the rebuild of the volume records from the replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::{Json, extract::State};
use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_api::{routes::*, *};
use mirrorvol_core::{
    id::Name,
    message::ReplicaDetails,
    record::{StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{NodeRecord, WriteOutcome};
use utoipa_axum::routes;

use super::{ApiRouter, Reply};
use crate::{
    context::Context,
    failure::Failure,
    inventory::Tombstone,
    policy::{
        lineage::Answer,
        rebuild_plan::{FleetSurvey, RebuildStep, plan_rebuild},
        summary::summarize_cluster,
    },
    reconciler::MAX_CONCURRENT_WRITES,
    replicas::{MAX_CONCURRENT_NODES, list_replicas, query_replica},
};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_cluster)).routes(routes!(rebuild_cluster))
}

/// Returns the cluster's summary.
#[utoipa::path(get, path = GET_CLUSTER.path, responses((status = OK, body = ClusterStatus)))]
async fn get_cluster(State(context): State<Arc<Context>>) -> Json<ClusterStatus> {
    let elected_controller = context.leadership.get_leader();
    let state = context.watcher.read_state();
    let rates = state.resync_meter.get_rates(context.watcher.get_time());
    Json(ClusterStatus { elected_controller, ..summarize_cluster(&state.view, rates) })
}

/// Rebuilds the volume records from the replicas, after etcd was lost or restored from a backup.
#[utoipa::path(post, path = REBUILD_CLUSTER.path, request_body = RebuildCluster, responses((status = OK, body = RebuildReport)))]
async fn rebuild_cluster(
    State(context): State<Arc<Context>>,
    Json(request): Json<RebuildCluster>,
) -> Reply<RebuildReport> {
    let _allocation_guard = context.allocation_lock.lock().await;
    if request.is_restored && !request.is_dry_run {
        context.metadata.mark_outdated("an operator reported a restore".into()).await?;
    }
    let (mut survey, absent_nodes) = survey_fleet(&context, request.lost_nodes).await?;
    survey.is_outdated |= request.is_restored;
    if survey.answered_nodes.is_empty() {
        let message = "no node answered; start the nodes, and rebuild again";
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    let (steps, unchanged_volume_count) = plan_rebuild(&survey);
    let node_count = survey.answered_nodes.len();
    let mut report = RebuildReport {
        node_count,
        absent_nodes,
        unchanged_volume_count,
        ..RebuildReport::default()
    };
    for RebuildStep { volume, result, .. } in &steps {
        let (Ok(message) | Err(message)) = result;
        let outcomes = if result.is_ok() { &mut report.rebuilt } else { &mut report.refused };
        outcomes.push(RebuildOutcome { volume: volume.clone(), message: message.clone() });
    }
    if !request.is_dry_run {
        let apply = |step| apply_step(&context, step);
        stream::iter(steps).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_WRITES, apply).await?;
        // The refused volumes are now marked one by one, so the others can be used.
        if survey.is_outdated {
            context.metadata.finish_rebuild().await?;
        }
        context.watcher.edit_state(|state| {
            state.view.orphans.clear();
            state.changed_nodes.extend(survey.answered_nodes);
        });
    }
    Ok(Json(report))
}

/// Reads the records first: if one changes during the queries, the write that replaces it fails.
async fn survey_fleet(
    context: &Context,
    lost_nodes: Vec<Name>,
) -> Result<(FleetSurvey, Vec<Name>), Failure> {
    let is_outdated = context.watcher.read_state().view.outdated_reason.is_some();
    let records = context.metadata.list_entries::<VolumeRecord>().await?;
    let tombstones = context.metadata.list_entries::<Tombstone>().await?;
    let nodes = context.metadata.list_entries::<NodeRecord>().await?.into_iter();
    let (removed, nodes): (Vec<_>, Vec<_>) =
        nodes.map(|stored| stored.value).partition(|node| node.is_removed);
    let removed = removed.into_iter().map(|node| node.last_registration.name);
    let mut survey = FleetSurvey {
        is_outdated,
        records: records.into_iter().map(StoredRecord::from).collect(),
        replicas: BTreeMap::new(),
        answered_nodes: BTreeSet::new(),
        lost_nodes: removed.chain(lost_nodes).collect(),
    };
    let deleted_keys: BTreeSet<_> = tombstones.into_iter().map(|stored| stored.value.key).collect();
    let recorded_ids: BTreeSet<_> =
        survey.records.iter().map(|stored| stored.record.volume.id).collect();
    let queries = stream::iter(nodes).map(|node| async move {
        let name = node.last_registration.name;
        let replicas = query_all_replicas(context, &name).await;
        (name, replicas)
    });
    let mut absent_nodes = Vec::new();
    for (node, replicas) in queries.buffered(MAX_CONCURRENT_NODES).collect::<Vec<_>>().await {
        let Some(replicas) = replicas else {
            absent_nodes.push(node);
            continue;
        };
        survey.answered_nodes.insert(node);
        for details in replicas {
            let id = details.volume.id;
            if recorded_ids.contains(&id) || !deleted_keys.contains(&Tombstone::format_key(id)) {
                survey.replicas.entry(id).or_default().push(details);
            }
        }
    }
    Ok((survey, absent_nodes))
}

async fn query_all_replicas(context: &Context, node: &Name) -> Option<Vec<ReplicaDetails>> {
    context.watcher.read_state().view.find_live_process(node)?;
    let mut replicas = Vec::new();
    for id in list_replicas(context, node).await.ok()? {
        match query_replica(context, node, id).await {
            Answer::Replica(details) => replicas.push(*details),
            Answer::Missing => {}
            Answer::Unreachable(_) => return None,
        }
    }
    Some(replicas)
}

async fn apply_step(context: &Context, step: RebuildStep) -> Result<(), Failure> {
    let RebuildStep { volume, write: Some((expected_revision, record)), result } = step else {
        return Ok(());
    };
    let outcome = match expected_revision {
        Some(revision) => context.metadata.swap_entry(revision, &record).await?,
        None => context.metadata.create_entry(&record).await?,
    };
    let WriteOutcome::Written { .. } = outcome else {
        let message =
            format!("the record of volume {volume} changed during the rebuild; run it again");
        return Err(Failure::new(ErrorCode::Conflict, message));
    };
    context.publish_volume_event(
        &volume,
        result.unwrap_or_else(|cause| format!("not rebuilt: {cause}")),
    );
    Ok(())
}
