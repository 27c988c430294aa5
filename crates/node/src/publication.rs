//! When the node publishes its statistics.
//!
//! A timer would cost a sparse write a further wake-up. So the write's last step publishes them,
//! and only a stream of requests needs a timer.

use std::time::Duration;

/// The published statistics lag by at most this long, unless the disk is slower.
const MAX_DELAY: Duration = Duration::from_millis(20);
/// Bounds the cost for a synchronous client, after each of whose requests the node is idle.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// A publication visits every replica, for up to 0.7 us each. So that no write pays for idle ones,
/// both times above are at least this much for each replica.
const INTERVAL_PER_REPLICA: Duration = Duration::from_micros(50);

#[derive(Debug, PartialEq)]
pub(crate) enum Publication {
    Due,
    /// A step must run at `deadline`. Without one, a disk operation's completion causes a step.
    Deferred {
        deadline: Option<Duration>,
    },
}

#[derive(Default)]
pub(crate) struct PublicationSchedule {
    /// The end of `MAX_DELAY` for the oldest unpublished step.
    deadline: Option<Duration>,
    next_idle_time: Duration,
    /// As of the last publication.
    pub replica_count: u32,
}

impl PublicationSchedule {
    /// Must follow every step. `is_busy` says that a request waits for a running disk operation.
    pub fn poll_publication(&mut self, is_busy: bool, now: Duration) -> Publication {
        let interval = MIN_INTERVAL.max(INTERVAL_PER_REPLICA * self.replica_count);
        let deadline = *self.deadline.get_or_insert(now + MAX_DELAY.max(interval));
        if now >= deadline || (!is_busy && now >= self.next_idle_time) {
            (self.deadline, self.next_idle_time) = (None, now + interval);
            return Publication::Due;
        }
        Publication::Deferred { deadline: (!is_busy).then_some(deadline) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn poll_at(schedule: &mut PublicationSchedule, is_busy: bool, micros: u64) -> Publication {
        schedule.poll_publication(is_busy, Duration::from_micros(micros))
    }

    #[test]
    fn sparse_write_is_published_without_a_timer() {
        let mut schedule = PublicationSchedule::default();
        for start in [0, 5_000, 100_000] {
            let expected = Publication::Deferred { deadline: None };
            assert_eq!(poll_at(&mut schedule, true, start), expected);
            assert_eq!(poll_at(&mut schedule, false, start + 200), Publication::Due);
        }
    }

    #[test]
    fn publications_visit_no_more_replicas_each_second_on_a_node_with_many() {
        let [few_visits, many_visits] = [20, 20_000].map(|replica_count| {
            let mut schedule = PublicationSchedule { replica_count, ..Default::default() };
            let steps = (0..100_000).map(|step| poll_at(&mut schedule, step % 2 == 1, 100 * step));
            steps.filter(|it| *it == Publication::Due).count() as u32 * replica_count
        });
        assert!(many_visits > 0 && many_visits <= few_visits, "{many_visits} and {few_visits}");
    }

    #[test]
    fn stream_of_requests_is_published_within_the_delay() {
        let mut schedule = PublicationSchedule::default();
        assert_eq!(poll_at(&mut schedule, false, 0), Publication::Due);
        let deadline = Some(Duration::from_micros(100) + MAX_DELAY);
        assert_eq!(poll_at(&mut schedule, false, 100), Publication::Deferred { deadline });
        assert_eq!(poll_at(&mut schedule, true, 20_100), Publication::Due);
    }
}
