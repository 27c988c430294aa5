//! `mirrorvol backup`. A controller encodes and applies the stream.

use std::{
    fs::File,
    io::{self, IsTerminal, Read},
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use clap::Subcommand;
use futures_util::{Stream, stream};
use indicatif::ProgressBar;
use mirrorvol_api::{
    ApiError, ExportBackup,
    backup_stream::{BackupDecoder, BackupFrame, BackupHeader, StreamError},
    routes,
};
use mirrorvol_core::{block::BLOCK_LENGTH, id::Name, snapshot::SnapshotName};
use serde::Serialize;
use tokio::sync::mpsc;

use super::{
    Context, POLL_INTERVAL,
    client::InterruptedRequest,
    format::{format_bytes, start_transfer_bar},
    image_format::{ImageFormat, PROBE_BYTES},
    interruption::SignalHandlers,
    output::{Output, OutputOptions, STANDARD_STREAM, print_export_result},
};

/// For how long an interrupted export tries to continue without receiving a frame.
const RESUME_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_BYTES: usize = 256 << 10;
const QUEUED_CHUNK_COUNT: usize = 16;

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Write a snapshot, or its changes since an earlier one, as a backup stream
    Export {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// Write only the blocks that have changed since this snapshot of the volume
        #[arg(long, value_name = "SNAPSHOT")]
        since: Option<String>,
        #[command(flatten)]
        output: OutputOptions,
    },
    /// Create a volume from a full backup, or apply an incremental one to a detached copy of its base.
    /// Either also creates the backup's snapshot
    Import {
        name: Name,
        /// The backup stream, or - for standard input
        #[arg(long, value_name = "FILE")]
        input: PathBuf,
    },
}

#[derive(Serialize)]
struct ExportSummary {
    path: PathBuf,
    /// The ids that the snapshot and its base share with their copies.
    content_id: String,
    base_content_id: Option<String>,
    size_bytes: u64,
    stream_bytes: u64,
}

pub async fn run_command(context: &Context, command: BackupCommand) -> Result<()> {
    match command {
        BackupCommand::Export { name, since, output } => {
            let since = since.map(|text| parse_base(&name, &text)).transpose()?;
            export_backup(context, name, since, output).await
        }
        BackupCommand::Import { name, input } => import_backup(context, &name, &input).await,
    }
}

/// Accepts `SNAPSHOT`, `@SNAPSHOT` and `VOLUME@SNAPSHOT`.
fn parse_base(name: &SnapshotName, text: &str) -> Result<Name> {
    let (volume, snapshot) = text.split_once('@').unwrap_or(("", text));
    ensure!(
        volume.is_empty() || volume == name.volume.as_str(),
        "--since names volume {volume:?}, but the base must be a snapshot of {}",
        name.volume
    );
    Ok(snapshot.parse()?)
}

/// Verifies the stream, and writes only complete frames.
struct Download {
    decoder: BackupDecoder,
    output: Output,
    header: Option<BackupHeader>,
    stream_bytes: u64,
    /// Of the first error since the last frame.
    failure_time: Option<Instant>,
    bar: ProgressBar,
}

impl Download {
    /// Returns the error that ended the response, unless that has completed the stream.
    async fn receive_frames(
        &mut self,
        mut response: reqwest::Response,
    ) -> Result<Option<anyhow::Error>> {
        loop {
            match response.chunk().await {
                Ok(Some(chunk)) => self.decoder.push_chunk(&chunk),
                Ok(None) => return Ok(self.decoder.check_end().err().map(Into::into)),
                Err(error) => return Ok(Some(error.into())),
            }
            while let Some((frame, bytes)) = self.decoder.decode_frame()? {
                self.stream_bytes += bytes.len() as u64;
                self.output.append_data(bytes).await?;
                self.failure_time = None;
                match frame {
                    BackupFrame::Header(header) => {
                        self.bar.set_length(header.block_count * BLOCK_LENGTH);
                        self.header = Some(header);
                    }
                    BackupFrame::Blocks(runs) => {
                        self.bar.inc(
                            runs.iter().map(|run| run.extent.block_count * BLOCK_LENGTH).sum(),
                        );
                    }
                    BackupFrame::End => return Ok(None),
                }
            }
        }
    }

    /// Continues at any controller after a restart, or after a stall that has closed the connection.
    async fn receive_stream(
        &mut self,
        context: &Context,
        name: &SnapshotName,
        since: Option<Name>,
    ) -> Result<()> {
        loop {
            let position = self.decoder.discard_partial_frame().map(|it| it.to_string());
            let query = ExportBackup { since: since.clone(), position };
            let names = [&name.volume, &name.snapshot];
            let error = match context.api.open_stream(routes::EXPORT_BACKUP, &names, &query).await {
                Ok(response) => match self.receive_frames(response).await? {
                    Some(error) => error,
                    None => return Ok(()),
                },
                // A controller sends nothing before it has scanned the snapshot.
                Err(error)
                    if query.position.is_none()
                        && self.failure_time.is_none()
                        && !error.is::<InterruptedRequest>() =>
                {
                    return Err(error);
                }
                Err(error) => error,
            };
            let is_retryable = error.downcast_ref::<ApiError>().is_none_or(|it| it.is_retryable);
            let failure_time = self.failure_time.get_or_insert_with(Instant::now);
            if !is_retryable || failure_time.elapsed() >= RESUME_TIMEOUT {
                return Err(error.context("the backup is incomplete"));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

async fn export_backup(
    context: &Context,
    name: SnapshotName,
    since: Option<Name>,
    output: OutputOptions,
) -> Result<()> {
    let mut signals = SignalHandlers::install_handlers()?;
    let mut download = Download {
        decoder: BackupDecoder::default(),
        output: Output::create(output)?,
        header: None,
        stream_bytes: 0,
        failure_time: None,
        bar: start_transfer_bar(0),
    };
    let transfer = async move {
        download.receive_stream(context, &name, since).await?;
        let Download { output, header, stream_bytes, .. } = download;
        let BackupHeader { snapshot, base, size_bytes, .. } =
            header.expect("a complete stream has a header");
        let (content_id, base_content_id) =
            (snapshot.id.to_string(), base.as_ref().map(|it| it.id.to_string()));
        let subject = base.map_or_else(
            || name.to_string(),
            |base| format!("the changes of {name} since {}", base.name),
        );
        let path = output.commit_output().await?;
        Ok((subject, ExportSummary { path, content_id, base_content_id, size_bytes, stream_bytes }))
    };
    let (subject, summary) = signals.run_until_signal(transfer).await?;
    print_export_result(
        context,
        &summary,
        (&subject, &summary.path, &format_bytes(summary.stream_bytes)),
    )
}

fn open_input(path: &Path) -> Result<File> {
    let file = match path.as_os_str() == STANDARD_STREAM {
        true => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(path),
    };
    let file = file.with_context(|| format!("cannot open {path:?}; correct --input"))?;
    ensure!(
        !file.is_terminal(),
        "the input is a terminal: pipe a backup stream into this command, or use --input FILE"
    );
    Ok(file)
}

/// Returns the stream's header if `prefix` has all of it. Fails if it cannot start a backup stream.
fn check_prefix(prefix: &[u8], name: &Name, path: &Path) -> Result<Option<BackupHeader>> {
    let mut decoder = BackupDecoder::default();
    decoder.push_chunk(prefix);
    match (decoder.decode_frame(), ImageFormat::match_signatures(prefix, &[], path)) {
        (Ok(Some((BackupFrame::Header(header), _))), _) => Ok(Some(header)),
        (Ok(_), _) if prefix.is_empty() => bail!(StreamError::Empty),
        (Ok(_), _) => Ok(None),
        (Err(StreamError::WrongMagic), Some(format)) => {
            bail!(format.describe_wrong_backup(name, path)?)
        }
        (Err(error), _) => bail!(error),
    }
}

/// A thread reads `input`, since a pipe blocks. A read error ends the stream, and goes to `read_error`.
fn stream_input(
    mut input: impl Read + Send + 'static,
    bar: ProgressBar,
    read_error: Arc<OnceLock<io::Error>>,
) -> impl Stream<Item = Bytes> + Send + Sync {
    let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
    std::thread::spawn(move || {
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            match input.read(&mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return drop(read_error.set(error)),
                Ok(length @ 1..)
                    if sender.blocking_send(Bytes::copy_from_slice(&buffer[..length])).is_ok() =>
                {
                    bar.inc(length as u64)
                }
                Ok(_) => return,
            }
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// It needs no signal handler: the controller reverts an import whose connection ends.
async fn import_backup(context: &Context, name: &Name, path: &Path) -> Result<()> {
    let (mut file, mut prefix) = (open_input(path)?, Vec::new());
    let describe_read_failure = || format!("cannot read {path:?}");
    (&mut file).take(PROBE_BYTES).read_to_end(&mut prefix).with_context(describe_read_failure)?;
    let estimated_bytes =
        check_prefix(&prefix, name, path)?.map_or(0, |it| it.block_count * BLOCK_LENGTH);
    let metadata = file.metadata()?;
    let bar = start_transfer_bar(if metadata.is_file() { metadata.len() } else { estimated_bytes });
    let read_error = Arc::<OnceLock<_>>::default();
    let chunks = stream_input(io::Cursor::new(prefix).chain(file), bar.clone(), read_error.clone());
    let result =
        context.api.upload_stream(&context.cluster_file, routes::IMPORT_BACKUP, name, chunks).await;
    bar.finish_and_clear();
    let imported = result.map_err(|error| match read_error.get() {
        Some(cause) => error.context(format!("{}: {cause}", describe_read_failure())),
        None => error,
    })?;
    context.print_result(&imported, |it| {
        let (snapshot, data) = (&it.snapshot, format_bytes(it.data_bytes));
        match &it.base {
            Some(base) => {
                format!("Imported {name}@{snapshot}: {data} of data changed since {base}.")
            }
            None => format!(
                "Imported {name}@{snapshot} as a new volume: {}, with {data} of data.",
                format_bytes(it.size_bytes)
            ),
        }
    })
}
