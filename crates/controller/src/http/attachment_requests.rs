//! Validates the parameters of requests about the attachments of volumes and snapshots.

use std::time::Duration;

use mirrorvol_api::{AttachVolume, ErrorCode, Protocol};
use mirrorvol_core::{
    attachment::{Access, Attachment, Principal, SocketState},
    format::Feature,
    id::{AttachmentId, Name},
};
use mirrorvol_metadata::GatewayRegistration;

use super::idempotency::get_request_random_id;
use crate::{context::Context, failure::Failure};

/// How long a gateway gets to listen for a new attachment.
pub const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn build_attachment(
    context: &Context,
    request: AttachVolume,
) -> Result<Attachment, Failure> {
    let AttachVolume { gateway, protocol, is_read_only, owner_uid, certificate, id, .. } = request;
    let reject = |message| Err(Failure::new(ErrorCode::InvalidRequest, message));
    let principal = match (protocol, owner_uid, certificate) {
        (Protocol::NbdUnix, uid, None) => Principal::User { uid },
        (Protocol::NbdTcp, None, name) => Principal::Certificate { name },
        (Protocol::VhostUser, uid, None) => Principal::VhostUser(
            context.metadata.get_active_format().gate_value(Feature::VhostUser, uid)?,
        ),
        (Protocol::NbdUnix | Protocol::VhostUser, ..) => {
            return reject("certificate applies only to nbd-tcp: omit it, or set that protocol");
        }
        (Protocol::NbdTcp, ..) => {
            return reject(
                "owner_uid applies only to nbd-unix and vhost-user: omit it, and name a certificate",
            );
        }
    };
    let id = parse_id(id)?.unwrap_or_else(|| AttachmentId(get_request_random_id()));
    check_gateway(context, &gateway).await?;
    let access = if is_read_only { Access::ReadOnly } else { Access::ReadWrite };
    Ok(Attachment::new(id, gateway, principal, access))
}

/// `reported` is the attachment with the report of `gateway`, or `None` after `SOCKET_TIMEOUT`.
pub fn check_socket(gateway: &Name, reported: Option<Attachment>) -> Result<Attachment, Failure> {
    let (code, reason) = match reported {
        None => {
            (ErrorCode::GatewayUnavailable, format!("it did not answer within {SOCKET_TIMEOUT:?}"))
        }
        Some(Attachment { socket: Some(SocketState::Failed { reason }), .. }) => {
            (ErrorCode::Conflict, reason)
        }
        Some(attachment) => return Ok(attachment),
    };
    let message = format!("gateway {gateway} cannot serve the attachment: {reason}; see its log");
    Err(Failure::new(code, message))
}

pub fn parse_id(text: Option<String>) -> Result<Option<AttachmentId>, Failure> {
    let Some(text) = text else { return Ok(None) };
    let id = u64::from_str_radix(&text, 16).ok().filter(|_| !text.starts_with('+'));
    id.map(|id| Some(AttachmentId(id))).ok_or_else(|| {
        let message = format!("invalid attachment id {text:?}: use 1 to 16 hexadecimal digits");
        Failure::new(ErrorCode::InvalidRequest, message)
    })
}

pub async fn is_gateway_registered(context: &Context, gateway: &Name) -> Result<bool, Failure> {
    Ok(context.metadata.get_entry::<GatewayRegistration>(gateway).await?.is_some())
}

/// A stopped gateway leaves no entry, so it cannot be told from an unknown one.
pub async fn check_gateway(context: &Context, gateway: &Name) -> Result<(), Failure> {
    if is_gateway_registered(context, gateway).await? {
        return Ok(());
    }
    let message = format!("gateway {gateway} is not running; see `mirrorvol cluster status`");
    Err(Failure::new(ErrorCode::GatewayUnavailable, message))
}
