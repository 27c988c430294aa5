//! The removal of retired gateways and controllers from the cluster's status.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{
    DaemonRole, Empty, ErrorCode,
    routes::{REMOVE_CONTROLLER, REMOVE_GATEWAY},
};
use mirrorvol_core::id::Name;
use mirrorvol_metadata::{ControllerRecord, Entry, GatewayRecord, find_attempt};
use mirrorvol_policy::daemons::list_daemons;
use utoipa_axum::routes;

use super::{ApiRouter, Reply};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(remove_gateway)).routes(routes!(remove_controller))
}

/// Removes a gateway that is down and has no attachment. It is listed again if it starts.
#[utoipa::path(delete, path = REMOVE_GATEWAY.path, params(("gateway" = String, Path)), responses((status = OK, body = Empty)))]
async fn remove_gateway(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<Empty> {
    context.check_all_records_current()?;
    remove_daemon::<GatewayRecord>(&context, DaemonRole::Gateway, &name).await
}

/// Removes a controller that is down. It is listed again if it starts.
#[utoipa::path(delete, path = REMOVE_CONTROLLER.path, params(("controller" = String, Path)), responses((status = OK, body = Empty)))]
async fn remove_controller(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<Empty> {
    remove_daemon::<ControllerRecord>(&context, DaemonRole::Controller, &name).await
}

async fn remove_daemon<Record: Entry>(
    context: &Context,
    role: DaemonRole,
    name: &Name,
) -> Reply<Empty> {
    context.metadata.check_cluster().await?;
    // The deletion is this request's only write.
    if !find_attempt().is_some_and(|attempt| attempt.has_earlier_writes()) {
        check_removal(context, role, name)?;
        if let Some(stored) = context.metadata.get_entry::<Record>(name).await? {
            context.metadata.delete_entry::<Record>(name, stored.revision).await?;
        }
    }
    context.publish_event(None, None, format!("removed {role} {name}"));
    context.synchronize_view().await?;
    Ok(Json(Empty {}))
}

fn check_removal(context: &Context, role: DaemonRole, name: &Name) -> Result<(), Failure> {
    let daemons = list_daemons(&context.watcher.read_state().view);
    let (code, reason) = match daemons.iter().find(|it| it.role == role && it.name == *name) {
        None => (ErrorCode::NotFound, "is not listed; see `mirrorvol cluster status`".into()),
        Some(daemon) if daemon.is_up => (
            ErrorCode::InUse,
            "is registered; stop it first. After a crash, its registration lasts for 7 s".into(),
        ),
        Some(daemon) if daemon.has_attachments() => (
            ErrorCode::Attached,
            format!("has attachments; run `mirrorvol gateway evacuate {name} --yes` first"),
        ),
        Some(_) => return Ok(()),
    };
    Err(Failure::new(code, format!("{role} {name} {reason}")))
}
