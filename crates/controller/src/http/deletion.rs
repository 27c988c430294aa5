//! The deletion of one volume, or of many.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use futures_util::{StreamExt, stream};
use mirrorvol_api::{
    DeleteVolume, DeleteVolumes, DeletedVolumes, DeletionFailure, Empty, ErrorCode,
    VolumeReference,
    routes::{DELETE_VOLUME, DELETE_VOLUMES, MAX_DELETE_COUNT},
};
use mirrorvol_core::{
    attachment::Command,
    id::Name,
    record::{StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{WriteOutcome, find_attempt};
use mirrorvol_policy::{assessment::is_marked_outdated, rebuild_names::find_unapplied_name};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    attachment_commands::{fence_refused_volume, wait_for_stored_list, write_command},
    clones::lock_unneeded_volume,
    snapshot_attachments::remove_attachments,
    volume_pin::find_removed_record,
    volume_state::read_detached_volume,
};
use crate::{
    context::Context,
    failure::Failure,
    pin::{check_resolved_volume, find_pinned_id, run_with_pin},
    reconciler::MAX_CONCURRENT_WRITES,
    replicas::query_replicas,
    tombstone::build_tombstone,
};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(delete_volume)).routes(routes!(delete_volumes))
}

/// Deletes a volume. Its space is freed in the background.
#[utoipa::path(delete, path = DELETE_VOLUME.path, params(("volume" = String, Path), DeleteVolume), responses((status = OK, body = Empty)))]
pub async fn delete_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Query(request): Query<DeleteVolume>,
) -> Reply<Empty> {
    context.metadata.check_cluster().await?;
    match find_removed_record(find_pinned_id())? {
        Some(record) => finish_deletion(&context, &record).await?,
        None => execute_deletion(&context, &name, &request).await?,
    }
    Ok(Json(Empty {}))
}

fn index_records<'a>(
    records: impl Iterator<Item = &'a VolumeRecord>,
) -> HashMap<VolumeReference, &'a VolumeRecord> {
    let list_entries = |record: &'a VolumeRecord| {
        let (name, id) = (record.name.clone(), record.volume.id);
        [VolumeReference::Name(name), VolumeReference::Id(id)].map(|it| (it, record))
    };
    records.flat_map(list_entries).collect()
}

/// Deletes each of the volumes that it can, and lists the failures of the others.
#[utoipa::path(post, path = DELETE_VOLUMES.path, request_body = DeleteVolumes, responses((status = OK, body = DeletedVolumes)))]
async fn delete_volumes(
    State(context): State<Arc<Context>>,
    Json(DeleteVolumes { volumes, force }): Json<DeleteVolumes>,
) -> Reply<DeletedVolumes> {
    if !(1..=MAX_DELETE_COUNT).contains(&volumes.len()) {
        let message =
            format!("the request has {} volumes: give 1 to {MAX_DELETE_COUNT}", volumes.len());
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    let references = volumes.iter().map(|text| text.parse::<VolumeReference>());
    let references = (references.collect::<Result<Vec<_>, _>>())
        .map_err(|error| Failure::new(ErrorCode::InvalidRequest, error.to_string()))?;
    context.metadata.check_cluster().await?;
    let deleted_records =
        find_attempt().map(|attempt| attempt.list_deleted_entries()).transpose()?;
    let deleted = index_records(deleted_records.iter().flatten());
    let stored_records =
        Vec::from_iter(context.watcher.read_state().view.volumes.values().cloned());
    let present = index_records(stored_records.iter().map(|it| &it.record));

    let (context, request, mut seen_ids) = (&context, &DeleteVolume { force }, HashSet::new());
    let mut deletions = Vec::new();
    for (volume, reference) in volumes.into_iter().zip(references) {
        let is_target = |record: &&VolumeRecord| {
            matches!(reference, VolumeReference::Id(_)) || check_resolved_volume(record).is_ok()
        };
        let [deleted, present] =
            [&deleted, &present].map(|records| records.get(&reference).copied().filter(is_target));
        if deleted.or(present).is_some_and(|record| !seen_ids.insert(record.volume.id)) {
            let message = format!("volume {volume} is named twice; name each volume once");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        deletions.push(async move {
            let result = match (deleted, present) {
                (Some(record), _) => finish_deletion(context, record).await,
                (None, Some(record)) => {
                    run_with_pin(record.volume.id, execute_deletion(context, &record.name, request))
                        .await
                }
                (None, None) => Err(Failure::from_unknown_name("volume", &volume)),
            };
            result.err().map(|Failure(error)| DeletionFailure { volume, error })
        });
    }
    // In order, a volume that waits for its client would keep the later ones from starting.
    let numbered =
        deletions.into_iter().enumerate().map(|(index, it)| async move { (index, it.await) });
    let mut results: Vec<_> = stream::iter(Vec::from_iter(numbered))
        .buffer_unordered(MAX_CONCURRENT_WRITES)
        .collect()
        .await;
    results.sort_by_key(|&(index, _)| index);
    let volume_count = results.len();
    let failures = Vec::from_iter(results.into_iter().filter_map(|(_, failure)| failure));
    // A stored response must not hide an outcome that a repetition can resolve.
    if let Some(DeletionFailure { error, .. }) = failures.iter().find(|it| {
        matches!(it.error.code, ErrorCode::EtcdUnavailable | ErrorCode::RequestInProgress)
    }) {
        return Err(Failure(error.clone()));
    }
    Ok(Json(DeletedVolumes { deleted_count: volume_count - failures.len(), failures }))
}

async fn execute_deletion(
    context: &Arc<Context>,
    name: &Name,
    request: &DeleteVolume,
) -> Result<(), Failure> {
    const MAX_ATTEMPTS: usize = 20;
    if request.force {
        // No client is detached for a deletion that is then refused.
        lock_unneeded_volume(context, &context.read_volume(name).await?.record).await?;
    }
    for _ in 0..MAX_ATTEMPTS {
        let stored = if request.force {
            let record = context.read_volume(name).await?.record;
            if !is_marked_outdated(&record) && !record.attachments.is_empty() {
                write_command(context, name, &Command::Detach(None)).await?;
            }
            context.read_volume(name).await?
        } else {
            let record = context.read_volume(name).await?.record;
            context.check_record_current(&record).map_err(|mut failure| {
                failure.0.message += ". The name may belong to a live successor of a deleted volume, \
                                      so delete it only as the rebuild's report advises";
                failure
            })?;
            read_detached_volume(context, name).await?
        };
        if stored.record.snapshots.is_unconfirmed && !request.force {
            let message = format!(
                "volume {name} may have snapshots that are not listed since a rebuild or a \
                 promotion; wait until it is readable, or use --force"
            );
            return Err(Failure::new(ErrorCode::VolumeUnavailable, message));
        }
        if let Some(snapshot) = stored.record.snapshots.published.first().filter(|_| !request.force)
        {
            let message = format!(
                "volume {name} has snapshot {}; delete its snapshots first, or use --force",
                snapshot.name
            );
            return Err(Failure::new(ErrorCode::HasSnapshots, message));
        }
        let is_obsolete = is_marked_outdated(&stored.record);
        if is_obsolete {
            check_recorded_name(context, &stored.record).await?;
            fence_refused_volume(context, &stored.record).await?;
        } else if stored.record.attachments.is_empty() {
            wait_for_stored_list(context, name).await?;
        } else {
            continue;
        }
        if remove_record(context, &stored, is_obsolete).await? {
            return Ok(());
        }
    }
    let message =
        format!("volume {name} changed during each of {MAX_ATTEMPTS} attempts; try again");
    Err(Failure::new(ErrorCode::Contended, message))
}

/// Fails if the volume of a refused `record` was renamed after etcd's backup. The operator then knows it
/// by another name, and may mean the volume that took this one.
async fn check_recorded_name(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let nodes = record.membership.assignments.iter().map(|entry| entry.node.clone()).collect();
    let answers = query_replicas(context, nodes, record.volume.id).await;
    let replicas = Vec::from_iter(answers.values().filter_map(|it| it.get_details().cloned()));
    let Some(new_name) = find_unapplied_name(record, &replicas) else { return Ok(()) };
    let message = format!(
        "the outdated record {} belongs to the volume with id {}, which was renamed to {new_name}. \
         Nothing was deleted: run `mirrorvol cluster rebuild --yes` first",
        record.name, record.volume.id
    );
    Err(Failure::new(ErrorCode::NeedsRebuild, message))
}

/// Returns false if the record has changed since it was read.
pub async fn delete_record(context: &Context, stored: &StoredRecord) -> Result<bool, Failure> {
    remove_record(context, stored, false).await
}

async fn remove_record(
    context: &Context,
    stored: &StoredRecord,
    is_obsolete: bool,
) -> Result<bool, Failure> {
    let tombstone = build_tombstone(context, &stored.record).await?;
    let guard = lock_unneeded_volume(context, &stored.record).await?;
    let metadata = guard.as_ref().map_or(&context.metadata, |guard| &guard.metadata);
    let outcome = metadata.delete_record(stored, &tombstone, is_obsolete).await?;
    drop(guard);
    match outcome {
        WriteOutcome::Written { .. } => {}
        WriteOutcome::Conflict(Some(_)) => return Ok(false),
        // A missing key shows a deletion only if etcd has not lost its data.
        WriteOutcome::Conflict(None) => _ = context.metadata.check_cluster().await?,
    }
    finish_deletion(context, &stored.record).await.map(|()| true)
}

async fn finish_deletion(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let name = &record.name;
    context.publish_volume_event(name, "deleted".into());
    if record.volume.snapshot_area.is_some() {
        let is_own = |id| record.snapshots.published.iter().any(|it| it.id == id);
        let has_successor = context.metadata.read_record(name).await?.is_some();
        remove_attachments(context, |entry| {
            entry.volume == *name && (!has_successor || is_own(entry.snapshot_id))
        })
        .await?;
    }
    Ok(())
}
