//! The requester's part of a restart.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::{net::UnixStream, time::timeout};

use super::{
    channel::{Channel, get_control_socket_path},
    format::Message,
};

/// Exceeds the timeouts of both processes, and stays below systemd's default of 90 s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(80);

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error(
        "cannot reach a gateway at {0:?} ({1}): run this as its user or as root. Stop and start a \
         gateway whose release has no such socket"
    )]
    Connect(PathBuf, io::Error),
    #[error("{0}")]
    Failed(String),
    #[error("the gateway did not answer ({0}): see its log, and start it unless it is running")]
    NoAnswer(io::Error),
}

/// Makes the gateway of `nbd_socket` pass its Unix sockets to a process of `program`, and waits until
/// that one serves them. `handle_start` gets its pid, also if the restart then fails.
pub async fn restart_gateway(
    nbd_socket: &Path,
    program: PathBuf,
    mut handle_start: impl FnMut(u32),
) -> Result<(), RestartError> {
    let path = get_control_socket_path(nbd_socket);
    let stream = UnixStream::connect(&path).await;
    let mut channel = Channel(stream.map_err(|cause| RestartError::Connect(path, cause))?);
    let exchange = async {
        channel.send_message(&Message::Restart { program }, None).await?;
        loop {
            match channel.receive_message().await?.0 {
                Message::Started { pid } => handle_start(pid),
                Message::Finished => return Ok(Ok(())),
                Message::Failed { reason } => return Ok(Err(RestartError::Failed(reason))),
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
        }
    };
    let answer = timeout(ANSWER_TIMEOUT, exchange).await.unwrap_or_else(|error| Err(error.into()));
    answer.map_err(RestartError::NoAnswer)?
}
