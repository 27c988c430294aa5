//! Generation changes: prepare on every new member, commit in the record, then activate.
//!
//! No write is sequenced from the proposal until its outcome is known.

use std::{sync::Arc, time::Duration};

use super::{
    CloseReason, Coordinator, Event,
    session::{Role, Session},
};
use crate::{
    classification::Verdict,
    lineage::{ChangeReason, Generation, Member},
    message::{OwnerRequest, SessionId},
    record::REPLICA_COUNT,
};

#[derive(Clone, Hash)]
pub struct Change {
    pub entry: Generation,
    /// The sessions that were sent the entry.
    pub sessions: Vec<SessionId>,
    /// A compare-and-swap that makes the entry the head may have succeeded, or may still.
    pub is_commit_sent: bool,
    start_time: Duration,
}

impl Coordinator {
    /// Returns whether every member of a head that this owner committed can store writes.
    pub(super) fn can_acknowledge(&self) -> bool {
        let record = &self.stored.record;
        let is_storing = |member: &Member| {
            let mut followers = self.sessions.iter().filter_map(Session::get_writable_follower);
            followers.any(|follower| follower.member == *member)
        };
        self.owns_head()
            && record.head.as_ref().is_some_and(|head| {
                head.members.len() >= record.min_write_replicas
                    && head.members.iter().all(is_storing)
            })
    }

    pub(super) fn count_writable_followers(&self) -> usize {
        self.sessions.iter().filter_map(Session::get_writable_follower).count()
    }

    fn can_be_member(session: &Session) -> bool {
        session.get_writable_follower().is_some()
            || matches!(session.get_role(), Some(Role::Resyncing(stream)) if stream.is_copied)
    }

    /// Returns whether the replica is retiring and enough others can be members without it.
    pub(super) fn is_surplus(&self, session: &Session) -> bool {
        let is_retiring = |session: &Session| {
            self.stored.record.find_assignment(&session.node).is_none_or(|entry| entry.is_retiring)
        };
        let staying = self.sessions.iter().filter(|other| !is_retiring(other));
        is_retiring(session)
            && staying.filter(|other| Self::can_be_member(other)).count() >= REPLICA_COUNT
    }

    /// Starts a change if the replicas that can be members are not the head's members.
    pub(super) fn propose_members(&mut self) {
        let indexes: Vec<usize> = (0..self.sessions.len())
            .filter(|&index| {
                let session = &self.sessions[index];
                Self::can_be_member(session) && !self.is_surplus(session)
            })
            .collect();
        let mut members: Vec<Member> = (indexes.iter())
            .filter_map(|&index| Some(self.sessions[index].get_open()?.member.clone()))
            .collect();
        members.sort();
        let head = self.stored.record.head.as_ref();
        if self.owns_head() && head.is_some_and(|head| head.members == members) {
            return indexes.iter().for_each(|&index| self.finish_resync(index));
        }
        // A commit that the metadata store does not answer blocks writes until it does. Without
        // one, an absent member can still return, and a working head keeps working.
        if self.record_access.is_failing() || (self.can_acknowledge() && !self.probe_record()) {
            return;
        }
        indexes.iter().for_each(|&index| self.finish_resync(index));
        if members.len() < self.stored.record.min_write_replicas {
            return;
        }
        let head = self.stored.record.head.clone();
        let is_new =
            |member: &Member| head.iter().all(|head| head.find_member(&member.node).is_none());
        let reason = match &head {
            None => ChangeReason::Created,
            Some(_) if members.iter().any(is_new) => ChangeReason::MemberAdded,
            Some(head) if members.len() < head.members.len() => ChangeReason::MemberRemoved,
            Some(head) if members != head.members => ChangeReason::MemberRestarted,
            Some(_) => ChangeReason::OwnerChanged,
        };
        self.start_change(head.as_ref(), self.window.get_issued_sequence(), &indexes, reason);
    }

    /// Starts the forced generation, whose parent is the promoted replica's last one.
    pub(super) fn propose_promotion(&mut self) {
        let Some(node) = self.promotion.clone().filter(|_| !self.is_collecting_answers()) else {
            return;
        };
        let index = self.sessions.iter().position(|session| session.node == node);
        let open = index.and_then(|index| Some((index, self.sessions[index].get_open()?)));
        let reason = match open {
            Some((index, open)) => match open.summary.lineage.get_last().cloned() {
                Some(parent) => {
                    let sequence = open.summary.sequence;
                    return self.start_change(
                        Some(&parent),
                        sequence,
                        &[index],
                        ChangeReason::Forced,
                    );
                }
                None => "it is blank",
            },
            None if index.is_some() => "its node does not answer",
            None => "it is not assigned to this volume",
        };
        self.start_release(CloseReason::PromotionFailed { node, reason: reason.into() });
    }

    /// Each session has been sent every write up to `start_sequence`, which precede the entry.
    fn start_change(
        &mut self,
        parent: Option<&Generation>,
        start_sequence: u64,
        indexes: &[usize],
        reason: ChangeReason,
    ) {
        self.attempt_count += 1;
        let sessions = || indexes.iter().map(|&index| &self.sessions[index]);
        let members = sessions().filter_map(Session::get_open).map(|open| open.member.clone());
        let (epoch, nonce) = (self.stored.record.epoch, self.owner.id.0 ^ self.attempt_count);
        let entry =
            Generation::new(parent, start_sequence, epoch, members.collect(), reason, nonce);
        for session in sessions() {
            self.outbox.send_request(session, OwnerRequest::Prepare(Box::new(entry.clone())));
        }
        let sessions = sessions().map(|session| session.id).collect();
        self.change = Some(Change { entry, sessions, is_commit_sent: false, start_time: self.now });
    }

    /// Abandons an uncommitted change that has lost a session, or that is slow while a member of
    /// the head has returned. All its own members may be silent, and then none of them lags.
    pub(super) fn abort_broken_change(&mut self) {
        let Some(change) = self.change.as_ref().filter(|change| !change.is_commit_sent) else {
            return;
        };
        let is_open = |&id: &SessionId| {
            self.find_session(id).is_some_and(|index| self.sessions[index].get_open().is_some())
        };
        let has_returned = |session: &Session| {
            self.is_head_member(session)
                && session.get_open().is_some_and(|open| open.verdict == Verdict::Pending)
        };
        let has_alternative = self.promotion.is_none() && self.sessions.iter().any(has_returned);
        let deadline = change.start_time + self.get_eject_timeout();
        if !change.sessions.iter().all(is_open) || (has_alternative && self.poll_deadline(deadline))
        {
            self.change = None;
        }
    }

    /// Returns the entry to commit, once it is durable on all its members.
    pub(super) fn get_committable_entry(&self) -> Option<&Generation> {
        let Change { entry, is_commit_sent, .. } = self.change.as_ref()?;
        let is_prepared = |member: &Member| {
            self.find_open(member).is_some_and(|open| open.prepared_id == Some(entry.id))
        };
        (*is_commit_sent || entry.members.iter().all(is_prepared)).then_some(entry)
    }

    /// Handles the commit of `self.change`, whose entry is now the record's head.
    pub(super) fn activate_change(&mut self) {
        let Change { entry, sessions, .. } = self.change.take().expect("a change was committed");
        for index in 0..self.sessions.len() {
            let session = &mut self.sessions[index];
            let is_prepared = sessions.contains(&session.id);
            let Some(open) = session.get_open_mut() else { continue };
            match open.role {
                Role::Following if is_prepared => {
                    self.outbox.send_request(session, OwnerRequest::Activate(entry.id));
                }
                Role::Following => self.restart_session(index),
                // The promoted replica, which classification activates.
                _ if is_prepared => open.summary.prepared = Some(entry.clone()),
                _ => {}
            }
        }
        if entry.is_forced() {
            (self.promotion, self.ancestry) = (None, None);
        } else {
            let ancestry = self.ancestry.as_mut().expect("a proof requires the ancestry");
            ancestry.append_generation(entry.clone());
            self.complete_writes(entry.start_sequence);
        }
        self.window.restart_advancing();
        self.outbox.report_event(Event::GenerationCommitted(Arc::new(entry)));
    }
}
