//! Which snapshots can be cloned, which ones clones need, and the status of a clone.

use mirrorvol_api::{CloneStatus, VolumeStatus};
use mirrorvol_core::{
    block::BLOCK_LENGTH,
    clones::{CloneParent, CloneState},
    id::{Name, SnapshotId, VolumeId, join_names},
    record::VolumeRecord,
    snapshot::{Snapshot, SnapshotError, SnapshotRequest},
};

use crate::{observations::is_metadata_outdated, view::View};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SourceError {
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("it is being deleted")]
    Deleting,
    #[error("its creation is unconfirmed; take another snapshot")]
    Unconfirmed,
    #[error(
        "the volume's snapshots may have changed, and no writable owner has confirmed them since; \
         make the volume writable as `mirrorvol volume status` advises"
    )]
    Provisional,
    #[error("it has lost blocks, which no clone could copy; see `mirrorvol snapshot list`")]
    Incomplete,
}

/// Returns snapshot `name`, if nothing that was requested or begun so far can delete it.
pub fn check_source<'a>(
    view: &View,
    record: &'a VolumeRecord,
    name: &Name,
) -> Result<&'a Snapshot, SourceError> {
    if is_metadata_outdated(view, record) {
        return Err(SnapshotError::OutdatedRecord.into());
    }
    let (snapshot, list) = (record.resolve_snapshot(name)?, &record.snapshots);
    if list.requests.contains(&SnapshotRequest::Delete(snapshot.id)) {
        Err(SourceError::Deleting)
    } else if list.open_creations.contains_key(name) {
        Err(SourceError::Unconfirmed)
    } else if list.is_provisional {
        Err(SourceError::Provisional)
    } else if list.lost_ranges.contains_key(&snapshot.id) {
        Err(SourceError::Incomplete)
    } else {
        Ok(snapshot)
    }
}

/// Returns the volumes that need a snapshot which `is_selected` accepts. An outdated record may lack
/// a promotion, so it does not show that its clone is flat.
pub fn list_dependent_clones(view: &View, is_selected: impl Fn(&CloneParent) -> bool) -> Vec<Name> {
    let is_dependent = |record: &&VolumeRecord| {
        record.clone_state.as_ref().is_some_and(|state| is_selected(&state.parent))
            && (record.is_parent_pinned() || is_metadata_outdated(view, record))
    };
    let records = view.volumes.values().map(|stored| &stored.record);
    records.filter(is_dependent).map(|record| record.name.clone()).collect()
}

/// Names the clones that would lose their parent with the snapshots `lost_ids` of `volume`.
pub fn find_clone_loss_warning(
    view: &View,
    volume: VolumeId,
    lost_ids: &[SnapshotId],
) -> Option<String> {
    let clones = list_dependent_clones(view, |it| {
        it.volume_id == volume && lost_ids.contains(&it.snapshot_id)
    });
    (!clones.is_empty()).then(|| {
        format!(
            "These clones still need a snapshot that is lost, and reads of the blocks that they have \
             not copied will fail: {}.",
            join_names(&clones)
        )
    })
}

/// Finds the parent's volume by its id, since it may have been renamed.
pub fn find_parent_record<'a>(view: &'a View, parent: &CloneParent) -> Option<&'a VolumeRecord> {
    let candidates = view.volumes.get(&parent.volume_name).into_iter().chain(view.volumes.values());
    candidates.map(|stored| &stored.record).find(|record| record.volume.id == parent.volume_id)
}

/// Returns why the copy of a clone cannot finish.
pub fn find_copy_error(view: &View, record: &VolumeRecord) -> Option<String> {
    let state = record.clone_state.as_ref().filter(|state| !state.is_flat())?;
    // While the cursor is unknown, the clone may be flat and its parent long deleted.
    let is_missing = state.progress.cursor.is_some()
        && find_parent_record(view, &state.parent).is_none_or(|it| state.parent.is_lost(it));
    let missing_error = is_missing.then(|| "the parent snapshot is missing or damaged".into());
    missing_error.or_else(|| state.progress.error.clone())
}

pub fn describe_clone(view: &View, record: &VolumeRecord) -> Option<CloneStatus> {
    let state = record.clone_state.as_deref()?;
    let CloneState { parent, is_urgent, progress } = state;
    let parent_record = record.needs_parent().then(|| find_parent_record(view, parent)).flatten();
    let volume_name = parent_record.map_or(&parent.volume_name, |it| &it.name);
    Some(CloneStatus {
        source: format!("{volume_name}@{}", parent.snapshot_name),
        source_id: parent.snapshot_id.to_string(),
        is_flat: state.is_flat(),
        total_bytes: parent.size_bytes,
        finished_bytes: progress.cursor.map(|it| parent.size_bytes.min(it * BLOCK_LENGTH)),
        is_urgent: *is_urgent,
        error: find_copy_error(view, record),
    })
}

/// Adds the error of a clone's copy to the reason and the options.
pub fn explain_copy_error(status: &mut VolumeStatus) {
    let Some(CloneStatus { source, error: Some(error), .. }) = &status.clone else { return };
    let other_reason = status.reason.take().map(|reason| format!("{reason}; ")).unwrap_or_default();
    status.reason = Some(format!("{other_reason}its copy from {source} has stopped: {error}"));
    let volume = source.split('@').next().unwrap_or_default();
    status.options.push(format!(
        "See `mirrorvol volume status {volume}` and `mirrorvol node list`. The copy resumes once the \
         snapshot is readable and this volume's nodes have space. Reads of blocks that neither \
         volume can supply fail until they are overwritten, which in turn fails while this \
         volume has snapshots."
    ));
}
