//! Snapshots. The volume's owner executes a request in its record, and publishes the result there.

use std::{ops::Range, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use mirrorvol_api::{
    ByteRange, CreateSnapshot, CreationState, DiffSnapshots, Empty, ErrorCode,
    MAX_DIFF_RANGE_COUNT, SnapshotStatus,
    routes::{CREATE_SNAPSHOT, DELETE_SNAPSHOT, DIFF_SNAPSHOTS, LIST_SNAPSHOTS},
};
use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent, cover_bytes},
    id::{Name, SnapshotId},
    record::VolumeRecord,
    snapshot::{
        Creation, Snapshot, SnapshotArea, SnapshotError, SnapshotList, SnapshotReadError,
        SnapshotRequest, request_deletion,
    },
};
use mirrorvol_metadata::SnapshotAttachment;
use mirrorvol_owner::SnapshotReader;
use mirrorvol_policy::{
    placement::check_file_size_limits, space::is_node_full, status::describe_attachment,
};
use tokio::time::{Instant, sleep};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    idempotency::get_request_time_millis,
    snapshot_attachments::{list_attachments, remove_attachments},
    snapshot_details::{add_details, format_group_id},
    snapshot_requests::{
        REQUEST_TIMEOUT, abandon_request, describe_timeout, execute_guarded_request,
        execute_request,
    },
    volume_state::{check_snapshot_list, read_confirmed_volume, wait_for_record},
};
use crate::{
    actor::{edit_effects, run_until_client_exit},
    context::Context,
    failure::Failure,
    pin::{check_resolved_snapshot, find_resumed_snapshot},
};

/// Follows an owner's refusal of a request.
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_snapshots))
        .routes(routes!(create_snapshot))
        .routes(routes!(delete_snapshot))
        .routes(routes!(diff_snapshots))
}

impl From<SnapshotError> for Failure {
    fn from(error: SnapshotError) -> Self {
        let code = match error {
            SnapshotError::MissingSeparator(_) | SnapshotError::InvalidName(_) => {
                ErrorCode::InvalidRequest
            }
            SnapshotError::NotFound(_) => ErrorCode::NotFound,
            SnapshotError::RevertRunning => ErrorCode::Contended,
            SnapshotError::AlreadyExists(_) => ErrorCode::AlreadyExists,
            SnapshotError::TooMany(_) | SnapshotError::VolumeTooLarge { .. } => {
                ErrorCode::LimitExceeded
            }
            SnapshotError::Damaged(_) => ErrorCode::SnapshotDamaged,
            SnapshotError::OutdatedRecord => ErrorCode::NeedsRebuild,
            SnapshotError::UnconfirmedList => ErrorCode::VolumeUnavailable,
        };
        Self::new(code, format!("{error}; see `mirrorvol snapshot list`"))
    }
}

/// The last block of a snapshot of `size_bytes` may be partial.
fn to_byte_range(extent: Extent, size_bytes: u64) -> ByteRange {
    let offset_bytes = extent.first_block * BLOCK_LENGTH;
    let length_bytes = size_bytes.min(extent.get_end() * BLOCK_LENGTH) - offset_bytes;
    ByteRange { offset_bytes, length_bytes }
}

pub fn describe_snapshot(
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
    let is_open = list.open_creations.contains_key(&name);
    let creation = match is_open {
        true => CreationState::Unconfirmed,
        false if list.may_drop_import(snapshot) => CreationState::Pending,
        false => CreationState::Complete,
    };
    SnapshotStatus {
        id: id.to_string(),
        content_id: snapshot.get_content_id().to_string(),
        size_bytes,
        group_id: snapshot.group_id.as_deref().map(format_group_id),
        creation,
        is_damaged,
        lost_ranges,
        attachments,
        ..describe_pending((&name, &created_millis))
    }
}

fn describe_pending((name, &created_millis): (&Name, &u64)) -> SnapshotStatus {
    let (name, creation) = (name.clone(), CreationState::Pending);
    let (id, size_bytes, is_damaged, lost_ranges, attachments) = Default::default();
    SnapshotStatus {
        name,
        id,
        content_id: String::new(),
        size_bytes,
        used_bytes: None,
        group_id: None,
        group_snapshots: Vec::new(),
        created_millis,
        creation,
        is_damaged,
        lost_ranges,
        attachments,
    }
}

/// Lists a volume's snapshots, oldest first.
#[utoipa::path(get, path = LIST_SNAPSHOTS.path, params(("volume" = String, Path)), responses((status = OK, body = Vec<SnapshotStatus>)))]
async fn list_snapshots(
    State(context): State<Arc<Context>>,
    Path(volume): Path<Name>,
) -> Reply<Vec<SnapshotStatus>> {
    Ok(Json(read_snapshots(&context, &volume, |_| true).await?))
}

pub async fn read_snapshots(
    context: &Context,
    volume: &Name,
    is_selected: impl Fn(&SnapshotStatus) -> bool,
) -> Result<Vec<SnapshotStatus>, Failure> {
    let record = read_confirmed_volume(context, volume).await?;
    let mut snapshots = describe_snapshots(context, &record, &list_attachments(context).await?)?;
    snapshots.retain(is_selected);
    add_details(context, snapshots.iter_mut().map(|status| (volume, status)).collect(), false)
        .await;
    Ok(snapshots)
}

/// Fails if the volume's snapshots are unknown.
pub fn describe_snapshots(
    context: &Context,
    record: &VolumeRecord,
    attachments: &[SnapshotAttachment],
) -> Result<Vec<SnapshotStatus>, Failure> {
    check_snapshot_list(context, record)?;
    let list = &record.snapshots;
    let published = list.published.iter().map(|it| describe_snapshot(list, it, attachments));
    Ok(published.chain(list.iterate_pending().map(describe_pending)).collect())
}

/// Takes a snapshot. It holds every write that was acknowledged before this request.
#[utoipa::path(post, path = CREATE_SNAPSHOT.path, params(("volume" = String, Path)), request_body = CreateSnapshot, responses((status = OK, body = SnapshotStatus)))]
async fn create_snapshot(
    State(context): State<Arc<Context>>,
    Path(volume): Path<Name>,
    Json(CreateSnapshot { name }): Json<CreateSnapshot>,
) -> Reply<SnapshotStatus> {
    let creation = Arc::new(Creation { name, created_millis: get_request_time_millis() });
    // The client may thaw its file system when it exits, so a later snapshot must not count as its own.
    let execution = run_until_client_exit(execute_creation(&context, &volume, &creation)).await;
    execution.ok_or_else(|| {
        edit_effects(|effects| effects.has_record_write = true);
        Failure::new(ErrorCode::Unavailable, "the client has exited")
    })??;
    let confirmed = creation.clone();
    let confirm = move |record: &mut VolumeRecord| {
        let snapshot = confirmed.confirm_snapshot(&mut record.snapshots);
        let snapshot = snapshot.ok_or_else(|| SnapshotError::NotFound(confirmed.name.clone()))?;
        Ok(SnapshotRequest::Confirm(snapshot.id))
    };
    let list =
        execute_request(&context, &volume, Instant::now() + REQUEST_TIMEOUT, confirm).await?;
    let snapshot = creation.find_snapshot(&list);
    let snapshot = snapshot.ok_or_else(|| SnapshotError::NotFound(creation.name.clone()))?;
    context.publish_volume_event(&volume, format!("snapshot {} created", snapshot.name));
    Ok(Json(describe_snapshot(&list, snapshot, &[])))
}

/// With a snapshot, the first overwrite or trim of each block needs space.
pub fn check_space(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let state = context.watcher.read_state();
    let nodes = record.membership.assignments.iter().map(|assignment| &assignment.node);
    let full_nodes = Vec::from_iter(nodes.filter(|node| is_node_full(&state.view, node)));
    let other_count = record.membership.assignments.len() - full_nodes.len();
    if full_nodes.is_empty() || other_count >= record.specification.min_write_replicas {
        return Ok(());
    }
    let nodes = Vec::from_iter(full_nodes.into_iter().map(Name::as_str)).join(", ");
    let message = format!(
        "volume {} has replicas on full nodes ({nodes}), where a snapshot would make its overwrites \
         and trims fail; free space first, see `mirrorvol node list`",
        record.name
    );
    Err(Failure::new(ErrorCode::InsufficientCapacity, message))
}

pub fn check_requested_area(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let Some(area) = record.snapshots.requested_area else { return Ok(()) };
    let mut extended = record.clone();
    extended.volume.snapshot_area = Some(area);
    Ok(check_file_size_limits(&context.watcher.read_state().view, &extended)?)
}

async fn execute_creation(
    context: &Arc<Context>,
    volume: &Name,
    creation: &Arc<Creation>,
) -> Result<(), Failure> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    loop {
        let (submitted, shared_context) = (creation.clone(), context.clone());
        let add_request = move |record: &mut VolumeRecord| {
            check_space(&shared_context, record)?;
            let new_area = SnapshotArea::for_format(shared_context.metadata.get_active_format());
            let request = submitted.submit_request(record, new_area)?;
            check_requested_area(&shared_context, record)?;
            Ok(request)
        };
        let list = execute_request(context, volume, deadline, add_request).await?;
        if creation.find_snapshot(&list).is_some() {
            return Ok(());
        }
        // The owner cannot write, or has found a conflict that the next attempt reports.
        sleep(RETRY_DELAY).await;
        if Instant::now() >= deadline {
            return Err(abandon_request(context, volume).await);
        }
    }
}

/// Deletes a snapshot, which ends its exports. Its space is freed in the background.
#[utoipa::path(delete, path = DELETE_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
) -> Reply<Empty> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let Some(id) = resolve_deletion(&context, &volume, &name).await? else {
        return Ok(Json(Empty {}));
    };
    let deleted_name = name.clone();
    let add_request = move |record: &mut _| match request_deletion(record, &deleted_name)? {
        found if found == id => Ok(SnapshotRequest::Delete(id)),
        _ => Err(SnapshotError::NotFound(deleted_name.clone()).into()),
    };
    // Deletions of one snapshot share their request, so another one may have withdrawn it.
    let is_listed = |list: SnapshotList| list.published.iter().any(|snapshot| snapshot.id == id);
    while is_listed(
        execute_guarded_request(&context, &volume, deadline, Some(id), add_request.clone()).await?,
    ) {
        sleep(RETRY_DELAY).await;
        if Instant::now() >= deadline {
            return Err(abandon_request(&context, &volume).await);
        }
    }
    context.publish_volume_event(&volume, format!("snapshot {name} deleted"));
    remove_attachments(&context, |entry| entry.volume == volume && entry.snapshot_id == id).await?;
    Ok(Json(Empty {}))
}

/// Withdraws a pending creation of `name`, and returns `None` if that has left no snapshot.
async fn resolve_deletion(
    context: &Context,
    volume: &Name,
    name: &Name,
) -> Result<Option<SnapshotId>, Failure> {
    let is_pending = |list: &SnapshotList| list.iterate_pending().any(|(other, _)| other == name);
    context.metadata.read_snapshot_record(volume).await?;
    let withdraw = |record: &mut VolumeRecord| {
        check_snapshot_list(context, record)?;
        let id = record.snapshots.find_snapshot(name).ok().map(|snapshot| snapshot.id);
        if id.is_some() || is_pending(&record.snapshots) {
            check_resolved_snapshot(name, id)?;
        }
        record.snapshots.withdraw_creation(name);
        Ok(())
    };
    let list = context.update_volume(volume, withdraw).await?.record.snapshots;
    if !is_pending(&list) {
        // An owner may have executed the request of an earlier attempt after its withdrawal.
        if let (Err(_), Some(id)) = (list.find_snapshot(name), find_resumed_snapshot()) {
            if list.is_provisional {
                return Err(describe_timeout(volume));
            }
            remove_attachments(context, |it| it.volume == *volume && it.snapshot_id == id).await?;
            return Ok(None);
        }
        return Ok(Some(list.find_snapshot(name)?.id));
    }
    let find_outcome = |VolumeRecord { snapshots, .. }: &VolumeRecord| {
        (!is_pending(snapshots) && !snapshots.is_unconfirmed)
            .then(|| snapshots.find_snapshot(name).ok().map(|it| it.id))
    };
    let outcome = wait_for_record(context, volume, REQUEST_TIMEOUT, find_outcome).await;
    outcome.ok_or_else(|| describe_timeout(volume))
}

/// Lists the ranges that changed between `base` and the snapshot, at a granularity of 4 KiB.
#[utoipa::path(get, path = DIFF_SNAPSHOTS.path, params(("volume" = String, Path), ("snapshot" = String, Path), DiffSnapshots), responses((status = OK, body = Vec<ByteRange>)))]
async fn diff_snapshots(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
    Query(DiffSnapshots { base, offset_bytes, base_id, snapshot_id }): Query<DiffSnapshots>,
) -> Reply<Vec<ByteRange>> {
    context.metadata.read_snapshot_record(&volume).await?;
    let record = context.read_volume(&volume).await?.record;
    let list = &record.snapshots;
    let (old, new) = (record.resolve_snapshot(&base)?, record.resolve_snapshot(&name)?);
    for (snapshot, expected_id) in [(old, base_id), (new, snapshot_id)] {
        if let Some(id) = expected_id.filter(|id| *id != snapshot.id.to_string()) {
            let message =
                format!("snapshot {} no longer has the id {id}; start again", snapshot.name);
            return Err(Failure::new(ErrorCode::Conflict, message));
        }
    }
    if !list.published.iter().skip_while(|other| *other != old).any(|other| other == new) {
        let message = format!("snapshot {base} is newer than {name}; name the older one first");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    if offset_bytes >= new.size_bytes {
        return Ok(Json(Vec::new()));
    }
    let Range { start, end } = cover_bytes(&(offset_bytes..new.size_bytes)).to_range();
    let reader = SnapshotReader::new(context.owners.clone(), record.clone(), REQUEST_TIMEOUT);
    let blocks = reader.find_changes(old, new, start..end).await.map_err(|error| match error {
        SnapshotReadError::Removed(cause) => cause.into(),
        error => Failure::new(ErrorCode::Unavailable, error.to_string()),
    })?;
    let ranges = blocks.iterate_ranges(start..end).take(MAX_DIFF_RANGE_COUNT);
    let ranges = ranges.map(|run| to_byte_range(Extent::from_range(run), new.size_bytes));
    Ok(Json(ranges.collect()))
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        counter::Epoch,
        format::{ActiveFormat, Feature, Format},
    };

    use super::*;

    #[test]
    fn last_import_is_pending_until_a_writable_owner_lists_it() {
        let format = ActiveFormat::new(Format::NEWEST);
        let published = Vec::from_iter((1..=2).map(|id| Snapshot {
            id: SnapshotId(id),
            name: format!("backup-{id}").parse().unwrap(),
            size_bytes: 512,
            created_millis: 0,
            epoch: Epoch(1),
            origin_id: Some(format.gate_value(Feature::Reverts, SnapshotId(id + 10)).unwrap()),
            group_id: None,
        }));
        for (is_provisional, expected) in
            [(true, CreationState::Pending), (false, CreationState::Complete)]
        {
            let list =
                SnapshotList { published: published.clone(), is_provisional, ..Default::default() };
            let states = published.iter().map(|it| describe_snapshot(&list, it, &[]).creation);
            assert_eq!(Vec::from_iter(states), [CreationState::Complete, expected]);
        }
    }
}
