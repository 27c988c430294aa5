//! The task that owns the node and its storage engine.
//!
//! Each poll is one step: take the waiting inputs, submit their records as one group commit, and
//! send the replies. The task then yields, so the connection that it woke runs next on the same
//! thread. The disk's completions arrive through an eventfd in the runtime's epoll set.

use std::{
    os::fd::OwnedFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use mirrorvol_core::{
    id::Name,
    node::{Node, NodeAction},
    store::Store,
};
use mirrorvol_metadata::Witness;
use mirrorvol_storage::{Engine, FileDisk};
use mirrorvol_wire::{LinkEvent, LinkPool, PollingPolicy};
use tokio::{io::unix::AsyncFd, sync::mpsc, time::Sleep};

use crate::{
    requests::{Input, RequestSource},
    status::{Snapshot, Status},
};

/// Bounds how long a stream of requests can delay the replies to earlier ones.
const MAX_INPUTS_PER_STEP: usize = 256;
/// The published statistics lag by at most this long.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(20);
/// How soon an idle node notices that another program has taken or freed space.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Driver {
    pub node: Node<Engine>,
    pub disk: FileDisk,
    pub disk_notifier: AsyncFd<Arc<OwnedFd>>,
    pub requests: RequestSource,
    pub links: LinkPool,
    /// Bounded by the peer requests in flight, which the node limits.
    pub link_events: mpsc::UnboundedReceiver<(Name, LinkEvent)>,
    pub witness: Arc<Witness>,
    pub status: Arc<Status>,
    pub schedule: Schedule,
    pub polling_policy: PollingPolicy,
}

impl Driver {
    /// Runs until the future is dropped.
    pub async fn run_steps(&mut self) {
        std::future::poll_fn(|context| {
            self.run_step(context);
            Poll::Pending
        })
        .await
    }

    fn run_step(&mut self, context: &mut Context) {
        let now = self.schedule.origin.elapsed();
        // Cleared before the engine reads its completions, so that none is missed.
        while let Poll::Ready(Ok(mut readiness)) = self.disk_notifier.poll_read_ready(context) {
            readiness.clear_ready();
        }
        self.take_link_events(context, now);
        if now >= self.schedule.next_measurement_time {
            self.schedule.next_measurement_time = now + MEASUREMENT_INTERVAL;
            self.node.get_store_mut().request_space_measurement();
        }
        let mut remaining_input_count = MAX_INPUTS_PER_STEP;
        let is_backpressured = loop {
            let is_backpressured = self.take_requests(context, now, &mut remaining_input_count);
            self.node.advance(now);
            self.dispatch_actions();
            if !self.drive_disk(now) {
                break is_backpressured;
            }
        };
        if remaining_input_count == 0 || (is_backpressured && self.node.can_accept()) {
            context.waker().wake_by_ref();
        }
        self.polling_policy.record_state(self.node.is_busy(), now);
        let deadlines = [self.node.get_deadline(), self.node.get_store().get_deadline()];
        let publish_deadline = self.publish_status_if_due(now);
        let deadline = deadlines
            .into_iter()
            .chain([publish_deadline])
            .flatten()
            .fold(self.schedule.next_measurement_time, Duration::min);
        self.schedule.arm_timer(context, deadline);
    }

    fn take_link_events(&mut self, context: &mut Context, now: Duration) {
        while let Poll::Ready(Some((peer, event))) = self.link_events.poll_recv(context) {
            match event {
                LinkEvent::Replies { replies, .. } => replies
                    .into_iter()
                    .for_each(|reply| self.node.handle_peer_reply(&peer, reply, now)),
                LinkEvent::Failed(_) => self.node.handle_link_failure(&peer, now),
            }
        }
    }

    /// Returns whether it stopped before the inputs were exhausted. Then no input wakes the task.
    fn take_requests(
        &mut self,
        context: &mut Context,
        now: Duration,
        remaining_input_count: &mut usize,
    ) -> bool {
        while *remaining_input_count > 0 && self.node.can_accept() {
            match self.requests.poll_input(context) {
                Poll::Ready(Input::Request(connection, request)) => {
                    self.node.handle_request(connection, request, now);
                }
                Poll::Ready(Input::ConnectionClosed(connection)) => {
                    self.node.handle_connection_closed(connection);
                }
                Poll::Pending => return false,
            }
            *remaining_input_count -= 1;
        }
        true
    }

    fn dispatch_actions(&mut self) {
        while let Some(writes) = self.node.poll_discarded_writes() {
            self.requests.save_writes(writes);
        }
        while let Some(action) = self.node.poll_action() {
            match action {
                NodeAction::Reply { connection, reply } => {
                    self.requests.send_reply(connection, reply);
                }
                NodeAction::Send { node, request } => self.links.send(&node, request),
            }
        }
    }

    /// Returns whether the store has made progress.
    fn drive_disk(&mut self, now: Duration) -> bool {
        let (engine, origin) = (self.node.get_store_mut(), self.schedule.origin);
        // The submission itself counts as an operation, since a hung file system can block it.
        let start_time = engine.get_oldest_operation_time().unwrap_or(now);
        self.status.set_oldest_operation_time(Some(origin + start_time));
        let has_progressed = engine.drive(&mut self.disk, now);
        let start_time = engine.get_oldest_operation_time();
        self.status.set_oldest_operation_time(start_time.map(|time| origin + time));
        has_progressed
    }

    /// Returns when it is due, if not now.
    fn publish_status_if_due(&mut self, now: Duration) -> Option<Duration> {
        if now < self.schedule.next_publish_time {
            return Some(self.schedule.next_publish_time);
        }
        self.schedule.next_publish_time = now + PUBLISH_INTERVAL;
        self.publish_status();
        None
    }

    pub fn publish_status(&self) {
        let engine = self.node.get_store();
        let replica_count = engine.list_replicas().count();
        let previous = self.status.replace_snapshot(Snapshot {
            node: self.node.get_statistics(),
            engine: engine.get_statistics(),
            health: Some(engine.get_health().clone()),
            space: engine.build_space_report(),
            replica_count,
            connection_count: self.requests.get_connection_count(),
        });
        if previous.health.is_some() && replica_count > previous.replica_count {
            self.witness.request_advance();
        }
    }
}

pub(crate) struct Schedule {
    /// The origin of the times that the node and the engine see.
    origin: Instant,
    next_publish_time: Duration,
    next_measurement_time: Duration,
    timer: Pin<Box<Sleep>>,
}

impl Schedule {
    pub fn new() -> Self {
        let timer = Box::pin(tokio::time::sleep(Duration::ZERO));
        Self {
            origin: Instant::now(),
            next_publish_time: Duration::ZERO,
            next_measurement_time: MEASUREMENT_INTERVAL,
            timer,
        }
    }

    /// Wakes the task at `deadline` or earlier. A running timer is never postponed, because that
    /// would cost a timer update in every step.
    fn arm_timer(&mut self, context: &mut Context, deadline: Duration) {
        let deadline = tokio::time::Instant::from(self.origin + deadline);
        if self.timer.is_elapsed() || deadline < self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
