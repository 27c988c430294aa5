//! Pacing of background I/O by feedback from foreground latency.
//!
//! The rate bounds the mean load, and the bytes in flight bound the queue that a foreground request
//! can find ahead of it. Without foreground load only a large bound on the bytes in flight applies.

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use super::Pacing;
use crate::block::{Extent, MAX_MESSAGE_BLOCKS};

const MIB: f64 = (1 << 20) as f64;
/// The cost of one more disk operation, in bytes.
const OPERATION_COST: u64 = 8 << 10;
/// The node is idle if it has seen no foreground request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(250);
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The rate settles where this share of requests exceeds the target, which keeps p99 below it.
const SLOW_SHARE: f64 = 0.005;
const MAX_INCREASE: f64 = 1.1;
const MAX_DECREASE: f64 = 0.5;
/// Background work finishes even if the foreground load alone misses the target.
const MIN_RATE: f64 = 16.0 * MIB;
const INITIAL_RATE: f64 = 64.0 * MIB;
/// Unused rate accumulates for this long, which covers the resolution of timers.
const BURST_SECONDS: f64 = 0.002;
const IDLE_IN_FLIGHT_BYTES: u64 = 8 << 20;
const LOADED_IN_FLIGHT_BYTES: u64 = 1 << 20;
const LOADED_BATCH_BLOCKS: u64 = 16;

/// Each direction has its own bound on bytes in flight. With a shared one, two nodes that resync
/// from each other could fill it with requests that neither can then serve.
#[derive(Clone, Copy, Hash)]
pub enum Direction {
    Incoming,
    Outgoing,
}

/// Background I/O in flight. It must be returned to the pacer.
#[must_use]
#[derive(Clone, Hash)]
pub struct Permit {
    direction: Direction,
    cost: u64,
}

pub fn compute_cost(extents: &[Extent], entry_bytes: u64) -> u64 {
    extents.iter().map(|extent| OPERATION_COST + extent.block_count * entry_bytes).sum()
}

#[derive(Clone)]
pub struct Pacer {
    pacing: Pacing,
    /// In cost bytes per second.
    rate: f64,
    /// The cost that may start now. It is negative after a start that exceeded it.
    credit: f64,
    last_refill: Duration,
    in_flight: [u64; 2],
    deadline: Option<Duration>,

    last_sample: Option<Duration>,
    interval_start: Duration,
    sample_count: u64,
    slow_count: u64,
    /// Whether the rate delayed any work in this interval. A rate that did not is not raised.
    was_limiting: bool,
}

/// The rate only delays work, so an exhaustive search need not tell rates apart.
impl Hash for Pacer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.in_flight.hash(state);
    }
}

impl Pacer {
    pub fn new(pacing: Pacing) -> Self {
        Self {
            pacing,
            rate: match pacing {
                Pacing::Feedback { .. } => INITIAL_RATE,
                Pacing::FixedRate { bytes_per_second } => bytes_per_second.max(1) as f64,
            },
            credit: 0.0,
            last_refill: Duration::ZERO,
            in_flight: [0; 2],
            deadline: None,
            last_sample: None,
            interval_start: Duration::ZERO,
            sample_count: 0,
            slow_count: 0,
            was_limiting: false,
        }
    }

    pub fn get_rate_limit(&self) -> u64 {
        self.rate as u64
    }

    fn is_idle(&self, now: Duration) -> bool {
        self.last_sample.is_none_or(|time| now >= time + IDLE_TIMEOUT)
    }

    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        self.last_sample = Some(now);
        if let Pacing::Feedback { latency_target } = self.pacing {
            self.sample_count += 1;
            self.slow_count += u64::from(latency > latency_target);
        }
    }

    pub fn update_rate(&mut self, now: Duration) {
        let refill = (now - self.last_refill).as_secs_f64() * self.rate;
        self.credit = (self.credit + refill).min(self.rate * BURST_SECONDS);
        self.last_refill = now;
        if now < self.interval_start + ADJUSTMENT_INTERVAL || self.sample_count == 0 {
            return;
        }
        let slow_share = self.slow_count as f64 / self.sample_count as f64;
        let factor = MAX_INCREASE.powf(1.0 - slow_share / SLOW_SHARE).max(MAX_DECREASE);
        if factor < 1.0 || self.was_limiting {
            self.rate = (self.rate * factor).max(MIN_RATE);
        }
        (self.interval_start, self.sample_count, self.slow_count) = (now, 0, 0);
        self.was_limiting = false;
    }

    pub fn get_batch_blocks(&self, now: Duration) -> u64 {
        if self.is_idle(now) { MAX_MESSAGE_BLOCKS } else { LOADED_BATCH_BLOCKS }
    }

    pub fn can_start(&mut self, direction: Direction, now: Duration) -> bool {
        let is_idle = self.is_idle(now);
        let limit = if is_idle { IDLE_IN_FLIGHT_BYTES } else { LOADED_IN_FLIGHT_BYTES };
        if self.in_flight[direction as usize] >= limit {
            return false;
        }
        if is_idle && matches!(self.pacing, Pacing::Feedback { .. }) {
            self.credit = 0.0;
        }
        if self.credit < 0.0 {
            self.was_limiting = true;
            let delay = Duration::from_secs_f64(-self.credit / self.rate);
            self.deadline = Some(now + delay + Duration::from_micros(1));
        }
        self.credit >= 0.0
    }

    pub fn take_permit(&mut self, direction: Direction, cost: u64) -> Permit {
        self.credit -= cost as f64;
        self.in_flight[direction as usize] += cost;
        Permit { direction, cost }
    }

    pub fn return_permit(&mut self, permit: Permit) {
        self.in_flight[permit.direction as usize] -= permit.cost;
    }

    /// Returns when work that `can_start` refused for its rate may start.
    pub fn take_deadline(&mut self) -> Option<Duration> {
        self.deadline.take()
    }
}
