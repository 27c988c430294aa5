//! Sockets that reach one snapshot and nothing else, and the clients that have opened one by name.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use futures_util::future::join_all;
use mirrorvol_api::{
    AttachVolume, AttachmentStatus, DetachVolume, Empty, ErrorCode,
    routes::{ATTACH_SNAPSHOT, DETACH_SNAPSHOT, UNFENCE_SNAPSHOT},
};
use mirrorvol_core::{
    attachment::{Attachment, AttachmentState, SocketState},
    id::Name,
};
use mirrorvol_metadata::{
    Entry, SnapshotAttachment, SnapshotClient, SnapshotSocket, Stored, WriteOutcome,
};
use mirrorvol_policy::status::describe_attachment;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    attachments::{SOCKET_TIMEOUT, create_attachment, parse_id},
};
use crate::{context::Context, failure::Failure};

/// Bounds a gateway's listening sockets. Concurrent requests may exceed it by their number.
const MAX_GATEWAY_ATTACHMENT_COUNT: usize = 1024;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(attach_snapshot))
        .routes(routes!(detach_snapshot))
        .routes(routes!(unfence_snapshot))
}

/// Creates a read-only socket for a snapshot, and returns once the gateway listens on it.
#[utoipa::path(post, path = ATTACH_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), request_body = AttachVolume, responses((status = OK, body = AttachmentStatus)))]
async fn attach_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, snapshot)): Path<(Name, Name)>,
    Json(request): Json<AttachVolume>,
) -> Reply<AttachmentStatus> {
    context.metadata.read_snapshot_record(&volume).await?;
    let record = context.read_volume(&volume).await?.record;
    let snapshot_id = record.resolve_snapshot(&snapshot)?.id;
    let request = AttachVolume { is_read_only: true, ..request };
    let attachment = create_attachment(&context, &volume, request).await?;
    let (id, gateway) = (attachment.id, attachment.gateway.clone());
    let entry = SnapshotAttachment { volume: volume.clone(), snapshot, snapshot_id, attachment };
    let metadata = &context.metadata.create_idempotent_client();
    if metadata.list_snapshot_sockets(Some(&gateway)).await?.len() >= MAX_GATEWAY_ATTACHMENT_COUNT {
        let message = format!(
            "gateway {gateway} already has {MAX_GATEWAY_ATTACHMENT_COUNT} snapshot attachments, \
             which is the limit"
        );
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    let socket = SnapshotSocket::new(entry.clone(), metadata.read_last_rebuild().await?);
    // An equal entry may be that of an earlier attempt, whose answer was lost.
    if let WriteOutcome::Conflict(Some(other)) = metadata.create_entry(&socket).await?
        && !socket.is_same_attachment(&other.value)
    {
        let message = format!("gateway {gateway} already has an attachment {id}");
        return Err(Failure::new(ErrorCode::Conflict, message));
    }

    let wait_for_socket = async {
        let mut watch = metadata.watch_entry::<SnapshotSocket>(socket.get_name());
        loop {
            let attachment = watch.recv().await?.map(|stored| stored.value.target.attachment);
            if let Some(found) = attachment.filter(|it| it.is_active() && it.socket.is_some()) {
                return Some(found);
            }
        }
    };
    let reason = match timeout(SOCKET_TIMEOUT, wait_for_socket).await.ok().flatten() {
        None => format!("it did not answer within {SOCKET_TIMEOUT:?}"),
        Some(Attachment { socket: Some(SocketState::Failed { reason }), .. }) => reason,
        Some(attachment) => {
            let message = format!("an operator added {attachment} to snapshot {}", entry.snapshot);
            context.publish_volume_event(&volume, message);
            return Ok(Json(describe_attachment(&volume, &attachment)));
        }
    };
    remove_attachments(&context, |other| other.volume == volume && other.attachment.id == id)
        .await?;
    let message = format!("gateway {gateway} cannot attach the snapshot: {reason}; see its log");
    Err(Failure::new(ErrorCode::Conflict, message))
}

/// Ends a snapshot's attachments. When it succeeds, their clients can no longer read.
#[utoipa::path(delete, path = DETACH_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path), DetachVolume), responses((status = OK, body = Empty)))]
async fn detach_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, snapshot)): Path<(Name, Name)>,
    Query(request): Query<DetachVolume>,
) -> Reply<Empty> {
    let id = parse_id(&volume, request.attachment)?;
    let is_selected = |entry: &SnapshotAttachment| {
        (&entry.volume, &entry.snapshot) == (&volume, &snapshot)
            && id.is_none_or(|id| id == entry.attachment.id)
    };
    let mut sockets = context.metadata.list_snapshot_sockets(None).await?;
    context.metadata.check_cluster().await?;
    sockets.retain(|stored| is_selected(&stored.value.target));
    if sockets.is_empty() {
        let message = format!(
            "{volume}@{snapshot} has no such attachment; see `mirrorvol snapshot list {volume}`"
        );
        return Err(Failure::new(ErrorCode::NotFound, message));
    }
    let endings = sockets.iter().map(|stored| end_attachment(&context, &stored.value));
    join_all(endings).await.into_iter().try_for_each(|result| result)?;
    // A missing entry is a confirmation only if etcd has lost nothing.
    context.metadata.check_cluster().await?;
    context.publish_volume_event(&volume, format!("an operator detached snapshot {snapshot}"));
    Ok(Json(Empty {}))
}

/// Lets the clients of earlier snapshots of this name open the present one.
#[utoipa::path(delete, path = UNFENCE_SNAPSHOT.path, params(("volume" = String, Path), ("snapshot" = String, Path)), responses((status = OK, body = Empty)))]
async fn unfence_snapshot(
    State(context): State<Arc<Context>>,
    Path((volume, snapshot)): Path<(Name, Name)>,
) -> Reply<Empty> {
    // A client that opens a still later snapshot is not in this list.
    let mut clients = context.metadata.list_entries::<SnapshotClient>().await?;
    let record = context.metadata.read_record(&volume).await?.map(|stored| stored.record);
    let present_id = record.and_then(|it| Some(it.snapshots.find_snapshot(&snapshot).ok()?.id));
    clients.retain(|Stored { value, .. }| {
        (&value.volume, &value.snapshot) == (&volume, &snapshot)
            && Some(value.binding.get_snapshot()) != present_id
    });
    if clients.is_empty() {
        let message = format!("{volume}@{snapshot} has no fenced client");
        return Err(Failure::new(ErrorCode::NotFound, message));
    }
    for Stored { revision, value } in clients {
        context.metadata.delete_entry::<SnapshotClient>(value.get_name(), revision).await?;
        let message = format!("an operator unfenced {} for snapshot {snapshot}", value.client);
        context.publish_volume_event(&volume, message);
    }
    Ok(Json(Empty {}))
}

pub async fn list_attachments(context: &Context) -> Result<Vec<SnapshotAttachment>, Failure> {
    let sockets = context.metadata.list_snapshot_sockets(None).await?;
    let targets = sockets.into_iter().map(|stored| stored.value.target);
    Ok(targets.filter(|target| target.attachment.is_active()).collect())
}

/// Deletes entries without their gateways' confirmation. Their sockets must reach no snapshot, or
/// be unknown to every client.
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

/// Returns once the gateway has closed the connections of `socket`.
async fn end_attachment(context: &Context, socket: &SnapshotSocket) -> Result<(), Failure> {
    let (metadata, key) = (context.metadata.create_idempotent_client(), socket.get_name());
    let fence = |stored: &mut SnapshotSocket| {
        stored.target.attachment.state = AttachmentState::Fenced;
        Ok::<_, Failure>(())
    };
    let Some(fenced) = metadata.update_entry(key, fence).await? else { return Ok(()) };
    let wait_for_deletion = async {
        let mut watch = metadata.watch_entry::<SnapshotSocket>(key);
        while watch.recv().await.flatten().is_some_and(|it| it.revision <= fenced.revision) {}
    };
    timeout(SOCKET_TIMEOUT, wait_for_deletion).await.map_err(|_| {
        let Attachment { id, gateway, .. } = &socket.target.attachment;
        let message = format!(
            "attachment {id} has ended, but its client may still read the snapshot: gateway \
             {gateway} has not confirmed the end within {SOCKET_TIMEOUT:?}. Stop that client, \
             delete the snapshot, or see `mirrorvol cluster status` and repeat this command"
        );
        Failure::new(ErrorCode::Unavailable, message)
    })
}
