//! Starts reverts and backup imports, which the volume's owner executes.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{
    ErrorCode, RevertSnapshot, RevertState, RevertStatus, routes::REVERT_SNAPSHOT,
};
use mirrorvol_core::{
    coordinator::CloseReason,
    format::Feature,
    id::Name,
    record::VolumeRecord,
    snapshot::{RevertError, RevertGoal, RevertStage},
};
use mirrorvol_policy::{reverts::describe_revert, space::is_node_full};
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    idempotency::{get_request_random_id, has_earlier_writes},
    snapshot_requests::REQUEST_TIMEOUT,
    volume_state::{check_available, read_confirmed_volume, read_detached_volume, wait_for_record},
};
use crate::{
    actor::edit_effects, context::Context, failure::Failure, ownership::Ownership,
    pin::check_resolved_snapshot,
};

/// A revert that takes longer continues after the response.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 20;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(revert_snapshot))
}

impl From<RevertError> for Failure {
    fn from(error: RevertError) -> Self {
        match error {
            RevertError::Snapshot(cause) => cause.into(),
            RevertError::FeatureDisabled(cause) => cause.into(),
            RevertError::Attached => Self::new(ErrorCode::Attached, error.to_string()),
            RevertError::SnapshotRequestPending => {
                Self::new(ErrorCode::Contended, error.to_string())
            }
            RevertError::LostBlocks(_) => Self::new(
                ErrorCode::SnapshotDamaged,
                format!(
                    "{error}, which `mirrorvol snapshot list` shows. Start the absent nodes and run \
                     `mirrorvol volume scrub`. A revert with --skip-corrupt-blocks writes zeros for them"
                ),
            ),
        }
    }
}

/// Returns the stage of the revert `id`, or `None` if the record has another.
pub fn find_stage(record: &VolumeRecord, id: u64) -> Option<RevertStage> {
    record.snapshots.revert.as_ref().filter(|revert| revert.id == id).map(|revert| revert.stage)
}

/// Clients wait for a revert, so none starts that is known to be unable to finish.
fn check_writable(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let (name, state) = (&record.name, context.describe_volume(record).state);
    let view = &context.watcher.read_state().view;
    let nodes = record
        .membership
        .assignments
        .iter()
        .filter(|assignment| !is_node_full(view, &assignment.node));
    if state == mirrorvol_api::VolumeState::ReadOnly {
        let message = format!("volume {name} is read-only; see `mirrorvol volume status {name}`");
        Err(Failure::new(ErrorCode::VolumeUnavailable, message))
    } else if nodes.count() < record.specification.min_write_replicas
        && record.snapshots.find_active_revert().is_none()
    {
        let message = format!(
            "volume {name} has replicas on full nodes; free space first, see `mirrorvol node list`"
        );
        Err(Failure::new(ErrorCode::InsufficientCapacity, message))
    } else {
        Ok(())
    }
}

/// Takes the detached volume over with the request `id`, and returns once the record has that.
pub async fn start_revert(
    context: &Arc<Context>,
    name: &Name,
    id: u64,
    build_goal: impl Fn(&VolumeRecord) -> Result<RevertGoal, Failure>,
) -> Result<Ownership, Failure> {
    let active_format = context.metadata.get_active_format();
    active_format.require_feature(Feature::Reverts)?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        context.metadata.check_cluster().await?;
        let stored = read_detached_volume(context, name).await?;
        let goal = build_goal(&stored.record)?;
        if goal.get_snapshot_id().is_some() {
            check_available(context, &stored.record)?;
            check_writable(context, &stored.record)?;
        }
        let changed = stored.record.request_revert(active_format, id, goal)?;
        edit_effects(|effects| effects.has_record_write = true);
        let ownership = Ownership::acquire_with_change(context, stored, changed);
        let is_written = |it: &mirrorvol_owner::VolumeStatus| find_stage(&it.record, id).is_some();
        match ownership.wait_for_step("the takeover", is_written).await? {
            Ok(_) => return Ok(ownership),
            // The swap may have succeeded without an answer, and the request must not run twice.
            Err(_) if find_stage(&context.read_volume(name).await?.record, id).is_some() => {
                return Ok(ownership);
            }
            Err(CloseReason::Contended) => {}
            Err(reason) => return Err(reason.into()),
        }
    }
    let message =
        format!("volume {name} changed during each of {MAX_ATTEMPT_COUNT} attempts; try again");
    Err(Failure::new(ErrorCode::Contended, message))
}

/// Returns once the revert `id` has ended or was withdrawn, or after `COMPLETION_TIMEOUT`.
async fn submit_revert(
    context: &Arc<Context>,
    volume: &Name,
    name: &Name,
    id: u64,
    request: RevertSnapshot,
) -> Result<(), Failure> {
    let snapshot_id = read_confirmed_volume(context, volume).await?.resolve_snapshot(name)?.id;
    check_resolved_snapshot(name, Some(snapshot_id))?;
    let expected_id = request.snapshot_id.unwrap_or_else(|| snapshot_id.to_string());
    let build_goal = |record: &VolumeRecord| {
        let id = record.resolve_snapshot(name)?.id;
        if id.to_string() != expected_id {
            let message =
                format!("snapshot {name} has id {id}, not {expected_id}; nothing was changed");
            return Err(Failure::new(ErrorCode::PreconditionFailed, message));
        }
        Ok(RevertGoal::Snapshot { id, skips_lost_blocks: request.skip_corrupt_blocks })
    };
    let ownership = start_revert(context, volume, id, build_goal).await?;
    let wait_for_stage = |time_limit, is_awaited: fn(RevertStage) -> bool| {
        let handle = ownership.get_volume();
        timeout(
            time_limit,
            handle.wait_until(move |it| find_stage(&it.record, id).is_none_or(is_awaited)),
        )
    };
    let start =
        wait_for_stage(REQUEST_TIMEOUT, |it| !matches!(it, RevertStage::Requested { .. })).await;
    let has_ended = |stage| matches!(stage, RevertStage::Ended(_));
    if start.is_ok() && wait_for_stage(COMPLETION_TIMEOUT, has_ended).await.is_err() {
        tokio::spawn(async move {
            let _ = ownership.get_volume().wait_until(|status| status.is_settled).await;
        });
    } else {
        // This withdraws a request that has not started.
        ownership.release().await;
    }
    Ok(())
}

/// Gives a detached volume the content of its snapshot, and keeps all snapshots. If the result's
/// `state` is `reverting`, poll the volume's `revert` until that has ended.
#[utoipa::path(post, path = REVERT_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), request_body = RevertSnapshot, responses((status = OK, body = RevertStatus)))]
async fn revert_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
    Json(request): Json<RevertSnapshot>,
) -> Reply<RevertStatus> {
    let id = get_request_random_id();
    // A second revert would erase what a guest has written since the first.
    if !has_earlier_writes() {
        submit_revert(&context, &volume, &name, id, request).await?;
    }
    context.synchronize_view().await?;
    let find_decided = |record: &VolumeRecord| {
        let is_decided = !matches!(find_stage(record, id), Some(RevertStage::Requested { .. }));
        is_decided.then(|| describe_revert(record).filter(|_| find_stage(record, id).is_some()))
    };
    let (code, problem) = match wait_for_record(&context, &volume, REQUEST_TIMEOUT, find_decided)
        .await
    {
        None => (ErrorCode::Unavailable, "may or may not have started"),
        Some(None) => (ErrorCode::Conflict, "was replaced by another revert"),
        Some(Some(status)) => match status.state {
            RevertState::Cancelled => {
                context.metadata.forget_writes::<VolumeRecord>(&volume).await?;
                (ErrorCode::VolumeUnavailable, "did not start, and changed nothing")
            }
            RevertState::Abandoned => (ErrorCode::Conflict, "was given up by an operator"),
            _ => {
                context.publish_volume_event(&volume, format!("revert to snapshot {name} started"));
                return Ok(Json(status));
            }
        },
    };
    let message =
        format!("the revert to {volume}@{name} {problem}; see `mirrorvol volume status {volume}`");
    Err(Failure::new(code, message))
}
