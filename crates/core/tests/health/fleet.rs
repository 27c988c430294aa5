//! One gateway's coordinators and `Health` in simulated time. Nodes and etcd only have latencies.

mod noisy;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use mirrorvol_core::{
    block::{BLOCK_BYTES, ChecksumKey},
    continuity::Continuity,
    coordinator::{Action, Coordinator, CoordinatorConfig, Event, IoRequest, RequestId},
    format::{ActiveFormat, Feature, Format},
    health::{Health, HealthEvent},
    id::{DiskId, Incarnation, Name, OwnerId, VolumeId},
    lineage::{Member, WriteQuorum},
    message::{OwnerReply, OwnerRequest, Request, SessionId},
    record::{Owner, OwnerKind, REPLICA_COUNT, StoredRecord, SwapOutcome, VolumeRecord},
    replica::VolumeDescriptor,
};

static DATA: [u8; 1 << 20] = [1; 1 << 20];

/// Returns the latency of a request that the node with this index receives at this time.
pub type NodeLatency = Box<dyn FnMut(usize, Duration, &mut Rng) -> Duration>;

#[derive(Clone, Copy)]
pub struct Shape {
    pub node_count: usize,
    /// A node's rack is its index modulo this.
    pub rack_count: usize,
    pub volume_count: usize,
    pub writes_per_second: f64,
    pub metadata_millis: (u64, u64),
    pub quorum: WriteQuorum,
}

#[derive(Default)]
pub struct Counts {
    /// Ascending. A write that is outstanding at the end counts with its age.
    pub latencies: Vec<Duration>,
    pub generation_count: usize,
    pub slow_verdict_count: usize,
    /// The ticks that no input caused.
    pub timer_count: usize,
    pub report_count: usize,
    pub ping_count: usize,
    pub completed_count: usize,
    /// The mean share of the volumes that had fewer than three members.
    pub degraded_share: f64,
}

impl Counts {
    pub fn get_percentile(&self, percent: usize) -> Duration {
        self.latencies[(self.latencies.len() - 1) * percent / 100]
    }
}

enum Input {
    Write,
    Timer,
    Verdict,
    Reply(usize, SessionId, OwnerReply),
    Swapped(Box<VolumeRecord>),
    RecordRead,
    PingReply(usize),
}

struct Volume {
    coordinator: Coordinator,
    stored: StoredRecord,
    timer_key: Option<(Duration, u64)>,
}

pub struct Fleet {
    pub shape: Shape,
    pub node_latency: NodeLatency,
    /// The nodes whose latency is that of a disk. For the others it also applies to a ping.
    pub is_responsive: fn(usize) -> bool,
    pub write_bytes: usize,
    /// What each node answers to a write, besides its confirmation.
    pub bulk_rate: Option<u64>,
    pub health: Health,
    pub now: Duration,
    rng: Rng,
    volumes: Vec<Volume>,
    /// When each node sends its last scheduled reply. Replies keep their order.
    reply_times: Vec<Duration>,
    /// Keyed by time, then by the order of insertion. The value has the volume's index.
    inputs: BTreeMap<(Duration, u64), (usize, Input)>,
    input_count: u64,
    write_times: BTreeMap<u64, Duration>,
    degraded_volumes: BTreeSet<usize>,
    counts: Counts,
}

fn get_name(index: usize) -> Name {
    index.to_string().parse().unwrap()
}

/// Returns an exponentially distributed interval.
pub fn draw_interval(mean_seconds: f64, rng: &mut Rng) -> Duration {
    Duration::from_secs_f64(-(1.0 - rng.f64()).ln() * mean_seconds)
}

impl Fleet {
    /// Returns a fleet that has served writes for a few seconds.
    pub fn start(shape: Shape, node_latency: NodeLatency, seed: u64) -> Self {
        let mut fleet = Self {
            shape,
            node_latency,
            is_responsive: |_| false,
            write_bytes: BLOCK_BYTES,
            bulk_rate: None,
            health: Health::new(OwnerKind::Gateway, CoordinatorConfig::default().eject_timeout),
            now: Duration::ZERO,
            rng: Rng::with_seed(seed),
            volumes: Vec::new(),
            reply_times: vec![Duration::ZERO; shape.node_count],
            inputs: BTreeMap::new(),
            input_count: 0,
            write_times: BTreeMap::new(),
            degraded_volumes: BTreeSet::new(),
            counts: Counts::default(),
        };
        (0..shape.volume_count).for_each(|index| fleet.add_volume(index));
        fleet.schedule_input(Duration::from_secs(1), 0, Input::Write);
        fleet.run_for(Duration::from_secs(10));
        fleet
    }

    fn add_volume(&mut self, index: usize) {
        let Shape { node_count, rack_count, quorum, .. } = self.shape;
        // Volume 0 has node 0.
        let mut nodes = vec![index % node_count];
        while nodes.len() < REPLICA_COUNT {
            let node = self.rng.usize(..node_count);
            if nodes.iter().all(|other| other % rack_count != node % rack_count) {
                nodes.push(node);
            }
        }
        let descriptor = VolumeDescriptor::new(VolumeId(index as u64), 1 << 20, ChecksumKey(0));
        let mut record =
            VolumeRecord::new(get_name(index), descriptor, 2, nodes.into_iter().map(get_name));
        record.specification.write_quorum = quorum;
        let (kind, id) = (OwnerKind::Gateway, OwnerId(index as u64));
        let owner = Owner { kind, name: get_name(0), incarnation: Incarnation(1), id };
        let stored = StoredRecord { revision: 1, record };
        let mut coordinator =
            Coordinator::new(CoordinatorConfig::default(), owner, stored.clone(), self.now);
        coordinator.set_continuity(Some(Continuity::default()));
        self.volumes.push(Volume { coordinator, stored, timer_key: None });
        self.schedule_input(self.now, index, Input::Timer);
    }

    pub fn list_slow_nodes(&self) -> Vec<usize> {
        self.health.list_slow_nodes().map(|node| node.as_str().parse().unwrap()).collect()
    }

    pub fn count_volumes_with_member(&self, node: usize) -> usize {
        let heads =
            self.volumes.iter().filter_map(|volume| volume.stored.record.membership.head.as_ref());
        heads.filter(|head| head.find_member(&get_name(node)).is_some()).count()
    }

    pub fn run_for(&mut self, duration: Duration) -> Counts {
        let end_time = self.now + duration;
        while let Some(entry) = self.inputs.first_entry().filter(|entry| entry.key().0 < end_time) {
            let ((time, _), (index, input)) = entry.remove_entry();
            let degraded_share = self.degraded_volumes.len() as f64 / self.volumes.len() as f64;
            self.counts.degraded_share +=
                degraded_share * (time - self.now).div_duration_f64(duration);
            self.now = time;
            self.apply_input(index, input);
        }
        self.now = end_time;
        let mut counts = std::mem::take(&mut self.counts);
        counts.latencies.extend(self.write_times.values().map(|&time| end_time - time));
        counts.latencies.sort_unstable();
        counts
    }

    fn schedule_input(&mut self, time: Duration, index: usize, input: Input) -> (Duration, u64) {
        self.input_count += 1;
        self.inputs.insert((time, self.input_count), (index, input));
        (time, self.input_count)
    }

    /// Follows the order of the gateway's driver.
    fn apply_input(&mut self, index: usize, input: Input) {
        let (now, is_verdict) = (self.now, matches!(input, Input::Verdict));
        let Volume { coordinator, stored, .. } = &mut self.volumes[index];
        match input {
            Input::Write => self.submit_write(index),
            Input::Timer => self.counts.timer_count += 1,
            Input::Verdict => {}
            Input::PingReply(node) => self.health.record_ping_reply(&get_name(node), now),
            Input::Reply(node, session, reply) => {
                coordinator.handle_reply(&get_name(node), session, reply, now)
            }
            Input::Swapped(record) => {
                *stored = StoredRecord { revision: stored.revision + 1, record: *record };
                coordinator
                    .handle_swap_outcome(SwapOutcome::Written { revision: stored.revision }, now);
            }
            Input::RecordRead => coordinator.handle_record_read(Ok(Some(stored.clone())), now),
        }
        let coordinator = &mut self.volumes[index].coordinator;
        let is_due = coordinator.get_deadline() <= now;
        if is_due || is_verdict {
            self.counts.report_count += 1;
            coordinator.exchange_latencies(&mut self.health, now);
        }
        if is_due {
            coordinator.handle_tick(now);
        }
        for node in self.health.take_pings() {
            self.counts.ping_count += 1;
            let node = node.as_str().parse().unwrap();
            let latency = match (self.is_responsive)(node) {
                true => Duration::from_millis(1),
                false => (self.node_latency)(node, now, &mut self.rng.clone()),
            };
            self.schedule_input(now + latency, index, Input::PingReply(node));
        }
        let events = self.health.take_events();
        self.counts.slow_verdict_count +=
            events.iter().filter(|it| matches!(it, HealthEvent::BecameSlow(..))).count();
        if !events.is_empty() {
            (0..self.volumes.len())
                .for_each(|other| _ = self.schedule_input(now, other, Input::Verdict));
        }
        while let Some(action) = self.volumes[index].coordinator.poll_action() {
            self.perform_action(index, action);
        }
        let Volume { coordinator, timer_key, .. } = &self.volumes[index];
        timer_key.and_then(|key| self.inputs.remove(&key));
        let deadline = coordinator.get_deadline().max(now);
        self.volumes[index].timer_key = Some(self.schedule_input(deadline, index, Input::Timer));
    }

    fn submit_write(&mut self, index: usize) {
        let time = self.now + draw_interval(1.0 / self.shape.writes_per_second, &mut self.rng);
        let next_index = self.rng.usize(..self.volumes.len());
        let (_, tag) = self.schedule_input(time, next_index, Input::Write);
        self.write_times.insert(tag, self.now);
        let request = IoRequest::Write {
            offset_bytes: 0,
            data: Bytes::from_static(&DATA[..self.write_bytes]),
        };
        self.volumes[index].coordinator.submit_request(
            RequestId { client: 0, tag },
            request,
            self.now,
        );
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        match action {
            Action::Send { node, request: Request::Owner { session, body, .. } } => {
                self.answer_request(index, node, session, body);
            }
            Action::SwapRecord { record, .. } => {
                self.call_metadata(index, Input::Swapped(record), 1)
            }
            Action::ReadRecord => self.call_metadata(index, Input::RecordRead, 3),
            Action::Complete { id, result, .. } => {
                result.unwrap();
                self.counts.completed_count += 1;
                self.counts.latencies.push(self.now - self.write_times.remove(&id.tag).unwrap());
            }
            Action::Report(Event::GenerationCommitted(entry)) => {
                self.counts.generation_count += 1;
                self.degraded_volumes.remove(&index);
                self.degraded_volumes
                    .extend((entry.members.len() < REPLICA_COUNT).then_some(index));
            }
            Action::Report(_) => {}
            action => panic!("unexpected action={action:?}"),
        }
    }

    /// The call takes the latency of a commit, divided by `divisor`.
    fn call_metadata(&mut self, index: usize, answer: Input, divisor: u32) {
        let (min_millis, max_millis) = self.shape.metadata_millis;
        let latency = Duration::from_millis(self.rng.u64(min_millis..=max_millis)) / divisor;
        self.schedule_input(self.now + latency, index, answer);
    }

    /// Only a volume's first sessions open, since a later one would need a resync.
    fn answer_request(
        &mut self,
        index: usize,
        node: Name,
        session: SessionId,
        request: OwnerRequest,
    ) {
        let node_index: usize = node.as_str().parse().unwrap();
        let reply = match request {
            OwnerRequest::Open { .. }
                if self.volumes[index].stored.record.membership.head.is_none() =>
            {
                let member = Member {
                    node,
                    disk_id: DiskId(1),
                    incarnation: Incarnation(1),
                    instance: Default::default(),
                };
                OwnerReply::Opened {
                    member,
                    summary: Box::default(),
                    stream_sequence: Default::default(),
                    is_full: false,
                }
            }
            OwnerRequest::Write { write, .. } => OwnerReply::Durable { sequence: write.sequence },
            OwnerRequest::Prepare(entry) => OwnerReply::Prepared(entry.id),
            OwnerRequest::Abandon => OwnerReply::Abandoned,
            OwnerRequest::Probe { id } => OwnerReply::Probed { id },
            _ => return,
        };
        let time = self.now + (self.node_latency)(node_index, self.now, &mut self.rng);
        self.reply_times[node_index] = self.reply_times[node_index].max(time);
        let format = ActiveFormat::new(Format::NEWEST);
        let rate = self.bulk_rate.map(|rate| format.gate_value(Feature::BulkRates, rate).unwrap());
        for reply in [reply].into_iter().chain(rate.map(OwnerReply::BulkRate)) {
            let input = Input::Reply(node_index, session, reply);
            self.schedule_input(self.reply_times[node_index], index, input);
        }
    }
}
