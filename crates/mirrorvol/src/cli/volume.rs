//! `mirrorvol volume`: the options of its commands, and the commands that are one API call.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use mirrorvol_api::{
    AcknowledgeWrites, ApiError, CreateVolumes, CreatedVolumes, DEFAULT_MIN_WRITE_REPLICAS, Empty,
    ErrorCode, RenameVolume, ResizeVolume, SetWriteQuorum, TakeOverVolume, VolumeQuery,
    VolumeState, VolumeStatus, routes,
};
use mirrorvol_core::{id::Name, lineage::WriteQuorum, snapshot::SnapshotName};

use super::{
    Context, POLL_INTERVAL,
    attachment::{self, AttachmentCommand},
    choice::{self, ForcePromoteOptions, ResolveOptions},
    clones::{FlattenOptions, flatten_volumes},
    deletion::{DeleteOptions, delete_volumes},
    format::{build_row, format_bytes, format_count, format_optional, format_time, render_table},
    labels::{LabelOptions, change_labels, collect_labels, parse_label},
    limits::{LimitOptions, set_limits},
    lineage, parse_size,
    scrub::scrub_volume,
    top::{TopOptions, print_top},
    transfer::{self, ExportOptions, ImportOptions},
    volume_list::list_volumes,
    volume_view::{render_list, render_status},
};

const CREATION_STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Subcommand)]
pub enum VolumeCommand {
    /// Create volumes, and return when they are usable
    Create {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<Name>,
        /// For example 1GiB, 1G (both binary), 200GB (decimal) or plain bytes
        #[arg(long, value_parser = parse_size, required_unless_present = "from")]
        size: Option<u64>,
        /// Create clones, which start with this snapshot's content, and by default with its size
        #[arg(long, value_name = "VOLUME@SNAPSHOT")]
        from: Option<String>,
        /// Writes wait while fewer replicas are in sync [default: 2]
        #[arg(long, value_name = "COUNT")]
        min_write_replicas: Option<usize>,
        #[command(flatten)]
        limits: LimitOptions,
        /// A label, such as tenant=acme. Repeat it for more
        #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
        labels: Vec<(String, String)>,
        /// Accept volumes that exist with the same settings, to finish an interrupted creation
        #[arg(long)]
        skip_existing: bool,
    },
    /// Copy the rest of clones' parents now, without a rate limit
    Flatten(FlattenOptions),
    /// Delete volumes and all their data
    Delete(DeleteOptions),
    /// Rename a detached volume
    Rename { name: Name, new_name: Name },
    /// Show or change a volume's labels
    Label(LabelOptions),
    #[command(flatten)]
    Attachment(AttachmentCommand),
    /// Grow a volume. vhost-user guests see the new size at once, and NBD clients when they reconnect
    Resize {
        name: Name,
        /// The new size
        #[arg(long, value_parser = parse_size)]
        size: u64,
        /// Close each client's connection at its next request. Use it only if all of them reconnect,
        /// as QEMU does with reconnect-delay
        #[arg(long)]
        reconnect: bool,
    },
    /// List volumes
    List {
        /// Only volumes that are not healthy or need an operator, the most urgent first
        #[arg(long)]
        needs_attention: bool,
        /// Only volumes with a replica on this node, host or rack
        #[arg(long)]
        node: Option<Name>,
        /// Only volumes with an attachment on this gateway
        #[arg(long)]
        gateway: Option<Name>,
        /// Only volumes with this label, or with any value of KEY. Repeat it to require several
        #[arg(long, value_name = "KEY[=VALUE]")]
        label: Vec<String>,
        /// Only volumes whose name contains this text
        #[arg(long, value_name = "TEXT")]
        search: Option<String>,
    },
    /// Show the busiest volumes' rates and latencies over the last 2 s
    Top(TopOptions),
    /// Show a volume's state and replicas, and what to do if it needs attention
    Status { name: Name },
    /// Draw every replica's history, and show why it got its verdict
    Lineage {
        name: Name,
        /// Draw every retained generation
        #[arg(long)]
        all: bool,
    },
    /// Show what happened to a volume, oldest first
    Events { name: Name },
    /// Fence the present owner, even a live one, and reserve the volume for a gateway
    Takeover {
        name: Name,
        /// The gateway that attaches next
        #[arg(long)]
        gateway: Name,
    },
    /// Show or change a volume's I/O limits
    Limits {
        name: Name,
        #[command(flatten)]
        limits: LimitOptions,
    },
    /// Choose how many replicas store a write before it is acknowledged
    Quorum { name: Name, quorum: QuorumChoice },
    /// Read and compare every replica, and repair bad blocks
    Scrub {
        name: Name,
        /// Wait for the result, and fail if a block could not be repaired
        #[arg(long)]
        wait: bool,
    },
    /// Clear the report of a volume's discarded writes, after you have checked the guest's data
    Acknowledge { name: Name },
    /// Make a replica current without proof. Acknowledged writes that it lacks are lost
    ForcePromote(ForcePromoteOptions),
    /// Keep one replica's history, and discard the histories that diverged from it
    Resolve(ResolveOptions),
    /// Create a volume from a raw image
    Import(ImportOptions),
    /// Declare an import complete, if a restore of etcd has erased its confirmation
    ConfirmImport {
        name: Name,
        /// Confirm that the whole image was written
        #[arg(long)]
        yes: bool,
    },
    /// Write a detached volume or a snapshot to a sparse raw image
    Export(ExportOptions),
}

pub async fn run_command(context: &Context, command: VolumeCommand) -> Result<()> {
    let api = &context.api;
    match command {
        VolumeCommand::Create {
            names,
            size,
            from,
            min_write_replicas,
            limits,
            labels,
            skip_existing,
        } => {
            let limits = limits.build_limits();
            let request = CreateVolumes {
                names,
                size_bytes: size,
                source: from,
                min_write_replicas,
                limits,
                labels: collect_labels(labels)?,
                is_import: false,
            };
            create_volumes(context, request, skip_existing).await
        }
        VolumeCommand::Flatten(options) => flatten_volumes(context, options).await,
        VolumeCommand::Delete(options) => delete_volumes(context, options).await,
        VolumeCommand::Rename { name, new_name } => {
            let request = RenameVolume { name: new_name.clone() };
            let status = api.call_route(routes::RENAME_VOLUME, &[&name], &request).await?;
            context.print_result(&status, |_| format!("Renamed {name} to {new_name}."))
        }
        VolumeCommand::Label(options) => change_labels(context, options).await,
        VolumeCommand::Attachment(command) => attachment::run_command(context, command).await,
        VolumeCommand::Resize { name, size, reconnect } => {
            let request = ResizeVolume { size_bytes: size, reconnect };
            let status = api.call_route(routes::RESIZE_VOLUME, &[&name], &request).await?;
            context.print_result(&status, |status| {
                let size = format_bytes(status.size_bytes);
                let condition =
                    if reconnect { "at their next request" } else { "when they reconnect" };
                format!("Resized {name} to {size}. NBD clients see the size {condition}.")
            })
        }
        VolumeCommand::List { needs_attention, node, gateway, label, search } => {
            let query = VolumeQuery {
                needs_attention,
                node,
                gateway,
                label,
                search,
                ..VolumeQuery::default()
            };
            let volumes = list_volumes(context, query).await?;
            context.print_result(&volumes, |volumes| render_list(volumes))
        }
        VolumeCommand::Status { name } => {
            let status = api.fetch_value(routes::GET_VOLUME, &[&name]).await?;
            context.print_result(&status, render_status)
        }
        VolumeCommand::Lineage { name, all } => {
            let lineage = api.fetch_value(routes::GET_LINEAGE, &[&name]).await?;
            context.print_result(&lineage, |lineage| lineage::render_lineage(lineage.clone(), all))
        }
        VolumeCommand::Events { name } => print_events(context, &name).await,
        VolumeCommand::Takeover { name, gateway } => {
            let request = TakeOverVolume { gateway: gateway.clone() };
            let status = api.call_route(routes::TAKE_OVER_VOLUME, &[&name], &request).await?;
            context.print_result(&status, |_| {
                format!("Fenced any former owner of {name}. Only {gateway} can attach it next.")
            })
        }
        VolumeCommand::Quorum { name, quorum } => set_quorum(context, &name, quorum).await,
        VolumeCommand::Limits { name, limits } => set_limits(context, &name, limits).await,
        VolumeCommand::Top(options) => print_top(context, options).await,
        VolumeCommand::Scrub { name, wait } => scrub_volume(context, &name, wait).await,
        VolumeCommand::Acknowledge { name } => acknowledge_writes(context, &name).await,
        VolumeCommand::ForcePromote(options) => choice::force_promote(context, options).await,
        VolumeCommand::Resolve(options) => choice::resolve_volume(context, options).await,
        VolumeCommand::Import(options) => transfer::import_volume(context, options).await,
        VolumeCommand::ConfirmImport { name, yes } => {
            ensure!(
                yes,
                "clients of {name} would read zeros wherever its import has not written. Nothing \
                 was changed: add --yes if the import wrote the whole image"
            );
            let status = api.call_route(routes::CONFIRM_IMPORT, &[&name], &Empty {}).await?;
            context.print_result(&status, |_| format!("Confirmed the import of {name}."))
        }
        VolumeCommand::Export(options) => transfer::export_volume(context, options).await,
    }
}

async fn acknowledge_writes(context: &Context, name: &Name) -> Result<()> {
    let status = context.api.fetch_value(routes::GET_VOLUME, &[name]).await?;
    let request = AcknowledgeWrites { discarded_writes: status.discarded_writes };
    let status = context.api.call_route(routes::ACKNOWLEDGE_WRITES, &[name], &request).await?;
    let files = request.discarded_writes.iter().map(|it| format!("\n  {}: {}", it.node, it.path));
    let files: String = files.collect();
    context.print_result(&status, |_| match files.as_str() {
        "" => format!("{name} has no discarded writes to acknowledge."),
        _ => format!("Acknowledged the discarded writes of {name}. Their files remain:{files}"),
    })
}

async fn create_volumes(
    context: &Context,
    mut request: CreateVolumes,
    skip_existing: bool,
) -> Result<()> {
    if skip_existing {
        let existing_names = wait_for_existing_volumes(context, &request).await?;
        request.names.retain(|name| !existing_names.contains(name));
    }
    let created = if request.names.is_empty() {
        CreatedVolumes { volume_count: 0, ids: Vec::new() }
    } else {
        context.api.call_route(routes::CREATE_VOLUMES, &[], &request).await?
    };
    context.print_result(&created, |created| {
        let volumes = format_count(created.volume_count, "volume");
        let size = request.size_bytes.map(|it| format!(" of {}", format_bytes(it)));
        let source = request.source.as_ref().map(|name| format!(" from {name}"));
        format!("Created {volumes}{}{}.", size.unwrap_or_default(), source.unwrap_or_default())
    })
}

/// Returns the names of the volumes that match `request`, once each has a generation. Until then, the
/// request that is creating it may still delete it.
async fn wait_for_existing_volumes(
    context: &Context,
    request: &CreateVolumes,
) -> Result<HashSet<Name>> {
    let minimum = request.min_write_replicas.unwrap_or(DEFAULT_MIN_WRITE_REPLICAS);
    let requested_names: HashSet<_> = request.names.iter().collect();
    let source_id = find_source_id(context, request).await?;
    let (mut last_count, mut progress_time) = (None, Instant::now());
    loop {
        let (unfinished, finished): (Vec<_>, Vec<_>) =
            (list_volumes(context, VolumeQuery::default()).await?.into_iter())
                .filter(|volume| requested_names.contains(&volume.name))
                .filter(|it| {
                    let size_bytes =
                        request.size_bytes.or(it.clone.as_ref().map(|it| it.total_bytes));
                    (Some(it.size_bytes), it.min_write_replicas) == (size_bytes, minimum)
                })
                .filter(|it| it.clone.as_ref().map(|it| &it.source) == request.source.as_ref())
                .filter(|it| it.clone.iter().zip(&source_id).all(|(it, id)| it.source_id == *id))
                .filter(|volume| volume.limits == request.limits && !volume.is_importing)
                .filter(|volume| volume.labels == request.labels)
                .partition(|volume| volume.generation == 0);
        // Its record may be outdated, and belong to a deleted volume.
        if let Some(VolumeStatus { name, reason, .. }) =
            finished.iter().find(|volume| volume.state == VolumeState::Unavailable)
        {
            let reason = reason.as_deref().unwrap_or_default();
            bail!(
                "volume {name} exists, but is unavailable: {reason}; see `mirrorvol volume status {name}`"
            );
        }
        let Some(VolumeStatus { name, .. }) = unfinished.first() else {
            return Ok(finished.into_iter().map(|volume| volume.name).collect());
        };
        if last_count.is_none() {
            eprintln!(
                "Waiting for an earlier creation of {}.",
                format_count(unfinished.len(), "volume")
            );
        }
        if last_count.replace(unfinished.len()) != Some(unfinished.len()) {
            progress_time = Instant::now();
        }
        ensure!(
            progress_time.elapsed() < CREATION_STALL_TIMEOUT,
            "an earlier creation of volume {name} has not finished within \
             {CREATION_STALL_TIMEOUT:?}; see `mirrorvol volume status {name}`, and try again"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns `None` without a source, or if it was deleted, as it may be once its clones are flat.
async fn find_source_id(context: &Context, request: &CreateVolumes) -> Result<Option<String>> {
    let Some(source) = &request.source else { return Ok(None) };
    let SnapshotName { volume, snapshot } = source.parse()?;
    match context.api.fetch_value(routes::GET_SNAPSHOT, &[&volume, &snapshot]).await {
        Ok(status) => Ok(Some(status.id)),
        Err(error)
            if error.downcast_ref().is_some_and(|it: &ApiError| it.code == ErrorCode::NotFound) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

async fn print_events(context: &Context, name: &Name) -> Result<()> {
    let events = context.api.fetch_value(routes::LIST_EVENTS, &[name]).await?;
    context.print_result(&events, |events| {
        let rows = events.iter().map(|event| {
            build_row![
                format_time(event.time_millis),
                format_optional(event.actor.as_ref()),
                &event.message
            ]
        });
        render_table(&["TIME", "ACTOR", "EVENT"], rows)
    })
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum QuorumChoice {
    /// Every replica that is in sync. This is the default
    All,
    /// Two of three. The loss of two disks can lose flushed writes, and after the gateway's crash one
    /// surviving replica cannot be proven current
    Majority,
}

async fn set_quorum(context: &Context, name: &Name, choice: QuorumChoice) -> Result<()> {
    let write_quorum = match choice {
        QuorumChoice::All => WriteQuorum::All,
        QuorumChoice::Majority => WriteQuorum::Majority,
    };
    let request = SetWriteQuorum { write_quorum };
    let volume = context.api.call_route(routes::SET_WRITE_QUORUM, &[name], &request).await?;
    if write_quorum == WriteQuorum::Majority {
        eprintln!(
            "Warning: a write to {name} is now acknowledged by two replicas, even if it is flushed. If \
             both of their disks are lost, so is that write, although the third replica is intact. \
             `mirrorvol volume quorum {name} all` ends this risk."
        );
    }
    context.print_result(&volume, |_| format!("The write quorum of {name} is {write_quorum}."))
}
