//! A model of the main job: the schedulers of resync targets and of twice as many sources, with one
//! disk for all or one for each. The foreground load is an open loop through three gateways.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    block::BLOCK_BYTES,
    id::Name,
    latency_counts::LatencyCounts,
    message::Priority,
    node::{
        NodeConfig,
        scheduler::{Direction, OPERATION_COST, Permit, Scheduler},
    },
    resync_latencies::ResyncLatencies,
};

pub const MIB: f64 = (1 << 20) as f64;
const STEP: Duration = Duration::from_micros(500);
const GATEWAY_COUNT: usize = 3;
const VOLUMES_PER_TARGET: usize = 60;
const INSTALL_STEP_COST: u64 = 256 << 10;
const SLOT_COUNT: usize = 4;
const BATCH_WRITE_COUNT: usize = 16;
/// The size of a write in a batch, relative to that of another.
const BATCH_SIZE_MULTIPLE: f64 = 3.0;

/// Rates are device bytes per second. A resync writes one device byte for each unit of its cost.
#[derive(Clone, Copy)]
pub struct Conditions {
    /// Of all disks together.
    pub disk_rate: f64,
    /// If it is set, each node has its own disk, and the first target's has this share of their rate.
    pub first_disk_share: Option<f64>,
    /// A throttle admits `disk_rate` for this long at the start of each such period, as a cgroup does.
    pub slice_seconds: Option<f64>,
    /// Unused `disk_rate` accumulates for this long, as in the token bucket of a cloud disk.
    pub bucket_seconds: f64,
    /// Of the device behind that throttle.
    pub device_rate: f64,
    /// The most that a target's CPU can copy.
    pub max_target_rate: f64,
    pub foreground_rate: f64,
    /// In each period of 100 ms, the writes are larger or smaller by up to this share.
    pub burst_share: f64,
    /// The share of the writes that arrive in batches. Those belong to every fifth volume.
    pub batch_share: f64,
    /// The Zipf exponent of the volumes' writes, and of what their resyncs copy.
    pub volume_skew: f64,
    pub writes_per_second: f64,
    /// The p99 of the latency outside the disk's queue. Half of its mean is constant.
    pub base_p99_ms: f64,
    /// The share of a write's time at the disk that its own commit takes. It waits for the rest.
    pub commit_share: f64,
    /// The disk stops for 30 ms this many times per second, whatever its load.
    pub stalls_per_second: f64,
    /// The same, for each GiB that the resyncs write.
    pub stalls_per_gib: f64,
    /// The median of a log-normal latency outside the nodes, which changes by up to 40% each second.
    pub network_median_ms: f64,
    /// Of a link that the writes and the resyncs share. Its queue is outside the nodes too.
    pub spare_link_rate: f64,
    /// A target collects its pulls for this long, and then writes them together.
    pub install_delay: Duration,
    /// The gateways report their latencies, which they do not before format 7.
    pub has_reports: bool,
}

impl Conditions {
    pub const FAST_DISK: Self = Self {
        disk_rate: 2000.0 * MIB,
        first_disk_share: None,
        slice_seconds: None,
        bucket_seconds: 0.0,
        device_rate: f64::INFINITY,
        max_target_rate: f64::INFINITY,
        foreground_rate: 310.0 * MIB,
        burst_share: 0.0,
        batch_share: 0.0,
        volume_skew: 0.0,
        writes_per_second: 2000.0,
        base_p99_ms: 3.0,
        commit_share: 1.0,
        stalls_per_second: 0.0,
        stalls_per_gib: 0.0,
        network_median_ms: 0.0,
        spare_link_rate: f64::INFINITY,
        install_delay: Duration::ZERO,
        has_reports: true,
    };
    pub const THROTTLED_DISK: Self = Self { disk_rate: 410.0 * MIB, ..Self::FAST_DISK };
}

#[derive(Debug)]
pub struct Measurement {
    pub p99_ms: f64,
    pub seconds: f64,
    /// The sum over the targets, and that of the slowest one.
    pub total_mib_per_second: f64,
    pub min_mib_per_second: f64,
    /// The share of the time for which the first target reported that it was throttled.
    pub throttled_share: f64,
}

enum Completion {
    Write { volume: usize, latency: Duration, local_latencies: [Duration; 3] },
    Pull { volume: usize, cost: u64, permit: Permit },
    BatchClosure { target: usize },
    BatchWrite { target: usize, cost: u64 },
}

struct Volume {
    /// The target comes first.
    nodes: [usize; 3],
    /// The cost that its resync has yet to request.
    remaining_cost: f64,
}

/// When a disk's throttle and its device will have served all their requests, in seconds.
#[derive(Clone, Default)]
struct Disk {
    throttle_end: f64,
    device_end: f64,
}

pub struct Model {
    /// The targets come first.
    schedulers: Vec<Scheduler>,
    names: Vec<Name>,
    gateways: [ResyncLatencies; GATEWAY_COUNT],
    /// The busiest come first.
    volumes: Vec<Volume>,
    /// For each target, its volumes with remaining cost. It copies the last ones.
    queues: Vec<Vec<usize>>,
    /// The volume, cost and permit of the pulls that wait at each node.
    pulls: Vec<VecDeque<(usize, u64, Permit)>>,
    running_pull_count: usize,
    /// The cost of each target's open batch, and of its closed ones.
    batch_costs: Vec<[u64; 2]>,
    is_writing: Vec<bool>,
    /// When each target can start its next pull, in seconds.
    next_pull_times: Vec<f64>,
    completions: BTreeMap<(Duration, u64), Completion>,
    request_count: u64,
    disks: Vec<Disk>,
    link_queue_end: f64,
    now: Duration,
    random: fastrand::Rng,
}

impl Model {
    pub fn new(target_count: usize, seed: u64) -> Self {
        let mut scheduler = Scheduler::new(&NodeConfig::default());
        scheduler.expect_foreground_load(Duration::ZERO);
        let (node_count, mut random) = (3 * target_count, fastrand::Rng::with_seed(seed));
        let mut queues = vec![Vec::new(); target_count];
        let volumes = (0..VOLUMES_PER_TARGET * target_count).map(|volume| {
            let mut nodes = [0, 1, 2].map(|it| it * target_count + random.usize(..target_count));
            nodes[0] = volume % target_count;
            queues[nodes[0]].push(volume);
            Volume { nodes, remaining_cost: f64::INFINITY }
        });
        Self {
            volumes: volumes.collect(),
            queues,
            schedulers: vec![scheduler; node_count],
            names: (0..node_count).map(|it| format!("node-{it}").parse().unwrap()).collect(),
            gateways: Default::default(),
            pulls: vec![VecDeque::new(); node_count],
            running_pull_count: 0,
            is_writing: vec![false; target_count],
            batch_costs: vec![[0; 2]; target_count],
            next_pull_times: vec![0.0; target_count],
            completions: BTreeMap::new(),
            request_count: 0,
            disks: vec![Disk::default(); node_count],
            link_queue_end: 0.0,
            now: Duration::ZERO,
            random,
        }
    }

    /// Returns the share of the writes that each volume and the busier ones have together.
    fn list_cumulative_shares(&self, conditions: Conditions) -> Vec<f64> {
        let ranks = 1..=self.volumes.len();
        let weights = ranks.map(|rank| (rank as f64).powf(-conditions.volume_skew));
        let total: f64 = weights.clone().sum();
        let add_share = |sum: &mut f64, weight: f64| {
            *sum += weight / total;
            Some(*sum)
        };
        weights.scan(0.0, add_share).collect()
    }

    /// Discards what the targets have measured.
    pub fn restart_targets(&mut self) {
        for scheduler in &mut self.schedulers[..self.queues.len()] {
            *scheduler = Scheduler::new(&NodeConfig::default());
            scheduler.expect_foreground_load(self.now);
        }
    }

    /// Makes the resyncs end once they have copied `total_cost`.
    pub fn limit_resyncs(&mut self, total_cost: f64, conditions: Conditions) {
        let (shares, mut earlier_share) = (self.list_cumulative_shares(conditions), 0.0);
        for (volume, share) in self.volumes.iter_mut().zip(shares) {
            let own_share = share - std::mem::replace(&mut earlier_share, share);
            volume.remaining_cost = total_cost * own_share;
        }
    }

    /// Queues `bytes` at the disk of `node`, and returns the seconds that they wait there.
    fn submit_request(&mut self, conditions: Conditions, node: usize, bytes: f64) -> f64 {
        let (index, share) = match conditions.first_disk_share {
            None => (0, 1.0),
            Some(share) => (node, if node == 0 { share } else { 1.0 } / self.disks.len() as f64),
        };
        let (disk, now) = (&mut self.disks[index], self.now.as_secs_f64());
        let round_down = |time: f64| {
            conditions.slice_seconds.map_or(time, |slice| (time / slice).floor() * slice)
        };
        let earliest_start = round_down(now) - conditions.bucket_seconds;
        disk.throttle_end =
            disk.throttle_end.max(earliest_start) + bytes / conditions.disk_rate / share;
        let start = disk.device_end.max(round_down(disk.throttle_end)).max(now);
        disk.device_end = start + bytes / conditions.device_rate / share;
        disk.device_end - now
    }

    fn draw_base_seconds(&mut self, conditions: Conditions) -> f64 {
        conditions.base_p99_ms * (1.0 - (1.0 - self.random.f64()).ln()) / 5600.0
    }

    /// Sends `bytes`, and returns the seconds of the round trip.
    fn cross_network(&mut self, conditions: Conditions, bytes: f64) -> f64 {
        if conditions.network_median_ms == 0.0 {
            return 0.0;
        }
        let now = self.now.as_secs_f64();
        self.link_queue_end = self.link_queue_end.max(now) + bytes / conditions.spare_link_rate;
        let drift = 0.6 + 0.8 * fastrand::Rng::with_seed(self.now.as_secs()).f64();
        let normal = (0..12).map(|_| self.random.f64()).sum::<f64>() - 6.0;
        let millis = conditions.network_median_ms * drift * (0.6 * normal).exp();
        self.link_queue_end - now + millis / 1000.0
    }

    fn schedule_completion(&mut self, latency: Duration, completion: Completion) {
        self.request_count += 1;
        self.completions.insert((self.now + latency, self.request_count), completion);
    }

    fn stall_disk(&mut self, probability: f64) {
        if self.random.f64() < probability {
            let disk = &mut self.disks[0];
            disk.throttle_end = disk.throttle_end.max(self.now.as_secs_f64()) + 0.03;
        }
    }

    fn start_write(&mut self, conditions: Conditions, volume: usize, bytes: f64) {
        let (base_seconds, nodes) =
            (self.draw_base_seconds(conditions), self.volumes[volume].nodes);
        let seconds =
            nodes.map(|it| self.submit_request(conditions, it, bytes / 3.0) + base_seconds);
        let longest_seconds = seconds.into_iter().fold(0.0, f64::max);
        let latency =
            Duration::from_secs_f64(longest_seconds + self.cross_network(conditions, 0.0));
        let local_latencies =
            seconds.map(|it| Duration::from_secs_f64(it * conditions.commit_share));
        self.schedule_completion(latency, Completion::Write { volume, latency, local_latencies });
    }

    fn start_writes(&mut self, conditions: Conditions, shares: &[f64]) {
        let Conditions { writes_per_second, batch_share, .. } = conditions;
        let period = (self.now.as_millis() / 100) as u64;
        let deviation = 2.0 * fastrand::Rng::with_seed(period).f64() - 1.0;
        let bytes = conditions.foreground_rate / writes_per_second
            * (1.0 + conditions.burst_share * deviation)
            / (1.0 + batch_share * (BATCH_SIZE_MULTIPLE - 1.0));
        let probability = writes_per_second * STEP.as_secs_f64() / 4.0;
        for _ in 0..4 {
            let (value, share) = (self.random.f64() / probability, self.random.f64());
            let volume = shares.partition_point(|&it| it < share).min(shares.len() - 1);
            if value < batch_share / BATCH_WRITE_COUNT as f64 {
                for _ in 0..BATCH_WRITE_COUNT {
                    self.start_write(conditions, volume / 5 * 5, bytes * BATCH_SIZE_MULTIPLE);
                }
            } else if (batch_share..1.0).contains(&value) {
                self.start_write(conditions, volume, bytes);
            }
        }
    }

    fn report_write(&mut self, volume: usize, latency: Duration, has_resync: bool) {
        let (gateway, mut latencies) =
            (&mut self.gateways[volume % GATEWAY_COUNT], LatencyCounts::default());
        latencies.record_latency(latency);
        gateway.add_latencies(&latencies, has_resync, self.now);
        for node in self.volumes[volume].nodes {
            self.schedulers[node].record_write_latencies(latency, 1, self.now);
            if let Some(report) = gateway.poll_report(&self.names[node], self.now) {
                self.schedulers[node].record_reported_latencies(&report, self.now);
            }
        }
    }

    fn start_pulls(&mut self, conditions: Conditions) {
        let now = self.now.as_secs_f64();
        for (target, queue) in self.queues.iter_mut().enumerate() {
            let scheduler = &mut self.schedulers[target];
            while self.next_pull_times[target] <= now
                && !queue.is_empty()
                && scheduler.can_start(Direction::Incoming, Priority::Normal, self.now)
            {
                let block_count = scheduler.get_batch_blocks(self.now);
                let cost = block_count * BLOCK_BYTES as u64 + block_count / 4 * OPERATION_COST;
                self.next_pull_times[target] = now + cost as f64 / conditions.max_target_rate;
                let index = self.random.usize(queue.len().saturating_sub(SLOT_COUNT)..queue.len());
                let Volume { nodes, remaining_cost } = &mut self.volumes[queue[index]];
                let source = nodes[self.random.usize(1..3)];
                let permit = scheduler.take_permit(Direction::Incoming, cost);
                self.pulls[source].push_back((queue[index], cost, permit));
                self.running_pull_count += 1;
                *remaining_cost -= cost as f64;
                if *remaining_cost <= 0.0 {
                    queue.remove(index);
                }
            }
        }
    }

    fn serve_pulls(&mut self, conditions: Conditions) {
        for source in self.queues.len()..self.schedulers.len() {
            while !self.pulls[source].is_empty()
                && self.schedulers[source].can_start(
                    Direction::Outgoing,
                    Priority::Normal,
                    self.now,
                )
            {
                let (volume, cost, permit) = self.pulls[source].pop_front().unwrap();
                let read_permit = self.schedulers[source].take_read_permit(cost, true);
                self.schedulers[source].return_permit(read_permit);
                self.stall_disk(conditions.stalls_per_gib * cost as f64 / (1024.0 * MIB));
                let target = self.volumes[volume].nodes[0];
                let unbatched_cost = if conditions.install_delay.is_zero() { cost } else { 0 };
                let seconds = self.submit_request(conditions, target, unbatched_cost as f64)
                    + self.draw_base_seconds(conditions)
                    + self.cross_network(conditions, cost as f64);
                let completion = Completion::Pull { volume, cost, permit };
                self.schedule_completion(Duration::from_secs_f64(seconds), completion);
            }
        }
    }

    fn collect_pull(&mut self, conditions: Conditions, target: usize, cost: u64) {
        if conditions.install_delay.is_zero() {
            return;
        }
        if self.batch_costs[target][0] == 0 {
            self.schedule_completion(conditions.install_delay, Completion::BatchClosure { target });
        }
        self.batch_costs[target][0] += cost;
    }

    /// Starts the next write of the closed batches, unless one is running.
    fn write_batch(&mut self, conditions: Conditions, target: usize) {
        let closed_cost = self.batch_costs[target][1];
        self.schedulers[target].set_unfinished_install_bytes(closed_cost);
        if closed_cost > 0 && !std::mem::replace(&mut self.is_writing[target], true) {
            let cost = closed_cost.min(INSTALL_STEP_COST);
            let latency =
                Duration::from_secs_f64(self.submit_request(conditions, target, cost as f64));
            self.schedule_completion(latency, Completion::BatchWrite { target, cost });
        }
    }

    /// Runs for `max_seconds`, or until the resyncs have ended.
    pub fn run_load(
        &mut self,
        max_seconds: f64,
        conditions: Conditions,
        is_resyncing: bool,
    ) -> Measurement {
        let (mut latencies, mut costs) = (Vec::new(), vec![0; self.queues.len()]);
        let (start_time, mut throttled_time) = (self.now, Duration::ZERO);
        let shares = self.list_cumulative_shares(conditions);
        while (self.now - start_time).as_secs_f64() < max_seconds
            && (self.running_pull_count > 0 || self.queues.iter().any(|it| !it.is_empty()))
        {
            self.now += STEP;
            while let Some(entry) =
                self.completions.first_entry().filter(|it| it.key().0 <= self.now)
            {
                match entry.remove() {
                    Completion::Write { volume, latency, local_latencies } => {
                        latencies.push(latency);
                        self.report_write(volume, latency, is_resyncing && conditions.has_reports);
                        for (&node, local) in self.volumes[volume].nodes.iter().zip(local_latencies)
                        {
                            self.schedulers[node].record_local_latency(local);
                        }
                    }
                    Completion::BatchClosure { target } => {
                        let cost = std::mem::take(&mut self.batch_costs[target][0]);
                        self.batch_costs[target][1] += cost;
                        self.write_batch(conditions, target);
                    }
                    Completion::BatchWrite { target, cost } => {
                        self.batch_costs[target][1] -= cost;
                        self.is_writing[target] = false;
                        self.write_batch(conditions, target);
                    }
                    Completion::Pull { volume, cost, permit } => {
                        let target = self.volumes[volume].nodes[0];
                        costs[target] += cost;
                        self.schedulers[target].return_permit(permit);
                        self.running_pull_count -= 1;
                        self.collect_pull(conditions, target, cost);
                    }
                }
            }
            self.schedulers.iter_mut().for_each(|scheduler| scheduler.update_rate(self.now));
            self.stall_disk(conditions.stalls_per_second * STEP.as_secs_f64());
            self.start_writes(conditions, &shares);
            if is_resyncing {
                self.start_pulls(conditions);
                self.serve_pulls(conditions);
            }
            throttled_time += STEP * u32::from(self.schedulers[0].is_throttled(self.now));
        }
        latencies.sort();
        let seconds = (self.now - start_time).as_secs_f64();
        let to_rate = |cost: u64| cost as f64 / MIB / seconds;
        Measurement {
            p99_ms: latencies[latencies.len() * 99 / 100].as_secs_f64() * 1000.0,
            seconds,
            total_mib_per_second: to_rate(costs.iter().sum()),
            min_mib_per_second: to_rate(costs.into_iter().min().unwrap()),
            throttled_share: throttled_time.as_secs_f64() / seconds,
        }
    }
}
