//! The creation, growth and deletion of volumes.

use std::{collections::HashSet, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use futures_util::{StreamExt, stream};
use mirrorvol_api::{routes::*, *};
use mirrorvol_core::{
    block::{ChecksumKey, MAX_VOLUME_BYTES},
    coordinator::CloseReason,
    id::{Name, VolumeId},
    record::{Availability, OwnerKind, REPLICA_COUNT, StoredRecord, VolumeRecord},
    replica::VolumeDescriptor,
};
use mirrorvol_metadata::{WriteOutcome, get_unix_time_ms};
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::time::{Instant, sleep};
use utoipa_axum::routes;

use super::{ApiRouter, Reply, volumes::read_status};
use crate::{
    context::Context,
    failure::Failure,
    inventory::Tombstone,
    ownership::{Claim, Ownership, STEP_TIMEOUT},
    policy::{placement::Placer, status::join_names},
    reconciler::MAX_CONCURRENT_WRITES,
};

const SECTOR_BYTES: u64 = 512;
/// A gateway releases a volume shortly after its last client has exited.
const DETACH_TIMEOUT: Duration = Duration::from_secs(2);
const DETACH_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(create_volumes))
        .routes(routes!(resize_volume))
        .routes(routes!(delete_volume))
}

/// Creates volumes, and returns when they are usable.
#[utoipa::path(post, path = CREATE_VOLUMES.path, request_body = CreateVolumes, responses((status = OK, body = CreatedVolumes)))]
async fn create_volumes(
    State(context): State<Arc<Context>>,
    Json(request): Json<CreateVolumes>,
) -> Reply<CreatedVolumes> {
    let CreateVolumes { names, size_bytes, min_write_replicas } = request;
    let min_write_replicas = min_write_replicas.unwrap_or(DEFAULT_MIN_WRITE_REPLICAS);
    check_size(size_bytes)?;
    if !(1..=REPLICA_COUNT).contains(&min_write_replicas) {
        let message =
            format!("min_write_replicas is {min_write_replicas}: choose 1 to {REPLICA_COUNT}");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    if !(1..=MAX_CREATE_COUNT).contains(&names.len()) {
        let message =
            format!("the request has {} names: give 1 to {MAX_CREATE_COUNT}", names.len());
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    context.metadata.check_cluster().await?;

    let allocation_guard = context.allocation_lock.lock().await;
    let records = place_volumes(&context, &names, size_bytes, min_write_replicas)?;
    let writes = stream::iter(records).map(|record| write_new_record(&context, record));
    let written: Vec<_> = writes.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;
    context.synchronize_view().await?;
    drop(allocation_guard);

    let context = &context;
    let initializations = stream::iter(written).map(|result| async move {
        let (stored, _claim) = result?;
        initialize_volume(context, stored).await
    });
    let results: Vec<_> = initializations.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;
    let mut failures = results.into_iter().filter_map(Result::err);
    let Some(mut failure) = failures.next() else {
        return Ok(Json(CreatedVolumes { volume_count: names.len() }));
    };
    if names.len() > 1 {
        let (failed_count, total_count) = (failures.count() + 1, names.len());
        failure.0.message +=
            &format!(" ({failed_count} of {total_count} volumes failed; the others were created)");
    }
    Err(failure)
}

fn check_size(size_bytes: u64) -> Result<(), Failure> {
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

fn place_volumes(
    context: &Context,
    names: &[Name],
    size_bytes: u64,
    min_write_replicas: usize,
) -> Result<Vec<VolumeRecord>, Failure> {
    let view = &context.watcher.read_state().view;
    let mut placer = Placer::new(view, context.policy.overcommit_ratio, fastrand::u64(..));
    let mut seen_names = HashSet::new();
    let records = names.iter().map(|name| {
        if !seen_names.insert(name) {
            let message = format!("volume {name} is named twice; name each volume once");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        if view.volumes.contains_key(name) {
            return Err(reject_taken_name(name));
        }
        let id = VolumeId(u64::from_le_bytes(generate_random_bytes()));
        let checksum_key = ChecksumKey(u128::from_le_bytes(generate_random_bytes()));
        let (volume, nodes) =
            (VolumeDescriptor { id, size_bytes, checksum_key }, placer.place_volume(size_bytes)?);
        let mut record = VolumeRecord::new(name.clone(), volume, min_write_replicas, nodes);
        // The first periodic scrub is due one interval from now.
        record.scrub_request = get_unix_time_ms();
        record.last_scrub.request = record.scrub_request;
        Ok(record)
    });
    records.collect()
}

fn reject_taken_name(name: &Name) -> Failure {
    Failure::new(ErrorCode::Conflict, format!("volume {name} already exists; choose another name"))
}

async fn write_new_record(
    context: &Arc<Context>,
    record: VolumeRecord,
) -> Result<(StoredRecord, Claim), Failure> {
    let claim = Claim::new(context, record.volume.id);
    let WriteOutcome::Written { revision } = context.metadata.create_entry(&record).await? else {
        return Err(reject_taken_name(&record.name));
    };
    Ok((StoredRecord { revision, record }, claim))
}

/// Commits generation 1 and seals it. If that is interrupted, the next owner does it.
async fn initialize_volume(context: &Arc<Context>, stored: StoredRecord) -> Result<(), Failure> {
    let name = stored.record.name.clone();
    let ownership = Ownership::acquire(context, stored);
    let result = ownership.wait_for_step("the creation", |status| status.is_settled).await?;
    ownership.release().await;
    match result {
        Ok(status) if status.record.head.is_some() => Ok(()),
        Ok(status) => {
            // The deletion is conditional on a revision at which no write was possible yet.
            let stored = context.read_volume(&name).await?;
            if stored.record.head.is_some() || stored.record.volume.id != status.record.volume.id {
                return Ok(());
            }
            delete_record(context, &stored).await?;
            let nodes = join_names(stored.record.assignments.iter().map(|entry| &entry.node));
            let message = format!(
                "volume {name} was not created: too few of {nodes} answered; see `mirrorvol node list`, and try again"
            );
            Err(Failure::new(ErrorCode::Unavailable, message))
        }
        // The elected controller, or a gateway, was faster.
        Err(CloseReason::Contended | CloseReason::Fenced) => {
            let is_usable = context.watcher.wait_until(STEP_TIMEOUT, |state| {
                state.view.volumes.get(&name).is_some_and(|stored| stored.record.head.is_some())
            });
            if is_usable.await { Ok(()) } else { Err(CloseReason::Contended.into()) }
        }
        Err(reason) => Err(reason.into()),
    }
}

/// Grows a volume. Replicas that are down grow when they return.
#[utoipa::path(put, path = RESIZE_VOLUME.path, params(("volume" = String, Path)), request_body = ResizeVolume, responses((status = OK, body = VolumeStatus)))]
async fn resize_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<ResizeVolume>,
) -> Reply<VolumeStatus> {
    let ResizeVolume { size_bytes, reconnect } = request;
    check_size(size_bytes)?;
    context.metadata.check_cluster().await?;
    let allocation_guard = context.allocation_lock.lock().await;
    let grow = |record: &mut VolumeRecord| {
        let present_bytes = std::mem::replace(&mut record.volume.size_bytes, size_bytes);
        let Some(added_bytes) = size_bytes.checked_sub(present_bytes) else {
            let message = format!(
                "volume {name} has {present_bytes} bytes and can only grow; give a larger size"
            );
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        };
        if reconnect {
            record.min_connection_bytes = size_bytes;
        }
        let ratio = context.policy.overcommit_ratio;
        let placer = Placer::new(&context.watcher.read_state().view, ratio, 0);
        let mut nodes =
            record.assignments.iter().filter_map(|entry| placer.find_candidate(&entry.node));
        match nodes.find(|node| added_bytes > 0 && !placer.has_capacity(node, added_bytes)) {
            Some(node) => {
                let message = format!(
                    "{added_bytes} more bytes would put {} past the overcommit limit of {ratio} \
                     times its capacity; add nodes or raise policy.overcommit_ratio",
                    node.name
                );
                Err(Failure::new(ErrorCode::Conflict, message))
            }
            None => Ok(()),
        }
    };
    let stored = context.update_volume(&name, grow).await?;
    drop(allocation_guard);
    context.publish_volume_event(&name, format!("resized to {size_bytes} bytes"));
    // Each owner brings the replicas to the recorded size.
    if stored.record.owner.is_none() {
        let ownership = Ownership::acquire(&context, stored);
        let _ = ownership
            .wait_for_step("the resize", |status| status.availability != Availability::Starting)
            .await?;
        ownership.release().await;
    }
    read_status(&context, &name).await
}

/// Deletes a volume to which no client is connected. Its space is freed in the background.
#[utoipa::path(delete, path = DELETE_VOLUME.path, params(("volume" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<Empty> {
    const MAX_ATTEMPTS: usize = 20;
    context.metadata.check_cluster().await?;
    let id = context.read_volume(&name).await?.record.volume.id;
    for _ in 0..MAX_ATTEMPTS {
        let stored = read_detached_volume(&context, &name).await?;
        if stored.record.volume.id != id || delete_record(&context, &stored).await? {
            return Ok(Json(Empty {}));
        }
    }
    let message =
        format!("volume {name} changed during each of {MAX_ATTEMPTS} attempts; try again");
    Err(Failure::new(ErrorCode::Conflict, message))
}

/// Returns false if the record has changed since it was read.
async fn delete_record(context: &Context, stored: &StoredRecord) -> Result<bool, Failure> {
    let (name, tombstone) = (&stored.record.name, Tombstone::new(&stored.record));
    let outcome = context
        .metadata
        .delete_entry_with_tombstone::<VolumeRecord, _>(name, stored.revision, &tombstone)
        .await?;
    if let WriteOutcome::Conflict(Some(_)) = outcome {
        return Ok(false);
    }
    context.publish_volume_event(name, "deleted".into());
    Ok(true)
}

/// Returns a record that no live gateway owns.
pub async fn read_detached_volume(context: &Context, name: &Name) -> Result<StoredRecord, Failure> {
    let deadline = Instant::now() + DETACH_TIMEOUT;
    loop {
        let stored = context.read_volume(name).await?;
        match check_detached(context, &stored.record).await {
            Ok(()) => return Ok(stored),
            Err(failure) if Instant::now() >= deadline => return Err(failure),
            Err(_) => sleep(DETACH_POLL_INTERVAL).await,
        }
    }
}

pub async fn check_detached(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    if let Some(owner) = record.owner.as_ref().filter(|owner| owner.kind == OwnerKind::Gateway)
        && context.metadata.is_owner_live(owner).await?
    {
        let message =
            format!("volume {} has a client on {}; disconnect it first", record.name, owner.name);
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    Ok(())
}
