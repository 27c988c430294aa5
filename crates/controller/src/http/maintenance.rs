//! The maintenance of nodes, hosts and racks.

use std::{
    collections::{BTreeSet, HashMap},
    future::ready,
    sync::Arc,
};

use axum::{
    Json,
    extract::{Path, State},
};
use futures_util::{StreamExt, future::try_join_all, stream};
use mirrorvol_api::{
    ErrorCode, SetEnabled, StopSafety,
    routes::{CHECK_STOP_SAFETY, SET_MAINTENANCE},
};
use mirrorvol_core::id::{Incarnation, Name, join_names};
use mirrorvol_metadata::NodeRecord;
use mirrorvol_policy::maintenance;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    nodes::{PROBE_TIMEOUT, find_nodes, list_target_nodes, update_node},
    unrecorded_replicas::{explain_unrecorded_volumes, list_unrecorded_volumes},
};
use crate::{
    context::Context,
    failure::Failure,
    member_lag::list_lagging_nodes,
    replicas::{MAX_CONCURRENT_NODES, query_replica},
};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(check_stop_safety, set_maintenance))
}

/// Says whether a node, a host or a rack can be stopped without blocking writes. Nodes whose maintenance
/// started earlier count as stopped.
#[utoipa::path(get, path = CHECK_STOP_SAFETY.path, params(("target" = String, Path)), responses((status = OK, body = StopSafety)))]
async fn check_stop_safety(
    State(context): State<Arc<Context>>,
    Path(target): Path<Name>,
) -> Reply<StopSafety> {
    find_nodes(&context.watcher.read_state().view, &target)?;
    assess_stop(&context, &target).await
}

async fn assess_stop(context: &Context, target: &Name) -> Reply<StopSafety> {
    let nodes = list_target_nodes(&context.watcher.read_state().view, target)?;
    let mut queue = context.metadata.read_maintenance_queue().await?;
    // A node that has left the queue may have stopped or restarted, so the queries follow that read.
    context.synchronize_view().await?;
    let (incarnations, lagging_nodes, unrecorded_volumes, etcd_health) = tokio::join!(
        query_substitutes(context, &nodes),
        list_lagging_nodes(context, &nodes, PROBE_TIMEOUT),
        list_unrecorded_volumes(context, &nodes),
        context.metadata.probe_etcd_health()
    );
    context.refresh_view().await?;
    let state = context.watcher.read_state();
    let view = &state.view;
    let nodes = list_target_nodes(view, target)?;
    let machines = Vec::from_iter(nodes.iter().filter_map(|it| state.find_last_registration(it)));
    let is_stopped = |endpoint: &String| machines.iter().any(|it| it.is_on_machine_of(endpoint));
    queue.extend_requests(|target| view.find_target_nodes(target));
    let is_silent = |node: &Name| {
        incarnations.get(node) != view.find_live_process(node).map(|process| &process.incarnation)
    };
    let substitutes = maintenance::list_substitute_nodes(view, &nodes);
    let silent_nodes = substitutes.into_keys().filter(is_silent).chain(lagging_nodes).collect();
    let other_requests = queue.list_other_requests(target, &nodes);
    let earlier_requests =
        queue.list_earlier_requests(&nodes, |node| view.find_live_process(node).is_some());
    let earlier_requests = view.select_etcd_requests(target, earlier_requests);
    let mut safety = maintenance::check_stop_safety(view, &queue.nodes, nodes, &silent_nodes);
    safety.last_copy_volume_count += unrecorded_volumes.len();
    safety.last_copy_volumes.extend(unrecorded_volumes.first().cloned());
    let etcd_blocker = maintenance::explain_unknown_replicas(view)
        .or_else(|| explain_unrecorded_volumes(&unrecorded_volumes))
        .or_else(|| etcd_health.find_stop_blocker(&earlier_requests, is_stopped));
    let is_safe_to_stop = safety.is_safe_to_stop && etcd_blocker.is_none();
    Ok(Json(StopSafety { is_safe_to_stop, etcd_blocker, other_requests, ..safety }))
}

/// Returns the incarnation of each substitute for `nodes` that answers within `PROBE_TIMEOUT`.
async fn query_substitutes(
    context: &Context,
    nodes: &BTreeSet<Name>,
) -> HashMap<Name, Incarnation> {
    let substitutes = maintenance::list_substitute_nodes(&context.watcher.read_state().view, nodes);
    let queries = substitutes.into_iter().map(|(node, volume)| async move {
        let answer = timeout(PROBE_TIMEOUT, query_replica(context, &node, volume)).await.ok()?;
        Some((node, answer.get_details()?.member.incarnation))
    });
    stream::iter(queries).buffer_unordered(MAX_CONCURRENT_NODES).filter_map(ready).collect().await
}

/// Holds off or resumes the replacement of the replicas of a node, a host or a rack.
#[utoipa::path(put, path = SET_MAINTENANCE.path, params(("target" = String, Path)), request_body = SetEnabled, responses((status = OK, body = StopSafety)))]
async fn set_maintenance(
    State(context): State<Arc<Context>>,
    Path(target): Path<Name>,
    Json(SetEnabled { is_enabled }): Json<SetEnabled>,
) -> Reply<StopSafety> {
    // A flagged node that is not in the queue blocks every request, so the queue is joined first
    // and left last.
    if is_enabled {
        if let Some(message) = context.watcher.read_state().view.explain_ambiguity(&target) {
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        let mut nodes = find_nodes(&context.watcher.read_state().view, &target)?;
        let list_nodes = |it: &Name| context.watcher.read_state().view.find_target_nodes(it);
        context.metadata.join_maintenance_queue(&target, &nodes, list_nodes).await?;
        // That write may be a replay, and the request may have been closed since.
        let queue = context.metadata.read_maintenance_queue().await?;
        nodes.retain(|node| queue.nodes.contains(node));
        set_flags(&context, &nodes, true, "maintenance started").await?;
    } else {
        end_maintenance(&context, &target).await?;
    }
    assess_stop(&context, &target).await
}

async fn end_maintenance(context: &Context, target: &Name) -> Result<(), Failure> {
    let mut queue = context.metadata.read_maintenance_queue().await?;
    let nodes = &{
        let view = &context.watcher.read_state().view;
        queue.extend_requests(|target| view.find_target_nodes(target));
        // The request for a host or rack outlasts the removal of all its nodes.
        if queue.has_request(target) {
            list_target_nodes(view, target)?
        } else {
            find_nodes(view, target)?
        }
    };
    let other_requests = queue.list_other_requests(target, nodes);
    if !queue.has_request(target) && !other_requests.is_empty() {
        let message = format!(
            "the maintenance was started for {}, not for {target}; run `mirrorvol node maintenance \
             end` with that target",
            join_names(&other_requests)
        );
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    let mut released_nodes = queue.list_released_nodes(target, nodes);
    set_flags(context, &released_nodes, false, "maintenance ended").await?;
    let queue = context.metadata.leave_maintenance_queue(target, nodes).await?;
    // A concurrent request may have been opened or closed since the queue was read.
    let late_nodes = nodes.difference(&released_nodes).filter(|node| !queue.nodes.contains(node));
    set_flags(context, &late_nodes.cloned().collect(), false, "maintenance ended").await?;
    released_nodes.retain(|node| queue.nodes.contains(node));
    set_flags(context, &released_nodes, true, "maintenance started").await
}

async fn set_flags(
    context: &Context,
    nodes: &BTreeSet<Name>,
    is_in_maintenance: bool,
    message: &str,
) -> Result<(), Failure> {
    let change = |record: &mut NodeRecord| record.is_in_maintenance = is_in_maintenance;
    try_join_all(nodes.iter().map(|node| update_node(context, node, message, change))).await?;
    Ok(())
}
