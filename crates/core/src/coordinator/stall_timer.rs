//! Timers that measure for how long a replica has made no progress.

use std::time::Duration;

/// Separate timers, because a node with a hung disk still confirms reads.
#[derive(Clone, Default, Hash)]
pub struct LagTimers {
    pub commit: StallTimer<(u64, bool)>,
    pub confirmation: StallTimer<u64>,
}

/// Measures for how long `progress` has not changed while other replicas were ahead.
#[derive(Clone, Default, Hash)]
pub struct StallTimer<T> {
    progress: T,
    /// `None` unless the previous update found the replica lagging.
    stalled: Option<Duration>,
}

impl<T: PartialEq> StallTimer<T> {
    pub fn update(&mut self, progress: T, is_lagging: bool, elapsed: Duration) -> Duration {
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
