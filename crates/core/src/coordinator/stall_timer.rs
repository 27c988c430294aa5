//! Timers that measure for how long a replica has made no progress.

use std::time::Duration;

/// Separate timers, because a node with a hung disk still confirms reads.
#[derive(Clone, Default, Hash)]
pub struct LagTimers {
    commit: StallTimer<(u64, bool)>,
    confirmation: StallTimer<u64>,
}

impl LagTimers {
    /// `commit_progress` is the durable sequence, and whether the proposed generation is prepared.
    /// `is_lagging` is for commits and for confirmations. Returns the longer stall.
    pub fn update_timers(
        &mut self,
        commit_progress: (u64, bool),
        confirmed_round: u64,
        is_lagging: [bool; 2],
        elapsed: Duration,
    ) -> Duration {
        let commit_stall = self.commit.update(commit_progress, is_lagging[0], elapsed);
        commit_stall.max(self.confirmation.update(confirmed_round, is_lagging[1], elapsed))
    }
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
