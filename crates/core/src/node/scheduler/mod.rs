//! The scheduler of all background I/O, paced by feedback from foreground latency.
//!
//! The rate bounds the mean load, and the bytes in flight bound the queue that a foreground request
//! can find ahead of it. Without foreground load only a large bound on the bytes in flight applies.

mod feedback;
mod pause_comparison;
mod queue;

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use self::feedback::Feedback;
pub use self::queue::PriorityQueue;
use super::{DEFAULT_LATENCY_TARGET, NodeConfig, Pacing};
use crate::{
    block::{BLOCK_BYTES, Blocks, CHECKSUM_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    message::{Priority, RegionChecksums},
};

/// The cost of one more disk operation, in bytes.
pub const OPERATION_COST: u64 = 8 << 10;
/// A table is read sequentially, often from a hole. Its entries count in full only if they are sent.
const TABLE_COST_DIVISOR: u64 = 32;
/// The cost of reading one page of digests, which is usually in memory.
pub const DIGEST_COST: u64 = BLOCK_BYTES as u64;
/// The node is idle if it has seen no foreground request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REPORTED_WRITE_COUNT: u64 = 64;
/// Unused rate accumulates for this long, which covers the resolution of timers.
const BURST_SECONDS: f64 = 0.005;
/// The work in flight takes this long at the present rate.
const IN_FLIGHT_SECONDS: f64 = 0.03;
/// Earlier requests, from up to twice the rate, may be waiting at a source. They must not block those
/// that keep the minimum rate.
const OVERDUE_IN_FLIGHT_SECONDS: f64 = 3.0 * IN_FLIGHT_SECONDS;
const MAX_IN_FLIGHT_COST: u64 = 16 << 20;
/// Urgent work is exempt from the rate. Its cost delays other work for at most this long.
const MAX_URGENT_DELAY_SECONDS: f64 = 0.1;
/// One request takes this long at the present rate.
const BATCH_SECONDS: f64 = 0.001;
const MIN_BATCH_BLOCKS: u64 = 16;
/// Bounds the scrub reads that a foreground read or a new resync can find ahead of it, however
/// many volumes are being scrubbed.
const MAX_SCRUB_IN_FLIGHT_COST: u64 = 512 << 10;
/// A scrub waits this long after the I/O of a resync, which covers the gaps between the requests
/// of a resync.
const SCRUB_DELAY: Duration = Duration::from_millis(500);

/// Each direction has its own bound on bytes in flight. With a shared one, two nodes that resync
/// from each other could fill it with requests that neither can then serve.
#[derive(Clone, Copy, Hash)]
pub enum Direction {
    Incoming,
    Outgoing,
}

/// Background I/O in flight. It must be returned to the scheduler.
#[must_use]
#[derive(Clone, Hash)]
pub struct Permit {
    direction: Direction,
    cost: u64,
}

/// Returns the cost of reading the blocks of `extents`, or only their checksums.
pub fn compute_cost(extents: &[Extent], is_table_read: bool) -> u64 {
    let get_cost = |extent: &Extent| match is_table_read {
        true => extent.block_count * CHECKSUM_BYTES as u64 / TABLE_COST_DIVISOR,
        false => extent.block_count * BLOCK_BYTES as u64,
    };
    extents.iter().map(|extent| OPERATION_COST + get_cost(extent)).sum()
}

#[derive(Clone)]
pub struct Scheduler {
    feedback: Feedback,
    /// Replaces the rate that `feedback` chooses.
    fixed_rate: Option<f64>,
    /// The cost that may start now. It is negative after a start that exceeded it.
    credit: f64,
    last_refill: Duration,
    in_flight: [u64; 2],
    deadline: Option<Duration>,
    last_sample: Option<Duration>,
    earliest_scrub_time: Duration,
}

/// The rate only delays work, so an exhaustive search need not tell rates apart.
impl Hash for Scheduler {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.in_flight.hash(state);
    }
}

impl Scheduler {
    pub fn new(config: &NodeConfig) -> Self {
        let (latency_target, fixed_rate) = match config.pacing {
            Pacing::Feedback { latency_target } => (latency_target, None),
            Pacing::FixedRate { bytes_per_second } => {
                (DEFAULT_LATENCY_TARGET, Some(bytes_per_second.max(1) as f64))
            }
        };
        Self {
            feedback: Feedback::new(latency_target, config.unix_time_origin),
            fixed_rate,
            credit: 0.0,
            last_refill: Duration::ZERO,
            in_flight: [0; 2],
            deadline: None,
            last_sample: None,
            earliest_scrub_time: Duration::ZERO,
        }
    }

    /// Returns the cost per second that applies under foreground load.
    pub fn get_rate(&self) -> f64 {
        self.fixed_rate.unwrap_or(self.feedback.get_rate())
    }

    /// Returns `None` if only the bound on bytes in flight applies.
    fn get_rate_limit(&self, now: Duration) -> Option<f64> {
        let is_idle = self.last_sample.is_none_or(|time| now >= time + IDLE_TIMEOUT);
        self.fixed_rate.or((!is_idle).then(|| self.feedback.get_rate()))
    }

    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        self.last_sample = Some(now);
        self.feedback.record_latency(latency);
    }

    /// An owner reports only the longest latency of the `write_count` writes that it has
    /// acknowledged since its last report. The others arrived later, and waited for the same commit.
    pub fn record_write_latencies(&mut self, longest: Duration, write_count: u64, now: Duration) {
        let write_count = write_count.clamp(1, MAX_REPORTED_WRITE_COUNT) as u32;
        for index in 1..=write_count {
            self.record_latency(longest * index / write_count, now);
        }
    }

    pub fn record_foreground_request(&mut self, data_bytes: u64) {
        self.feedback.record_foreground_cost(OPERATION_COST + data_bytes);
    }

    /// Adds to the background work that must start whatever the foreground latency.
    pub fn require_cost(&mut self, cost: u64) {
        self.feedback.require_cost(cost);
    }

    /// Returns the priority with which a source must serve a resync that has `priority` here.
    ///
    /// A source serves several targets, so it paces too, unless this node is near its minimum rate.
    pub fn choose_request_priority(&self, priority: Priority) -> Priority {
        if priority == Priority::Normal && self.feedback.is_overdue() {
            Priority::Paced
        } else {
            priority
        }
    }

    /// Makes a node that has just started wait for foreground requests before it counts as idle.
    pub fn expect_foreground_load(&mut self, now: Duration) {
        self.last_sample.get_or_insert(now);
    }

    pub fn update_rate(&mut self, now: Duration) {
        let rate = self.get_rate();
        let refill = (now - self.last_refill).as_secs_f64() * rate;
        self.credit = (self.credit + refill).min(rate * BURST_SECONDS);
        self.last_refill = now;
        self.feedback.adjust_rate(now);
    }

    pub fn get_batch_blocks(&self, now: Duration) -> u64 {
        self.get_rate_limit(now).map_or(MAX_MESSAGE_BLOCKS, |rate| {
            let block_count = (rate * BATCH_SECONDS) as u64 / BLOCK_BYTES as u64;
            block_count.clamp(MIN_BATCH_BLOCKS, MAX_MESSAGE_BLOCKS)
        })
    }

    pub fn can_start(&mut self, direction: Direction, priority: Priority, now: Duration) -> bool {
        let in_flight = self.in_flight[direction as usize];
        if priority != Priority::Scrub {
            self.earliest_scrub_time = now + SCRUB_DELAY;
        } else if now < self.earliest_scrub_time {
            self.deadline.get_or_insert(self.earliest_scrub_time);
            return false;
        } else if in_flight >= MAX_SCRUB_IN_FLIGHT_COST {
            return false;
        }
        self.has_capacity(direction, priority, now)
    }

    /// Unlike a resync, an export delays no scrub: a backup can last for hours, and a drain needs one.
    pub fn can_start_export(&mut self, now: Duration) -> bool {
        self.has_capacity(Direction::Outgoing, Priority::Normal, now)
    }

    /// Returns whether a read with `priority` may start together with that of an export.
    pub fn can_follow_export(&self, priority: Priority, now: Duration) -> bool {
        priority == Priority::Move
            || (priority == Priority::Scrub && now >= self.earliest_scrub_time)
    }

    fn has_capacity(&mut self, direction: Direction, priority: Priority, now: Duration) -> bool {
        let in_flight = self.in_flight[direction as usize];
        let has_room = in_flight < MAX_IN_FLIGHT_COST;
        let Some(rate) = self.get_rate_limit(now) else {
            self.credit = 0.0;
            return has_room;
        };
        if priority == Priority::Urgent {
            self.credit = self.credit.max(-rate * MAX_URGENT_DELAY_SECONDS);
        }
        if priority == Priority::Urgent || self.is_paced_by_target(priority) || !has_room {
            return has_room;
        }
        if let Some(end) = self.feedback.find_pause_end(now).filter(|_| self.fixed_rate.is_none()) {
            self.deadline = Some(end);
            return false;
        }
        if self.credit < 0.0 {
            let delay = Duration::from_secs_f64(-self.credit / rate);
            self.deadline = Some(now + delay + Duration::from_micros(1));
        }
        let is_overdue = matches!(direction, Direction::Incoming)
            && self.fixed_rate.is_none()
            && self.choose_request_priority(priority) == Priority::Paced;
        let seconds = if is_overdue { OVERDUE_IN_FLIGHT_SECONDS } else { IN_FLIGHT_SECONDS };
        let can_start = self.credit >= 0.0 && in_flight as f64 <= rate * seconds;
        self.feedback.record_demand(!can_start, now);
        can_start
    }

    /// A fixed rate limits a link, so it applies to every request.
    fn is_paced_by_target(&self, priority: Priority) -> bool {
        priority == Priority::Paced && self.fixed_rate.is_none()
    }

    /// Takes the permit for a read that another process has requested.
    pub fn take_read_permit(&mut self, priority: Priority, cost: u64) -> Permit {
        if self.is_paced_by_target(priority) {
            self.credit += cost as f64;
        }
        self.take_permit(Direction::Outgoing, cost)
    }

    pub fn take_permit(&mut self, direction: Direction, cost: u64) -> Permit {
        self.charge_cost(cost);
        self.in_flight[direction as usize] += cost;
        Permit { direction, cost }
    }

    /// Accounts for checksums that cross the network.
    pub fn charge_checksums(&mut self, regions: &[RegionChecksums]) {
        self.charge_cost(regions.iter().map(|region| region.checksums.0.len() as u64).sum());
    }

    fn charge_cost(&mut self, cost: u64) {
        self.credit = (self.credit - cost as f64).max(-(MAX_IN_FLIGHT_COST as f64));
        self.feedback.record_background_cost(cost);
    }

    /// Gives back the rate that was charged for the data of the zero blocks in `blocks`.
    pub fn refund_zero_blocks(&mut self, blocks: &Blocks) {
        let cost = blocks.checksums.get_count() * BLOCK_BYTES - blocks.data.len();
        self.credit += cost as f64;
        self.feedback.refund_background_cost(cost as u64);
    }

    pub fn return_permit(&mut self, permit: Permit) {
        self.in_flight[permit.direction as usize] -= permit.cost;
    }

    /// Returns when work that `can_start` refused for its rate may start.
    pub fn take_deadline(&mut self) -> Option<Duration> {
        self.deadline.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn source_neither_delays_nor_charges_a_request_that_its_target_paces() {
        let (mut scheduler, now) = (Scheduler::new(&NodeConfig::default()), Duration::ZERO);
        scheduler.expect_foreground_load(now);
        for priority in [Priority::Paced, Priority::Paced, Priority::Normal] {
            assert!(scheduler.can_start(Direction::Outgoing, priority, now), "{priority:?}");
            let permit = scheduler.take_read_permit(priority, 256 << 10);
            scheduler.return_permit(permit);
        }
        assert!(!scheduler.can_start(Direction::Outgoing, Priority::Normal, now));
        assert!(scheduler.can_start(Direction::Outgoing, Priority::Paced, now));
    }

    /// Returns the cost per second that a target without latency pulls from a source that misses its
    /// latency target, and is faster during its pauses.
    fn measure_rate_from_slow_source(required_rate: u64) -> u64 {
        const COST: u64 = 64 << 10;
        const SECOND_COUNT: u64 = 20;
        let [mut target, mut source] = [(); 2].map(|()| Scheduler::new(&NodeConfig::default()));
        let (mut requests, mut total_cost, mut last_read_millis) = (Vec::new(), 0, 0);
        for millis in 0..SECOND_COUNT * 1000 {
            let now = Duration::from_millis(millis);
            let source_latency_millis = if millis < last_read_millis + 30 { 30 } else { 2 };
            for (scheduler, latency_millis) in
                [(&mut target, 1), (&mut source, source_latency_millis)]
            {
                scheduler.update_rate(now);
                scheduler.record_latency(Duration::from_millis(latency_millis), now);
            }
            target.require_cost(required_rate / 1000);
            while target.can_start(Direction::Incoming, Priority::Normal, now) {
                let priority = target.choose_request_priority(Priority::Normal);
                requests.push((priority, target.take_permit(Direction::Incoming, COST)));
            }
            requests.sort_by_key(|request| request.0);
            while requests
                .first()
                .is_some_and(|it| source.can_start(Direction::Outgoing, it.0, now))
            {
                let (priority, target_permit) = requests.remove(0);
                let source_permit = source.take_read_permit(priority, COST);
                source.return_permit(source_permit);
                target.return_permit(target_permit);
                (total_cost, last_read_millis) = (total_cost + COST, millis);
            }
        }
        total_cost / SECOND_COUNT
    }

    #[test]
    fn slow_source_limits_a_resync_to_no_less_than_its_minimum_rate() {
        for required_rate in [16 << 20, 64 << 20, 256 << 20] {
            let rate = measure_rate_from_slow_source(required_rate);
            assert!(
                (required_rate * 95 / 100..2 * required_rate).contains(&rate),
                "rate={rate}, required_rate={required_rate}"
            );
        }
    }

    #[test]
    fn finished_urgent_work_delays_other_work_only_briefly() {
        let pacing = Pacing::FixedRate { bytes_per_second: 8 << 20 };
        let mut scheduler = Scheduler::new(&NodeConfig { pacing, ..NodeConfig::default() });
        for _ in 0..64 {
            assert!(scheduler.can_start(Direction::Outgoing, Priority::Urgent, Duration::ZERO));
            let permit = scheduler.take_permit(Direction::Outgoing, 256 << 10);
            scheduler.return_permit(permit);
        }
        assert!(!scheduler.can_start(Direction::Outgoing, Priority::Normal, Duration::ZERO));
        let now = Duration::from_millis(150);
        scheduler.update_rate(now);
        assert!(scheduler.can_start(Direction::Outgoing, Priority::Normal, now));
    }
}
