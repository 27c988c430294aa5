//! Limits the task of a request to the objects that its names first referred to.
//!
//! `Context` refuses every read or change of a record with another id, or with one that `If-Match` does
//! not list. Handlers check the other kinds of object.

use std::{collections::HashMap, sync::Arc};

use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    id::{AttachmentId, DiskId, Name, SnapshotId, VolumeId},
    record::VolumeRecord,
};
use mirrorvol_metadata::{Attempt, find_attempt, run_in_attempt};
use parking_lot::Mutex;

use crate::failure::Failure;

/// Ends the attachments in an evacuation's targets. A controller of 0.2.0 stores none, which must not
/// mean that the gateway had none.
pub const COMPLETE_LIST_MARKER: AttachmentId = AttachmentId(0);

pub struct VolumePin {
    /// The tags of `If-Match`, without their quotes. `None` accepts any volume.
    expected_tags: Option<Vec<String>>,
    id: Mutex<Option<VolumeId>>,
}

type ResolvedVolumes = HashMap<Name, Option<VolumeId>>;

tokio::task_local! {
    /// `None` or unset in a task that is not limited to one volume.
    static PIN: Option<Arc<VolumePin>>;
    /// The volume of each name in a request with an `Idempotency-Key`, at its first attempt.
    static RESOLVED_VOLUMES: Option<Arc<ResolvedVolumes>>;
}

fn get_pin() -> Option<Arc<VolumePin>> {
    PIN.try_with(Clone::clone).ok().flatten()
}

pub fn find_pinned_id() -> Option<VolumeId> {
    get_pin()?.get_id()
}

/// Lets a request that has found its volume deleted create another of that name.
pub fn reset_pinned_id() {
    get_pin().inspect(|pin| *pin.id.lock() = None);
}

/// Returns whether `If-Match` limits the request to existing volumes.
pub fn has_expected_tags() -> bool {
    get_pin().is_some_and(|pin| pin.expected_tags.is_some())
}

/// Shares the present request's pin and attempt with `future`, which will run in another task.
pub fn inherit_pin<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let volumes = RESOLVED_VOLUMES.try_with(Clone::clone).ok().flatten();
    PIN.scope(get_pin(), RESOLVED_VOLUMES.scope(volumes, run_in_attempt(find_attempt(), future)))
}

/// Limits `future` to volume `id`, in a request that concerns several.
pub fn run_with_pin<F: Future>(id: VolumeId, future: F) -> impl Future<Output = F::Output> {
    VolumePin::new(None, Some(id)).run_request(future)
}

pub fn check_pinned_id(record: &VolumeRecord) -> Result<(), Failure> {
    get_pin().map_or_else(|| check_resolved_volume(record), |pin| pin.check_record(record))
}

/// `volume_names` are the request's, in the order of its stored targets.
pub fn run_with_targets<F: Future>(
    attempt: Arc<Attempt>,
    volume_names: Vec<Name>,
    future: F,
) -> impl Future<Output = F::Output> {
    let ids = attempt.get_record().targets.volume_ids.iter().copied();
    let volumes = Arc::new(volume_names.into_iter().zip(ids).collect());
    RESOLVED_VOLUMES.scope(Some(volumes), run_in_attempt(Some(attempt), future))
}

/// Fails if the request has resolved the name of `record` to another volume, or to none.
pub fn check_resolved_volume(record: &VolumeRecord) -> Result<(), Failure> {
    let (name, id) = (&record.name, record.volume.id);
    match RESOLVED_VOLUMES.try_with(|it| it.as_ref()?.get(name).copied()).ok().flatten() {
        Some(resolved_id) if resolved_id != Some(id) => {
            let message = format!(
                "volume {name} with id {id} got that name after this request's first attempt, and \
                 was not changed"
            );
            Err(Failure::new(ErrorCode::NotFound, message))
        }
        _ => Ok(()),
    }
}

/// Fails unless `id` is the snapshot that the request's first attempt named. A pending one has no id.
pub fn check_resolved_snapshot(name: &Name, id: Option<SnapshotId>) -> Result<(), Failure> {
    let Some(attempt) = find_attempt() else { return Ok(()) };
    match attempt.get_record().targets.snapshot_id {
        Some(resolved_id) if id != Some(resolved_id) => {
            let message = format!(
                "snapshot {name} with id {resolved_id} no longer exists. The present snapshot of that \
                 name was not used"
            );
            Err(Failure::new(ErrorCode::NotFound, message))
        }
        // The first attempt may wait until an owner lists the snapshot.
        None if attempt.is_resumed() => {
            let message = format!(
                "snapshot {name} was not listed at this request's first attempt, and may be a later \
                 one; check it, and use a new Idempotency-Key"
            );
            Err(Failure::new(ErrorCode::Conflict, message))
        }
        _ => Ok(()),
    }
}

/// Returns the snapshot that an earlier attempt of the request has named.
pub fn find_resumed_snapshot() -> Option<SnapshotId> {
    find_attempt().filter(|it| it.is_resumed())?.get_record().targets.snapshot_id
}

/// Returns false for an attachment that the snapshot got after the request's first attempt.
pub fn is_resolved_attachment(id: AttachmentId) -> bool {
    find_attempt().is_none_or(|it| it.get_record().targets.attachment_ids.contains(&id))
}

/// Returns true for an attachment that the gateway of a resumed evacuation got after the first attempt.
pub fn is_later_attachment(id: AttachmentId) -> bool {
    find_attempt().is_some_and(|it| it.is_resumed())
        && is_resolved_attachment(COMPLETE_LIST_MARKER)
        && !is_resolved_attachment(id)
}

/// Fails if `node` has got `disk_id` after the request's first attempt.
pub fn check_resolved_disk(node: &Name, disk_id: Option<DiskId>) -> Result<(), Failure> {
    if find_attempt().is_none_or(|it| it.get_record().targets.disk_id == disk_id) {
        return Ok(());
    }
    let message = format!(
        "node {node} has another disk than at this request's first attempt; check it, and use a new \
         Idempotency-Key"
    );
    Err(Failure::new(ErrorCode::Conflict, message))
}

impl VolumePin {
    pub fn new(expected_tags: Option<Vec<String>>, id: Option<VolumeId>) -> Arc<Self> {
        Arc::new(Self { expected_tags, id: Mutex::new(id) })
    }

    pub fn get_id(&self) -> Option<VolumeId> {
        *self.id.lock()
    }

    pub fn run_request<F: Future>(self: Arc<Self>, future: F) -> impl Future<Output = F::Output> {
        PIN.scope(Some(self), future)
    }

    pub fn check_record(&self, record: &VolumeRecord) -> Result<(), Failure> {
        if self.get_id().is_none() {
            check_resolved_volume(record)?;
        }
        let (name, id) = (&record.name, record.volume.id);
        let (code, expected_id) = match &self.expected_tags {
            Some(tags) if !tags.iter().any(|tag| tag.eq_ignore_ascii_case(&id.to_string())) => {
                (ErrorCode::PreconditionFailed, tags.join(" or "))
            }
            _ => match *self.id.lock().get_or_insert(id) {
                pinned_id if pinned_id == id => return Ok(()),
                pinned_id => (ErrorCode::NotFound, pinned_id.to_string()),
            },
        };
        let message = format!(
            "volume {name} with id {expected_id} no longer exists or was renamed. The present volume \
             of that name has id {id}, and was not changed"
        );
        Err(Failure::new(code, message))
    }
}
