//! All that `io` may read and change of the state that it shares with takeover and membership.
//!
//! Invariant: I/O reads the record and never writes it. It changes no replica's role, and its only
//! effect on membership is `fail_session`.

use std::{sync::Arc, time::Duration};

use super::{
    context::Context,
    dependencies::Dependencies,
    interface::SessionFailure,
    quorum,
    replica_view::ReplicaView,
    request_timers::TimedRequest,
    resync,
    session::LatencyState,
    volume::OwnedVolume,
    window::{Origin, Window},
};
use crate::{
    block::{BLOCK_BYTES, BlockHasher, Extent},
    counter::{Epoch, Sequence},
    lineage::Generation,
    message::{OwnerRequest, Priority, SessionId},
    record::VolumeRecord,
    replica::Write,
};

/// An `index` names a replica. It is valid for the lifetime of this value.
pub struct VolumeAccess<'a> {
    volume: &'a mut OwnedVolume,
}

impl<'a> VolumeAccess<'a> {
    pub fn new(volume: &'a mut OwnedVolume) -> Self {
        Self { volume }
    }
}

/// The clock, the action queue and the record.
impl VolumeAccess<'_> {
    pub fn get_context(&mut self) -> &mut Context {
        &mut self.volume.context
    }

    pub fn get_time(&self) -> Duration {
        self.volume.context.get_time()
    }

    pub fn get_io_timeout(&self) -> Duration {
        self.volume.context.config.io_timeout
    }

    pub fn get_hasher(&self) -> &BlockHasher {
        &self.volume.hasher
    }

    pub fn get_min_scrub_epoch(&self) -> Epoch {
        self.volume.min_scrub_epoch
    }

    pub fn get_record(&self) -> &VolumeRecord {
        self.volume.record.get_stored()
    }

    /// Until this owner has committed the head, the record may be outdated or restored.
    pub fn is_record_current(&self) -> bool {
        self.volume.owns_head()
    }

    /// Returns whether the metadata store fails, so that no ejection can be committed.
    pub fn is_metadata_failing(&self) -> bool {
        self.volume.record.is_failing()
    }

    pub fn is_draining(&self) -> bool {
        self.volume.record.is_draining()
    }
}

/// The replicas and their sessions.
impl VolumeAccess<'_> {
    pub fn get_replica(&self, index: usize) -> ReplicaView<'_> {
        ReplicaView::new(self.volume, index)
    }

    pub fn find_replica(&self, session: SessionId) -> Option<ReplicaView<'_>> {
        self.volume.find_session(session).map(|index| self.get_replica(index))
    }

    pub fn count_replicas(&self) -> usize {
        self.volume.sessions.len()
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaView<'_>> {
        (0..self.count_replicas()).map(|index| self.get_replica(index))
    }

    pub fn list_indexes(&self, is_selected: impl Fn(&ReplicaView) -> bool) -> Vec<usize> {
        self.list_replicas().filter(is_selected).map(|replica| replica.get_index()).collect()
    }

    /// Yields the replicas that a resync may copy from.
    pub fn list_sources(&self) -> impl Iterator<Item = ReplicaView<'_>> {
        resync::list_sources(self.volume).filter_map(|session| self.find_replica(session.id))
    }

    pub fn find_fastest_source(&self) -> Option<usize> {
        resync::find_fastest_source(self.volume)
    }

    /// Returns the priority of the work that a resync waits for.
    pub fn choose_resync_priority(&self) -> Priority {
        resync::choose_priority(self.volume)
    }

    pub fn can_acknowledge(&self) -> bool {
        self.volume.can_acknowledge()
    }

    pub fn has_enough_followers(&self) -> bool {
        self.volume.has_enough_followers()
    }

    pub fn count_racks(&self, is_counted: impl Fn(&ReplicaView) -> bool) -> usize {
        let indexes = (0..self.count_replicas()).filter(|&it| is_counted(&self.get_replica(it)));
        self.get_record().count_racks(indexes.map(|index| &self.volume.sessions[index].node))
    }

    /// Returns the fewest members that slowness may leave.
    pub fn get_min_member_count(&self) -> usize {
        self.volume.get_min_member_count()
    }

    pub fn get_failure_timeout(&self) -> Duration {
        self.volume.get_failure_timeout()
    }

    pub fn send_request(&mut self, index: usize, request: OwnerRequest) {
        self.volume.context.send_request(&self.volume.sessions[index], request);
    }

    pub fn fail_session(&mut self, index: usize, cause: SessionFailure) {
        self.volume.fail_session(index, cause);
    }

    /// Fails the session, and makes the replica the last choice as a source.
    pub fn fail_hung_session(&mut self, index: usize, timeout: Duration) {
        self.volume.sessions[index].batch_timeout_time = Some(self.get_time());
        self.fail_session(index, SessionFailure::Lagged(timeout));
    }

    pub fn pop_ended_session(&mut self) -> Option<SessionId> {
        self.volume.pop_ended_session()
    }

    /// Returns whether the replica's session is open and had another value.
    pub fn set_dependencies(&mut self, index: usize, dependencies: Dependencies) -> bool {
        (self.volume.sessions[index].get_open_mut()).is_some_and(|open| {
            std::mem::replace(&mut open.dependencies, dependencies) != open.dependencies
        })
    }
}

/// The order of the writes.
impl VolumeAccess<'_> {
    pub fn get_window(&self) -> &Window {
        &self.volume.window
    }

    /// Returns whether new writes must wait for a replica's backlog.
    pub fn poll_full_backlogs(&mut self) -> bool {
        resync::end_lagging_resyncs(self.volume);
        self.volume.poll_full_backlogs()
    }

    /// Appends `write` to the window, and sends it. `origin` is `None` for an inherited write.
    pub fn send_write(&mut self, write: Arc<Write>, origin: Option<Origin>) {
        let OwnedVolume { context, sessions, window, .. } = self.volume;
        window.push_write(write, origin, context.get_time());
        sessions.iter_mut().for_each(|session| window.send_writes(session, context));
    }

    /// Returns the last write that may be acknowledged, and records the oldest one's latency.
    pub fn poll_durable_sequence(&mut self, proposal: Option<&Generation>) -> Option<Sequence> {
        let sequence = self.volume.find_durable_sequence(proposal)?;
        self.volume.window.note_acknowledgement(sequence, self.get_time());
        Some(sequence)
    }

    /// Returns the last write that is durable on a write quorum of the head, whichever owner committed
    /// it. Every later takeover adopts that write.
    pub fn find_stored_sequence(&self) -> Option<Sequence> {
        quorum::find_stored_sequence(self.get_record().membership.head.as_ref()?, |member| {
            let session = self.volume.sessions.iter().find(|it| it.node == member.node)?;
            Some(session.get_follower().filter(|open| !open.was_resynced())?.durable_sequence)
        })
    }

    /// Removes the oldest write as acknowledged, unless it is later than `durable_sequence`.
    pub fn pop_write(
        &mut self,
        durable_sequence: Sequence,
    ) -> Option<(Arc<Write>, Option<Origin>)> {
        self.volume.window.pop_write(durable_sequence)
    }
}

/// Reads, and the rounds that confirm that this owner was not fenced when they arrived.
impl VolumeAccess<'_> {
    /// Sends a read whose latency the failure detector measures.
    pub fn send_read(&mut self, index: usize, id: u64, extent: Extent) {
        let (now, data_bytes) = (self.get_time(), extent.block_count as usize * BLOCK_BYTES);
        let open = self.volume.sessions[index].get_open_mut().expect("a reader's session is open");
        open.timers.note_request(TimedRequest::Read { id }, data_bytes, now);
        if !self.is_record_current() {
            self.volume.read_blocks.insert_range(extent.to_range());
        }
        self.send_request(index, OwnerRequest::Read { id, extent });
    }

    /// Has the record require the inherited writes of every takeover.
    pub fn request_inherited_writes(&mut self) {
        if !std::mem::replace(&mut self.volume.needs_inherited_writes, true) {
            self.volume.context.request_control();
        }
    }

    /// Makes reads prefer the other replicas until `end_time`.
    pub fn demote_reader(&mut self, index: usize, end_time: Duration) {
        if let Some(open) = self.volume.sessions[index].get_open_mut() {
            open.timers.demotion_end = end_time;
        }
    }

    /// Each read's own reply confirms it, so the only reader of `round` needs no `Confirm`.
    pub fn skip_confirmation(&mut self, index: usize, round: u64) {
        if let Some(open) = self.volume.sessions[index].get_open_mut()
            && open.sent_round + 1 == round
        {
            open.sent_round = round;
        }
    }

    /// Does nothing if the replica has been asked for `round`.
    pub fn request_confirmation(&mut self, index: usize, round: u64) {
        let (now, session) = (self.get_time(), &mut self.volume.sessions[index]);
        if let Some(open) = session.get_open_mut().filter(|open| open.sent_round < round) {
            (open.sent_round, open.expected_round) = (round, round);
            open.timers.note_request(TimedRequest::Confirmation { round }, 0, now);
            self.send_request(index, OwnerRequest::Confirm { round });
        }
    }

    pub fn record_confirmation(&mut self, index: usize, round: u64) {
        if let Some(open) = self.volume.sessions[index].get_open_mut() {
            open.confirmed_round = open.confirmed_round.max(round);
        }
    }

    /// Returns the last round that the members of all `heads` have confirmed, or `None` if too few
    /// of them have a session.
    pub fn find_member_round<'a>(
        &self,
        heads: impl Iterator<Item = &'a Generation>,
    ) -> Option<u64> {
        heads.map(|entry| self.volume.find_confirmed_round(entry)).min().flatten()
    }

    /// Returns the last round that the metadata store has confirmed.
    pub fn get_metadata_round(&self) -> u64 {
        self.volume.record.get_confirmed_round()
    }

    pub fn request_metadata_confirmation(&mut self, round: u64) {
        self.volume.record.start_read(round, &mut self.volume.context);
    }

    pub fn is_waiting_for_stalled_replica(&self) -> bool {
        let mut sessions = self.volume.sessions.iter();
        sessions
            .any(|it| it.get_latency_state() == LatencyState::Stalled && self.volume.is_awaited(it))
    }
}
