//! The owner's view of the volume, as it is published in the record.

use super::{
    Coordinator,
    session::{OpenSession, Role, Session, SessionState},
    takeover::Proof,
};
use crate::{
    classification::Verdict,
    message::NodeError,
    record::{Availability, OwnerReport, ReplicaReport, ReplicaState},
};

/// A takeover that cannot succeed without a silent node waits this many more `takeover_timeout`s.
const REQUIRED_ANSWER_TIMEOUT_COUNT: u32 = 9;

impl Coordinator {
    pub fn get_availability(&self) -> Availability {
        let record = &self.stored.record;
        if !self.is_acquired()
            || self.promotion.is_some()
            || self.is_collecting_answers()
            || matches!(self.proof, Proof::Loading { was_adopted: false, .. })
            || self.sessions.is_empty()
        {
            return Availability::Starting;
        }
        let is_readable = |session: &Session| self.get_reader(session).is_some();
        if self.count_writable_followers() >= record.min_write_replicas {
            if self.owns_head() { Availability::Writable } else { Availability::Starting }
        } else if self.is_awaiting_first_answers() {
            Availability::Starting
        } else if self.sessions.iter().any(is_readable) {
            Availability::ReadOnly
        } else {
            let is_awaited = |session: &&Session| {
                session.get_open().is_none()
                    && (record.head.is_none() || self.is_head_member(session))
            };
            let absent = self.sessions.iter().filter(is_awaited);
            Availability::Unavailable {
                waiting_for: absent.map(|session| session.node.clone()).collect(),
            }
        }
    }

    /// Returns whether a node has neither answered this takeover nor failed. When thousands of
    /// volumes are attached at once, connections to healthy nodes exceed `takeover_timeout`.
    fn is_awaiting_first_answers(&self) -> bool {
        let extension = self.config.takeover_timeout * REQUIRED_ANSWER_TIMEOUT_COUNT;
        !self.owns_head()
            && self.sessions.iter().any(|session| {
                session.failure.is_none()
                    && matches!(session.state, SessionState::Opening { deadline }
                        if self.now < deadline + extension)
            })
    }

    /// Describes the state in which the entry being committed, if any, is the head.
    pub(super) fn build_report(&self) -> OwnerReport {
        let availability = match self.get_committable_entry() {
            Some(entry) if !entry.is_forced() => Availability::Writable,
            _ => self.get_availability(),
        };
        let replicas = self.sessions.iter().map(|session| {
            let open = session.get_open();
            let (state, reason) = match open {
                Some(open) => self.describe_replica(open),
                None => {
                    let failure = session.failure.as_ref().map(ToString::to_string);
                    let state = if session.is_answer_expected(self.now) {
                        ReplicaState::Behind
                    } else {
                        ReplicaState::Offline
                    };
                    (state, failure.or(Some("it has not answered".into())))
                }
            };
            let progress = match session.get_role() {
                Some(Role::Resyncing(stream)) => stream.progress,
                _ => None,
            };
            let incarnation = open.map(|open| open.member.incarnation);
            let idle = open.filter(|open| matches!(open.role, Role::Idle));
            let last_generation_number =
                idle.and_then(|open| Some(open.summary.lineage.get_last()?.number));
            let node = session.node.clone();
            ReplicaReport { node, state, incarnation, reason, progress, last_generation_number }
        });
        OwnerReport { availability, replicas: replicas.collect() }
    }

    /// Returns whether `report` differs from the stored one only in resyncs that are under way.
    pub(super) fn is_progress_report(&self, report: &OwnerReport) -> bool {
        let stored = &self.stored.record.report;
        let is_progress = |((old, new), session): ((&ReplicaReport, &ReplicaReport), &Session)| {
            let is_under_way = matches!(
                session.get_role(),
                Some(Role::Queued | Role::Admitted | Role::Resyncing(_))
            );
            old == new || (is_under_way && old.state != ReplicaState::InSync)
        };
        self.is_serving()
            && report.availability == stored.availability
            && report.replicas.len() == stored.replicas.len()
            && stored.replicas.iter().zip(&report.replicas).zip(&self.sessions).all(is_progress)
    }

    fn describe_replica(&self, open: &OpenSession) -> (ReplicaState, Option<String>) {
        let head = self.get_committable_entry().or(self.stored.record.head.as_ref());
        let is_member = head.is_some_and(|head| head.members.contains(&open.member));
        let verdict = open.verdict;
        let (state, reason) = match (&open.role, verdict) {
            (Role::Idle, Verdict::Diverged(_)) => (ReplicaState::Quarantined, verdict.to_string()),
            _ if open.is_full => (ReplicaState::Offline, NodeError::DiskFull.to_string()),
            (Role::Following, _) if is_member => return (ReplicaState::InSync, None),
            (Role::Following, _) => (
                ReplicaState::Behind,
                "it is current, and waits for a generation that names it".into(),
            ),
            (Role::Resyncing(stream), _) => {
                (ReplicaState::Resyncing, format!("copying from {}", stream.source))
            }
            (Role::Queued | Role::Admitted, _) => {
                (ReplicaState::Behind, format!("{verdict}; it waits for a resync slot"))
            }
            (Role::Idle, Verdict::HoldsHead) if self.proof != Proof::Adopted => (
                ReplicaState::Unproven,
                "it holds the head generation, but nothing shows that its disk was not rolled back"
                    .into(),
            ),
            (Role::Idle, _) => (ReplicaState::Behind, verdict.to_string()),
        };
        (state, Some(reason))
    }
}
