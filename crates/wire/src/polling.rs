//! Busy polling for synchronous clients, such as a database's log.
//!
//! Such a client sends each request as soon as the previous one is answered, so every wake-up of a
//! sleeping thread adds to its latency. For it alone, the shard polls instead of sleeping.
//! Sparse, concurrent and slow requests never cause polling, and it uses only cores that no other
//! thread wants. See `journal/shards.md`.

use std::{
    fs,
    time::{Duration, Instant},
};

use crate::shard::{access_current, count_cores};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The longest pause between a reply and the next request of a synchronous client.
const MAX_IDLE_TIME: Duration = Duration::from_micros(500);
/// A wake-up adds too little to a longer request.
const MAX_BUSY_TIME: Duration = Duration::from_micros(1500);
/// Polling starts after this many consecutive short idle and busy periods.
const MIN_PERIOD_COUNT: u32 = 16;
/// With fewer cores, polling would take one from other work.
const MIN_CORE_COUNT: usize = 8;
/// How often a shard that wants to poll counts the machine's runnable threads.
const LOAD_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// Recognizes a synchronous client by the periods with and without outstanding requests.
#[derive(Default)]
pub struct PollingPolicy {
    is_busy: bool,
    period_start: Duration,
    short_period_count: u32,
}

impl PollingPolicy {
    /// Notes whether requests are outstanding, and makes the calling shard poll if that helps.
    pub fn record_state(&mut self, is_busy: bool, now: Duration) {
        if let Some(duration) = self.update_state(is_busy, now) {
            access_current(|thread| thread.poller.poll_for(duration));
        }
    }

    /// Returns for how long to poll, if a period begins that is likely to be short.
    fn update_state(&mut self, is_busy: bool, now: Duration) -> Option<Duration> {
        if is_busy == self.is_busy {
            return None;
        }
        let get_limit = |is_busy| if is_busy { MAX_BUSY_TIME } else { MAX_IDLE_TIME };
        let was_short = now.saturating_sub(self.period_start) <= get_limit(self.is_busy);
        let short_period_count =
            if was_short { self.short_period_count.saturating_add(1) } else { 0 };
        *self = Self { is_busy, period_start: now, short_period_count };
        (short_period_count >= MIN_PERIOD_COUNT).then(|| get_limit(is_busy))
    }
}

/// Keeps the runtime that runs `run_polls` from sleeping, on request.
pub(crate) struct BusyPoller {
    deadline: Mutex<Instant>,
    extended: Notify,
}

impl BusyPoller {
    pub fn new() -> Self {
        Self { deadline: Instant::now().into(), extended: Notify::new() }
    }

    pub fn poll_for(&self, duration: Duration) {
        *self.deadline.lock() = Instant::now() + duration;
        self.extended.notify_one();
    }

    /// Returns at once on a machine with few cores.
    pub async fn run_polls(&self) {
        let core_count = count_cores();
        if core_count < MIN_CORE_COUNT {
            return;
        }
        let (mut may_poll, mut next_check_time) = (false, Instant::now());
        loop {
            self.extended.notified().await;
            while Instant::now() < *self.deadline.lock() {
                if Instant::now() >= next_check_time {
                    next_check_time = Instant::now() + LOAD_CHECK_INTERVAL;
                    let load = fs::read_to_string("/proc/loadavg");
                    may_poll = load.is_ok_and(|load| has_idle_cores(&load, core_count));
                }
                if !may_poll {
                    break;
                }
                // The first lets other threads use this core. The second makes the runtime check
                // its sockets without blocking.
                std::thread::yield_now();
                tokio::task::yield_now().await;
            }
        }
    }
}

/// Returns whether at least half of the cores are idle, given the content of `/proc/loadavg`.
fn has_idle_cores(load: &str, core_count: usize) -> bool {
    let runnable_count =
        load.split([' ', '/']).nth(3).and_then(|field| field.parse::<usize>().ok());
    runnable_count.is_some_and(|count| count <= core_count / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the last of 100 requests with these times causes polling.
    fn is_polled(idle_micros: u64, busy_micros: u64) -> bool {
        let (mut policy, mut now, mut duration) = (PollingPolicy::default(), Duration::ZERO, None);
        for _ in 0..100 {
            now += Duration::from_micros(idle_micros);
            duration = policy.update_state(true, now);
            assert_eq!(policy.update_state(true, now), None, "a second request extends nothing");
            now += Duration::from_micros(busy_micros);
            policy.update_state(false, now);
        }
        duration.is_some()
    }

    #[test]
    fn busy_machine_has_no_cores_for_polling() {
        assert!(has_idle_cores("20.10 9.00 3.00 4/911 5120\n", 8));
        assert!(!has_idle_cores("0.10 0.20 0.30 5/911 5120\n", 8));
        assert!(!has_idle_cores("", 8));
    }

    #[test]
    fn only_a_fast_synchronous_client_causes_polling() {
        assert!(is_polled(100, 500));
        assert!(!is_polled(2000, 500));
        assert!(!is_polled(100, 5000));
    }
}
