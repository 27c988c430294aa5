//! Finds a silent member of a majority that gets no requests.
//!
//! A proof after a crash of the owner and a restart of one member needs all members of such a head, so
//! it must not keep one that hangs. The checks are not timed, so they cause no verdict of slowness.

use std::time::Duration;

use super::{interface::SessionFailure, volume::OwnedVolume};
use crate::message::{OwnerRequest, SessionId};

/// Each check must be answered before the next one.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Hash)]
pub struct IdleMemberCheck {
    /// `None` unless this owner has committed a head with a majority quorum.
    next_time: Option<Duration>,
    id: u64,
    unanswered_sessions: Vec<SessionId>,
    has_answer: bool,
}

impl IdleMemberCheck {
    pub fn handle_fence_checked(&mut self, session: SessionId, id: u64) {
        if id == self.id {
            self.unanswered_sessions.retain(|&it| it != session);
            self.has_answer = true;
        }
    }

    pub fn check_members(&mut self, volume: &mut OwnedVolume) {
        if !volume.owns_head() || !volume.record.get_stored().has_majority_head() {
            *self = Self::default();
            return;
        }
        let now = volume.context.get_time();
        if !volume.context.poll_deadline(*self.next_time.get_or_insert(now + CHECK_INTERVAL)) {
            return;
        }
        let next_time = Some(now + CHECK_INTERVAL);
        let id = volume.context.allocate_attempt_number();
        let last = std::mem::replace(self, Self { next_time, id, ..Self::default() });
        volume.context.schedule_control(now + CHECK_INTERVAL);
        for index in 0..volume.sessions.len() {
            let session = &volume.sessions[index];
            // The failure detector times a member with other requests.
            if volume.get_reader(session).is_none_or(|open| open.has_unanswered_requests()) {
                continue;
            }
            // If no member has answered, this process or its own link may be the cause.
            if last.has_answer && last.unanswered_sessions.contains(&session.id) {
                volume.fail_session(index, SessionFailure::Lagged(CHECK_INTERVAL));
            } else {
                self.unanswered_sessions.push(session.id);
                volume.context.send_request(session, OwnerRequest::CheckFence { id });
            }
        }
    }
}
