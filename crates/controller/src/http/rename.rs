//! Renames a volume.
//!
//! Owners, gateways and clients follow a record by its name. So only a volume that no gateway uses is
//! renamed, and to them all that is a deletion: a client whose attachment has ended is refused by every
//! later volume of the former name. The replicas then store the new name, for a rebuild.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{ErrorCode, RenameVolume, VolumeState, VolumeStatus, routes::RENAME_VOLUME};
use mirrorvol_core::{
    format::Feature,
    id::Name,
    record::{Availability, OwnerKind, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::WriteOutcome;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    replica_settings::wait_for_stored_settings,
    snapshot_attachments::list_attachments,
    volume_pin::find_removed_record,
    volume_state::{read_detached_volume, read_status},
};
use crate::{
    context::Context,
    failure::Failure,
    ownership::{Claim, Ownership},
    pin::find_pinned_id,
};

const MAX_ATTEMPTS: usize = 10;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(rename_volume))
}

/// Renames a detached volume and its snapshots. Returns once the replicas have stored the name.
#[utoipa::path(post, path = RENAME_VOLUME.path, params(("volume" = String, Path)), request_body = RenameVolume, responses((status = OK, body = VolumeStatus)))]
async fn rename_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(RenameVolume { name: new_name }): Json<RenameVolume>,
) -> Reply<VolumeStatus> {
    context.metadata.get_active_format().require_feature(Feature::VolumeSettings)?;
    context.metadata.check_cluster().await?;
    let former_name = match find_removed_record(find_pinned_id())? {
        Some(record) => record.name,
        // This completes a rename that has failed after its write.
        None if name == new_name => name,
        None => move_record(&context, &name, &new_name).await.map(|()| name)?,
    };
    if former_name != new_name {
        context.publish_volume_event(&former_name, format!("renamed to {new_name}"));
        context.publish_volume_event(&new_name, format!("renamed from {former_name}"));
    }
    context.synchronize_view().await?;
    let record = context.read_volume(&new_name).await?.record;
    wait_for_stored_settings(&context, &record).await.map_err(|mut failure| {
        failure.0.message += &format!(". It has its new name, so the command is now `mirrorvol volume rename {new_name} {new_name}`");
        failure
    })?;
    read_status(&context, &new_name).await
}

async fn move_record(context: &Arc<Context>, name: &Name, new_name: &Name) -> Result<(), Failure> {
    let _claim = Claim::new(context, context.read_volume(name).await?.record.volume.id);
    for _ in 0..MAX_ATTEMPTS {
        if context.metadata.read_record(new_name).await?.is_some() {
            let message = format!("volume {new_name} already exists; choose another name");
            return Err(Failure::new(ErrorCode::AlreadyExists, message));
        }
        let stored = read_detached_volume(context, name).await?;
        check_renamable(context, &stored.record).await?;
        // A gateway keeps its acked position under the former name. A controller has none, and takes
        // a degraded volume again after each release, so its ownership must not prevent the move.
        let owner = stored.record.membership.owner.as_ref().map(|owner| owner.kind);
        if owner == Some(OwnerKind::Gateway) || stored.record.find_awaited_gateway().is_some() {
            release_cleanly(context, stored).await?;
            continue;
        }
        let mut record = VolumeRecord { name: new_name.clone(), ..stored.record.clone() };
        record.edit_properties(context.metadata.get_active_format())?;
        if let WriteOutcome::Written { .. } =
            context.metadata.rename_record(&stored, record).await?
        {
            // That owner follows the former name, and would not give the replicas the new one.
            if owner.is_some() {
                context.synchronize_view().await?;
                release_cleanly(context, context.read_volume(new_name).await?).await?;
            }
            return Ok(());
        }
    }
    let message =
        format!("volume {name} changed during each of {MAX_ATTEMPTS} attempts; try again");
    Err(Failure::new(ErrorCode::Contended, message))
}

async fn check_renamable(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let name = &record.name;
    if let Some(entry) = list_attachments(context).await?.iter().find(|it| it.volume == *name) {
        let message = format!(
            "snapshot {name}@{snapshot} is attached; run `mirrorvol volume detach {name}@{snapshot}`",
            snapshot = entry.snapshot
        );
        return Err(Failure::new(ErrorCode::Attached, message));
    }
    if record.snapshots.find_active_revert().is_some() {
        let message =
            format!("volume {name} is being reverted or imported; wait until that has ended");
        return Err(Failure::new(ErrorCode::VolumeUnavailable, message));
    }
    let status = context.describe_volume(record);
    if status.state < VolumeState::Degraded {
        let reason = status.reason.unwrap_or_default();
        let message = format!(
            "the replicas of volume {name} cannot store a new name: {reason}; see `mirrorvol volume \
             status {name}`"
        );
        return Err(Failure::new(ErrorCode::VolumeUnavailable, message));
    }
    Ok(())
}

async fn release_cleanly(context: &Arc<Context>, stored: StoredRecord) -> Result<(), Failure> {
    let ownership = Ownership::acquire(context, stored);
    let is_started =
        |status: &mirrorvol_owner::VolumeStatus| status.availability != Availability::Starting;
    let _ = ownership.wait_for_step("the rename", is_started).await?;
    ownership.release().await;
    Ok(())
}
