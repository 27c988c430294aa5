//! The owner's state for each assigned replica.

use std::time::Duration;

use super::{
    backlog::Backlog, interface::SessionFailure, request_timers::RequestTimers,
    stall_timer::LagTimers, stream::Stream,
};
use crate::{
    classification::Verdict,
    id::Name,
    lineage::{GenerationId, Member},
    message::{NodeError, SessionId},
    proof::Answer,
    record::Slowness,
    replica::ReplicaSummary,
};

#[derive(Clone, Hash)]
pub struct Session {
    pub node: Name,
    pub id: SessionId,
    pub state: SessionState,
    /// Why the previous session ended. `None` if there was none, or if it ended by design.
    pub failure: Option<SessionFailure>,
    /// Failures since the replica last followed the writes.
    pub failure_count: u32,
    /// When a `SessionBatch` last timed out on this node.
    pub batch_timeout_time: Option<Duration>,

    pub rejoin: RejoinBackoff,
    /// What the node last reported in this session.
    pub is_space_low: bool,
    /// This and `eject_timeout` are the `NodeMonitor`'s last assessment.
    pub slowness: Option<Slowness>,
    pub eject_timeout: Duration,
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
    /// The owner asked for its unacknowledged writes, and they did not reach its position.
    pub lacks_retained_writes: bool,
    /// Its node is saving the writes past its fork, and the resync that discards them must wait.
    pub is_saving_writes: bool,
    /// `SaveRetainedWrites` is sent at most once in a session.
    pub is_save_requested: bool,
    pub dependencies: Dependencies,
    pub is_full: bool,
    pub size_bytes: u64,
    pub has_snapshot_area: bool,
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
    /// When the node last reported that a scrub waits for its scheduler.
    pub deferral_time: Duration,
    pub backlog: Backlog,
    pub timers: RequestTimers,
    pub lag_behind_any: LagTimers,
    /// Runs while the replicas that are ahead suffice for a generation.
    pub lag_behind_enough: LagTimers,
    /// It made no progress for its ejection timeout, and has not caught up since.
    pub is_stalled: bool,
    /// It was ejected, and has followed the writes since.
    pub is_trailing: bool,
    /// It was resynced in the head generation. It confirmed writes before the record that gives it
    /// their position was durable, so it counts toward no majority until the next generation.
    pub was_resynced: bool,
}

impl OpenSession {
    pub fn new(member: Member, summary: ReplicaSummary, is_full: bool) -> Self {
        Self {
            member,
            verdict: Verdict::Pending,
            role: Role::Idle,
            lacks_retained_writes: false,
            is_saving_writes: false,
            is_save_requested: false,
            dependencies: Dependencies::Unchecked,
            is_full,
            size_bytes: 0,
            has_snapshot_area: false,
            sent_sequence: summary.sequence,
            durable_sequence: summary.sequence,
            summary,
            prepared_id: None,
            sent_round: 0,
            expected_round: 0,
            confirmed_round: 0,
            slow_until: Duration::ZERO,
            deferral_time: Duration::ZERO,
            backlog: Backlog::default(),
            timers: RequestTimers::default(),
            lag_behind_any: LagTimers::default(),
            lag_behind_enough: LagTimers::default(),
            is_stalled: false,
            is_trailing: false,
            was_resynced: false,
        }
    }

    pub fn has_unanswered_requests(&self) -> bool {
        self.sent_sequence > self.durable_sequence || self.expected_round > self.confirmed_round
    }

    pub fn get_answer(&self) -> Answer<'_> {
        let Self { ref member, ref summary, verdict, lacks_retained_writes, .. } = *self;
        Answer { member, summary, verdict, lacks_retained_writes }
    }
}

#[derive(Clone, Hash)]
pub enum Role {
    /// Not classified yet, unproven, quarantined, or waiting for its resync to begin.
    Idle,

    Resyncing(Stream),
    /// It has been sent a prefix of this owner's writes that includes all acknowledged ones.
    Following,
}

/// Whether the members can read what the snapshots of an outdated replica would need after a resync.
#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Dependencies {
    Unchecked,
    Checking,
    /// It has the only copy of a snapshot's blocks, and the volume is not writable.
    OnlyCopy,
    /// It holds snapshots that the members' directory has lost.
    OnlyDirectory,
    Readable,
}

/// Ordered by how much waiting for the replica would cost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pace {
    Normal,
    Slow,
    Stalled,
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

    /// Each attempt compares checksums again, and is in vain while the node is full or slow.
    pub fn note_futile_attempt(&mut self, now: Duration, failure_count: u32) {
        self.not_before = now + Self::MIN_DELAY * (1 << failure_count.min(5));
    }

    pub fn note_ejection(&mut self, now: Duration) {
        if self.last_join.take().is_some_and(|time| now < time + Self::STABLE_TIME) {
            self.not_before = now + Self::MIN_DELAY * (1 << self.flap_count.min(5));
            self.flap_count += 1;
        } else {
            self.flap_count = 0;
        }
    }
}

impl Session {
    pub fn new(node: Name, eject_timeout: Duration, now: Duration) -> Self {
        Self {
            node,
            id: SessionId::default(),
            state: SessionState::Closed { reopen_time: now },
            failure: None,
            failure_count: 0,
            batch_timeout_time: None,

            rejoin: RejoinBackoff::default(),
            is_space_low: false,
            slowness: None,
            eject_timeout,
        }
    }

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

    pub fn can_be_member(&self) -> bool {
        self.get_writable_follower().is_some()
            || matches!(self.get_role(), Some(Role::Resyncing(stream)) if stream.is_copied)
    }

    pub fn get_pace(&self) -> Pace {
        if self.get_open().is_some_and(|open| open.is_stalled) {
            Pace::Stalled
        } else if self.slowness.is_some() {
            Pace::Slow
        } else {
            Pace::Normal
        }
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
                    | SessionFailure::Node(NodeError::ResyncRestarted | NodeError::SourceFailed(_))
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
