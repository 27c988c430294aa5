//! The owner of one volume: takeover, generation changes, ordered I/O and resync control.
//!
//! Inputs only record what happened. `poll_action` then derives everything that follows, so that
//! a batch of inputs is handled once.
//!
//! Invariants:
//! - A write is sequenced only in a generation that this owner committed, and never during a
//!   generation change. It is acknowledged once it is durable on every member of the head.
//! - A sequenced write is never withdrawn or renumbered.
//! - No replica is read or changed, its fence aside, until some member is proven current.

mod change;
mod failure_detector;
mod inspection;
mod interface;
mod ownership;
mod reads;
mod report;
mod requests;
mod resync;
mod session;
mod takeover;
mod window;
mod writes;

use std::{collections::VecDeque, time::Duration};

pub use interface::*;

use self::{
    change::Change,
    inspection::Inspections,
    ownership::{Phase, RecordAccess},
    reads::Reads,
    requests::Requests,
    session::{Role, Session},
    takeover::Proof,
    window::Window,
    writes::Writes,
};
use crate::{
    block::BlockHasher,
    id::{Name, VolumeId},
    lineage::Lineage,
    message::{OwnerRequest, Request},
    record::{Availability, Owner, StoredRecord, VolumeRecord},
};

/// The resolution of the failure detector and of request timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The longest time between two passes over membership and metadata.
const CONTROL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Hash)]
pub struct Coordinator {
    config: CoordinatorConfig,
    owner: Owner,
    hasher: BlockHasher,
    outbox: Outbox,

    now: Duration,
    last_tick: Duration,
    /// When `run_control` must run next. Any input that affects membership makes it due.
    control_deadline: Duration,
    has_new_input: bool,

    phase: Phase,
    stored: StoredRecord,
    record_access: RecordAccess,
    /// The head's ancestry, once a replica has supplied it.
    ancestry: Option<Lineage>,
    proof: Proof,
    /// The node to force-promote, until its generation is committed.
    promotion: Option<Name>,
    change: Option<Change>,
    /// One per assigned replica.
    sessions: Vec<Session>,
    /// Numbers sessions and generation attempts.
    attempt_count: u64,

    requests: Requests,
    window: Window,
    writes: Writes,
    reads: Reads,
    inspections: Inspections,
}

#[derive(Clone, Hash)]
struct Outbox {
    volume: VolumeId,
    actions: VecDeque<Action>,
}

impl Outbox {
    fn send_request(&mut self, session: &Session, body: OwnerRequest) {
        let request = Request::Owner { volume: self.volume, session: session.id, body };
        self.actions.push_back(Action::Send { node: session.node.clone(), request });
    }

    fn report_event(&mut self, event: Event) {
        self.actions.push_back(Action::Report(event));
    }
}

impl Coordinator {
    /// Starts a takeover. The caller has decided that it may displace `stored.record.owner`.
    pub fn new(
        config: CoordinatorConfig,
        owner: Owner,
        stored: StoredRecord,
        now: Duration,
    ) -> Self {
        let record = &stored.record;
        let mut coordinator = Self {
            config,
            owner,
            hasher: BlockHasher::new(record.volume.checksum_key),
            outbox: Outbox { volume: record.volume.id, actions: VecDeque::new() },
            now,
            last_tick: now,
            control_deadline: now,
            has_new_input: true,
            phase: Phase::Acquiring,
            record_access: RecordAccess::default(),
            ancestry: None,
            proof: Proof::Collecting { deadline: Duration::MAX },
            promotion: None,
            change: None,
            sessions: Vec::new(),
            attempt_count: 0,
            requests: Requests::default(),
            window: Window::default(),
            writes: Writes::default(),
            reads: Reads::default(),
            inspections: Inspections::default(),
            stored,
        };
        if let Availability::MetadataOutdated { .. } = coordinator.stored.record.report.availability
        {
            coordinator.close(CloseReason::MetadataOutdated);
        }
        coordinator
    }

    /// Starts a takeover that makes the replica on `node` the head, whatever it lacks.
    pub fn new_promotion(
        config: CoordinatorConfig,
        owner: Owner,
        stored: StoredRecord,
        node: Name,
        now: Duration,
    ) -> Self {
        Self { promotion: Some(node), ..Self::new(config, owner, stored, now) }
    }

    pub fn get_record(&self) -> &VolumeRecord {
        &self.stored.record
    }

    /// Returns whether all work that the reachable replicas permit is done and recorded.
    /// Valid once `poll_action` has returned `None`.
    pub fn is_settled(&self) -> bool {
        self.phase == Phase::Owning
            && self.promotion.is_none()
            && self.change.is_none()
            && self.get_availability() != Availability::Starting
            && self.record_access.is_idle()
            && !self.inspections.is_scrubbing()
            && self.writes.get_repair_count() == 0
            && self.sessions.iter().all(|session| self.is_session_settled(session))
    }

    /// Returns when `handle_tick` is due. Any input can make that earlier.
    pub fn get_deadline(&self) -> Duration {
        let is_busy = !self.requests.is_empty()
            || self.change.is_some()
            || !self.reads.is_empty()
            || self.sessions.iter().any(Session::has_unconfirmed_writes);
        if is_busy {
            self.control_deadline.min(self.last_tick + TICK_INTERVAL)
        } else {
            self.control_deadline
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.note_input(now);
        // A pause of this process must not count against replicas whose replies it has not read.
        let elapsed = (self.now - self.last_tick).min(2 * TICK_INTERVAL);
        self.last_tick = self.now;
        self.expire_requests();
        self.detect_lagging_sessions(elapsed);
        self.retry_slow_reads();
        self.expire_inspections();
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        while self.outbox.actions.is_empty() && std::mem::take(&mut self.has_new_input) {
            if self.phase != Phase::Closed && self.control_deadline <= self.now {
                self.run_control();
            }
            if self.is_serving() && self.proof == Proof::Adopted {
                self.run_io();
            }
        }
        let action = self.outbox.actions.pop_front()?;
        if let Action::Close(_) = action {
            self.outbox.actions.clear();
        }
        Some(action)
    }

    fn note_input(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.has_new_input = self.phase != Phase::Closed;
    }

    /// Runs `run_control` no later than `deadline`.
    fn schedule_control(&mut self, deadline: Duration) {
        self.control_deadline = self.control_deadline.min(deadline);
        self.has_new_input |= deadline <= self.now && self.phase != Phase::Closed;
    }

    fn request_control(&mut self) {
        self.schedule_control(self.now);
    }

    /// Returns whether `deadline` has passed, and otherwise runs `run_control` when it does.
    fn poll_deadline(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.schedule_control(deadline);
        }
        deadline <= self.now
    }

    /// Handles membership and metadata. It is off the path of healthy I/O.
    fn run_control(&mut self) {
        self.control_deadline = self.now + CONTROL_INTERVAL;
        if self.is_serving() {
            self.update_sessions();
            self.abort_broken_change();
            if self.change.is_none() {
                self.classify_sessions();
            }
        }
        if self.is_serving() && self.change.is_none() {
            if self.promotion.is_some() {
                self.propose_promotion();
            } else {
                self.prove_replicas();
            }
            if self.proof == Proof::Adopted {
                self.assign_roles();
                self.propose_members();
                self.advance_replicas();
            }
        }
        self.finish_draining();
        self.write_record();
    }

    fn run_io(&mut self) {
        self.acknowledge_writes();
        self.sequence_writes();
        self.dispatch_reads();
        self.complete_reads();
        self.run_inspections();
        if matches!(self.phase, Phase::Draining { .. }) && self.is_drained() {
            self.request_control();
        }
    }

    fn is_session_settled(&self, session: &Session) -> bool {
        match session.get_role() {
            None => !session.is_answer_expected(self.now),
            Some(Role::Idle) => !self.is_resync_possible(session),
            Some(Role::Following) => {
                !session.has_unconfirmed_writes()
                    && (self.is_head_member(session) || !self.can_acknowledge())
            }
            Some(Role::Queued | Role::Admitted) => self.count_sources() == 0,
            Some(Role::Resyncing(_)) => false,
        }
    }
}
