//! A volume's I/O limits.

use std::{ops::RangeInclusive, sync::Arc};

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{
    BurstLimit, ErrorCode, SetLimits, VolumeLimits, VolumeStatus, routes::SET_LIMITS,
};
use mirrorvol_core::{
    format::Feature,
    id::Name,
    record::{IoLimits, RequestBurst, VolumeRecord},
};
use mirrorvol_policy::status::describe_limits;
use utoipa_axum::routes;

use super::{ApiRouter, Reply, replica_settings::wait_for_stored_settings};
use crate::{context::Context, failure::Failure};

const BURST_DURATION_SECONDS: RangeInclusive<u64> = 1..=24 * 3600;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(set_limits))
}

pub fn validate_limits(context: &Context, limits: VolumeLimits) -> Result<IoLimits, Failure> {
    let VolumeLimits { requests_per_second, bytes_per_second, burst } = limits;
    let reject = |message| Err(Failure::new(ErrorCode::InvalidRequest, message));
    if [requests_per_second, bytes_per_second].contains(&Some(0)) {
        return reject(
            "a limit of 0 would block all I/O; give a positive limit, or `unlimited` (null in the API)",
        );
    }
    let mut limits = IoLimits { requests_per_second, bytes_per_second, burst: None };
    if let Some(BurstLimit { requests_per_second, duration_seconds }) = burst {
        if limits.requests_per_second.is_none_or(|sustained| sustained >= requests_per_second) {
            return reject(
                "a burst limit must be above the sustained limit of requests: set both, or remove the burst limit",
            );
        } else if !BURST_DURATION_SECONDS.contains(&duration_seconds) {
            return reject("a burst's duration must be between 1 s and 1 day");
        }
        let burst = RequestBurst { requests_per_second, duration_seconds };
        limits.burst =
            Some(context.metadata.get_active_format().gate_value(Feature::BurstCredits, burst)?);
    }
    Ok(limits)
}

fn change_limits(mut limits: VolumeLimits, request: &SetLimits) -> VolumeLimits {
    if !request.keeps_request_limit {
        limits.requests_per_second = request.requests_per_second;
    }
    if !request.keeps_byte_limit {
        limits.bytes_per_second = request.bytes_per_second;
    }
    let keeps_burst = limits.requests_per_second.is_some() && !request.removes_burst;
    VolumeLimits { burst: request.burst.or(limits.burst.filter(|_| keeps_burst)), ..limits }
}

/// Replaces the volume's I/O limits.
#[utoipa::path(put, path = SET_LIMITS.path, params(("volume" = String, Path)), request_body = SetLimits, responses((status = OK, body = VolumeStatus)))]
async fn set_limits(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<SetLimits>,
) -> Reply<VolumeStatus> {
    context.metadata.check_cluster().await?;
    let change = |record: &mut VolumeRecord| {
        let limits = change_limits(describe_limits(record.specification.limits), &request);
        record.specification.limits = validate_limits(&context, limits)?;
        // In format 5 only etcd stores the limits.
        record.edit_properties(context.metadata.get_active_format()).ok();
        Ok(())
    };
    let stored = context.update_volume(&name, change).await?;
    let limits = stored.record.specification.limits;
    let [requests, bytes] = [limits.requests_per_second, limits.bytes_per_second]
        .map(|limit| limit.map_or("unlimited".into(), |limit| limit.to_string()));
    let burst = limits.burst.map_or(String::new(), |burst| {
        format!(
            ", bursts of {} requests/s for {} s",
            burst.requests_per_second, burst.duration_seconds
        )
    });
    let message = format!("limits set: {requests} requests/s, {bytes} bytes/s{burst}");
    context.publish_volume_event(&name, message);
    wait_for_stored_settings(&context, &stored.record).await?;
    Ok(Json(context.describe_volume(&stored.record)))
}
