//! Sessions: the owner's state for each assigned replica, and the handling of its replies.

use std::time::Duration;

use super::{
    CloseReason, Coordinator, Event, SessionFailure, failure_detector::LagTimers, resync::Stream,
};
use crate::{
    classification::Verdict,
    id::Name,
    lineage::{GenerationId, Member},
    message::{NodeError, OwnerReply, OwnerRequest, SessionId},
    replica::{ReplicaSummary, VolumeLabel},
};

const MIN_REOPEN_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Applies after the node itself refused, which reconnecting does not cure.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Hash)]
pub struct Session {
    pub node: Name,
    pub id: SessionId,
    pub state: SessionState,
    /// Why the previous session ended. `None` if there was none, or if it ended by design.
    pub failure: Option<SessionFailure>,
    /// Failures since the replica last followed the writes.
    pub failure_count: u32,
    /// The source of the last resync, unless that finished.
    pub unfinished_source: Option<Name>,
    pub rejoin: RejoinBackoff,
}

#[derive(Clone, Hash)]
pub enum SessionState {
    Closed { reopen_time: Duration },
    Opening { deadline: Duration },
    Open(Box<OpenSession>),
}

#[derive(Clone, Hash)]
pub struct OpenSession {
    pub member: Member,
    /// As of the opening. It stays exact until the replica follows or is resynced.
    pub summary: ReplicaSummary,
    pub verdict: Verdict,
    pub role: Role,
    pub is_full: bool,
    pub size_bytes: u64,
    pub sent_sequence: u64,
    pub durable_sequence: u64,
    pub prepared_id: Option<GenerationId>,
    /// The last read round that a `Confirm` or a `Read` was sent for.
    pub sent_round: u64,
    /// The last read round that a `Confirm` was sent for.
    pub expected_round: u64,
    pub confirmed_round: u64,
    /// Reads avoid the replica until this time.
    pub slow_until: Duration,
    pub lag: LagTimers,
    /// What the node was last told.
    pub is_resync_urgent: bool,
}

#[derive(Clone, Hash)]
pub enum Role {
    /// Not classified yet, unproven, quarantined, or waiting to ask for a resync.
    Idle,
    /// Waiting for a resync slot on its node.
    Queued,
    Admitted,
    Resyncing(Stream),
    /// It holds a prefix of this owner's writes that includes all acknowledged ones.
    Following,
}

/// Delays the rejoin of a replica that was ejected soon after its last one.
#[derive(Clone, Default, Hash)]
pub struct RejoinBackoff {
    last_join: Option<Duration>,
    flap_count: u32,
    pub not_before: Duration,
}

impl RejoinBackoff {
    const STABLE_TIME: Duration = Duration::from_secs(10);
    const MIN_DELAY: Duration = Duration::from_millis(250);

    pub fn note_join(&mut self, now: Duration) {
        self.last_join = Some(now);
    }

    fn note_ejection(&mut self, now: Duration) {
        if self.last_join.take().is_some_and(|time| now < time + Self::STABLE_TIME) {
            self.not_before = now + Self::MIN_DELAY * (1 << self.flap_count.min(5));
            self.flap_count += 1;
        } else {
            self.flap_count = 0;
        }
    }
}

impl Session {
    pub fn get_open(&self) -> Option<&OpenSession> {
        match &self.state {
            SessionState::Open(open) => Some(open),
            _ => None,
        }
    }

    pub fn get_open_mut(&mut self) -> Option<&mut OpenSession> {
        match &mut self.state {
            SessionState::Open(open) => Some(open),
            _ => None,
        }
    }

    pub fn get_role(&self) -> Option<&Role> {
        self.get_open().map(|open| &open.role)
    }

    pub fn get_follower(&self) -> Option<&OpenSession> {
        self.get_open().filter(|open| matches!(open.role, Role::Following))
    }

    pub fn get_writable_follower(&self) -> Option<&OpenSession> {
        self.get_follower().filter(|open| !open.is_full)
    }

    pub fn has_unconfirmed_writes(&self) -> bool {
        self.get_open().is_some_and(|open| open.sent_sequence > open.durable_sequence)
    }

    /// Returns whether the node is presumed reachable, and has not answered yet.
    pub fn is_answer_expected(&self, now: Duration) -> bool {
        let is_reachable = self.failure.as_ref().is_none_or(|failure| {
            matches!(
                failure,
                SessionFailure::SourceLost
                    | SessionFailure::Node(
                        NodeError::SourceCorrupt(_) | NodeError::SourceFailed(_)
                    )
            )
        });
        is_reachable
            && match self.state {
                SessionState::Closed { .. } => true,
                SessionState::Opening { deadline } => now < deadline,
                SessionState::Open(_) => false,
            }
    }
}

impl Coordinator {
    pub fn handle_link_failure(&mut self, node: &Name, now: Duration) {
        self.note_input(now);
        let is_affected = |session: &Session| {
            session.node == *node && !matches!(session.state, SessionState::Closed { .. })
        };
        if let Some(index) = self.sessions.iter().position(is_affected) {
            self.fail_session(index, SessionFailure::LinkFailed);
        }
    }

    pub fn handle_reply(&mut self, node: &Name, id: SessionId, reply: OwnerReply, now: Duration) {
        self.note_input(now);
        let Some(index) = self.find_session(id) else { return };
        if self.sessions[index].node != *node || !self.is_serving() {
            return;
        }
        if let Err(failure) = self.dispatch_reply(index, reply) {
            self.fail_session(index, failure);
        }
    }

    fn dispatch_reply(&mut self, index: usize, reply: OwnerReply) -> Result<(), SessionFailure> {
        let open = match (&mut self.sessions[index].state, &reply) {
            (SessionState::Closed { .. }, _) => return Ok(()),
            (_, OwnerReply::Closed(error)) => return self.handle_refusal(index, error.clone()),
            (SessionState::Opening { .. }, _) => return self.handle_opened(index, reply),
            (SessionState::Open(open), _) => open,
        };
        match reply {
            OwnerReply::Durable { sequence } if sequence <= open.sent_sequence => {
                open.durable_sequence = open.durable_sequence.max(sequence);
                if let Role::Resyncing(stream) = &mut open.role {
                    stream.confirm_writes(sequence);
                }
            }
            OwnerReply::Confirmed { round } if round <= open.sent_round => {
                open.confirmed_round = open.confirmed_round.max(round);
            }
            OwnerReply::Read { id, blocks, corrupt_blocks } => {
                self.handle_read_reply(index, id, blocks, corrupt_blocks)?;
            }
            OwnerReply::Inspected { id, checksums, corrupt_blocks, hole_block_count } => {
                self.handle_inspected(index, id, checksums, corrupt_blocks, hole_block_count)?;
            }
            OwnerReply::Prepared(id) => {
                open.prepared_id = Some(id);
                self.request_control();
            }
            OwnerReply::RetainedWrites(writes) => self.handle_retained_writes(index, writes)?,
            reply => self.handle_resync_reply(index, reply)?,
        }
        Ok(())
    }

    fn handle_opened(&mut self, index: usize, reply: OwnerReply) -> Result<(), SessionFailure> {
        let OwnerReply::Opened { member, summary, is_full } = reply else {
            return Err(SessionFailure::InvalidReply);
        };
        // Comparing a long lineage with a verified one is much faster than hashing it.
        let mut open_sessions = self.sessions.iter().filter_map(Session::get_open);
        let is_authentic = open_sessions.any(|open| open.summary.lineage == summary.lineage)
            || summary.lineage.is_authentic();
        let session = &mut self.sessions[index];
        if member.node != session.node
            || !is_authentic
            || (summary.lineage.get_last().is_none() && summary.sequence > 0)
            || summary.prepared.as_ref().is_some_and(|entry| !summary.lineage.can_append(entry))
        {
            return Err(SessionFailure::InvalidReply);
        }
        session.state = SessionState::Open(Box::new(OpenSession {
            member,
            verdict: Verdict::Pending,
            role: Role::Idle,
            is_full,
            size_bytes: 0,
            sent_sequence: summary.sequence,
            durable_sequence: summary.sequence,
            summary: *summary,
            prepared_id: None,
            sent_round: 0,
            expected_round: 0,
            confirmed_round: 0,
            slow_until: Duration::ZERO,
            lag: LagTimers::default(),
            is_resync_urgent: false,
        }));
        self.request_control();
        Ok(())
    }

    fn handle_refusal(&mut self, index: usize, error: NodeError) -> Result<(), SessionFailure> {
        match &error {
            NodeError::Fenced { .. } if self.owns_head() => self.close(CloseReason::Fenced),
            NodeError::Fenced { .. } => self.halt_as_outdated(self.sessions[index].node.clone()),
            NodeError::SourceCorrupt(blocks) => {
                blocks.iter().for_each(|&block| self.start_repair(block, Vec::new()));
            }
            _ => {}
        }
        Err(SessionFailure::Node(error))
    }

    pub(super) fn find_session(&self, id: SessionId) -> Option<usize> {
        self.sessions.iter().position(|session| session.id == id)
    }

    /// Returns the open session with exactly this node process.
    pub(super) fn find_open(&self, member: &Member) -> Option<&OpenSession> {
        self.sessions.iter().filter_map(Session::get_open).find(|open| open.member == *member)
    }

    /// Ends a session after a fault, and reopens it after a delay.
    pub(super) fn fail_session(&mut self, index: usize, cause: SessionFailure) {
        let is_member = self.is_head_member(&self.sessions[index]);
        let session = &mut self.sessions[index];
        let node = session.node.clone();
        match session.get_role() {
            Some(Role::Following) if is_member => {
                session.rejoin.note_ejection(self.now);
                self.outbox.report_event(Event::Ejected { node, cause: cause.clone() });
            }
            Some(Role::Resyncing(_)) => {
                self.outbox.report_event(Event::ResyncFailed { node, cause: cause.clone() });
            }
            _ => {}
        }
        let max_delay = match cause {
            SessionFailure::Node(_) | SessionFailure::InvalidReply => MAX_REFUSAL_DELAY,
            _ => MAX_RECONNECT_DELAY,
        };
        let delay = (MIN_REOPEN_DELAY * (1 << session.failure_count.min(8))).min(max_delay);
        session.failure_count = session.failure_count.saturating_add(1);
        self.end_session(index, Some(cause), delay);
    }

    /// Ends a session whose state no longer applies, and reopens it at once.
    pub(super) fn restart_session(&mut self, index: usize) {
        self.end_session(index, None, Duration::ZERO);
    }

    fn end_session(&mut self, index: usize, failure: Option<SessionFailure>, delay: Duration) {
        let session = &mut self.sessions[index];
        if failure != Some(SessionFailure::LinkFailed) {
            self.outbox.send_request(session, OwnerRequest::Close);
        }
        let was_following = session.get_follower().is_some();
        session.failure = failure;
        session.state = SessionState::Closed { reopen_time: self.now + delay };
        let id = session.id;
        self.reads.forget_session(id);
        self.inspections.forget_session(id);
        if was_following {
            self.fail_resyncs_from(id);
        }
        self.request_control();
    }

    /// Keeps one session per assigned replica, open and at the volume's size.
    pub(super) fn update_sessions(&mut self) {
        for index in (0..self.sessions.len()).rev() {
            if self.stored.record.find_assignment(&self.sessions[index].node).is_none() {
                self.restart_session(index);
                self.sessions.remove(index);
            }
        }
        for assignment in &self.stored.record.assignments {
            if self.sessions.iter().all(|session| session.node != assignment.node) {
                self.sessions.push(Session {
                    node: assignment.node.clone(),
                    id: SessionId::default(),
                    state: SessionState::Closed { reopen_time: self.now },
                    failure: None,
                    failure_count: 0,
                    unfinished_source: None,
                    rejoin: RejoinBackoff::default(),
                });
            }
        }
        for index in 0..self.sessions.len() {
            match self.sessions[index].state {
                SessionState::Closed { reopen_time } if reopen_time <= self.now => {
                    self.open_session(index);
                }
                SessionState::Closed { reopen_time } => self.schedule_control(reopen_time),
                SessionState::Opening { deadline } => _ = self.poll_deadline(deadline),
                _ => {}
            }
        }
        self.resize_replicas();
    }

    fn open_session(&mut self, index: usize) {
        let deadline = self.now + self.config.takeover_timeout;
        self.schedule_control(deadline);
        self.attempt_count += 1;
        let (session, record) = (&mut self.sessions[index], &self.stored.record);
        session.id = SessionId { owner_id: self.owner.id, number: self.attempt_count };
        session.state = SessionState::Opening { deadline };
        let label = VolumeLabel {
            name: record.name.clone(),
            min_write_replicas: record.min_write_replicas,
        };
        let request = OwnerRequest::Open { volume: record.volume, label, epoch: record.epoch };
        self.outbox.send_request(session, request);
    }

    fn resize_replicas(&mut self) {
        let size_bytes = self.stored.record.volume.size_bytes;
        for session in &mut self.sessions {
            if let Some(open) = session.get_open_mut().filter(|open| open.size_bytes < size_bytes) {
                open.size_bytes = size_bytes;
                self.outbox.send_request(session, OwnerRequest::Resize { size_bytes });
            }
        }
    }
}
