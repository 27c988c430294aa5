//! Generation changes: prepare on every follower, commit in the record, then activate.
//!
//! The entry travels in the stream of writes. An owner that committed the head keeps sequencing
//! writes behind it, and acknowledges those that the quorums of both generations have stored.

use std::{sync::Arc, time::Duration};

use super::{
    abandonment::Abandonments,
    interface::{Event, SessionFailure},
    latency::set_stalled,
    planner::{self, Plan},
    quorum,
    replica::{RemoteReplica, Role},
    resync::{finish_resync, request_save},
    roles,
    selection::{list_candidate_indexes, list_candidates, list_selected_indexes},
    session::{LatencyState, ReplicaSession},
    volume::OwnedVolume,
};
use crate::{
    classification::{
        Divergence, Verdict, classify_replica, extract_ancestry, select_promotion_reason,
        settle_prepared,
    },
    counter::Sequence,
    id::Name,
    lineage::{ChangeReason, Generation, Lineage, Member, WriteQuorum},
    message::{OwnerRequest, SessionId},
    proof::find_unproven_fork,
};

/// A majority acknowledges writes without its third member. But that member is needed for a proof
/// after a restart, until a generation omits it.
const ABSENT_VOTER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a working head waits for a replica to store the end of its resync, before adding it anyway.
const FINISH_TIMEOUT: Duration = Duration::from_secs(2);

/// How long writes wait for a new member's backlog.
const MAX_JOIN_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Hash)]
struct Change {
    entry: Arc<Generation>,
    /// The sessions that were sent the entry, as members or not.
    sessions: Vec<SessionId>,
    start_time: Duration,
    /// When the head's members had all prepared an entry that only adds members.
    join_wait_start: Option<Duration>,
}

#[derive(Clone, Default, Hash)]
enum State {
    #[default]
    Stable,
    /// No outstanding compare-and-swap can make the entry the head, so the change may be abandoned.
    Preparing(Change),
    /// A compare-and-swap that makes the entry the head may have succeeded, or may still.
    Committing(Change),
}

#[derive(Debug, thiserror::Error)]
pub enum PromotionError {
    #[error("it is blank")]
    Blank,
    #[error("its node does not answer")]
    Unreachable,
    #[error("it is not assigned to this volume")]
    NotAssigned,
    #[error("its node found damaged files during the promotion; check `mirrorvol volume status`")]
    DamagedDuringPromotion,
}

#[derive(Clone, Default, Hash)]
pub struct Membership {
    state: State,
    /// The head's ancestry, once a replica has supplied it.
    ancestry: Option<Lineage>,
    /// When to remove the absent member of a head with a majority quorum.
    shrink_time: Option<Duration>,
    /// The sessions with an unanswered `FinishResync`, and its deadline.
    finishing_sessions: Vec<(SessionId, Duration)>,
    /// The acked sequence that the resynced replicas must store by a deadline, before they are added.
    lag_check: Option<(Sequence, Duration)>,
    pub abandonments: Abandonments,
}

impl Membership {
    fn get_change(&self) -> Option<&Change> {
        match &self.state {
            State::Stable => None,
            State::Preparing(change) | State::Committing(change) => Some(change),
        }
    }

    pub fn get_ancestry(&self) -> Option<&Lineage> {
        self.ancestry.as_ref()
    }

    pub fn is_changing(&self) -> bool {
        self.get_change().is_some()
    }

    pub fn get_proposal(&self) -> Option<&Generation> {
        self.get_change().map(|change| &*change.entry)
    }

    /// Returns the proposed entry while the outcome of its commit is unknown.
    pub fn get_unsettled_entry(&self) -> Option<&Arc<Generation>> {
        match &self.state {
            State::Committing(change) => Some(&change.entry),
            State::Stable | State::Preparing(_) => None,
        }
    }

    pub fn get_proposed_entry(&self) -> Option<&Arc<Generation>> {
        self.get_change().map(|change| &change.entry)
    }

    /// Returns whether the session is that of a member of the proposed entry, and was sent it.
    pub fn is_proposed_to(&self, session: &ReplicaSession) -> bool {
        self.get_change().is_some_and(|change| {
            change.sessions.contains(&session.id)
                && change.entry.find_member(&session.node).is_some()
        })
    }

    pub fn is_prepared_on(&self, open: &RemoteReplica) -> bool {
        self.get_proposal().is_some_and(|entry| open.prepared_id == Some(entry.id))
    }

    /// Returns the entry to commit, once it is durable on all its members.
    pub fn get_committable_entry(&self, volume: &OwnedVolume) -> Option<&Generation> {
        let is_prepared = |member: &Member| {
            volume.find_open(member).is_some_and(|open| self.is_prepared_on(open))
        };
        let is_commit_sent = matches!(self.state, State::Committing(_));
        self.get_proposal().filter(|entry| is_commit_sent || entry.members.iter().all(is_prepared))
    }

    /// Notes a compare-and-swap that writes `head`.
    pub fn note_swap(&mut self, head: Option<&Generation>) {
        self.state = match std::mem::take(&mut self.state) {
            State::Preparing(change) if head == Some(&*change.entry) => State::Committing(change),
            state => state,
        };
    }

    /// Notes that no swap has committed the entry, and none will. The present head keeps working.
    pub fn note_refusal(&mut self, volume: &mut OwnedVolume) {
        self.note_head_kept();
        self.abandon_change(volume);
    }

    /// Notes a later version of the record with the old head, which no earlier swap can replace.
    pub fn note_head_kept(&mut self) {
        self.state = match std::mem::take(&mut self.state) {
            State::Committing(change) => State::Preparing(change),
            state => state,
        };
    }

    pub fn abandon_change(&mut self, volume: &mut OwnedVolume) {
        assert!(self.get_unsettled_entry().is_none(), "the abandoned entry may be the head");
        let State::Preparing(change) = std::mem::take(&mut self.state) else { return };
        // No write follows a new owner's entry. A torn generation 1 is all that a rebuild can find.
        if !volume.owns_head() {
            return;
        }
        for index in 0..volume.sessions.len() {
            let session = &volume.sessions[index];
            if change.sessions.contains(&session.id) && session.get_follower().is_some() {
                self.abandonments.send_request(volume, index, change.entry.start_sequence);
            }
        }
    }

    /// Lets the members whose sessions were interrupted store writes again during an unsettled commit.
    pub fn resume_members(&mut self, volume: &mut OwnedVolume) {
        if self.get_unsettled_entry().is_none() || !volume.owns_head() {
            return;
        }
        self.classify_sessions(volume);
        if let State::Committing(change) = &mut self.state
            && volume.record.is_serving()
        {
            change.sessions.retain(|&id| volume.find_session(id).is_some());
            let resumed = roles::resume_members(volume, &mut self.abandonments, &change.entry);
            change.sessions.extend(resumed);
        }
    }

    pub fn note_finished_resync(&mut self, session: SessionId) {
        self.finishing_sessions.retain(|&(id, _)| id != session);
    }

    /// Classifies each replica that has not been changed since it answered.
    pub fn classify_sessions(&mut self, volume: &mut OwnedVolume) {
        let record = volume.record.get_stored();
        if self.ancestry.is_none() {
            let mut answers = volume.sessions.iter().filter_map(ReplicaSession::get_open);
            self.ancestry = match record.membership.head {
                Some(_) => answers.find_map(|open| extract_ancestry(record, &open.summary)),
                None => Some(Lineage::default()),
            };
        }
        let mut outdated_node = None;
        for session in &mut volume.sessions {
            let node = session.node.clone();
            let Some(open) = session.get_open_mut() else { continue };
            if !open.is_idle() || open.verdict == Verdict::Diverged(Divergence::UnprovenWrites) {
                continue;
            }
            let is_activated = settle_prepared(record, self.ancestry.as_ref(), &mut open.summary);
            let id = open.summary.lineage.get_last_id();
            let verdict =
                classify_replica(record, self.ancestry.as_ref(), &open.member, &open.summary);
            let unproven_fork = (self.ancestry.as_ref())
                .filter(|_| matches!(verdict, Verdict::Behind { .. }))
                .and_then(|ancestry| find_unproven_fork(ancestry, &open.summary));
            if std::mem::replace(&mut open.verdict, verdict) != verdict {
                volume.context.report_event(Event::Classified { node: node.clone(), verdict });
            }
            if is_activated {
                volume.context.send_request(session, OwnerRequest::Activate(id));
            }
            if let Some(fork_sequence) = unproven_fork {
                request_save(&mut volume.context, session, fork_sequence);
            }
            if verdict == Verdict::MetadataOutdated {
                outdated_node = Some(node);
            }
        }
        if let Some(node) = outdated_node {
            volume.record.halt_as_outdated(node, &mut volume.context);
        }
    }

    /// Starts a change if the replicas that can be members are not the head's members.
    pub fn propose_members(&mut self, volume: &mut OwnedVolume, last_swap_latency: Duration) {
        let Some(planner::Change { indexes, reason }) = self.poll_plan(volume) else {
            return self.finish_resyncs(volume);
        };
        // While a commit is unsettled, writes need both quorums, and no resync can start. A removal
        // adds no requirement, but a short stall has ended before a slow store answers.
        let is_store_slow = last_swap_latency > volume.get_failure_timeout();
        let needs_probe =
            volume.can_acknowledge() && (is_store_slow || !is_removal(volume, &indexes));
        if volume.record.is_failing()
            || volume.has_unverified_member()
            || !volume.record.poll_refusal_end(&mut volume.context)
            || (needs_probe && !volume.record.probe_store(volume.context.get_time()))
        {
            return;
        }
        self.finish_resyncs(volume);
        let nodes = indexes.iter().map(|&index| &volume.sessions[index].node);
        if !volume.record.get_stored().has_min_write_racks(nodes)
            || self.await_finished_resyncs(volume, &indexes)
        {
            return;
        }
        let head = volume.record.get_stored().membership.head.clone();
        let start_sequence = volume.window.get_issued_sequence();
        self.start_change(volume, head.as_ref(), start_sequence, &indexes, reason);
    }

    /// Returns the planned change, once it is due.
    fn poll_plan(&mut self, volume: &mut OwnedVolume) -> Option<planner::Change> {
        match planner::plan_change(volume.record.get_stored(), &list_candidates(volume)) {
            Plan::Keep => {
                self.shrink_time = None;
                None
            }
            Plan::Shrink(change) => {
                let now = volume.context.get_time();
                let time = *self.shrink_time.get_or_insert(now + ABSENT_VOTER_TIMEOUT);
                volume.context.poll_deadline(time).then_some(change)
            }
            Plan::Change(change) => Some(change),
        }
    }

    fn finish_resyncs(&mut self, volume: &mut OwnedVolume) {
        let ancestry = self.ancestry.as_ref().expect("a proof requires the ancestry");
        self.finishing_sessions.retain(|&(id, _)| volume.find_session(id).is_some());
        for index in list_candidate_indexes(volume) {
            if volume.sessions[index].get_follower().is_none() {
                finish_resync(volume, index, ancestry);
                let deadline = volume.context.get_time() + FINISH_TIMEOUT;
                self.finishing_sessions.push((volume.sessions[index].id, deadline));
            }
        }
    }

    /// Returns whether a working head keeps a change with the sessions at `indexes` waiting. Writes
    /// behind the entry would otherwise wait for a new member's backlog and for its `FinishResync`.
    fn await_finished_resyncs(&mut self, volume: &mut OwnedVolume, indexes: &[usize]) -> bool {
        let is_delaying_writes = |session: &ReplicaSession| {
            volume.is_head_member(session) && session.get_latency_state() != LatencyState::Normal
        };
        if !volume.can_acknowledge() || volume.sessions.iter().any(is_delaying_writes) {
            return false;
        }
        let is_selected = |id| volume.find_session(id).is_some_and(|it| indexes.contains(&it));
        let deadlines = self.finishing_sessions.iter().filter(|it| is_selected(it.0));
        deadlines.map(|it| it.1).max().is_some_and(|it| !volume.context.poll_deadline(it))
            || !self.poll_lag_check(volume, indexes)
    }

    /// Returns whether the resynced replicas at `indexes` lag by less than would eject a member, or
    /// would join a majority, which does not wait for them.
    fn poll_lag_check(&mut self, volume: &mut OwnedVolume, indexes: &[usize]) -> bool {
        if volume.record.get_stored().select_quorum(indexes.len()) == WriteQuorum::Majority {
            return true;
        }
        let (now, acked_sequence) = (volume.context.get_time(), volume.window.get_acked_sequence());
        let resynced = indexes.iter().map(|&index| &volume.sessions[index]).filter_map(|session| {
            let open = session.get_open().filter(|open| open.was_resynced())?;
            Some((open.durable_sequence, session.health.base_timeout))
        });
        let Some((durable_sequence, timeout)) = resynced.min() else { return true };
        // A control pass can be late, but a check from an earlier change proves nothing.
        let check = self.lag_check.take().filter(|&(_, deadline)| now < deadline + timeout);
        if durable_sequence >= check.map_or(acked_sequence, |(sequence, _)| sequence) {
            return true;
        }
        let check = check.filter(|&(_, deadline)| now < deadline);
        let (_, deadline) =
            *self.lag_check.insert(check.unwrap_or((acked_sequence, now + timeout)));
        volume.context.schedule_control(deadline);
        false
    }

    /// Starts the forced generation, whose parent is the last one of the replica on `node`.
    pub fn propose_promotion(
        &mut self,
        volume: &mut OwnedVolume,
        node: &Name,
    ) -> Result<(), PromotionError> {
        let index = volume.sessions.iter().position(|session| session.node == *node);
        let index = index.ok_or(PromotionError::NotAssigned)?;
        let summary =
            &volume.sessions[index].get_open().ok_or(PromotionError::Unreachable)?.summary;
        let parent = summary.lineage.get_last().ok_or(PromotionError::Blank)?.clone();
        // Activation clears only a `resync_epoch` below the entry's epoch, so this replica would be
        // the head's only member and could never be proven.
        if summary.resync_epoch >= Some(volume.record.get_stored().membership.epoch) {
            return Err(PromotionError::DamagedDuringPromotion);
        }
        let reason = select_promotion_reason(summary);
        self.start_change(volume, Some(&parent), summary.sequence, &[index], reason);
        Ok(())
    }

    /// Sends the entry to the sessions at `indexes`, which are its members, and to all other followers.
    fn start_change(
        &mut self,
        volume: &mut OwnedVolume,
        parent: Option<&Generation>,
        start_sequence: Sequence,
        indexes: &[usize],
        reason: ChangeReason,
    ) {
        assert!(!self.is_changing(), "a change for reason={reason:?} overlaps another");
        let entry = volume.build_entry(parent, start_sequence, indexes, reason);
        let mut sessions = Vec::new();
        for (index, session) in volume.sessions.iter().enumerate() {
            if indexes.contains(&index) || session.get_writable_follower().is_some() {
                volume
                    .context
                    .send_request(session, OwnerRequest::Prepare(Box::new(entry.clone())));
                sessions.push(session.id);
            }
        }
        let start_time = volume.context.get_time();
        self.state = State::Preparing(Change {
            entry: Arc::new(entry),
            sessions,
            start_time,
            join_wait_start: None,
        });
    }

    /// Marks the new members for which a working head has waited for `MAX_JOIN_WAIT`. Their nodes'
    /// notices keep them from stalling by themselves.
    fn stall_late_joiners(&mut self, volume: &mut OwnedVolume) {
        let is_prepared = |session: &ReplicaSession| {
            self.is_proposed_to(session)
                && session.get_open().is_some_and(|open| self.is_prepared_on(open))
        };
        let mut head_members = volume.sessions.iter().filter(|it| volume.is_head_member(it));
        if !volume.can_acknowledge() || !head_members.all(is_prepared) {
            return;
        }
        let late_indexes = Vec::from_iter((0..volume.sessions.len()).filter(|&index| {
            self.is_proposed_to(&volume.sessions[index]) && !is_prepared(&volume.sessions[index])
        }));
        let State::Preparing(change) = &mut self.state else { return };
        let start_time = *change.join_wait_start.get_or_insert(volume.context.get_time());
        if !late_indexes.is_empty() && volume.context.poll_deadline(start_time + MAX_JOIN_WAIT) {
            late_indexes.into_iter().for_each(|index| set_stalled(volume, index, true));
        }
    }

    /// Abandons an uncommitted change that has lost a member, that waits for a replica that it can do
    /// without, that ejects one that has recovered, or that is slow while a member of the head has
    /// returned. All its own members may be silent, and then none of them lags.
    /// It also abandons a change to a majority quorum that the record no longer selects.
    pub fn abort_broken_change(&mut self, volume: &mut OwnedVolume) {
        self.stall_late_joiners(volume);
        let State::Preparing(change) = &self.state else { return };
        let is_open_member = |session: &&ReplicaSession| {
            self.is_proposed_to(session) && session.get_open().is_some()
        };
        let has_lost_member =
            volume.sessions.iter().filter(is_open_member).count() < change.entry.members.len();
        let has_returned = |session: &ReplicaSession| {
            volume.is_head_member(session)
                && session.get_open().is_some_and(|open| open.verdict == Verdict::Pending)
        };
        let selected = list_selected_indexes(volume);
        let mut left_out = (selected.iter().map(|&index| &volume.sessions[index]))
            .filter(|session| !self.is_proposed_to(session));
        let has_alternative = !change.entry.is_forced()
            && (left_out.clone().next().is_some() || volume.sessions.iter().any(has_returned));
        let is_needless = volume.can_acknowledge()
            && change.entry.reason == ChangeReason::MemberRemoved
            && left_out.any(|session| volume.is_head_member(session));
        let deadline = change.start_time + volume.get_failure_timeout();
        let is_blocking = |(index, session): (usize, &ReplicaSession)| {
            self.is_proposed_to(session)
                && !change.entry.is_forced()
                && !selected.contains(&index)
                && matches!(session.get_latency_state(), LatencyState::Slow | LatencyState::Stalled)
        };
        // `volume quorum NAME all` may already have succeeded on account of the present head.
        let has_revoked_quorum = change.entry.has_majority_quorum()
            && volume.record.get_stored().specification.write_quorum != change.entry.quorum;
        if has_lost_member
            || is_needless
            || has_revoked_quorum
            || volume.sessions.iter().enumerate().any(is_blocking)
            || (has_alternative && volume.context.poll_deadline(deadline))
        {
            self.abandon_change(volume);
        }
    }

    /// Handles the commit of the proposed entry, which is now the record's head, and returns it.
    pub fn activate_change(&mut self, volume: &mut OwnedVolume) -> Arc<Generation> {
        let (State::Preparing(change) | State::Committing(change)) =
            std::mem::take(&mut self.state)
        else {
            panic!("a generation was committed without a proposal");
        };
        let Change { entry, sessions, .. } = change;
        let parent = self.ancestry.as_ref().and_then(Lineage::get_last);
        let candidates = list_candidate_indexes(volume);
        for index in 0..volume.sessions.len() {
            let session = &mut volume.sessions[index];
            let is_prepared = sessions.contains(&session.id);
            let is_member = entry.find_member(&session.node).is_some();
            let Some(open) = session.get_open_mut() else { continue };
            match open.get_role() {
                Role::Following if is_prepared && is_member => {
                    let was_trailing = open.is_trailing();
                    open.record_join();
                    if was_trailing {
                        volume
                            .context
                            .report_event(Event::ReplayFinished { node: session.node.clone() });
                    }
                    volume.context.send_request(session, OwnerRequest::Activate(entry.id));
                }
                Role::Following if is_prepared && candidates.contains(&index) => {
                    if parent.is_some_and(|parent| parent.members.contains(&open.member)) {
                        open.record_ejection();
                        let cause = if session.is_stopping {
                            SessionFailure::Stopping
                        } else if session.health.slowness.is_some() {
                            SessionFailure::SlowNode
                        } else {
                            SessionFailure::Lagged(session.health.base_timeout)
                        };
                        volume
                            .context
                            .report_event(Event::Ejected { node: session.node.clone(), cause });
                    }
                    volume.context.send_request(session, OwnerRequest::Activate(entry.id));
                }
                Role::Following => volume.restart_session(index),
                // The promoted replica, which classification activates.
                _ if is_prepared => open.summary.prepared = Some(Generation::clone(&entry)),
                _ => {}
            }
        }
        if entry.is_forced() {
            self.ancestry = None;
        } else {
            let ancestry = self.ancestry.as_mut().expect("a proof requires the ancestry");
            ancestry.append_generation(Generation::clone(&entry));
        }
        self.shrink_time = None;
        volume.window.advances.schedule_advance(volume.context.get_time());
        entry
    }
}

/// Returns whether the sessions at `indexes` store every write that the head can acknowledge.
fn is_removal(volume: &OwnedVolume, indexes: &[usize]) -> bool {
    let members = indexes.iter().filter_map(|&it| Some(&volume.sessions[it].get_open()?.member));
    let head = volume.record.get_stored().membership.head.as_ref();
    head.is_some_and(|head| quorum::includes_quorum(head, members))
}
