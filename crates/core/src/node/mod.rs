//! The protocol of one storage node: sessions, resync and pacing, over a `Store`.
//!
//! Invariants:
//! - A replica has at most one open session, that of the owner named in its fence.
//! - A reply that reports state is sent only when that state is durable.
//! - A replica marked as resyncing serves no reads and is no resync source.

mod admin;
mod admission;
mod comparison;
mod feedback;
mod interface;
mod pacer;
mod reads;
mod session;
mod source;
mod target;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

pub use interface::*;

use self::{
    pacer::{Direction, Pacer, Permit},
    reads::Reads,
    session::Session,
    target::Resync,
};
use crate::{
    id::{Incarnation, Name, VolumeId},
    lineage::Member,
    message::{NodeError, OwnerReply, Reply, Request, SessionId},
    replica::Replica,
    store::{LogIndex, Store, StoreHealth},
};

#[derive(Clone, Hash)]
pub struct Node<S> {
    config: NodeConfig,
    name: Name,
    incarnation: Incarnation,
    store: S,
    now: Duration,
    deadline: Option<Duration>,
    actions: VecDeque<NodeAction>,
    statistics: NodeStatistics,
    /// Numbers replica instances and peer requests.
    next_serial: u64,
    /// The store's health when the sessions were last checked against it.
    health: StoreHealth,

    sessions: BTreeMap<VolumeId, Session>,
    /// The newest session of each replica, so that a delayed `Open` cannot displace it.
    newest_sessions: BTreeMap<VolumeId, SessionId>,
    /// Ordered by index.
    awaiting_durability: VecDeque<(LogIndex, DurableAction)>,
    reads: Reads,
    resyncs: BTreeMap<VolumeId, Resync>,
    has_admission_requests: bool,
    pacer: Pacer,
}

/// What to do once the records appended so far are durable.
#[derive(Clone, Hash)]
enum DurableAction {
    ConfirmWrite { volume: VolumeId, session: SessionId, sequence: u64, start_time: Duration },
    SendReply(ConnectionId, Box<Reply>),
    ReturnPermit(Permit),
}

impl<S: Store> Node<S> {
    pub fn new(config: NodeConfig, name: Name, incarnation: Incarnation, store: S) -> Self {
        Self {
            pacer: Pacer::new(config.pacing),
            config,
            name,
            incarnation,
            store,
            now: Duration::ZERO,
            deadline: None,
            actions: VecDeque::new(),
            statistics: NodeStatistics::default(),
            next_serial: 0,
            health: StoreHealth::Ready,
            sessions: BTreeMap::new(),
            newest_sessions: BTreeMap::new(),
            awaiting_durability: VecDeque::new(),
            reads: Reads::default(),
            resyncs: BTreeMap::new(),
            has_admission_requests: false,
        }
    }

    pub fn get_store(&self) -> &S {
        &self.store
    }

    pub fn get_store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    pub fn into_store(self) -> S {
        self.store
    }

    pub fn get_statistics(&self) -> NodeStatistics {
        let active = || self.resyncs.values().filter(|resync| !resync.is_copied());
        NodeStatistics {
            active_resync_count: active().count() as u64,
            queued_resync_count: self.count_queued_resyncs() as u64,
            remaining_resync_region_count: active().map(Resync::count_remaining_regions).sum(),
            background_bytes_per_second: self.pacer.get_rate() as u64,
            ..self.statistics
        }
    }

    /// Returns whether `handle_request` may be called. A failed store refuses requests at once.
    pub fn can_accept(&self) -> bool {
        self.check_disk().is_err() || (self.store.has_capacity() && self.reads.has_capacity())
    }

    /// Returns whether an owner's write or read waits for the disk.
    pub fn is_busy(&self) -> bool {
        let is_write = |entry: &_| matches!(entry, &(_, DurableAction::ConfirmWrite { .. }));
        self.awaiting_durability.iter().any(is_write) || self.reads.is_running()
    }

    pub fn handle_request(&mut self, connection: ConnectionId, request: Request, now: Duration) {
        self.now = self.now.max(now);
        match request {
            Request::Owner { volume, session, body } => {
                self.handle_owner_request(connection, volume, session, body);
            }
            Request::Peer { volume, session, id, min_sequence, body } => {
                self.queue_peer_request(connection, volume, session, id, min_sequence, body);
            }
            Request::Admin { id, body } => self.handle_admin_request(connection, id, body),
        }
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.close_sessions(|session| session.connection == connection, None);
        self.reads.forget_connection(connection);
    }

    /// Does all work that the inputs and the store's progress permit.
    pub fn advance(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.deadline = None;
        self.handle_health_change();
        self.pacer.update_rate(self.now);
        loop {
            self.run_durable_actions();
            self.finish_reads();
            self.run_resyncs();
            self.start_background_reads();
            // No wake-up follows for a read from memory, or for records that are already durable.
            let next_index = self.awaiting_durability.front().map(|&(index, _)| index);
            let is_durable =
                next_index.is_some_and(|index| index <= self.store.get_durable_index());
            if !self.finish_reads() && !is_durable {
                break;
            }
        }
        self.admit_resyncs();
        if let Some(deadline) = self.pacer.take_deadline() {
            self.schedule_advance(deadline);
        }
    }

    pub fn poll_action(&mut self) -> Option<NodeAction> {
        self.actions.pop_front()
    }

    /// Returns when `advance` is due if nothing else happens.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    fn schedule_advance(&mut self, deadline: Duration) {
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    fn check_disk(&self) -> Result<(), NodeError> {
        match self.store.get_health() {
            StoreHealth::Failed(cause) => Err(NodeError::DiskFailed(cause.clone())),
            _ => Ok(()),
        }
    }

    fn check_space(&self) -> Result<(), NodeError> {
        match self.store.get_health() {
            StoreHealth::Full => Err(NodeError::DiskFull),
            _ => Ok(()),
        }
    }

    fn handle_health_change(&mut self) {
        if self.health == *self.store.get_health() {
            return;
        }
        self.health = self.store.get_health().clone();
        if let Err(error) = self.check_disk() {
            self.close_sessions(|_| true, Some(error));
        } else if self.health == StoreHealth::Ready {
            // Their owners send no writes until they reopen.
            self.close_sessions(|session| session.is_full, Some(NodeError::SessionClosed));
        }
    }

    fn get_replica(&self, volume: VolumeId) -> Result<&Replica, NodeError> {
        self.store.get_replica(volume).ok_or(NodeError::NoSuchReplica)
    }

    /// Returns whether background I/O for `volume` may start now.
    fn can_start_background(&mut self, volume: VolumeId, direction: Direction) -> bool {
        let is_urgent = self.sessions.get(&volume).is_some_and(|session| session.is_resync_urgent);
        self.pacer.can_start(direction, is_urgent, self.now)
    }

    fn get_member(&self, replica: &Replica) -> Member {
        Member {
            node: self.name.clone(),
            disk_id: self.store.get_disk_id(),
            incarnation: self.incarnation,
            instance: replica.summary.instance,
        }
    }

    fn allocate_serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.incarnation.0.wrapping_add(self.next_serial)
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: Reply) {
        self.actions.push_back(NodeAction::Reply { connection, reply });
    }

    fn await_durability(&mut self, action: DurableAction) {
        self.awaiting_durability.push_back((self.store.get_appended_index(), action));
    }

    fn run_durable_actions(&mut self) {
        let durable_index = self.store.get_durable_index();
        let mut durable_sequences = BTreeMap::new();
        let mut oldest_start_time = None;
        while let Some((_, action)) =
            self.awaiting_durability.pop_front_if(|(index, _)| *index <= durable_index)
        {
            match action {
                DurableAction::ConfirmWrite { volume, session, sequence, start_time } => {
                    durable_sequences.insert(volume, (session, sequence));
                    oldest_start_time.get_or_insert(start_time);
                }
                DurableAction::SendReply(connection, reply) => self.send_reply(connection, *reply),
                DurableAction::ReturnPermit(permit) => self.pacer.return_permit(permit),
            }
        }
        if let Some(start_time) = oldest_start_time {
            self.pacer.record_latency(self.now - start_time, self.now);
        }
        for (volume, (session, sequence)) in durable_sequences {
            if self.is_session_open(volume, session) {
                self.reply_to_owner(volume, OwnerReply::Durable { sequence });
            }
        }
    }
}

fn require(condition: bool, requirement: &str) -> Result<(), NodeError> {
    if condition { Ok(()) } else { Err(NodeError::InvalidRequest(requirement.into())) }
}
