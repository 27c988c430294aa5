//! A volume's connections on one gateway, and the attachments under which they are served.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Action, Binding, BindingKind, Client, CloseCause, ConnectionId, OpenRequest, ProcessIdentity,
    RetainedConnection, WriterScope,
    socket_writers::{build_demoted_binding, can_process_write, demote_other_writers},
};
use crate::{
    attachment::{Access, Attachment, AttachmentState, Attachments, ListEntry, Principal, Refusal},
    counter::Epoch,
    id::{AttachmentId, Name, VolumeId},
    record::VolumeRecord,
};

/// Bounds the wait for etcd and for the replicas when a client opens a volume.
pub const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// An attached client of an owned volume waits this long for the present record.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long another live gateway gets to release a volume whose last client may just have left.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long a gateway that stopped cleanly gets to start again before its clients are displaced.
const RESTART_GRACE_PERIOD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// No read has started since the connection arrived.
    Arrived,
    /// The next answer of the metadata store decides.
    Deciding,
    /// It is accepted once this gateway serves the volume.
    Admitted,
    /// It is accepted while the other gateway of a migration keeps the volume.
    AdmittedWithoutOwnership,
}

/// A connection that is neither accepted nor refused yet.
pub struct Opening {
    pub request: OpenRequest,
    pub stage: Stage,
    /// From this time on, the cached record may stand in for a read.
    pub refresh_deadline: Duration,
    /// When the connection is refused, with `last_refusal` if there is one.
    pub deadline: Duration,
    pub last_refusal: Option<Refusal>,
    start_time: Duration,
    restart_deadline: Option<Duration>,
}

impl Opening {
    pub fn new(request: OpenRequest, now: Duration) -> Self {
        Self {
            request,
            stage: Stage::Arrived,
            refresh_deadline: now + REFRESH_TIMEOUT,
            deadline: now + OPEN_TIMEOUT,
            last_refusal: None,
            start_time: now,
            restart_deadline: None,
        }
    }

    pub fn has_awaited_restart(&self, now: Duration) -> bool {
        self.restart_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Sets `deadline` by how long the cause of a refusal may take to end.
    pub fn note_decision(&mut self, decision: Result<(), Refusal>, now: Duration) {
        let timeout = match &decision {
            // A running gateway may not have registered again yet.
            Err(Refusal::GatewayRestarting(_)) => {
                self.restart_deadline.get_or_insert(now + RESTART_GRACE_PERIOD);
                OPEN_TIMEOUT
            }
            Ok(())
            | Err(Refusal::NotRegistered | Refusal::HandoverPending | Refusal::Unconfirmed) => {
                OPEN_TIMEOUT
            }
            Err(Refusal::InUse(_)) => RELEASE_GRACE_PERIOD,
            Err(_) => Duration::ZERO,
        };
        self.deadline = self.start_time + timeout;
        (self.stage, self.last_refusal) = (Stage::Deciding, decision.err());
    }

    pub fn is_approved(&self) -> bool {
        self.stage != Stage::Arrived && self.last_refusal.is_none()
    }

    /// Only an ownership gets the record confirmed.
    pub fn awaits_confirmation(&self) -> bool {
        self.last_refusal == Some(Refusal::Unconfirmed)
    }
}

struct AcceptedConnection {
    request: OpenRequest,
    /// Its `access` is that of this connection.
    attachment: ListEntry,
    /// Another connection of its process has ended without an announcement.
    follows_interruption: bool,
    /// Another connection of its process to an attachment's socket has ended with `CloseCause::Hangup`.
    /// That does not count for `follows_interruption`.
    follows_hangup: bool,
    /// The latest time at which the client's host is known to have held the connection.
    answer_time: Duration,
}

impl AcceptedConnection {
    fn new(request: OpenRequest, attachment: ListEntry, follows_interruption: bool) -> Self {
        let (follows_hangup, answer_time) = (false, Duration::ZERO);
        Self { request, attachment, follows_interruption, follows_hangup, answer_time }
    }

    fn has_binding(&self, binding: &Binding) -> bool {
        let own = self.request.client.build_binding(&self.attachment);
        own.is_some_and(|own| own.id == binding.id && own.replaces_binding(binding))
    }

    fn can_write(&self, id: AttachmentId) -> bool {
        (self.attachment.id, self.attachment.access) == (id, Access::ReadWrite)
    }
}

impl Client {
    /// Returns whether `entry` is the explicit attachment that this client asks for, and may have.
    fn selects_entry(&self, entry: &Attachment) -> bool {
        let Self::ById { id, principal, .. } = self else { return false };
        entry.id == *id && entry.is_explicit() && entry.principal == *principal
    }

    pub fn needs_bindings(&self) -> bool {
        self.get_process().is_some()
    }

    /// Returns the binding that a connection with `entry`'s access needs.
    fn build_binding(&self, entry: &ListEntry) -> Option<Binding> {
        let kind = match (self, entry.access) {
            (Self::ByName(_), _) => BindingKind::Name,
            (Self::ById { .. }, Access::ReadWrite) => BindingKind::SocketWriter,
            (Self::ById { .. }, Access::ReadOnly) => return None,
        };
        let (process, gateway) = (self.get_process()?.clone(), entry.gateway.clone());
        Some(Binding { process, id: entry.id, gateway, kind })
    }

    fn get_process(&self) -> Option<&ProcessIdentity> {
        match self {
            Self::ByName(process) | Self::ById { scope: WriterScope::Process(process), .. } => {
                Some(process)
            }
            Self::ById { .. } => None,
        }
    }
}

#[derive(Default)]
pub struct Connections {
    pub openings: BTreeMap<ConnectionId, Opening>,
    /// The host's bindings for the volume's name.
    pub bindings: Vec<Binding>,
    /// The processes among `bindings` that have exited, while their forwarders run.
    pub exited_workers: Vec<ProcessIdentity>,
    /// The ids among the `bindings` of the name that the record does not list.
    lost_ids: BTreeSet<AttachmentId>,
    /// The opening processes whose new ids the record lists. They have replaced a lost one, if any.
    admitted_processes: Vec<ProcessIdentity>,
    accepted: BTreeMap<ConnectionId, AcceptedConnection>,
    /// The implicit attachments whose processes have closed their last connections.
    disconnected_ids: BTreeSet<AttachmentId>,
    /// The disconnected socket writers that are demoted for a process which may not write at all, such
    /// as `qemu-img info`. The demotion is stored first, so that it outlasts a crash.
    replaced_bindings: Vec<Binding>,
    succession: Option<Succession>,
}

/// A new writer of the plain name, which has replaced a disconnected one and may not write at all. If
/// it ends so, its attachment passes to that process. So the list does not change, and a detach fences both.
struct Succession {
    former_id: AttachmentId,
    id: AttachmentId,
    list_epoch: Epoch,
}

impl Connections {
    pub fn is_empty(&self) -> bool {
        self.openings.is_empty() && self.accepted.is_empty()
    }

    pub fn has_accepted(&self) -> bool {
        !self.accepted.is_empty()
    }

    pub fn find_binding(&self, process: &ProcessIdentity) -> Option<&Binding> {
        self.select_binding(process, None)
    }

    /// Returns the own binding of `process`, or else the first that it can inherit from a worker.
    fn select_binding(
        &self,
        process: &ProcessIdentity,
        socket_id: Option<AttachmentId>,
    ) -> Option<&Binding> {
        let mut bindings = self.bindings.iter().filter(|it| it.get_socket_id() == socket_id);
        let is_inheritable = |it: &&Binding| {
            // A worker can outlast its guest's connection, as the session of a broken tunnel does.
            let is_lost = socket_id.is_none()
                && self.lost_ids.contains(&it.id)
                && !self.admitted_processes.contains(process);
            // Another forwarder may serve another guest, which must not share an id that can write.
            let are_forwarded = it.process.has_lasting_parent() && process.has_lasting_parent();
            match it.process.has_same_parent(process) {
                true => is_lost || self.exited_workers.contains(&it.process),
                false => is_lost && are_forwarded,
            }
        };
        let own = bindings.clone().find(|it| it.process.is_same_process(process));
        own.or_else(|| bindings.find(is_inheritable))
    }

    /// A new worker may serve the guest of any exited one. So it first inherits a binding that has lost
    /// the volume, and then that of a writer.
    pub fn sort_bindings(&mut self, attachments: &Attachments) {
        let ids = self.bindings.iter().filter(|it| it.kind == BindingKind::Name).map(|it| it.id);
        self.lost_ids = ids.filter(|&id| attachments.find_by_id(id).is_none()).collect();
        let requests = self.openings.values().map(|opening| &opening.request);
        let admitted = requests.filter(|it| attachments.find_by_id(it.new_id).is_some());
        self.admitted_processes =
            admitted.filter_map(|it| it.client.get_process().cloned()).collect();
        self.bindings.sort_by_key(|binding| match attachments.find_by_id(binding.id) {
            Some(entry) if binding.kind != BindingKind::FormerSocketWriter => {
                Some(!entry.is_writer())
            }
            _ => None,
        });
    }

    /// Returns the id under which `process`, which has an opening connection, is attached or would be.
    pub fn get_process_id(&self, process: &ProcessIdentity) -> AttachmentId {
        let requests = self.openings.values().map(|opening| &opening.request);
        let mut own = requests
            .filter(|it| matches!(&it.client, Client::ByName(it) if it.is_same_process(process)));
        let bound_id = self.find_binding(process).map(|binding| binding.id);
        bound_id.unwrap_or_else(|| own.next().expect("the process has an opening").new_id)
    }

    /// Returns the attachment of `gateway` under which the opening `client` may be served.
    pub fn find_attachment<'a>(
        &self,
        client: &Client,
        attachments: &'a Attachments,
        gateway: &Name,
    ) -> Option<&'a Attachment> {
        let mut entries = attachments.iter_all().filter(|entry| entry.gateway == *gateway);
        match client {
            Client::ByName(process) => {
                let id = self.get_process_id(process);
                entries.find(|entry| entry.id == id && !entry.is_explicit())
            }
            _ => entries.find(|entry| client.selects_entry(entry)),
        }
    }

    /// Returns whether the implicit attachment `id` has an accepted or an opening connection.
    pub fn is_connected(&self, id: AttachmentId) -> bool {
        let is_own = |opening: &Opening| matches!(&opening.request.client, Client::ByName(it) if self.get_process_id(it) == id);
        self.accepted.values().any(|it| it.attachment.id == id)
            || self.openings.values().any(is_own)
    }

    /// Returns the writable connections that `opening` waits for. Its client may have lost them.
    pub fn list_rivals(&self, opening: &Opening, id: AttachmentId) -> Vec<ConnectionId> {
        let is_exclusive = opening.request.client.get_process().is_none();
        let rivals = self.accepted.iter().filter(|(_, it)| is_exclusive && it.can_write(id));
        rivals.map(|(&connection, _)| connection).collect()
    }

    pub fn note_answer(&mut self, connection: ConnectionId, time: Duration) {
        if let Some(accepted) = self.accepted.get_mut(&connection) {
            accepted.answer_time = time;
        }
    }

    /// Returns `None` until the rivals of `opening` have ended, or one has answered a probe.
    pub fn decide_access(
        &self,
        opening: &Opening,
        entry: &Attachment,
        is_shared: bool,
    ) -> Option<Result<Access, Refusal>> {
        if let Some(rival) = self.list_rivals(opening, entry.id).first() {
            let is_held = self.accepted[rival].answer_time > opening.start_time;
            return is_held.then_some(Err(Refusal::EarlierConnection));
        }
        let client = &opening.request.client;
        let is_excluded = |process| {
            let own = self.select_binding(process, Some(entry.id));
            !can_process_write(&self.bindings, entry.id, own)
        };
        let has_other_writer = self.has_other_writer(entry.id, client)
            || (entry.is_explicit() && client.get_process().is_some_and(is_excluded));
        Some(Ok(if has_other_writer && !is_shared { Access::ReadOnly } else { entry.access }))
    }

    /// Returns whether the oldest writable connection of attachment `id` is another process's.
    fn has_other_writer(&self, id: AttachmentId, client: &Client) -> bool {
        let oldest = self.accepted.values().find(|accepted| accepted.can_write(id));
        oldest.is_some_and(|it| match (it.request.client.get_process(), client.get_process()) {
            (Some(writer), Some(process)) => !writer.is_same_process(process),
            (writer, process) => writer != process,
        })
    }

    /// Precedes a takeover whose first swap changes `stored` to `changed`.
    pub fn note_succession(&mut self, stored: &Attachments, changed: &Attachments) {
        let find_only_in = |own: &Attachments, other: &Attachments| {
            let mut writers = own.iter_writers();
            let writer = writers.next().filter(|_| writers.next().is_none() && !own.is_shared())?;
            (!writer.is_explicit() && other.find_by_id(writer.id).is_none()).then(|| writer.clone())
        };
        if let Some(writer) = find_only_in(changed, stored) {
            let former = find_only_in(stored, changed)
                .filter(|former| former.is_disconnected() && former.gateway == writer.gateway);
            let (id, list_epoch) = (writer.id, changed.get_epoch());
            self.succession = former.map(|it| Succession { former_id: it.id, id, list_epoch });
        }
    }

    /// Any other change of the list may have let another client write.
    pub fn check_succession(&mut self, attachments: &Attachments) {
        self.succession.take_if(|it| {
            attachments.find_by_id(it.id).is_some() && attachments.get_epoch() != it.list_epoch
        });
    }

    /// Returns the binding under which the predecessor of the finished writer `ended` can return.
    fn pass_attachment(&mut self, ended: &Binding) -> Option<Binding> {
        let Succession { former_id, id, .. } = self.succession.take_if(|it| it.id == ended.id)?;
        let former = self.bindings.iter().find(|it| it.id == former_id)?;
        self.disconnected_ids.insert(id);
        Some(Binding { id, ..former.clone() })
    }

    /// Returns the changed bindings. Requires that the volume is not shared.
    pub fn demote_socket_writers(&mut self) -> Vec<Binding> {
        let writers = self.accepted.values().filter(|it| it.attachment.access == Access::ReadWrite);
        let demote = |AcceptedConnection { request, attachment, .. }: &AcceptedConnection| {
            let writer = request.client.get_process()?;
            Some(demote_other_writers(&mut self.bindings, attachment.id, writer))
        };
        let former: Vec<_> = writers.filter_map(demote).flatten().collect();
        let replaced = former.iter().filter(|it| it.kind == BindingKind::DisconnectedSocketWriter);
        self.replaced_bindings.extend(replaced.cloned());
        former.iter().map(build_demoted_binding).collect()
    }

    /// Returns the binding that the host must store first, and then the inherited one that it removes.
    pub fn accept_connection(
        &mut self,
        connection: ConnectionId,
        entry: &Attachment,
        access: Access,
    ) -> (Option<Binding>, Option<Binding>) {
        let Opening { request, .. } = self.openings.remove(&connection).expect("it is opening");
        let attachment = ListEntry { access, ..entry.build_list_entry() };
        let binding = request.client.build_binding(&attachment);
        let (mut follows_interruption, mut follows_hangup, mut inherited) = (false, false, None);
        if let Some(binding) = &binding {
            let mut siblings = self.accepted.values().filter(|it| it.has_binding(binding));
            let former = self.select_binding(&binding.process, binding.get_socket_id());
            inherited = former.filter(|it| !binding.replaces_binding(it)).cloned();
            let is_disconnected =
                former.is_some_and(|it| it.kind == BindingKind::DisconnectedSocketWriter);
            follows_hangup = is_disconnected || siblings.clone().any(|it| it.follows_hangup);
            follows_interruption = former.is_some()
                && !is_disconnected
                && siblings.all(|sibling| sibling.follows_interruption);
            self.bindings
                .retain(|it| !binding.replaces_binding(it) && Some(it) != inherited.as_ref());
            self.bindings.push(binding.clone());
            self.disconnected_ids.remove(&entry.id);
        }
        let accepted = AcceptedConnection::new(request, attachment, follows_interruption);
        self.accepted.insert(connection, AcceptedConnection { follows_hangup, ..accepted });
        (binding, inherited)
    }

    pub fn describe_connection(
        &self,
        connection: ConnectionId,
        volume_id: Option<VolumeId>,
    ) -> Option<RetainedConnection> {
        let AcceptedConnection { request, attachment, follows_interruption, .. } =
            self.accepted.get(&connection)?;
        Some(RetainedConnection {
            volume_id: request.expected_volume.or(volume_id)?,
            attachment_id: attachment.id,
            client: request.client.clone(),
            access: attachment.access,
            follows_interruption: *follows_interruption,
        })
    }

    /// The host still has the connection's binding, unless its process has exited.
    pub fn restore_connection(
        &mut self,
        connection: ConnectionId,
        retained: RetainedConnection,
        gateway: Name,
    ) {
        let RetainedConnection { attachment_id: id, client, access, follows_interruption, .. } =
            retained;
        let principal = match &client {
            Client::ByName(process) => Principal::Process { pid: process.pid },
            Client::ById { principal, .. } => principal.clone(),
        };
        let (alias, listed_epoch) = (None, Epoch::default());
        let attachment = ListEntry { id, gateway, principal, access, alias, listed_epoch };
        let expected_volume = Some(retained.volume_id);
        let request = OpenRequest { client, new_id: id, expected_volume, certificate_serial: None };
        let accepted = AcceptedConnection::new(request, attachment, follows_interruption);
        self.accepted.insert(connection, accepted);
    }

    /// Returns the changes of the host's bindings.
    pub fn remove_connection(
        &mut self,
        connection: ConnectionId,
        cause: CloseCause,
    ) -> Vec<Action> {
        self.openings.remove(&connection);
        let Some(closed) = self.accepted.remove(&connection) else { return Vec::new() };
        let Some(binding) = closed.request.client.build_binding(&closed.attachment) else {
            return Vec::new();
        };
        let is_finished = cause == CloseCause::Client
            || (cause == CloseCause::ClientWithoutWrites && !closed.follows_interruption);
        // The parent process of `fio` closes its connection so, and its children then write.
        let is_replaceable = binding.kind != BindingKind::Name
            && (cause == CloseCause::Hangup
                || (is_finished && cause != CloseCause::Client && closed.follows_hangup));
        if cause != CloseCause::ClientWithoutWrites {
            self.replaced_bindings.retain(|replaced| replaced.id != binding.id);
            self.succession.take_if(|it| it.id == binding.id);
        }
        let mut siblings =
            self.accepted.values_mut().filter(|it| it.has_binding(&binding)).peekable();
        if siblings.peek().is_some() {
            for sibling in siblings {
                sibling.follows_interruption |= !is_finished && !is_replaceable;
                sibling.follows_hangup |= is_replaceable;
            }
            Vec::new()
        } else if is_finished || is_replaceable {
            self.release_binding(binding, is_replaceable)
        } else {
            if cause != CloseCause::Gateway {
                self.disconnected_ids.insert(binding.id);
            }
            Vec::new()
        }
    }

    /// Ends `binding`, or with `is_replaceable` only its exclusion of other processes. The writers that
    /// it has replaced without a write get their bindings back.
    fn release_binding(&mut self, binding: Binding, is_replaceable: bool) -> Vec<Action> {
        // A restored connection lacks the `parent` of its process.
        let is_own = |it: &mut Binding| {
            binding.replaces_binding(it) && (it.id, &it.gateway) == (binding.id, &binding.gateway)
        };
        let stored = self.bindings.extract_if(.., is_own).last();
        let mut changed = Vec::from_iter(
            self.replaced_bindings.extract_if(.., |replaced| replaced.id == binding.id),
        );
        changed.retain(|it| self.bindings.contains(&build_demoted_binding(it)));
        changed.extend(self.pass_attachment(&binding));
        let (binding, mut actions) = (stored.unwrap_or(binding), Vec::new());
        match is_replaceable {
            _ if binding.kind == BindingKind::FormerSocketWriter => changed.push(binding),
            true => {
                changed.push(Binding { kind: BindingKind::DisconnectedSocketWriter, ..binding })
            }
            false => actions.push(Action::Unbind(binding)),
        }
        for binding in changed {
            self.bindings.retain(|other| !binding.replaces_binding(other));
            self.bindings.push(binding.clone());
            actions.push(Action::Bind(binding));
        }
        actions
    }

    /// Returns the accepted connections that `record` does not permit. `None` is a deleted volume.
    pub fn list_detached(&self, record: Option<&VolumeRecord>) -> Vec<(ConnectionId, Refusal)> {
        let no_attachments = Attachments::default();
        let attachments = record.map_or(&no_attachments, |record| &record.attachments);
        let volume_id = record.map(|record| record.volume.id);
        let find_refusal = |AcceptedConnection { request, attachment, .. }: &AcceptedConnection| {
            // `volume takeover` may have moved the id, or `volume attach --id` given it to another user.
            let entry = attachments.find_by_id(attachment.id).filter(|entry| {
                // An implicit attachment can pass to another process.
                let is_implicit =
                    !entry.is_explicit() && matches!(request.client, Client::ByName(_));
                entry.gateway == attachment.gateway
                    && (is_implicit || entry.principal == attachment.principal)
                    && (entry.is_writer() || attachment.access == Access::ReadOnly)
                    && request.expected_volume.is_none_or(|id| Some(id) == volume_id)
            });
            let has_lost_sharing = attachment.access == Access::ReadWrite
                && !attachments.is_shared()
                && self.has_other_writer(attachment.id, &request.client);
            match (entry, &request.client) {
                (None, Client::ByName(_)) => Some(Refusal::Fenced),
                (None, _) => Some(Refusal::Detached),
                (Some(_), _) => has_lost_sharing.then_some(Refusal::EarlierConnection),
            }
        };
        let accepted = self.accepted.iter();
        accepted.filter_map(|(&connection, it)| Some((connection, find_refusal(it)?))).collect()
    }

    /// Writes the states and certificates of the clients of `gateway` into `attachments`.
    pub fn report_clients(&mut self, attachments: &mut Attachments, gateway: &Name) {
        let mut disconnected_ids = BTreeSet::new();
        for entry in attachments.entries.iter_mut().filter(|entry| entry.gateway == *gateway) {
            let own = self.accepted.values().filter(|it| it.attachment.id == entry.id);
            let serials = own.clone().filter_map(|it| it.request.certificate_serial.clone());
            if serials.clone().next().is_some() {
                entry.certificate_serials = serials.collect();
            }
            if entry.is_explicit() || entry.state == AttachmentState::Ended {
                continue;
            }
            if own.count() == 0
                && (entry.is_disconnected() || self.disconnected_ids.contains(&entry.id))
            {
                disconnected_ids.insert(entry.id);
            }
            // `nbd-client` exits once the kernel has its sockets, so a connection outweighs an exit.
            entry.state = match self.bindings.iter().any(|binding| binding.id == entry.id) {
                _ if self.is_connected(entry.id) => AttachmentState::Active,
                false => AttachmentState::Ended,
                true if disconnected_ids.contains(&entry.id) => AttachmentState::Disconnected,
                true => AttachmentState::Active,
            };
        }
        self.disconnected_ids = disconnected_ids;
        attachments.remove_entries(|it| {
            it.state == AttachmentState::Ended && !it.is_listed() && !it.is_explicit()
        });
    }

    pub fn list_accepted(&self) -> Vec<ConnectionId> {
        self.accepted.keys().copied().collect()
    }
}
