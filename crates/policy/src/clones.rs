//! Which snapshots can be cloned, which ones clones need, and the status of a clone.

use mirrorvol_api::{CloneStatus, VolumeStatus};
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    clones::{CloneParent, CloneState},
    id::{Name, SnapshotId, VolumeId, join_names},
    record::VolumeRecord,
    snapshot::{Snapshot, SnapshotError, SnapshotRequest},
};

pub use crate::losses::list_unreadable_snapshots;
use crate::{observations::is_metadata_outdated, view::View};

/// The most parents that one read of a new clone can need. Each adds a round trip.
pub const MAX_CHAIN_DEPTH: usize = 64;
const MAX_LISTED_RANGE_COUNT: usize = 8;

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
    #[error(
        "it ends a chain of {MAX_CHAIN_DEPTH} clones that are not flat, which is the limit; run \
         `mirrorvol volume flatten {volume} --wait` first"
    )]
    ChainTooDeep { volume: Name },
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
    } else if list.lost_ranges.contains_key(&snapshot.id)
        || !list_inherited_losses(view, record).is_empty()
    {
        Err(SourceError::Incomplete)
    } else if iterate_unflat_clones(view, record).nth(MAX_CHAIN_DEPTH - 1).is_some() {
        Err(SourceError::ChainTooDeep { volume: record.name.clone() })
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

/// Yields the state of `record`, of its parent's volume and so on, up to the first that needs no parent.
/// Each comes with the record of that parent.
fn iterate_unflat_clones<'a>(
    view: &'a View,
    record: &'a VolumeRecord,
) -> impl Iterator<Item = (&'a CloneState, Option<&'a VolumeRecord>)> {
    let find_link = |record: &'a VolumeRecord| {
        let state = record.clone_state.as_deref().filter(|state| !state.is_flat())?;
        Some((state, find_parent_record(view, &state.parent)))
    };
    std::iter::successors(find_link(record), move |link| find_link(link.1?))
}

/// Returns the blocks that an ancestor has lost, and that the copies have yet to pass. The clone and
/// each of its snapshots lack them, unless a write has replaced them.
pub fn list_inherited_losses(view: &View, record: &VolumeRecord) -> BlockSet {
    let (mut losses, mut blocks) = (BlockSet::default(), 0..u64::MAX);
    for (state, parent_record) in iterate_unflat_clones(view, record) {
        // While the cursor is unknown, the clone may be flat.
        let Some(cursor) = state.progress.cursor else { break };
        let parent = &state.parent;
        blocks = parent.get_layout().clip_blocks(blocks, cursor);
        let lost_extents = match parent_record.filter(|it| !parent.is_lost(it)) {
            Some(it) => parent.find_snapshot(it).map(|found| it.snapshots.list_lost_extents(found)),
            None => (!state.is_at_last_block()).then(|| vec![Extent::from_range(blocks.clone())]),
        };
        for extent in lost_extents.into_iter().flatten() {
            losses.insert_range(
                extent.first_block.max(blocks.start)..extent.get_end().min(blocks.end),
            );
        }
    }
    losses
}

/// Returns why the copy of a clone cannot finish.
pub fn find_copy_error(view: &View, record: &VolumeRecord) -> Option<String> {
    let state = record.clone_state.as_ref().filter(|state| !state.is_flat())?;
    // After a rebuild or a promotion, the clone may be flat and its parent long deleted.
    let is_missing = state.progress.cursor.is_some()
        && !state.is_at_last_block()
        && find_parent_record(view, &state.parent).is_none_or(|it| state.parent.is_lost(it));
    let missing_error = is_missing.then(|| "the parent snapshot is missing or damaged".into());
    missing_error.or_else(|| state.progress.error.clone())
}

pub fn describe_clone(view: &View, record: &VolumeRecord) -> Option<CloneStatus> {
    let state = record.clone_state.as_deref()?;
    let CloneState { parent, is_urgent, progress, .. } = state;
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
         snapshot is readable and this volume's nodes have space. It ends once all replicas are \
         in sync. Reads of blocks that neither volume can supply fail until they are \
         overwritten, which in turn fails while this volume has snapshots."
    ));
}

/// Adds the way to give up the blocks that an ancestor has lost. It needs no change of that ancestor.
pub fn explain_inherited_losses(view: &View, record: &VolumeRecord, status: &mut VolumeStatus) {
    let losses = list_inherited_losses(view, record);
    let mut runs = losses.iterate_ranges(0..u64::MAX).map(|run| {
        let [start, end] =
            [run.start, run.end].map(|block| record.volume.size_bytes.min(block * BLOCK_LENGTH));
        format!("{} bytes at offset {start}", end - start)
    });
    let mut ranges = Vec::from_iter(runs.by_ref().take(MAX_LISTED_RANGE_COUNT));
    if ranges.is_empty() {
        return;
    }
    ranges.extend(runs.next().map(|_| "more, which are listed after these".into()));
    let volume = &record.name;
    let snapshot_steps = match record.snapshots.published.is_empty() {
        true => String::new(),
        false => format!(
            " First save each snapshot of {volume} with `mirrorvol volume export {volume}@SNAPSHOT \
             --output FILE --skip-corrupt-blocks`, and delete it; treat any clone of it like this one."
        ),
    };
    status.options.push(format!(
        "An ancestor has lost blocks within: {}. To give them up, overwrite those that the guest \
         cannot read. The copy then finishes, and releases the parent.{snapshot_steps}",
        ranges.join(", ")
    ));
}
