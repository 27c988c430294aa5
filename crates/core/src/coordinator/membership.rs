//! Generation changes: prepare on every new member, commit in the record, then activate.
//!
//! No write is sequenced from the proposal until its outcome is known.

use std::{sync::Arc, time::Duration};

use super::{
    interface::{Event, SessionFailure},
    resync::{finish_resync, request_save},
    selection::{list_candidates, select_members},
    session::{OpenSession, Role, Session},
    volume::OwnedVolume,
};
use crate::{
    classification::{Verdict, classify_replica, extract_ancestry, settle_prepared},
    id::Name,
    lineage::{ChangeReason, Generation, Lineage, Member},
    message::{OwnerRequest, SessionId},
    proof::find_unproven_fork,
};

/// A majority acknowledges writes without its third member. But that member is needed for a proof
/// after a restart, until a generation omits it.
const ABSENT_VOTER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Hash)]
struct Change {
    entry: Arc<Generation>,
    /// The sessions that were sent the entry.
    sessions: Vec<SessionId>,
    start_time: Duration,
    /// The swaps that have started since the state became `Committing`, including that one.
    swap_count: u64,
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
}

impl Membership {
    fn get_change(&self) -> Option<&Change> {
        match &self.state {
            State::Stable => None,
            State::Preparing(change) | State::Committing(change) => Some(change),
        }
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

    pub fn is_proposed_to(&self, session: &Session) -> bool {
        self.get_change().is_some_and(|change| change.sessions.contains(&session.id))
    }

    pub fn is_prepared_on(&self, open: &OpenSession) -> bool {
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
            State::Preparing(change) if head == Some(&*change.entry) => {
                State::Committing(Change { swap_count: 1, ..change })
            }
            State::Committing(change) => {
                State::Committing(Change { swap_count: change.swap_count + 1, ..change })
            }
            state => state,
        };
    }

    /// Notes that the last swap has no effect. The present head then keeps working, unless an
    /// earlier swap may still commit the entry.
    pub fn note_refusal(&mut self) {
        if !matches!(&self.state, State::Committing(change) if change.swap_count > 1) {
            self.state = State::Stable;
        }
    }

    /// Notes a later version of the record with the old head, which no earlier swap can replace.
    pub fn note_head_kept(&mut self) {
        self.state = match std::mem::take(&mut self.state) {
            State::Committing(change) => State::Preparing(change),
            state => state,
        };
    }

    pub fn abandon_change(&mut self) {
        assert!(self.get_unsettled_entry().is_none(), "the abandoned entry may be the head");
        self.state = State::Stable;
    }

    /// Classifies each replica that has not been changed since it answered.
    pub fn classify_sessions(&mut self, volume: &mut OwnedVolume) {
        let record = volume.record.get_stored();
        if self.ancestry.is_none() {
            let mut answers = volume.sessions.iter().filter_map(Session::get_open);
            self.ancestry = match record.head {
                Some(_) => answers.find_map(|open| extract_ancestry(record, &open.summary)),
                None => Some(Lineage::default()),
            };
        }
        let mut outdated_node = None;
        for session in &mut volume.sessions {
            let node = session.node.clone();
            let Some(open) = session.get_open_mut() else { continue };
            if matches!(open.role, Role::Following | Role::Resyncing(_)) {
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
    pub fn propose_members(&mut self, volume: &mut OwnedVolume) {
        let indexes = select_members(volume);
        let mut members: Vec<Member> = (indexes.iter())
            .filter_map(|&index| Some(volume.sessions[index].get_open()?.member.clone()))
            .collect();
        members.sort();
        let head = volume.record.get_stored().head.as_ref();
        let quorum = volume.record.get_stored().select_quorum(members.len());
        let is_head_current = match head.filter(|_| volume.owns_head()) {
            Some(head) if head.has_majority_quorum() => self.poll_majority_head(volume),
            head => head.is_some_and(|head| head.members == members && head.quorum == quorum),
        };
        if is_head_current {
            return self.finish_resyncs(volume);
        }
        // A commit that the metadata store does not answer blocks writes until it does. Without
        // one, an absent member can still return, and a working head keeps working.
        if volume.record.is_failing()
            || !volume.record.poll_refusal_end(&mut volume.context)
            || (volume.can_acknowledge() && !volume.record.probe_store(volume.context.get_time()))
        {
            return;
        }
        self.finish_resyncs(volume);
        if members.len() < volume.record.get_stored().min_write_replicas {
            return;
        }
        let head = volume.record.get_stored().head.clone();
        let is_new =
            |member: &Member| head.iter().all(|head| head.find_member(&member.node).is_none());
        let reason = match &head {
            None => ChangeReason::Created,
            Some(_) if members.iter().any(is_new) => ChangeReason::MemberAdded,
            Some(head) if members.len() < head.members.len() => ChangeReason::MemberRemoved,
            Some(head) if members != head.members => ChangeReason::MemberRestarted,
            Some(_) => ChangeReason::OwnerChanged,
        };
        let start_sequence = volume.window.get_issued_sequence();
        self.start_change(volume, head.as_ref(), start_sequence, &indexes, reason);
    }

    /// Returns whether a head with a majority quorum stays, since every change makes writes wait.
    fn poll_majority_head(&mut self, volume: &mut OwnedVolume) -> bool {
        let record = volume.record.get_stored();
        let head = record.head.as_ref().expect("this owner committed the head");
        let candidates = list_candidates(volume);
        let is_voter = |&index: &usize| {
            volume.sessions[index]
                .get_follower()
                .is_some_and(|open| head.members.contains(&open.member) && !open.was_resynced)
        };
        if record.select_quorum(head.members.len()) != head.quorum
            || !candidates.iter().all(is_voter)
        {
            return false;
        }
        if candidates.len() == head.members.len() {
            self.shrink_time = None;
            return true;
        }
        let time =
            *self.shrink_time.get_or_insert(volume.context.get_time() + ABSENT_VOTER_TIMEOUT);
        !volume.context.poll_deadline(time)
    }

    fn finish_resyncs(&self, volume: &mut OwnedVolume) {
        let ancestry = self.ancestry.as_ref().expect("a proof requires the ancestry");
        for index in list_candidates(volume) {
            let open =
                volume.sessions[index].get_open_mut().expect("a candidate's session is open");
            open.was_resynced |= matches!(open.role, Role::Resyncing(_));
            finish_resync(volume, index, ancestry);
        }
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
        if summary.resync_epoch >= Some(volume.record.get_stored().epoch) {
            return Err(PromotionError::DamagedDuringPromotion);
        }
        self.start_change(volume, Some(&parent), summary.sequence, &[index], ChangeReason::Forced);
        Ok(())
    }

    /// Each session has been sent every write up to `start_sequence`, which precede the entry.
    fn start_change(
        &mut self,
        volume: &mut OwnedVolume,
        parent: Option<&Generation>,
        start_sequence: u64,
        indexes: &[usize],
        reason: ChangeReason,
    ) {
        assert!(!self.is_changing(), "a change for reason={reason:?} overlaps another");
        let nonce = volume.context.owner.id.0 ^ volume.context.allocate_attempt_number();
        let sessions = || indexes.iter().map(|&index| &volume.sessions[index]);
        let members = sessions().filter_map(Session::get_open).map(|open| open.member.clone());
        let epoch = volume.record.get_stored().epoch;
        let entry =
            Generation::new(parent, start_sequence, epoch, members.collect(), reason, nonce)
                .with_quorum(volume.record.get_stored().select_quorum(indexes.len()));
        for session in sessions() {
            volume.context.send_request(session, OwnerRequest::Prepare(Box::new(entry.clone())));
        }
        let sessions = sessions().map(|session| session.id).collect();
        let start_time = volume.context.get_time();
        self.state = State::Preparing(Change {
            entry: Arc::new(entry),
            sessions,
            start_time,
            swap_count: 0,
        });
    }

    /// Abandons an uncommitted change that has lost a session, that waits for a replica that it can do
    /// without, or that is slow while a member of the head has returned.
    /// All its own members may be silent, and then none of them lags.
    pub fn abort_broken_change(&mut self, volume: &mut OwnedVolume) {
        let State::Preparing(change) = &self.state else { return };
        let is_open = |&id: &SessionId| {
            volume.find_session(id).is_some_and(|index| volume.sessions[index].get_open().is_some())
        };
        let has_returned = |session: &Session| {
            volume.is_head_member(session)
                && session.get_open().is_some_and(|open| open.verdict == Verdict::Pending)
        };
        let selected = select_members(volume);
        let is_left_out = |&index: &usize| !self.is_proposed_to(&volume.sessions[index]);
        let has_alternative = !change.entry.is_forced()
            && (selected.iter().any(is_left_out) || volume.sessions.iter().any(has_returned));
        let deadline = change.start_time + volume.get_failure_timeout();
        let is_blocking = |(index, session): (usize, &Session)| {
            self.is_proposed_to(session)
                && !selected.contains(&index)
                && session
                    .get_open()
                    .is_some_and(|open| open.is_stalled && !self.is_prepared_on(open))
        };
        if !change.sessions.iter().all(is_open)
            || volume.sessions.iter().enumerate().any(is_blocking)
            || (has_alternative && volume.context.poll_deadline(deadline))
        {
            self.state = State::Stable;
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
        let candidates = list_candidates(volume);
        for index in 0..volume.sessions.len() {
            let session = &mut volume.sessions[index];
            let is_prepared = sessions.contains(&session.id);
            let Some(open) = session.get_open_mut() else { continue };
            match open.role {
                Role::Following if is_prepared => {
                    open.was_resynced = false;
                    if std::mem::take(&mut open.is_trailing) {
                        volume
                            .context
                            .report_event(Event::ReplayFinished { node: session.node.clone() });
                    }
                    volume.context.send_request(session, OwnerRequest::Activate(entry.id));
                }
                Role::Following if candidates.contains(&index) => {
                    if parent.is_some_and(|parent| parent.members.contains(&open.member)) {
                        open.is_trailing = true;
                        let cause = if session.slowness.is_some() {
                            SessionFailure::SlowNode
                        } else {
                            SessionFailure::Lagged(session.eject_timeout)
                        };
                        volume
                            .context
                            .report_event(Event::Ejected { node: session.node.clone(), cause });
                    }
                    let entry = Box::new(Generation::clone(&entry));
                    volume.context.send_request(session, OwnerRequest::AppendGeneration(entry));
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
        volume.window.restart_advancing();
        entry
    }
}
