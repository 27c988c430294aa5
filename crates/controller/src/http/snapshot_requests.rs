//! Has a volume's owner execute one request in the volume's record.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    id::Name,
    record::VolumeRecord,
    snapshot::{SnapshotError, SnapshotList, SnapshotRequest},
};
use tokio::{sync::oneshot, time::Instant};

use super::{attachments::wait_for_record, volumes::check_available};
use crate::{
    context::Context,
    failure::Failure,
    http::volume_pin::inherit_pin,
    ownership::{Claim, Ownership},
};

/// How long the owner gets to execute a request, and the nodes to serve a comparison.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the list once the request that `add_request` adds and returns has left the record. The
/// request is withdrawn at `deadline`, and also if this future is dropped because its client is gone.
pub async fn execute_request(
    context: &Arc<Context>,
    volume: &Name,
    deadline: Instant,
    add_request: impl Fn(&mut VolumeRecord) -> Result<SnapshotRequest, SnapshotError>
    + Send
    + Sync
    + 'static,
) -> Result<SnapshotList, Failure> {
    let (context, volume) = (context.clone(), volume.clone());
    let (_client_guard, client_exit) = oneshot::channel::<()>();
    let task = tokio::spawn(inherit_pin(async move {
        context.metadata.check_cluster().await?;
        let mut added = None;
        let change = |record: &mut VolumeRecord| {
            check_available(&context, record)?;
            added = Some((add_request(record)?, Claim::new(&context, record.volume.id)));
            Ok(())
        };
        let stored = context.update_volume(&volume, change).await?;
        let (request, claim) = added.expect("the change has succeeded");
        let ownership = stored.record.owner.is_none().then(|| Ownership::acquire(&context, stored));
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
            record.snapshots.requests.retain(|other| *other != request);
            Ok(())
        };
        context.update_volume(&volume, withdraw).await?;
        Err(describe_timeout(&volume))
    }));
    task.await.map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?
}

async fn wait_for_answer(
    context: &Context,
    volume: &Name,
    request: &SnapshotRequest,
    deadline: Instant,
) -> Option<SnapshotList> {
    let find_answer = |record: &VolumeRecord| {
        (!record.snapshots.requests.contains(request)).then(|| record.snapshots.clone())
    };
    wait_for_record(context, volume, deadline - Instant::now(), find_answer).await
}

pub fn describe_timeout(volume: &Name) -> Failure {
    let message = format!(
        "volume {volume} did not change its snapshots within {REQUEST_TIMEOUT:?}. It must be \
         writable and have free space: see `mirrorvol volume status {volume}`, and check `mirrorvol \
         snapshot list {volume}` before you try again"
    );
    Failure::new(ErrorCode::Unavailable, message)
}
