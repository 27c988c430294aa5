//! `volume import` and `volume export`, as an NBD client of a gateway.
//!
//! An import creates its volume, so it overwrites nothing and can skip zeros. It deletes that
//! volume if it fails. Neither command reconnects: another client may have written in between.
//!
//! An imported volume stays unavailable until the import confirms its end, so that a killed one
//! leaves no usable volume.

use std::{ops::Range, path::PathBuf, pin::pin, time::Duration};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_api::{
    ApiError, AttachmentStatus, CreateVolumes, DeleteVolume, Empty, ErrorCode, VolumeStatus, routes,
};
use mirrorvol_bench::{
    client::{Client, ClientError},
    sector::SECTOR_BYTES,
};
use mirrorvol_core::id::Name;

use super::{
    Context, POLL_INTERVAL,
    format::{format_bytes, start_transfer_bar},
    image_file::{InputImage, OutputImage, TransferSummary, find_nonzero_ranges},
    image_format::ImageFormat,
    interruption::SignalHandlers,
    losses::SkippableRanges,
    output::OutputOptions,
    parse_size,
    transfer_connection::{GatewayConnection, GatewayOptions},
    volume_or_snapshot::VolumeOrSnapshot,
};

const CHUNK_BYTES: u32 = 1 << 20;
const CHUNKS_IN_FLIGHT: usize = 32;
const QUERIES_IN_FLIGHT: usize = 4;
const ALLOCATION_QUERY_BYTES: u64 = 2 << 30;
/// A gateway releases a volume shortly after its last client has exited.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct ImportOptions {
    /// The new volume
    name: Name,
    /// A raw image or a block device
    #[arg(long, value_name = "FILE")]
    input: PathBuf,
    /// The volume's size [default: the image's size]
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// Writes wait while fewer replicas are in sync [default: 2]
    #[arg(long, value_name = "COUNT")]
    min_write_replicas: Option<usize>,
    /// Copy FILE as it is, even if it looks like another image format or a compressed file
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    gateway: GatewayOptions,
}

#[derive(Args)]
pub struct ExportOptions {
    #[arg(value_name = "NAME[@SNAPSHOT]")]
    name: VolumeOrSnapshot,
    #[command(flatten)]
    output: OutputOptions,
    /// Write zeros in place of a snapshot's lost blocks, and list their offsets
    #[arg(long)]
    skip_corrupt_blocks: bool,
    #[command(flatten)]
    gateway: GatewayOptions,
}

fn describe_io_failure(error: ClientError) -> anyhow::Error {
    anyhow!("{error}; check the gateway and `mirrorvol volume status`, then repeat the command")
}

pub async fn import_volume(context: &Context, options: ImportOptions) -> Result<()> {
    let ImportOptions { name, input: path, size, min_write_replicas, raw, gateway } = options;
    let describe_input_failure = || format!("cannot read {path:?}; correct --input");
    let image = InputImage::open(&path).with_context(describe_input_failure)?;
    let format = ImageFormat::detect_format(&image, &path).with_context(describe_input_failure)?;
    if let Some(format) = format.filter(|_| !raw) {
        bail!(format.describe_conversion(&path)?);
    }
    let size_bytes = size.unwrap_or(image.size_bytes.next_multiple_of(SECTOR_BYTES as u64));
    ensure!(
        size_bytes >= image.size_bytes,
        "--size is {size_bytes} bytes, but {path:?} has {} bytes ({}): raise or omit --size",
        image.size_bytes,
        format_bytes(image.size_bytes)
    );
    let connection = gateway.prepare_connection(context, VolumeOrSnapshot::Volume(name.clone()))?;

    let request = CreateVolumes {
        labels: Default::default(),
        names: vec![name.clone()],
        size_bytes: Some(size_bytes),
        source: None,
        min_write_replicas,
        limits: Default::default(),
        is_import: true,
    };
    let mut signals = SignalHandlers::install_handlers()?;
    let created = context.api.call_route(routes::CREATE_VOLUMES, &[], &request).await?;
    let id = created.ids.first().context("the controller returned no id for the new volume")?;
    context.api.pin_volume(&name, id);
    let upload = async { upload_image(&image, connection.open_volume(context, id).await?).await };
    let result = signals.run_until_signal(upload).await;
    let closing_result = connection.close_volume(context).await;
    let data_bytes = match result.and_then(|data_bytes| closing_result.map(|()| data_bytes)) {
        Ok(data_bytes) => data_bytes,
        Err(error) => bail!("{error:#}\n{}", delete_incomplete_volume(context, &name).await),
    };
    context.api.call_route(routes::CONFIRM_IMPORT, &[&name], &Empty {}).await.with_context(|| {
        format!(
            "the image was written, but its confirmation failed. If {name} still has id {id}, run \
             `mirrorvol volume confirm-import {name} --yes`"
        )
    })?;
    context.print_result(&TransferSummary { path, size_bytes, data_bytes }, |summary| {
        format!("Imported {:?} as {name}: {}.", summary.path, summary.format_sizes())
    })
}

/// Returns a description of the outcome.
async fn delete_incomplete_volume(context: &Context, name: &Name) -> String {
    // No other client can attach during an import, but this one may not have been released yet.
    let force =
        context.api.fetch_value(routes::GET_VOLUME, &[name]).await.is_ok_and(|it| it.is_importing);
    match context.api.call_route(routes::DELETE_VOLUME, &[name], &DeleteVolume { force }).await {
        Ok(_) => format!("The incomplete volume {name} was deleted."),
        Err(error) => match error.downcast_ref() {
            Some(ApiError {
                code: ErrorCode::NotFound | ErrorCode::PreconditionFailed, ..
            }) => "The volume that this import created no longer exists.".into(),
            _ => format!(
                "The incomplete volume stays unavailable: see `mirrorvol volume status {name}`."
            ),
        },
    }
}

/// Returns the number of bytes written.
async fn upload_image(image: &InputImage, client: &Client) -> Result<u64> {
    let bar = start_transfer_bar(image.size_bytes);
    let chunks = stream::try_unfold(0, async |offset_bytes| {
        // A long run of zeros awaits no write, and would otherwise delay signals.
        tokio::task::yield_now().await;
        let chunk = image.read_data(offset_bytes, CHUNK_BYTES).context("cannot read --input")?;
        anyhow::Ok(chunk.map(|(offset_bytes, data)| {
            let end_bytes = offset_bytes + data.len() as u64;
            bar.set_position(end_bytes);
            ((offset_bytes, data), end_bytes)
        }))
    });
    let writes = chunks.map_ok(|(offset_bytes, mut data)| async move {
        data.resize(data.len().next_multiple_of(SECTOR_BYTES), 0);
        let (data, mut written_bytes) = (Bytes::from(data), 0);
        let writes = find_nonzero_ranges(&data).into_iter().map(|range| {
            written_bytes += range.len() as u64;
            client.write(offset_bytes + range.start as u64, data.slice(range))
        });
        futures_util::future::try_join_all(writes).await.map_err(describe_io_failure)?;
        Ok(written_bytes)
    });
    let writes = writes.try_buffer_unordered(CHUNKS_IN_FLIGHT);
    let data_bytes = writes.try_fold(0, async |sum, bytes| Ok(sum + bytes)).await?;
    client.flush().await.map_err(describe_io_failure)?;
    Ok(data_bytes)
}

pub async fn export_volume(context: &Context, options: ExportOptions) -> Result<()> {
    let ExportOptions { name, output, skip_corrupt_blocks, gateway } = options;
    let skipped = SkippableRanges::fetch_ranges(context, &name, skip_corrupt_blocks).await?;
    let connection = gateway.prepare_connection(context, name.clone())?;
    let mut signals = SignalHandlers::install_handlers()?;
    let mut image = OutputImage::create(output)?;
    let result = signals
        .run_until_signal(async {
            match &name {
                VolumeOrSnapshot::Volume(name) => {
                    download_volume(context, name, &connection, &mut image).await
                }
                VolumeOrSnapshot::Snapshot(name) => {
                    let status =
                        context.api.fetch_value(routes::GET_VOLUME, &[&name.volume]).await?;
                    let client = connection.open_volume(context, &status.id).await?;
                    download_image(client, &mut image, &skipped).await
                }
            }
        })
        .await;
    if let Err(error) = connection.close_volume(context).await {
        eprintln!("Warning: the export's attachment remains: {error:#}");
    }
    result?;
    signals.run_until_signal(image.commit_image(context, &name.to_string())).await
}

/// Excludes other writers by holding the only read-write attachment from the first read to the last.
async fn download_volume(
    context: &Context,
    name: &Name,
    connection: &GatewayConnection,
    image: &mut OutputImage,
) -> Result<()> {
    let initial = wait_until_detached(context, name).await?;
    ensure!(!initial.is_importing, "cannot export {name}: its import has not finished");
    ensure!(
        !initial.is_shared,
        "{name} permits a second writer, so an image could mix old and new writes: export a \
         snapshot, or run `mirrorvol volume share {name} --revoke`"
    );
    let client = connection.open_volume(context, &initial.id).await?;
    if client.is_read_only() {
        bail!(
            "a writer has opened {name}, so an image could mix old and new writes: disconnect its \
             clients first, or export a snapshot"
        );
    }
    download_image(client, image, &SkippableRanges::default()).await?;
    let status = context.api.poll_value(routes::GET_VOLUME, &[name]).await?;
    ensure!(
        status.writer_permit_count == initial.writer_permit_count,
        "a second writer of {name} was permitted during the export, so the image could mix old and \
         new writes: export a snapshot"
    );
    Ok(())
}

async fn wait_until_detached(context: &Context, name: &Name) -> Result<VolumeStatus> {
    let deadline = tokio::time::Instant::now() + RELEASE_TIMEOUT;
    loop {
        let status = context.api.fetch_value(routes::GET_VOLUME, &[name]).await?;
        let client = status.attachments.last();
        // A killed export over TCP leaves its attachment.
        let advice = client.map_or_else(String::new, |AttachmentStatus { id, client, .. }| {
            format!(
                ". If the client ({client}) has exited, run `mirrorvol volume detach {name} --attachment {id}`"
            )
        });
        let gateway = client.map(|entry| &entry.gateway);
        let Some(owner) = gateway.or(status.owner.as_ref()) else { return Ok(status) };
        ensure!(
            tokio::time::Instant::now() < deadline,
            "{name} is attached at {owner}, so an image could mix old and new writes: disconnect \
             its clients first, or export a snapshot{advice}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn download_image(
    client: &Client,
    image: &mut OutputImage,
    skipped: &SkippableRanges,
) -> Result<()> {
    let size_bytes = client.get_size_bytes();
    image.set_size(size_bytes)?;
    let bar = start_transfer_bar(size_bytes);
    let queries =
        stream::iter(split_range(0..size_bytes, ALLOCATION_QUERY_BYTES)).map(async |range| {
            match list_data_chunks(client, range.clone()).await {
                Err(error) if skipped.explains_error(&error, &range) => {
                    Ok(split_range(range, CHUNK_BYTES.into()).collect())
                }
                result => result,
            }
        });
    let chunks = queries.buffered(QUERIES_IN_FLIGHT).map_ok(|chunks| stream::iter(chunks).map(Ok));
    let reads = chunks.try_flatten().map_ok(async |chunk: Range<u64>| {
        Ok((chunk.start, skipped.read_chunk(client, chunk).await?))
    });
    let mut reads = pin!(reads.try_buffered(CHUNKS_IN_FLIGHT).map_err(describe_io_failure));
    while let Some((start, data)) = reads.try_next().await? {
        bar.set_position(start + data.len() as u64);
        image.write_data(start, data).await?;
    }
    bar.set_position(size_bytes);
    Ok(())
}

/// Returns the parts of `range` that may not be zero, each of at most `CHUNK_BYTES`.
async fn list_data_chunks(
    client: &Client,
    mut range: Range<u64>,
) -> Result<Vec<Range<u64>>, ClientError> {
    let mut chunks = Vec::new();
    while !range.is_empty() {
        for extent in client.read_allocation(range.start, (range.end - range.start) as u32).await? {
            let end_bytes = range.start + u64::from(extent.length_bytes);
            if !extent.is_zero {
                chunks.extend(split_range(range.start..end_bytes, CHUNK_BYTES.into()));
            }
            range.start = end_bytes;
        }
    }
    Ok(chunks)
}

fn split_range(range: Range<u64>, max_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = range.clone().step_by(max_bytes as usize);
    starts.map(move |start| start..range.end.min(start + max_bytes))
}
