//! The messages between a restart's processes, which may be of adjacent releases in either order.
//!
//! Each is MessagePack with field names. An added field needs a default, and must be safe to ignore.
//! Any other change needs a new `STATE_VERSION`, beside the former one. `version-1.hex` is the fixture.

use std::{net::SocketAddr, path::PathBuf};

use mirrorvol_core::{
    attachment::{Access, Client, Principal, ProcessIdentity, RetainedConnection, WriterScope},
    id::{AttachmentId, Name, SnapshotId, VolumeId},
    snapshot::SnapshotName,
};
use serde::{Deserialize, Serialize};

use crate::Config;

pub const STATE_VERSION: u32 = 1;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// From the requester.
    Restart {
        program: PathBuf,
    },
    /// From the predecessor to the requester.
    Started {
        pid: u32,
    },
    /// From the successor.
    Ready {
        state_versions: Vec<u32>,
        settings: FixedSettings,
    },
    /// Carries the requester's socket. `socket_count` sockets follow.
    Begin {
        state_version: u32,
        socket_count: usize,
    },
    /// Carries that socket.
    Socket(Box<SocketState>),
    /// Carries the next descriptor of the last socket's `DeviceState`.
    Descriptor,
    /// From the successor: the predecessor may exit.
    Accepted,
    /// From the predecessor: it holds no lock and no port, and exits.
    Released,
    /// From the successor to the requester: it serves the connections.
    Finished,
    Failed {
        reason: String,
    },
}

/// What both processes must have in common. The successor uses these only after step 4.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FixedSettings {
    pub name: Name,
    pub state_dir: PathBuf,
    pub nbd_socket: Option<PathBuf>,
    pub nbd_address: Option<SocketAddr>,
    pub metrics_address: Option<SocketAddr>,
}

impl FixedSettings {
    pub fn new(config: &Config) -> Self {
        let Config { name, nbd_socket, nbd_address, metrics_address, .. } = config.clone();
        let state_dir = config.resolve_state_dir();
        Self { name, state_dir, nbd_socket, nbd_address, metrics_address }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SocketState {
    /// Set for an attachment's listener and its connections. `None` is `nbd_socket`.
    pub attachment: Option<AttachmentId>,
    pub role: SocketRole,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most sockets are connections")]
pub enum SocketRole {
    /// `inode` is that of its file.
    Listener { inode: u64 },
    /// `export` is `None` until the client has selected one.
    Connection { export: Option<ExportState>, frontend: FrontendState },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FrontendState {
    Nbd(mirrorvol_nbd::state::ConnectionState),
    /// Only with format 6, which no gateway without this variant can join.
    VhostUser(mirrorvol_vhost::DeviceState),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExportState {
    Volume(VolumeState),
    Snapshot(SnapshotState),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeState {
    pub name: Name,
    pub volume_id: VolumeId,
    pub attachment_id: AttachmentId,
    /// Orders the connections by the time at which they opened their volumes.
    pub open_index: u64,
    pub client: ClientState,
    pub is_writer: bool,
    pub follows_interruption: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientState {
    ByName {
        process: ProcessState,
    },
    /// A read-only attachment's client has no `process`.
    ById {
        owner_uid: Option<u32>,
        process: Option<ProcessState>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotState {
    pub volume: Name,
    pub volume_id: VolumeId,
    pub name: Name,
    pub id: SnapshotId,
    /// The bases of the selected dirty bitmaps.
    pub base_ids: Vec<SnapshotId>,
    /// Set for a client that has opened the plain name.
    pub process: Option<ProcessState>,
    /// A connection of `process` to this name has ended without an announcement.
    pub has_interruption: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessState {
    boot_id: String,
    pid: i32,
    start_ticks: u64,
}

impl From<ProcessIdentity> for ProcessState {
    fn from(ProcessIdentity { boot_id, pid, start_ticks, .. }: ProcessIdentity) -> Self {
        Self { boot_id, pid, start_ticks }
    }
}

impl From<ProcessState> for ProcessIdentity {
    fn from(ProcessState { boot_id, pid, start_ticks }: ProcessState) -> Self {
        Self { boot_id, pid, start_ticks, parent: None }
    }
}

impl SocketState {
    /// Returns how many `Message::Descriptor` follow it.
    pub fn count_descriptors(&self) -> usize {
        match &self.role {
            SocketRole::Connection { frontend: FrontendState::VhostUser(state), .. } => {
                state.count_descriptors()
            }
            _ => 0,
        }
    }
}

impl SnapshotState {
    pub fn get_full_name(&self) -> SnapshotName {
        SnapshotName { volume: self.volume.clone(), snapshot: self.name.clone() }
    }
}

impl VolumeState {
    /// Requires an NBD connection of a Unix socket.
    pub fn new(name: Name, open_index: u64, retained: RetainedConnection) -> Self {
        let RetainedConnection { volume_id, attachment_id, follows_interruption, .. } = retained;
        let client = match retained.client {
            Client::ByName(process) => ClientState::ByName { process: process.into() },
            Client::ById { principal: Principal::User { uid }, scope, .. } => {
                let process = match scope {
                    WriterScope::Process(process) => Some(process.into()),
                    WriterScope::Connection => None,
                };
                ClientState::ById { owner_uid: uid, process }
            }
            Client::ById { principal, .. } => unreachable!("{principal} has no NBD socket"),
        };
        let is_writer = retained.access == Access::ReadWrite;
        Self { name, volume_id, attachment_id, open_index, client, is_writer, follows_interruption }
    }

    pub fn to_retained_connection(&self) -> RetainedConnection {
        let &Self { volume_id, attachment_id, follows_interruption, .. } = self;
        let client = match self.client.clone() {
            ClientState::ByName { process } => Client::ByName(process.into()),
            ClientState::ById { owner_uid, process } => Client::ById {
                id: attachment_id,
                principal: Principal::User { uid: owner_uid },
                scope: process
                    .map_or(WriterScope::Connection, |it| WriterScope::Process(it.into())),
            },
        };
        let access = if self.is_writer { Access::ReadWrite } else { Access::ReadOnly };
        RetainedConnection { volume_id, attachment_id, client, access, follows_interruption }
    }
}

#[cfg(test)]
mod tests;
