//! `mirrorvol replica`.

use anyhow::{Context as _, Result, bail, ensure};
use bytes::BytesMut;
use clap::Subcommand;
use mirrorvol_api::{Empty, export::ExportFrame, routes};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{format_count, start_transfer_bar},
    image_file::OutputImage,
    interruption::SignalHandlers,
    output::OutputOptions,
};

#[derive(Subcommand)]
pub enum ReplicaCommand {
    /// Write one replica to a sparse raw image, even if it is stale or quarantined
    Export {
        name: Name,
        /// The node that holds the replica
        #[arg(long)]
        node: Name,
        #[command(flatten)]
        output: OutputOptions,
        /// Write zeros in place of blocks that fail their checksum, and list their offsets. A block
        /// on which the replicas disagreed gets this replica's copy
        #[arg(long)]
        skip_corrupt_blocks: bool,
    },
}

pub async fn run_command(context: &Context, command: ReplicaCommand) -> Result<()> {
    let ReplicaCommand::Export { name, node, output, skip_corrupt_blocks } = command;
    let mut signals = SignalHandlers::install_handlers()?;
    let mut image = OutputImage::create(output)?;
    let corrupt_block_count = signals
        .run_until_signal(async {
            let response =
                context.api.open_stream(routes::EXPORT_REPLICA, &[&name, &node], &Empty {}).await?;
            receive_image(response, &mut image, skip_corrupt_blocks).await
        })
        .await?;
    if corrupt_block_count > 0 {
        let blocks = format_count(corrupt_block_count, "corrupt block");
        eprintln!("warning: the image has zeros in place of {blocks}");
    }
    signals.run_until_signal(image.commit_image(context, &format!("{name} from {node}"))).await
}

/// Returns the number of corrupt blocks.
async fn receive_image(
    mut response: reqwest::Response,
    image: &mut OutputImage,
    skips_corrupt_blocks: bool,
) -> Result<u64> {
    const INCOMPLETE: &str =
        "the controller stopped before the end of the image; repeat the export";
    let bar = start_transfer_bar(0);
    let (mut buffer, mut corrupt_block_count) = (BytesMut::new(), 0);
    loop {
        let Some(frame) = ExportFrame::decode_frame(&mut buffer)? else {
            buffer.extend_from_slice(
                &response.chunk().await.context(INCOMPLETE)?.context(INCOMPLETE)?,
            );
            continue;
        };
        match frame {
            ExportFrame::Start { size_bytes, warning } => {
                image.set_size(size_bytes)?;
                bar.set_length(size_bytes);
                if let Some(warning) = warning {
                    bar.suspend(|| eprintln!("warning: {warning}"));
                }
            }
            ExportFrame::Data { offset_bytes, data } => {
                image.write_data(offset_bytes, data).await?;
                bar.set_position(offset_bytes);
            }
            ExportFrame::Corrupt { offset_bytes } => {
                let message = format!("the block at offset {offset_bytes} fails its checksum");
                ensure!(
                    skips_corrupt_blocks,
                    "{message}: export another replica, or add --skip-corrupt-blocks"
                );
                bar.suspend(|| eprintln!("warning: {message}"));
                corrupt_block_count += 1;
            }
            ExportFrame::Conflicting { offset_bytes, data } => {
                let message =
                    format!("the replicas' copies of the block at offset {offset_bytes} disagreed");
                ensure!(
                    skips_corrupt_blocks,
                    "{message}: add --skip-corrupt-blocks to save this one, which may be old"
                );
                bar.suspend(|| eprintln!("warning: {message}, and this one may be old"));
                image.write_data(offset_bytes, data).await?;
            }
            ExportFrame::Progress { offset_bytes } => bar.set_position(offset_bytes),
            ExportFrame::Failed { message } => bail!(message),
            ExportFrame::End => return Ok(corrupt_block_count),
        }
    }
}
