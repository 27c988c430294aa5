//! The unanswered requests of a volume's connections, which outlive any one ownership.
//!
//! A client that loses its connection resends its outstanding requests on another one, and may then
//! overwrite those blocks. So no request of the lost connection may be sequenced after that, not
//! even one that was still in a socket buffer. The socket is therefore checked, under the lock that
//! orders requests, whenever a resend is possible:
//! - for all connections, when one joins;
//! - for all connections, when an ownership begins, since another gateway may have served their
//!   clients before it;
//! - for every batch, once the volume has had several connections at a time.
//!
//! A TCP socket may not show that its connection is lost. `WriterScope::Connection` covers that.

use std::{collections::BTreeMap, ops::Deref, time::Duration};

use slab::Slab;

use super::{
    ConnectionId,
    repetition::{FirstAttempt, ForeignWrites, GuestCopies, Repetition, RepetitionGuard},
};
use crate::coordinator::{Coordinator, IoError, IoReply, IoRequest, RequestId};

const DISCONNECTED: &str = "the client closed the connection";

/// Receives a client's results. The volume's lock is held during each call, so none may block.
pub trait ClientConnection {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>);

    /// Returns whether the client has closed its socket, even if unread requests remain in it.
    fn is_disconnected(&self) -> bool;

    /// Ends the connection. Its outstanding requests get no result.
    fn close_connection(&self, reason: &str);

    /// Replaces `complete_request` for a withdrawn write that no owner has had.
    fn return_request(&self, tag: u64) {
        self.complete_request(tag, Err(IoError::Timeout));
    }

    /// Returns whether the frontend repeats a request with this result, so that its client sees no error.
    fn repeats_request(&self, _error: &IoError) -> bool {
        false
    }
}

/// Orders and executes requests, like the methods of `Coordinator` with the same names.
pub trait RequestSink {
    fn submit_request(&mut self, id: RequestId, request: IoRequest, now: Duration);
    fn cancel_client(&mut self, client: u64);

    /// The default is for a sink without a lineage.
    fn find_foreign_writes(&self) -> ForeignWrites {
        ForeignWrites::None
    }

    /// The default is for a sink without nodes.
    fn get_last_notice_time(&self) -> Duration {
        Duration::ZERO
    }
}

impl RequestSink for Coordinator {
    fn submit_request(&mut self, id: RequestId, request: IoRequest, now: Duration) {
        Coordinator::submit_request(self, id, request, now);
    }

    fn cancel_client(&mut self, client: u64) {
        Coordinator::cancel_client(self, client);
    }

    fn find_foreign_writes(&self) -> ForeignWrites {
        Coordinator::find_foreign_writes(self)
    }

    fn get_last_notice_time(&self) -> Duration {
        Coordinator::get_last_notice_time(self)
    }
}

/// The sink of a gateway that does not own the volume.
impl RequestSink for () {
    fn submit_request(&mut self, id: RequestId, _: IoRequest, _: Duration) {
        unreachable!("{id:?} is forwarded without an ownership");
    }

    fn cancel_client(&mut self, _: u64) {}
}

pub struct ClientRequest {
    pub tag: u64,
    pub request: IoRequest,
    /// Set if the frontend repeats the request.
    pub first_attempt: Option<FirstAttempt>,
}

impl From<(u64, IoRequest)> for ClientRequest {
    fn from((tag, request): (u64, IoRequest)) -> Self {
        Self { tag, request, first_attempt: None }
    }
}

pub struct FinishedRequest {
    pub request: IoRequest,
    pub start_time: Duration,
    pub error: Option<IoError>,
    /// See `ClientConnection::repeats_request`.
    pub is_repeated: bool,
}

struct PendingRequest {
    /// Numbers the requests of all connections in the order of their arrival.
    serial: u64,
    tag: u64,
    request: IoRequest,
    start_time: Duration,
    repetition: Option<Repetition>,
}

impl PendingRequest {
    /// Gives the request to `sink`, unless `guard` refuses its repetition.
    fn forward_request(
        &mut self,
        id: RequestId,
        guard: &mut RepetitionGuard,
        sink: &mut dyn RequestSink,
        now: Duration,
    ) -> Result<(), IoError> {
        if is_write(&self.request) {
            guard.admit_write(id.client, self.request.get_bytes(), self.repetition, now)?;
            self.repetition.get_or_insert(Repetition::new(FirstAttempt::NotBefore(now), now));
        }
        sink.submit_request(id, self.request.clone(), now);
        Ok(())
    }
}

struct ConnectionState<C> {
    connection: C,
    requests: Slab<PendingRequest>,
    /// See `RepetitionGuard::get_inherited_time`.
    inherited_time: Duration,
}

/// Every `sink` argument is the present owner of the volume.
pub struct RequestTable<C> {
    connections: BTreeMap<ConnectionId, ConnectionState<C>>,
    next_serial: u64,
    /// Requests from this serial on wait for the next ownership. `None` while all are forwarded.
    first_waiting_serial: Option<u64>,
    /// The waiting requests have an owner, but a write among them needs its `ForeignWrites`.
    is_awaiting_proof: bool,
    /// No timeout of a waiting request starts before this time.
    restart_time: Duration,
    repetition_guard: RepetitionGuard,
    /// The writes that `repetition_guard` has failed, until `take_refused_writes`.
    refused_writes: Vec<FinishedRequest>,
    has_had_several_connections: bool,
}

impl<C> Default for RequestTable<C> {
    fn default() -> Self {
        Self {
            connections: BTreeMap::new(),
            next_serial: 0,
            first_waiting_serial: Some(0),
            is_awaiting_proof: false,
            restart_time: Duration::ZERO,
            repetition_guard: RepetitionGuard::default(),
            refused_writes: Vec::new(),
            has_had_several_connections: false,
        }
    }
}

fn is_write(request: &IoRequest) -> bool {
    matches!(request, IoRequest::Write { .. } | IoRequest::WriteZeros { .. })
}

impl<C: Deref<Target: ClientConnection>> RequestTable<C> {
    /// Withdraws the requests of all connections that their clients have closed.
    pub fn add_connection(&mut self, id: ConnectionId, connection: C, sink: &mut dyn RequestSink) {
        let (requests, inherited_time) = (Slab::new(), self.repetition_guard.get_inherited_time());
        self.connections.insert(id, ConnectionState { connection, requests, inherited_time });
        self.close_disconnected(sink);
        self.has_had_several_connections |= self.connections.len() > 1;
    }

    /// Withdraws the connection's unsequenced requests, and discards its later ones.
    pub fn remove_connection(&mut self, id: ConnectionId, sink: &mut dyn RequestSink) {
        self.connections.remove(&id);
        self.repetition_guard.interrupted_writes.remove_client(id.0);
        sink.cancel_client(id.0);
    }

    /// Fails the connection's requests with `Timeout` at once. Its sequenced writes still take effect.
    pub fn withdraw_requests(&mut self, id: ConnectionId, sink: &mut dyn RequestSink) {
        let Some(state) = self.connections.get_mut(&id) else { return };
        sink.cancel_client(id.0);
        state.requests.retain(|_, pending| {
            let is_unstarted = is_write(&pending.request) && pending.repetition.is_none();
            if is_unstarted {
                state.connection.return_request(pending.tag);
            }
            !is_unstarted
        });
        for key in Vec::from_iter(state.requests.iter().map(|(key, _)| key)) {
            self.complete_request(
                RequestId { client: id.0, tag: key as u64 },
                Err(IoError::Timeout),
            );
        }
    }

    /// The write `serial` may precede those that other connections have sent meanwhile.
    fn note_interruption(&mut self, client: u64, serial: u64, request: &IoRequest) {
        let writes = &mut self.repetition_guard.interrupted_writes;
        writes.add_write(client, request.get_bytes());
        for (_, state) in self.connections.iter().filter(|(id, _)| id.0 != client) {
            let requests = state.requests.iter().map(|(_, pending)| pending);
            for later in requests.filter(|it| it.serial > serial && is_write(&it.request)) {
                writes.note_later_write(
                    client,
                    request.get_bytes(),
                    &later.request.get_bytes(),
                    later.start_time,
                );
            }
        }
    }

    /// Sets the fields of `RepetitionGuard` with these names. It precedes each `FirstAttempt::Unconfirmed`.
    pub fn set_migration_state(&mut self, guest_copies: GuestCopies, trusts_own_writes: bool) {
        self.repetition_guard.guest_copies = guest_copies;
        self.repetition_guard.trusts_own_writes = trusts_own_writes;
    }

    /// Takes tagged requests in order. It discards them if the connection is closed.
    pub fn submit_batch(
        &mut self,
        id: ConnectionId,
        requests: impl Iterator<Item: Into<ClientRequest>>,
        sink: &mut dyn RequestSink,
        now: Duration,
    ) {
        let Some(state) = self.connections.get_mut(&id) else { return };
        if self.has_had_several_connections && state.connection.is_disconnected() {
            return self.close_connections(sink, |other, _| other == id);
        }
        let mut refusals = Vec::new();
        for ClientRequest { tag, request, first_attempt } in requests.map(Into::into) {
            let first_attempt = first_attempt.filter(|_| is_write(&request));
            let repetition = first_attempt.map(|it| Repetition::new(it, state.inherited_time));
            if repetition.is_some_and(|it| self.repetition_guard.awaits_migration(it)) {
                state.connection.complete_request(tag, Err(IoError::Timeout));
                continue;
            }
            if self.first_waiting_serial.is_none()
                && repetition.is_some_and(|it| self.repetition_guard.is_unchecked(it))
            {
                (self.is_awaiting_proof, self.first_waiting_serial) =
                    (true, Some(self.next_serial));
            }
            let entry = state.requests.vacant_entry();
            let request_id = RequestId { client: id.0, tag: entry.key() as u64 };
            let pending = entry.insert(PendingRequest {
                serial: self.next_serial,
                tag,
                repetition,
                request,
                start_time: now,
            });
            self.next_serial += 1;
            if self.first_waiting_serial.is_none() {
                let guard = &mut self.repetition_guard;
                let result = pending.forward_request(request_id, guard, sink, now);
                refusals.extend(result.err().map(|error| (request_id, error)));
            }
        }
        refusals.into_iter().for_each(|(id, error)| self.refuse_write(id, error));
    }

    fn refuse_write(&mut self, id: RequestId, error: IoError) {
        let finished = self.complete_request(id, Err(error));
        self.refused_writes.push(finished);
    }

    /// Returns the writes that have failed without reaching the owner, since the last call.
    pub fn take_refused_writes(&mut self) -> Vec<FinishedRequest> {
        std::mem::take(&mut self.refused_writes)
    }

    pub fn complete_request(
        &mut self,
        id: RequestId,
        result: Result<IoReply, IoError>,
    ) -> FinishedRequest {
        let state = self.connections.get_mut(&ConnectionId(id.client));
        let state = state.expect("the requests of a removed connection were cancelled");
        let PendingRequest { serial, tag, request, start_time, repetition } =
            state.requests.remove(id.tag as usize);
        let error = result.as_ref().err().cloned();
        let is_repeated = error.as_ref().is_some_and(|it| state.connection.repeats_request(it));
        state.connection.complete_request(tag, result);
        // Only a write that an owner may have had has a `repetition`.
        if is_repeated && error == Some(IoError::Timeout) && repetition.is_some() {
            self.note_interruption(id.client, serial, &request);
        }
        FinishedRequest { request, start_time, error, is_repeated }
    }

    /// Gives all unanswered requests to a new owner. `poll_proof` may have to finish that.
    pub fn start_forwarding(&mut self, sink: &mut dyn RequestSink, now: Duration) {
        assert_eq!(self.first_waiting_serial, Some(0), "a former owner holds requests");
        self.is_awaiting_proof = true;
        self.repetition_guard.start_ownership();
        self.poll_proof(sink, now);
    }

    /// Follows each change of the owner's state. Returns whether it has started the forwarding.
    ///
    /// The former owner may have applied some of the writes. So they keep their order and precede
    /// all reads, and no read sees a block return to an earlier write.
    pub fn poll_proof(&mut self, sink: &mut dyn RequestSink, now: Duration) -> bool {
        if self.repetition_guard.needs_foreign_writes() {
            self.repetition_guard.note_foreign_writes(sink.find_foreign_writes());
        }
        let is_unchecked = |(_, pending): (_, &PendingRequest)| {
            pending.repetition.is_some_and(|it| self.repetition_guard.is_unchecked(it))
        };
        if !self.is_awaiting_proof || self.iter_waiting().any(is_unchecked) {
            return false;
        }
        self.close_disconnected(sink);
        let mut requests: Vec<_> = self.iter_waiting().collect();
        requests.sort_by_key(|(_, pending)| (!is_write(&pending.request), pending.serial));
        let ids = Vec::from_iter(requests.into_iter().map(|(id, _)| id));
        (self.is_awaiting_proof, self.first_waiting_serial) = (false, None);
        for id in ids {
            let state = self.connections.get_mut(&ConnectionId(id.client)).expect("it is listed");
            let pending = &mut state.requests[id.tag as usize];
            if let Err(error) = pending.forward_request(id, &mut self.repetition_guard, sink, now) {
                self.refuse_write(id, error);
            }
        }
        true
    }

    /// Keeps further requests for the next owner. The present one still answers those that it has.
    pub fn stop_forwarding(&mut self) {
        self.is_awaiting_proof = false;
        self.first_waiting_serial.get_or_insert(self.next_serial);
    }

    /// Keeps all unanswered requests for the next owner, because the present one has closed.
    pub fn recall_requests(&mut self) {
        (self.is_awaiting_proof, self.first_waiting_serial) = (false, Some(0));
    }

    pub fn is_forwarding(&self) -> bool {
        self.first_waiting_serial.is_none()
    }

    pub fn is_busy(&self) -> bool {
        self.connections.values().any(|state| !state.requests.is_empty())
    }

    /// Returns whether a request that arrived before `time` is still unanswered.
    pub fn has_request_from_before(&self, time: Duration) -> bool {
        let mut requests = self.connections.values().flat_map(|state| &state.requests);
        requests.any(|(_, pending)| pending.start_time < time)
    }

    /// Returns the start of the earliest timeout of a request that waits for an ownership.
    pub fn find_first_waiting_time(&self) -> Option<Duration> {
        self.iter_waiting().map(|(_, pending)| pending.start_time.max(self.restart_time)).min()
    }

    /// Fails the requests that have waited for an ownership for `timeout`, without a sign that the
    /// takeover of `sink` only queues at its nodes.
    pub fn expire_requests(
        &mut self,
        sink: &dyn RequestSink,
        timeout: Duration,
        now: Duration,
    ) -> Vec<FinishedRequest> {
        self.restart_time = self.restart_time.max(sink.get_last_notice_time());
        let expired = (self.iter_waiting())
            .filter(|(_, pending)| pending.start_time.max(self.restart_time) + timeout <= now);
        let ids: Vec<_> = expired.map(|(id, _)| id).collect();
        ids.into_iter().map(|id| self.complete_request(id, Err(IoError::Timeout))).collect()
    }

    fn iter_requests(&self) -> impl Iterator<Item = (RequestId, &PendingRequest)> {
        self.connections.iter().flat_map(|(id, state)| {
            let requests = state.requests.iter();
            requests.map(|(key, pending)| (RequestId { client: id.0, tag: key as u64 }, pending))
        })
    }

    fn iter_waiting(&self) -> impl Iterator<Item = (RequestId, &PendingRequest)> {
        self.first_waiting_serial.into_iter().flat_map(|first| {
            self.iter_requests().filter(move |(_, pending)| pending.serial >= first)
        })
    }

    fn close_disconnected(&mut self, sink: &mut dyn RequestSink) {
        self.close_connections(sink, |_, connection| connection.is_disconnected());
    }

    fn close_connections(
        &mut self,
        sink: &mut dyn RequestSink,
        is_selected: impl Fn(ConnectionId, &C) -> bool,
    ) {
        let selected = self.connections.extract_if(.., |&id, it| is_selected(id, &it.connection));
        for (id, state) in selected {
            sink.cancel_client(id.0);
            self.repetition_guard.interrupted_writes.remove_client(id.0);
            state.connection.close_connection(DISCONNECTED);
        }
    }
}
