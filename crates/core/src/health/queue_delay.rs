//! Estimates for how long this process's requests queue at a node that keeps answering.
//!
//! Congested TCP connections share a link unevenly, and each can pause for as long as the queue
//! takes to drain. A lag of that size is therefore no fault of the node. The mean latency follows
//! too late, since a queued request gives its sample only when it ends.

use std::time::Duration;

/// A longer pause between two answers is an outage, which says nothing about the queue.
const MAX_ANSWER_GAP: Duration = Duration::from_millis(500);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// A lag of up to this many delays is tolerated, so an estimate also stays valid for that long.
const TOLERANCE_MULTIPLE: u32 = 3;

#[derive(Default)]
pub struct QueueDelay {
    /// The node has answered without a long pause from this time until `last_answer_time`.
    busy_start: Duration,
    last_answer_time: Duration,
    /// The longest recent gap between two answers.
    pause_duration: Duration,
    pause_end: Duration,
    tolerated_lag: Duration,
    expiry_time: Duration,
}

impl QueueDelay {
    /// Notes an answer while a request has been queued since `queue_start`, if one has.
    pub fn record_answer(&mut self, queue_start: Option<Duration>, now: Duration) {
        if now > self.last_answer_time + MAX_ANSWER_GAP {
            self.busy_start = now;
        }
        self.last_answer_time = self.last_answer_time.max(now);
        let Some(queue_start) = queue_start else { return };
        let delay = now.saturating_sub(queue_start.max(self.busy_start));
        let lag = delay.min(MAX_DELAY) * TOLERANCE_MULTIPLE;
        // A sampled request shows the queue only as it ages, so a peak outlasts the next samples.
        if now + lag >= self.expiry_time {
            (self.tolerated_lag, self.expiry_time) = (lag, now + lag);
        }
    }

    /// Precedes `record_answer` if the node was busy since its last answer, with one long commit.
    pub fn extend_busy_period(&mut self, now: Duration) {
        if now <= self.last_answer_time + MAX_DELAY {
            self.last_answer_time = self.last_answer_time.max(now);
        }
    }

    /// Like `record_answer`, and ignores a wait of which one pause of the node makes up half.
    pub fn record_steady_answer(&mut self, queue_start: Option<Duration>, now: Duration) {
        let gap = now.saturating_sub(self.last_answer_time);
        let has_ended = queue_start.is_some_and(|start| start >= self.pause_end);
        if gap >= self.pause_duration || has_ended {
            (self.pause_duration, self.pause_end) = (gap, now);
        }
        self.record_answer(
            queue_start.filter(|&start| start + 2 * self.pause_duration <= now),
            now,
        );
    }

    pub fn get_tolerated_lag(&self, now: Duration) -> Duration {
        if now < self.expiry_time { self.tolerated_lag } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn steady_answers_show_a_queue_until_it_has_drained_and_an_outage_shows_none() {
        let mut delay = QueueDelay::default();
        (0..=10).for_each(|index| delay.record_answer(Some(Duration::ZERO), SECOND / 10 * index));
        assert_eq!(delay.get_tolerated_lag(3 * SECOND), 3 * SECOND);
        assert_eq!(delay.get_tolerated_lag(4 * SECOND), Duration::ZERO);
        delay.record_answer(Some(5 * SECOND), 9 * SECOND);
        assert_eq!(delay.get_tolerated_lag(9 * SECOND), Duration::ZERO);
    }
}
