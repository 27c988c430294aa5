//! One snapshot, and the snapshots of all volumes.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{
    ErrorCode, MAX_SNAPSHOT_LIMIT, SnapshotQuery, SnapshotStatus, VolumeSnapshot,
    routes::{GET_SNAPSHOT, LIST_ALL_SNAPSHOTS},
};
use mirrorvol_core::{
    id::Name,
    labels::has_labels,
    snapshot::{SnapshotError, SnapshotName},
};
use utoipa_axum::routes;

use super::{
    ApiRouter, RepeatedQuery, Reply,
    labels::check_selectors,
    snapshot_attachments::list_attachments,
    snapshot_details::add_details,
    snapshots::{describe_snapshots, read_snapshots},
};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_snapshot)).routes(routes!(list_all_snapshots))
}

/// Returns one snapshot.
#[utoipa::path(get, path = GET_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), responses((status = OK, body = SnapshotStatus)))]
async fn get_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
) -> Reply<SnapshotStatus> {
    let snapshot = read_snapshots(&context, &volume, |it| it.name == name).await?.pop();
    Ok(Json(snapshot.ok_or(SnapshotError::NotFound(name))?))
}

/// Lists the snapshots of all volumes, ordered by the volume's name and then by their own. It fails
/// rather than omit those of a volume whose snapshots are unknown.
#[utoipa::path(get, path = LIST_ALL_SNAPSHOTS.path, params(SnapshotQuery), responses((status = OK, body = Vec<VolumeSnapshot>)))]
async fn list_all_snapshots(
    State(context): State<Arc<Context>>,
    RepeatedQuery(SnapshotQuery { label, after, limit }): RepeatedQuery<SnapshotQuery>,
) -> Reply<Vec<VolumeSnapshot>> {
    if !(1..=MAX_SNAPSHOT_LIMIT).contains(&limit) {
        let message = format!("limit is {limit}: choose 1 to {MAX_SNAPSHOT_LIMIT}");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    check_selectors(&label)?;
    let after = after.map(|text| text.parse::<SnapshotName>()).transpose()?;
    let after = after.as_ref().map(|name| (&name.volume, &name.snapshot));
    context.metadata.check_cluster().await?;
    let attachments = list_attachments(&context).await?;
    let volumes = Vec::from_iter(context.watcher.read_state().view.volumes.values().cloned());
    let records = volumes.iter().map(|stored| &stored.record).filter(|record| {
        after.is_none_or(|(volume, _)| record.name >= *volume)
            && has_labels(record.get_labels(), &label)
    });
    let mut page = Vec::new();
    for record in records {
        if page.len() >= limit {
            break;
        }
        let mut snapshots =
            describe_snapshots(&context, record, &attachments).map_err(|failure| {
                Failure::new(failure.0.code, format!("volume {}: {failure}", record.name))
            })?;
        snapshots.retain(|snapshot| Some((&record.name, &snapshot.name)) > after);
        snapshots.sort_by(|first, second| first.name.cmp(&second.name));
        page.extend(snapshots.into_iter().map(|snapshot| VolumeSnapshot {
            volume: record.name.clone(),
            volume_id: record.volume.id.to_string(),
            snapshot,
        }));
    }
    page.truncate(limit);
    add_details(&context, page.iter_mut().map(|it| (&it.volume, &mut it.snapshot)).collect(), true)
        .await;
    Ok(Json(page))
}
