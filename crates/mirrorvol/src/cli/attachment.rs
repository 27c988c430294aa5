//! `mirrorvol volume attach`, `detach`, `unfence` and `share`.

use anyhow::{Result, bail};
use clap::Subcommand;
use mirrorvol_api::{
    ApiError, AttachVolume, AttachmentStatus, DetachVolume, Empty, ErrorCode, SetEnabled, routes,
};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{build_row, format_count, format_list, format_optional, render_table},
    snapshot::VolumeOrSnapshot::{self, Snapshot, Volume},
};

#[derive(Subcommand)]
pub enum AttachmentCommand {
    /// Create a socket on a gateway's host that reaches only this volume, for one guest
    Attach {
        #[arg(value_name = "NAME[@SNAPSHOT]")]
        name: VolumeOrSnapshot,
        /// The gateway on the guest's host
        #[arg(long)]
        gateway: Name,
        /// Refuse writes through this attachment
        #[arg(long)]
        read_only: bool,
        /// The only user of that host, besides root, that can connect [default: the gateway's user
        /// and group]
        #[arg(long, value_name = "UID")]
        owner: Option<u32>,
        /// Make the URI of an ended attachment valid again. Its guest may resend old writes
        #[arg(long)]
        id: Option<String>,
    },
    /// End attachments, and fence their clients
    Detach {
        #[arg(value_name = "NAME[@SNAPSHOT]")]
        name: VolumeOrSnapshot,
        /// The id that `volume status` shows [default: all attachments]
        #[arg(long, value_name = "ID")]
        attachment: Option<String>,
    },
    /// Let fenced clients connect again. They may resend old writes
    Unfence {
        name: Name,
        /// Confirm that no fenced client holds old writes
        #[arg(long)]
        yes: bool,
    },
    /// Let several clients of one gateway write, as a cluster file system needs
    Share {
        name: Name,
        /// Allow one writer again, and fence all writers but the oldest
        #[arg(long)]
        revoke: bool,
    },
}

pub async fn run_command(context: &Context, command: AttachmentCommand) -> Result<()> {
    let api = &context.api;
    match command {
        AttachmentCommand::Attach { name, gateway, read_only, owner, id } => {
            let request = AttachVolume { gateway, is_read_only: read_only, owner_uid: owner, id };
            let attachment = match name {
                Volume(name) => api.call_route(routes::ATTACH_VOLUME, &[&name], &request).await?,
                Snapshot(name) => {
                    let names = [&name.volume, &name.snapshot];
                    api.call_route(routes::ATTACH_SNAPSHOT, &names, &request).await?
                }
            };
            context.print_result(&attachment, |attachment| {
                let fields = [
                    build_row!["Attachment:", &attachment.id],
                    build_row!["Socket:", format_optional(attachment.socket.as_ref())],
                    build_row!["Export:", format_optional(attachment.export.as_ref())],
                    build_row!["URI:", format_optional(attachment.uri.as_ref())],
                ];
                render_table(&[], fields)
            })
        }
        AttachmentCommand::Detach { name: Snapshot(name), attachment } => {
            let (names, request) = ([&name.volume, &name.snapshot], DetachVolume { attachment });
            let response = api.call_route(routes::DETACH_SNAPSHOT, &names, &request).await?;
            context.print_result(&response, |_| format!("Detached {name}."))
        }
        AttachmentCommand::Detach { name: Volume(name), attachment } => {
            let request = DetachVolume { attachment };
            let status = api.call_route(routes::DETACH_VOLUME, &[&name], &request).await?;
            context.print_result(&status, |status| {
                format!("{name} now has {}.", format_count(status.attachments.len(), "attachment"))
            })
        }
        AttachmentCommand::Unfence { name, yes: false } => {
            let clients = match api.fetch_value(routes::GET_VOLUME, &[&name]).await {
                Ok(status) => {
                    format!("has {}", format_count(status.fenced_clients.len(), "fenced client"))
                }
                Err(error) => match error.downcast_ref() {
                    Some(ApiError { code: ErrorCode::NotFound, .. }) => {
                        "does not exist, but may have left fenced clients".into()
                    }
                    _ => return Err(error),
                },
            };
            bail!(
                "{name} {clients}, whose old writes could replace newer data. Nothing was \
                 changed: stop those clients, then add --yes to confirm"
            )
        }
        AttachmentCommand::Unfence { name, yes: true } => {
            let status = api.call_route(routes::UNFENCE_VOLUME, &[&name], &Empty {}).await?;
            context.print_result(&status, |_| format!("Removed the client fences of {name}."))
        }
        AttachmentCommand::Share { name, revoke } => {
            let request = SetEnabled { is_enabled: !revoke };
            let status = api.call_route(routes::SET_SHARING, &[&name], &request).await?;
            let writers = if revoke { "One client" } else { "Several clients of one gateway" };
            context.print_result(&status, |_| format!("{writers} may write to {name}."))
        }
    }
}

pub fn render_attachments(attachments: &[AttachmentStatus]) -> String {
    let rows = attachments.iter().map(|entry| {
        let access = if entry.is_read_only { "read-only" } else { "read-write" };
        build_row![
            &entry.id,
            &entry.gateway,
            access,
            &entry.client,
            format_optional(entry.uri.as_ref())
        ]
    });
    render_table(&["ATTACHMENT", "GATEWAY", "ACCESS", "CLIENT", "URI"], rows)
}

pub fn format_clients(attachments: &[AttachmentStatus]) -> String {
    format_list(attachments.iter().map(|entry| format!("{} on {}", entry.client, entry.gateway)))
}
