//! Takeover: classifying the fenced replicas, proving one current, and adopting its position.

use std::{sync::Arc, time::Duration};

use super::{
    CloseReason, Coordinator, Event, SessionFailure,
    session::{OpenSession, Role, Session},
};
use crate::{
    classification::{
        Verdict, classify_replica, extract_ancestry, is_member_at_head, settle_prepared,
    },
    lineage::Lineage,
    message::{OwnerRequest, SessionId},
    record::Branch,
    replica::Write,
};

const LOAD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Proof {
    /// No member is proven. Until `deadline`, the owner waits for the members that may answer.
    Collecting { deadline: Duration },
    /// The retained writes of the highest proven member are being loaded.
    Loading { session: SessionId, deadline: Duration, was_adopted: bool },
    /// The window ends at a position that includes every acknowledged write.
    Adopted,
}

impl Coordinator {
    pub(super) fn owns_head(&self) -> bool {
        let record = &self.stored.record;
        self.is_acquired() && record.head.as_ref().is_some_and(|head| head.epoch == record.epoch)
    }

    /// Returns whether the head names the session's node, in whichever incarnation.
    pub(super) fn is_head_member(&self, session: &Session) -> bool {
        let head = self.stored.record.head.as_ref();
        head.is_some_and(|head| head.find_member(&session.node).is_some())
    }

    /// Classifies each replica that has not been changed since it answered.
    pub(super) fn classify_sessions(&mut self) {
        let record = &self.stored.record;
        if self.ancestry.is_none() {
            let mut answers = self.sessions.iter().filter_map(Session::get_open);
            self.ancestry = match record.head {
                Some(_) => answers.find_map(|open| extract_ancestry(record, &open.summary)),
                None => Some(Lineage::default()),
            };
        }
        let mut outdated_node = None;
        for session in &mut self.sessions {
            let node = session.node.clone();
            let Some(open) = session.get_open_mut() else { continue };
            if matches!(open.role, Role::Following | Role::Resyncing(_)) {
                continue;
            }
            let is_activated = settle_prepared(record, self.ancestry.as_ref(), &mut open.summary);
            let id = open.summary.lineage.get_last_id();
            let verdict =
                classify_replica(record, self.ancestry.as_ref(), &open.member, &open.summary);
            if std::mem::replace(&mut open.verdict, verdict) != verdict {
                self.outbox.report_event(Event::Classified { node: node.clone(), verdict });
            }
            if is_activated {
                self.outbox.send_request(session, OwnerRequest::Activate(id));
            }
            if verdict == Verdict::MetadataOutdated {
                outdated_node = Some(node);
            }
        }
        if let Some(node) = outdated_node {
            self.halt_as_outdated(node);
        }
    }

    /// Returns whether the takeover still waits for a replica that may be eligible.
    pub(super) fn is_collecting_answers(&self) -> bool {
        let Proof::Collecting { deadline } = self.proof else { return false };
        let is_any_eligible = self.stored.record.head.is_none() || self.promotion.is_some();
        self.now < deadline
            && self.sessions.iter().any(|session| {
                (is_any_eligible || self.is_head_member(session))
                    && session.is_answer_expected(self.now)
            })
    }

    /// The highest sequence that the record shows to be acknowledged.
    fn get_recorded_floor(&self) -> u64 {
        let record = &self.stored.record;
        let start_sequence = record.head.as_ref().map_or(0, |head| head.start_sequence);
        record.get_head_floor().map_or(0, |floor| floor.position.sequence).max(start_sequence)
    }

    /// A disk restored from a copy taken inside the head generation has the right lineage and old
    /// data. So holding the head proves nothing without a witness that excludes that.
    fn is_proven(&self, candidate: &OpenSession) -> bool {
        let record = &self.stored.record;
        let Some(head) = &record.head else { return false };
        let sequence = candidate.summary.sequence;
        if candidate.verdict != Verdict::HoldsHead || sequence < self.get_recorded_floor() {
            return false;
        }
        let has_not_restarted = head.members.contains(&candidate.member);
        let is_floor_exact = record.is_sealed() || self.owns_head() || self.proof == Proof::Adopted;
        // A member without a session was removed by an operator.
        let others = || {
            self.sessions
                .iter()
                .filter(|other| other.node != candidate.member.node && self.is_head_member(other))
                .map(Session::get_open)
        };
        let holders = others().flatten().filter(|other| other.verdict == Verdict::HoldsHead);
        // A member whose resync was interrupted keeps its position, which is the evidence that it
        // was before. No write is acknowledged under the head meanwhile.
        let is_interrupted = |other: &&OpenSession| {
            matches!(other.verdict, Verdict::Behind { .. })
                && !other.summary.is_damaged
                && is_member_at_head(record, &other.member, &other.summary)
        };
        let get_sequence = |other: &OpenSession| other.summary.sequence;
        let witness_sequence = holders
            .map(get_sequence)
            .max()
            .or_else(|| others().flatten().filter(is_interrupted).map(get_sequence).max());
        let is_highest_of_several = witness_sequence.is_some_and(|max| sequence >= max);
        let are_others_lost =
            others().all(|other| other.is_some_and(|other| other.verdict != Verdict::HoldsHead));
        has_not_restarted || is_floor_exact || is_highest_of_several || are_others_lost
    }

    /// Adopts the highest proven position. A member that answers late can still raise it, until
    /// this owner has committed a generation: otherwise that member would lose its eligibility.
    pub(super) fn prove_replicas(&mut self) {
        if let Proof::Loading { session, deadline, was_adopted } = self.proof {
            let index =
                self.find_session(session).filter(|&i| self.sessions[i].get_open().is_some());
            if let Some(index) = index {
                if !self.poll_deadline(deadline) {
                    return;
                }
                self.fail_session(index, SessionFailure::Lagged(LOAD_TIMEOUT));
            }
            self.proof =
                if was_adopted { Proof::Adopted } else { Proof::Collecting { deadline: self.now } };
        }
        if self.is_collecting_answers() {
            return;
        }
        if self.stored.record.head.is_none() {
            self.proof = Proof::Adopted;
            return;
        }
        let was_adopted = self.proof == Proof::Adopted;
        let best = (self.sessions.iter().enumerate())
            .filter_map(|(index, session)| Some((index, session.get_open()?)))
            .filter(|(_, open)| matches!(open.role, Role::Idle) && self.is_proven(open))
            .map(|(index, open)| (open.summary.sequence, open.summary.acked_sequence, index))
            .max();
        let Some((sequence, acked_sequence, index)) = best else { return };
        if !was_adopted {
            self.window.start_at(acked_sequence.max(self.get_recorded_floor()));
        }
        if sequence <= self.window.get_issued_sequence() {
            self.proof = Proof::Adopted;
        } else {
            let (session, deadline) = (&self.sessions[index], self.now + LOAD_TIMEOUT);
            self.outbox.send_request(session, OwnerRequest::LoadRetainedWrites);
            self.proof = Proof::Loading { session: session.id, deadline, was_adopted };
            self.schedule_control(deadline);
        }
    }

    pub(super) fn handle_retained_writes(
        &mut self,
        index: usize,
        mut writes: Vec<Arc<Write>>,
    ) -> Result<(), SessionFailure> {
        let session = &self.sessions[index];
        let (Proof::Loading { session: id, was_adopted, .. }, Some(open)) =
            (self.proof, session.get_open())
        else {
            return Err(SessionFailure::InvalidReply);
        };
        let issued_sequence = self.window.get_issued_sequence();
        if was_adopted && open.summary.acked_sequence > issued_sequence {
            // Every member consulted for the proof was rolled back. The next takeover sees this one.
            self.close(CloseReason::NewerReplicaFound { node: session.node.clone() });
            return Ok(());
        }
        writes.retain(|write| write.sequence > issued_sequence);
        let is_valid = id == session.id
            && writes.iter().all(|write| write.is_well_formed(&self.stored.record.volume))
            && (writes.iter().map(|write| write.sequence))
                .eq(issued_sequence + 1..=open.summary.sequence);
        if !is_valid {
            return Err(SessionFailure::InvalidReply);
        }
        for write in writes {
            self.issue_write(write, None);
        }
        self.proof = Proof::Adopted;
        self.request_control();
        Ok(())
    }

    /// Decides what happens to each classified replica.
    pub(super) fn assign_roles(&mut self) {
        let has_head = self.stored.record.head.is_some();
        let window = self.window.get_acked_sequence()..=self.window.get_issued_sequence();
        for index in 0..self.sessions.len() {
            let session = &self.sessions[index];
            let Some(open) = session.get_open().filter(|open| matches!(open.role, Role::Idle))
            else {
                continue;
            };
            match open.verdict {
                Verdict::HoldsHead if window.contains(&open.summary.sequence) => {
                    self.start_following(index);
                }
                // Nothing is written before generation 1, so a blank replica is complete.
                Verdict::Blank if !has_head => self.start_following(index),
                // A damaged one is replaced instead of resynced, since there may be no source.
                Verdict::Behind { .. } if !has_head => {
                    self.outbox.send_request(session, OwnerRequest::DeleteEmpty);
                    self.restart_session(index);
                }
                Verdict::Diverged(_) => self.isolate_replica(index),
                _ => {}
            }
        }
        self.drive_resyncs();
    }

    fn start_following(&mut self, index: usize) {
        let session = &mut self.sessions[index];
        (session.failure, session.failure_count) = (None, 0);
        let open = session.get_open_mut().expect("a classified session is open");
        open.role = Role::Following;
        if !open.is_full {
            self.window.send_writes(session, &mut self.outbox);
        }
    }

    /// Quarantines a diverged replica, or erases its history if an operator chose that.
    fn isolate_replica(&mut self, index: usize) {
        let session = &mut self.sessions[index];
        let node = session.node.clone();
        let summary = &mut session.get_open_mut().expect("a classified session is open").summary;
        if self.stored.record.discards.contains(&Branch::from_summary(node.clone(), summary)) {
            self.outbox.send_request(session, OwnerRequest::DiscardHistory);
            self.outbox.report_event(Event::HistoryDiscarded { node });
            self.restart_session(index);
        } else if !std::mem::replace(&mut summary.is_quarantined, true) {
            self.outbox.send_request(session, OwnerRequest::Quarantine);
        }
    }
}
