//! The destination of an export: a file, or standard output for `--output -`.
//!
//! A file is readable only by its owner. It gets its final name once it is complete and durable, and
//! replaces an existing file only on request.

use std::{
    fs::File,
    io::{self, IsTerminal, Write},
    os::{fd::AsFd, unix::fs::FileExt},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, anyhow, ensure};
use bytes::Bytes;
use clap::Args;
use serde::Serialize;
use tempfile::NamedTempFile;
use tokio::sync::{mpsc, oneshot};

use super::Context;

/// The path that stands for standard input or output. `./-` names a file.
pub const STANDARD_STREAM: &str = "-";
const QUEUED_CHUNK_COUNT: usize = 8;
static ZEROS: [u8; 1 << 20] = [0; _];

#[derive(Args)]
pub struct OutputOptions {
    /// The file to write, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Replace FILE if it exists
    #[arg(long)]
    overwrite: bool,
}

enum Sink {
    File(NamedTempFile),
    /// A thread writes the chunks, so that a full pipe delays no signal.
    Stream {
        chunks: mpsc::Sender<Bytes>,
        result: oneshot::Receiver<io::Result<()>>,
    },
}

/// Dropping it before `commit_output` removes the temporary file.
pub struct Output {
    sink: Sink,
    options: OutputOptions,
    end_bytes: u64,
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn start_stream() -> Result<Sink> {
    ensure!(
        !io::stdout().is_terminal(),
        "standard output is a terminal, and the export is binary data: redirect it, or use --output FILE"
    );
    // `Stdout` would search the data for newlines.
    let mut file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let ((chunks, mut receiver), (sender, result)) =
        (mpsc::channel::<Bytes>(QUEUED_CHUNK_COUNT), oneshot::channel());
    std::thread::spawn(move || {
        let mut chunks = std::iter::from_fn(|| receiver.blocking_recv());
        let result = chunks.try_for_each(|chunk| file.write_all(&chunk));
        sender.send(
            result.and_then(|()| if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }),
        )
    });
    Ok(Sink::Stream { chunks, result })
}

fn create_file(OutputOptions { output: path, overwrite }: &OutputOptions) -> Result<Sink> {
    if let Ok(metadata) = path.symlink_metadata() {
        ensure!(
            metadata.is_file(),
            "{path:?} is not a regular file: choose another --output, or - for standard output"
        );
        ensure!(
            *overwrite,
            "{path:?} exists, and may be the only copy of other data: use --output {}",
            quote_unused_path(path, &path.extension().unwrap_or("img".as_ref()).to_string_lossy())?
        );
    }
    let mut builder = tempfile::Builder::new();
    let file = builder.prefix("mirrorvol-").suffix(".partial").tempfile_in(get_directory(path));
    Ok(Sink::File(
        file.with_context(|| format!("cannot create {path:?}; choose another --output"))?,
    ))
}

impl Output {
    pub fn create(options: OutputOptions) -> Result<Self> {
        let is_stream = options.output.as_os_str() == STANDARD_STREAM;
        let sink = if is_stream { start_stream()? } else { create_file(&options)? };
        Ok(Self { sink, options, end_bytes: 0 })
    }

    /// A file that is too large for its file system then fails before the transfer.
    pub fn set_file_size(&self, size_bytes: u64) -> Result<()> {
        let Sink::File(file) = &self.sink else { return Ok(()) };
        file.as_file().set_len(size_bytes).with_context(|| describe_write_failure(&self.options))
    }

    pub async fn append_data(&mut self, data: Bytes) -> Result<()> {
        let offset_bytes = self.end_bytes;
        self.end_bytes += data.len() as u64;
        let result = match &mut self.sink {
            Sink::File(file) => file.as_file().write_all_at(&data, offset_bytes),
            Sink::Stream { chunks, result } => match chunks.send(data).await {
                Ok(()) => Ok(()),
                Err(_) => result.await?,
            },
        };
        result.with_context(|| describe_write_failure(&self.options))
    }

    /// Appends zeros up to `end_bytes`. In a file they are a hole, which `set_file_size` must cover.
    pub async fn skip_to_offset(&mut self, end_bytes: u64) -> Result<()> {
        ensure!(
            end_bytes >= self.end_bytes,
            "the data at offset {end_bytes} has arrived out of order"
        );
        while matches!(self.sink, Sink::Stream { .. }) && self.end_bytes < end_bytes {
            let length = (end_bytes - self.end_bytes).min(ZEROS.len() as u64) as usize;
            self.append_data(Bytes::from_static(&ZEROS[..length])).await?;
        }
        self.end_bytes = end_bytes;
        Ok(())
    }

    /// Returns the output's path.
    pub async fn commit_output(self) -> Result<PathBuf> {
        let Self { sink, options, .. } = self;
        let (path, describe_failure) = (&options.output, || describe_write_failure(&options));
        match sink {
            Sink::Stream { chunks, result } => {
                drop(chunks);
                result.await?.with_context(describe_failure)?;
            }
            Sink::File(file) => {
                file.as_file().sync_all().with_context(describe_failure)?;
                let result = if options.overwrite {
                    file.persist(path)
                } else {
                    file.persist_noclobber(path)
                };
                result
                    .map_err(|error| error.error)
                    .and_then(|_| File::open(get_directory(path))?.sync_all())
                    .with_context(|| {
                        anyhow!("cannot store the export as {path:?}; choose another --output")
                    })?;
            }
        }
        Ok(options.output)
    }
}

fn describe_write_failure(OutputOptions { output: path, .. }: &OutputOptions) -> String {
    match path.as_os_str() == STANDARD_STREAM {
        true => "cannot write to standard output, so the export is incomplete".into(),
        false => format!("cannot write {path:?}; free some space, or choose another --output"),
    }
}

/// Prints "Exported `subject` to `path`: `details`.", on standard error if standard output has the data.
pub fn print_export_result(
    context: &Context,
    result: &impl Serialize,
    (subject, path, details): (&str, &Path, &str),
) -> Result<()> {
    if path.as_os_str() != STANDARD_STREAM {
        return context
            .print_result(result, |_| format!("Exported {subject} to {path:?}: {details}."));
    }
    let text = if context.is_json {
        serde_json::to_string(result)?
    } else {
        format!("Exported {subject}: {details}.")
    };
    Ok(writeln!(io::stderr(), "{text}")?)
}

/// Selects a path that does not exist, so that the suggested command overwrites nothing.
pub fn quote_unused_path(input_path: &Path, extension: &str) -> Result<String> {
    let numbered = (1..).map(|index: u32| format!("{index}.{extension}"));
    let extensions = std::iter::once(extension.to_owned()).chain(numbered);
    let mut paths = extensions.map(|extension| input_path.with_extension(extension));
    quote_path(&paths.find(|path| path.symlink_metadata().is_err()).expect("some path is unused"))
}

pub fn quote_path(path: &Path) -> Result<String> {
    Ok(shlex::try_quote(&path.to_string_lossy())?.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn file_created_during_the_export_is_not_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("disk.raw");
        let output =
            Output::create(OutputOptions { output: path.clone(), overwrite: false }).unwrap();
        assert!(!path.exists());
        std::fs::write(&path, "other").unwrap();

        assert!(output.commit_output().await.is_err());
        assert_eq!(std::fs::read(&path).unwrap(), b"other");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }
}
