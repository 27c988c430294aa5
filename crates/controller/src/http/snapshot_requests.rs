//! Has a volume's owner execute one request in the volume's record.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    id::{Name, SnapshotId},
    record::VolumeRecord,
    snapshot::{SnapshotList, SnapshotRequest},
};
use tokio::{sync::oneshot, time::Instant};

use super::{
    clones::lock_unneeded_snapshots,
    volume_state::{check_available, check_snapshot_list, wait_for_record},
};
use crate::{
    context::Context,
    failure::Failure,
    ownership::{Claim, Ownership},
    pin::inherit_pin,
};

/// How long the owner gets to execute a request, and the nodes to serve a comparison.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the list once the request that `add_request` adds and returns has left the record. The
/// request is withdrawn at `deadline`, and also if this future is dropped because its client is gone.
/// The deadline moves while the owner frees the slot or the blocks that a creation needs.
pub async fn execute_request(
    context: &Arc<Context>,
    volume: &Name,
    deadline: Instant,
    add_request: impl Fn(&mut VolumeRecord) -> Result<SnapshotRequest, Failure> + Send + Sync + 'static,
) -> Result<SnapshotList, Failure> {
    execute_guarded_request(context, volume, deadline, None, add_request).await
}

/// Like `execute_request`. It fails instead while a clone needs `deleted_id`.
pub async fn execute_guarded_request(
    context: &Arc<Context>,
    volume: &Name,
    deadline: Instant,
    deleted_id: Option<SnapshotId>,
    add_request: impl Fn(&mut VolumeRecord) -> Result<SnapshotRequest, Failure> + Send + Sync + 'static,
) -> Result<SnapshotList, Failure> {
    let (context, volume) = (context.clone(), volume.clone());
    let (_client_guard, client_exit) = oneshot::channel::<()>();
    let task = tokio::spawn(inherit_pin(async move {
        context.metadata.read_snapshot_record(&volume).await?;
        let mut added = None;
        let change = |record: &mut VolumeRecord| {
            check_available(&context, record)?;
            check_snapshot_list(&context, record)?;
            added = Some((add_request(record)?, Claim::new(&context, record.volume.id)));
            Ok(())
        };
        let stored = if deleted_id.is_some() {
            let volume_id = context.read_volume(&volume).await?.record.volume.id;
            let guard = lock_unneeded_snapshots(&context, volume_id, deleted_id).await?;
            context.update_volume_with(&guard.metadata, &volume, change).await?
        } else {
            context.update_volume(&volume, change).await?
        };
        let (request, claim) = added.expect("the change has succeeded");
        let ownership =
            stored.record.membership.owner.is_none().then(|| Ownership::acquire(&context, stored));
        // If the owner releases the volume or dies without answering, the reconciler must acquire it.
        drop(claim);
        let answer = async {
            tokio::select! {
                answer = wait_for_answer(&context, &volume, &request, deadline) => answer,
                _ = client_exit => None,
            }
        };
        let answer = answer.shared();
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
            let list = &mut record.snapshots;
            if deleted_id.is_some() && list.requests.contains(&request) {
                // An owner may have begun the deletion, so no clone is created until one has published.
                (list.is_provisional, list.is_loss_scan_pending) = (true, true);
            }
            list.requests.retain(|other| *other != request);
            Ok(())
        };
        context.update_volume(&volume, withdraw).await?;
        Err(abandon_request(&context, &volume).await)
    }));
    task.await.map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?
}

async fn wait_for_answer(
    context: &Context,
    volume: &Name,
    request: &SnapshotRequest,
    mut deadline: Instant,
) -> Option<SnapshotList> {
    let mut progress = None;
    loop {
        let find_change = |VolumeRecord { snapshots, .. }: &VolumeRecord| {
            let has_changed = snapshots.reclaim_progress.is_some_and(|it| Some(it) != progress);
            (has_changed || is_answered(snapshots, request)).then(|| snapshots.clone())
        };
        let time_limit = deadline - Instant::now();
        let list = wait_for_record(context, volume, time_limit, find_change).await?;
        if is_answered(&list, request) {
            return Some(list);
        }
        (progress, deadline) = (list.reclaim_progress, Instant::now() + REQUEST_TIMEOUT);
    }
}

/// A rebuild removes the requests, and only a writable owner's list shows that a snapshot is gone.
fn is_answered(list: &SnapshotList, request: &SnapshotRequest) -> bool {
    let is_unproven = |id| {
        (list.is_unconfirmed || list.is_provisional) && list.published.iter().all(|it| it.id != id)
    };
    !list.requests.contains(request)
        && !matches!(*request, SnapshotRequest::Delete(id) if is_unproven(id))
}

/// Follows the refusal or withdrawal of a request. A repetition with the same `Idempotency-Key` then
/// submits it again.
pub async fn abandon_request(context: &Context, volume: &Name) -> Failure {
    let result = context.metadata.forget_writes::<VolumeRecord>(volume).await;
    result.map_or_else(Failure::from, |()| describe_timeout(volume))
}

pub fn describe_timeout(volume: &Name) -> Failure {
    let message = format!(
        "volume {volume} did not change its snapshots within {REQUEST_TIMEOUT:?}. It must be \
         writable and have free space: see `mirrorvol volume status {volume}`, and check `mirrorvol \
         snapshot list {volume}` before you try again"
    );
    Failure::new(ErrorCode::Unavailable, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletion_is_answered_only_by_the_list_of_a_writable_owner() {
        let request = SnapshotRequest::Delete(SnapshotId(1));
        let mut rebuilt = SnapshotList::default();
        rebuilt.note_rebuild();
        let provisional = SnapshotList { is_provisional: true, ..SnapshotList::default() };
        let lists = [rebuilt, provisional, SnapshotList::default()];
        assert_eq!(lists.map(|list| is_answered(&list, &request)), [false, false, true]);
    }
}
