//! The maintenance of nodes and racks.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    extract::{Path, State},
};
use futures_util::future::try_join_all;
use mirrorvol_api::{
    SetEnabled, StopSafety,
    routes::{CHECK_STOP_SAFETY, SET_MAINTENANCE},
};
use mirrorvol_core::id::Name;
use mirrorvol_metadata::NodeRecord;
use mirrorvol_policy::maintenance;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    nodes::{find_nodes, update_node},
};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(check_stop_safety, set_maintenance))
}

/// Says whether a node or a rack can be stopped without blocking writes. Nodes whose maintenance
/// started earlier count as stopped.
#[utoipa::path(get, path = CHECK_STOP_SAFETY.path, params(("target" = String, Path)), responses((status = OK, body = StopSafety)))]
async fn check_stop_safety(
    State(context): State<Arc<Context>>,
    Path(target): Path<Name>,
) -> Reply<StopSafety> {
    let queue = context.metadata.read_maintenance_queue().await?;
    // A node that has left the queue may have restarted, which the view must show.
    context.synchronize_view().await?;
    let view = &context.watcher.read_state().view;
    Ok(Json(maintenance::check_stop_safety(view, &queue, find_nodes(view, &target)?)))
}

/// Holds off or resumes the replacement of the replicas of a node or a rack.
#[utoipa::path(put, path = SET_MAINTENANCE.path, params(("target" = String, Path)), request_body = SetEnabled, responses((status = OK, body = StopSafety)))]
async fn set_maintenance(
    State(context): State<Arc<Context>>,
    Path(target): Path<Name>,
    Json(SetEnabled { is_enabled }): Json<SetEnabled>,
) -> Reply<StopSafety> {
    let nodes = find_nodes(&context.watcher.read_state().view, &target)?;
    // A flagged node that is not in the queue blocks every request, so the queue is joined first
    // and left last.
    if is_enabled {
        context.metadata.join_maintenance_queue(&nodes).await?;
        set_flags(&context, &nodes, true, "maintenance started").await?;
    } else {
        set_flags(&context, &nodes, false, "maintenance ended").await?;
        context.metadata.leave_maintenance_queue(&nodes).await?;
    }
    check_stop_safety(State(context), Path(target)).await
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
