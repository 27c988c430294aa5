//! The attachment manager's inputs and outputs.

use std::collections::BTreeMap;

pub use super::{saved_clients::SavedClients, writers::WriterChange};
use crate::{
    attachment::{
        Access, Attachments, ClientIdentity, PendingRestoration, ProcessIdentity, Refusal,
        SocketState, WriteEvidence,
    },
    id::{AttachmentId, Incarnation, Name},
    record::{StoredRecord, VolumeRecord},
};

/// Chosen by the caller. A later connection has a higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Which connections of a writing attachment get a writable export.
#[derive(Clone, Debug, PartialEq)]
pub enum WriterScope {
    /// All of them, because the client's identity names one client.
    Attachment,
    /// Those of one process. This one has connected to the socket of an explicit attachment.
    Process(ProcessIdentity),
    /// One at a time. Another TCP connection with the same identity may be a second client's, or
    /// replace a lost connection that can still deliver an old write.
    Connection,
}

/// Decides what becomes of an implicit attachment when its last connection ends. A greater cause
/// keeps more of the client's rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CloseCause {
    /// The client got no export after `Action::Accept`. It counts as `ClientWithoutWrites`.
    Refused,
    /// Like `Client`, on a connection that has carried no write. An interruption of another connection
    /// of the client outweighs it.
    ClientWithoutWrites,
    /// The client is finished with the volume, and its attachment ends.
    Client,
    /// What the manager derives from `ClientWithoutWrites` for a TCP reader that was interrupted. A second
    /// program with its identity may still reconnect. So its attachment ends, but a deletion fences it.
    ClientAfterInterruption,
    /// Like `Hangup`, on a connection that has carried no write. It enables `Preemption` if no other
    /// connection of the client has left one to resend.
    HangupWithoutWrites,
    /// The peer closed the socket without `NBD_CMD_DISC`. A proxy or a firewall may have done that,
    /// or a client that will reconnect. So it counts as `Timeout`, except for an anonymous TCP
    /// reader, whose fence would refuse every anonymous program of its host. Only a deletion fences that.
    Hangup,
    /// The connection was interrupted, and its attachment is suspended.
    Timeout,
    /// The client will reconnect and resend, and its attachment stays.
    Gateway,
}

#[derive(Clone, Debug)]
pub enum StoredVolume {
    Present(Box<StoredRecord>),
    /// No volume has the name. The fences are those that a deleted one left.
    Missing(Box<Attachments>),
}

impl StoredVolume {
    pub fn get_attachments(&self) -> &Attachments {
        match self {
            Self::Present(stored) => &stored.record.attachments,
            Self::Missing(fences) => fences,
        }
    }
}

/// What the caller found after it read the volume.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// This gateway's own registration is present.
    pub is_registered: bool,
    /// The boot id of this gateway's host.
    pub boot_id: String,
    /// The registered gateways among `list_competitors`.
    pub live_gateways: Vec<(Name, Incarnation)>,
    /// Those that have exited, among `list_known_processes` and this gateway's entries.
    pub exited_processes: Vec<ProcessIdentity>,
    /// The sockets of this gateway's explicit attachments.
    pub sockets: Vec<(AttachmentId, SocketState)>,
    /// The certificate of each connection that uses TLS.
    pub certificate_serials: Vec<(ClientIdentity, String)>,
    /// The result of `RequestTable::list_write_evidence`.
    pub write_evidence: BTreeMap<ConnectionId, WriteEvidence>,
    /// Identifies the last `cluster rebuild`. `None` while the metadata store is not trusted.
    pub rebuilt_at_ms: Option<u64>,
    /// See `Continuity::gap_id`.
    pub gap_id: u64,
    /// Required only if a connection was opening at the start of the read.
    pub pending_restoration: Option<PendingRestoration>,
    /// This gateway has not lost its `SavedClients` since the metadata store was last trusted.
    pub has_complete_state: bool,
    /// The last rebuild awaits `SavedClients` that this gateway has lost.
    pub has_lost_state: bool,
    /// See `ClientIdentity::may_precede_rebuild`.
    pub rebuild_ticks: u64,
}

impl Observation {
    /// Returns the last rebuild and gap. The metadata store loses nothing while they are unchanged.
    pub(super) fn get_history_id(&self) -> Option<(u64, u64)> {
        Some((self.rebuilt_at_ms?, self.gap_id))
    }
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
    /// Replaces what the next `AttachmentManager::new` for this volume gets, even after a crash of
    /// the gateway. It need not survive a restart of the host.
    SaveWriterChanges(Vec<WriterChange>),
    /// Like `SaveWriterChanges`. It precedes the `Accept` of each client that it adds.
    SaveClients(Box<SavedClients>),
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
