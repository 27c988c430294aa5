//! Tells a silent node from an overloaded one, while overload has lengthened the timeouts.
//!
//! A ping uses a new connection and does not reach the node's store, so no queue of requests delays it.

use std::time::Duration;

/// A node is silent after this many unanswered pings. A count, unlike a time, does not grow while this
/// process is paused, and survives the loss of packets on a congested link.
const PING_COUNT: u32 = 4;
pub const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pings {
    /// When the node last answered a request or a ping.
    last_answer_time: Duration,
    last_ping_time: Duration,
    /// The expired intervals since the first unanswered ping, if there is one.
    expired_count: Option<u32>,
}

impl Pings {
    pub fn record_answer(&mut self, time: Duration) {
        if time > self.last_answer_time {
            (self.last_answer_time, self.expired_count) = (time, None);
        }
    }

    /// Returns whether to send a ping. They fill the second half of `silence_timeout`.
    pub fn poll_ping(&mut self, lag: Duration, silence_timeout: Duration, now: Duration) -> bool {
        let half_timeout = silence_timeout / 2;
        if self.is_silent()
            || lag.min(now.saturating_sub(self.last_answer_time)) < half_timeout
            || now < self.last_ping_time + half_timeout / PING_COUNT
        {
            return false;
        }
        self.last_ping_time = now;
        self.expired_count = Some(self.expired_count.map_or(0, |count| count + 1));
        !self.is_silent()
    }

    pub fn is_silent(&self) -> bool {
        self.expired_count == Some(PING_COUNT)
    }
}
