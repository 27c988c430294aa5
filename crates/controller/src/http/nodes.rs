//! The status of nodes, their drain, and the removal of nodes and former disks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use futures_util::future::try_join_all;
use mirrorvol_api::{
    ErrorCode, FormerDiskPreview, NodeQuery, NodeState, NodeStatus, RemovedNode, SetEnabled,
    routes::{
        GET_NODE, GET_TARGET_DRAIN, LIST_NODES, PREVIEW_FORMER_DISK, REMOVE_FORMER_DISK,
        REMOVE_NODE, SET_DRAIN, SET_TARGET_DRAIN,
    },
};
use mirrorvol_core::{
    id::{DiskId, Name},
    record::VolumeRecord,
};
use mirrorvol_metadata::NodeRecord;
use mirrorvol_policy::{
    assessment::is_marked_outdated, maintenance::explain_unknown_replicas, summary, view::View,
};
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    unrecorded_replicas::{explain_unrecorded_volumes, list_unrecorded_volumes},
};
use crate::{
    allocation::lock_allocations, context::Context, failure::Failure, ownership::STEP_TIMEOUT,
    pin::check_resolved_disk, replicas::list_replicas,
};

/// A node that is registered, but silent for this long, counts as stopped.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_nodes))
        .routes(routes!(get_node, remove_node))
        .routes(routes!(preview_former_disk, remove_former_disk))
        .routes(routes!(set_drain))
        .routes(routes!(get_target_drain, set_target_drain))
}

/// Lists the status of the nodes.
#[utoipa::path(get, path = LIST_NODES.path, params(NodeQuery), responses((status = OK, body = Vec<NodeStatus>)))]
async fn list_nodes(
    State(context): State<Arc<Context>>,
    Query(NodeQuery { after, target, limit }): Query<NodeQuery>,
) -> Reply<Vec<NodeStatus>> {
    let nodes = match target {
        Some(target) => describe_target(&context, &target)?.0,
        None => describe_nodes(&context),
    };
    let nodes = nodes.into_iter().filter(|node| *node.name.as_str() > *after);
    Ok(Json(nodes.take(limit.unwrap_or(usize::MAX)).collect()))
}

fn describe_nodes(context: &Context) -> Vec<NodeStatus> {
    let (ratio, now) = (context.policy.overcommit_ratio, context.watcher.get_time());
    summary::list_nodes(&context.watcher.read_state().build_status_view(), ratio, now)
}

fn describe_node(context: &Context, name: &Name) -> Result<NodeStatus, Failure> {
    let node = describe_nodes(context).into_iter().find(|node| node.name == *name);
    node.ok_or_else(|| Failure::from_unknown_name("node", name))
}

/// Returns the status of one node.
#[utoipa::path(get, path = GET_NODE.path, params(("node" = String, Path)), responses((status = OK, body = NodeStatus)))]
async fn get_node(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<NodeStatus> {
    describe_node(&context, &name).map(Json)
}

/// Starts or cancels moving the node's replicas away. Moves that have begun are completed.
#[utoipa::path(put, path = SET_DRAIN.path, params(("node" = String, Path)), request_body = SetEnabled, responses((status = OK, body = NodeStatus)))]
async fn set_drain(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<SetEnabled>,
) -> Reply<NodeStatus> {
    context.metadata.check_cluster().await?;
    update_drains(&context, &BTreeSet::from([name.clone()]), request.is_enabled).await?;
    describe_node(&context, &name).map(Json)
}

/// Starts or cancels the drain of a node, or of each node of a host or rack.
#[utoipa::path(put, path = SET_TARGET_DRAIN.path, params(("target" = String, Path)), request_body = SetEnabled, responses((status = OK, body = Vec<NodeStatus>)))]
async fn set_target_drain(
    State(context): State<Arc<Context>>,
    Path(target): Path<Name>,
    Json(request): Json<SetEnabled>,
) -> Reply<Vec<NodeStatus>> {
    let names = find_nodes(&context.watcher.read_state().view, &target)?;
    update_drains(&context, &names, request.is_enabled).await?;
    describe_target(&context, &target)
}

/// Returns the status of a node, or of each node of a host or rack.
#[utoipa::path(get, path = GET_TARGET_DRAIN.path, params(("target" = String, Path)), responses((status = OK, body = Vec<NodeStatus>)))]
async fn get_target_drain(
    State(context): State<Arc<Context>>,
    Path(target): Path<Name>,
) -> Reply<Vec<NodeStatus>> {
    let nodes = find_nodes(&context.watcher.read_state().view, &target)?;
    check_drain_progress(&context, &nodes).await?;
    describe_target(&context, &target)
}

/// Fails while a node without assignments may still hold a current replica.
async fn check_drain_progress(context: &Context, nodes: &BTreeSet<Name>) -> Result<(), Failure> {
    let unrecorded_volumes = list_unrecorded_volumes(context, nodes).await;
    let reason = explain_unknown_replicas(&context.watcher.read_state().view);
    reason.or_else(|| explain_unrecorded_volumes(&unrecorded_volumes)).map_or(Ok(()), |reason| {
        Err(Failure::new(
            ErrorCode::Conflict,
            format!("a drain continues, but cannot finish: {reason}"),
        ))
    })
}

fn describe_target(context: &Context, target: &Name) -> Reply<Vec<NodeStatus>> {
    let names = find_nodes(&context.watcher.read_state().view, target)?;
    let nodes = describe_nodes(context).into_iter();
    Ok(Json(nodes.filter(|node| names.contains(&node.name)).collect()))
}

async fn update_drains(
    context: &Context,
    names: &BTreeSet<Name>,
    is_draining: bool,
) -> Result<(), Failure> {
    let message = if is_draining { "drain started" } else { "drain cancelled" };
    let change = |record: &mut NodeRecord| record.is_draining = is_draining;
    try_join_all(names.iter().map(|name| update_node(context, name, message, change))).await?;
    if is_draining {
        // A creation that has selected these nodes is then in the view, or must select again.
        lock_allocations(context).await?;
        check_drain_progress(context, names).await?;
    }
    Ok(())
}

/// Declares a node lost for good. Its replicas are replaced at once.
#[utoipa::path(delete, path = REMOVE_NODE.path, params(("node" = String, Path)), responses((status = OK, body = RemovedNode)))]
async fn remove_node(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<RemovedNode> {
    context.metadata.check_cluster().await?;
    let node = describe_node(&context, &name)?;
    check_resolved_disk(&name, context.watcher.read_state().find_disk_id(&name))?;
    // A registration outlasts a killed process by some seconds, and a running node can lack one.
    if node.replica_count > 0
        && !matches!(node.state, NodeState::DiskFailed | NodeState::Removed)
        && let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, list_replicas(&context, &name)).await
    {
        let message = format!(
            "node {name} is running and holds {} replicas; run `mirrorvol node drain {name} \
             --wait` first, or stop it",
            node.replica_count
        );
        return Err(Failure::new(ErrorCode::InUse, message));
    }
    // If it returns with an empty disk, it is a new node, to which neither flag applies.
    let remove = |record: &mut NodeRecord| {
        (record.is_removed, record.is_draining, record.is_in_maintenance) = (true, false, false);
    };
    update_node(&context, &name, "removed", remove).await?;
    // A request for its host or rack stays open, and covers the new node.
    let nodes = BTreeSet::from([name.clone()]);
    for target in [name.clone()].into_iter().chain(format!("node.{name}").parse()) {
        if context.watcher.read_state().view.find_target_nodes(&target) == nodes {
            context.metadata.leave_maintenance_queue(&target, &nodes).await?;
        }
    }
    // The elected controller unassigns it.
    let is_assigned = |record: &VolumeRecord| {
        record.find_assignment(&name).is_some() && !is_marked_outdated(record)
    };
    let is_unassigned = context.watcher.wait_until(STEP_TIMEOUT, |state| {
        !state.view.volumes.values().any(|stored| is_assigned(&stored.record))
    });
    if !is_unassigned.await {
        let message = format!(
            "node {name} is marked as removed, but still has replicas after {STEP_TIMEOUT:?}; check \
             that `mirrorvol cluster status` shows an elected controller, and repeat the command"
        );
        return Err(Failure::new(ErrorCode::Unavailable, message));
    }
    Ok(Json(RemovedNode { volume_count: node.replica_count }))
}

/// Returns the present disk of node `name`, and the volumes that depend on a former one.
async fn list_former_disk_volumes(
    context: &Context,
    name: &Name,
) -> Result<(DiskId, Vec<Name>), Failure> {
    context.metadata.check_cluster().await?;
    describe_node(context, name)?;
    let view = &context.watcher.read_state().view;
    let Some(disk_id) = view.find_live_process(name).map(|process| process.disk_id) else {
        let message = format!(
            "node {name} is not running on a working disk; start it, or omit --former-disk"
        );
        return Err(Failure::new(ErrorCode::Conflict, message));
    };
    let records = view.volumes.values().map(|stored| &stored.record);
    let mut affected = Vec::from_iter(records.filter(|it| it.has_former_disk(name, disk_id)));
    // A refused record ends a removal, so it follows the others.
    affected.sort_by_key(|record| is_marked_outdated(record));
    Ok((disk_id, affected.into_iter().map(|record| record.name.clone()).collect()))
}

/// Lists the volumes that the removal of a running node's former disks would change.
#[utoipa::path(get, path = PREVIEW_FORMER_DISK.path, params(("node" = String, Path)), responses((status = OK, body = FormerDiskPreview)))]
async fn preview_former_disk(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<FormerDiskPreview> {
    Ok(Json(FormerDiskPreview { volumes: list_former_disk_volumes(&context, &name).await?.1 }))
}

/// Declares the disks lost that a running node had before its present one. Volumes stop waiting for them.
#[utoipa::path(delete, path = REMOVE_FORMER_DISK.path, params(("node" = String, Path)), responses((status = OK, body = RemovedNode)))]
async fn remove_former_disk(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<RemovedNode> {
    let (disk_id, volumes) = list_former_disk_volumes(&context, &name).await?;
    check_resolved_disk(&name, Some(disk_id))?;
    for volume in &volumes {
        let remove = |record: &mut VolumeRecord| {
            record.remove_former_disk(&name, disk_id);
            Ok(())
        };
        context.update_volume(volume, remove).await?;
        context.publish_volume_event(volume, format!("gave up the former disk of {name}"));
    }
    Ok(Json(RemovedNode { volume_count: volumes.len() }))
}

/// Fails while `view` may lack volumes, because their nodes would appear to hold no replica.
pub fn list_target_nodes(view: &View, target: &Name) -> Result<BTreeSet<Name>, Failure> {
    match &view.outdated_reason {
        Some(reason) => Err(Failure::new(ErrorCode::NeedsRebuild, reason)),
        None => Ok(view.find_target_nodes(target)),
    }
}

/// Like `list_target_nodes`, and fails if `target` has no node.
pub fn find_nodes(view: &View, target: &Name) -> Result<BTreeSet<Name>, Failure> {
    let nodes = list_target_nodes(view, target)?;
    if nodes.is_empty() {
        return Err(explain_unknown_target(target));
    }
    Ok(nodes)
}

pub fn explain_unknown_target(target: &Name) -> Failure {
    let message = format!("there is no node, host or rack {target}; see `mirrorvol node list`");
    Failure::new(ErrorCode::NotFound, message)
}

pub async fn update_node(
    context: &Context,
    name: &Name,
    message: &str,
    change: impl Fn(&mut NodeRecord),
) -> Result<(), Failure> {
    let update = context.metadata.update_entry(name, |record| {
        change(record);
        Ok::<(), Failure>(())
    });
    let stored = update.await?.ok_or_else(|| Failure::from_unknown_name("node", name))?;
    context.publish_node_event(name, message.into());
    context.watcher.wait_for_revision(stored.revision).await
}
