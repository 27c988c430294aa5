//! Makes the end of an attachment take effect, through its gateway or through the replicas.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    attachment::{Enforcement, Revocation},
    coordinator::CloseReason,
    counter::Epoch,
    id::{AttachmentId, Name, join_names},
    message::AdminRequest,
    record::{Availability, OwnerKind, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::GatewayRegistration;
use mirrorvol_policy::{assessment::is_marked_outdated, lineage::Answer};

use super::attachments::{probe_gateways, wait_for_record};
use crate::{
    context::Context,
    failure::Failure,
    ownership::Ownership,
    replicas::{call_node, query_replica, query_replicas},
};

/// How long a gateway gets to confirm a revocation that a takeover can enforce too.
const SHORT_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it gets for the revocation of a reader, which never interrupts a writer.
const LONG_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TAKEOVER_ATTEMPTS: usize = 5;
const RELAY_INTERVAL: Duration = Duration::from_secs(2);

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
    if let Err(failure) = fence_unknown_owner(context, &stored.record).await {
        return Ok(Err(failure));
    }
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
    let Some(pending) = stored.record.iter_pending_revocations(id).next() else {
        return Ok(Ok(()));
    };
    relay_revocations(context, &stored.record).await;
    Ok(Err(explain_pending_revocation(name, pending)))
}

/// Repeats `relay_revocations` until the owner confirms them, because the command that added them
/// may have been interrupted or have reached no node. A notice is idempotent, so this needs no leader.
pub async fn relay_pending_revocations(context: Arc<Context>) {
    let is_owner_awaited = |record: &&VolumeRecord| {
        let owner = record.owner.as_ref().map(|owner| &owner.name);
        record.iter_pending_revocations(None).any(|revocation| Some(&revocation.gateway) == owner)
    };
    loop {
        tokio::time::sleep(RELAY_INTERVAL).await;
        let records: Vec<_> = {
            let view = &context.watcher.read_state().view;
            if view.outdated_reason.is_some() {
                continue;
            }
            view.volumes.values().map(|it| &it.record).filter(is_owner_awaited).cloned().collect()
        };
        join_all(records.iter().map(|record| relay_revocations(&context, record))).await;
    }
}

/// Tells the owner through its nodes, which it reaches while it serves any client. That confirms
/// nothing, because the gateway does not store the notice.
async fn relay_revocations(context: &Context, record: &VolumeRecord) {
    let Some(owner) = &record.owner else { return };
    let (volume, notice) = (record.volume.id, record.build_revocation_notice());
    let request = AdminRequest::RelayRevocations { volume, owner_id: owner.id, notice };
    let calls = record.assignments.iter().map(|it| call_node(context, &it.node, request.clone()));
    tokio::time::timeout(SHORT_CONFIRMATION_TIMEOUT, join_all(calls)).await.ok();
}

/// Takes the volume over if it has no owner and still has `epoch`. After a loss of etcd, only a later
/// epoch on the replicas keeps a stopped gateway from restoring its saved clients.
pub async fn end_idle_epoch(
    context: &Arc<Context>,
    name: &Name,
    epoch: Option<Epoch>,
) -> Result<(), Failure> {
    let stored = context.read_volume(name).await?;
    if stored.record.owner.is_none() && Some(stored.record.epoch) == epoch {
        fence_owner(context, stored).await?;
    }
    Ok(())
}

/// Fails unless the end of attachment `id`, or of all ended ones, would outlast a loss of etcd.
pub async fn persist_revocations(
    context: &Arc<Context>,
    name: &Name,
    id: Option<AttachmentId>,
) -> Result<(), Failure> {
    let find_unsaved = |record: &VolumeRecord| record.iter_unsaved_revocations(id).next().cloned();
    let await_save = async |version, time_limit| {
        let is_saved = |it: &VolumeRecord| it.version >= version && find_unsaved(it).is_none();
        wait_for_record(context, name, time_limit, |it| is_saved(it).then_some(())).await;
        context.read_volume(name).await
    };
    let can_fence =
        |record: &VolumeRecord| record.can_fence_for(record.iter_unsaved_revocations(id));
    let mut stored = context.read_volume(name).await?;
    if let Some(Revocation { gateway, .. }) = find_unsaved(&stored.record)
        && context.metadata.get_entry::<GatewayRegistration>(&gateway).await?.is_some()
    {
        let timeout = if can_fence(&stored.record) {
            SHORT_CONFIRMATION_TIMEOUT
        } else {
            LONG_CONFIRMATION_TIMEOUT
        };
        stored = await_save(stored.record.version, timeout).await?;
    }
    for _ in 0..MAX_TAKEOVER_ATTEMPTS {
        if find_unsaved(&stored.record).is_none() {
            break;
        }
        if !can_fence(&stored.record) {
            let is_safe = can_interrupt_owner(context, &stored.record, id).await?;
            stored = context.read_volume(name).await?;
            if !is_safe {
                break;
            }
        }
        let version = stored.record.version;
        let has_finished = fence_owner(context, stored).await?;
        stored = await_save(version, SHORT_CONFIRMATION_TIMEOUT).await?;
        if has_finished {
            break;
        }
    }
    let Some(Revocation { id, gateway, .. }) = find_unsaved(&stored.record) else { return Ok(()) };
    let message = format!(
        "attachment {id} has ended, but a loss of etcd would give volume {name} back to its client: \
         neither the state_dir of gateway {gateway} nor the replicas have stored the end. Stop that \
         client, or see `mirrorvol cluster status` and that gateway's log, and repeat this command"
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
}

/// Returns whether a takeover may store the end of the reader `id`, or of all readers. The writer's
/// gateway needs etcd to acquire the volume again, so it must first answer a probe.
async fn can_interrupt_owner(
    context: &Context,
    record: &VolumeRecord,
    id: Option<AttachmentId>,
) -> Result<bool, Failure> {
    let Some(owner) = record.owner.as_ref().filter(|it| it.kind == OwnerKind::Gateway) else {
        return Ok(true);
    };
    if record.iter_unsaved_revocations(id).any(|revocation| revocation.gateway == owner.name) {
        return Ok(false);
    }
    let has_answered = |it: &VolumeRecord| it.attachments.find_probe_answer(&owner.name).is_some();
    probe_gateways(context, &record.name, has_answered).await?;
    let present = context.read_volume(&record.name).await?.record;
    Ok(has_answered(&present) || present.owner != record.owner)
}

/// Fences, at the replicas, an owner that a rebuilt or refused record does not name. Returns whether
/// a successor may await a rebuild: the volume is refused, or has no replica.
pub async fn fence_unknown_owner(
    context: &Context,
    record: &VolumeRecord,
) -> Result<bool, Failure> {
    let rebuild_epoch = record.find_unenforced_rebuild().filter(|_| !is_marked_outdated(record));
    if rebuild_epoch.is_none() && !is_marked_outdated(record) {
        return Ok(false);
    }
    let mut nodes: Vec<_> = record.assignments.iter().map(|entry| entry.node.clone()).collect();
    nodes.retain(|node| {
        !context.watcher.read_state().view.nodes.get(node).is_some_and(|it| it.is_removed)
    });
    let volume = record.volume.id;
    let answers = query_replicas(context, nodes, volume).await;
    let fences = answers.values().filter_map(Answer::get_details).map(|it| it.fence.epoch);
    let highest_epoch = fences.max();
    let epoch = rebuild_epoch.unwrap_or(highest_epoch.unwrap_or_default().get_next());
    let mut unfenced_nodes = Vec::new();
    for (node, answer) in &answers {
        let is_fenced = match answer {
            Answer::Replica(details) if details.fence.epoch < epoch => {
                let request = AdminRequest::FenceReplica { volume, epoch };
                // A new owner may have raised the fence meanwhile.
                call_node(context, node, request).await.is_ok()
                    || (query_replica(context, node, volume).await.get_details())
                        .is_some_and(|details| details.fence.epoch >= epoch)
            }
            Answer::Replica(_) | Answer::Missing => true,
            Answer::Unreachable(_) => false,
        };
        unfenced_nodes.extend((!is_fenced).then(|| node.clone()));
    }
    if unfenced_nodes.len() < record.min_write_replicas {
        return Ok(is_marked_outdated(record) || highest_epoch.is_none());
    }
    let message = format!(
        "a client from before the rebuild may still use volume {} through {}. Start those nodes, or \
         run `mirrorvol node remove` for each that is lost for good, and repeat this command",
        record.name,
        join_names(&unfenced_nodes)
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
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
    let mut revocations =
        acquired.iter_pending_revocations(None).chain(acquired.iter_unsaved_revocations(None));
    if acquired.has_fenced_former_owners(&status.availability) && revocations.next().is_some() {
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
