//! Queries about volumes, and changes to their settings.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
    response::{IntoResponse, Response},
};
use mirrorvol_api::{
    AcknowledgeWrites, DiscardedWrites, ErrorCode, LineageGraph, RECENT_GENERATION_COUNT,
    SetWriteQuorum, StartedScrub, VolumeEvent, VolumeLineage, VolumeQuery, VolumeStatus,
    routes::{
        ACKNOWLEDGE_WRITES, GET_LINEAGE, GET_LINEAGE_GRAPH, GET_VOLUME, LIST_EVENTS, LIST_VOLUMES,
        SET_WRITE_QUORUM, START_SCRUB,
    },
};
use mirrorvol_core::{
    discarded_writes::SavedFile,
    id::Name,
    lineage::WriteQuorum,
    record::{REPLICA_COUNT, VolumeRecord},
};
use mirrorvol_metadata::{MAX_EVENTS_PER_SUBJECT, get_unix_time_ms};
use mirrorvol_policy::{
    assessment::Assessment,
    lineage::{Survey, describe_lineage},
    status,
};
use tokio::{sync::Semaphore, task::block_in_place};
use utoipa_axum::routes;

use super::{
    ApiRouter, RepeatedQuery, Reply,
    labels::check_selectors,
    volume_state::{check_available, read_status, wait_for_record},
};
use crate::{
    context::Context, failure::Failure, member_lag::survey_members, replicas::survey_volume,
};

/// How long an owner gets to commit a generation with the write quorum `all`.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);
/// A list of 6,000 volumes takes tens of milliseconds of CPU time. So few are built at a time, and
/// not on the threads that renew the lease and serve other requests.
static LIST_PERMITS: Semaphore = Semaphore::const_new(2);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_volumes))
        .routes(routes!(get_volume))
        .routes(routes!(get_lineage))
        .routes(routes!(get_lineage_graph))
        .routes(routes!(list_events))
        .routes(routes!(set_write_quorum))
        .routes(routes!(start_scrub))
        .routes(routes!(acknowledge_writes))
}

/// Lists the status of the volumes. The header `X-Total-Count` gives their number without `limit`.
#[utoipa::path(get, path = LIST_VOLUMES.path, params(VolumeQuery), responses((status = OK, body = Vec<VolumeStatus>)))]
async fn list_volumes(
    State(context): State<Arc<Context>>,
    RepeatedQuery(query): RepeatedQuery<VolumeQuery>,
) -> Result<Response, Failure> {
    check_selectors(&query.label)?;
    survey_members(&context, |_| true).await;
    let _permit = LIST_PERMITS.acquire().await;
    block_in_place(|| {
        // Serialization takes longest, and must not delay updates of the view.
        let (volumes, total_count) = build_volume_list(&context, &query)?;
        Ok(([("x-total-count", total_count)], Json(volumes)).into_response())
    })
}

/// Also returns their number without `limit`.
fn build_volume_list(
    context: &Context,
    query: &VolumeQuery,
) -> Result<(Vec<VolumeStatus>, usize), Failure> {
    let state = context.watcher.read_state();
    let view = &state.build_status_view();
    // An empty list would pass for the truth.
    if let Some(reason) = view.outdated_reason.as_ref().filter(|_| view.volumes.is_empty()) {
        return Err(Failure::new(ErrorCode::NeedsRebuild, reason));
    }
    if let Some(node) = &query.node
        && view.find_target_nodes(node).is_empty()
        && view.volumes.values().all(|stored| stored.record.find_assignment(node).is_none())
    {
        return Err(super::nodes::explain_unknown_target(node));
    }
    Ok(status::list_volumes(view, query))
}

/// Returns the status of one volume.
#[utoipa::path(get, path = GET_VOLUME.path, params(("volume" = String, Path)), responses((status = OK, body = VolumeStatus)))]
async fn get_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<VolumeStatus> {
    read_status(&context, &name).await
}

/// Returns each replica's history and verdict.
#[utoipa::path(get, path = GET_LINEAGE.path, params(("volume" = String, Path)), responses((status = OK, body = VolumeLineage)))]
async fn get_lineage(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<VolumeLineage> {
    survey_members(&context, |record| record.name == name).await;
    let (stored, answers) = survey_volume(&context, &name).await?;
    let assessment =
        Assessment::new(&context.watcher.read_state().build_status_view(), &stored.record);
    Ok(Json(describe_lineage(&Survey::new(&stored.record, answers), &assessment)))
}

/// Returns the histories, laid out as a graph.
#[utoipa::path(get, path = GET_LINEAGE_GRAPH.path, params(("volume" = String, Path)), responses((status = OK, body = LineageGraph)))]
async fn get_lineage_graph(context: State<Arc<Context>>, name: Path<Name>) -> Reply<LineageGraph> {
    let Json(lineage) = get_lineage(context, name).await?;
    Ok(Json(LineageGraph::from_lineage(lineage, RECENT_GENERATION_COUNT)))
}

/// Returns the recent events of the volumes that have had this name, oldest first.
#[utoipa::path(get, path = LIST_EVENTS.path, params(("volume" = String, Path)), responses((status = OK, body = Vec<VolumeEvent>)))]
async fn list_events(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<Vec<VolumeEvent>> {
    let events = context.metadata.list_events(Some(&name), MAX_EVENTS_PER_SUBJECT).await?;
    if events.is_empty() {
        context.read_volume(&name).await?;
    }
    let events = events.into_iter().map(|(_, event)| VolumeEvent {
        time_millis: event.time_ms,
        actor: event.actor,
        message: format!("{}: {}", event.source, event.message),
    });
    Ok(Json(events.collect()))
}

/// Chooses whether all members or a majority store a write before it is acknowledged. With `majority`,
/// the loss of two disks can lose flushed writes although the third replica is intact.
#[utoipa::path(put, path = SET_WRITE_QUORUM.path, params(("volume" = String, Path)), request_body = SetWriteQuorum, responses((status = OK, body = VolumeStatus)))]
async fn set_write_quorum(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(SetWriteQuorum { write_quorum }): Json<SetWriteQuorum>,
) -> Reply<VolumeStatus> {
    context.metadata.check_cluster().await?;
    let change = |record: &mut VolumeRecord| {
        if write_quorum == WriteQuorum::Majority
            && record.specification.min_write_replicas >= REPLICA_COUNT
        {
            let message = format!(
                "write_quorum majority is fewer than min_write_replicas {} of volume {name}",
                record.specification.min_write_replicas
            );
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        record.specification.write_quorum = write_quorum;
        Ok(())
    };
    context.update_volume(&name, change).await?;
    context.publish_volume_event(&name, format!("write quorum set: {write_quorum}"));
    // A cleanly released head acknowledges no further write.
    let find_applied = |record: &VolumeRecord| {
        (write_quorum == WriteQuorum::Majority
            || !record.has_majority_head()
            || record.is_clean_release())
        .then(|| record.clone())
    };
    let Some(record) = wait_for_record(&context, &name, QUORUM_TIMEOUT, find_applied).await else {
        let message = format!(
            "write_quorum {write_quorum} is stored, but no owner of volume {name} has applied it \
             within {QUORUM_TIMEOUT:?}, so a majority may still acknowledge writes. See `mirrorvol \
             volume status {name}`, reconnect its gateway and nodes, and repeat this command"
        );
        return Err(Failure::new(ErrorCode::Unavailable, message));
    };
    Ok(Json(context.describe_volume(&record)))
}

/// Requests a scrub. It has finished when `last_scrub.request` reaches the returned `request`.
#[utoipa::path(post, path = START_SCRUB.path, params(("volume" = String, Path)), responses((status = OK, body = StartedScrub)))]
async fn start_scrub(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<StartedScrub> {
    let change = |record: &mut VolumeRecord| {
        check_available(&context, record)?;
        record.specification.scrub_request =
            get_unix_time_ms().max(record.specification.scrub_request + 1);
        Ok(())
    };
    let request = context.update_volume(&name, change).await?.record.specification.scrub_request;
    context.publish_volume_event(&name, "scrub requested".into());
    Ok(Json(StartedScrub { request }))
}

/// Removes entries from the volume's `discarded_writes`. Their files stay on the nodes.
#[utoipa::path(post, path = ACKNOWLEDGE_WRITES.path, params(("volume" = String, Path)), request_body = AcknowledgeWrites, responses((status = OK, body = VolumeStatus)))]
async fn acknowledge_writes(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(AcknowledgeWrites { discarded_writes }): Json<AcknowledgeWrites>,
) -> Reply<VolumeStatus> {
    context.metadata.check_cluster().await?;
    let to_file = |DiscardedWrites { node, path }| SavedFile { node, path };
    let files: Vec<_> = discarded_writes.into_iter().map(to_file).collect();
    let mut removed_files = Vec::new();
    let change = |record: &mut VolumeRecord| {
        removed_files = record.status.discarded_writes.get_files().to_vec();
        removed_files.retain(|file| files.contains(file));
        record.status.discarded_writes.remove_files(&files);
        Ok(())
    };
    let stored = context.update_volume(&name, change).await?;
    for SavedFile { node, path } in removed_files {
        let message = format!("acknowledged the discarded writes in {path} on {node}");
        context.publish_volume_event(&name, message);
    }
    Ok(Json(context.describe_volume(&stored.record)))
}
