//! The state that takeover, membership and I/O share: the record, the sessions and the window.

use std::{collections::VecDeque, time::Duration};

use super::{
    advance_schedule::DueAdvance,
    context::Context,
    interface::{Event, SessionFailure},
    planner, quorum,
    record_access::RecordAccess,
    replica::{RemoteReplica, Role},
    session::{LatencyState, ReplicaSession, SessionState},
    window::Window,
};
use crate::{
    bitmap::BlockSet,
    block::BlockHasher,
    classification::Verdict,
    counter::{Epoch, Sequence},
    discarded_writes::SavedFiles,
    id::Name,
    lineage::{ChangeReason, Generation, Member},
    lost_blocks::find_unverified_resync_epoch,
    message::{NodeError, OwnerReply, OwnerRequest, SessionId},
    record::{REPLICA_COUNT, StoredRecord},
    snapshot::IntactSnapshots,
};

const MIN_REOPEN_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Applies after the node itself refused, which reconnecting does not cure.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// The failure timeout is at least this long, unless `FAILURE_MULTIPLE` ejection timeouts are shorter.
const MIN_FAILURE_TIMEOUT: Duration = Duration::from_millis(150);
const FAILURE_MULTIPLE: u32 = 8;
pub const MAX_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// Multiplies the failure timeout for a replica that requests wait for.
pub const REQUIRED_REPLICA_MULTIPLE: u32 = 4;
/// The timeout is at least this multiple of the mean write latency, so that overload alone does
/// not eject the slowest member.
const LATENCY_MULTIPLE: u32 = 4;

#[derive(Clone, Hash)]
pub struct OwnedVolume {
    pub context: Context,
    pub hasher: BlockHasher,
    pub record: RecordAccess,
    /// One per assigned replica.
    pub sessions: Vec<ReplicaSession>,
    pub window: Window,
    /// The least value that this owner publishes in the record's field of that name.
    pub required_scrub_request: u64,
    /// A scrub that was started in an earlier epoch may have missed lost blocks.
    pub min_scrub_epoch: Epoch,
    /// The files of saved writes that the record does not name yet.
    pub unreported_files: SavedFiles,
    /// The blocks that were read before this owner's first generation.
    pub read_blocks: BlockSet,
    /// A read waits for an inherited write that no write quorum is known to have.
    pub needs_inherited_writes: bool,
    /// The ended sessions whose outstanding reads have not been rescheduled yet.
    ended_sessions: VecDeque<SessionId>,
}

impl OwnedVolume {
    pub fn new(context: Context, stored: StoredRecord) -> Self {
        Self {
            context,
            hasher: BlockHasher::new(stored.record.volume.checksum_key),
            record: RecordAccess::new(stored),
            sessions: Vec::new(),
            window: Window::default(),
            required_scrub_request: 0,
            min_scrub_epoch: Epoch::ZERO,
            unreported_files: SavedFiles::default(),
            read_blocks: BlockSet::default(),
            needs_inherited_writes: false,
            ended_sessions: VecDeque::new(),
        }
    }

    pub fn pop_ended_session(&mut self) -> Option<SessionId> {
        self.ended_sessions.pop_front()
    }

    pub fn has_unreported_file(&self, node: &Name) -> bool {
        self.unreported_files.get_files().iter().any(|file| file.node == *node)
    }

    pub fn owns_head(&self) -> bool {
        let record = self.record.get_stored();
        self.record.is_acquired()
            && record
                .membership
                .head
                .as_ref()
                .is_some_and(|head| head.epoch == record.membership.epoch)
    }

    /// Returns a generation whose members are the open sessions at `indexes`.
    pub fn build_entry(
        &mut self,
        parent: Option<&Generation>,
        start_sequence: Sequence,
        indexes: &[usize],
        reason: ChangeReason,
    ) -> Generation {
        let nonce = self.context.owner.id.0 ^ self.context.allocate_attempt_number();
        let sessions = indexes.iter().map(|&index| &self.sessions[index]);
        let members = sessions.filter_map(ReplicaSession::get_open).map(|open| open.member.clone());
        let (record, context) = (self.record.get_stored(), &self.context);
        let epoch = record.membership.epoch;
        Generation::new(parent, start_sequence, epoch, members.collect(), reason, nonce)
            .with_quorum(record.select_quorum(indexes.len()))
            .with_comparison_state(record.can_trust_one_member())
            .with_gateway(
                context.owner.get_gateway().cloned(),
                context.config.acked_position_file_id,
            )
            .with_min_acked_position_epoch(record.get_min_acked_position_epoch())
            .with_import_state(record.specification.is_importing)
    }

    /// Returns whether the head names the session's node, in whichever incarnation.
    pub fn is_head_member(&self, session: &ReplicaSession) -> bool {
        let head = self.record.get_stored().membership.head.as_ref();
        head.is_some_and(|head| head.find_member(&session.node).is_some())
    }

    /// Returns the session's state if it may serve reads: it is a proven member of the head.
    pub fn get_reader<'a>(&self, session: &'a ReplicaSession) -> Option<&'a RemoteReplica> {
        // A full replica is sent no writes, and a majority acknowledges them without it.
        session.get_follower().filter(|open| {
            open.sent_sequence >= self.window.get_acked_sequence() && self.is_head_member(session)
        })
    }

    fn find_follower(&self, member: &Member) -> Option<&RemoteReplica> {
        self.find_open(member).filter(|open| open.is_following())
    }

    /// Returns the session of `member`, if its confirmations count toward an acknowledgement.
    fn find_voter(&self, member: &Member) -> Option<&RemoteReplica> {
        let is_majority = self.record.get_stored().has_majority_head();
        self.find_follower(member).filter(|open| !(is_majority && open.was_resynced()))
    }

    fn get_owned_head(&self) -> Option<&Generation> {
        self.record.get_stored().membership.head.as_ref().filter(|_| self.owns_head())
    }

    /// Returns whether a write quorum of a head that this owner committed can store writes.
    pub fn can_acknowledge(&self) -> bool {
        self.get_owned_head().is_some_and(|head| {
            quorum::has_write_quorum(head, self.record.get_stored(), |member| {
                self.find_voter(member).is_some_and(|open| !open.is_full)
            })
        })
    }

    /// Returns whether a write quorum of `proposal` can store the writes that follow its entry.
    pub fn can_write_during(&self, proposal: &Generation) -> bool {
        self.owns_head()
            && quorum::has_write_quorum(proposal, self.record.get_stored(), |member| {
                self.find_follower(member).is_some_and(|open| !open.is_full)
            })
    }

    /// Returns the last write that is durable on a write quorum of a head that this owner committed,
    /// and on one of `proposal`.
    pub fn find_durable_sequence(&self, proposal: Option<&Generation>) -> Option<Sequence> {
        quorum::find_acknowledged_sequence(
            self.get_owned_head()?,
            proposal,
            |member| Some(self.find_voter(member)?.durable_sequence),
            |member| Some(self.find_follower(member)?.durable_sequence),
        )
    }

    /// Returns the last read round that enough members of `entry` have confirmed to exclude a successor.
    /// Only the named incarnation counts: a restarted node may have lost its fence with its disk.
    pub fn find_confirmed_round(&self, entry: &Generation) -> Option<u64> {
        quorum::find_confirmed_round(entry, self.record.get_stored().membership.epoch, |member| {
            Some(self.find_open(member)?.confirmed_round)
        })
    }

    pub fn count_writable_followers(&self) -> usize {
        self.sessions.iter().filter_map(ReplicaSession::get_writable_follower).count()
    }

    /// Returns the number of racks that have a session for which `is_counted` holds.
    pub fn count_racks(&self, is_counted: impl Fn(&ReplicaSession) -> bool) -> usize {
        let sessions = self.sessions.iter().filter(|session| is_counted(session));
        self.record.get_stored().count_racks(sessions.map(|session| &session.node))
    }

    pub fn count_writable_racks(&self) -> usize {
        self.count_racks(|session| session.get_writable_follower().is_some())
    }

    /// Returns whether followers in `min_write_replicas` racks can store writes, as members or not.
    pub fn has_enough_followers(&self) -> bool {
        self.count_writable_racks() >= self.record.get_stored().specification.min_write_replicas
    }

    /// Returns whether the replica is retiring, and others in enough racks can be members without it.
    pub fn is_surplus(&self, session: &ReplicaSession) -> bool {
        let is_retiring = |session: &ReplicaSession| {
            self.record
                .get_stored()
                .find_assignment(&session.node)
                .is_none_or(|entry| entry.is_retiring)
        };
        let record = self.record.get_stored();
        let substitutes = self.sessions.iter().filter(|other| {
            !is_retiring(other)
                && other.can_be_member()
                && other.get_latency_state() == LatencyState::Normal
        });
        is_retiring(session)
            && !record.requires_all_replicas()
            && record.count_racks(substitutes.map(|other| &other.node)) >= REPLICA_COUNT
    }

    /// Returns whether the replica must not be changed yet. A restore may have erased this owner, and
    /// another one may have used the replica since. Only the metadata store can show that.
    pub fn needs_verification(&self, open: &RemoteReplica) -> bool {
        open.may_hold_foreign_commit(self.record.get_stored())
            && !self.record.is_verified_since(open.first_operation_number)
    }

    /// A member that `needs_verification` cannot follow the writes, so a new generation would omit it.
    /// Before generation 1, each blank replica counts as a member.
    pub fn has_unverified_member(&self) -> bool {
        let has_head = self.record.get_stored().membership.head.is_some();
        let member_verdict = if has_head { Verdict::HoldsHead } else { Verdict::Blank };
        let members = self.sessions.iter().filter(|it| !has_head || self.is_head_member(it));
        members
            .filter_map(ReplicaSession::get_open)
            .any(|open| open.verdict == member_verdict && self.needs_verification(open))
    }

    /// Has the record read until no replica `needs_verification`.
    pub fn request_verification(&mut self) {
        for open in self.sessions.iter().filter_map(ReplicaSession::get_open) {
            if open.may_hold_foreign_commit(self.record.get_stored()) {
                self.record.request_verification(open.first_operation_number);
            }
        }
    }

    /// Returns whether the replica's resync would end the quarantine of another one of its node.
    pub fn is_replacing_quarantine(&self, open: &RemoteReplica) -> bool {
        open.is_idle()
            && matches!(open.verdict, Verdict::Blank | Verdict::Behind { .. })
            && self
                .record
                .get_stored()
                .has_absent_quarantine(&open.member.node, open.member.instance)
    }

    /// Returns whether the replica can become current only through a resync.
    pub fn is_outdated(&self, open: &RemoteReplica) -> bool {
        match open.verdict {
            _ if open.is_following() || self.is_replacing_quarantine(open) => false,
            Verdict::Blank | Verdict::Behind { .. } => true,
            Verdict::HoldsHead => {
                let issued_sequence = self.window.get_issued_sequence();
                let is_final =
                    self.record.get_stored().get_max_takeover_sequence() == Some(issued_sequence);
                open.summary.sequence < self.window.get_acked_sequence()
                    || (is_final && open.summary.sequence > issued_sequence)
            }
            _ => false,
        }
    }

    /// Such a replica cannot supply a block that is corrupt elsewhere until its resync has ended.
    pub fn is_waiting_for_resync(&self, session: &ReplicaSession) -> bool {
        session.get_open().is_some_and(|open| self.is_outdated(open))
    }

    /// Returns the fewest members that slowness may leave. It never leaves a single copy.
    pub fn get_min_member_count(&self) -> usize {
        planner::get_min_member_count(self.record.get_stored())
    }

    /// Returns whether the followers can take writes without any other replica.
    fn can_spare_replica(&self) -> bool {
        self.owns_head()
            && self.count_writable_racks() >= self.get_min_member_count()
            && (self.can_acknowledge() || !self.record.is_failing())
    }

    /// Returns whether new writes may have to wait for the session.
    pub fn is_awaited(&self, session: &ReplicaSession) -> bool {
        let is_fast_voter = |other: &&ReplicaSession| {
            other.get_latency_state() == LatencyState::Normal
                && other.get_writable_follower().is_some()
                && self.is_head_member(other)
        };
        let is_needed = |head: &Generation| {
            self.sessions.iter().filter(is_fast_voter).count() < head.count_write_quorum()
        };
        session.get_latency_state() == LatencyState::Normal
            || !self.can_acknowledge()
            || (self.is_head_member(session) && self.get_owned_head().is_some_and(is_needed))
    }

    /// Returns whether a full backlog holds new writes back, and ends the sessions for which it must
    /// not.
    pub fn poll_full_backlogs(&mut self) -> bool {
        let mut must_wait = false;
        for index in 0..self.sessions.len() {
            if !self.sessions[index].get_open().is_some_and(|open| open.backlog.is_full()) {
                continue;
            }
            if self.is_awaited(&self.sessions[index]) {
                must_wait = true;
            } else {
                self.fail_session(index, SessionFailure::BacklogFull);
            }
        }
        must_wait
    }

    /// Returns for how long a replica that requests wait for may stay silent.
    pub fn get_failure_timeout(&self) -> Duration {
        let adaptive = (self.window.get_mean_latency() * LATENCY_MULTIPLE).min(MAX_FAILURE_TIMEOUT);
        let eject_timeout = self.context.config.eject_timeout;
        adaptive.max((eject_timeout * FAILURE_MULTIPLE).min(MIN_FAILURE_TIMEOUT)).max(eject_timeout)
    }

    /// The replicas share the gateway's link, so a queue at any of them can delay each.
    pub fn get_tolerated_lag(&self) -> Duration {
        self.sessions.iter().map(|it| it.health.tolerated_lag).max().unwrap_or_default()
    }

    /// Returns whether no generation can be formed without the follower or resync target in `session`.
    pub fn is_required(&self, session: &ReplicaSession) -> bool {
        let other_count =
            self.count_racks(|it| it.node != session.node && it.get_writable_follower().is_some());
        session.get_open().is_some_and(|open| !open.is_idle() && !open.is_full)
            && other_count < self.record.get_stored().specification.min_write_replicas
    }

    /// Returns the lag that ends the session of a replica that requests wait for. The mean latency
    /// adapts only to acknowledged writes, so it cannot help a replica that the first one needs.
    pub fn get_awaited_timeout(&self, session: &ReplicaSession) -> Duration {
        let timeout = self.get_failure_timeout() * REQUIRED_REPLICA_MULTIPLE;
        if self.is_required(session) { timeout.max(session.min_required_timeout) } else { timeout }
    }

    pub fn find_session(&self, id: SessionId) -> Option<usize> {
        self.sessions.iter().position(|session| session.id == id)
    }

    /// Returns the open session with exactly this node process.
    pub fn find_open(&self, member: &Member) -> Option<&RemoteReplica> {
        self.sessions
            .iter()
            .filter_map(ReplicaSession::get_open)
            .find(|open| open.member == *member)
    }

    pub fn handle_opened(&mut self, index: usize, reply: OwnerReply) -> Result<(), SessionFailure> {
        let OwnerReply::Opened { member, summary, stream_sequence, is_full } = reply else {
            return Err(SessionFailure::InvalidReply);
        };
        // Comparing a long lineage with a verified one is much faster than hashing it.
        let mut open_sessions = self.sessions.iter().filter_map(ReplicaSession::get_open);
        let is_authentic = open_sessions.any(|open| open.summary.lineage == summary.lineage)
            || summary.lineage.is_authentic();
        let session = &mut self.sessions[index];
        if member.node != session.node
            || !is_authentic
            || (summary.lineage.get_last().is_none() && summary.sequence > Sequence::ZERO)
            || summary.prepared.as_ref().is_some_and(|entry| !summary.lineage.can_append(entry))
        {
            return Err(SessionFailure::InvalidReply);
        }
        let record = self.record.get_stored();
        if let Some(epoch) = find_unverified_resync_epoch(record, &member, &summary) {
            self.min_scrub_epoch = self.min_scrub_epoch.max(epoch.get_next());
            // A pending request suffices, because no scrub from before that epoch is resumed.
            self.required_scrub_request =
                record.specification.scrub_request.max(record.status.last_scrub.request + 1);
        }
        let operation_number = self.record.get_next_operation_number();
        let open = RemoteReplica::new(
            member,
            *summary,
            stream_sequence,
            is_full,
            operation_number,
            self.context.get_time(),
        );
        session.state = SessionState::Open(Box::new(open));
        self.context.request_control();
        Ok(())
    }

    /// Ends a session after a fault, and reopens it after a delay.
    pub fn fail_session(&mut self, index: usize, cause: SessionFailure) {
        if self.get_reader(&self.sessions[index]).is_some() {
            self.clear_bitmaps();
        }
        if let SessionFailure::Lagged(timeout) = cause
            && self.is_required(&self.sessions[index])
        {
            self.sessions[index].min_required_timeout =
                (timeout * 2).min(MAX_FAILURE_TIMEOUT * REQUIRED_REPLICA_MULTIPLE);
        }
        let is_member = self.is_head_member(&self.sessions[index]);
        let session = &mut self.sessions[index];
        let node = session.node.clone();
        match session.get_role() {
            Some(Role::Following) if is_member => {
                session.rejoin.note_ejection(self.context.get_time());
                self.context.report_event(Event::Ejected { node, cause: cause.clone() });
            }
            Some(Role::Resyncing(_)) => {
                self.context.report_event(Event::ResyncFailed { node, cause: cause.clone() });
            }
            _ => {}
        }
        if matches!(cause, SessionFailure::Node(NodeError::DiskFull) | SessionFailure::BacklogFull)
        {
            session.rejoin.record_failed_attempt(self.context.get_time(), session.failure_count);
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
    pub fn restart_session(&mut self, index: usize) {
        self.end_session(index, None, Duration::ZERO);
    }

    fn end_session(&mut self, index: usize, failure: Option<SessionFailure>, delay: Duration) {
        if failure != Some(SessionFailure::LinkFailed) {
            self.send_close(index);
        }
        let session = &mut self.sessions[index];
        let was_following = session.get_follower().is_some();
        if matches!(session.get_role(), Some(Role::Resyncing(_))) {
            session.resync_interruption_time = Some(self.context.get_time());
        }
        session.failure = failure;
        session.state = SessionState::Closed { reopen_time: self.context.get_time() + delay };
        let id = session.id;
        self.ended_sessions.push_back(id);
        if was_following {
            self.fail_resyncs_from(id);
        }
        self.context.request_control();
    }

    /// No later request can announce an acknowledgement to that replica, so this one does.
    pub fn send_close(&mut self, index: usize) {
        if self.window.advances.is_advance_scheduled() {
            self.send_advance_to(index, None);
        }
        self.context.send_request(&self.sessions[index], OwnerRequest::Close);
    }

    /// Ends the resyncs that still read from `source`, a follower whose session has ended.
    fn fail_resyncs_from(&mut self, source: SessionId) {
        for index in 0..self.sessions.len() {
            if let Some(Role::Resyncing(stream)) = self.sessions[index].get_role()
                && stream.sources.iter().any(|entry| entry.session == source)
                && !stream.is_copied
            {
                self.fail_session(index, SessionFailure::SourceLost);
            }
        }
    }

    /// Keeps one session per assigned replica, open and at the volume's size.
    pub fn update_sessions(&mut self) {
        self.unreported_files
            .remove_files(self.record.get_stored().status.discarded_writes.get_files());
        for index in (0..self.sessions.len()).rev() {
            if self.record.get_stored().find_assignment(&self.sessions[index].node).is_none() {
                self.restart_session(index);
                self.sessions.remove(index);
            }
        }
        for assignment in &self.record.get_stored().membership.assignments {
            if self.sessions.iter().all(|session| session.node != assignment.node) {
                self.sessions.push(ReplicaSession::new(
                    assignment.node.clone(),
                    self.context.config.eject_timeout,
                    self.context.get_time(),
                ));
            }
        }
        for index in 0..self.sessions.len() {
            match self.sessions[index].state {
                SessionState::Closed { .. }
                    if self.sessions[index].is_suspended && self.can_spare_replica() => {}
                SessionState::Closed { reopen_time } if reopen_time <= self.context.get_time() => {
                    self.open_session(index);
                }
                SessionState::Closed { reopen_time } => self.context.schedule_control(reopen_time),
                SessionState::Opening { deadline } => _ = self.context.poll_deadline(deadline),
                _ => {}
            }
        }
        self.resize_replicas();
        self.send_settings();
    }

    fn open_session(&mut self, index: usize) {
        let deadline = self.context.get_time() + self.context.config.takeover_timeout;
        self.context.schedule_control(deadline);
        let number = self.context.allocate_attempt_number();
        let (session, record) = (&mut self.sessions[index], self.record.get_stored());
        session.id = SessionId { owner_id: self.context.owner.id, number };
        session.state = SessionState::Opening { deadline };
        (session.is_space_low, session.is_space_exhausted, session.is_stopping) =
            Default::default();
        session.settings_version = record.get_settings_version();
        let request = OwnerRequest::Open {
            volume: record.volume,
            label: record.build_label(),
            epoch: record.membership.epoch,
            intact_snapshots: IntactSnapshots::from_record(record).map(Box::new),
        };
        self.context.send_request(session, request);
    }

    fn send_settings(&mut self) {
        let record = self.record.get_stored();
        let version = record.get_settings_version();
        for session in self.sessions.iter_mut().filter(|it| it.settings_version != version) {
            if let Some(settings) = session.get_open().and_then(|_| record.build_settings()) {
                session.settings_version = version;
                self.context.send_request(session, OwnerRequest::SetSettings(settings));
            }
        }
    }

    fn resize_replicas(&mut self) {
        let size_bytes = self.record.get_stored().volume.size_bytes;
        for session in &mut self.sessions {
            if let Some(open) = session.get_open_mut().filter(|open| open.size_bytes < size_bytes) {
                open.size_bytes = size_bytes;
                self.context.send_request(session, OwnerRequest::Resize { size_bytes });
            }
            if let Some(area) = self.record.get_stored().volume.snapshot_area
                && let Some(open) = session.get_open_mut().filter(|open| !open.has_snapshot_area)
            {
                open.has_snapshot_area = true;
                self.context.send_request(session, OwnerRequest::AddSnapshotArea(area));
            }
        }
    }

    /// Advances the members' bitmaps as far as possible before one of them leaves. They then show
    /// exactly what it has missed, which may be the only proof that its other blocks are current.
    pub fn clear_bitmaps(&mut self) {
        let base_limit = self.find_base_limit();
        self.send_advance(base_limit);
        // The bitmap has two sets, and an `Advance` clears one.
        if base_limit.is_some() {
            self.send_advance(base_limit);
        }
    }

    /// No bitmap is cleared while `is_changing`, which means that a generation is proposed.
    pub fn send_due_advances(&mut self, is_changing: bool) {
        match self.window.advances.poll_advance(&mut self.context) {
            Some(DueAdvance::WithWrite) if !is_changing => {
                if let Some(base_limit) = self.find_base_limit() {
                    self.send_advance(Some(base_limit));
                }
            }
            Some(DueAdvance::Idle) if !is_changing => self.clear_bitmaps(),
            Some(DueAdvance::Idle) => {
                self.send_advance(None);
                self.window.advances.schedule_advance(self.context.get_time());
            }
            Some(DueAdvance::WithWrite) | None => {}
        }
    }

    /// Returns the sequence up to which the bitmaps may be cleared.
    fn find_base_limit(&self) -> Option<Sequence> {
        // The base waits for every assigned replica, so that an absent one keeps its cheap resync.
        let is_reached_by = |session: &ReplicaSession| {
            session.get_open().is_some_and(|open| match open.get_role() {
                Role::Following => self.is_head_member(session),
                Role::Idle => matches!(open.verdict, Verdict::Diverged(_)),
                _ => false,
            })
        };
        let acked_sequence = self.window.get_acked_sequence();
        let followers = self.sessions.iter().filter_map(ReplicaSession::get_follower);
        let common_sequence =
            followers.map(|open| open.durable_sequence).fold(acked_sequence, Sequence::min);
        let base_limit = self.sessions.iter().all(is_reached_by).then_some(common_sequence);
        // A member's former disk may hold the lost blocks, and only its peer dirty set proves them
        // current.
        let has_no_lost_blocks = self.record.get_stored().status.lost_blocks.extents.is_empty()
            && !self.record.get_stored().has_unverified_replacement();
        base_limit.filter(|_| has_no_lost_blocks)
    }

    fn send_advance(&mut self, base_limit: Option<Sequence>) {
        (0..self.sessions.len()).for_each(|index| self.send_advance_to(index, base_limit));
    }

    /// A resync target gets it too, since it may hold the only copy of a write after a rollback.
    fn send_advance_to(&mut self, index: usize, base_limit: Option<Sequence>) {
        let (session, acked_sequence) = (&self.sessions[index], self.window.get_acked_sequence());
        if self.owns_head() && session.get_open().is_some_and(|it| !it.is_full && !it.is_idle()) {
            let request = OwnerRequest::Advance { acked_sequence, base_limit };
            self.context.send_request(session, request);
        }
    }
}
