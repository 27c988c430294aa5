//! The confirmation of the record by its nodes, after a gap in the metadata store's history.
//!
//! A new owner and one that was serving before the gap follow the same steps. Each asks its open
//! sessions whether they still have its fence, because an answer from before the gap says nothing
//! about a successor that the restore has erased. The result takes effect once it is in the record.

use std::time::Duration;

use super::{
    context::Context, interface::CloseReason, quorum::count_fence_quorum, session::Session,
    volume::OwnedVolume,
};
use crate::{
    continuity::{Confirmation, NodeHistory, NodeSurvey, Term, may_have_unassigned_successor},
    message::{OwnerRequest, SessionId},
};

/// Only an answer of the metadata store updates `Continuity::has_unchecked_nodes`.
const NODE_CHECK_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Hash)]
struct FenceCheck {
    session: SessionId,
    id: u64,
    deadline: Duration,
    is_answered: bool,
}

/// The evidence that has been collected since one gap.
#[derive(Clone, Hash)]
struct Attempt {
    /// The first term after the gap, and the gap's id.
    gap: (Term, u64),
    checks: Vec<FenceCheck>,
    /// When the answers first sufficed, or last ceased to.
    verdict_time: Duration,
    is_sufficient: bool,
    is_refused: bool,
    /// When the owner began to wait for the nodes that the record does not assign.
    node_check_start: Option<Duration>,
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

    /// Fails if an owner that `has_position` can neither confirm the record nor keep serving its
    /// generation. A new takeover then reports what the volume waits for.
    pub fn confirm_record(
        &mut self,
        volume: &mut OwnedVolume,
        has_position: bool,
    ) -> Result<(), CloseReason> {
        let now = volume.context.get_time();
        let continuity = volume.record.get_continuity().filter(|_| !volume.record.is_confirmed());
        let gap = continuity.map(|continuity| (continuity.terms.first, continuity.gap_id));
        self.attempt.take_if(|attempt| Some(attempt.gap) != gap);
        let Some(gap @ (first_term, _)) = gap else { return Ok(()) };
        let attempt = self.attempt.get_or_insert(Attempt {
            gap,
            checks: Vec::new(),
            verdict_time: now,
            is_sufficient: false,
            is_refused: false,
            node_check_start: None,
            next_poll_time: now,
        });
        attempt.send_checks(volume);

        let survey = attempt.build_survey(volume);
        if let Some(node) = survey.find_later_node().cloned() {
            volume.record.halt_as_outdated(node, &mut volume.context);
            return Ok(());
        }
        // This owner's fence on the members is evidence that does not depend on the record.
        let has_fence = has_position && has_member_quorum(volume, |it| attempt.is_checked(it));
        let confirmation =
            survey.confirm_record(first_term).or(has_fence.then_some(Confirmation::Sufficient));
        // The owner of the head knows which of its entries were committed.
        let successor_sequences = match volume.owns_head() {
            true => Default::default(),
            false => survey.list_successor_sequences(),
        };
        if attempt.is_sufficient != confirmation.is_some() {
            (attempt.is_sufficient, attempt.verdict_time) = (confirmation.is_some(), now);
        }
        let awaits_node_checks = confirmation.is_some() && !has_fence && needs_node_checks(volume);
        let context = &mut volume.context;
        let has_waited =
            context.poll_deadline(attempt.verdict_time + context.config.get_absent_node_timeout());
        let mut unanswered = attempt.checks.iter().filter(|check| !check.is_answered);
        attempt.is_refused =
            confirmation.is_none() && unanswered.all(|check| context.poll_deadline(check.deadline));
        match confirmation {
            _ if awaits_node_checks => {
                attempt.poll_node_checks(volume);
                if attempt.is_refused && has_position && !has_member_quorum(volume, |_| true) {
                    return Err(CloseReason::MetadataRestarted);
                }
            }
            Some(Confirmation::Complete) => volume.record.note_confirmation(successor_sequences),
            Some(Confirmation::Sufficient) if has_waited => {
                volume.record.note_confirmation(successor_sequences)
            }
            None if has_waited && has_position && !has_member_quorum(volume, |_| true) => {
                return Err(CloseReason::MetadataRestarted);
            }
            _ => {}
        }
        Ok(())
    }
}

/// Returns whether a node that has not checked its witness counter may hold a later generation.
fn needs_node_checks(volume: &OwnedVolume) -> bool {
    let open_sessions = volume.sessions.iter().filter_map(Session::get_open);
    let answers = open_sessions.map(|open| (&open.member, &open.summary));
    volume.record.get_continuity().is_some_and(|continuity| continuity.has_unchecked_nodes)
        && may_have_unassigned_successor(volume.record.get_stored(), answers)
}

/// Returns whether `is_counted` holds for enough of the head's member processes to serve requests.
/// A successor has fenced one of any such set, unless an operator forced it.
fn has_member_quorum(volume: &OwnedVolume, is_counted: impl Fn(&Session) -> bool) -> bool {
    let Some(head) = &volume.record.get_stored().head else { return false };
    let is_member = |session: &&Session| {
        session.get_open().is_some_and(|open| head.members.contains(&open.member))
    };
    let count = volume.sessions.iter().filter(is_member).filter(|it| is_counted(it)).count();
    count >= count_fence_quorum(head, volume.record.get_stored().epoch)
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

    /// Running nodes check within seconds, so the volume is reported as unavailable only after those.
    fn poll_node_checks(&mut self, volume: &mut OwnedVolume) {
        let OwnedVolume { context, record, .. } = volume;
        let now = context.get_time();
        let start_time = *self.node_check_start.get_or_insert(now);
        self.is_refused =
            context.poll_deadline(start_time + context.config.get_absent_node_timeout());
        if now >= self.next_poll_time {
            self.next_poll_time = now + NODE_CHECK_POLL_INTERVAL;
            record.probe_store(now);
        }
        context.schedule_control(self.next_poll_time);
    }

    fn is_checked(&self, session: &Session) -> bool {
        self.checks.iter().any(|check| check.session == session.id && check.is_answered)
    }

    fn build_survey<'a>(&self, volume: &'a OwnedVolume) -> NodeSurvey<'a> {
        let record = volume.record.get_stored();
        let own_head = record.head.as_ref().filter(|_| volume.owns_head());
        let mut survey = NodeSurvey::new(record);
        let checked = volume.sessions.iter().filter(|session| self.is_checked(session));
        for open in checked.filter_map(Session::get_open) {
            // Its summary may precede the head, but this process has held the head since.
            if own_head.is_some_and(|head| head.members.contains(&open.member)) {
                survey.add_history(&open.member.node, NodeHistory::Intact);
            } else {
                survey.add_answer(&open.member.node, &open.summary);
                survey.check_disk(&open.member.node, open.member.disk_id);
            }
        }
        survey
    }
}
