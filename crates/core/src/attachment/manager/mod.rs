//! One volume on one gateway: it attaches clients, and acquires and releases the volume for them.
//!
//! Invariants:
//! - At most one ownership exists at a time, and at most one read or swap is outstanding.
//! - A connection is closed as soon as a record shows that its attachment is not active. That
//!   precedes the acceptance of any later client, and the start of any later ownership.
//! - The end of an ownership closes no connection whose attachment is active and whose replicas
//!   work. The volume is acquired again, and the unanswered requests go to the new owner.

mod cache;
mod connections;
mod interface;
mod missing_clients;
mod reconciliation;
mod saved_clients;
mod writers;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub use interface::*;

use self::{
    cache::{RecordCache, is_older},
    connections::{Connections, OPEN_TIMEOUT, Opening, Stage},
    missing_clients::MissingClients,
    writers::WriterChanges,
};
use super::{
    Access, Attachment, Attachments, ClientIdentity, ProcessIdentity, Refusal, Revocation,
    RevocationNotice,
    admission::{check_selection, get_owning_gateway, is_handover_requested},
};
use crate::{
    coordinator::CloseReason,
    id::{AttachmentId, Name, VolumeId},
    record::{Availability, VolumeRecord},
};

/// Lets the requests that waited for a takeover start before the volume is handed back.
const MIN_OWNERSHIP_DURATION: Duration = Duration::from_millis(20);
/// A registration expires without any change to the record.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

enum Ownership {
    None,
    Acquiring,
    Serving { start_time: Duration, availability: Availability },
    Releasing,
}

enum Call {
    None,
    /// `known` is the cached record at the start of the read. No answer can be older than that,
    /// unless the metadata store has lost writes.
    Read {
        known: Option<Arc<VolumeRecord>>,
    },
    Swap {
        record: Box<VolumeRecord>,
        observation: Box<Observation>,
    },
}

pub struct AttachmentManager {
    gateway: Name,
    cache: RecordCache,
    /// The last rebuild after which the metadata store was seen to have the fences of `cache`.
    rebuilt_at_ms: u64,
    /// See `get_restored_rebuild`.
    restored_rebuild_ms: Option<u64>,
    /// What the caller has stored.
    saved_clients: SavedClients,
    /// This gateway's entries that its files lacked, and under which it has accepted no connection since.
    adopted_ids: BTreeSet<AttachmentId>,
    missing_clients: MissingClients,
    /// The last `Observation::get_history_id` that `cache` reflects.
    history_id: Option<(u64, u64)>,
    /// The unsaved revocations of the cached record that the caller's files have.
    saved_revocations: Vec<Revocation>,
    /// It only ends connections. The cache changes when the metadata store answers.
    revocation_notice: RevocationNotice,
    connections: Connections,
    ownership: Ownership,
    /// The present owner has had a generation of its own.
    was_writable: bool,
    call: Call,
    /// When the next read is due.
    read_time: Option<Duration>,
    has_waiting_requests: bool,
    /// Until when the gateway for which the volume was released gets to acquire it.
    handover_deadline: Option<Duration>,
    actions: VecDeque<Action>,
}

impl AttachmentManager {
    /// The arguments are those of the last `Action::SaveWriterChanges` and `Action::SaveClients`.
    pub fn new(
        gateway: Name,
        writer_changes: Vec<WriterChange>,
        saved_clients: SavedClients,
    ) -> Self {
        let mut connections = Connections::default();
        connections.writer_changes = WriterChanges::new(writer_changes);
        Self {
            gateway,
            cache: RecordCache::default(),
            rebuilt_at_ms: saved_clients.rebuilt_at_ms,
            restored_rebuild_ms: None,
            read_time: (!saved_clients.is_empty()).then_some(Duration::ZERO),
            adopted_ids: saved_clients.adopted_ids.clone(),
            missing_clients: saved_clients.missing_clients.clone(),
            history_id: saved_clients.history_id,
            saved_clients,
            saved_revocations: Vec::new(),
            revocation_notice: RevocationNotice::default(),
            connections,
            ownership: Ownership::None,
            was_writable: false,
            call: Call::None,
            has_waiting_requests: false,
            handover_deadline: None,
            actions: VecDeque::new(),
        }
    }

    /// Leads to `Action::Accept` or `Action::Close`. `new_id` is random. See `check_selection` for
    /// `expected_volume`.
    pub fn open_connection(
        &mut self,
        connection: ConnectionId,
        client: ClientIdentity,
        scope: WriterScope,
        new_id: AttachmentId,
        expected_volume: Option<VolumeId>,
        now: Duration,
    ) {
        let opening = Opening::new(client, scope, new_id, expected_volume, now);
        self.connections.add_opening(connection, opening);
        self.schedule_read(now);
    }

    pub fn close_connection(&mut self, connection: ConnectionId, cause: CloseCause, now: Duration) {
        if self.connections.remove_connection(connection, cause) {
            self.schedule_read(now);
        }
    }

    /// Returns the connections that a new one waits for. The caller probes their clients' hosts.
    pub fn list_rivals(&self) -> Vec<ConnectionId> {
        let openings = self.connections.openings.values();
        openings.flat_map(|opening| self.connections.iter_rivals(opening)).collect()
    }

    /// The client's host has acknowledged a packet of `connection` at `time` or later.
    pub fn handle_probe_answer(&mut self, connection: ConnectionId, time: Duration) {
        self.connections.note_answer(connection, time);
    }

    /// Handles the exits of some of `list_unconnected_processes`.
    pub fn handle_process_exits(&mut self, processes: &[ProcessIdentity], now: Duration) {
        if processes.is_empty() {
            return;
        }
        // An owner serves a restarted guest even while the metadata store is down.
        if let Ownership::Serving { .. } = self.ownership {
            let attachments = self.cache.get_attachments();
            self.connections.note_writer_exits(attachments, &self.gateway, processes);
        }
        self.schedule_read(now);
    }

    /// Tells whether requests wait for an ownership, and so for a handover during a migration.
    pub fn set_requests_waiting(&mut self, has_waiting_requests: bool, now: Duration) {
        if has_waiting_requests && !self.has_waiting_requests {
            self.schedule_read(now);
        }
        self.has_waiting_requests = has_waiting_requests;
    }

    /// Reports that the caller has finished, or failed, the last `Action::SaveClients`. `has_saved_fence`
    /// tells whether its files have the fence of an entry. Returns whether `poll_action` is due.
    pub fn handle_finished_save(
        &mut self,
        has_saved_fence: impl Fn(&Attachment) -> bool,
        now: Duration,
    ) -> bool {
        let Some(record) = self.cache.get_record() else { return false };
        let is_saved = |Revocation { id, .. }: &&Revocation| {
            let entry = record.attachments.find_by_id(*id).filter(|it| !it.is_explicit());
            !record.has_attachment_ended(*id) || entry.is_none_or(&has_saved_fence)
        };
        let saved: Vec<_> = self.iter_unsaved_revocations().filter(is_saved).cloned().collect();
        let needs_swap = saved.iter().any(|it| !self.saved_revocations.contains(it));
        self.saved_revocations = saved;
        if needs_swap {
            self.schedule_read(now);
        }
        needs_swap
    }

    fn iter_unsaved_revocations(&self) -> impl Iterator<Item = &Revocation> {
        let revocations = self.cache.get_attachments().unsaved_revocations.iter();
        revocations.filter(|revocation| revocation.gateway == self.gateway)
    }

    /// Reads the volume no later than `time`.
    pub fn schedule_read(&mut self, time: Duration) {
        self.read_time = Some(self.read_time.map_or(time, |earlier| earlier.min(time)));
    }

    /// Handles a watch event, which may be late or repeated.
    pub fn handle_record_change(&mut self, record: Option<&VolumeRecord>, now: Duration) {
        if self.cache.is_relevant_change(record) {
            self.schedule_read(now);
        }
    }

    pub fn handle_owner_status(
        &mut self,
        record: Arc<VolumeRecord>,
        availability: Availability,
        now: Duration,
    ) {
        if get_owning_gateway(&record) == Some(&self.gateway)
            && self.cache.get_record().is_some_and(|known| is_older(known, &record))
        {
            if self.has_unbound_socket(&record)
                || record.attachments.has_revocation_for(&self.gateway)
            {
                self.schedule_read(now);
            }
            self.adopt_record(record);
        }
        self.was_writable |= availability == Availability::Writable;
        match &mut self.ownership {
            // Until the former owner is fenced, a client could resend a queued write there, and
            // overwrite it before it takes effect here.
            Ownership::Acquiring if availability != Availability::Starting => {
                self.ownership = Ownership::Serving { start_time: now, availability };
                self.actions.push_back(Action::StartForwarding);
                if self.connections.is_empty() {
                    self.schedule_read(now);
                }
            }
            Ownership::Serving { availability: present, .. } => *present = availability,
            _ => {}
        }
    }

    /// `notice` is the owner's `Coordinator::get_revocation_notice`.
    pub fn handle_revocation_notice(&mut self, notice: RevocationNotice) {
        self.revocation_notice = notice;
        let Some(record) = self.cache.get_record() else { return };
        let has_ended = |id| self.revocation_notice.has_ended(record, id);
        for connection in self.connections.list_accepted(has_ended) {
            self.connections.remove_connection(connection, CloseCause::Gateway);
            self.actions.push_back(Action::Close { connection, refusal: Refusal::Detached });
            self.read_time = Some(Duration::ZERO);
        }
    }

    /// `has_answered_read` is the result of `RequestTable::recall_requests`.
    pub fn handle_owner_close(
        &mut self,
        reason: CloseReason,
        has_answered_read: bool,
        now: Duration,
    ) {
        self.ownership = Ownership::None;
        let was_writable = std::mem::take(&mut self.was_writable);
        // An owner without a generation of its own may have returned unacknowledged writes that
        // its successor drops. Its clients must not see that on one connection.
        let is_history_uncertain = matches!(
            reason,
            CloseReason::NewerReplicaFound { .. } | CloseReason::SavedFloorMissing { .. }
        ) || (has_answered_read && !was_writable);
        if is_history_uncertain {
            for (connection, _) in self.connections.remove_detached(&Default::default()) {
                let refusal = Refusal::OwnershipEnded(reason.clone());
                self.actions.push_back(Action::Close { connection, refusal });
            }
        }
        let is_outdated = reason == CloseReason::MetadataOutdated;
        self.schedule_read(if is_outdated { now + POLL_INTERVAL } else { now });
    }

    pub fn get_record(&self) -> Option<&Arc<VolumeRecord>> {
        self.cache.get_record()
    }

    /// Returns the last rebuild after which the metadata store was seen to have all this gateway's clients.
    pub fn get_restored_rebuild(&self) -> Option<u64> {
        self.restored_rebuild_ms
    }

    /// Returns this gateway's attachments and fences.
    pub fn iter_attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.cache.get_attachments().iter_on_gateway(&self.gateway)
    }

    /// Returns the processes that the cache names, or that the next swap adds.
    pub fn list_known_processes(&self) -> Vec<ProcessIdentity> {
        let entries = (self.get_known_attachments().iter_on_gateway(&self.gateway))
            .chain(self.missing_clients.attachments.iter_all());
        let recorded = entries.flat_map(Attachment::iter_processes);
        recorded.chain(self.connections.writer_changes.iter_admitted()).cloned().collect()
    }

    /// Returns the processes whose exits the caller reports to `handle_process_exits`.
    pub fn list_unconnected_processes(&self) -> Vec<ProcessIdentity> {
        let is_shared = self.cache.get_attachments().is_shared();
        let list_processes = |entry: &Attachment| {
            let client =
                entry.client.get_process().filter(|_| !self.connections.is_connected(entry));
            let mut processes = self.connections.list_unconnected_writers(entry, is_shared);
            processes.extend(client.cloned());
            processes
        };
        let entries = self.iter_attachments().chain(self.missing_clients.attachments.iter_all());
        entries.flat_map(list_processes).collect()
    }

    /// Returns whether the volume has neither a connection nor an ownership on this gateway.
    pub fn is_released(&self) -> bool {
        self.connections.is_empty() && matches!(self.ownership, Ownership::None)
    }

    /// Returns whether the manager has no further work, so that the caller may drop it.
    pub fn is_finished(&self) -> bool {
        self.is_released()
            && self.actions.is_empty()
            && self.cache.is_settled()
            && self.iter_attachments().next().is_none()
            && self.connections.writer_changes.is_empty()
            && self.saved_clients.is_empty()
            && self.iter_unsaved_revocations().next().is_none()
            && !self.cache.get_attachments().has_revocation_for(&self.gateway)
    }

    /// Returns when `poll_action` is due next, after it has returned `None` at `now`.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        let openings = self.connections.openings.values();
        (openings.flat_map(|opening| [opening.refresh_deadline, opening.deadline]))
            .chain(self.read_time)
            .chain(self.find_handover_time())
            .filter(|&deadline| deadline > now)
            .min()
    }

    pub fn poll_action(&mut self, now: Duration) -> Option<Action> {
        if self.actions.is_empty() {
            self.answer_openings(now);
            if self.find_handover_time().is_some_and(|time| time <= now) {
                self.release_volume();
            }
        }
        if self.actions.is_empty() {
            self.start_read(now);
        }
        let unsaved_changes = self.connections.writer_changes.take_unsaved();
        (unsaved_changes.map(Action::SaveWriterChanges))
            .or_else(|| self.take_unsaved_clients().map(Action::SaveClients))
            .or_else(|| self.actions.pop_front())
    }

    fn take_unsaved_clients(&mut self) -> Option<Box<SavedClients>> {
        if !self.cache.is_filled() {
            return None;
        }
        let mut clients = SavedClients::from_cache(&self.cache, &self.gateway, self.rebuilt_at_ms);
        self.adopted_ids.retain(|&id| clients.attachments.find_by_id(id).is_some());
        clients.adopted_ids.clone_from(&self.adopted_ids);
        self.missing_clients.remove_recorded_clients(self.cache.get_attachments());
        clients.missing_clients.clone_from(&self.missing_clients);
        clients.history_id = self.history_id.filter(|_| !clients.is_empty());
        (clients != self.saved_clients).then(|| {
            self.saved_clients = clients.clone();
            clients.into()
        })
    }

    fn get_known_attachments(&self) -> &Attachments {
        match self.cache.is_filled() {
            true => self.cache.get_attachments(),
            false => &self.saved_clients.attachments,
        }
    }

    fn has_unbound_socket(&self, record: &VolumeRecord) -> bool {
        let mut attachments = record.attachments.iter_on_gateway(&self.gateway);
        attachments.any(|entry| entry.is_explicit() && entry.socket.is_none())
    }

    fn find_handover_time(&self) -> Option<Duration> {
        let Ownership::Serving { start_time, .. } = self.ownership else { return None };
        let is_requested = is_handover_requested(self.cache.get_record()?, &self.gateway);
        is_requested.then_some(start_time + MIN_OWNERSHIP_DURATION)
    }

    fn release_volume(&mut self) {
        self.ownership = Ownership::Releasing;
        self.actions.push_back(Action::Release);
    }

    fn start_read(&mut self, now: Duration) {
        if matches!(self.call, Call::None)
            && matches!(self.ownership, Ownership::None | Ownership::Serving { .. })
            && self.read_time.take_if(|time| *time <= now).is_some()
        {
            let openings = self.connections.openings.values_mut();
            for opening in openings.filter(|opening| opening.stage == Stage::Arrived) {
                opening.stage = Stage::Deciding;
            }
            self.call = Call::Read { known: self.cache.get_record().cloned() };
            self.actions.push_back(Action::ReadVolume);
        }
    }

    fn adopt_record(&mut self, record: Arc<VolumeRecord>) {
        self.cache.store_record(record);
        self.close_detached_connections();
    }

    fn close_detached_connections(&mut self) {
        let attachments = self.cache.get_attachments();
        for (connection, refusal) in self.connections.remove_detached(attachments) {
            self.actions.push_back(Action::Close { connection, refusal });
            // The read releases the volume if this was its last connection.
            self.read_time = Some(Duration::ZERO);
        }
        if self.cache.is_settled() {
            self.connections.forget_recorded_changes(attachments);
        }
    }

    fn answer_openings(&mut self, now: Duration) {
        let ids: Vec<_> = self.connections.openings.keys().copied().collect();
        for connection in ids {
            match self.decide_opening(&self.connections.openings[&connection], now) {
                None => {}
                Some(Ok((id, access))) => {
                    self.adopted_ids.remove(&id);
                    let record = self.cache.get_record().expect("the attachment is in a record");
                    let entry = record.attachments.find_by_id(id).expect("it was just found");
                    self.missing_clients.attachments.remove_entries(|it| it.client == entry.client);
                    let size_bytes = record.volume.size_bytes;
                    let is_shared = record.attachments.is_shared();
                    if self.connections.accept_connection(connection, entry, access, is_shared) {
                        self.schedule_read(now);
                    }
                    self.actions.push_back(Action::Accept { connection, size_bytes, access });
                }
                Some(Err(refusal)) => {
                    self.close_connection(connection, CloseCause::Gateway, now);
                    self.actions.push_back(Action::Close { connection, refusal });
                }
            }
        }
    }

    fn find_attachment(&self, opening: &Opening) -> Option<&Attachment> {
        check_selection(self.cache.get_record()?, opening.expected_volume).ok()?;
        (self.cache.get_attachments().find_by_client(&self.gateway, &opening.client))
            .filter(|entry| entry.is_active() && !self.cache.may_have_ended(entry.id))
    }

    /// Returns `None` while the connection has to wait.
    fn decide_opening(
        &self,
        opening: &Opening,
        now: Duration,
    ) -> Option<Result<(AttachmentId, Access), Refusal>> {
        let decision = self.find_servable_attachment(opening, now).map(|result| {
            let (entry, is_shared) = (result?, self.cache.get_attachments().is_shared());
            Ok((entry.id, self.connections.decide_access(opening, entry, is_shared)?))
        });
        let timeout = match (decision, &self.ownership) {
            (Some(Err(refusal @ Refusal::EarlierConnection)), _) => refusal,
            (Some(decision), _) => return Some(decision),
            (None, Ownership::Acquiring) => Refusal::TakeoverTimeout(OPEN_TIMEOUT),
            (None, _) => Refusal::MetadataTimeout(OPEN_TIMEOUT),
        };
        (opening.deadline <= now).then(|| Err(opening.last_refusal.clone().unwrap_or(timeout)))
    }

    /// Returns `None` until the client is attached, and the volume's availability is known.
    fn find_servable_attachment(
        &self,
        opening: &Opening,
        now: Duration,
    ) -> Option<Result<&Attachment, Refusal>> {
        let attachment = self.find_attachment(opening)?;
        if matches!(self.ownership, Ownership::Serving { .. })
            && self.revocation_notice.has_ended(self.cache.get_record()?, attachment.id)
        {
            return Some(Err(Refusal::Detached));
        }
        // The cached record lets an attached client reconnect while the metadata store is down.
        let is_refreshed = opening.stage == Stage::Admitted || opening.refresh_deadline <= now;
        match &self.ownership {
            _ if opening.stage == Stage::AdmittedWithoutOwnership => Some(Ok(attachment)),
            Ownership::Serving { availability, .. } if is_refreshed => match availability {
                Availability::Starting => None,
                Availability::Writable | Availability::ReadOnly => Some(Ok(attachment)),
                other => Some(Err(Refusal::Unavailable(other.clone()))),
            },
            _ => None,
        }
    }
}
