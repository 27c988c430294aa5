//! Attachments that reach one snapshot and nothing else.

mod former_heads;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use futures_util::{StreamExt, future::join_all, stream};
use mirrorvol_api::{
    AttachVolume, AttachmentStatus, DetachVolume, Empty, ErrorCode,
    routes::{ATTACH_SNAPSHOT, DETACH_SNAPSHOT},
};
use mirrorvol_core::{
    attachment::{Attachment, AttachmentState},
    id::Name,
};
use mirrorvol_metadata::{
    Entry, SnapshotAttachment, SnapshotSocket, Stored, WriteOutcome, run_in_attempt,
};
use mirrorvol_policy::status::describe_attachment;
use tokio::time::{sleep, timeout};
use utoipa_axum::routes;

use self::former_heads::wait_for_former_members;
use super::{
    ApiRouter, Reply,
    attachment_commands::{MAX_CONCURRENT_VOLUMES, supersede_head},
    attachment_requests::{SOCKET_TIMEOUT, build_attachment, check_socket, parse_id},
    idempotency::has_earlier_writes,
};
use crate::{
    context::Context,
    daemon_records::create_missing_records,
    failure::Failure,
    pin::{check_resolved_snapshot, is_later_attachment, is_resolved_attachment},
};

/// Bounds a gateway's listening sockets. Concurrent requests may exceed it by their number.
const MAX_GATEWAY_ATTACHMENT_COUNT: usize = 1024;
/// Covers the different rates of two machines' clocks.
const LEASE_MARGIN: Duration = Duration::from_millis(250);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(attach_snapshot)).routes(routes!(detach_snapshot))
}

/// Creates a read-only attachment of a snapshot, and returns once the gateway listens for it.
#[utoipa::path(post, path = ATTACH_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), request_body = AttachVolume, responses((status = OK, body = AttachmentStatus)))]
async fn attach_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, snapshot)): Path<(Name, Name)>,
    Json(request): Json<AttachVolume>,
) -> Reply<AttachmentStatus> {
    context.metadata.read_snapshot_record(&volume).await?;
    let record = context.read_volume(&volume).await?.record;
    let snapshot_id = record.resolve_snapshot(&snapshot)?.id;
    check_resolved_snapshot(&snapshot, Some(snapshot_id))?;
    let request = AttachVolume { is_read_only: true, ..request };
    let mut attachment = build_attachment(&context, request).await?;
    attachment.listed_epoch = record.membership.head.map(|head| head.epoch).unwrap_or_default();
    let (id, gateway) = (attachment.id, attachment.gateway.clone());
    let entry = SnapshotAttachment { volume: volume.clone(), snapshot, snapshot_id, attachment };
    let metadata = &context.metadata.create_idempotent_client();
    if metadata.list_snapshot_sockets(Some(&gateway)).await?.len() >= MAX_GATEWAY_ATTACHMENT_COUNT {
        let message = format!(
            "gateway {gateway} already has {MAX_GATEWAY_ATTACHMENT_COUNT} snapshot attachments, \
             which is the limit"
        );
        return Err(Failure::new(ErrorCode::LimitExceeded, message));
    }
    // A detach relies on the gateway's record.
    run_in_attempt(None, create_missing_records(&context)).await?;
    let socket = SnapshotSocket::new(entry.clone());
    // An equal entry may be that of an earlier attempt, whose answer was lost.
    if let WriteOutcome::Conflict(Some(other)) = metadata.create_entry(&socket).await?
        && !socket.is_same_attachment(&other.value)
    {
        let message = format!("gateway {gateway} already has an attachment {id}");
        return Err(Failure::new(ErrorCode::AlreadyExists, message));
    }

    let wait_for_socket = async {
        let mut watch = metadata.watch_entry::<SnapshotSocket>(socket.get_name());
        loop {
            let entry = watch.recv().await?.filter(|stored| !stored.value.is_detached());
            let attachment = entry.map(|stored| stored.value.target.attachment);
            if let Some(found) = attachment.filter(|it| it.socket.is_some()) {
                return Some(found);
            }
        }
    };
    let result =
        check_socket(&gateway, timeout(SOCKET_TIMEOUT, wait_for_socket).await.ok().flatten());
    match &result {
        Ok(attachment) => {
            let message = format!("an operator added {attachment} to snapshot {}", entry.snapshot);
            context.publish_volume_event(&volume, message);
        }
        Err(_) => {
            remove_attachments(&context, |it| it.volume == volume && it.attachment.id == id)
                .await?;
            metadata.forget_writes::<SnapshotSocket>(socket.get_name()).await?;
        }
    }
    Ok(Json(describe_attachment(&volume, &result?)))
}

/// Ends a snapshot's attachments. When it succeeds, their clients can no longer read.
#[utoipa::path(delete, path = DETACH_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path), DetachVolume), responses((status = OK, body = Empty)))]
async fn detach_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, snapshot)): Path<(Name, Name)>,
    Query(request): Query<DetachVolume>,
) -> Reply<Empty> {
    let id = parse_id(request.attachment)?;
    let is_selected = |entry: &SnapshotAttachment| {
        (&entry.volume, &entry.snapshot) == (&volume, &snapshot)
            && id.is_none_or(|id| id == entry.attachment.id)
            && is_resolved_attachment(entry.attachment.id)
    };
    let mut sockets = context.metadata.list_snapshot_sockets(None).await?;
    context.metadata.check_cluster().await?;
    sockets.retain(|stored| is_selected(&stored.value.target));
    if sockets.is_empty() && !has_earlier_writes() {
        let message = format!(
            "{volume}@{snapshot} has no such attachment; see `mirrorvol snapshot list {volume}`"
        );
        return Err(Failure::new(ErrorCode::NotFound, message));
    }
    end_attachments(&context, &sockets, || false).await?;
    context.publish_volume_event(&volume, format!("an operator detached snapshot {snapshot}"));
    Ok(Json(Empty {}))
}

pub async fn list_attachments(context: &Context) -> Result<Vec<SnapshotAttachment>, Failure> {
    let sockets = context.metadata.list_snapshot_sockets(None).await?;
    let sockets = sockets.into_iter().map(|stored| stored.value);
    Ok(sockets.filter(|socket| !socket.is_detached()).map(|socket| socket.target).collect())
}

/// Returns their number.
pub async fn end_gateway_attachments(
    context: &Arc<Context>,
    gateway: &Name,
) -> Result<usize, Failure> {
    let mut sockets = context.metadata.list_snapshot_sockets(Some(gateway)).await?;
    sockets.retain(|stored| !is_later_attachment(stored.value.target.attachment.id));
    let is_down = || !context.watcher.read_state().view.gateways.contains_key(gateway);
    end_attachments(context, &sockets, is_down).await?;
    Ok(sockets.len())
}

/// Returns once no client of `sockets` can read. If `is_gateway_down`, no confirmation is awaited.
async fn end_attachments(
    context: &Arc<Context>,
    sockets: &[Stored<SnapshotSocket>],
    is_gateway_down: impl Fn() -> bool,
) -> Result<(), Failure> {
    let time_limit = if is_gateway_down() { Duration::ZERO } else { SOCKET_TIMEOUT };
    let endings = sockets.iter().map(|stored| end_attachment(context, &stored.value, time_limit));
    let mut unconfirmed = BTreeMap::<_, Vec<_>>::new();
    for result in join_all(endings).await {
        if let Some(stored) = result? {
            unconfirmed.entry(stored.value.target.volume.clone()).or_default().push(stored);
        }
    }
    // A gateway of an earlier release has no lease. An evacuation must still end a dead one's entries.
    let is_evacuation = is_gateway_down();
    let revocations = stream::iter(unconfirmed).map(|(volume, sockets)| async move {
        let has_lease = |it: &Stored<SnapshotSocket>| {
            context
                .watcher
                .read_state()
                .leasing_gateways
                .contains(&it.value.target.attachment.gateway)
        };
        let result = match is_evacuation || sockets.iter().all(has_lease) {
            true => revoke_leases(context, &volume, &sockets).await,
            false => Err(Failure::new(
                ErrorCode::Unavailable,
                "it has not run since the upgrade was finalized",
            )),
        };
        result.map_err(|failure| {
            let Attachment { id, gateway, .. } = &sockets[0].value.target.attachment;
            let message = format!(
                "attachment {id} has ended, but its client may still read the snapshot: gateway \
                 {gateway} has not confirmed the end, and {}. Stop that client, delete the \
                 snapshot, or repeat this command. For a dead gateway, run `mirrorvol gateway \
                 evacuate {gateway}`",
                failure.0.message
            );
            Failure::new(ErrorCode::Unavailable, message)
        })
    });
    let results: Vec<_> = revocations.buffer_unordered(MAX_CONCURRENT_VOLUMES).collect().await;
    results.into_iter().try_for_each(|result| result)?;
    // A missing entry is a confirmation only if etcd has lost nothing.
    Ok(context.metadata.check_cluster().await.map(drop)?)
}

/// Stops the readers of `sockets`, which have ended in etcd, without their gateways. Each entry stays
/// until then, so that a repetition of a failed command finds it.
async fn revoke_leases(
    context: &Arc<Context>,
    volume: &Name,
    sockets: &[Stored<SnapshotSocket>],
) -> Result<(), Failure> {
    match supersede_head(context, volume).await {
        Err(failure) if failure.0.code != ErrorCode::NotFound => return Err(failure),
        Ok(Some((head, record))) => {
            let epochs = sockets.iter().map(|it| it.value.target.attachment.listed_epoch);
            let min_epoch = epochs.min().unwrap_or_default();
            wait_for_former_members(context, &record, &head, min_epoch).await?;
        }
        _ => {}
    }
    sleep(SnapshotSocket::LEASE_DURATION + LEASE_MARGIN).await;
    for Stored { revision, value } in sockets {
        context.metadata.delete_entry::<SnapshotSocket>(value.get_name(), *revision).await?;
    }
    Ok(())
}

/// Deletes entries without their gateways' confirmation.
pub async fn remove_attachments(
    context: &Context,
    is_selected: impl Fn(&SnapshotAttachment) -> bool,
) -> Result<(), Failure> {
    for stored in context.metadata.list_snapshot_sockets(None).await? {
        let mut current = Some(stored);
        while let Some(Stored { revision, value }) =
            current.filter(|it| is_selected(&it.value.target))
        {
            current = match context.metadata.delete_entry(value.get_name(), revision).await? {
                WriteOutcome::Written { .. } => None,
                WriteOutcome::Conflict(latest) => latest,
            };
        }
    }
    Ok(())
}

/// Returns the ended entry, unless the gateway has closed the connections of `socket` within `time_limit`.
async fn end_attachment(
    context: &Context,
    socket: &SnapshotSocket,
    time_limit: Duration,
) -> Result<Option<Stored<SnapshotSocket>>, Failure> {
    let (metadata, key) = (context.metadata.create_idempotent_client(), socket.get_name());
    let fence = |stored: &mut SnapshotSocket| {
        stored.target.attachment.state = AttachmentState::Ended;
        Ok::<_, Failure>(())
    };
    let Some(fenced) = metadata.update_entry(key, fence).await? else { return Ok(None) };
    let wait_for_deletion = async {
        let mut watch = metadata.watch_entry::<SnapshotSocket>(key);
        while watch.recv().await.flatten().is_some_and(|it| it.revision <= fenced.revision) {}
    };
    Ok(timeout(time_limit, wait_for_deletion).await.is_err().then_some(fenced))
}
