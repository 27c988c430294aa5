//! The source of new clones, the request to flatten one, and the guard of the snapshots that they need.
//!
//! Invariant: a clone's record and a deletion of its source are both written under the allocation
//! lock, each after a check of the view for the other. So no clone outlives its source.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    extract::{Path, State},
};
use futures_util::{StreamExt, stream};
use mirrorvol_api::{ErrorCode, VolumeStatus, routes::FLATTEN_VOLUME};
use mirrorvol_core::{
    clones::{CloneParent, CloneState},
    format::{Feature, Gated},
    id::{Name, SnapshotId, VolumeId, join_names},
    record::VolumeRecord,
    snapshot::{SnapshotArea, SnapshotName},
};
use mirrorvol_policy::{
    assessment::is_metadata_outdated,
    clones::{SourceError, check_source, find_parent_record, list_dependent_clones},
};
use utoipa_axum::routes;

use super::{ApiRouter, Reply, unrecorded_replicas::list_unrecorded_replicas};
use crate::{
    allocation::{AllocationGuard, lock_allocations},
    context::Context,
    failure::Failure,
    pin::check_resolved_snapshot,
    replicas::MAX_CONCURRENT_NODES,
};

const MAX_LISTED_CLONE_COUNT: usize = 100;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(flatten_volume))
}

/// Lifts the rate limit of a clone's copy. Its status shows when it no longer needs its source.
#[utoipa::path(post, path = FLATTEN_VOLUME.path, params(("volume" = String, Path)), responses((status = OK, body = VolumeStatus)))]
async fn flatten_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<VolumeStatus> {
    context.metadata.check_cluster().await?;
    let request_copy = |record: &mut VolumeRecord| {
        if let Some(state) = record.clone_state.as_mut().filter(|state| !state.is_flat()) {
            state.is_urgent = true;
        }
        Ok(())
    };
    let stored = context.update_volume(&name, request_copy).await?;
    Ok(Json(context.describe_volume(&stored.record)))
}

/// The snapshot from which one request creates clones.
pub struct Source {
    state: Gated<CloneState>,
    pub area: SnapshotArea,
}

fn reject_source(name: impl std::fmt::Display, error: SourceError) -> Failure {
    let message = format!("cannot clone {name}: {error}");
    let code = match error {
        SourceError::Snapshot(error) => Failure::from(error).0.code,
        SourceError::Deleting => ErrorCode::NotFound,
        SourceError::Unconfirmed => ErrorCode::Conflict,
        SourceError::Provisional => ErrorCode::VolumeUnavailable,
        SourceError::ChainTooDeep { .. } => ErrorCode::LimitExceeded,
        SourceError::Incomplete => ErrorCode::SnapshotDamaged,
    };
    Failure::new(code, message)
}

impl Source {
    /// Resolves `VOLUME@SNAPSHOT` to ids.
    pub async fn resolve_name(context: &Context, text: &str) -> Result<Self, Failure> {
        let format = context.metadata.get_active_format();
        format.require_feature(Feature::Clones)?;
        let name: SnapshotName = text.parse()?;
        context.metadata.read_snapshot_record(&name.volume).await?;
        let record = context.read_volume(&name.volume).await?.record;
        let snapshot = check_source(&context.watcher.read_state().view, &record, &name.snapshot);
        let snapshot = snapshot.map_err(|error| reject_source(&name, error))?;
        check_resolved_snapshot(&name.snapshot, Some(snapshot.id))?;
        let (parent, area) = CloneParent::new(
            &record,
            snapshot,
            SnapshotArea::for_format(context.metadata.get_active_format()),
        );
        let state = CloneState::for_new_clone(parent, format);
        Ok(Self { state: format.gate_value(Feature::Clones, state)?, area })
    }

    /// Returns the size of the clones.
    pub fn choose_size(&self, requested_bytes: Option<u64>) -> Result<u64, Failure> {
        let parent = &self.state.parent;
        let (size_bytes, max_bytes) =
            (requested_bytes.unwrap_or(parent.size_bytes), parent.get_max_clone_bytes());
        if (parent.size_bytes..=max_bytes).contains(&size_bytes) {
            return Ok(size_bytes);
        }
        let message = format!(
            "invalid size {size_bytes}: a clone of {parent} has {} to {max_bytes} bytes",
            parent.size_bytes
        );
        Err(Failure::new(ErrorCode::InvalidRequest, message))
    }

    /// Returns the state of a new clone. Requires the allocation lock until its record is written.
    pub fn check_unchanged(&self, context: &Context) -> Result<Gated<CloneState>, Failure> {
        let (view, parent) = (&context.watcher.read_state().view, &self.state.parent);
        let record =
            find_parent_record(view, parent).filter(|it| parent.find_snapshot(it).is_some());
        let snapshot = (record.ok_or(SourceError::Deleting))
            .and_then(|record| check_source(view, record, &parent.snapshot_name));
        snapshot.map(|_| self.state.clone()).map_err(|error| reject_source(parent, error))
    }
}

/// Like `lock_unneeded_snapshots`, for the deletion of a volume. One without a snapshot area needs no
/// lock, since the deletion is conditional on its record.
pub async fn lock_unneeded_volume<'a>(
    context: &'a Context,
    record: &VolumeRecord,
) -> Result<Option<AllocationGuard<'a>>, Failure> {
    let is_outdated = is_metadata_outdated(&context.watcher.read_state().view, record);
    if record.volume.snapshot_area.is_none() && !is_outdated {
        return Ok(None);
    }
    lock_unneeded_snapshots(context, record.volume.id, None).await.map(Some)
}

/// Fails if a clone needs `snapshot` of `volume`, or any of its snapshots if that is `None`. Otherwise
/// the deletion must be written with the returned guard.
pub async fn lock_unneeded_snapshots(
    context: &Context,
    volume: VolumeId,
    snapshot: Option<SnapshotId>,
) -> Result<AllocationGuard<'_>, Failure> {
    let is_selected = |parent: &CloneParent| {
        parent.volume_id == volume && snapshot.is_none_or(|id| parent.snapshot_id == id)
    };
    let unrecorded = list_unrecorded_clones(context).await?;
    if let Some((name, parent)) = unrecorded.iter().find(|(_, parent)| is_selected(parent)) {
        let message = format!(
            "snapshot {parent} may be needed by clone {name}, which has replicas but no record in \
             etcd; start all nodes, then run `mirrorvol cluster rebuild`"
        );
        return Err(Failure::new(ErrorCode::NeedsRebuild, message));
    }
    let guard = lock_allocations(context).await?;
    let clones = list_dependent_clones(&context.watcher.read_state().view, is_selected);
    if clones.is_empty() {
        return Ok(guard);
    }
    let mut names = join_names(clones.iter().take(MAX_LISTED_CLONE_COUNT));
    if clones.len() > MAX_LISTED_CLONE_COUNT {
        names += &format!(" and {} more", clones.len() - MAX_LISTED_CLONE_COUNT);
    }
    let subject = if snapshot.is_some() { "the snapshot" } else { "a snapshot of the volume" };
    let message = format!(
        "{subject} is needed by these clones: {names}. Nothing was deleted: run `mirrorvol volume \
         flatten NAME... --wait` and resolve any quarantined replica of them, or delete them"
    );
    Err(Failure::new(ErrorCode::InUse, message))
}

/// Returns the clones whose record etcd has lost. That needs a restart of etcd, so a node process
/// without such a replica is not asked again until the next one.
async fn list_unrecorded_clones(context: &Context) -> Result<Vec<(Name, CloneParent)>, Failure> {
    if !context.metadata.get_active_format().is_enabled(Feature::Clones) {
        return Ok(Vec::new());
    }
    let terms = context.metadata.check_cluster().await?.terms;
    let (nodes, known_ids) = {
        let (view, surveyed) = (&context.watcher.read_state().view, context.surveyed_nodes.lock());
        let processes = view.nodes.iter().filter_map(|(name, node)| {
            let key = (node.get_live_process()?.incarnation, terms.first, terms.last.rebuilt_at_ms);
            (surveyed.get(name) != Some(&key)).then(|| (name.clone(), key))
        });
        let ids = view.volumes.values().map(|stored| stored.record.volume.id);
        (Vec::from_iter(processes), &BTreeSet::from_iter(ids))
    };
    let surveys = stream::iter(nodes).map(|(node, key)| async move {
        let clones = list_unrecorded_replicas(context, &node, known_ids).await?.into_iter();
        let clones = Vec::from_iter(
            clones.filter_map(|it| Some((it.label.name.clone(), it.label.get_parent()?.clone()))),
        );
        if clones.is_empty() {
            context.surveyed_nodes.lock().insert(node, key);
        }
        Some(clones)
    });
    let results: Vec<_> = surveys.buffer_unordered(MAX_CONCURRENT_NODES).collect().await;
    Ok(results.into_iter().flatten().flatten().collect())
}
