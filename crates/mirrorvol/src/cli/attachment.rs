//! `mirrorvol volume attach`, `detach` and `share`.

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use mirrorvol_api::{AttachVolume, AttachmentStatus, DetachVolume, Protocol, SetEnabled, routes};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{build_row, format_count, format_optional, render_table},
    volume_or_snapshot::VolumeOrSnapshot::{self, Snapshot, Volume},
};

#[derive(Subcommand)]
pub enum AttachmentCommand {
    /// Let one guest use a volume through a gateway, and print its URI
    Attach {
        #[arg(value_name = "NAME[@SNAPSHOT]")]
        name: VolumeOrSnapshot,
        #[command(flatten)]
        options: AttachOptions,
    },
    /// End attachments. It succeeds once no request of their clients can succeed
    Detach {
        #[arg(value_name = "NAME[@SNAPSHOT]")]
        name: VolumeOrSnapshot,
        /// The id that `volume status` shows [default: all attachments]
        #[arg(long, value_name = "ID")]
        attachment: Option<String>,
    },
    /// Let several clients of one gateway write, as a cluster file system needs
    Share {
        name: Name,
        /// Allow one writer again, and detach all writers but the oldest
        #[arg(long)]
        revoke: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum ProtocolChoice {
    /// A vhost-user-blk socket on the gateway's host, for a guest with shared memory
    VhostUser,
    /// A Unix socket of its own, on the gateway's host
    NbdUnix,
    /// An export of the gateway's TCP address
    NbdTcp,
}

#[derive(Args)]
pub struct AttachOptions {
    /// The gateway to which the guest connects
    #[arg(long)]
    gateway: Name,
    #[arg(long, default_value = "nbd-unix")]
    protocol: ProtocolChoice,
    /// With vhost-user or nbd-unix, the only user besides root that can connect [default: the
    /// gateway's user and group]
    #[arg(long, value_name = "UID")]
    owner: Option<u32>,
    /// With nbd-tcp, the NAME of the only certificate nbd-client/NAME that can connect [default:
    /// loopback clients without TLS]
    #[arg(long, value_name = "NAME")]
    certificate: Option<Name>,
    /// Add the destination of a live migration. Detach either side to end the migration
    #[arg(long)]
    migrate: bool,
    /// Refuse writes through this attachment
    #[arg(long)]
    read_only: bool,
    /// Use this id, of up to 16 hexadecimal digits. That of an ended attachment makes its URI valid
    /// again, and its guest may resend old writes
    #[arg(long)]
    id: Option<String>,
}

impl From<AttachOptions> for AttachVolume {
    fn from(options: AttachOptions) -> Self {
        Self {
            gateway: options.gateway,
            protocol: match options.protocol {
                ProtocolChoice::VhostUser => Protocol::VhostUser,
                ProtocolChoice::NbdUnix => Protocol::NbdUnix,
                ProtocolChoice::NbdTcp => Protocol::NbdTcp,
            },
            is_read_only: options.read_only,
            is_migration: options.migrate,
            owner_uid: options.owner,
            certificate: options.certificate,
            id: options.id,
        }
    }
}

pub async fn create_attachment(
    context: &Context,
    name: &VolumeOrSnapshot,
    request: &AttachVolume,
) -> Result<AttachmentStatus> {
    let api = &context.api;
    match name {
        Volume(name) => api.call_route(routes::ATTACH_VOLUME, &[name], request).await,
        Snapshot(name) => {
            api.call_route(routes::ATTACH_SNAPSHOT, &[&name.volume, &name.snapshot], request).await
        }
    }
}

pub async fn run_command(context: &Context, command: AttachmentCommand) -> Result<()> {
    let api = &context.api;
    match command {
        AttachmentCommand::Attach { name, options } => {
            let attachment = create_attachment(context, &name, &options.into()).await?;
            context.print_result(&attachment, |attachment| {
                let fields = [
                    ("Attachment:", Some(&attachment.id)),
                    ("Socket:", attachment.socket.as_ref()),
                    ("Export:", attachment.export.as_ref()),
                    ("URI:", attachment.uri.as_ref()),
                ];
                let rows = fields.map(|(label, value)| Some(build_row![label, value?]));
                render_table(&[], rows.into_iter().flatten())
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
