//! The routes that decide which clients may use a volume.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use futures_util::{StreamExt, stream};
use mirrorvol_api::{
    AttachVolume, AttachmentStatus, DetachVolume, ErrorCode, EvacuatedGateway, SetEnabled,
    TakeOverVolume, VolumeStatus,
    routes::{ATTACH_VOLUME, DETACH_VOLUME, EVACUATE_GATEWAY, SET_SHARING, TAKE_OVER_VOLUME},
};
use mirrorvol_core::{attachment::Command, id::Name, record::VolumeRecord};
use mirrorvol_policy::status::describe_attachment;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    attachment_commands::{
        MAX_CONCURRENT_VOLUMES, execute_command, wait_for_stored_list, write_command,
    },
    attachment_requests::{
        SOCKET_TIMEOUT, build_attachment, check_gateway, check_socket, is_gateway_registered,
        parse_id,
    },
    idempotency::is_request_resumed,
    snapshot_attachments::end_gateway_attachments,
    volume_state::{check_backup_complete, read_status, wait_for_record},
};
use crate::{context::Context, failure::Failure, pin::is_later_attachment};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(attach_volume))
        .routes(routes!(detach_volume))
        .routes(routes!(evacuate_gateway))
        .routes(routes!(set_sharing))
        .routes(routes!(take_over_volume))
}

/// Adds an attachment, and returns once the replicas have stored it and the gateway listens for it.
#[utoipa::path(post, path = ATTACH_VOLUME.path, params(("volume" = String, Path)), request_body = AttachVolume, responses((status = OK, body = AttachmentStatus)))]
async fn attach_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<AttachVolume>,
) -> Reply<AttachmentStatus> {
    let previous = context.read_volume(&name).await?.record;
    check_backup_complete(&previous)?;
    let is_migration = request.is_migration;
    let attachment = build_attachment(&context, request).await?;
    let (id, gateway) = (attachment.id, attachment.gateway.clone());
    write_command(&context, &name, &Command::Attach { attachment, is_migration }).await?;
    if is_request_resumed()
        && context.read_volume(&name).await?.record.attachments.find_by_id(id).is_none()
    {
        return Err(Failure::new(ErrorCode::Conflict, format!("attachment {id} has ended since")));
    }
    let find_reported = |record: &VolumeRecord| {
        record.attachments.find_by_id(id).filter(|entry| entry.socket.is_some()).cloned()
    };
    let result = match wait_for_stored_list(&context, &name).await {
        Ok(()) => check_socket(
            &gateway,
            wait_for_record(&context, &name, SOCKET_TIMEOUT, find_reported).await,
        ),
        Err(mut failure) => {
            failure.0.message = format!(
                "too few replicas have stored the attachment; see `mirrorvol volume status {name}`, \
                 start its nodes, and try again"
            );
            Err(failure)
        }
    };
    match &result {
        Ok(attachment) => {
            context.publish_volume_event(&name, format!("an operator added {attachment}"))
        }
        // No client has its URI, so the end needs no confirmation.
        Err(_) if previous.attachments.find_by_id(id).is_none() => {
            write_command(&context, &name, &Command::Detach(Some(id))).await.map_err(
                |mut it| {
                    it.0.message =
                        format!("cannot remove the unused attachment {id}: {}", it.0.message);
                    it
                },
            )?;
            context.metadata.forget_writes::<VolumeRecord>(&name).await?;
        }
        Err(_) => {}
    }
    Ok(Json(describe_attachment(&name, &result?)))
}

/// Ends attachments. When it succeeds, no request of their clients can succeed.
#[utoipa::path(delete, path = DETACH_VOLUME.path, params(("volume" = String, Path), DetachVolume), responses((status = OK, body = VolumeStatus)))]
async fn detach_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Query(request): Query<DetachVolume>,
) -> Reply<VolumeStatus> {
    let id = parse_id(request.attachment)?;
    execute_command(&context, &name, &Command::Detach(id)).await?;
    end_acked_position_wait(&context, &name, None).await?;
    let subject = id.map_or("all attachments".into(), |id| format!("attachment {id}"));
    report_change(&context, &name, format!("an operator ended {subject}")).await
}

/// Ends the volume's wait for the saved acked position of a gateway that is down and has lost its
/// attachments. `selected` limits that to one gateway.
async fn end_acked_position_wait(
    context: &Context,
    name: &Name,
    selected: Option<&Name>,
) -> Result<(), Failure> {
    let record = context.read_volume(name).await?.record;
    let is_detached = |gateway: &&Name| {
        selected.is_none_or(|it| it == *gateway) && !record.attachments.has_gateway(gateway)
    };
    let Some(gateway) = record.find_awaited_gateway().filter(is_detached) else { return Ok(()) };
    if is_gateway_registered(context, gateway).await? {
        return Ok(());
    }
    let end_wait = |present: &mut VolumeRecord| {
        if present.get_head_id() == record.get_head_id() {
            present.add_final_acked_position(gateway, None);
        }
        Ok(())
    };
    context.update_volume(name, end_wait).await?;
    context.publish_volume_event(name, format!("gave up the saved acked position of {gateway}"));
    Ok(())
}

/// Ends all attachments of a gateway, which may be dead.
#[utoipa::path(delete, path = EVACUATE_GATEWAY.path, params(("gateway" = String, Path)), responses((status = OK, body = EvacuatedGateway)))]
async fn evacuate_gateway(
    State(context): State<Arc<Context>>,
    Path(gateway): Path<Name>,
) -> Reply<EvacuatedGateway> {
    let continuity = context.metadata.check_cluster().await?;
    // Its committed list shows that the clients of the request's first attempt have ended.
    let has_only_later_attachments = |record: &VolumeRecord| {
        record.attachments.has_gateway(&gateway)
            && record.attachments.iter_on_gateway(&gateway).all(|it| is_later_attachment(it.id))
            && record.is_list_committed()
            && continuity.covers_record(record)
    };
    // It is reported last, so that the volumes with current records are evacuated.
    let refusal = context.check_all_records_current().err();
    // No record shows whose attachments an unconfirmed change has ended, so each such one is checked.
    let volumes: Vec<_> = (context.watcher.read_state().view.volumes.values())
        .filter(|stored| !has_only_later_attachments(&stored.record))
        .map(|stored| (&stored.record, stored.record.attachments.has_gateway(&gateway)))
        .filter(|&(record, is_attached)| {
            is_attached
                || !record.is_list_committed()
                || record.find_awaited_gateway() == Some(&gateway)
        })
        .map(|(record, is_attached)| (record.name.clone(), is_attached))
        .collect();
    let volume_count = volumes.iter().filter(|(_, is_attached)| *is_attached).count();
    let (context, gateway) = (&context, &gateway);
    let evacuations = stream::iter(volumes).map(|(name, is_attached)| async move {
        let result = async {
            execute_command(context, &name, &Command::Evacuate(gateway.clone())).await?;
            if is_attached {
                context.publish_volume_event(&name, format!("an operator evacuated {gateway}"));
            }
            end_acked_position_wait(context, &name, Some(gateway)).await
        };
        // A deletion has ended the attachments too.
        result.await.err().filter(|failure| failure.0.code != ErrorCode::NotFound)
    });
    let failures: Vec<_> = evacuations.buffer_unordered(MAX_CONCURRENT_VOLUMES).collect().await;
    // This may take the same volumes over, which the gateway's own clients would prevent.
    let snapshot_result = end_gateway_attachments(context, gateway).await;
    let mut failures = failures.into_iter().flatten();
    if let Some(Failure(first)) = failures.next() {
        let message = format!(
            "the evacuation of gateway {gateway} is complete except for {} of its volumes. The first \
             cause: {first}",
            failures.count() + 1
        );
        return Err(Failure::new(first.code, message));
    }
    if let Some(Failure(cause)) = refusal {
        let message =
            format!("gateway {gateway} may still have clients: {cause}, and evacuate again");
        return Err(Failure::new(cause.code, message));
    }
    Ok(Json(EvacuatedGateway { volume_count, snapshot_attachment_count: snapshot_result? }))
}

/// Lets several clients of one gateway write. Revoking that detaches all writers but the oldest.
#[utoipa::path(put, path = SET_SHARING.path, params(("volume" = String, Path)), request_body = SetEnabled, responses((status = OK, body = VolumeStatus)))]
async fn set_sharing(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<SetEnabled>,
) -> Reply<VolumeStatus> {
    execute_command(&context, &name, &Command::Share(request.is_enabled)).await?;
    let message = if request.is_enabled { "sharing permitted" } else { "sharing revoked" };
    report_change(&context, &name, message.into()).await
}

/// Takes the volume from the clients of all other gateways, even live ones, and reserves it for one.
#[utoipa::path(post, path = TAKE_OVER_VOLUME.path, params(("volume" = String, Path)), request_body = TakeOverVolume, responses((status = OK, body = VolumeStatus)))]
async fn take_over_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(TakeOverVolume { gateway }): Json<TakeOverVolume>,
) -> Reply<VolumeStatus> {
    check_gateway(&context, &gateway).await?;
    execute_command(&context, &name, &Command::TakeOver(gateway.clone())).await?;
    report_change(&context, &name, format!("an operator reserved it for {gateway}")).await
}

async fn report_change(context: &Context, name: &Name, message: String) -> Reply<VolumeStatus> {
    context.publish_volume_event(name, message);
    read_status(context, name).await
}
