//! What `io` may know about one replica.

use std::time::Duration;

use super::{
    dependencies::Dependencies,
    replica::Role,
    resync,
    session::{LatencyState, ReplicaSession},
    volume::OwnedVolume,
};
use crate::{
    counter::{Epoch, Sequence},
    id::Name,
    lineage::Member,
    message::SessionId,
};

/// The position of an open session in the order of the writes.
#[derive(Clone, Copy)]
pub struct WriteProgress {
    pub sent_sequence: Sequence,
    pub durable_sequence: Sequence,
}

#[derive(Clone, Copy)]
pub struct ReplicaView<'a> {
    volume: &'a OwnedVolume,
    session: &'a ReplicaSession,
    index: usize,
}

/// Identity and role.
impl<'a> ReplicaView<'a> {
    pub fn new(volume: &'a OwnedVolume, index: usize) -> Self {
        Self { volume, session: &volume.sessions[index], index }
    }

    pub fn get_index(&self) -> usize {
        self.index
    }

    pub fn get_session_id(&self) -> SessionId {
        self.session.id
    }

    pub fn get_node(&self) -> &'a Name {
        &self.session.node
    }

    /// Returns the node process, if the session is open.
    pub fn get_member(&self) -> Option<&'a Member> {
        self.session.get_open().map(|open| &open.member)
    }

    pub fn get_progress(&self) -> Option<WriteProgress> {
        let open = self.session.get_open()?;
        Some(WriteProgress {
            sent_sequence: open.sent_sequence,
            durable_sequence: open.durable_sequence,
        })
    }

    pub fn is_open(&self) -> bool {
        self.session.get_open().is_some()
    }

    /// Returns whether the node is presumed reachable, and has not answered yet.
    pub fn is_answer_expected(&self) -> bool {
        self.session.is_answer_expected(self.volume.context.get_time())
    }

    /// Returns whether the head names the node, in whichever incarnation.
    pub fn is_head_member(&self) -> bool {
        self.volume.is_head_member(self.session)
    }

    pub fn is_follower(&self) -> bool {
        self.session.get_follower().is_some()
    }

    pub fn is_writable_follower(&self) -> bool {
        self.session.get_writable_follower().is_some()
    }

    /// Returns whether it was ejected for its latency, and has followed the writes since.
    pub fn is_trailing(&self) -> bool {
        self.session.get_open().is_some_and(|open| open.is_trailing())
    }

    pub fn is_resyncing(&self) -> bool {
        matches!(self.session.get_role(), Some(Role::Resyncing(_)))
    }

    /// Returns whether it is expected to be a reader soon: it is resyncing, about to be added or only
    /// briefly stalled.
    pub fn is_joining(&self) -> bool {
        let is_added =
            self.is_writable_follower() && self.session.get_latency_state() == LatencyState::Normal;
        self.is_resyncing()
            || (self.session.get_latency_state() == LatencyState::Stalled
                && self.session.health.slowness.is_none())
            || (is_added && !self.is_head_member() && !self.volume.is_surplus(self.session))
    }

    pub fn is_space_low(&self) -> bool {
        self.session.is_space_low
    }
}

/// The choice of a replica to read from, and the timeouts of its requests.
impl ReplicaView<'_> {
    /// Returns whether it is a proven member of the head.
    pub fn is_reader(&self) -> bool {
        self.volume.get_reader(self.session).is_some()
    }

    /// A read reaches a trailing follower behind every acknowledged write, so it supplies the blocks
    /// that members cannot read. Waiting for it to become a member would never end if it is retiring,
    /// or if its node stays slow.
    pub fn is_fallback_reader(&self) -> bool {
        let acked_sequence = self.volume.window.get_acked_sequence();
        let follower = self.session.get_follower();
        follower.is_some_and(|open| open.is_trailing() && open.sent_sequence >= acked_sequence)
    }

    /// Such a replica cannot supply a block until its resync has ended.
    pub fn is_waiting_for_resync(&self) -> bool {
        self.volume.is_waiting_for_resync(self.session)
    }

    /// The reader with the least cost is expected to answer first.
    pub fn get_read_cost(&self) -> impl Ord + Copy + use<> {
        let now = self.volume.context.get_time();
        let is_demoted = self.session.get_open().is_some_and(|open| open.timers.demotion_end > now);
        (self.is_trailing(), self.session.get_latency_state(), is_demoted)
    }

    /// Returns the time after which a read is also sent to another replica. If the others have queues
    /// too, an early second read would only add to the congestion, unless this node is silent.
    pub fn get_read_timeout(&self) -> Duration {
        let others = self.volume.sessions.iter().filter(|it| it.id != self.session.id);
        others
            .filter(|_| !self.session.health.is_silent)
            .map(|it| it.health.tolerated_lag)
            .fold(self.session.health.base_timeout, Duration::max)
    }

    /// Returns the silence that ends the session while requests wait for it.
    pub fn get_awaited_timeout(&self) -> Duration {
        self.volume.get_awaited_timeout(self.session)
    }

    /// Returns when the node last reported, in this session, that a request waits for its scheduler.
    pub fn get_deferral_time(&self) -> Option<Duration> {
        self.session.get_open().map(|open| open.deferral_time)
    }

    /// Returns the time of the last `VolumeAccess::fail_hung_session`.
    pub fn get_batch_timeout_time(&self) -> Option<Duration> {
        self.session.batch_timeout_time
    }

    /// Returns whether it is one of several sources.
    pub fn is_replaceable_source(&self) -> bool {
        resync::is_replaceable_source(self.volume, self.session.id)
    }
}

/// The snapshots that a resync of the replica would overwrite.
impl ReplicaView<'_> {
    pub fn needs_dependency_check(&self) -> bool {
        self.get_idle_dependencies() == Some(&Dependencies::Unchecked)
            && !self.may_be_overwritten()
            && resync::is_resync_possible(self.volume, self.session)
    }

    /// Returns whether the replica keeps its snapshots until its own check has ended.
    pub fn is_retained(&self) -> bool {
        matches!(
            self.get_idle_dependencies(),
            Some(Dependencies::Checking | Dependencies::OnlyCopy(_))
        ) && resync::is_resync_possible(self.volume, self.session)
    }

    /// Returns the epoch of its last generation, as of the session's opening.
    pub fn get_last_epoch(&self) -> Option<Epoch> {
        Some(self.session.get_open()?.summary.lineage.get_last()?.epoch)
    }

    /// Returns the last write that it shares with the sources, if that is known.
    pub fn find_common_sequence(&self) -> Option<Sequence> {
        resync::get_common_sequence(self.volume, self.session.get_open()?)
    }

    /// Returns whether its blocks are exactly those that the sources had at `find_common_sequence`.
    pub fn is_at_common_sequence(&self) -> bool {
        self.session.get_open().is_some_and(|open| {
            open.summary.is_intact() && Some(open.summary.sequence) == self.find_common_sequence()
        })
    }

    fn get_idle_dependencies(&self) -> Option<&Dependencies> {
        let open = self.session.get_open()?;
        open.is_idle().then_some(&open.dependencies)
    }

    fn may_be_overwritten(&self) -> bool {
        let record = self.volume.record.get_stored();
        let open = self.session.get_open();
        open.is_some_and(|open| open.dependencies.permits_overwrite(record, &open.summary))
    }
}
