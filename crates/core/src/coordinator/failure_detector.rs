//! Ejection of a replica that lags behind the others. A stall that all share ejects nobody.

use std::time::Duration;

use super::{
    Coordinator, SessionFailure,
    session::{OpenSession, Role, Session},
};

const MAX_EJECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout is at least this multiple of the mean write latency, so that overload alone does
/// not eject the slowest member.
const LATENCY_MULTIPLE: u32 = 4;
/// Multiplies the timeout when the ejection would not let writes continue.
const READ_ONLY_MULTIPLE: u32 = 4;

/// Separate timers, because a node with a hung disk still confirms reads.
#[derive(Clone, Default, Hash)]
pub struct LagTimers {
    commit: StallTimer<(u64, bool)>,
    confirmation: StallTimer<u64>,
}

/// Measures for how long `progress` has not changed while other replicas were ahead.
#[derive(Clone, Default, Hash)]
struct StallTimer<T> {
    progress: T,
    /// `None` unless the previous update found the replica lagging.
    stalled: Option<Duration>,
}

impl<T: PartialEq> StallTimer<T> {
    fn update(&mut self, progress: T, is_lagging: bool, elapsed: Duration) -> Duration {
        // The lag may have begun just now, so the time before it is first seen does not count.
        let continued = self.stalled.filter(|_| progress == self.progress);
        self.stalled = is_lagging.then(|| continued.map_or(Duration::ZERO, |time| time + elapsed));
        self.progress = progress;
        self.stalled.unwrap_or_default()
    }
}

impl Coordinator {
    pub(super) fn get_eject_timeout(&self) -> Duration {
        let adaptive = (self.window.get_mean_latency() * LATENCY_MULTIPLE).min(MAX_EJECT_TIMEOUT);
        adaptive.max(self.config.eject_timeout)
    }

    pub(super) fn detect_lagging_sessions(&mut self, elapsed: Duration) {
        for index in 0..self.sessions.len() {
            if let Some(lag) = self.measure_lag(index, elapsed) {
                self.fail_session(index, SessionFailure::Lagged(lag));
            }
        }
    }

    /// Returns the timeout that the session has exceeded, if any.
    fn measure_lag(&mut self, index: usize, elapsed: Duration) -> Option<Duration> {
        let session = &self.sessions[index];
        let open = session.get_open()?;
        let change = self.change.as_ref();
        let is_prepared = |open: &OpenSession| {
            change.is_some_and(|change| open.prepared_id == Some(change.entry.id))
        };
        let is_preparing = change.is_some_and(|change| change.sessions.contains(&session.id))
            && !is_prepared(open);
        let followers = || self.sessions.iter().filter_map(Session::get_follower);
        let commit_leader_count = followers()
            .filter(|other| {
                (session.has_unconfirmed_writes() && other.durable_sequence > open.durable_sequence)
                    || (is_preparing && is_prepared(other))
            })
            .count();
        let is_confirming = open.expected_round > open.confirmed_round;
        let confirmation_leader_count = followers()
            .filter(|other| is_confirming && other.confirmed_round > open.confirmed_round)
            .count();

        let timeout = match &open.role {
            Role::Resyncing(stream) if !stream.is_full() => MAX_EJECT_TIMEOUT,
            _ if commit_leader_count.max(confirmation_leader_count)
                >= self.stored.record.min_write_replicas =>
            {
                self.get_eject_timeout()
            }
            _ => self.get_eject_timeout() * READ_ONLY_MULTIPLE,
        };
        let progress = (open.durable_sequence, is_prepared(open));
        let open = self.sessions[index].get_open_mut()?;
        let LagTimers { commit, confirmation } = &mut open.lag;
        let stalled = commit
            .update(progress, commit_leader_count > 0, elapsed)
            .max(confirmation.update(open.confirmed_round, confirmation_leader_count > 0, elapsed));
        (stalled >= timeout).then_some(timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_starts_when_the_lag_is_first_seen() {
        let (mut timer, elapsed) = (StallTimer::default(), Duration::from_millis(20));
        assert_eq!(timer.update(0, true, elapsed), Duration::ZERO);
        assert_eq!(timer.update(0, true, elapsed), elapsed);
        assert_eq!(timer.update(1, true, elapsed), Duration::ZERO, "progress resets the timer");
    }
}
