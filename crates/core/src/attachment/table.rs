//! The attachments and client fences in a volume's record.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::IpAddr,
};

use serde::{Deserialize, Serialize};

use super::{WriteEvidence, admission::can_coexist, revocation::Revocation};
use crate::{
    counter::Epoch,
    id::{AttachmentId, Name},
    lineage::GenerationId,
};

/// Bounds the size of a volume's record. Fences of processes count too.
pub const MAX_ATTACHMENT_COUNT: usize = 128;
/// Suspended and fenced TCP clients have their own bound, because their exits cannot be observed.
pub const MAX_INACTIVE_TCP_CLIENT_COUNT: usize = 1024;

/// No two processes ever have the same identity, on any machine.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessIdentity {
    pub boot_id: String,
    pub pid: i32,
    /// Clock ticks between the boot and the start of the process.
    pub start_ticks: u64,
}

/// Applies to a process that closed its writable Unix socket without `NBD_CMD_DISC`, and has never sent
/// a write. It may have read the size for a child process, as fio does, so it must block no writer. Or
/// it may be a proxy that has dropped a write, so it must not write after another client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Preemption {
    #[default]
    Disabled,
    /// The process has no writable connection, and the next exclusive writer preempts it.
    Enabled,
    /// The process only reads until it exits. That outlasts `NBD_CMD_DISC`, which QEMU sends between
    /// its attempts to get a writable export.
    Preempted,
}

impl Preemption {
    pub fn is_disabled(&self) -> bool {
        *self == Self::Disabled
    }
}

/// A process that got a writable export from the socket of an explicit attachment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SocketWriter {
    pub process: ProcessIdentity,
    /// It lost the volume when `volume share` was revoked.
    pub is_fenced: bool,
    #[serde(default, skip_serializing_if = "Preemption::is_disabled")]
    pub preemption: Preemption,
}

impl SocketWriter {
    /// Returns whether it keeps other processes from writing, unless the volume is shared.
    pub fn is_active(&self) -> bool {
        !self.is_fenced && self.preemption.is_disabled()
    }

    pub fn has_lost_write_access(&self) -> bool {
        self.is_fenced || self.preemption == Preemption::Preempted
    }
}

/// What a gateway recognizes when a client reconnects.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClientIdentity {
    /// Whoever connects to the socket that `volume attach` created.
    Explicit { id: AttachmentId, owner_uid: Option<u32> },
    /// A peer of the gateway's shared Unix socket.
    Process(ProcessIdentity),
    /// A TCP peer. Its exit cannot be observed.
    Network {
        address: IpAddr,
        certificate: Option<Name>,
        /// The `CLIENT` of the export name `VOLUME/CLIENT`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        client_name: Option<Name>,
    },
}

impl ClientIdentity {
    /// Returns whether every program with this TCP client's address and certificate has its identity.
    /// No fence could select one of them, so such a client is not made a writer.
    pub fn is_anonymous(&self) -> bool {
        matches!(self, Self::Network { client_name: None, .. })
    }

    pub fn is_tcp(&self) -> bool {
        matches!(self, Self::Network { .. })
    }

    /// Returns whether both are TCP clients with one certificate and client name, on any addresses.
    pub(super) fn has_same_client_name(&self, other: &Self) -> bool {
        matches!((self, other), (
            Self::Network { certificate, client_name: Some(name), .. },
            Self::Network { certificate: other_certificate, client_name: Some(other_name), .. },
        ) if (certificate, name) == (other_certificate, other_name))
    }

    pub fn get_process(&self) -> Option<&ProcessIdentity> {
        match self {
            Self::Process(process) => Some(process),
            Self::Explicit { .. } | Self::Network { .. } => None,
        }
    }
}

impl fmt::Display for ClientIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Explicit { owner_uid: None, .. } => write!(formatter, "a dedicated socket"),
            Self::Explicit { owner_uid: Some(uid), .. } => {
                write!(formatter, "a dedicated socket for uid {uid}")
            }
            Self::Process(process) => write!(formatter, "process {}", process.pid),
            Self::Network { address, certificate, client_name } => {
                client_name.iter().try_for_each(|name| write!(formatter, "client {name} of "))?;
                certificate.iter().try_for_each(|name| write!(formatter, "{name} at "))?;
                write!(formatter, "host {address}")
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AttachmentState {
    Active,
    /// The client has lost the volume, by `volume takeover` or the loss of its TCP connection, but no
    /// other client could write since. So its resent writes are still valid, and it may resume.
    Suspended,
    Fenced,
}

/// The gateway's report on the socket of an explicit attachment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SocketState {
    Listening { path: String },
    Failed { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    pub id: AttachmentId,
    pub gateway: Name,
    pub client: ClientIdentity,
    pub access: Access,
    pub state: AttachmentState,
    pub socket: Option<SocketState>,
    /// Oldest first. Each stays until it has closed its last connection, or has exited without one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub writers: Vec<SocketWriter>,
    /// For a client with a loopback address, the boot id of the gateway's host at its last admission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loopback_boot_id: Option<String>,
    /// The client's name has moved to another address or host, so this fence covers only the entry's own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_superseded: bool,
    #[serde(default, skip_serializing_if = "Preemption::is_disabled")]
    pub preemption: Preemption,
    /// This writer was suspended until that attachment fenced or preempted it, and no other client
    /// could write since. It is suspended again if that attachment ends without a write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub displaced_by: Option<AttachmentId>,
    /// `cluster rebuild` found this entry unfenced in a backup, and its client may have left since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_from_backup: bool,
    /// The certificates of the client's latest connections, with which it may reconnect.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub certificate_serials: BTreeSet<String>,
}

impl Attachment {
    pub fn new(id: AttachmentId, gateway: Name, client: ClientIdentity, access: Access) -> Self {
        let state = AttachmentState::Active;
        let (socket, writers, loopback_boot_id, is_superseded) = Default::default();
        Self {
            id,
            gateway,
            client,
            access,
            state,
            socket,
            writers,
            loopback_boot_id,
            is_superseded,
            preemption: Preemption::Disabled,
            displaced_by: None,
            is_from_backup: false,
            certificate_serials: BTreeSet::new(),
        }
    }

    /// A loopback address means a different client on each host. `boot_id` identifies that of `client`.
    fn has_identity(&self, client: &ClientIdentity, boot_id: &str) -> bool {
        self.client == *client && self.loopback_boot_id.as_ref().is_none_or(|it| it == boot_id)
    }

    /// Returns whether this may be an earlier attachment of the named TCP `client`.
    pub(super) fn may_belong_to(&self, client: &ClientIdentity, boot_id: &str) -> bool {
        let is_on_other_host = self.loopback_boot_id.as_ref().is_some_and(|it| it != boot_id)
            && matches!(client, ClientIdentity::Network { address, .. } if address.is_loopback());
        self.client.has_same_client_name(client) && !is_on_other_host
    }

    /// Describes the client, and the processes that write through its socket.
    pub fn describe_client(&self) -> String {
        let writers = self.writers.iter().filter(|writer| writer.is_active());
        let suffixes = writers.map(|writer| format!(", process {}", writer.process.pid));
        format!("{}{}", self.client, suffixes.collect::<String>())
    }

    /// Returns the processes whose exits change this entry.
    pub fn iter_processes(&self) -> impl Iterator<Item = &ProcessIdentity> {
        self.client.get_process().into_iter().chain(self.writers.iter().map(|it| &it.process))
    }

    pub fn has_exited(&self, exited_processes: &[ProcessIdentity]) -> bool {
        self.client.get_process().is_some_and(|process| exited_processes.contains(process))
    }

    pub fn is_active(&self) -> bool {
        self.state == AttachmentState::Active
    }

    pub fn is_explicit(&self) -> bool {
        matches!(self.client, ClientIdentity::Explicit { .. })
    }

    pub(super) fn is_active_writer(&self) -> bool {
        self.is_active() && self.access == Access::ReadWrite
    }

    /// Returns the only export name that the socket of an explicit attachment accepts.
    pub fn format_export_name(&self, volume: &Name) -> String {
        format!("{volume}.{}", self.id)
    }
}

impl fmt::Display for Attachment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "attachment {} ({} on {})", self.id, self.client, self.gateway)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachments {
    /// Oldest first. Each pair of a gateway and a client occurs once at most.
    entries: Vec<Attachment>,
    /// TCP readers that may reconnect. They block nothing, but a later volume of this name
    /// inherits them as fences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    interrupted_readers: Vec<Attachment>,
    /// The gateways that a command has probed, each with its answer.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) probes: BTreeMap<Name, Option<WriteEvidence>>,
    /// `volume share` lets several clients of one gateway write.
    pub(super) is_shared: bool,
    /// Under the migration permit, a client that may have written has lost its attachment or moved,
    /// and some writer has been attached ever since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_departed_writer: bool,
    /// One more than the last owner's epoch that `cluster rebuild` found, until the clients change. The
    /// gateway that knew that epoch restores the attachments that the metadata store lost.
    pub(super) rebuild_epoch: Option<Epoch>,
    /// The epoch of the last rebuild, or 0. Any entry of a lower epoch may have been lost.
    #[serde(default)]
    pub(crate) last_rebuild_epoch: Epoch,
    /// The newest generations of which the last rebuild kept every acknowledged write.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    complete_heads: Box<[GenerationId]>,
    /// A gateway that knows one of these heads, with at least its epoch, counts as the last owner's.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub(crate) client_heads: Box<[(GenerationId, Epoch)]>,
    /// The last rebuild gave up nodes that may have had later writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_given_up_writes: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) revocations: Vec<Revocation>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) unsaved_revocations: Vec<Revocation>,
    /// The ids that `volume detach` was last given, newest first. A command that failed before its
    /// revocation was confirmed can so be repeated, while a mistyped id is refused.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) detached_ids: Vec<AttachmentId>,
    /// These gateways had clients at the last growth, and may still give them the former size.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unconfirmed_size_gateways: BTreeSet<Name>,
}

impl Attachments {
    /// Returns what `gateway` needs to restore its clients.
    pub(super) fn select_restorable(&self, gateway: &Name) -> Self {
        let readers = self.interrupted_readers.iter().filter(|it| it.gateway == *gateway);
        let entries = self.iter_restorable(gateway).cloned().collect();
        Self { entries, interrupted_readers: readers.cloned().collect(), ..Self::default() }
    }

    pub(super) fn has_tcp_client(&self) -> bool {
        self.entries.iter().chain(&self.interrupted_readers).any(|entry| entry.client.is_tcp())
    }

    /// Includes suspended and fenced attachments.
    pub fn iter_all(&self) -> impl Iterator<Item = &Attachment> + Clone {
        self.entries.iter()
    }

    pub fn iter_active(&self) -> impl Iterator<Item = &Attachment> + Clone {
        self.entries.iter().filter(|entry| entry.is_active())
    }

    /// Returns the attachments whose clients are served, or may reconnect and resume.
    pub fn iter_unfenced(&self) -> impl Iterator<Item = &Attachment> + Clone {
        self.entries.iter().filter(|entry| entry.state != AttachmentState::Fenced)
    }

    /// Returns each fenced writer of a socket as an entry with the id of the socket's attachment.
    pub fn iter_fenced_writers(&self) -> impl Iterator<Item = Attachment> {
        self.entries.iter().flat_map(|entry| {
            entry.writers.iter().filter(|writer| writer.has_lost_write_access()).map(|writer| {
                let client = ClientIdentity::Process(writer.process.clone());
                let attachment =
                    Attachment::new(entry.id, entry.gateway.clone(), client, entry.access);
                Attachment { state: AttachmentState::Fenced, ..attachment }
            })
        })
    }

    pub fn iter_on_gateway<'a>(&'a self, name: &'a Name) -> impl Iterator<Item = &'a Attachment> {
        self.entries.iter().filter(move |entry| entry.gateway == *name)
    }

    /// Returns the entries that `gateway` adds to a record that has lost them. They include the fences
    /// of other gateways' TCP clients, which can connect anywhere while their own gateway is down.
    pub(super) fn iter_restorable<'a>(
        &'a self,
        gateway: &'a Name,
    ) -> impl Iterator<Item = &'a Attachment> {
        self.entries.iter().filter(move |entry| match entry.gateway == *gateway {
            true => !entry.is_explicit(),
            false => entry.client.is_tcp() && entry.state == AttachmentState::Fenced,
        })
    }

    pub fn find_by_id(&self, id: AttachmentId) -> Option<&Attachment> {
        self.entries.iter().find(|entry| entry.id == id)
    }

    pub fn find_by_client(&self, gateway: &Name, client: &ClientIdentity) -> Option<&Attachment> {
        self.entries.iter().find(|entry| entry.gateway == *gateway && entry.client == *client)
    }

    /// A client that is fenced on one gateway may be able to reach any other, and a named one may
    /// return with another address. `boot_id` identifies the caller's host.
    pub(super) fn is_fenced(&self, client: &ClientIdentity, boot_id: &str) -> bool {
        self.entries.iter().filter(|entry| entry.state == AttachmentState::Fenced).any(|entry| {
            entry.has_identity(client, boot_id)
                || (!entry.is_superseded && entry.client.has_same_client_name(client))
        })
    }

    /// Returns whether `client` has had the volume through any gateway or, by its name, any address.
    pub(super) fn has_former_entry(&self, client: &ClientIdentity, boot_id: &str) -> bool {
        self.iter_all().any(|entry| entry.has_identity(client, boot_id))
            || self.iter_unfenced().any(|entry| entry.may_belong_to(client, boot_id))
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.interrupted_readers.is_empty()
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    pub(super) fn iter_suspended_writers(&self) -> impl Iterator<Item = &Attachment> {
        self.iter_unfenced().filter(|entry| !entry.is_active() && entry.access == Access::ReadWrite)
    }

    /// Includes the entries of `client` on every gateway.
    pub(super) fn has_preemption(&self, client: &ClientIdentity, expected: Preemption) -> bool {
        self.iter_all().any(|entry| entry.client == *client && entry.preemption == expected)
    }

    /// Returns the attachment that keeps any further client of `gateway` from writing.
    pub fn find_exclusive_writer(&self, gateway: &Name) -> Option<&Attachment> {
        let mut writers = self.entries.iter().filter(|entry| entry.is_active_writer());
        writers.find(|entry| entry.gateway == *gateway && !self.is_shared)
    }

    /// Returns what the next volume of this name inherits when this one is deleted.
    pub fn build_inherited_fences(&self) -> Self {
        let mut fences = Self { entries: self.entries.clone(), ..Self::default() };
        let is_missing = |it: &&Attachment| self.find_by_client(&it.gateway, &it.client).is_none();
        fences.entries.extend(self.interrupted_readers.iter().filter(is_missing).cloned());
        fences.fence_entries(|_| true);
        fences
    }

    pub(super) fn remove_interrupted_reader(&mut self, reader: Attachment) {
        self.remove_entries(|entry| entry.id == reader.id);
        self.interrupted_readers
            .retain(|it| it.gateway != reader.gateway || it.client != reader.client);
        self.interrupted_readers.push(reader);
    }

    /// `serials` are those of the connections of `gateway`. An entry without one keeps its last ones.
    pub(super) fn note_certificates(
        &mut self,
        gateway: &Name,
        serials: &[(ClientIdentity, String)],
    ) {
        for entry in self.entries.iter_mut().filter(|it| it.gateway == *gateway && it.is_active()) {
            let own = serials.iter().filter(|(client, _)| *client == entry.client);
            let own: BTreeSet<_> = own.map(|(_, serial)| serial.clone()).collect();
            if !own.is_empty() {
                entry.certificate_serials = own;
            }
        }
    }

    /// Includes the clients that only a gateway's cache has after a rebuild.
    pub fn fence_all(&mut self) {
        self.rebuild_epoch = None;
        self.fence_entries(|_| true);
    }

    /// Fences attachment `id`, and the readers that its TCP client has on other addresses.
    pub(super) fn fence_client(&mut self, id: AttachmentId) {
        let Some(Attachment { client, .. }) = self.find_by_id(id).cloned() else { return };
        let is_selected = |entry: &Attachment| {
            entry.id == id
                || (entry.access == Access::ReadOnly && entry.client.has_same_client_name(&client))
        };
        self.fence_entries(is_selected);
        // Otherwise its gateway would replace the fence by the client's saved entry.
        self.entries
            .iter_mut()
            .filter(|it| is_selected(it))
            .for_each(|it| it.is_from_backup = false);
    }

    /// `found_epoch` is that of the last owner, and `epoch` is the new one.
    pub fn note_rebuild(&mut self, found_epoch: Epoch, epoch: Epoch) {
        (self.rebuild_epoch, self.last_rebuild_epoch) = (Some(found_epoch.get_next()), epoch);
        self.entries.iter_mut().for_each(|entry| entry.displaced_by = None);
    }

    /// Precedes the rebuild of a stored record.
    pub fn mark_backup_entries(&mut self) {
        for entry in self.entries.iter_mut().filter(|it| it.state != AttachmentState::Fenced) {
            entry.is_from_backup = !entry.is_explicit();
        }
    }

    /// Removes each entry of `gateway` that is from a backup and `has_ended`, and confirms the others.
    pub(super) fn verify_backup_entries(
        &mut self,
        gateway: &Name,
        has_ended: impl Fn(AttachmentId) -> bool,
    ) {
        self.entries.retain_mut(|entry| {
            entry.gateway != *gateway
                || !(std::mem::take(&mut entry.is_from_backup) && has_ended(entry.id))
        });
    }

    /// Follows `note_rebuild`. With `has_given_up_writes` it fences the clients, which may have seen
    /// those writes. Only a gateway whose last head is in `complete_heads` may then restore them.
    pub fn note_rebuilt_history(
        &mut self,
        complete_heads: Vec<GenerationId>,
        has_given_up_writes: bool,
    ) {
        self.fence_entries(|_| has_given_up_writes);
        (self.complete_heads, self.has_given_up_writes) =
            (complete_heads.into(), has_given_up_writes);
    }

    pub fn has_given_up_writes(&self) -> bool {
        self.has_given_up_writes
    }

    /// Returns whether a rebuild has directly followed `known_epoch`, and kept every write that was
    /// acknowledged in `known_head`. An owner that no replica of the rebuild has seen had its own history.
    pub(super) fn is_rebuilt_from(&self, known_epoch: Epoch, known_head: GenerationId) -> bool {
        let Some(epoch) = self.rebuild_epoch else { return false };
        let has_all_writes = self.complete_heads.contains(&known_head)
            || (epoch == known_epoch.get_next() && !self.has_given_up_writes);
        let knows_clients = !self.has_given_up_writes
            && self
                .client_heads
                .iter()
                .any(|&(id, epoch)| id == known_head && epoch <= known_epoch);
        (knows_clients || (has_all_writes && epoch <= known_epoch.get_next()))
            && known_epoch < self.last_rebuild_epoch
    }

    /// Adds a fence for each of `iter_restorable` that only `known` has. Returns whether any exists.
    pub(super) fn fence_missing_clients(&mut self, known: &Self, gateway: &Name) -> bool {
        self.add_missing_clients(known, gateway, |_| AttachmentState::Fenced)
    }

    pub(super) fn add_missing_clients(
        &mut self,
        known: &Self,
        gateway: &Name,
        get_state: impl Fn(&Attachment) -> AttachmentState,
    ) -> bool {
        let previous_counts = (self.entries.len(), self.interrupted_readers.len());
        for reader in known.interrupted_readers.iter().filter(|it| it.gateway == *gateway) {
            let mut readers = self.interrupted_readers.iter();
            if !readers.any(|it| it.gateway == *gateway && it.client == reader.client) {
                self.interrupted_readers.push(reader.clone());
            }
        }
        for entry in known.iter_restorable(gateway) {
            if self.find_by_client(&entry.gateway, &entry.client).is_none() {
                let mut added = Attachment { state: get_state(entry), ..entry.clone() };
                // As in `supersede_entries`, only a former address of the client is fenced.
                if let Some(successor) =
                    self.find_successor(entry).filter(|_| added.state != entry.state)
                {
                    if (&successor.client, &successor.loopback_boot_id)
                        == (&entry.client, &entry.loopback_boot_id)
                    {
                        continue;
                    }
                    added.is_superseded = true;
                }
                self.entries.push(added);
            } else if let Some(present) = self.edit_entry(entry.id) {
                present.is_from_backup &= entry.is_from_backup;
            }
        }
        (self.entries.len(), self.interrupted_readers.len()) != previous_counts
    }

    /// Returns an attachment that the name of the TCP client of `lost` has now, with at least its access.
    fn find_successor(&self, lost: &Attachment) -> Option<&Attachment> {
        self.iter_unfenced().find(|entry| {
            entry.client.has_same_client_name(&lost.client)
                && !entry.is_from_backup
                && (entry.access == Access::ReadWrite || lost.access == Access::ReadOnly)
        })
    }

    /// Adds the fences that a deleted volume of this name has left.
    pub fn inherit_fences(&mut self, fences: &Self) {
        for gateway in BTreeSet::from_iter(fences.iter_all().map(|entry| &entry.gateway)) {
            self.fence_missing_clients(fences, gateway);
        }
    }

    /// Returns whether a gateway that has not seen the last rebuild yet could restore clients.
    pub fn may_lack_clients(&self) -> bool {
        self.rebuild_epoch.is_some()
    }

    pub fn remove_entries(&mut self, is_selected: impl Fn(&Attachment) -> bool) {
        self.entries.retain(|entry| !is_selected(entry));
    }

    pub(super) fn remove_fences(&mut self, reserved_gateway: Option<&Name>) {
        self.interrupted_readers.clear();
        self.remove_entries(|entry| match entry.state {
            AttachmentState::Active => false,
            AttachmentState::Suspended => {
                let is_displaced = reserved_gateway.is_some_and(|it| *it != entry.gateway);
                entry.client.is_tcp() && (entry.access == Access::ReadOnly || is_displaced)
            }
            AttachmentState::Fenced => true,
        });
        for entry in &mut self.entries {
            entry.writers.retain(|writer| !writer.has_lost_write_access());
            if entry.preemption == Preemption::Preempted {
                (entry.preemption, entry.displaced_by) = (Preemption::Disabled, None);
            }
        }
    }

    pub(super) fn edit_entry(&mut self, id: AttachmentId) -> Option<&mut Attachment> {
        self.entries.iter_mut().find(|entry| entry.id == id)
    }

    pub(super) fn is_full(&self) -> bool {
        self.iter_all().filter(|it| it.is_active() || !it.client.is_tcp()).count()
            >= MAX_ATTACHMENT_COUNT
    }

    pub(super) fn count_inactive_tcp_clients(&self) -> usize {
        self.iter_all().filter(|entry| entry.client.is_tcp() && !entry.is_active()).count()
            + self.interrupted_readers.len()
    }

    pub(super) fn insert_entry(&mut self, attachment: Attachment) {
        assert!(self.find_by_client(&attachment.gateway, &attachment.client).is_none());
        self.entries.push(attachment);
        self.rebuild_epoch = None;
    }

    /// Ends the entries `ids`, whose named TCP client has returned as `client`. A former address
    /// stays fenced, because a second program may have been given the name.
    pub(super) fn supersede_entries(
        &mut self,
        ids: &[AttachmentId],
        client: &ClientIdentity,
        boot_id: &str,
    ) {
        self.remove_entries(|entry| ids.contains(&entry.id) && entry.has_identity(client, boot_id));
        for entry in self.entries.iter_mut().filter(|entry| ids.contains(&entry.id)) {
            (entry.state, entry.is_superseded) = (AttachmentState::Fenced, true);
        }
    }

    /// Fences each suspended client that could not be active beside the active ones: they are on a
    /// gateway that `permit` excludes, or its resent writes could replace an exclusive writer's data.
    pub(super) fn fence_displaced_entries(&mut self, permit: &[Name]) {
        self.preempt_entries();
        let gateways: BTreeSet<_> = self.iter_active().map(|entry| &entry.gateway).collect();
        let is_displaced = |entry: &&Attachment| {
            let has_rival_writer = entry.access == Access::ReadWrite
                && self.find_exclusive_writer(&entry.gateway).is_some();
            let is_foreign = |gateway: &&Name| !can_coexist(permit, gateway, &entry.gateway);
            !entry.is_active() && (has_rival_writer || gateways.iter().any(is_foreign))
        };
        let ids: Vec<_> = self.iter_unfenced().filter(is_displaced).map(|entry| entry.id).collect();
        self.fence_entries(|entry| ids.contains(&entry.id));
        for index in 0..self.entries.len() {
            let displacer_id = self.entries[index].displaced_by;
            self.entries[index].displaced_by =
                displacer_id.filter(|&id| self.can_revert_displacement(id, permit));
        }
    }

    /// Returns whether attachment `id` is unfenced, and has no successor. An earlier writer on the
    /// other gateway of `permit` is none, because the displaced writer could resume beside it.
    fn can_revert_displacement(&self, id: AttachmentId, permit: &[Name]) -> bool {
        let Some((index, displacer)) = self.iter_unfenced().enumerate().find(|(_, it)| it.id == id)
        else {
            return false;
        };
        self.iter_unfenced().enumerate().all(|(other_index, other)| {
            let is_permitted = other_index < index
                && other.gateway != displacer.gateway
                && can_coexist(permit, &other.gateway, &displacer.gateway);
            other_index == index || !other.is_active_writer() || is_permitted
        })
    }

    fn preempt_entries(&mut self) {
        for index in 0..self.entries.len() {
            let Attachment { gateway, state, preemption, .. } = &self.entries[index];
            if (*state, *preemption) == (AttachmentState::Suspended, Preemption::Enabled)
                && self.find_exclusive_writer(gateway).is_some()
            {
                let entry = &mut self.entries[index];
                (entry.access, entry.preemption) = (Access::ReadOnly, Preemption::Preempted);
            }
        }
    }

    /// Requires that attachment `id` is removed, and that its client has sent no write. The caller
    /// then applies `fence_displaced_entries`.
    pub(super) fn revert_displacement(&mut self, id: AttachmentId) {
        for entry in self.entries.iter_mut().filter(|entry| entry.displaced_by == Some(id)) {
            if !entry.is_active() {
                (entry.state, entry.access) = (AttachmentState::Suspended, Access::ReadWrite);
                if entry.preemption == Preemption::Preempted {
                    entry.preemption = Preemption::Enabled;
                }
            }
        }
    }

    /// Two kinds of entries are removed instead. An explicit attachment needs no fence, because its
    /// id is never generated again. A process that is attached through another gateway of its host has
    /// not lost the volume. Nor has a remaining client with the same name on another host's loopback
    /// address, so the fence does not cover that name.
    pub(super) fn fence_entries(&mut self, is_selected: impl Fn(&Attachment) -> bool) {
        let remaining_loopback_clients: Vec<_> =
            (self.iter_unfenced().filter(|it| !is_selected(it)))
                .filter_map(|entry| Some((entry.client.clone(), entry.loopback_boot_id.clone()?)))
                .collect();
        let remaining_processes: Vec<_> = (self.iter_active())
            .filter(|entry| {
                !is_selected(entry) && matches!(entry.client, ClientIdentity::Process(_))
            })
            .map(|entry| entry.client.clone())
            .collect();
        self.entries.retain_mut(|entry| {
            if !is_selected(entry) {
                return true;
            }
            entry.displaced_by = None;
            if entry.state == AttachmentState::Fenced {
                return true;
            }
            entry.state = AttachmentState::Fenced;
            entry.is_superseded = remaining_loopback_clients.iter().any(|(client, boot_id)| {
                entry.client.has_same_client_name(client) && !entry.may_belong_to(client, boot_id)
            });
            !entry.is_explicit() && !remaining_processes.contains(&entry.client)
        });
    }

    /// Applies at the end of a permit, under which another client may have written since.
    pub(super) fn fence_suspended_writers(&mut self) {
        self.fence_suspended_writers_except(None);
    }

    /// Keeps the suspended attachments of `kept_gateway`.
    pub(super) fn fence_suspended_writers_except(&mut self, kept_gateway: Option<&Name>) {
        self.fence_entries(|entry| {
            let is_kept = kept_gateway == Some(&entry.gateway);
            !entry.is_active() && entry.access == Access::ReadWrite && !is_kept
        });
        for writer in self.entries.iter_mut().flat_map(|entry| &mut entry.writers) {
            if writer.preemption == Preemption::Enabled {
                writer.preemption = Preemption::Preempted;
            }
        }
    }

    /// Fences all writers but the oldest, on each gateway and on each socket. Active ones come first.
    pub(super) fn fence_surplus_writers(&mut self) {
        let mut gateways = BTreeSet::new();
        let surplus_ids: Vec<_> = (self.entries.iter().filter(|entry| entry.is_active_writer()))
            .chain(self.iter_suspended_writers())
            .filter(|entry| entry.preemption.is_disabled() && !gateways.insert(&entry.gateway))
            .map(|entry| entry.id)
            .collect();
        self.fence_entries(|entry| surplus_ids.contains(&entry.id));
        self.preempt_entries();
        for entry in &mut self.entries {
            let writers = entry.writers.iter_mut().filter(|writer| writer.is_active());
            writers.skip(1).for_each(|writer| writer.is_fenced = true);
        }
    }

    /// The caller then applies `fence_displaced_entries`.
    pub(super) fn suspend_entries(&mut self, is_selected: impl Fn(&Attachment) -> bool) {
        for entry in self.entries.iter_mut().filter(|it| it.is_active() && is_selected(it)) {
            entry.state = AttachmentState::Suspended;
        }
    }

    /// Reactivates the selected suspended attachments. The caller then applies `fence_displaced_entries`.
    pub(super) fn resume_entries(&mut self, is_selected: impl Fn(&Attachment) -> bool) {
        let is_suspended = |entry: &Attachment| entry.state == AttachmentState::Suspended;
        for entry in self.entries.iter_mut().filter(|it| is_suspended(it) && is_selected(it)) {
            entry.state = AttachmentState::Active;
            if entry.preemption == Preemption::Enabled {
                entry.preemption = Preemption::Disabled;
            }
        }
    }
}
