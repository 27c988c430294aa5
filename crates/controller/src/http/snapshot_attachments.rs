//! Sockets that reach one snapshot and nothing else, and the clients that have opened one by name.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use mirrorvol_api::{
    AttachVolume, AttachmentStatus, DetachVolume, Empty, ErrorCode,
    routes::{ATTACH_SNAPSHOT, DETACH_SNAPSHOT, UNFENCE_SNAPSHOT},
};
use mirrorvol_core::{
    attachment::{Attachment, SocketState},
    id::Name,
};
use mirrorvol_metadata::{Entry, SnapshotAttachment, SnapshotAttachments, SnapshotClient, Stored};
use mirrorvol_policy::status::describe_attachment;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    attachments::{SOCKET_TIMEOUT, create_attachment, parse_id},
};
use crate::{context::Context, failure::Failure};

/// Bounds the size of one gateway's entry.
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
    let record = context.read_volume(&volume).await?.record;
    let snapshot_id = record.snapshots.find_readable(&snapshot)?.id;
    let request = AttachVolume { is_read_only: true, ..request };
    let attachment = create_attachment(&context, &volume, request).await?;
    let (id, gateway) = (attachment.id, attachment.gateway.clone());
    let entry = SnapshotAttachment { volume: volume.clone(), snapshot, snapshot_id, attachment };
    let empty = SnapshotAttachments { gateway: gateway.clone(), entries: Vec::new() };
    context.metadata.create_entry(&empty).await?;
    let add_entry = |SnapshotAttachments { entries, .. }: &mut SnapshotAttachments| {
        let obstacle = if entries.iter().any(|other| other.attachment.id == id) {
            format!("an attachment {id}")
        } else if entries.len() >= MAX_GATEWAY_ATTACHMENT_COUNT {
            format!("{MAX_GATEWAY_ATTACHMENT_COUNT} snapshot attachments, which is the limit")
        } else {
            entries.push(entry.clone());
            return Ok(());
        };
        Err(Failure::new(ErrorCode::Conflict, format!("gateway {gateway} already has {obstacle}")))
    };
    context.metadata.update_entry(&gateway, add_entry).await?;

    let wait_for_socket = async {
        let mut watch = context.metadata.watch_entry::<SnapshotAttachments>(&gateway);
        loop {
            let mut attachments =
                watch.recv().await??.value.entries.into_iter().map(|it| it.attachment);
            if let Some(found) = attachments.find(|it| it.id == id && it.socket.is_some()) {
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

/// Ends a snapshot's attachments. Their gateways then remove the sockets and close the connections.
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
    if !remove_attachments(&context, is_selected).await? {
        let message = format!(
            "{volume}@{snapshot} has no such attachment; see `mirrorvol snapshot list {volume}`"
        );
        return Err(Failure::new(ErrorCode::NotFound, message));
    }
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
    let stored = context.metadata.list_entries::<SnapshotAttachments>().await?;
    Ok(stored.into_iter().flat_map(|stored| stored.value.entries).collect())
}

/// Returns whether there were any.
pub async fn remove_attachments(
    context: &Context,
    is_selected: impl Fn(&SnapshotAttachment) -> bool,
) -> Result<bool, Failure> {
    let mut selected = list_attachments(context).await?;
    selected.retain(&is_selected);
    for entry in &selected {
        let remove = |stored: &mut SnapshotAttachments| {
            stored.entries.retain(|entry| !is_selected(entry));
            Ok::<_, Failure>(())
        };
        context.metadata.update_entry(&entry.attachment.gateway, remove).await?;
    }
    Ok(!selected.is_empty())
}
