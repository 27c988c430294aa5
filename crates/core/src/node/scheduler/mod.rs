//! The scheduler of all background I/O, paced by feedback from foreground latency.
//!
//! The rate bounds the mean load, and the bytes in flight bound the queue that a foreground request
//! can find ahead of it. That bound is small, so a disk that slows down also slows the background I/O
//! before any feedback arrives. Without foreground load only a large bound on the bytes in flight applies.

mod allowance;
mod feedback;
mod pacer;
mod queue;
#[cfg(test)]
mod tests;

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

pub use self::queue::PriorityQueue;
use self::{feedback::MIN_RATE, pacer::Pacer};
use super::{DEFAULT_LATENCY_TARGET, NodeConfig, Pacing};
use crate::{
    block::{BLOCK_BYTES, Blocks, CHECKSUM_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    latency_counts::LatencyCounts,
    message::{MIN_BULK_BYTES_PER_SECOND, Priority, RegionChecksums},
};

/// The cost of one more disk operation, in bytes.
pub const OPERATION_COST: u64 = 8 << 10;
/// A table is read sequentially, often from a hole. Its entries count in full only if they are sent.
const TABLE_COST_DIVISOR: u64 = 32;
/// The cost of reading one page of digests, which is usually in memory.
pub const DIGEST_COST: u64 = BLOCK_BYTES as u64;
/// The node is idle if it has seen no foreground request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Unused rate accumulates for this long, which covers the resolution of timers.
const BURST_SECONDS: f64 = 0.005;
/// At the present rate, the work in flight takes this share of the latency target.
const IN_FLIGHT_SHARE: f64 = 0.4;
/// The same time for a fixed rate, which must be reached whatever the round trip.
const FIXED_IN_FLIGHT_SECONDS: f64 = 0.03;
/// A source reads once what its target writes, indexes and checkpoints. So the target's rate is the
/// limit, unless the source's foreground latency is the higher one.
const SOURCE_COST_DIVISOR: u64 = 4;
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
/// The most rate while the p99 is too high for another cause: 11,000 scattered blocks per second.
const MAX_ALLOWANCE: f64 = 128.0 * MIN_RATE;
const MAX_BULK_ALLOWANCE: f64 = (140 << 20) as f64 / BULK_BYTES_PER_COST;
/// A bulk writer's bytes for each unit of cost, which gives it a higher minimum rate than a resync.
const BULK_BYTES_PER_COST: f64 = MIN_BULK_BYTES_PER_SECOND as f64 / MIN_RATE;
/// Bulk writers have this share of the latency target, at which they get the same rate as a resync.
const BULK_TARGET_SHARE: f64 = 0.9;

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
    pacer: Pacer,
    /// Chooses the rate of each volume whose bulk writes delay other volumes.
    bulk_pacer: Pacer,
    /// Replaces the rate that `pacer` chooses.
    fixed_rate: Option<f64>,
    in_flight_seconds: f64,
    /// The cost that may start now. It is negative after a start that exceeded it.
    credit: f64,
    last_refill: Duration,
    in_flight: [u64; 2],
    unfinished_install_bytes: u64,
    deadline: Option<Duration>,
    last_sample: Option<Duration>,
    earliest_scrub_time: Duration,
    /// When the rate last delayed a resync that restores redundancy, or an export.
    last_delay_time: Option<Duration>,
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
            pacer: Pacer::new(latency_target, config.unix_time_origin, MAX_ALLOWANCE),
            bulk_pacer: Pacer::new(
                latency_target.mul_f64(BULK_TARGET_SHARE),
                config.unix_time_origin,
                MAX_BULK_ALLOWANCE,
            ),
            fixed_rate,
            in_flight_seconds: match fixed_rate {
                Some(_) => FIXED_IN_FLIGHT_SECONDS,
                None => latency_target.as_secs_f64() * IN_FLIGHT_SHARE,
            },
            credit: 0.0,
            last_refill: Duration::ZERO,
            in_flight: [0; 2],
            unfinished_install_bytes: 0,
            deadline: None,
            last_sample: None,
            earliest_scrub_time: Duration::ZERO,
            last_delay_time: None,
        }
    }

    /// Returns the cost per second that applies under foreground load.
    pub fn get_rate(&self) -> f64 {
        self.fixed_rate.unwrap_or(self.pacer.get_rate())
    }

    /// Returns `None` if only the bound on bytes in flight applies.
    fn get_rate_limit(&self, now: Duration) -> Option<f64> {
        let is_idle = self.last_sample.is_none_or(|time| now >= time + IDLE_TIMEOUT);
        self.fixed_rate.or((!is_idle).then(|| self.pacer.get_rate()))
    }

    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        self.last_sample = Some(now);
        self.pacer.record_latency(latency);
        self.bulk_pacer.record_latency(latency);
    }

    pub fn record_reported_latencies(&mut self, latencies: &LatencyCounts, now: Duration) {
        self.pacer.record_report(latencies, now);
    }

    /// Notes the time that a foreground request has spent in this node.
    pub fn record_local_latency(&mut self, latency: Duration) {
        self.pacer.record_local_latency(latency);
        self.bulk_pacer.record_local_latency(latency);
    }

    /// Returns the bytes per second that each bulk writer may have.
    pub fn record_bulk_write(&mut self, data_bytes: usize, now: Duration) -> u64 {
        self.bulk_pacer.record_demand(now);
        self.bulk_pacer.record_background_cost((data_bytes as f64 / BULK_BYTES_PER_COST) as u64);
        (self.bulk_pacer.get_rate() * BULK_BYTES_PER_COST) as u64
    }

    pub fn record_write_latencies(&mut self, longest: Duration, write_count: u64, now: Duration) {
        self.last_sample = Some(now);
        self.pacer.record_write_latencies(longest, write_count);
        self.bulk_pacer.record_write_latencies(longest, write_count);
    }

    /// Returns whether the foreground latency holds a resync or an export near the minimum rate.
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.fixed_rate.is_none()
            && self.pacer.is_throttled()
            && self.last_delay_time.is_some_and(|time| now < time + IDLE_TIMEOUT)
    }

    /// Makes a node that has just started wait for foreground requests before it counts as idle.
    pub fn expect_foreground_load(&mut self, now: Duration) {
        self.last_sample.get_or_insert(now);
    }

    /// A pull returns its permit before the store writes its blocks, so those count separately.
    pub fn set_unfinished_install_bytes(&mut self, bytes: u64) {
        self.unfinished_install_bytes = bytes;
    }

    pub fn update_rate(&mut self, now: Duration) {
        let rate = self.get_rate();
        let refill = (now - self.last_refill).as_secs_f64() * rate;
        self.credit = (self.credit + refill).min(rate * BURST_SECONDS);
        self.last_refill = now;
        self.pacer.adjust_rate(now);
        self.bulk_pacer.adjust_rate(now);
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
        if priority == Priority::Urgent || !has_room {
            return has_room;
        }
        if self.credit < 0.0 {
            let delay = Duration::from_secs_f64(-self.credit / rate);
            self.deadline = Some(now + delay + Duration::from_micros(1));
        }
        let in_flight = match direction {
            Direction::Incoming => in_flight + self.unfinished_install_bytes,
            Direction::Outgoing => in_flight,
        };
        let window = (rate * self.in_flight_seconds).max(self.pacer.get_min_window());
        let can_start = self.credit >= 0.0 && in_flight as f64 <= window;
        self.pacer.record_demand(now);
        if !can_start && priority == Priority::Normal {
            self.last_delay_time = Some(now);
        }
        can_start
    }

    /// Takes the permit for a read that another process has requested. A fixed rate limits a link, so
    /// every read counts in full against it.
    pub fn take_read_permit(&mut self, cost: u64, is_for_resync: bool) -> Permit {
        let is_discounted = is_for_resync && self.fixed_rate.is_none();
        let divisor = if is_discounted { SOURCE_COST_DIVISOR } else { 1 };
        self.take_permit(Direction::Outgoing, cost / divisor)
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
        self.pacer.record_background_cost(cost);
    }

    /// Gives back the rate that was charged for the data of the zero blocks in `blocks`.
    pub fn refund_zero_blocks(&mut self, blocks: &Blocks) {
        let cost = blocks.checksums.get_count() * BLOCK_BYTES - blocks.data.len();
        self.credit += cost as f64;
        self.pacer.refund_background_cost(cost as u64);
    }

    pub fn return_permit(&mut self, permit: Permit) {
        self.in_flight[permit.direction as usize] -= permit.cost;
    }

    /// Returns when work that `can_start` refused for its rate may start.
    pub fn take_deadline(&mut self) -> Option<Duration> {
        self.deadline.take()
    }
}
