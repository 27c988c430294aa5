//! The attachments in a volume's record.

use std::{collections::BTreeSet, fmt};

use crate::{
    counter::Epoch,
    format::Gated,
    id::{AttachmentId, Name},
};

/// Bounds the size of a volume's record, and of its label on the replicas.
pub const MAX_ATTACHMENT_COUNT: usize = 128;

/// Who may connect under an attachment. Each frontend authenticates its peers as one of these.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Principal {
    /// A process that opened the volume by name. Its attachment is **implicit**: a `Binding` on its
    /// host holds the id. `pid` only describes it to operators.
    Process { pid: i32 },
    /// The peers of the attachment's own Unix socket. `None` is the gateway's user and group.
    User { uid: Option<u32> },
    /// The TCP peers with this certificate. `None` is any peer of a listener without TLS.
    Certificate { name: Option<Name> },
    /// Like `User`, and the socket has the vhost-user protocol.
    VhostUser(Gated<Option<u32>>),
}

impl Principal {
    /// Returns the only user besides root that can open the attachment's socket, if it names one.
    pub fn get_owner_uid(&self) -> Option<u32> {
        match self {
            Self::User { uid } => *uid,
            Self::VhostUser(uid) => **uid,
            Self::Process { .. } | Self::Certificate { .. } => None,
        }
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Process { pid } => write!(formatter, "process {pid}"),
            Self::User { uid: None } => write!(formatter, "a dedicated socket"),
            Self::User { uid: Some(uid) } => write!(formatter, "a dedicated socket for uid {uid}"),
            Self::Certificate { name: None } => write!(formatter, "a TCP client without TLS"),
            Self::Certificate { name: Some(name) } => write!(formatter, "certificate {name}"),
            Self::VhostUser(uid) => match **uid {
                None => write!(formatter, "a vhost-user socket"),
                Some(uid) => write!(formatter, "a vhost-user socket for uid {uid}"),
            },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

/// The gateway's report on an implicit attachment. It is no part of the `AttachmentList`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AttachmentState {
    /// The process has a connection, or has lost it through the gateway.
    Active,
    /// The process has closed its connections, and may return until another client replaces it.
    Disconnected,
    /// No process holds the id any more. The next change of the list removes the entry.
    Ended,
}

/// The gateway's report on where the client of an explicit attachment connects.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SocketState {
    Listening { address: String },
    Failed { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attachment {
    pub id: AttachmentId,
    pub gateway: Name,
    pub principal: Principal,
    pub access: Access,
    /// The `CLIENT` of the export name `VOLUME/CLIENT`, for a TCP client of format 4 or earlier.
    pub alias: Option<Name>,
    /// The epoch of the change that added it to the `AttachmentList`, if any.
    pub listed_epoch: Epoch,
    pub state: AttachmentState,
    pub socket: Option<SocketState>,
    /// The certificates of the client's latest connections, with which it may reconnect.
    pub certificate_serials: BTreeSet<String>,
    /// A guest that has migrated to this attachment may have stale memory while there are any.
    pub unread_logs: Vec<Gated<super::UnreadLog, 7>>,
    /// Present for an explicit reader that is not in the `AttachmentList`. See `unlisted_readers`.
    pub is_unlisted: Option<Gated<bool, 7>>,
}

impl Attachment {
    pub fn new(id: AttachmentId, gateway: Name, principal: Principal, access: Access) -> Self {
        let (alias, listed_epoch, socket, certificate_serials) = Default::default();
        let state = AttachmentState::Active;
        Self {
            id,
            gateway,
            principal,
            access,
            alias,
            listed_epoch,
            state,
            socket,
            certificate_serials,
            unread_logs: Vec::new(),
            is_unlisted: None,
        }
    }

    pub fn is_explicit(&self) -> bool {
        !matches!(self.principal, Principal::Process { .. })
    }

    pub fn is_writer(&self) -> bool {
        self.access == Access::ReadWrite
    }

    pub(super) fn is_disconnected(&self) -> bool {
        self.state == AttachmentState::Disconnected
    }

    /// Returns the name by which the client of an explicit attachment selects it.
    pub fn format_export_name(&self, volume: &Name) -> String {
        match &self.alias {
            Some(alias) => format!("{volume}/{alias}"),
            None => format!("{volume}.{}", self.id),
        }
    }
}

impl fmt::Display for Attachment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "attachment {} ({} on {})", self.id, self.principal, self.gateway)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attachments {
    /// The epoch of the ownership whose first swap last changed the list.
    pub(crate) epoch: Epoch,
    /// Oldest first, with distinct ids.
    pub(crate) entries: Vec<Attachment>,
    /// See `AttachmentList::ancestors`.
    pub(crate) ancestors: Vec<super::ListVersion>,
    /// `volume share` lets several clients of one gateway write.
    pub(crate) is_shared: bool,
    /// The ids that `volume detach` was last given, newest first. A command that failed before the
    /// replicas stored its change can so be repeated, while a mistyped id is refused.
    pub(crate) detached_ids: Vec<AttachmentId>,
    /// A command waits until each of these has read the record, and has removed its name.
    pub unconfirmed_gateways: BTreeSet<Name>,
    /// The entries are from format 4 or earlier, and no takeover has sent them to the replicas yet.
    pub is_converted: bool,
    /// The epoch of the last change that has ended an unlisted reader, which no `ancestors` show.
    pub(crate) reader_end_epoch: Option<Gated<Epoch, 7>>,
    /// A guest that is restored from a file may have stale memory while there are any.
    pub(crate) unread_logs: Vec<Gated<super::UnreadLog, 7>>,
}

impl Attachments {
    /// Omits the entries that have ended.
    pub fn iter_all(&self) -> impl Iterator<Item = &Attachment> + Clone {
        self.entries.iter().filter(|entry| entry.state != AttachmentState::Ended)
    }

    pub fn iter_writers(&self) -> impl Iterator<Item = &Attachment> + Clone {
        self.iter_all().filter(|entry| entry.is_writer())
    }

    pub fn iter_on_gateway<'a>(&'a self, name: &'a Name) -> impl Iterator<Item = &'a Attachment> {
        self.iter_all().filter(move |entry| entry.gateway == *name)
    }

    pub fn find_by_id(&self, id: AttachmentId) -> Option<&Attachment> {
        self.iter_all().find(|entry| entry.id == id)
    }

    pub fn list_gateways(&self) -> BTreeSet<&Name> {
        self.iter_all().map(|entry| &entry.gateway).collect()
    }

    pub fn has_gateway(&self, name: &Name) -> bool {
        self.iter_on_gateway(name).next().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.iter_all().next().is_none()
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// Returns whether two gateways have attachments, and so hand the volume to each other.
    pub fn is_migrating(&self) -> bool {
        self.list_gateways().len() > 1
    }

    /// Returns the epoch of the list's last change.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub(super) fn is_full(&self) -> bool {
        self.iter_all().count() >= MAX_ATTACHMENT_COUNT
    }

    pub(super) fn edit_entry(&mut self, id: AttachmentId) -> Option<&mut Attachment> {
        self.entries.iter_mut().find(|it| it.id == id && it.state != AttachmentState::Ended)
    }

    pub(super) fn remove_entries(&mut self, is_selected: impl Fn(&Attachment) -> bool) {
        self.entries.retain(|entry| !is_selected(entry));
    }
}
