//! One volume on one gateway: it attaches clients, and acquires and releases the volume for them.
//!
//! Invariants:
//! - At most one ownership exists at a time, and at most one read or swap is outstanding.
//! - A connection is closed as soon as a record lacks its attachment. That precedes the acceptance
//!   of any later client, and the start of any later ownership.
//! - The end of an ownership closes no connection whose attachment is listed and whose replicas
//!   work. The volume is acquired again, and the unanswered requests go to the new owner.

mod connections;
mod interface;
mod reconciliation;
mod socket_writers;

use std::{collections::VecDeque, sync::Arc, time::Duration};

pub use interface::*;

use self::connections::{Connections, OPEN_TIMEOUT, Opening, Stage};
use super::{
    Access, Attachment, Refusal,
    admission::{check_selection, get_owning_gateway, is_handover_requested},
};
use crate::{
    continuity::is_record_rolled_back,
    coordinator::CloseReason,
    counter::Epoch,
    id::Name,
    record::{Availability, Membership, VolumeRecord},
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
        observation: Observation,
    },
}

pub struct AttachmentManager {
    gateway: Name,
    /// The newest known version. It lets an attached client reconnect while the metadata store is down.
    record: Option<Arc<VolumeRecord>>,
    connections: Connections,
    ownership: Ownership,
    /// The present owner has proved a replica current.
    has_proof: bool,
    call: Call,
    /// When the next read is due.
    read_time: Option<Duration>,
    has_waiting_requests: bool,
    /// Until when the gateway for which the volume was released gets to acquire it.
    handover_deadline: Option<Duration>,
    /// The last gateway that has owned the volume without releasing it, or for which it was released.
    last_gateway_owner: Option<(Name, Epoch)>,
    actions: VecDeque<Action>,
}

impl AttachmentManager {
    pub fn new(gateway: Name) -> Self {
        Self {
            gateway,
            record: None,
            connections: Connections::default(),
            ownership: Ownership::None,
            has_proof: false,
            call: Call::None,
            read_time: None,
            has_waiting_requests: false,
            handover_deadline: None,
            last_gateway_owner: None,
            actions: VecDeque::new(),
        }
    }

    /// Leads to `Action::Accept` or `Action::Close`. `handle_bindings` precedes it for a client that
    /// `needs_bindings`.
    pub fn open_connection(
        &mut self,
        connection: ConnectionId,
        request: OpenRequest,
        now: Duration,
    ) {
        self.connections.openings.insert(connection, Opening::new(request, now));
        self.schedule_read(now);
    }

    /// Returns `None` unless the connection is accepted.
    pub fn describe_connection(&self, connection: ConnectionId) -> Option<RetainedConnection> {
        self.connections
            .describe_connection(connection, self.record.as_ref().map(|it| it.volume.id))
    }

    /// Returns false if a successor may be unable to serve the volume when this owner could.
    pub fn can_retain_connections(&self) -> bool {
        match &self.ownership {
            Ownership::Serving { availability: Availability::Writable, .. } => true,
            Ownership::Serving { .. } if self.has_proof => {
                self.record.as_deref().is_some_and(VolumeRecord::has_reported_proof)
            }
            _ => true,
        }
    }

    /// Adds a connection that an earlier process has accepted. It precedes the first read, which
    /// closes the connection unless its attachment is still listed.
    pub fn restore_connection(
        &mut self,
        connection: ConnectionId,
        retained: RetainedConnection,
        now: Duration,
    ) {
        assert!(self.record.is_none(), "{connection:?} is restored after a read");
        self.connections.restore_connection(connection, retained, self.gateway.clone());
        self.schedule_read(now);
    }

    pub fn close_connection(&mut self, connection: ConnectionId, cause: CloseCause, now: Duration) {
        self.actions
            .retain(|it| !matches!(it, Action::Close { connection: id, .. } if *id == connection));
        self.actions.extend(self.connections.remove_connection(connection, cause));
        self.schedule_read(now);
    }

    /// Replaces the host's bindings for the volume's name, without those of exited processes.
    ///
    /// A call precedes each `handle_read`, with bindings that were read after the record: another
    /// gateway removes a binding before it reports the end of that attachment.
    pub fn handle_bindings(&mut self, mut bindings: Vec<Binding>, now: Duration) {
        for action in &self.actions {
            match action {
                Action::Unbind(ended) => bindings.retain(|binding| binding != ended),
                Action::Bind(changed) => bindings
                    .iter_mut()
                    .filter(|binding| changed.replaces_binding(binding))
                    .for_each(|binding| binding.clone_from(changed)),
                _ => {}
            }
        }
        if self.connections.bindings.iter().any(|binding| !bindings.contains(binding)) {
            self.schedule_read(now);
        }
        self.connections.bindings = bindings;
        self.sort_bindings();
    }

    /// Accompanies `handle_bindings`, with those of its processes that only their forwarders outlast.
    pub fn handle_exited_workers(&mut self, workers: Vec<ProcessIdentity>) {
        self.connections.exited_workers = workers;
    }

    fn sort_bindings(&mut self) {
        if let Some(record) = &self.record {
            self.connections.sort_bindings(&record.attachments);
            self.connections.check_succession(&record.attachments);
        }
    }

    /// Returns whether only `handle_bindings` can show the exit of an attached process.
    pub fn needs_binding_poll(&self) -> bool {
        self.iter_attachments().any(|it| !it.is_explicit() && !self.connections.is_connected(it.id))
    }

    /// Returns the connections that a new one waits for. The caller probes their clients' hosts.
    pub fn list_rivals(&self) -> Vec<ConnectionId> {
        let list_rivals = |it| Some(self.connections.list_rivals(it, self.find_attachment(it)?.id));
        self.connections.openings.values().filter_map(list_rivals).flatten().collect()
    }

    /// The client's host has acknowledged a packet of `connection` at `time` or later.
    pub fn handle_probe_answer(&mut self, connection: ConnectionId, time: Duration) {
        self.connections.note_answer(connection, time);
    }

    /// Tells whether requests wait for an ownership, and so for a handover during a migration.
    pub fn set_requests_waiting(&mut self, has_waiting_requests: bool, now: Duration) {
        if has_waiting_requests && !self.has_waiting_requests {
            self.schedule_read(now);
        }
        self.has_waiting_requests = has_waiting_requests;
    }

    /// Reads the volume no later than `time`.
    pub fn schedule_read(&mut self, time: Duration) {
        self.read_time = Some(self.read_time.map_or(time, |earlier| earlier.min(time)));
    }

    /// Handles a watch event, which may be late or repeated.
    pub fn handle_record_change(&mut self, record: Option<&VolumeRecord>, now: Duration) {
        fn select_fields(record: &VolumeRecord) -> impl PartialEq {
            (
                record.membership.epoch,
                &record.membership.owner,
                &record.attachments,
                &record.membership.handover_request,
            )
        }
        if record.map(select_fields) != self.record.as_deref().map(select_fields) {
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
            && let Some(known) = &self.record
            && is_record_rolled_back(&record, known)
        {
            let lacks_socket = |entry: &Attachment| entry.is_explicit() && entry.socket.is_none();
            if record.attachments.iter_on_gateway(&self.gateway).any(lacks_socket)
                || record.attachments.unconfirmed_gateways.contains(&self.gateway)
                || record.membership.confirmed_term != known.membership.confirmed_term
            {
                self.schedule_read(now);
            }
            self.adopt_record(Some(record.clone()));
        }
        self.has_proof |= matches!(availability, Availability::Writable | Availability::ReadOnly);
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

    pub fn handle_owner_close(&mut self, reason: CloseReason, now: Duration) {
        (self.ownership, self.has_proof) = (Ownership::None, false);
        self.follow_owner(reason == CloseReason::Released);
        // Its clients may have read a state that lacks acknowledged writes.
        let is_history_uncertain = matches!(
            reason,
            CloseReason::NewerReplicaFound { .. } | CloseReason::SavedAckedPositionMissing { .. }
        );
        if is_history_uncertain {
            for connection in self.connections.list_accepted() {
                self.refuse_connection(connection, Refusal::OwnershipEnded(reason.clone()));
            }
        }
        let is_outdated = reason == CloseReason::MetadataOutdated;
        self.schedule_read(if is_outdated { now + POLL_INTERVAL } else { now });
    }

    pub fn get_record(&self) -> Option<&Arc<VolumeRecord>> {
        self.record.as_ref()
    }

    /// Returns this gateway's attachments.
    pub fn iter_attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.record.iter().flat_map(|record| record.attachments.iter_on_gateway(&self.gateway))
    }

    /// Returns whether the volume has neither a connection nor an ownership on this gateway.
    pub fn is_released(&self) -> bool {
        self.connections.is_empty() && matches!(self.ownership, Ownership::None)
    }

    /// Returns whether the manager has no further work, so that the caller may drop it.
    pub fn is_finished(&self) -> bool {
        let is_awaited =
            |it: &Arc<VolumeRecord>| it.attachments.unconfirmed_gateways.contains(&self.gateway);
        self.is_released()
            && self.actions.is_empty()
            && self.iter_attachments().next().is_none()
            && !self.record.as_ref().is_some_and(is_awaited)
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
        self.actions.pop_front()
    }

    fn find_handover_time(&self) -> Option<Duration> {
        let Ownership::Serving { start_time, .. } = self.ownership else { return None };
        let is_requested = is_handover_requested(self.record.as_ref()?, &self.gateway);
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
            self.call = Call::Read { known: self.record.clone() };
            self.actions.push_back(Action::ReadVolume);
        }
    }

    /// Closes the connections that `record` does not permit. `None` is a deleted volume.
    fn adopt_record(&mut self, record: Option<Arc<VolumeRecord>>) {
        for (connection, refusal) in self.connections.list_detached(record.as_deref()) {
            self.refuse_connection(connection, refusal);
        }
        self.record = record;
        self.follow_owner(false);
        self.demote_socket_writers();
        self.sort_bindings();
    }

    /// Updates `last_gateway_owner` from the record. `is_released` tells that its owner has left since.
    fn follow_owner(&mut self, is_released: bool) {
        let Some(record) = &self.record else { return };
        let Membership { epoch, handover_request, .. } = &record.membership;
        let is_same_epoch = self.last_gateway_owner.as_ref().is_some_and(|it| it.1 == *epoch);
        match get_owning_gateway(record).filter(|_| !is_released) {
            Some(gateway) => self.last_gateway_owner = Some((gateway.clone(), *epoch)),
            // The requester's ownership may end before this gateway has read of it.
            None if is_same_epoch => {
                self.last_gateway_owner = handover_request.clone().map(|name| (name, *epoch));
            }
            None => {}
        }
    }

    fn demote_socket_writers(&mut self) {
        if self.record.as_ref().is_some_and(|record| !record.attachments.is_shared()) {
            let bindings = self.connections.demote_socket_writers();
            self.actions.extend(bindings.into_iter().map(Action::Bind));
        }
    }

    fn refuse_connection(&mut self, connection: ConnectionId, refusal: Refusal) {
        // The read releases the volume if this was its last connection.
        self.close_connection(connection, CloseCause::Gateway, Duration::ZERO);
        self.actions.push_back(Action::Close { connection, refusal });
    }

    fn answer_openings(&mut self, now: Duration) {
        let ids: Vec<_> = self.connections.openings.keys().copied().collect();
        for connection in ids {
            match self.decide_opening(&self.connections.openings[&connection], now) {
                None => {}
                Some(Ok((entry, access))) => {
                    self.accept_connection(connection, &entry, access, now)
                }
                Some(Err(refusal)) => self.refuse_connection(connection, refusal),
            }
        }
    }

    fn accept_connection(
        &mut self,
        connection: ConnectionId,
        entry: &Attachment,
        access: Access,
        now: Duration,
    ) {
        let serial = &self.connections.openings[&connection].request.certificate_serial;
        if serial.as_ref().is_some_and(|serial| !entry.certificate_serials.contains(serial)) {
            self.schedule_read(now);
        }
        let (binding, inherited) = self.connections.accept_connection(connection, entry, access);
        self.demote_socket_writers();
        self.actions.extend(binding.map(Action::Bind));
        if let Some(inherited) = inherited {
            self.actions.push_back(Action::Unbind(inherited));
            // Another worker may have been admitted with the same binding.
            self.schedule_read(now);
        }
        let record = self.record.as_ref().expect("the attachment is in a record");
        let size_bytes = record.volume.size_bytes;
        self.actions.push_back(Action::Accept { connection, size_bytes, access });
    }

    fn find_attachment(&self, Opening { request, .. }: &Opening) -> Option<&Attachment> {
        let record = self.record.as_ref()?;
        check_selection(record, request.expected_volume).ok()?;
        self.connections.find_attachment(&request.client, &record.attachments, &self.gateway)
    }

    /// Returns `None` while the connection has to wait.
    fn decide_opening(
        &self,
        opening: &Opening,
        now: Duration,
    ) -> Option<Result<(Attachment, Access), Refusal>> {
        let timeout = match (self.find_servable_attachment(opening, now), &self.ownership) {
            (Some(Ok(entry)), _) => {
                let is_shared = self.record.as_ref()?.attachments.is_shared();
                match self.connections.decide_access(opening, entry, is_shared) {
                    Some(result) => return Some(result.map(|access| (entry.clone(), access))),
                    None => Refusal::EarlierConnection,
                }
            }
            (Some(Err(refusal)), _) => return Some(Err(refusal)),
            (None, Ownership::Acquiring) => Refusal::TakeoverTimeout(OPEN_TIMEOUT),
            (
                None,
                Ownership::Serving { availability: it @ Availability::Unavailable { .. }, .. },
            ) => Refusal::Unavailable(it.clone()),
            (None, _) => Refusal::MetadataTimeout(OPEN_TIMEOUT),
        };
        (opening.deadline <= now).then(|| Err(opening.last_refusal.clone().unwrap_or(timeout)))
    }

    fn is_unavailability_stored(&self) -> bool {
        let availability = self.record.as_ref().map(|it| &it.status.report.availability);
        matches!(availability, Some(Availability::Unavailable { .. }))
    }

    /// Returns `None` until the client is attached, and the volume's availability is known.
    fn find_servable_attachment(
        &self,
        opening: &Opening,
        now: Duration,
    ) -> Option<Result<&Attachment, Refusal>> {
        let attachment = self.find_attachment(opening);
        let is_refreshed = opening.stage == Stage::Admitted || opening.refresh_deadline <= now;
        match &self.ownership {
            _ if opening.stage == Stage::AdmittedWithoutOwnership => attachment.map(Ok),
            Ownership::Serving { availability, .. } if is_refreshed => match availability {
                Availability::Starting => None,
                Availability::Writable | Availability::ReadOnly => attachment.map(Ok),
                // An owner that a successor has fenced before its first commit is unavailable too, and
                // cannot store that report.
                Availability::Unavailable { .. } if !self.is_unavailability_stored() => None,
                other => (attachment.is_some() || opening.awaits_confirmation())
                    .then(|| Err(Refusal::Unavailable(other.clone()))),
            },
            _ => None,
        }
    }
}
