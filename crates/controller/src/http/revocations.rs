//! Makes the end of an attachment take effect, through its gateway or through the replicas.

use std::{sync::Arc, time::Duration};

use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    attachment::{Enforcement, Revocation},
    coordinator::CloseReason,
    id::{AttachmentId, Name},
    record::{Availability, StoredRecord, VolumeRecord},
};

use super::attachments::wait_for_record;
use crate::{context::Context, failure::Failure, ownership::Ownership};

/// How long a gateway gets to confirm a revocation that a takeover can enforce too.
const SHORT_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it gets for the revocation of a reader, which never interrupts a writer.
const LONG_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TAKEOVER_ATTEMPTS: usize = 5;

/// Enforces the revocation of attachment `id`, or all revocations. The inner result is an error if
/// a client may still be served.
pub async fn enforce_revocations(
    context: &Arc<Context>,
    name: &Name,
    id: Option<AttachmentId>,
) -> Result<Result<(), Failure>, Failure> {
    let await_confirmation = async |time_limit| {
        let is_complete = |it: &VolumeRecord| it.plan_enforcement(id) == Enforcement::Complete;
        wait_for_record(context, name, time_limit, |it| is_complete(it).then_some(())).await;
        context.read_volume(name).await
    };
    let mut stored = context.read_volume(name).await?;
    if let Enforcement::AwaitGateway { can_fence } = stored.record.plan_enforcement(id) {
        let timeout =
            if can_fence { SHORT_CONFIRMATION_TIMEOUT } else { LONG_CONFIRMATION_TIMEOUT };
        stored = await_confirmation(timeout).await?;
    }
    for _ in 0..MAX_TAKEOVER_ATTEMPTS {
        match stored.record.plan_enforcement(id) {
            Enforcement::Complete | Enforcement::AwaitGateway { can_fence: false } => break,
            Enforcement::AwaitGateway { can_fence: true } | Enforcement::FenceOwner => {}
        }
        let has_finished = fence_owner(context, stored).await?;
        stored = await_confirmation(SHORT_CONFIRMATION_TIMEOUT).await?;
        if has_finished {
            break;
        }
    }
    let pending = stored.record.iter_pending_revocations(id).next();
    Ok(pending.map_or(Ok(()), |revocation| Err(explain_pending_revocation(name, revocation))))
}

/// Returns false if another owner came between. A gateway takes the volume back for the clients
/// that it still has.
async fn fence_owner(context: &Arc<Context>, stored: StoredRecord) -> Result<bool, Failure> {
    let ownership = Ownership::acquire(context, stored);
    let result = ownership
        .wait_for_step("the takeover", |status| status.availability != Availability::Starting)
        .await?;
    ownership.release().await;
    let status = match result {
        Ok(status) => status,
        Err(reason @ (CloseReason::Deleted | CloseReason::MetadataOutdated)) => {
            return Err(reason.into());
        }
        Err(_) => return Ok(false),
    };
    let acquired = &status.record;
    if acquired.has_fenced_former_owners(&status.availability)
        && acquired.iter_pending_revocations(None).next().is_some()
    {
        let confirm = |record: &mut VolumeRecord| {
            if record.volume.id == acquired.volume.id {
                record.attachments.confirm_revocations_before(acquired.epoch);
            }
            Ok(())
        };
        context.update_volume(&acquired.name, confirm).await?;
    }
    Ok(true)
}

fn explain_pending_revocation(name: &Name, Revocation { id, gateway, .. }: &Revocation) -> Failure {
    let message = format!(
        "attachment {id} has ended, but its client may still use volume {name}: neither gateway \
         {gateway} nor the replicas have confirmed the end. Stop that client, or see `mirrorvol \
         cluster status` and repeat this command"
    );
    Failure::new(ErrorCode::Unavailable, message)
}
