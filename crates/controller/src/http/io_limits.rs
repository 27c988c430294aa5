//! A volume's I/O limits.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{ErrorCode, SetLimits, VolumeLimits, VolumeStatus, routes::SET_LIMITS};
use mirrorvol_core::{
    id::Name,
    record::{IoLimits, VolumeRecord},
};
use utoipa_axum::routes;

use super::{ApiRouter, Reply, replica_settings::wait_for_stored_settings};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(set_limits))
}

pub fn validate_limits(limits: VolumeLimits) -> Result<IoLimits, Failure> {
    let VolumeLimits { requests_per_second, bytes_per_second } = limits;
    if [requests_per_second, bytes_per_second].contains(&Some(0)) {
        let message = "a limit of 0 would block all I/O; give a positive limit, or `unlimited` (null in the API)";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    Ok(IoLimits { requests_per_second, bytes_per_second })
}

/// Replaces the volume's I/O limits.
#[utoipa::path(put, path = SET_LIMITS.path, params(("volume" = String, Path)), request_body = SetLimits, responses((status = OK, body = VolumeStatus)))]
async fn set_limits(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<SetLimits>,
) -> Reply<VolumeStatus> {
    let SetLimits { requests_per_second, bytes_per_second, .. } = request;
    let limits = validate_limits(VolumeLimits { requests_per_second, bytes_per_second })?;
    context.metadata.check_cluster().await?;
    let change = |record: &mut VolumeRecord| {
        if !request.keeps_request_limit {
            record.limits.requests_per_second = limits.requests_per_second;
        }
        if !request.keeps_byte_limit {
            record.limits.bytes_per_second = limits.bytes_per_second;
        }
        // In format 5 only etcd stores the limits.
        record.edit_properties(context.metadata.get_active_format()).ok();
        Ok(())
    };
    let stored = context.update_volume(&name, change).await?;
    let limits = stored.record.limits;
    let [requests, bytes] = [limits.requests_per_second, limits.bytes_per_second]
        .map(|limit| limit.map_or("unlimited".into(), |limit| limit.to_string()));
    context
        .publish_volume_event(&name, format!("limits set: {requests} requests/s, {bytes} bytes/s"));
    wait_for_stored_settings(&context, &stored.record).await?;
    Ok(Json(context.describe_volume(&stored.record)))
}
