//! Snapshots. The volume's owner executes a request in its record, and publishes the result there.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use futures_util::FutureExt;
use mirrorvol_api::{
    ByteRange, CreateSnapshot, DiffSnapshots, Empty, ErrorCode, MAX_DIFF_RANGE_COUNT,
    SnapshotStatus,
    routes::{CREATE_SNAPSHOT, DELETE_SNAPSHOT, DIFF_SNAPSHOTS, LIST_SNAPSHOTS},
};
use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent},
    id::Name,
    record::VolumeRecord,
    snapshot::{
        Snapshot, SnapshotArea, SnapshotError, SnapshotList, SnapshotReadError, SnapshotRequest,
        SnapshotScan, request_creation, request_deletion,
    },
};
use mirrorvol_metadata::{SnapshotAttachment, get_unix_time_ms};
use mirrorvol_owner::SnapshotReader;
use mirrorvol_policy::status::describe_attachment;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    attachments::wait_for_record,
    snapshot_attachments::{list_attachments, remove_attachments},
    volumes::check_available,
};
use crate::{
    context::Context,
    failure::Failure,
    ownership::{Claim, Ownership},
};

/// How long the owner gets to execute a request, and the nodes to serve a comparison.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_snapshots))
        .routes(routes!(create_snapshot))
        .routes(routes!(delete_snapshot))
        .routes(routes!(diff_snapshots))
}

impl From<SnapshotError> for Failure {
    fn from(error: SnapshotError) -> Self {
        let is_missing = matches!(error, SnapshotError::NotFound(_));
        let code = if is_missing { ErrorCode::NotFound } else { ErrorCode::Conflict };
        Self::new(code, format!("{error}; see `mirrorvol snapshot list`"))
    }
}

/// The last block of a snapshot of `size_bytes` may be partial.
fn to_byte_range(extent: Extent, size_bytes: u64) -> ByteRange {
    let offset_bytes = extent.first_block * BLOCK_LENGTH;
    let length_bytes = size_bytes.min(extent.get_end() * BLOCK_LENGTH) - offset_bytes;
    ByteRange { offset_bytes, length_bytes }
}

fn describe_snapshot(
    list: &SnapshotList,
    snapshot: &Snapshot,
    attachments: &[SnapshotAttachment],
) -> SnapshotStatus {
    let Snapshot { id, name, size_bytes, created_millis, .. } = snapshot.clone();
    let is_damaged = list.is_damaged(snapshot);
    let attachments = attachments.iter().filter(|entry| entry.snapshot_id == id);
    let attachments =
        attachments.map(|it| describe_attachment(&it.volume, &it.attachment)).collect();
    let to_range = |extent| to_byte_range(extent, size_bytes);
    let lost_ranges = list.list_lost_extents(snapshot).into_iter().map(to_range).collect();
    let id = id.to_string();
    SnapshotStatus { name, id, size_bytes, created_millis, is_damaged, lost_ranges, attachments }
}

/// Lists a volume's snapshots, oldest first.
#[utoipa::path(get, path = LIST_SNAPSHOTS.path, params(("volume" = String, Path)), responses((status = OK, body = Vec<SnapshotStatus>)))]
async fn list_snapshots(
    State(context): State<Arc<Context>>,
    Path(volume): Path<Name>,
) -> Reply<Vec<SnapshotStatus>> {
    let list = context.read_volume(&volume).await?.record.snapshots;
    let attachments = list_attachments(&context).await?;
    Ok(Json(list.published.iter().map(|it| describe_snapshot(&list, it, &attachments)).collect()))
}

/// Takes a snapshot. It holds every write that was acknowledged before this request.
#[utoipa::path(post, path = CREATE_SNAPSHOT.path, params(("volume" = String, Path)), request_body = CreateSnapshot, responses((status = OK, body = SnapshotStatus)))]
async fn create_snapshot(
    State(context): State<Arc<Context>>,
    Path(volume): Path<Name>,
    Json(CreateSnapshot { name }): Json<CreateSnapshot>,
) -> Reply<SnapshotStatus> {
    let created_millis = get_unix_time_ms();
    let add_request = |record: &mut VolumeRecord| {
        request_creation(record, name.clone(), created_millis, SnapshotArea::DEFAULT)?;
        Ok(SnapshotRequest::Create { name: name.clone(), created_millis })
    };
    let list = execute_request(&context, &volume, add_request).await?;
    // After a rebuild or a promotion, the owner may find snapshots that the record did not list.
    let found = list.find_snapshot(&name).ok();
    let Some(snapshot) = found.filter(|snapshot| snapshot.created_millis == created_millis) else {
        let message = format!(
            "the replicas of {volume} hold snapshots that conflict with {name}; see `mirrorvol snapshot list {volume}`"
        );
        return Err(Failure::new(ErrorCode::Conflict, message));
    };
    context.publish_volume_event(&volume, format!("snapshot {name} created"));
    Ok(Json(describe_snapshot(&list, snapshot, &[])))
}

/// Deletes a snapshot, which ends its exports. Its space is freed in the background.
#[utoipa::path(delete, path = DELETE_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
) -> Reply<Empty> {
    let add_request = |record: &mut _| request_deletion(record, &name).map(SnapshotRequest::Delete);
    execute_request(&context, &volume, add_request).await?;
    context.publish_volume_event(&volume, format!("snapshot {name} deleted"));
    remove_attachments(&context, |entry| entry.volume == volume && entry.snapshot == name).await?;
    Ok(Json(Empty {}))
}

/// Returns the list once an owner has answered the request that `add_request` adds and returns.
async fn execute_request(
    context: &Arc<Context>,
    volume: &Name,
    add_request: impl Fn(&mut VolumeRecord) -> Result<SnapshotRequest, SnapshotError>,
) -> Result<SnapshotList, Failure> {
    context.metadata.check_cluster().await?;
    let mut added = None;
    let change = |record: &mut VolumeRecord| {
        check_available(context, record)?;
        added = Some((add_request(record)?, Claim::new(context, record.volume.id)));
        Ok(())
    };
    let stored = context.update_volume(volume, change).await?;
    let (request, claim) = added.expect("the change has succeeded");
    let ownership = stored.record.owner.is_none().then(|| Ownership::acquire(context, stored));
    // If the owner releases the volume or dies without answering, the reconciler must acquire it.
    drop(claim);
    let find_answer = |record: &VolumeRecord| {
        (!record.snapshots.requests.contains(&request)).then(|| record.snapshots.clone())
    };
    let answer = wait_for_record(context, volume, REQUEST_TIMEOUT, find_answer).shared();
    if let Some(ownership) = ownership {
        // `ownership` holds a claim too, which must end as soon as a gateway fences it.
        tokio::select! {
            _ = answer.clone() => {}
            _ = ownership.get_volume().wait_until_closed() => {}
        }
        ownership.release().await;
    }
    if let Some(list) = answer.await {
        return Ok(list);
    }
    let withdraw = |record: &mut VolumeRecord| {
        record.snapshots.requests.retain(|other| *other != request);
        Ok(())
    };
    context.update_volume(volume, withdraw).await?;
    let message = format!(
        "volume {volume} did not change its snapshots within {REQUEST_TIMEOUT:?}. It must be \
         writable and have free space: see `mirrorvol volume status {volume}`, and check `mirrorvol \
         snapshot list {volume}` before you try again"
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
}

/// Lists the ranges that changed between `base` and the snapshot, at a granularity of 4 KiB.
#[utoipa::path(get, path = DIFF_SNAPSHOTS.path, params(("volume" = String, Path), ("snapshot" = String, Path), DiffSnapshots), responses((status = OK, body = Vec<ByteRange>)))]
async fn diff_snapshots(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
    Query(DiffSnapshots { base, offset_bytes }): Query<DiffSnapshots>,
) -> Reply<Vec<ByteRange>> {
    let record = context.read_volume(&volume).await?.record;
    let list = record.snapshots.clone();
    let (old, new) = (list.find_readable(&base)?, list.find_readable(&name)?);
    if !list.published.iter().skip_while(|other| *other != old).any(|other| other == new) {
        let message = format!("snapshot {base} is newer than {name}; name the older one first");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    let [start, end] =
        [offset_bytes.min(new.size_bytes), new.size_bytes].map(|it| it.div_ceil(BLOCK_LENGTH));
    let reader = SnapshotReader::new(context.owners.clone(), record, REQUEST_TIMEOUT);
    let create_query = |record: &_| SnapshotScan::for_changes(record, old.id, new.id, start..end);
    let blocks =
        reader.run_query(&[old, new], create_query).await.map_err(|error| match error {
            SnapshotReadError::Removed(cause) => cause.into(),
            error => Failure::new(ErrorCode::Unavailable, error.to_string()),
        })?;
    let ranges = blocks.iterate_ranges(start..end).take(MAX_DIFF_RANGE_COUNT);
    let ranges = ranges.map(|run| to_byte_range(Extent::from_range(run), new.size_bytes));
    Ok(Json(ranges.collect()))
}
