//! The owner's state for each assigned replica.

use std::time::Duration;

use super::{
    interface::SessionFailure,
    replica::{RemoteReplica, Role},
};
use crate::{
    health::Assessment,
    id::Name,
    message::{NodeError, SessionId},
};

/// Ticks also apply the timeouts that do not scale with the ejection timeout.
const MAX_OVERDUE_TIME: Duration = Duration::from_millis(50);

#[derive(Clone, Hash)]
pub struct ReplicaSession {
    pub node: Name,
    pub id: SessionId,
    pub state: SessionState,
    /// Why the previous session ended. `None` if there was none, or if it ended by design.
    pub failure: Option<SessionFailure>,
    /// Failures since the replica last followed the writes.
    pub failure_count: u32,
    /// The session is not reopened while the volume `can_spare_replica`: see `suspend_session`.
    pub is_suspended: bool,
    /// When a `SessionBatch` last timed out on this node.
    pub batch_timeout_time: Option<Duration>,
    /// When a session last ended during the replica's resync.
    pub resync_interruption_time: Option<Duration>,
    /// Twice the last timeout that ended a session which writes needed, until a commit is fast again.
    pub min_required_timeout: Duration,

    pub rejoin: RejoinBackoff,
    /// What the node last reported in this session.
    pub is_space_low: bool,
    pub is_space_exhausted: bool,
    pub is_stopping: bool,
    pub health: Assessment,
    /// Of the last settings that were sent in this session.
    pub settings_version: Option<u64>,
}

#[derive(Clone, Hash)]
pub enum SessionState {
    Closed { reopen_time: Duration },
    Opening { deadline: Duration },
    Open(Box<RemoteReplica>),
}

/// Ordered by how much waiting for the replica would cost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LatencyState {
    Normal,
    Slow,
    /// Its node is about to exit, and writes would then wait for a generation change.
    Stopping,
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
    pub fn record_failed_attempt(&mut self, now: Duration, failure_count: u32) {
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

impl ReplicaSession {
    pub fn new(node: Name, eject_timeout: Duration, now: Duration) -> Self {
        Self {
            node,
            id: SessionId::default(),
            state: SessionState::Closed { reopen_time: now },
            failure: None,
            failure_count: 0,
            is_suspended: false,
            batch_timeout_time: None,
            resync_interruption_time: None,
            min_required_timeout: Duration::ZERO,

            rejoin: RejoinBackoff::default(),
            is_space_low: false,
            is_space_exhausted: false,
            is_stopping: false,
            health: Assessment::new(eject_timeout),
            settings_version: None,
        }
    }

    pub fn get_open(&self) -> Option<&RemoteReplica> {
        match &self.state {
            SessionState::Open(open) => Some(open),
            _ => None,
        }
    }

    pub fn get_open_mut(&mut self) -> Option<&mut RemoteReplica> {
        self.get_node_and_open_mut().map(|(_, open)| open)
    }

    pub fn get_node_and_open_mut(&mut self) -> Option<(&Name, &mut RemoteReplica)> {
        match &mut self.state {
            SessionState::Open(open) => Some((&self.node, open)),
            _ => None,
        }
    }

    /// Returns the wait after which a request is overdue, and the volume needs ticks.
    pub fn get_overdue_time(&self) -> Duration {
        (self.health.base_timeout * 3 / 4).min(MAX_OVERDUE_TIME)
    }

    pub fn get_role(&self) -> Option<Role<'_>> {
        self.get_open().map(RemoteReplica::get_role)
    }

    pub fn get_follower(&self) -> Option<&RemoteReplica> {
        self.get_open().filter(|open| open.is_following())
    }

    pub fn get_writable_follower(&self) -> Option<&RemoteReplica> {
        self.get_follower().filter(|open| !open.is_full)
    }

    pub fn can_be_member(&self) -> bool {
        self.get_writable_follower().is_some()
            || matches!(self.get_role(), Some(Role::Resyncing(stream)) if stream.is_copied)
    }

    pub fn get_latency_state(&self) -> LatencyState {
        if self.get_open().is_some_and(|open| open.is_stalled()) {
            LatencyState::Stalled
        } else if self.is_stopping && self.get_open().is_some() {
            LatencyState::Stopping
        } else if self.health.slowness.is_some() {
            LatencyState::Slow
        } else {
            LatencyState::Normal
        }
    }

    pub fn has_unconfirmed_writes(&self) -> bool {
        self.get_open().is_some_and(RemoteReplica::has_unconfirmed_writes)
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
