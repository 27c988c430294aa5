//! The node and its storage engine, without their I/O.
//!
//! A step handles a batch of inputs. It returns its disk operations and wake-ups, so that one system
//! call and one wake-up serve the whole batch.

use std::{
    collections::BTreeMap,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use mirrorvol_core::{
    id::Name,
    message::Reply,
    node::{ConnectionId, DiscardedWrites, Node, NodeAction},
    store::{Store, StoreHealth},
};
use mirrorvol_metadata::Witness;
use mirrorvol_storage::{DiskBatch, Engine, PinnedDirectory};
use mirrorvol_wire::{LinkEvent, LinkPool, PollingPolicy, ReplySender};

use crate::{
    discarded_writes::save_writes,
    publication::{Publication, PublicationSchedule},
    requests::{Input, RequestSource},
    status::{Snapshot, Status},
    write_stages::WriteStageTimer,
};

/// Bounds how long a stream of requests can delay the next commit, and the replies to earlier ones.
const MAX_INPUTS_PER_STEP: usize = 64;
/// How soon an idle node notices that another program has taken or freed space.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
/// How soon an idle node notices that its disk has failed. It is a multiple of the above.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// What the driver brings to a step, and what it must do afterwards.
#[derive(Default)]
pub(crate) struct Step {
    pub link_events: Vec<(Name, LinkEvent)>,
    pub disk: DiskBatch,
    pub wakers: Vec<Waker>,
    /// The driver must run a step at this time.
    pub deadline: Option<Instant>,
    /// The driver must run another step at once.
    pub has_more_inputs: bool,
}

pub(crate) struct NodeState {
    node: Node<Engine>,
    links: LinkPool,
    witness: Arc<Witness>,
    status: Arc<Status>,
    data_dir: PinnedDirectory,
    clients: BTreeMap<ConnectionId, Arc<ReplySender>>,
    requests: RequestSource,
    polling_policy: PollingPolicy,
    stage_timer: WriteStageTimer,
    /// The writes of the present batch that the node has queued.
    queued_write_count: u64,
    /// The origin of the times that the node and the engine see.
    origin: Instant,
    /// When the driver's timer fires.
    timer_deadline: Duration,
    publication: PublicationSchedule,
    next_measurement_time: Duration,
    next_probe_time: Duration,
}

impl NodeState {
    pub fn new(
        node: Node<Engine>,
        requests: RequestSource,
        links: LinkPool,
        witness: Arc<Witness>,
        status: Arc<Status>,
        data_dir: PinnedDirectory,
    ) -> Self {
        let mut shared = Self {
            node,
            links,
            witness,
            status,
            data_dir,
            clients: BTreeMap::new(),
            requests,
            polling_policy: PollingPolicy::default(),
            stage_timer: WriteStageTimer::default(),
            queued_write_count: 0,
            origin: Instant::now(),
            timer_deadline: Duration::ZERO,
            publication: PublicationSchedule::default(),
            next_measurement_time: MEASUREMENT_INTERVAL,
            next_probe_time: PROBE_INTERVAL,
        };
        shared.publish_status();
        shared
    }

    pub fn into_engine(self) -> Engine {
        self.node.into_store()
    }

    /// Returns the wakers of the connections to the owners.
    pub fn begin_handoff(&mut self) -> Vec<Waker> {
        let mut wakers = Vec::new();
        self.node.begin_handoff();
        self.dispatch_actions(&mut wakers);
        wakers
    }

    pub fn count_pending_handoffs(&self) -> usize {
        self.node.count_pending_handoffs()
    }

    pub fn run_step(&mut self, step: &mut Step, context: &mut Context) {
        let now = self.origin.elapsed();
        for (peer, event) in step.link_events.drain(..) {
            match event {
                LinkEvent::Replies { replies, .. } => replies
                    .into_iter()
                    .for_each(|reply| self.node.handle_peer_reply(&peer, reply, now)),
                LinkEvent::Failed(_) => self.node.handle_link_failure(&peer, now),
            }
        }
        if now >= self.next_measurement_time {
            self.next_measurement_time = now + MEASUREMENT_INTERVAL;
            self.node.get_store_mut().request_space_measurement();
        }
        if now >= self.next_probe_time {
            self.next_probe_time = now + PROBE_INTERVAL;
            self.node.get_store_mut().request_probe();
        }
        self.stage_timer.record_completions(&step.disk.completions, now);
        let mut remaining_input_count = MAX_INPUTS_PER_STEP;
        loop {
            while remaining_input_count > 0
                && self.node.can_accept()
                && let Poll::Ready(input) = self.requests.poll_input(context)
            {
                remaining_input_count -= 1;
                self.accept_input(input, &mut step.wakers, now);
            }
            let was_backpressured = !self.node.can_accept();
            self.node.advance(now);
            for index in 0..self.node.get_write_waits().len() {
                self.record_accepted_writes(1, now - self.node.get_write_waits()[index], now);
            }
            self.dispatch_actions(&mut step.wakers);
            let has_progressed = self.node.get_store_mut().drive_batch(&mut step.disk, now);
            let has_resumed = was_backpressured && self.node.can_accept();
            if !has_resumed && !has_progressed {
                break;
            }
        }
        self.stage_timer.record_submissions(&step.disk.operations, now);
        self.stage_timer.record_durable_index(self.node.get_store().get_durable_index(), now);
        step.has_more_inputs = remaining_input_count == 0;
        // This includes the operations of `step`, since a hung file system can block their submission.
        let start_time = self.node.get_store().get_oldest_operation_time();
        self.status.set_oldest_operation_time(start_time.map(|time| self.origin + time));
        self.polling_policy.record_state(self.node.is_busy(), now);
        step.deadline = self.assign_deadline(now);
    }

    fn accept_input(&mut self, input: Input, wakers: &mut Vec<Waker>, now: Duration) {
        match input {
            Input::Opened(connection, replies) => {
                self.clients.insert(connection, replies.into());
            }
            Input::Request(connection, request) => {
                let is_queued_write = self.node.handle_request(connection, request, now);
                self.queued_write_count += u64::from(is_queued_write);
            }
            Input::Reply(connection, reply) => wakers.extend(self.send_reply(connection, *reply)),
            Input::BatchEnd(write_count, time) => {
                let accepted_count = write_count - std::mem::take(&mut self.queued_write_count);
                self.record_accepted_writes(accepted_count, time - self.origin, now);
            }
            Input::Closed(connection) => {
                self.clients.remove(&connection);
                self.node.handle_connection_closed(connection);
            }
        }
    }

    fn record_accepted_writes(&mut self, write_count: u64, receive_time: Duration, now: Duration) {
        let store = self.node.get_store();
        // A failed store would keep the batch for ever.
        if write_count > 0 && !matches!(store.get_health(), StoreHealth::Failed(_)) {
            let last_index = store.get_appended_index();
            self.stage_timer.record_accepted_batch(write_count, receive_time, last_index, now);
        }
    }

    fn send_reply(&self, connection: ConnectionId, reply: Reply) -> Option<Waker> {
        self.clients.get(&connection)?.send_without_waking(reply)
    }

    fn dispatch_actions(&mut self, wakers: &mut Vec<Waker>) {
        while let Some(writes) = self.node.poll_discarded_writes() {
            self.save_writes(writes);
        }
        while let Some(action) = self.node.poll_action() {
            match action {
                NodeAction::Reply { connection, reply } => {
                    wakers.extend(self.send_reply(connection, reply));
                }
                NodeAction::Send { node, request } => self.links.send(&node, request),
            }
        }
    }

    /// Saves `writes` on a blocking thread, which then replies.
    fn save_writes(&self, writes: DiscardedWrites) {
        let Some(replies) = self.clients.get(&writes.connection).cloned() else { return };
        let data_dir = self.data_dir.clone();
        tokio::task::spawn_blocking(move || {
            let result = save_writes(&data_dir, &writes).map(|path| path.display().to_string());
            replies.send(writes.build_reply(result.map_err(|error| error.to_string())));
        });
    }

    /// Returns `None` if a running timer fires early enough. It is never postponed, because that
    /// would cost a timer update in every step.
    fn assign_deadline(&mut self, now: Duration) -> Option<Instant> {
        let publish_deadline = self.publish_status_if_due(now);
        let deadline =
            [self.node.get_deadline(), self.node.get_store().get_deadline(), publish_deadline]
                .into_iter()
                .flatten()
                .fold(self.next_measurement_time, Duration::min);
        if now < self.timer_deadline && self.timer_deadline <= deadline {
            return None;
        }
        self.timer_deadline = deadline;
        Some(self.origin + deadline)
    }

    /// Returns when it is due, if not now.
    fn publish_status_if_due(&mut self, now: Duration) -> Option<Duration> {
        let is_busy = self.node.is_busy() && self.node.get_store().has_running_operations();
        match self.publication.poll_publication(is_busy, now) {
            Publication::Deferred { deadline } => return deadline,
            Publication::Due => self.publish_status(),
        }
        None
    }

    fn publish_status(&mut self) {
        let engine = self.node.get_store();
        let replica_count = engine.list_replicas().count();
        self.publication.replica_count = replica_count as u32;
        let previous = self.status.replace_snapshot(Snapshot {
            node: self.node.get_statistics(),
            engine: engine.get_statistics(),
            health: Some(engine.get_health().clone()),
            space: engine.build_space_report(),
            replica_count,
            connection_count: self.clients.len(),
            write_stages: self.stage_timer.stages,
        });
        if previous.health.is_some() && replica_count > previous.replica_count {
            self.witness.request_advance();
        }
    }
}
