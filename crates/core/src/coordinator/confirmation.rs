//! The confirmation of the record by its nodes, after an etcd restart.
//!
//! A new owner and one that was serving before the etcd restart follow the same steps. Each asks
//! its open sessions whether they still have its fence, because an answer from before the etcd
//! restart says nothing about a successor that the restore has erased. The result takes effect once
//! it is in the record.

use std::time::Duration;

use super::{
    context::Context, quorum::count_fence_quorum, session::ReplicaSession, volume::OwnedVolume,
};
use crate::{
    continuity::{NodeHistory, NodeSurvey, Term},
    message::{OwnerRequest, SessionId},
    witness::WitnessCheck,
};

/// Only an answer of the metadata store updates `Continuity::witness_check`.
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Running nodes check their counters within seconds. Until this many `takeover_timeout`s have passed,
/// a takeover that waits only for them is reported as starting.
const WITNESS_REPORT_MULTIPLE: u32 = 10;

#[derive(Clone, Hash)]
struct FenceCheck {
    session: SessionId,
    id: u64,
    deadline: Duration,
    is_answered: bool,
}

/// The evidence that has been collected since one etcd restart.
#[derive(Clone, Hash)]
struct Attempt {
    /// The first term after the etcd restart, and the etcd restart's id.
    etcd_restart: (Term, u64),
    checks: Vec<FenceCheck>,
    start_time: Duration,
    /// It only decides what the owner reports.
    is_refused: bool,
    next_poll_time: Duration,
}

#[derive(Clone, Default, Hash)]
pub struct RecordConfirmation {
    attempt: Option<Attempt>,
}

impl RecordConfirmation {
    /// Returns whether the nodes that have answered do not confirm the record.
    pub fn is_refused(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.is_refused)
    }

    pub fn handle_fence_checked(&mut self, session: SessionId, id: u64, context: &mut Context) {
        let checks = self.attempt.iter_mut().flat_map(|attempt| &mut attempt.checks);
        for check in checks.filter(|check| (check.session, check.id) == (session, id)) {
            check.is_answered = true;
            context.request_control();
        }
    }

    /// Returns whether the owner can neither confirm the record nor serve its generation without it.
    pub fn is_service_blocked(&self, volume: &OwnedVolume) -> bool {
        self.is_refused() && !has_member_quorum(volume, |_| true)
    }

    /// `has_position` holds once the owner has adopted a proven position.
    pub fn confirm_record(&mut self, volume: &mut OwnedVolume, has_position: bool) {
        let now = volume.context.get_time();
        let continuity = volume.record.get_continuity().filter(|_| !volume.record.is_confirmed());
        let etcd_restart =
            continuity.map(|continuity| (continuity.terms.first, continuity.etcd_restart_id));
        self.attempt.take_if(|attempt| Some(attempt.etcd_restart) != etcd_restart);
        let (Some(continuity), Some(etcd_restart)) = (continuity, etcd_restart) else { return };
        let attempt = self.attempt.get_or_insert(Attempt {
            etcd_restart,
            checks: Vec::new(),
            start_time: now,
            is_refused: false,
            next_poll_time: now,
        });
        attempt.send_checks(volume);

        let survey = attempt.build_survey(volume);
        if let Some(node) = survey.find_later_node().cloned() {
            return volume.record.halt_as_outdated(node, &mut volume.context);
        }
        // This owner's fence on the members excludes every successor but a promotion, which may have
        // had no witnesses. That acknowledged nothing without `min_write_replicas` absent nodes.
        let min_write_replicas = volume.record.get_stored().specification.min_write_replicas;
        let has_fence = has_position
            && has_member_quorum(volume, |it| attempt.is_checked(it))
            && survey.list_absent_nodes().len() < min_write_replicas;
        let has_answers = has_fence || survey.confirm_record().is_ok();
        let required_check = if has_fence { WitnessCheck::Partial } else { WitnessCheck::Complete };
        // The owner of the head knows which of its entries were committed.
        let successor_sequences = match volume.owns_head() {
            true => Default::default(),
            false => survey.list_successor_sequences(),
        };
        if !has_answers {
            let mut unanswered = attempt.checks.iter().filter(|check| !check.is_answered);
            attempt.is_refused =
                unanswered.all(|check| volume.context.poll_deadline(check.deadline));
        } else if continuity.witness_check < required_check {
            attempt.poll_witness_check(volume);
        } else {
            attempt.is_refused = false;
            volume.record.note_confirmation(successor_sequences);
        }
    }
}

/// Returns whether `is_counted` holds for enough of the head's member processes to serve requests.
/// A successor has fenced one of any such set, unless an operator forced it.
fn has_member_quorum(volume: &OwnedVolume, is_counted: impl Fn(&ReplicaSession) -> bool) -> bool {
    let Some(head) = &volume.record.get_stored().membership.head else { return false };
    let is_member = |session: &&ReplicaSession| {
        session.get_open().is_some_and(|open| head.members.contains(&open.member))
    };
    let count = volume.sessions.iter().filter(is_member).filter(|it| is_counted(it)).count();
    count >= count_fence_quorum(head, volume.record.get_stored().membership.epoch)
}

impl Attempt {
    /// Keeps one check for each open session.
    fn send_checks(&mut self, volume: &mut OwnedVolume) {
        let OwnedVolume { context, sessions, .. } = volume;
        let open_sessions = || sessions.iter().filter(|session| session.get_open().is_some());
        self.checks.retain(|check| open_sessions().any(|session| session.id == check.session));
        for session in open_sessions() {
            if self.checks.iter().all(|check| check.session != session.id) {
                let id = context.allocate_attempt_number();
                let deadline = context.get_time() + context.config.takeover_timeout;
                context.send_request(session, OwnerRequest::CheckFence { id });
                self.checks.push(FenceCheck {
                    session: session.id,
                    id,
                    deadline,
                    is_answered: false,
                });
            }
        }
    }

    fn poll_witness_check(&mut self, volume: &mut OwnedVolume) {
        let OwnedVolume { context, record, .. } = volume;
        let now = context.get_time();
        let report_delay = context.config.takeover_timeout * WITNESS_REPORT_MULTIPLE;
        self.is_refused = context.poll_deadline(self.start_time + report_delay);
        if now >= self.next_poll_time {
            self.next_poll_time = now + WITNESS_POLL_INTERVAL;
            record.probe_store(now);
        }
        context.schedule_control(self.next_poll_time);
    }

    fn is_checked(&self, session: &ReplicaSession) -> bool {
        self.checks.iter().any(|check| check.session == session.id && check.is_answered)
    }

    fn build_survey<'a>(&self, volume: &'a OwnedVolume) -> NodeSurvey<'a> {
        let record = volume.record.get_stored();
        let own_head = record.membership.head.as_ref().filter(|_| volume.owns_head());
        let mut survey = match own_head {
            Some(_) => NodeSurvey::for_head_owner(record),
            None => NodeSurvey::new(record),
        };
        let checked = volume.sessions.iter().filter(|session| self.is_checked(session));
        for open in checked.filter_map(ReplicaSession::get_open) {
            // Its summary may precede the head, but this process has held the head since.
            if own_head.is_some_and(|head| head.members.contains(&open.member)) {
                survey.add_history(&open.member.node, NodeHistory::Intact);
            } else {
                survey.add_answer(&open.member.node, &open.summary);
                // Its summary precedes the resync and the writes that made it a follower. The target
                // of a first copy would be intact in a new session too, and its resync ends only
                // after the confirmation.
                let head = record.membership.head.as_ref();
                let is_copy_target = !open.is_idle()
                    && !open.summary.is_damaged
                    && head.is_some_and(|head| head.find_member(&open.member.node).is_none());
                if (open.is_following() || is_copy_target)
                    && survey.get_history(&open.member.node) == NodeHistory::Lost
                {
                    survey.add_history(&open.member.node, NodeHistory::Intact);
                }
                survey.check_disk(&open.member.node, open.member.disk_id);
            }
        }
        let waived_nodes = record.list_waived_nodes(volume.record.get_continuity());
        waived_nodes.iter().for_each(|node| survey.waive_node(node));
        survey.find_unused_nodes();
        survey
    }
}
