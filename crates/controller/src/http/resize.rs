//! The growth of volumes.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{ErrorCode, ResizeVolume, VolumeStatus, routes::RESIZE_VOLUME};
use mirrorvol_core::{
    block::MAX_VOLUME_BYTES, id::Name, message::ReplicaDetails, record::VolumeRecord,
};
use mirrorvol_policy::placement::find_overcommitted_node;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    replica_settings::wait_for_replicas,
    volume_state::{read_status, wait_for_record},
};
use crate::{allocation::lock_allocations, context::Context, failure::Failure};

const SECTOR_BYTES: u64 = 512;
/// How long the gateways get to confirm a new size.
const RESIZE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(resize_volume))
}

pub fn check_size(size_bytes: u64) -> Result<(), Failure> {
    if (1..=MAX_VOLUME_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(SECTOR_BYTES) {
        return Ok(());
    }
    let nearest_bytes = size_bytes.clamp(1, MAX_VOLUME_BYTES).next_multiple_of(SECTOR_BYTES);
    let message = format!(
        "invalid size {size_bytes}: choose a positive multiple of {SECTOR_BYTES} bytes up to \
         {MAX_VOLUME_BYTES}, such as {nearest_bytes}"
    );
    Err(Failure::new(ErrorCode::InvalidRequest, message))
}

/// Grows a volume. Replicas that are down grow when they return.
#[utoipa::path(put, path = RESIZE_VOLUME.path, params(("volume" = String, Path)), request_body = ResizeVolume, responses((status = OK, body = VolumeStatus)))]
async fn resize_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<ResizeVolume>,
) -> Reply<VolumeStatus> {
    execute_resize(context, name, request, None).await
}

/// `import_id` identifies the backup import that requests the growth.
pub async fn execute_resize(
    context: Arc<Context>,
    name: Name,
    ResizeVolume { size_bytes, reconnect }: ResizeVolume,
    import_id: Option<u64>,
) -> Reply<VolumeStatus> {
    check_size(size_bytes)?;
    context.metadata.read_snapshot_record(&name).await?;
    let allocation_guard = lock_allocations(&context).await?;
    let grow = |record: &mut VolumeRecord| {
        let present_bytes = std::mem::replace(&mut record.volume.size_bytes, size_bytes);
        let Some(added_bytes) = size_bytes.checked_sub(present_bytes) else {
            let message = format!(
                "volume {name} has {present_bytes} bytes and can only grow; give a larger size"
            );
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        };
        if added_bytes > 0 {
            record.check_growth(import_id).map_err(|error| {
                let message = format!("volume {name} cannot grow now: {error}");
                Failure::new(Failure::from(error).0.code, message)
            })?;
        }
        let max_bytes = record.get_max_size_bytes();
        if size_bytes > max_bytes {
            let message = format!(
                "volume {name} is a clone or has had a snapshot, so it can have at most {max_bytes} bytes"
            );
            return Err(Failure::new(ErrorCode::LimitExceeded, message));
        }
        // A partitioned former owner also accepts connections from its cached record.
        record.attachments.unconfirmed_gateways =
            record.attachments.list_gateways().into_iter().cloned().collect();
        if reconnect {
            record.specification.min_connection_bytes = size_bytes;
        }
        let ratio = context.policy.overcommit_ratio;
        match find_overcommitted_node(
            &context.watcher.read_state().view,
            record,
            added_bytes,
            ratio,
        ) {
            Some(node) => {
                let message = format!(
                    "{added_bytes} more bytes would put {node} past the overcommit limit of {ratio} \
                     times its capacity; add nodes or raise policy.overcommit_ratio"
                );
                Err(Failure::new(ErrorCode::InsufficientCapacity, message))
            }
            None => Ok(()),
        }
    };
    let stored = context.update_volume_with(&allocation_guard.metadata, &name, grow).await?;
    drop(allocation_guard);
    context.publish_volume_event(&name, format!("resized to {size_bytes} bytes"));
    for gateway in &stored.record.attachments.unconfirmed_gateways {
        let is_confirmed = |VolumeRecord { attachments, .. }: &VolumeRecord| {
            !attachments.unconfirmed_gateways.contains(gateway) || !attachments.has_gateway(gateway)
        };
        let confirmation = |record: &VolumeRecord| is_confirmed(record).then_some(());
        wait_for_record(&context, &name, RESIZE_TIMEOUT, confirmation).await.ok_or_else(|| {
            let message = format!(
                "volume {name} has grown, but gateway {gateway} has not confirmed that within \
                 {RESIZE_TIMEOUT:?}, so its clients may still get the former size. Start or reconnect \
                 that gateway, or end its attachments with `mirrorvol volume detach`, and repeat \
                 this command"
            );
            Failure::new(ErrorCode::Unavailable, message)
        })?;
    }
    let is_stored = |details: &ReplicaDetails| details.volume.size_bytes >= size_bytes;
    wait_for_replicas(&context, &name, "has grown", "its size", is_stored).await?;
    read_status(&context, &name).await
}
