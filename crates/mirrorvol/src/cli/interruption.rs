//! Interruption of an image transfer.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Turns SIGINT and SIGTERM into an error, so that the caller removes its incomplete output.
pub async fn run_until_signal<T>(transfer: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = transfer => return result,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    bail!("a signal interrupted the transfer: repeat the command to start again")
}
