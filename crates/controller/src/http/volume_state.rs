//! Reads, checks and awaits the state of one volume, for the handlers that change it.

use std::time::Duration;

use axum::Json;
use mirrorvol_api::{ErrorCode, VolumeState, VolumeStatus};
use mirrorvol_core::{
    attachment::Attachment,
    id::{Name, join_names},
    record::{OwnerKind, StoredRecord, VolumeRecord},
    snapshot::SnapshotError,
};
use mirrorvol_policy::reverts::lacks_backup_content;
use tokio::time::{Instant, sleep, timeout};

use super::Reply;
use crate::{
    context::Context,
    failure::Failure,
    member_lag::survey_members,
    ownership::{OwnerLiveness, read_owner_liveness},
    pin::check_pinned_id,
};

/// A gateway releases a volume shortly after its last client has exited.
const DETACH_TIMEOUT: Duration = Duration::from_secs(2);
const DETACH_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub async fn read_status(context: &Context, name: &Name) -> Reply<VolumeStatus> {
    survey_members(context, |record| record.name == *name).await;
    Ok(Json(context.describe_volume(&context.read_volume(name).await?.record)))
}

/// Returns the first result of `find` for the view's record, or `None` after `time_limit`.
pub async fn wait_for_record<T>(
    context: &Context,
    name: &Name,
    time_limit: Duration,
    find: impl Fn(&VolumeRecord) -> Option<T>,
) -> Option<T> {
    let mut changes = context.watcher.subscribe_to_changes();
    let find_now = || {
        let state = context.watcher.read_state();
        let record = &state.view.volumes.get(name)?.record;
        check_pinned_id(record).ok().and_then(|()| find(record))
    };
    let wait = async { while find_now().is_none() && changes.changed().await.is_ok() {} };
    timeout(time_limit, wait).await.ok();
    find_now()
}

pub fn check_available(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    let (name, status) = (&record.name, context.describe_volume(record));
    if let (VolumeState::Unavailable, Some(reason)) = (status.state, status.reason) {
        let message =
            format!("volume {name} is unavailable: {reason}; see `mirrorvol volume status {name}`");
        return Err(Failure::new(ErrorCode::VolumeUnavailable, message));
    }
    Ok(())
}

pub fn check_backup_complete(record: &VolumeRecord) -> Result<(), Failure> {
    if !lacks_backup_content(record) {
        return Ok(());
    }
    let message = format!(
        "volume {name} may lack a part of its backup, since the import has not finished; see \
         `mirrorvol volume status {name}`",
        name = record.name
    );
    Err(Failure::new(ErrorCode::Conflict, message))
}

/// Returns a record that has no attachment, and that no live gateway owns.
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

/// Fails if the record's list of snapshots may differ from the volume's.
pub fn check_snapshot_list(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    context.check_record_current(record)?;
    if !record.snapshots.is_unconfirmed {
        return Ok(());
    }
    let names = join_names(record.snapshots.published.iter().map(|snapshot| &snapshot.name));
    let message = format!("{}. The unconfirmed list has [{names}]", SnapshotError::UnconfirmedList);
    Err(Failure::new(ErrorCode::VolumeUnavailable, message))
}

/// Returns a record that passes `check_snapshot_list`. After a rebuild, it waits briefly for an owner.
pub async fn read_confirmed_volume(
    context: &Context,
    name: &Name,
) -> Result<VolumeRecord, Failure> {
    let mut record = context.read_volume(name).await?.record;
    if record.snapshots.is_unconfirmed {
        context.metadata.read_snapshot_record(name).await?;
        record = context.read_volume(name).await?.record;
    }
    check_snapshot_list(context, &record).map(|()| record)
}

pub async fn check_detached(context: &Context, record: &VolumeRecord) -> Result<(), Failure> {
    context.check_record_current(record)?;
    if let Some(attachment) = record.attachments.iter_all().next() {
        let Attachment { id, gateway, principal, .. } = attachment;
        let message = format!(
            "volume {name} has a client on {gateway} ({principal}, attachment {id}); disconnect it \
             first, or run `mirrorvol volume detach {name}`",
            name = record.name
        );
        return Err(Failure::new(ErrorCode::Attached, message));
    }
    if let Some(owner) =
        record.membership.owner.as_ref().filter(|owner| owner.kind == OwnerKind::Gateway)
        && matches!(
            read_owner_liveness(context, record).await?,
            OwnerLiveness::Registered | OwnerLiveness::HeardByNodes
        )
    {
        let message =
            format!("volume {} has a client on {}; disconnect it first", record.name, owner.name);
        return Err(Failure::new(ErrorCode::Attached, message));
    }
    Ok(())
}
