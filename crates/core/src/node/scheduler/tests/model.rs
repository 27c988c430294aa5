//! A model of the main job: the schedulers of resync targets and of twice as many sources, whose
//! foreground and background I/O share one disk. The foreground load is an open loop.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    block::BLOCK_BYTES,
    message::Priority,
    node::{
        NodeConfig,
        scheduler::{Direction, OPERATION_COST, Permit, Scheduler},
    },
};

pub const MIB: f64 = (1 << 20) as f64;
const STEP: Duration = Duration::from_micros(500);

/// Rates are device bytes per second. A resync writes one device byte for each unit of its cost.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub disk_rate: f64,
    /// A throttle admits `disk_rate` for this long at the start of each such period, as a cgroup does.
    pub slice_seconds: Option<f64>,
    /// Unused `disk_rate` accumulates for this long, as in the token bucket of a cloud disk.
    pub bucket_seconds: f64,
    /// The most that a target's CPU can copy.
    pub max_target_rate: f64,
    pub foreground_rate: f64,
    /// In each period of 100 ms, the writes are larger or smaller by up to this share.
    pub burst_share: f64,
    pub writes_per_second: f64,
    /// The p99 of the latency outside the disk's queue. Half of its mean is constant.
    pub base_p99_ms: f64,
    /// The disk stops for 30 ms this many times per second, whatever its load.
    pub stalls_per_second: f64,
    /// The same, for each GiB that the resyncs write.
    pub stalls_per_gib: f64,
    /// The median of a log-normal latency outside the nodes, which changes by up to 40% each second.
    pub network_median_ms: f64,
    /// Of a link that the writes and the resyncs share. Its queue is outside the nodes too.
    pub spare_link_rate: f64,
}

impl Conditions {
    pub const FAST_DISK: Self = Self {
        disk_rate: 2000.0 * MIB,
        slice_seconds: None,
        bucket_seconds: 0.0,
        max_target_rate: f64::INFINITY,
        foreground_rate: 310.0 * MIB,
        burst_share: 0.0,
        writes_per_second: 2000.0,
        base_p99_ms: 3.0,
        stalls_per_second: 0.0,
        stalls_per_gib: 0.0,
        network_median_ms: 0.0,
        spare_link_rate: f64::INFINITY,
    };
    pub const THROTTLED_DISK: Self = Self { disk_rate: 410.0 * MIB, ..Self::FAST_DISK };
}

#[derive(Debug)]
pub struct Measurement {
    pub p99_ms: f64,
    /// The sum over the targets, and that of the slowest one.
    pub total_mib_per_second: f64,
    pub min_mib_per_second: f64,
    /// The share of the time for which the first target reported that it was throttled.
    pub throttled_share: f64,
}

enum Completion {
    Write { latency: Duration, local_latency: Duration },
    Install { target: usize, cost: u64, permit: Permit },
}

pub struct Model {
    /// The targets come first.
    schedulers: Vec<Scheduler>,
    target_count: usize,
    /// The target, cost and permit of the pulls that wait at each node.
    pulls: Vec<VecDeque<(usize, u64, Permit)>>,
    /// When each target can start its next pull, in seconds.
    next_pull_times: Vec<f64>,
    completions: BTreeMap<(Duration, u64), Completion>,
    request_count: u64,
    /// When the disk will have served all its requests, in seconds.
    queue_end: f64,
    link_queue_end: f64,
    now: Duration,
    random: fastrand::Rng,
}

impl Model {
    pub fn new(target_count: usize, seed: u64) -> Self {
        let mut scheduler = Scheduler::new(&NodeConfig::default());
        scheduler.expect_foreground_load(Duration::ZERO);
        Self {
            schedulers: vec![scheduler; 3 * target_count],
            target_count,
            pulls: vec![VecDeque::new(); 3 * target_count],
            next_pull_times: vec![0.0; target_count],
            completions: BTreeMap::new(),
            request_count: 0,
            queue_end: 0.0,
            link_queue_end: 0.0,
            now: Duration::ZERO,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Queues `bytes` at the disk, and returns the latency of that request.
    fn submit_request(&mut self, conditions: Conditions, bytes: f64) -> Duration {
        let now = self.now.as_secs_f64();
        let round_down = |time: f64| {
            conditions.slice_seconds.map_or(time, |slice| (time / slice).floor() * slice)
        };
        let earliest_start = round_down(now) - conditions.bucket_seconds;
        self.queue_end = self.queue_end.max(earliest_start) + bytes / conditions.disk_rate;
        let base_ms = conditions.base_p99_ms * (1.0 - (1.0 - self.random.f64()).ln()) / 5.6;
        Duration::from_secs_f64((round_down(self.queue_end) - now).max(0.0) + base_ms / 1000.0)
    }

    /// Sends `bytes`, and returns the round trip.
    fn cross_network(&mut self, conditions: Conditions, bytes: f64) -> Duration {
        if conditions.network_median_ms == 0.0 {
            return Duration::ZERO;
        }
        let now = self.now.as_secs_f64();
        self.link_queue_end = self.link_queue_end.max(now) + bytes / conditions.spare_link_rate;
        let drift = 0.6 + 0.8 * fastrand::Rng::with_seed(self.now.as_secs()).f64();
        let normal = (0..12).map(|_| self.random.f64()).sum::<f64>() - 6.0;
        let millis = conditions.network_median_ms * drift * (0.6 * normal).exp();
        Duration::from_secs_f64(self.link_queue_end - now + millis / 1000.0)
    }

    fn schedule_completion(&mut self, latency: Duration, completion: Completion) {
        self.request_count += 1;
        self.completions.insert((self.now + latency, self.request_count), completion);
    }

    fn stall_disk(&mut self, probability: f64) {
        if self.random.f64() < probability {
            self.queue_end = self.queue_end.max(self.now.as_secs_f64()) + 0.03;
        }
    }

    fn start_pulls(&mut self, conditions: Conditions) {
        let now = self.now.as_secs_f64();
        for target in 0..self.target_count {
            let scheduler = &mut self.schedulers[target];
            while self.next_pull_times[target] <= now
                && scheduler.can_start(Direction::Incoming, Priority::Normal, self.now)
            {
                let block_count = scheduler.get_batch_blocks(self.now);
                let cost = block_count * BLOCK_BYTES as u64 + block_count / 4 * OPERATION_COST;
                self.next_pull_times[target] = now + cost as f64 / conditions.max_target_rate;
                let source = self.random.usize(self.target_count..3 * self.target_count);
                let permit = scheduler.take_permit(Direction::Incoming, cost);
                self.pulls[source].push_back((target, cost, permit));
            }
        }
    }

    fn serve_pulls(&mut self, conditions: Conditions) {
        for source in self.target_count..self.schedulers.len() {
            while !self.pulls[source].is_empty()
                && self.schedulers[source].can_start(
                    Direction::Outgoing,
                    Priority::Normal,
                    self.now,
                )
            {
                let (target, cost, permit) = self.pulls[source].pop_front().unwrap();
                let read_permit = self.schedulers[source].take_read_permit(cost, true);
                self.schedulers[source].return_permit(read_permit);
                self.stall_disk(conditions.stalls_per_gib * cost as f64 / (1024.0 * MIB));
                let latency = self.submit_request(conditions, cost as f64)
                    + self.cross_network(conditions, cost as f64);
                self.schedule_completion(latency, Completion::Install { target, cost, permit });
            }
        }
    }

    pub fn run_load(
        &mut self,
        seconds: f64,
        conditions: Conditions,
        is_resyncing: bool,
    ) -> Measurement {
        let (mut latencies, mut costs) = (Vec::new(), vec![0; self.target_count]);
        let (step_count, mut throttled_count) = ((seconds / STEP.as_secs_f64()) as u32, 0);
        let write_probability = conditions.writes_per_second * STEP.as_secs_f64() / 4.0;
        for _ in 0..step_count {
            self.now += STEP;
            while let Some(entry) =
                self.completions.first_entry().filter(|it| it.key().0 <= self.now)
            {
                match entry.remove() {
                    Completion::Write { latency, local_latency } => {
                        latencies.push(latency);
                        for rack in 0..3 {
                            let node =
                                rack * self.target_count + self.random.usize(..self.target_count);
                            self.schedulers[node].record_write_latencies(latency, 1, self.now);
                            self.schedulers[node].record_local_latency(local_latency);
                        }
                    }
                    Completion::Install { target, cost, permit } => {
                        costs[target] += cost;
                        self.schedulers[target].return_permit(permit);
                    }
                }
            }
            self.schedulers.iter_mut().for_each(|scheduler| scheduler.update_rate(self.now));
            self.stall_disk(conditions.stalls_per_second * STEP.as_secs_f64());
            for _ in 0..4 {
                if self.random.f64() < write_probability {
                    let period = (self.now.as_millis() / 100) as u64;
                    let deviation = 2.0 * fastrand::Rng::with_seed(period).f64() - 1.0;
                    let bytes = conditions.foreground_rate / conditions.writes_per_second
                        * (1.0 + conditions.burst_share * deviation);
                    let local_latency = self.submit_request(conditions, bytes);
                    let latency = local_latency + self.cross_network(conditions, 0.0);
                    self.schedule_completion(latency, Completion::Write { latency, local_latency });
                }
            }
            if is_resyncing {
                self.start_pulls(conditions);
                self.serve_pulls(conditions);
            }
            throttled_count += u32::from(self.schedulers[0].is_throttled(self.now));
        }
        latencies.sort();
        let to_rate = |cost: u64| cost as f64 / MIB / seconds;
        Measurement {
            p99_ms: latencies[latencies.len() * 99 / 100].as_secs_f64() * 1000.0,
            total_mib_per_second: to_rate(costs.iter().sum()),
            min_mib_per_second: to_rate(costs.into_iter().min().unwrap()),
            throttled_share: f64::from(throttled_count) / f64::from(step_count),
        }
    }
}
