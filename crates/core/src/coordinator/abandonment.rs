//! The abandoned entries that replicas may still hold as prepared.
//!
//! A rebuild takes a prepared entry for the head unless a replica disproves it. So a write after the
//! entry's start is acknowledged without the entry's members only on replicas that have dropped it.
//! Until then such a write counts as unconfirmed, also for the failure detector.

use super::{interface::SessionFailure, volume::OwnedVolume};
use crate::{
    counter::Sequence,
    message::{OwnerRequest, SessionId},
};

/// An unanswered `Abandon`.
#[derive(Clone, Hash)]
struct Request {
    session: SessionId,
    /// The last write that counts as durable without the answer.
    limit: Sequence,
    /// The last write that the session has confirmed while this was its oldest request.
    confirmed_sequence: Sequence,
}

#[derive(Clone, Default, Hash)]
pub struct Abandonments {
    /// Oldest first.
    requests: Vec<Request>,
}

impl Abandonments {
    /// Makes the follower at `index` drop its prepared entry, which has `start_sequence`.
    pub fn send_request(
        &mut self,
        volume: &mut OwnedVolume,
        index: usize,
        start_sequence: Sequence,
    ) {
        self.requests.retain(|request| volume.find_session(request.session).is_some());
        let limit = start_sequence.max(volume.window.get_acked_sequence());
        let session = &mut volume.sessions[index];
        let id = session.id;
        self.requests.push(Request { session: id, limit, confirmed_sequence: Sequence::ZERO });
        let open = session.get_open_mut().expect("a follower's session is open");
        open.durable_sequence = self.limit_sequence(id, open.durable_sequence);
        volume.context.send_request(session, OwnerRequest::Abandon);
    }

    /// Notes that `session` has confirmed `sequence`. Returns the last write that counts as durable.
    pub fn limit_sequence(&mut self, session: SessionId, sequence: Sequence) -> Sequence {
        let Some(oldest) = self.requests.iter_mut().find(|it| it.session == session) else {
            return sequence;
        };
        oldest.confirmed_sequence = oldest.confirmed_sequence.max(sequence);
        oldest.confirmed_sequence.min(oldest.limit)
    }

    /// Notes the answer to the oldest request of `session`. Returns the same as `limit_sequence`.
    pub fn finish_request(&mut self, session: SessionId) -> Result<Sequence, SessionFailure> {
        let index = self.requests.iter().position(|request| request.session == session);
        let request = self.requests.remove(index.ok_or(SessionFailure::InvalidReply)?);
        Ok(self.limit_sequence(session, request.confirmed_sequence))
    }
}
