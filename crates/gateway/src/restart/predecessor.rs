//! The running gateway's part of a restart. After any failure it continues.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_telemetry::notify_main_pid;
use rustix::process::geteuid;
use tokio::{
    process::{Child, Command},
    time::{sleep, timeout},
};

use super::{
    channel::{Channel, get_control_socket_path},
    format::{FixedSettings, Message, STATE_VERSION},
    successor::PREDECESSOR_VARIABLE,
    suspender::{ActiveSuspension, Report},
};
use crate::{
    daemon::Gateway,
    socket::{ACCEPT_RETRY_DELAY, SocketFile},
};

const CONTROL_SOCKET_MODE: u32 = 0o600;
/// Applies to each step during which the clients are served.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to each of the two steps during which the clients wait.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("the gateway is not healthy ({0})")]
    Unhealthy(String),
    #[error("cannot run {0:?} ({1})")]
    Spawn(PathBuf, io::Error),
    #[error("the new process failed ({0})")]
    SuccessorFailed(String),
    #[error("the new process ended with {0}; see the gateway's log")]
    SuccessorEnded(ExitStatus),
    #[error("{0} did not answer within {1:?}")]
    Timeout(&'static str, Duration),
    #[error("the new process reads the state versions {0:?}, and not {STATE_VERSION}")]
    UnknownVersion(Vec<u32>),
    #[error("only a stop and a start can change {:?} to {:?}", .0[0], .0[1])]
    ChangedSettings(Box<[FixedSettings; 2]>),
    #[error("{0} has requests that did not finish within {PAUSE_TIMEOUT:?}")]
    Busy(String),
    #[error("{0}")]
    Refused(String),
    #[error("a process sent an unexpected message")]
    UnexpectedMessage,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Returns `None` if the socket cannot be created. The gateway then works, but cannot be replaced.
pub async fn bind_control_socket(nbd_socket: &Path) -> Option<SocketFile> {
    let socket = SocketFile::bind(&get_control_socket_path(nbd_socket), CONTROL_SOCKET_MODE).await;
    socket.inspect_err(|error| tracing::error!(%error, "cannot create the control socket")).ok()
}

/// Never returns. The process exits once a restart succeeds.
pub async fn serve_requests(gateway: Arc<Gateway>, socket: SocketFile, settings: FixedSettings) {
    loop {
        let Ok((stream, _)) = socket.listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        if !stream.peer_cred().is_ok_and(|it| [0, geteuid().as_raw()].contains(&it.uid())) {
            continue;
        }
        let mut requester = Channel(stream);
        let Ok(Ok((Message::Restart { program }, _))) =
            timeout(STEP_TIMEOUT, requester.receive_message()).await
        else {
            continue;
        };
        let error = match replace_process(&gateway, &settings, program, &mut requester).await {
            Ok(mut successor) => {
                drop(socket);
                gateway.release_locks_and_ports().await;
                successor.channel.send_message(&Message::Released, None).await.ok();
                // No destructor may run: they would remove the sockets' files, and end attachments.
                std::process::exit(0)
            }
            Err(error) => error,
        };
        tracing::warn!(%error, "the restart failed, and this process continues");
        let reason = format!(
            "{error}. The running gateway continues. Correct the cause and repeat the command, or \
             stop and start the gateway, which closes its clients' connections"
        );
        requester.send_message(&Message::Failed { reason }, None).await.ok();
    }
}

/// After a success the sockets stay suspended.
async fn replace_process(
    gateway: &Gateway,
    settings: &FixedSettings,
    program: PathBuf,
    requester: &mut Channel,
) -> Result<Successor, Error> {
    gateway.get_health().map_err(Error::Unhealthy)?;
    let mut successor = Successor::spawn_process(program)?;
    let pid = successor.child.id().expect("the child has not been awaited");
    requester.send_message(&Message::Started { pid }, None).await?;
    let ready = timeout(STEP_TIMEOUT, successor.receive_message()).await;
    match ready.map_err(|_| Error::Timeout("the new process, or etcd,", STEP_TIMEOUT))?? {
        Message::Ready { state_versions, .. } if !state_versions.contains(&STATE_VERSION) => {
            return Err(Error::UnknownVersion(state_versions));
        }
        Message::Ready { settings: changed, .. } if changed != *settings => {
            return Err(Error::ChangedSettings([settings.clone(), changed].into()));
        }
        Message::Ready { .. } => {}
        _ => return Err(Error::UnexpectedMessage),
    }

    let suspension = gateway.suspender.start_suspension();
    if let Err(error) = successor.transfer_sockets(&suspension, requester).await {
        // It may hold the sockets' states, and would use them if this process crashed later.
        successor.child.start_kill().ok();
        return Err(error);
    }
    std::mem::forget(suspension);
    Ok(successor)
}

/// Dropping it kills the process.
struct Successor {
    child: Child,
    channel: Channel,
}

impl Successor {
    /// Gives `program` this process's arguments, and the channel as its standard input.
    fn spawn_process(program: PathBuf) -> Result<Self, Error> {
        let (own_end, other_end) = std::os::unix::net::UnixStream::pair()?;
        let mut command = Command::new(&program);
        command.args(std::env::args_os().skip(1)).stdin(OwnedFd::from(other_end));
        command.env(PREDECESSOR_VARIABLE, std::process::id().to_string()).kill_on_drop(true);
        let child = command.spawn().map_err(|cause| Error::Spawn(program, cause))?;
        Ok(Self { child, channel: Channel::from_descriptor(own_end.into())? })
    }

    async fn receive_message(&mut self) -> Result<Message, Error> {
        match self.channel.receive_message().await {
            Ok((Message::Failed { reason }, _)) => Err(Error::SuccessorFailed(reason)),
            Ok((message, _)) => Ok(message),
            Err(error) if error.kind() == io::ErrorKind::Other => Err(error.into()),
            Err(_) => Err(Error::SuccessorEnded(self.child.wait().await?)),
        }
    }

    async fn transfer_sockets(
        &mut self,
        suspension: &ActiveSuspension<'_>,
        requester: &Channel,
    ) -> Result<(), Error> {
        let start_time = Instant::now();
        let reports = timeout(PAUSE_TIMEOUT, suspension.collect_reports()).await.map_err(|_| {
            Error::Busy(suspension.find_awaited_participant().unwrap_or("a client".into()))
        })?;
        let mut messages = Vec::new();
        for report in reports {
            match report {
                Report::Suspended(socket, state, files) => {
                    messages.push((Message::Socket(state), socket, files))
                }
                Report::Closing => {}
                Report::Refused(reason) => return Err(Error::Refused(reason)),
            }
        }
        let socket_count = messages.len();
        let exchange = async {
            let send_messages = async {
                let begin = Message::Begin { state_version: STATE_VERSION, socket_count };
                self.channel.send_message(&begin, Some(requester.0.as_fd())).await?;
                for (message, socket, files) in &messages {
                    self.channel.send_message(message, Some(socket.as_fd())).await?;
                    for file in files {
                        self.channel.send_message(&Message::Descriptor, Some(file.as_fd())).await?;
                    }
                }
                io::Result::Ok(())
            };
            match send_messages.await {
                // The answer has the cause.
                Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
                _ => self.receive_message().await,
            }
        };
        let answer = timeout(PAUSE_TIMEOUT, exchange).await;
        let answer = answer.map_err(|_| Error::Timeout("the new process", PAUSE_TIMEOUT))??;
        let (Message::Accepted, Some(pid)) = (answer, self.child.id()) else {
            return Err(Error::UnexpectedMessage);
        };
        notify_main_pid(pid)?;
        let duration = start_time.elapsed();
        tracing::info!(pid, socket_count, ?duration, "passed the sockets to the new process");
        Ok(())
    }
}
