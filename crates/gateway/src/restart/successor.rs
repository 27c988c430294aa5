//! The new process's part of a restart, until its predecessor has exited.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
};

use mirrorvol_metadata::{Client, Event, EventLevel, Version};
use mirrorvol_telemetry::Health;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{fcntl_dupfd_cloexec, retry_on_intr},
    process::{Pid, PidfdFlags, Resource, getppid, getrlimit, pidfd_open},
};
use tokio::task::spawn_blocking;

use super::{
    channel::Channel,
    format::{FixedSettings, Message, STATE_VERSION, SocketRole, SocketState},
};
use crate::{Config, process::have_all_threads_ended};

/// Holds the parent's pid if the standard input is a channel to that gateway.
pub const PREDECESSOR_VARIABLE: &str = "MIRRORVOL_PREDECESSOR_PID";
const EXIT_POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
/// With those of its attachment's listener and of its volume's links.
const DESCRIPTORS_PER_CONNECTION: u64 = 4;

pub struct Predecessor {
    channel: Channel,
    pid: Pid,
    pidfd: OwnedFd,
}

/// Waits for the result of the restart.
pub struct Requester(Channel);

/// Each has the descriptors that its state refers to.
pub type InheritedSockets = Vec<(OwnedFd, SocketState, Vec<OwnedFd>)>;

fn build_unexpected_error() -> io::Error {
    io::Error::other("a message is unexpected or lacks its descriptor; check RLIMIT_NOFILE")
}

impl Predecessor {
    /// Returns `None` unless a gateway has started this process.
    pub fn find_process() -> io::Result<Option<Self>> {
        let Ok(text) = std::env::var(PREDECESSOR_VARIABLE) else { return Ok(None) };
        let pid = text.parse().ok().filter(|&pid| pid > 0).and_then(Pid::from_raw);
        let pidfd = pid.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        // The pid has not been reused while it is still the parent's.
        let (pid, pidfd) = pid.zip(pidfd).filter(|_| getppid() == pid).ok_or_else(|| {
            io::Error::other(format!("{PREDECESSOR_VARIABLE}={text} is not the parent process"))
        })?;
        let channel = Channel::from_descriptor(io::stdin().as_fd().try_clone_to_owned()?)?;
        Ok(Some(Self { channel, pid, pidfd }))
    }

    pub async fn report_failure(&mut self, reason: String) {
        self.channel.send_message(&Message::Failed { reason }, None).await.ok();
    }

    /// Returns once the predecessor has exited.
    pub async fn receive_sockets(
        &mut self,
        config: &Config,
        metadata: &Client,
    ) -> io::Result<(InheritedSockets, Requester)> {
        grow_descriptor_table(&self.pidfd, config.max_connections);
        check_metadata_store(config, metadata).await.map_err(io::Error::other)?;
        let (state_versions, settings) = (vec![STATE_VERSION], FixedSettings::new(config));
        self.channel.send_message(&Message::Ready { state_versions, settings }, None).await?;
        let (Message::Begin { state_version: STATE_VERSION, socket_count }, Some(requester)) =
            self.channel.receive_message().await?
        else {
            return Err(build_unexpected_error());
        };
        let (requester, mut sockets) =
            (Requester(Channel::from_descriptor(requester)?), Vec::new());
        while sockets.len() < socket_count {
            let (Message::Socket(state), Some(socket)) = self.channel.receive_message().await?
            else {
                return Err(build_unexpected_error());
            };
            let mut descriptors = Vec::new();
            for _ in 0..state.count_descriptors() {
                match self.channel.receive_message().await? {
                    (Message::Descriptor, Some(descriptor)) => descriptors.push(descriptor),
                    _ => return Err(build_unexpected_error()),
                }
            }
            sockets.push((socket, *state, descriptors));
        }
        let connection_count =
            sockets.iter().filter(|it| matches!(it.1.role, SocketRole::Connection { .. })).count();
        if connection_count > config.max_connections {
            let message =
                format!("max_connections is below the {connection_count} open connections");
            return Err(io::Error::other(message));
        }
        // The states are also valid if the predecessor has crashed.
        self.channel.send_message(&Message::Accepted, None).await.ok();
        let is_released =
            matches!(self.channel.receive_message().await, Ok((Message::Released, _)));
        let (pid, pidfd) = (self.pid, self.pidfd.try_clone()?);
        spawn_blocking(move || wait_for_exit(pid, &pidfd, is_released)).await??;
        Ok((sockets, requester))
    }
}

/// Returns once the process runs no more code, and holds no lock or port. The kernel closes its files
/// only after it has freed its memory, which takes tens of milliseconds, unless it `is_released`.
fn wait_for_exit(pid: Pid, pidfd: &OwnedFd, is_released: bool) -> io::Result<()> {
    let mut descriptors = [PollFd::new(pidfd, PollFlags::IN)];
    while retry_on_intr(|| poll(&mut descriptors, Some(&EXIT_POLL_INTERVAL)))? == 0 {
        if is_released && have_all_threads_ended(pid.as_raw_pid()) {
            break;
        }
    }
    Ok(())
}

/// Each doubling of a threaded process's table waits for an RCU grace period, of 10 ms or more.
fn grow_descriptor_table(descriptor: &OwnedFd, max_connections: usize) {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let count = limit.min(max_connections as u64 * DESCRIPTORS_PER_CONNECTION);
    fcntl_dupfd_cloexec(descriptor, count.saturating_sub(1) as i32).ok();
}

/// Every takeover needs a write, which a full etcd refuses although it answers reads.
async fn check_metadata_store(
    config: &Config,
    metadata: &Client,
) -> Result<(), mirrorvol_metadata::Error> {
    metadata.probe_format().await?;
    metadata.check_cluster().await?;
    let message = format!("{} is restarting with release {}", config.name, Version::get_current());
    metadata.store_event(&Event::new(EventLevel::Info, config.name.clone(), message)).await
}

impl Requester {
    pub async fn report_result(mut self, health: Health) {
        let message =
            health.map_or_else(|reason| Message::Failed { reason }, |()| Message::Finished);
        self.0.send_message(&message, None).await.ok();
    }
}
