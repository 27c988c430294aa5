//! The attachment manager's inputs and outputs. They are the same for every frontend protocol.

use serde::{Deserialize, Serialize};

use crate::{
    attachment::{Access, Principal, Refusal, SocketState},
    id::{AttachmentId, Incarnation, Name, VolumeId},
    record::{StoredRecord, VolumeRecord},
};

/// Chosen by the caller. A later connection has a higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// No two processes ever have the same identity, on any machine.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessIdentity {
    pub boot_id: String,
    pub pid: i32,
    /// Clock ticks between the boot and the start of the process.
    pub start_ticks: u64,
    /// The `pid` and `start_ticks` of the forwarder of which this process is a worker. One such as
    /// `socat` starts a worker for each connection of the same guest. On a volume's plain name, a
    /// recognized forwarder has `HOST_PID` and a number of its own, so that it outlasts its exit.
    #[serde(default)]
    pub parent: Option<(i32, u64)>,
}

impl ProcessIdentity {
    /// That of the host's first process, which runs until the host restarts.
    pub const HOST_PID: i32 = 1;

    pub fn has_lasting_parent(&self) -> bool {
        self.parent.is_some_and(|(pid, _)| pid == Self::HOST_PID)
    }

    /// Ignores `parent`, which a process loses at that one's exit.
    pub fn is_same_process(&self, other: &Self) -> bool {
        (&self.boot_id, self.pid, self.start_ticks)
            == (&other.boot_id, other.pid, other.start_ticks)
    }

    /// Returns whether both are workers of one forwarder.
    pub fn has_same_parent(&self, other: &Self) -> bool {
        self.parent.is_some() && (&self.boot_id, self.parent) == (&other.boot_id, other.parent)
    }

    /// Returns the parent of a forked worker, and any other process itself.
    pub fn get_client(&self) -> Self {
        let (pid, start_ticks) = self.parent.unwrap_or((self.pid, self.start_ticks));
        Self { boot_id: self.boot_id.clone(), pid, start_ticks, parent: None }
    }
}

/// The attachment that a host holds for a process. All gateways of the host share these. They outlast
/// a gateway's crash, and end with the processes at a restart of the host. That of a forwarder's worker
/// lasts while the forwarder runs, and passes to a later worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binding {
    pub process: ProcessIdentity,
    pub id: AttachmentId,
    /// The last one that accepted a connection of the process. Only it removes the binding.
    pub gateway: Name,
    pub kind: BindingKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BindingKind {
    /// The process has opened a plain name.
    Name,
    /// The process writes through an explicit attachment's socket.
    SocketWriter,
    /// It has closed its connections without an announcement. Another process may replace it.
    DisconnectedSocketWriter,
    /// Another process may have written there since, and this one may resend old writes.
    FormerSocketWriter,
}

impl Binding {
    /// Returns `None` for the binding of a plain name.
    pub(super) fn get_socket_id(&self) -> Option<AttachmentId> {
        (self.kind != BindingKind::Name).then_some(self.id)
    }

    /// A process has one binding for the name, and one for each explicit attachment.
    pub fn replaces_binding(&self, other: &Self) -> bool {
        self.process.is_same_process(&other.process)
            && self.get_socket_id() == other.get_socket_id()
    }
}

/// Which connections of an explicit attachment may write at the same time.
#[derive(Clone, Debug, PartialEq)]
pub enum WriterScope {
    /// Those of this process. Another process only reads until it has closed them, unless the volume is shared.
    Process(ProcessIdentity),
    /// Only this one. Another connection may be a second client's, or replace a lost connection that
    /// can still deliver an old write. So it waits until this one has ended, or is refused.
    Connection,
}

/// How a connection selects its attachment. `principal` is what the frontend has authenticated.
#[derive(Clone, Debug, PartialEq)]
pub enum Client {
    ByName(ProcessIdentity),
    ById { id: AttachmentId, principal: Principal, scope: WriterScope },
}

#[derive(Clone, Debug)]
pub struct OpenRequest {
    pub client: Client,
    /// Random. It is used if the client needs a new implicit attachment.
    pub new_id: AttachmentId,
    /// See `check_selection`.
    pub expected_volume: Option<VolumeId>,
    pub certificate_serial: Option<String>,
}

/// An accepted connection, as a gateway's process passes it to its successor.
#[derive(Clone, Debug)]
pub struct RetainedConnection {
    pub volume_id: VolumeId,
    pub attachment_id: AttachmentId,
    pub client: Client,
    pub access: Access,
    /// Another connection of its process has ended without an announcement.
    pub follows_interruption: bool,
}

/// Decides what becomes of an implicit attachment when its last connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseCause {
    /// The client has announced the end, on a connection that has carried a write. The attachment ends.
    Client,
    /// The same without a write, or the client got no export after `Action::Accept`. If another
    /// connection of the process was interrupted, it counts as `Hangup`: a process or a proxy may
    /// hold several independent connections.
    ClientWithoutWrites,
    /// The peer has closed the socket without an announcement, and may reconnect and resend. The
    /// attachment becomes `AttachmentState::Disconnected`.
    Hangup,
    /// The client will reconnect and resend, and its attachment stays.
    Gateway,
}

/// What the caller found after it read the volume.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// This gateway's own registration is present.
    pub is_registered: bool,
    /// The result of `Continuity::covers_record`.
    pub is_confirmed: bool,
    /// The registered gateways among `list_competitors`.
    pub live_gateways: Vec<(Name, Incarnation)>,
    /// The other gateway of a migration owns the volume, and this one reaches too few of its members to
    /// serve it as well.
    pub is_isolated: bool,
    /// The sockets of this gateway's explicit attachments.
    pub sockets: Vec<(AttachmentId, SocketState)>,
}

#[derive(Clone, Debug)]
pub struct MetadataFailure {
    pub message: String,
    /// The failure may end without an operator, so new connections wait.
    pub is_transient: bool,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Starts a linearizable read. Requires exactly one call of `handle_read`.
    ReadVolume,
    /// Replaces `stored` by `record`. Requires exactly one call of `handle_swap_outcome`.
    SwapRecord {
        stored: Box<StoredRecord>,
        record: Box<VolumeRecord>,
    },
    /// Starts a takeover whose first swap also makes the changes of `record`. Requires calls of
    /// `handle_owner_status`, and finally one of `handle_owner_close`.
    Acquire {
        stored: Box<StoredRecord>,
        record: Box<VolumeRecord>,
    },
    /// The former owner is fenced, so the connections' requests can go to this one.
    StartForwarding,
    Release,
    /// Adds it to the host's bindings, instead of the one that it replaces. If that fails, the
    /// connection of the next `Accept` must get no export.
    Bind(Binding),
    /// Removes the host's binding of the process, if it equals this one.
    Unbind(Binding),
    Accept {
        connection: ConnectionId,
        size_bytes: u64,
        access: Access,
    },
    /// Refuses a new connection, or closes an accepted one and withdraws its requests.
    Close {
        connection: ConnectionId,
        refusal: Refusal,
    },
}
