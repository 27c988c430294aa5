//! Which clients may use a volume: attachments, fences, sharing, migration and takeover.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use mirrorvol_api::{
    AttachVolume, AttachmentStatus, DetachVolume, ErrorCode, MigrationPermit, SetEnabled,
    TakeOverVolume, VolumeStatus,
    routes::{
        ATTACH_VOLUME, DETACH_VOLUME, SET_MIGRATION, SET_SHARING, TAKE_OVER_VOLUME, UNFENCE_VOLUME,
    },
};
use mirrorvol_core::{
    attachment::{Access, Attachment, ClientIdentity, CommandError, SocketState},
    id::{AttachmentId, Name, join_names},
    record::VolumeRecord,
};
use mirrorvol_metadata::{GatewayRegistration, OrphanedFences};
use mirrorvol_policy::status::describe_attachment;
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    lifecycle::{DETACH_TIMEOUT, check_record_current},
    revocations::{end_idle_epoch, enforce_revocations, persist_revocations},
    volumes::read_status,
};
use crate::{
    awaited_gateways::wait_for_restoration, context::Context, failure::Failure,
    http::volume_pin::check_pinned_id,
};

/// How long a gateway gets to listen on a new attachment's socket.
pub const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a gateway gets to answer a probe.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(attach_volume))
        .routes(routes!(detach_volume))
        .routes(routes!(unfence_volume))
        .routes(routes!(set_sharing))
        .routes(routes!(set_migration))
        .routes(routes!(take_over_volume))
}

/// Creates an attachment with a socket of its own, and returns once the gateway listens on it.
#[utoipa::path(post, path = ATTACH_VOLUME.path, params(("volume" = String, Path)), request_body = AttachVolume, responses((status = OK, body = AttachmentStatus)))]
async fn attach_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<AttachVolume>,
) -> Reply<AttachmentStatus> {
    let attachment = create_attachment(&context, &name, request).await?;
    wait_for_restoration(&context.metadata, &name).await?;
    let (id, gateway) = (attachment.id, &attachment.gateway);
    let mut was_added = false;
    let add = |record: &mut VolumeRecord| {
        if !was_added || record.attachments.find_by_client(gateway, &attachment.client).is_none() {
            record.add_explicit_attachment(attachment.clone())?;
        }
        was_added = true;
        Ok(())
    };
    change_clients(&context, &name, add).await?;

    let find_reported = |record: &VolumeRecord| {
        record.attachments.find_by_id(id).filter(|entry| entry.socket.is_some()).cloned()
    };
    let reason = match wait_for_record(&context, &name, SOCKET_TIMEOUT, find_reported).await {
        None => format!("it did not answer within {SOCKET_TIMEOUT:?}"),
        Some(Attachment { socket: Some(SocketState::Failed { reason }), .. }) => reason,
        Some(attachment) => {
            context.publish_volume_event(&name, format!("an operator added {attachment}"));
            return Ok(Json(describe_attachment(&name, &attachment)));
        }
    };
    let remove = |record: &mut VolumeRecord| {
        record.attachments.remove_entries(|entry| entry.id == id);
        Ok(())
    };
    context.update_volume(&name, remove).await?;
    let message = format!("gateway {gateway} cannot attach volume {name}: {reason}; see its log");
    Err(Failure::new(ErrorCode::Conflict, message))
}

pub async fn create_attachment(
    context: &Context,
    name: &Name,
    request: AttachVolume,
) -> Result<Attachment, Failure> {
    let AttachVolume { gateway, is_read_only, owner_uid, id } = request;
    check_gateway(context, &gateway).await?;
    let generate_id = || AttachmentId(u64::from_le_bytes(generate_random_bytes()));
    let id = parse_id(name, id)?.unwrap_or_else(generate_id);
    let access = if is_read_only { Access::ReadOnly } else { Access::ReadWrite };
    let client = ClientIdentity::Explicit { id, owner_uid };
    Ok(Attachment::new(id, gateway, client, access))
}

/// Ends attachments. When it succeeds, their clients can neither read nor write.
#[utoipa::path(delete, path = DETACH_VOLUME.path, params(("volume" = String, Path), DetachVolume), responses((status = OK, body = VolumeStatus)))]
async fn detach_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Query(request): Query<DetachVolume>,
) -> Reply<VolumeStatus> {
    let id = parse_id(&name, request.attachment)?;
    let mut fence_epoch = None;
    let detach = |record: &mut VolumeRecord| {
        let is_fenced_now = |it: &Attachment| !it.is_explicit() && id.is_none_or(|id| it.id == id);
        if record.attachments.iter_unfenced().any(is_fenced_now) {
            fence_epoch = Some(record.epoch);
        }
        record.detach_clients(id)
    };
    change_clients(&context, &name, detach).await?;
    enforce_revocations(&context, &name, id).await??;
    end_idle_epoch(&context, &name, fence_epoch).await?;
    persist_revocations(&context, &name, id).await?;
    let subject = id.map_or("all attachments".into(), |id| format!("attachment {id}"));
    report_change(&context, &name, format!("an operator ended {subject}")).await
}

/// Lets fenced clients connect again. They may then resend old writes. Returns null for a deleted volume.
#[utoipa::path(delete, path = UNFENCE_VOLUME.path, params(("volume" = String, Path)), responses((status = OK, body = Option<VolumeStatus>)))]
async fn unfence_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<Option<VolumeStatus>> {
    const MESSAGE: &str = "an operator removed its client fences";
    context.metadata.check_cluster().await?;
    let clear = |orphaned: &mut OrphanedFences| {
        orphaned.fences = Default::default();
        Ok::<_, Failure>(())
    };
    if context.metadata.read_record(&name).await?.is_none()
        && let Some(stored) = context.metadata.update_entry(&name, clear).await?
    {
        if stored.value.is_empty() {
            context.metadata.delete_entry::<OrphanedFences>(&name, stored.revision).await?;
        }
        context.publish_volume_event(&name, MESSAGE.into());
        return Ok(Json(None));
    }
    let unfence = |record: &mut VolumeRecord| {
        record.remove_client_fences();
        Ok(())
    };
    change_clients(&context, &name, unfence).await?;
    Ok(Json(Some(report_change(&context, &name, MESSAGE.into()).await?.0)))
}

/// Lets several clients of one gateway write. Revoking that fences all writers but the oldest.
#[utoipa::path(put, path = SET_SHARING.path, params(("volume" = String, Path)), request_body = SetEnabled, responses((status = OK, body = VolumeStatus)))]
async fn set_sharing(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<SetEnabled>,
) -> Reply<VolumeStatus> {
    let share = |record: &mut VolumeRecord| {
        record.writer_permit_count += u64::from(request.is_enabled);
        record.set_shared(request.is_enabled);
        Ok(())
    };
    change_clients(&context, &name, share).await?;
    if !request.is_enabled {
        enforce_revocations(&context, &name, None).await??;
        persist_revocations(&context, &name, None).await?;
    }
    let message = if request.is_enabled { "sharing permitted" } else { "sharing revoked" };
    report_change(&context, &name, message.into()).await
}

/// Permits two gateways to hold clients at once, for a live migration, or revokes that.
#[utoipa::path(put, path = SET_MIGRATION.path, params(("volume" = String, Path)), request_body = MigrationPermit, responses((status = OK, body = VolumeStatus)))]
async fn set_migration(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(permit): Json<MigrationPermit>,
) -> Reply<VolumeStatus> {
    let kept_id = parse_id(&name, permit.kept_attachment)?;
    if kept_id.is_some() && !permit.gateways.is_empty() {
        let message = "kept_attachment revokes the permit, so gateways must be empty";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    let mut gateways: BTreeSet<_> = permit.gateways.into_iter().collect();
    let record = context.read_volume(&name).await?.record;
    if gateways.len() == 1 {
        gateways.extend(record.attachments.iter_active().map(|entry| entry.gateway.clone()));
    }
    if ![0, 2].contains(&gateways.len()) {
        let message =
            "a migration needs two different gateways; name the source and the destination";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    for gateway in &gateways {
        check_gateway(&context, gateway).await?;
    }
    let gateways = Vec::from_iter(gateways);
    let set_permit = |record: &mut VolumeRecord| {
        record.writer_permit_count += u64::from(!gateways.is_empty());
        match kept_id {
            Some(id) => record.revoke_migration_keeping(id),
            None => record.set_migration_permit(gateways.clone()),
        }
    };
    if kept_id.is_none() && record.is_permit_ended_by(&gateways) {
        // The attachment of a guest that has just exited first gets the time to end.
        let has_one_gateway =
            |record: &VolumeRecord| record.find_unpermitted_gateways(&[]).is_none().then_some(());
        wait_for_record(&context, &name, DETACH_TIMEOUT, has_one_gateway).await;
        probe_gateways(&context, &name, |record| set_permit(&mut record.clone()).is_ok()).await?;
    }
    change_clients(&context, &name, set_permit).await?;
    enforce_revocations(&context, &name, None).await??;
    persist_revocations(&context, &name, None).await?;
    let message = match join_names(&gateways).as_str() {
        "" => "migration permit revoked".into(),
        names => format!("migration permitted between {names}"),
    };
    report_change(&context, &name, message).await
}

/// Probes the gateways with active attachments. Waits until all have answered, or `is_decided` holds.
pub async fn probe_gateways(
    context: &Context,
    name: &Name,
    is_decided: impl Fn(&VolumeRecord) -> bool,
) -> Result<(), Failure> {
    let probe = |record: &mut VolumeRecord| {
        record.attachments.start_probes();
        Ok(())
    };
    change_clients(context, name, probe).await?;
    let version = context.read_volume(name).await?.record.version;
    let is_finished = |it: &VolumeRecord| {
        it.version >= version && (!it.attachments.has_pending_probe() || is_decided(it))
    };
    wait_for_record(context, name, PROBE_TIMEOUT, |it| is_finished(it).then_some(())).await;
    Ok(())
}

/// Fences the present owner and its clients, even live ones, and reserves the volume for a gateway.
#[utoipa::path(post, path = TAKE_OVER_VOLUME.path, params(("volume" = String, Path)), request_body = TakeOverVolume, responses((status = OK, body = VolumeStatus)))]
async fn take_over_volume(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
    Json(request): Json<TakeOverVolume>,
) -> Reply<VolumeStatus> {
    let gateway = request.gateway;
    check_gateway(&context, &gateway).await?;
    if !context.read_volume(&name).await?.record.migration_gateways.is_empty() {
        let is_decided = |record: &VolumeRecord| {
            !record.attachments.is_probe_pending(&gateway)
                || record.check_kept_writers(&gateway).is_ok()
        };
        probe_gateways(&context, &name, is_decided).await?;
    }
    let mut fence_epoch = None;
    let reserve = |record: &mut VolumeRecord| {
        record.check_kept_writers(&gateway)?;
        if record.attachments.iter_unfenced().any(|it| !it.is_explicit() && it.gateway != gateway) {
            fence_epoch = Some(record.epoch);
        }
        let is_owner = context.describe_volume(record).owner.as_ref() == Some(&gateway);
        record.reserve_for_gateway(&gateway, is_owner);
        Ok(())
    };
    change_clients(&context, &name, reserve).await?;
    enforce_revocations(&context, &name, None).await??;
    end_idle_epoch(&context, &name, fence_epoch).await?;
    persist_revocations(&context, &name, None).await?;
    report_change(&context, &name, format!("an operator reserved it for {gateway}")).await
}

pub fn parse_id(name: &Name, text: Option<String>) -> Result<Option<AttachmentId>, Failure> {
    let Some(text) = text else { return Ok(None) };
    u64::from_str_radix(&text, 16).map(|id| Some(AttachmentId(id))).map_err(|_| {
        let message =
            format!("invalid attachment id {text:?}; see `mirrorvol volume status {name}`");
        Failure::new(ErrorCode::InvalidRequest, message)
    })
}

async fn report_change(context: &Context, name: &Name, message: String) -> Reply<VolumeStatus> {
    context.publish_volume_event(name, message);
    read_status(context, name).await
}

/// Applies `command` to the record. Clients that it ends need `enforce_revocations` too.
/// After a lost answer, `command` is also given a record that has its change already.
pub async fn change_clients(
    context: &Context,
    name: &Name,
    mut command: impl FnMut(&mut VolumeRecord) -> Result<(), CommandError>,
) -> Result<(), Failure> {
    context.metadata.check_cluster().await?;
    let change = |record: &mut VolumeRecord| {
        check_record_current(context, record)?;
        let previous = record.clone();
        command(record).map_err(|error| explain_error(name, &error))?;
        record.note_unsaved_revocations(&previous);
        Ok(())
    };
    context
        .update_volume_with(&context.metadata.create_idempotent_client(), name, change)
        .await
        .map(drop)
}

fn explain_error(name: &Name, error: &CommandError) -> Failure {
    let suggest_detach = |attachment: &Attachment, alternative| {
        format!(
            "run `mirrorvol volume detach {name} --attachment {}`, or see `mirrorvol volume \
             {alternative} --help`",
            attachment.id
        )
    };
    let next_step = match error {
        CommandError::AttachedElsewhere(attachment) => suggest_detach(attachment, "migration"),
        CommandError::WriterExists(attachment) => suggest_detach(attachment, "share"),
        CommandError::AmbiguousMigration(_) => format!(
            "if the guest that ran last is listed, run `mirrorvol volume migration {name} --revoke \
             --keep ID` with its attachment; any other guest may overwrite its data. If a listed job \
             that only reads has displaced that guest, end the job and repeat this command. Otherwise run \
             `mirrorvol volume detach {name}`, and repeat this command"
        ),
        _ => format!("see `mirrorvol volume status {name}`"),
    };
    let is_unknown = matches!(error, CommandError::UnknownAttachment(_));
    let code = if is_unknown { ErrorCode::NotFound } else { ErrorCode::Conflict };
    Failure::new(code, format!("cannot change the clients of volume {name}: {error}; {next_step}"))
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

async fn check_gateway(context: &Context, gateway: &Name) -> Result<(), Failure> {
    let registration = context.metadata.get_entry::<GatewayRegistration>(gateway).await?;
    registration.map(drop).ok_or_else(|| {
        let message = format!("gateway {gateway} is not running; see `mirrorvol cluster status`");
        Failure::new(ErrorCode::NotFound, message)
    })
}
