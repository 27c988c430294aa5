//! Measures for how long a replica has made no progress while others were ahead.

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

#[derive(Clone, Copy)]
pub struct Tick {
    pub last_time: Duration,
    pub time: Duration,
    /// The most that one tick adds to a lag.
    pub max_duration: Duration,
}

/// For how long other replicas were ahead.
#[derive(Clone, Copy, Default, Hash)]
pub struct Lag {
    pub behind_any: Duration,
    /// The replicas that were ahead suffice for a generation.
    pub behind_enough: Duration,
}

#[derive(Clone, Default)]
pub struct StallTimer<T> {
    /// The replica's progress, and since when a request has waited at that value.
    wait: Option<(T, Duration)>,
    lag: Lag,
}

/// The exhaustive search must not tell apart states that differ only in a timestamp.
impl<T> Hash for StallTimer<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.lag.hash(state);
    }
}

impl<T: Copy + PartialEq> StallTimer<T> {
    /// `progress` is `None` unless a request is unanswered.
    pub fn record_progress(&mut self, progress: Option<T>, now: Duration) {
        if progress != self.wait.map(|(progress, _)| progress) {
            *self = Self { wait: progress.map(|progress| (progress, now)), lag: Lag::default() };
        }
    }

    pub fn reset_lag(&mut self) {
        self.lag = Lag::default();
    }

    pub fn get_wait_start(&self) -> Option<Duration> {
        self.wait.map(|(_, start)| start)
    }

    pub fn get_lag(&self) -> Lag {
        self.lag
    }

    /// Adds the time since the last tick. No tick is due in the first `overdue_time` of a wait, so all
    /// of that counts. `is_behind` is for any replica, and for enough.
    pub fn record_tick(&mut self, is_behind: [bool; 2], overdue_time: Duration, tick: Tick) {
        let Tick { last_time: last_tick, time: now, max_duration } = tick;
        let Some(start) = self.get_wait_start() else { return };
        let overdue_start = start + overdue_time;
        let limit =
            if last_tick < overdue_start { overdue_start } else { last_tick + max_duration };
        let elapsed = now.min(limit).saturating_sub(last_tick.max(start));
        let extend_lag = |lag, is_behind| if is_behind { lag + elapsed } else { Duration::ZERO };
        self.lag = Lag {
            behind_any: extend_lag(self.lag.behind_any, is_behind[0]),
            behind_enough: extend_lag(self.lag.behind_enough, is_behind[1]),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_of_the_process_adds_little_and_progress_resets_the_lag() {
        let [overdue_time, first_tick, second_tick] = [15, 500, 900].map(Duration::from_millis);
        let (mut timer, max_duration) = (StallTimer::default(), Duration::from_millis(10));
        let create_tick = |last_time, time| Tick { last_time, time, max_duration };
        timer.record_progress(Some(1), Duration::ZERO);
        timer.record_tick([true, false], overdue_time, create_tick(Duration::ZERO, first_tick));
        assert_eq!(timer.get_lag().behind_any, overdue_time);
        timer.record_tick([true, true], overdue_time, create_tick(first_tick, second_tick));
        assert_eq!(timer.get_lag().behind_any, overdue_time + max_duration);
        assert_eq!(timer.get_lag().behind_enough, max_duration);
        timer.record_progress(Some(2), second_tick);
        assert_eq!(timer.get_lag().behind_any, Duration::ZERO);
    }
}
