//! The protocol of one storage node: sessions, resync and pacing, over a `Store`.
//!
//! Invariants:
//! - A replica has at most one open session, that of the owner named in its fence.
//! - A reply that reports state is sent only when that state is durable.
//! - A replica marked as resyncing serves no reads and is no resync source.

mod admin;
mod admission;
mod contention;
mod context;
mod deferral;
mod handoff;
mod interface;
mod owner_requests;
mod read_job;
mod reads;
mod resync;
mod scheduler;
mod sessions;
mod space;
mod verified_blocks;
mod verifier;

use std::{collections::BTreeMap, time::Duration};

pub use interface::*;
pub use verifier::{CheckedRequest, WriteVerifier};

use self::{
    admission::{Admission, ReceivedRequest},
    contention::ContentionDetector,
    context::{Context, DurableAction, OwnerAddress},
    deferral::DeferredRequests,
    read_job::ReadJob,
    reads::Reads,
    resync::Resyncs,
    scheduler::Scheduler,
    sessions::{OwnerSession, Sessions},
    space::SpaceAdmission,
};
use crate::{
    format::ActiveFormat,
    id::{Incarnation, Name, VolumeId},
    message::{NodeError, OwnerReply, Reply, Request},
    store::{ReadResult, Store, StoreHealth},
};

/// Routes the inputs to the parts, and ends a session when one of them fails it.
#[derive(Clone, Hash)]
pub struct Node<S> {
    context: Context<S>,
    admission: Admission,
    max_queued_bytes: u64,
    /// For how long each write was queued that the last `advance` has run.
    write_waits: Vec<Duration>,
    sessions: Sessions,
    reads: Reads,
    resyncs: Resyncs,
    space: SpaceAdmission,
    deferred: DeferredRequests,
    contention: ContentionDetector,
    /// The store's health when the sessions were last checked against it.
    health: StoreHealth,
    max_file_bytes: u64,
    is_stopping: bool,
}

impl<S: Store> Node<S> {
    pub fn new(config: NodeConfig, name: Name, incarnation: Incarnation, mut store: S) -> Self {
        resync::invalidate_streamed_headers(&mut store);
        Self {
            context: Context::new(name, incarnation, store, Scheduler::new(&config)),
            admission: Admission::default(),
            max_queued_bytes: config.max_queued_bytes,
            write_waits: Vec::new(),
            sessions: Sessions::default(),
            reads: Reads::default(),
            resyncs: Resyncs::new(config.resync_slot_count),
            space: SpaceAdmission::default(),
            deferred: DeferredRequests::default(),
            contention: ContentionDetector::default(),
            health: StoreHealth::Ready,
            max_file_bytes: u64::MAX,
            is_stopping: false,
        }
    }

    /// Makes the node refuse replicas whose image exceeds `max_file_bytes`.
    pub fn set_max_file_bytes(&mut self, max_file_bytes: u64) {
        self.max_file_bytes = max_file_bytes;
    }

    /// Without this call the node sends only the messages of the oldest format.
    pub fn set_active_format(&mut self, active_format: ActiveFormat) {
        self.contention.active_format = active_format;
    }

    pub fn get_store(&self) -> &S {
        &self.context.store
    }

    pub fn get_store_mut(&mut self) -> &mut S {
        &mut self.context.store
    }

    pub fn into_store(self) -> S {
        self.context.store
    }

    pub fn get_statistics(&self) -> NodeStatistics {
        NodeStatistics {
            active_resync_count: self.resyncs.count_copying() as u64,
            queued_resync_count: self.resyncs.count_queued() as u64,
            remaining_resync_bytes: self.resyncs.count_remaining_bytes(),
            background_bytes_per_second: self.context.scheduler.get_rate() as u64,
            is_resync_throttled: self.context.scheduler.is_throttled(self.context.get_time()),
            ..self.context.statistics
        }
    }

    /// Returns for how long each write was queued that the last `advance` has run.
    pub fn get_write_waits(&self) -> &[Duration] {
        &self.write_waits
    }

    /// Returns whether `handle_request` may be called.
    pub fn can_accept(&self) -> bool {
        let queued_bytes = self.admission.get_queued_bytes();
        let can_run_any_request = self.context.check_disk().is_err()
            || (self.context.store.has_capacity() && self.reads.has_capacity());
        queued_bytes < self.max_queued_bytes || (queued_bytes == 0 && can_run_any_request)
    }

    /// A failed store refuses requests at once.
    fn can_run_request(&self) -> bool {
        self.context.check_disk().is_err() || self.context.store.has_capacity()
    }

    /// Returns whether an owner's write or read waits for the disk.
    pub fn is_busy(&self) -> bool {
        self.context.has_unconfirmed_write() || self.reads.is_running()
    }

    /// Returns whether the request is a write that has to wait. `get_write_waits` reports it later.
    pub fn handle_request(
        &mut self,
        connection: ConnectionId,
        request: impl Into<CheckedRequest>,
        now: Duration,
    ) -> bool {
        self.context.advance_time(now);
        let (checked, arrival_time) = (request.into(), self.context.get_time());
        let request = ReceivedRequest { connection, checked, arrival_time };
        if (self.reads.has_capacity() || !request.is_read())
            && self.admission.can_skip_queue(&request, self.can_run_request())
        {
            self.run_received_request(request);
            return false;
        }
        let is_write = request.is_write();
        self.admission.queue_request(request);
        is_write
    }

    /// Returns whether it has run any.
    fn run_queued_requests(&mut self) -> bool {
        let (now, mut has_run) = (self.context.get_time(), false);
        for owner in self.admission.record_commits(self.context.store.get_durable_index(), now) {
            self.space.repeat_announcement(&mut self.context, &self.sessions, owner);
        }
        while self.can_run_request()
            && let Some(request) = self.admission.poll_request(
                self.context.check_disk().is_err(),
                self.reads.has_capacity(),
                now,
            )
        {
            self.write_waits.extend(request.is_write().then(|| now - request.arrival_time));
            self.run_received_request(request);
            self.forget_closed_connections();
            has_run = true;
        }
        has_run
    }

    fn run_received_request(&mut self, received: ReceivedRequest) {
        let (commit_cost, connection) = (received.get_commit_cost(), received.connection);
        let CheckedRequest { request, verified_key, staged } = received.checked;
        let old_index = self.context.store.get_appended_index();
        self.context.store.set_staged_blocks(staged);
        match request {
            Request::Owner { volume, session, body } => {
                let owner = OwnerAddress { volume, session, connection };
                self.handle_owner_request(owner, body, verified_key);
            }
            Request::Peer { volume, session, id, min_sequence, priority, body } => {
                self.space.note_peer_request(volume, self.context.get_time());
                let job = ReadJob::from_peer_request(connection, volume, session, id, body);
                self.reads.queue_background(&mut self.context, job, priority, min_sequence);
            }
            Request::Admin { id, body } => self.handle_admin_request(connection, id, body),
        }
        let index = self.context.store.get_appended_index();
        if let Some((owner, cost_bytes)) = commit_cost.filter(|_| index > old_index) {
            self.admission.record_append(owner, cost_bytes, index, self.context.get_time());
        }
    }

    pub fn handle_peer_reply(&mut self, node: &Name, reply: Reply, now: Duration) {
        self.context.advance_time(now);
        self.resyncs.handle_peer_reply(&mut self.context, node, reply);
    }

    pub fn handle_link_failure(&mut self, node: &Name, now: Duration) {
        self.context.advance_time(now);
        self.resyncs.handle_link_failure(&mut self.context, node);
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.admission.close_connection(connection);
        self.forget_closed_connections();
    }

    fn forget_closed_connections(&mut self) {
        while let Some(connection) = self.admission.poll_closed_connection() {
            self.close_sessions(|session| session.get_owner().connection == connection, None);
            self.reads.forget_connection(connection);
        }
    }

    /// Does all work that the inputs and the store's progress permit.
    pub fn advance(&mut self, now: Duration) {
        self.context.advance_time(now);
        self.context.clear_deadline();
        self.write_waits.clear();
        self.handle_health_change();
        self.context.scheduler.update_rate(self.context.get_time());
        loop {
            self.run_deferred_requests();
            self.run_durable_actions();
            self.finish_reads();
            for (volume, error) in self.resyncs.advance_resyncs(&mut self.context) {
                self.close_session(volume, Some(error));
            }
            self.resyncs.start_operations(&mut self.context);
            self.reads.start_background(&mut self.context, &self.sessions);
            // The waiting requests come last, or they would take all capacity from the resyncs.
            let has_run_requests = self.run_queued_requests();
            // No wake-up follows for a read from memory, or for records that are already durable.
            if !self.finish_reads() && !has_run_requests && !self.context.has_durable_action() {
                break;
            }
        }
        for volume in self.space.update_owners(&mut self.context, &self.sessions) {
            let is_selected = |it: &OwnerSession| it.is_full() && it.get_owner().volume == volume;
            self.close_sessions(is_selected, Some(NodeError::SessionClosed));
        }

        self.reads.report_deferred(&mut self.context, &self.sessions);
        if let Some(deadline) = self.context.scheduler.take_deadline() {
            self.context.schedule_advance(deadline);
        }
    }

    pub fn poll_action(&mut self) -> Option<NodeAction> {
        self.context.poll_action()
    }

    /// The caller stores the result durably, and then sends `DiscardedWrites::build_reply`.
    pub fn poll_discarded_writes(&mut self) -> Option<DiscardedWrites> {
        self.context.poll_discarded_writes()
    }

    /// Returns when `advance` is due if nothing else happens.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.context.get_deadline()
    }

    fn handle_health_change(&mut self) {
        if self.health == *self.context.store.get_health() {
            return;
        }
        self.health = self.context.store.get_health().clone();
        if let Err(error) = self.context.check_disk() {
            self.close_sessions(|_| true, Some(error));
        } else if self.health == StoreHealth::Ready {
            // Their owners send no writes until they reopen.
            self.close_sessions(OwnerSession::is_full, Some(NodeError::SessionClosed));
        }
    }

    /// Ends the replica's session, if any, and with it its resync. `error` is sent to its owner.
    fn close_session(&mut self, volume: VolumeId, error: Option<NodeError>) {
        self.sessions.close_session(&mut self.context, volume, error);
        self.cancel_session_work(volume);
    }

    fn cancel_session_work(&mut self, volume: VolumeId) {
        self.resyncs.cancel_resync(&mut self.context, volume);
        self.reads.cancel_scrub(volume);
        self.deferred.cancel_requests(&mut self.context, volume);
        self.space.cancel_reservations(&mut self.context, volume);
    }

    fn close_sessions(
        &mut self,
        is_selected: impl Fn(&OwnerSession) -> bool,
        error: Option<NodeError>,
    ) {
        for volume in self.sessions.select_volumes(is_selected) {
            self.close_session(volume, error.clone());
        }
    }

    /// Handles the store's completed reads, and returns whether there were any.
    fn finish_reads(&mut self) -> bool {
        let mut has_results = false;
        while let Some((token, result)) = self.context.store.poll_read() {
            has_results = true;
            if let ReadResult::Blocks { blocks, corrupt_blocks, .. } = &result {
                // A conflict mark is no fault of this disk.
                let marked_count = if corrupt_blocks.is_empty() {
                    0
                } else {
                    blocks.checksums.list_marked_blocks(0..).count()
                };
                self.context.statistics.corrupt_block_count +=
                    (corrupt_blocks.len() - marked_count) as u64;
            }
            if self.reads.has_token(token) {
                self.reads.finish_read(&mut self.context, &self.sessions, token, result);
            } else {
                self.resyncs.finish_read(&mut self.context, token, result);
            }
        }
        has_results
    }

    fn run_durable_actions(&mut self) {
        let mut durable_sequences = BTreeMap::new();
        let (mut oldest_start_time, mut oldest_timed_start) = (None, None);
        while let Some(action) = self.context.poll_durable_action() {
            match action {
                DurableAction::ConfirmWrite { owner, sequence, start_time, is_timed } => {
                    durable_sequences.insert(owner.volume, (owner, sequence));
                    oldest_start_time = oldest_start_time.or(Some(start_time));
                    oldest_timed_start = oldest_timed_start.or(is_timed.then_some(start_time));
                }
                DurableAction::SendReply(connection, reply) => {
                    self.context.send_delayed_reply(connection, *reply)
                }
            }
        }
        let now = self.context.get_time();
        if let Some(start_time) = oldest_start_time {
            self.context.scheduler.record_local_latency(now - start_time);
        }
        if let Some(start_time) = oldest_timed_start {
            self.context.scheduler.record_latency(now - start_time, now);
        }
        for (owner, sequence) in durable_sequences.into_values() {
            if self.sessions.is_open(owner) {
                self.context.reply_to_owner(owner, OwnerReply::Durable { sequence });
            }
        }
    }
}

fn require(condition: bool, requirement: &str) -> Result<(), NodeError> {
    if condition { Ok(()) } else { Err(NodeError::InvalidRequest(requirement.into())) }
}
