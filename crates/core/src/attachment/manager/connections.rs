//! A volume's connections on one gateway, and the attachments that have lost their last one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    CloseCause, ConnectionId, WriterScope,
    writers::{WriterChanges, WriterEvent},
};
use crate::{
    attachment::{
        Access, Attachment, AttachmentState, Attachments, ClientIdentity, PendingRestoration,
        ProcessIdentity, Refusal, WriteEvidence,
        table::{MAX_ATTACHMENT_COUNT, Preemption},
    },
    id::{AttachmentId, Name, VolumeId},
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
    pub client: ClientIdentity,
    pub scope: WriterScope,
    pub new_id: AttachmentId,
    pub expected_volume: Option<VolumeId>,
    /// The client has had an entry on another gateway or address, which that of `new_id` may replace.
    pub is_moving: bool,
    /// The client had an entry with `Preemption::Enabled`.
    pub is_preemptible: bool,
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
    pub fn new(
        client: ClientIdentity,
        scope: WriterScope,
        new_id: AttachmentId,
        expected_volume: Option<VolumeId>,
        now: Duration,
    ) -> Self {
        Self {
            client,
            scope,
            new_id,
            expected_volume,
            is_moving: false,
            is_preemptible: false,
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
            Err(
                Refusal::GatewayRestarting(_)
                | Refusal::Restoration(PendingRestoration::Stopped(_)),
            ) if !self.has_awaited_restart(now) => {
                self.restart_deadline.get_or_insert(now + RESTART_GRACE_PERIOD);
                OPEN_TIMEOUT
            }
            Ok(())
            | Err(
                Refusal::NotRegistered
                | Refusal::HandoverPending
                | Refusal::EarlierConnection
                | Refusal::CompetingWriter
                | Refusal::Restoration(PendingRestoration::Running(_)),
            ) => OPEN_TIMEOUT,
            Err(Refusal::InUse(_) | Refusal::ClientNameInUse(_)) => RELEASE_GRACE_PERIOD,
            Err(_) => Duration::ZERO,
        };
        self.deadline = self.start_time + timeout;
        (self.stage, self.last_refusal) = (Stage::Deciding, decision.err());
    }

    pub fn is_approved(&self) -> bool {
        self.stage != Stage::Arrived && self.last_refusal.is_none()
    }
}

struct AcceptedConnection {
    attachment_id: AttachmentId,
    scope: WriterScope,
    access: Access,
    client: ClientIdentity,
    /// What the client's other connections have left: `Client` if nothing, `HangupWithoutWrites`, or
    /// `Hangup` after any other interruption. Only a write on this connection shows that it has replaced
    /// those, since a process or a proxy may hold several independent connections.
    inherited_cause: CloseCause,
    /// The writers of its socket that it has preempted, until another connection can write.
    preempted_processes: Vec<ProcessIdentity>,
    /// The latest time at which the client's host is known to have held the connection.
    answer_time: Duration,
}

#[derive(Default)]
pub struct Connections {
    pub openings: BTreeMap<ConnectionId, Opening>,
    pub writer_changes: WriterChanges,
    accepted: BTreeMap<ConnectionId, AcceptedConnection>,
    /// How the attachments without a connection lost it. The record ends or suspends some of them.
    departures: BTreeMap<AttachmentId, CloseCause>,
    /// The attachments that this manager has created, and whose ended connections carried no write.
    ids_without_writes: BTreeSet<AttachmentId>,
}

impl Connections {
    pub fn add_opening(&mut self, connection: ConnectionId, opening: Opening) {
        self.ids_without_writes.insert(opening.new_id);
        self.openings.insert(connection, opening);
    }

    pub fn is_empty(&self) -> bool {
        self.openings.is_empty() && self.accepted.is_empty()
    }

    pub fn has_accepted(&self) -> bool {
        !self.accepted.is_empty()
    }

    pub fn list_accepted(&self, is_selected: impl Fn(AttachmentId) -> bool) -> Vec<ConnectionId> {
        let selected = self.accepted.iter().filter(|(_, it)| is_selected(it.attachment_id));
        selected.map(|(&connection, _)| connection).collect()
    }

    pub fn is_connected(&self, attachment: &Attachment) -> bool {
        self.accepted.values().any(|accepted| accepted.attachment_id == attachment.id)
            || self.openings.values().any(|opening| opening.client == attachment.client)
    }

    fn has_writable_connection(&self, id: AttachmentId, scope: &WriterScope) -> bool {
        let expected = (id, scope, Access::ReadWrite);
        self.accepted.values().any(|it| (it.attachment_id, &it.scope, it.access) == expected)
    }

    /// Returns the writers of the socket of `entry` that have no writable connection.
    pub fn list_unconnected_writers(
        &self,
        entry: &Attachment,
        is_shared: bool,
    ) -> Vec<ProcessIdentity> {
        let writers = self.writer_changes.list_writers(entry, is_shared).into_iter();
        let processes = writers.map(|writer| writer.process);
        let is_connected = |process: &ProcessIdentity| {
            self.has_writable_connection(entry.id, &WriterScope::Process(process.clone()))
        };
        processes.filter(|process| !is_connected(process)).collect()
    }

    /// Requires that attachment `id` has no connection.
    pub fn may_have_written(&self, id: AttachmentId) -> bool {
        !self.ids_without_writes.contains(&id)
    }

    /// Returns the answer of `gateway` to a probe, from the `evidence` of its open connections.
    pub fn merge_evidence(
        &self,
        attachments: &Attachments,
        gateway: &Name,
        evidence: &BTreeMap<ConnectionId, WriteEvidence>,
    ) -> WriteEvidence {
        let has_written_last = |entry: &Attachment| {
            self.accepted.iter().any(|(connection, accepted)| {
                accepted.attachment_id == entry.id
                    && evidence.get(connection) == Some(&WriteEvidence::LastWriter)
            })
        };
        let mut writers = attachments.iter_unfenced_writers().filter(|it| it.gateway == *gateway);
        if writers.any(has_written_last) {
            WriteEvidence::LastWriter
        } else {
            WriteEvidence::Unknown
        }
    }

    /// Returns the writable TCP connections that the client of `opening` may have lost.
    pub fn iter_rivals<'a>(&'a self, opening: &'a Opening) -> impl Iterator<Item = ConnectionId> {
        let is_rival = |AcceptedConnection { client, access, .. }: &AcceptedConnection| {
            let is_exclusive = match *client == opening.client {
                true => opening.scope == WriterScope::Connection,
                false => client.has_same_client_name(&opening.client),
            };
            is_exclusive && *access == Access::ReadWrite
        };
        self.accepted.iter().filter(move |(_, accepted)| is_rival(accepted)).map(|(&id, _)| id)
    }

    /// Returns whether `opening` has rivals. Fails until each has answered or ended: a lost
    /// connection could deliver an old write later, or leave its own client with a read-only export.
    pub fn check_rivals(&self, opening: &Opening) -> Result<bool, Refusal> {
        self.iter_rivals(opening).try_fold(false, |_, rival| {
            let is_held = self.accepted[&rival].answer_time > opening.start_time;
            is_held.then_some(true).ok_or(Refusal::EarlierConnection)
        })
    }

    /// Returns the attachments whose connections are all still opening, and those that they may create.
    pub fn list_unserved_attachments(&self, attachments: &Attachments) -> Vec<AttachmentId> {
        let connected = attachments.iter_all().filter(|entry| self.is_connected(entry));
        let ids = connected.map(|entry| entry.id).chain(self.openings.values().map(|it| it.new_id));
        ids.filter(|&id| self.accepted.values().all(|it| it.attachment_id != id)).collect()
    }

    pub fn note_answer(&mut self, connection: ConnectionId, time: Duration) {
        if let Some(accepted) = self.accepted.get_mut(&connection) {
            accepted.answer_time = time;
        }
    }

    /// `Err(EarlierConnection)` may end without an operator.
    pub fn decide_access(
        &self,
        opening: &Opening,
        entry: &Attachment,
        is_shared: bool,
    ) -> Result<Access, Refusal> {
        self.check_rivals(opening)?;
        if self.has_writable_connection(entry.id, &WriterScope::Connection) {
            return Ok(Access::ReadOnly);
        }
        let WriterScope::Process(process) = &opening.scope else {
            // The connection came through the socket of an ended read-only attachment with this id.
            let is_outdated = entry.is_explicit() && entry.access == Access::ReadWrite;
            return if is_outdated { Err(Refusal::Detached) } else { Ok(entry.access) };
        };
        let writers = self.writer_changes.list_writers(entry, is_shared);
        match writers.iter().find(|writer| writer.process == *process) {
            Some(writer) if writer.is_fenced => Err(Refusal::Fenced),
            Some(writer) if writer.is_active() => Ok(entry.access),
            Some(writer) if writer.has_lost_write_access() => Ok(Access::ReadOnly),
            _ if !is_shared && writers.iter().any(|it| it.is_active()) => Ok(Access::ReadOnly),
            None if writers.len() >= MAX_ATTACHMENT_COUNT => Err(Refusal::TooManyAttachments),
            _ => Ok(entry.access),
        }
    }

    /// Returns whether the record needs a change.
    pub fn accept_connection(
        &mut self,
        connection: ConnectionId,
        entry: &Attachment,
        access: Access,
        is_shared: bool,
    ) -> bool {
        let Opening { client, scope, new_id, is_moving, is_preemptible, .. } =
            self.openings.remove(&connection).expect("it is opening");
        let departure = self.departures.get(&entry.id).copied().filter(|_| !entry.is_explicit());
        let mut inherited_cause =
            (self.iter_siblings(entry.id, &scope).map(|it| it.inherited_cause))
                .chain(departure)
                .chain(is_preemptible.then_some(CloseCause::HangupWithoutWrites))
                .chain((entry.id == new_id && !is_moving).then_some(CloseCause::Client))
                .fold(CloseCause::Hangup, CloseCause::min);
        if access == entry.access {
            self.departures.remove(&entry.id);
        }
        if access == Access::ReadWrite {
            self.accepted.values_mut().for_each(|other| other.preempted_processes.clear());
        }
        let (mut is_new_writer, mut preempted_processes) = (false, Vec::new());
        if let (WriterScope::Process(process), Access::ReadWrite) = (&scope, access) {
            let writers = self.writer_changes.list_writers(entry, true);
            is_new_writer =
                writers.iter().all(|writer| writer.process != *process || !writer.is_active());
            if is_new_writer {
                inherited_cause = match writers.iter().any(|writer| writer.process == *process) {
                    true => CloseCause::HangupWithoutWrites,
                    false => CloseCause::Client,
                };
                self.writer_changes.add_change(entry.id, process.clone(), WriterEvent::Admitted);
            }
            for other in writers.into_iter().filter(|it| !is_shared && it.process != *process) {
                if other.preemption == Preemption::Enabled {
                    preempted_processes.push(other.process.clone());
                    self.writer_changes.add_change(entry.id, other.process, WriterEvent::Preempted);
                }
            }
        }
        let has_changed_writers = is_new_writer || !preempted_processes.is_empty();
        preempted_processes.retain(|_| is_new_writer);
        let (attachment_id, answer_time) = (entry.id, Duration::ZERO);
        let accepted = AcceptedConnection {
            attachment_id,
            scope,
            access,
            client,
            inherited_cause,
            preempted_processes,
            answer_time,
        };
        self.accepted.insert(connection, accepted);
        has_changed_writers
    }

    /// Returns whether the record may need a change.
    pub fn remove_connection(&mut self, connection: ConnectionId, cause: CloseCause) -> bool {
        if let Some(opening) = self.openings.remove(&connection) {
            // An attachment that was created for this connection ends, unless it is all that would
            // fence a client that has used the volume through another gateway.
            let cause = match (opening.is_moving, opening.client.is_tcp()) {
                (true, true) => CloseCause::Timeout,
                (true, false) => CloseCause::Gateway,
                (false, _) => CloseCause::Client,
            };
            return self.note_departure(opening.new_id, cause);
        }
        let Some(AcceptedConnection {
            attachment_id: id,
            scope,
            access,
            client,
            inherited_cause,
            preempted_processes,
            ..
        }) = self.accepted.remove(&connection)
        else {
            return false;
        };
        if matches!(
            cause,
            CloseCause::Refused | CloseCause::ClientWithoutWrites | CloseCause::HangupWithoutWrites
        ) {
            for process in preempted_processes {
                self.writer_changes.add_change(id, process, WriterEvent::Suspended);
            }
        } else if access == Access::ReadWrite {
            self.ids_without_writes.remove(&id);
        }
        let cause = match cause {
            // Neither a write nor an exit could end the suspension of a TCP reader.
            CloseCause::ClientWithoutWrites if client.is_tcp() && access == Access::ReadOnly => {
                inherited_cause.min(CloseCause::ClientAfterInterruption)
            }
            CloseCause::Refused | CloseCause::ClientWithoutWrites => inherited_cause,
            CloseCause::HangupWithoutWrites if access == Access::ReadOnly => CloseCause::Hangup,
            CloseCause::HangupWithoutWrites => cause.max(inherited_cause),
            cause => cause,
        };
        if cause != CloseCause::Client {
            self.iter_siblings(id, &scope).for_each(|it| it.inherited_cause = CloseCause::Hangup);
        }
        match &scope {
            // One interrupted writable connection is enough for a resent write.
            _ if client.is_tcp() && access == Access::ReadWrite => {
                let noted = self.departures.entry(id).or_insert(cause);
                *noted = cause.max(*noted);
            }
            WriterScope::Process(process)
                if access == Access::ReadWrite
                    && cause <= CloseCause::HangupWithoutWrites
                    && !self.has_writable_connection(id, &scope) =>
            {
                let event = match cause {
                    CloseCause::Client => WriterEvent::Disconnected,
                    _ => WriterEvent::Suspended,
                };
                self.writer_changes.add_change(id, process.clone(), event);
                return true;
            }
            _ => {}
        }
        self.note_departure(id, cause)
    }

    /// Returns the accepted connections of one client.
    fn iter_siblings<'a>(
        &'a mut self,
        id: AttachmentId,
        scope: &'a WriterScope,
    ) -> impl Iterator<Item = &'a mut AcceptedConnection> {
        self.accepted.values_mut().filter(move |it| it.attachment_id == id && it.scope == *scope)
    }

    fn note_departure(&mut self, id: AttachmentId, cause: CloseCause) -> bool {
        let is_last = self.accepted.values().all(|other| other.attachment_id != id);
        if is_last {
            self.departures.entry(id).or_insert(cause);
        }
        is_last
    }

    /// `nbd-client` exits once the kernel has its sockets, so a connection outweighs an exit.
    pub fn note_writer_exits(
        &mut self,
        attachments: &Attachments,
        gateway: &Name,
        exited_processes: &[ProcessIdentity],
    ) {
        for entry in attachments.iter_on_gateway(gateway) {
            let writers = self.list_unconnected_writers(entry, attachments.is_shared());
            for process in writers.into_iter().filter(|it| exited_processes.contains(it)) {
                self.writer_changes.add_change(entry.id, process, WriterEvent::Exited);
            }
        }
    }

    /// Removes and returns the accepted connections that `attachments` do not permit.
    pub fn remove_detached(&mut self, attachments: &Attachments) -> Vec<(ConnectionId, Refusal)> {
        let find_refusal = |accepted: &AcceptedConnection| {
            // `volume attach --id` may have given the id to another user.
            let entry = attachments.find_by_id(accepted.attachment_id);
            let Some(entry) = entry.filter(|entry| entry.client == accepted.client) else {
                return Some(Refusal::Detached);
            };
            let WriterScope::Process(process) = &accepted.scope else {
                return (!entry.is_active()).then_some(Refusal::Fenced);
            };
            let writers = self.writer_changes.list_writers(entry, attachments.is_shared());
            let writer = writers.iter().find(|writer| writer.process == *process);
            if !entry.is_active() || writer.is_some_and(|writer| writer.is_fenced) {
                Some(Refusal::Fenced)
            } else {
                // `volume attach --id` has created the attachment again.
                (accepted.access == Access::ReadWrite && writer.is_none())
                    .then_some(Refusal::Detached)
            }
        };
        let detached: Vec<_> = (self.accepted.iter())
            .filter_map(|(&connection, accepted)| Some((connection, find_refusal(accepted)?)))
            .collect();
        for (connection, _) in &detached {
            self.remove_connection(*connection, CloseCause::Gateway);
        }
        detached
    }

    /// Requires that no swap can still change `attachments`.
    pub fn forget_recorded_changes(&mut self, attachments: &Attachments) {
        self.departures.retain(|&id, _| attachments.find_by_id(id).is_some());
        self.ids_without_writes.retain(|&id| {
            attachments.find_by_id(id).is_some() || self.openings.values().any(|it| it.new_id == id)
        });
        self.writer_changes.forget_recorded(attachments);
    }

    /// Returns whether the client of `entry` has ended its last connection with `NBD_CMD_DISC`.
    pub fn has_disconnected(&self, entry: &Attachment) -> bool {
        entry.state != AttachmentState::Fenced
            && entry.preemption.is_disabled()
            && self.departures.get(&entry.id) == Some(&CloseCause::Client)
            && self.accepted.values().all(|accepted| accepted.attachment_id != entry.id)
    }

    /// Ends the attachments of clients that have left, and drops the fences of exited clients. As in
    /// `note_writer_exits`, a connection outweighs an exit.
    pub fn apply_departures(
        &self,
        attachments: &mut Attachments,
        gateway: &Name,
        exited_processes: &[ProcessIdentity],
    ) {
        let is_idle = |entry: &Attachment| {
            entry.gateway == *gateway && !entry.is_explicit() && !self.is_connected(entry)
        };
        let has_left = |entry: &Attachment, cause| {
            entry.state != AttachmentState::Fenced && self.departures.get(&entry.id) == Some(&cause)
        };
        let idle_entries: Vec<_> =
            attachments.iter_all().filter(|it| is_idle(it)).cloned().collect();
        for entry in idle_entries {
            if entry.has_exited(exited_processes) || self.has_disconnected(&entry) {
                attachments.remove_entries(|other| other.id == entry.id);
                if entry.state != AttachmentState::Fenced
                    && self.ids_without_writes.contains(&entry.id)
                {
                    attachments.revert_displacement(entry.id);
                }
            } else if entry.access == Access::ReadOnly
                && (has_left(&entry, CloseCause::ClientAfterInterruption)
                    || (entry.client.is_anonymous() && has_left(&entry, CloseCause::Hangup)))
            {
                attachments.remove_interrupted_reader(entry);
            } else if entry.is_active_writer() && has_left(&entry, CloseCause::HangupWithoutWrites)
            {
                let entry = attachments.edit_entry(entry.id).expect("it was not removed");
                entry.preemption = Preemption::Enabled;
            }
        }
        attachments.suspend_entries(|entry| {
            is_idle(entry)
                && self.departures.get(&entry.id).is_some_and(|it| *it < CloseCause::Gateway)
        });
    }
}
