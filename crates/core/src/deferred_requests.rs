//! The requests of one link that are not worth a packet of their own.
//!
//! An `Advance` needs no reply. It travels ahead of the link's next other request, for whichever
//! volume, and alone only after one to two `DEFERRAL_INTERVAL`s. Requests keep their order. See
//! `journal/sparse-links.md`.

use std::time::Duration;

use crate::message::{OwnerRequest, Request};

/// Deadlines are multiples of this, so that all links of a process share one wake-up. A crash
/// during the deferral loses the evidence that a write was acknowledged.
pub const DEFERRAL_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Clone, Default, Hash)]
pub struct DeferredRequests {
    requests: Vec<Request>,
    deadline: Option<Duration>,
}

/// Returns whether `earlier` only announces an `acked_sequence`, and `later` repeats or raises it.
fn is_superseded(earlier: &Request, later: &Request) -> bool {
    use OwnerRequest::{Advance, Write};
    let Request::Owner { volume, session, body: Advance { acked_sequence, base_limit: None } } =
        earlier
    else {
        return false;
    };
    matches!(
        later,
        Request::Owner {
            volume: later_volume,
            session: later_session,
            body: Advance { acked_sequence: later_sequence, .. }
                | Write { acked_sequence: later_sequence, .. },
        } if (later_volume, later_session) == (volume, session) && later_sequence >= acked_sequence
    )
}

impl DeferredRequests {
    /// Returns when `take_expired` yields requests, or `None` if no request is deferred.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Defers `request`, or passes it to `send_request` after the deferred ones.
    pub fn submit_request(
        &mut self,
        request: Request,
        get_time: impl FnOnce() -> Duration,
        mut send_request: impl FnMut(Request),
    ) {
        self.requests.retain(|earlier| !is_superseded(earlier, &request));
        if let Request::Owner { body: OwnerRequest::Advance { .. }, .. } = request {
            self.requests.push(request);
            self.deadline.get_or_insert_with(|| {
                let interval_millis = DEFERRAL_INTERVAL.as_millis() as u64;
                let interval_count = get_time().as_millis() as u64 / interval_millis;
                Duration::from_millis((interval_count + 2) * interval_millis)
            });
        } else {
            self.deadline = None;
            self.requests.drain(..).for_each(&mut send_request);
            send_request(request);
        }
    }

    /// Returns the deferred requests if their deadline has passed.
    pub fn take_expired(&mut self, now: Duration) -> Vec<Request> {
        let expired = self.deadline.take_if(|deadline| *deadline <= now);
        expired.map_or_else(Vec::new, |_| std::mem::take(&mut self.requests))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{counter::Sequence, id::VolumeId, message::SessionId};

    fn create_request(volume: u64, body: OwnerRequest) -> Request {
        Request::Owner { volume: VolumeId(volume), session: SessionId::default(), body }
    }

    fn create_advance(volume: u64, sequence: u64, base_limit: Option<u64>) -> Request {
        let (acked_sequence, base_limit) = (Sequence(sequence), base_limit.map(Sequence));
        create_request(volume, OwnerRequest::Advance { acked_sequence, base_limit })
    }

    fn submit_at(deferred: &mut DeferredRequests, millis: u64, request: &Request) -> Vec<Request> {
        let mut sent = Vec::new();
        let get_time = || Duration::from_millis(millis);
        deferred.submit_request(request.clone(), get_time, |request| sent.push(request));
        sent
    }

    #[test]
    fn advance_precedes_the_next_request_of_any_volume() {
        let mut deferred = DeferredRequests::default();
        let expected = [create_advance(1, 7, None), create_request(2, OwnerRequest::Heartbeat)];
        assert_eq!(submit_at(&mut deferred, 0, &expected[0]), []);
        assert_eq!(submit_at(&mut deferred, 1, &expected[1]), expected);
        assert_eq!(deferred.get_deadline(), None);
    }

    #[test]
    fn later_advance_replaces_only_an_announcement_and_keeps_its_deadline() {
        let mut deferred = DeferredRequests::default();
        let expected = [
            create_advance(2, 3, None),
            create_advance(1, 8, Some(8)),
            create_advance(1, 8, Some(8)),
        ];
        submit_at(&mut deferred, 3, &create_advance(1, 7, None));
        expected.iter().for_each(|request| assert_eq!(submit_at(&mut deferred, 7, request), []));
        assert_eq!(deferred.take_expired(Duration::from_millis(7)), []);
        assert_eq!(deferred.take_expired(Duration::from_millis(8)), expected);
        assert_eq!(deferred.get_deadline(), None);
    }
}
