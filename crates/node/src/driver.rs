//! The task that passes requests and disk completions to the node, and performs its actions.
//!
//! Each poll is one step of bounded size. The task then yields, so the connections that it woke send
//! their replies next. No system call happens while the node is locked, so `Status` can read a node
//! whose file system hangs. An idle or sparsely loaded node arms no timer but that of the space
//! measurement. See `journal/node-wake-ups.md`.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    os::fd::OwnedFd,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use mirrorvol_core::{
    id::Name,
    message::Reply,
    node::{ConnectionId, DiscardedWrites, Node, NodeAction},
    store::{Store, StoreHealth},
};
use mirrorvol_metadata::Witness;
use mirrorvol_storage::{Disk, DiskBatch, Engine, FileDisk, PinnedDirectory};
use mirrorvol_wire::{LinkEvent, LinkPool, PollingPolicy, ReplySender};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::mpsc,
    task::{coop::unconstrained, yield_now},
    time::{Sleep, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    discarded_writes::save_writes,
    requests::{Input, RequestSource},
    status::Status,
};

/// How soon an idle node notices that another program has taken or freed space.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

/// The links to other nodes.
pub(crate) struct PeerLinks {
    pub pool: LinkPool,
    /// Bounded by the peer requests in flight, which the node limits.
    pub events: mpsc::UnboundedReceiver<(Name, LinkEvent)>,
}

pub(crate) struct Driver {
    disk: FileDisk,
    disk_notifier: AsyncFd<Arc<OwnedFd>>,
    disk_batch: DiskBatch,
    requests: RequestSource,
    links: PeerLinks,
    clients: BTreeMap<ConnectionId, Arc<ReplySender>>,
    status: Arc<Status>,
    witness: Arc<Witness>,
    data_dir: PinnedDirectory,
    /// The store's state after the previous step.
    health: StoreHealth,
    replica_count: Option<usize>,
    polling_policy: PollingPolicy,
    timer: Pin<Box<Sleep>>,
    next_measurement_time: Duration,
}

impl Driver {
    /// Must be called within the runtime of the node's thread.
    pub fn new(
        disk: FileDisk,
        requests: RequestSource,
        links: PeerLinks,
        status: Arc<Status>,
        witness: Arc<Witness>,
        data_dir: PinnedDirectory,
    ) -> io::Result<Self> {
        Ok(Self {
            disk_notifier: register_notifier(&disk)?,
            disk,
            disk_batch: DiskBatch::default(),
            requests,
            links,
            clients: BTreeMap::new(),
            status,
            witness,
            data_dir,
            health: StoreHealth::Ready,
            replica_count: None,
            polling_policy: PollingPolicy::default(),
            timer: Box::pin(sleep(Duration::ZERO)),
            next_measurement_time: MEASUREMENT_INTERVAL,
        })
    }

    /// Drives the node of `status`. Returns the disk after `shutdown`, with its operations running.
    pub async fn run_steps(mut self, shutdown: CancellationToken) -> FileDisk {
        let status = self.status.clone();
        let steps = poll_fn(|context| {
            self.run_step(&status, context);
            Poll::<()>::Pending
        });
        // An exhausted budget would keep the timer from registering its waker.
        shutdown.run_until_cancelled(unconstrained(steps)).await;
        self.disk
    }

    fn run_step(&mut self, status: &Status, context: &mut Context) {
        // Cleared before the completions are taken, so that none is missed.
        while let Poll::Ready(Ok(mut readiness)) = self.disk_notifier.poll_read_ready(context) {
            readiness.clear_ready();
        }
        self.disk.take_completions(&mut self.disk_batch.completions);
        let deadline = status.update_node(|node, origin| {
            origin + self.advance_node(node, context, origin.elapsed())
        });
        self.disk.submit_operations(self.disk_batch.operations.drain(..));
        let has_more_inputs = self.requests.reset_quota();
        if self.poll_timer(deadline, context).is_ready() || has_more_inputs {
            // Unlike a plain wake-up, this lets the runtime check its sockets first.
            let _ = pin!(yield_now()).poll(context);
        }
    }

    /// Returns when the next step is due.
    fn advance_node(
        &mut self,
        node: &mut Node<Engine>,
        context: &mut Context,
        now: Duration,
    ) -> Duration {
        while let Poll::Ready(Some((peer, event))) = self.links.events.poll_recv(context) {
            match event {
                LinkEvent::Replies { replies, .. } => {
                    replies.into_iter().for_each(|reply| node.handle_peer_reply(&peer, reply, now));
                }
                LinkEvent::Failed(_) => node.handle_link_failure(&peer, now),
            }
        }
        if now >= self.next_measurement_time {
            self.next_measurement_time = now + MEASUREMENT_INTERVAL;
            node.get_store_mut().request_space_measurement();
        }
        loop {
            while node.can_accept()
                && let Some(input) = self.requests.poll_input(context)
            {
                self.accept_input(node, input, now);
            }
            let was_backpressured = !node.can_accept();
            node.advance(now);
            self.dispatch_actions(node);
            let has_progressed = node.get_store_mut().drive_batch(&mut self.disk_batch, now);
            if !(has_progressed || was_backpressured && node.can_accept()) {
                break;
            }
        }
        self.report_changes(node.get_store());
        self.polling_policy.record_state(node.is_busy(), now);
        let deadlines = [node.get_deadline(), node.get_store().get_deadline()];
        deadlines.into_iter().flatten().fold(self.next_measurement_time, Duration::min)
    }

    fn accept_input(&mut self, node: &mut Node<Engine>, input: Input, now: Duration) {
        match input {
            Input::Opened(connection, replies) => {
                self.clients.insert(connection, replies.into());
                self.status.set_connection_count(self.clients.len());
            }
            Input::Request(connection, request) => node.handle_request(connection, request, now),
            Input::Reply(connection, reply) => self.send_reply(connection, *reply),
            Input::Closed(connection) => {
                self.clients.remove(&connection);
                self.status.set_connection_count(self.clients.len());
                node.handle_connection_closed(connection);
            }
        }
    }

    fn send_reply(&self, connection: ConnectionId, reply: Reply) {
        if let Some(replies) = self.clients.get(&connection) {
            replies.send(reply);
        }
    }

    fn dispatch_actions(&mut self, node: &mut Node<Engine>) {
        while let Some(writes) = node.poll_discarded_writes() {
            self.save_writes(writes);
        }
        while let Some(action) = node.poll_action() {
            match action {
                NodeAction::Reply { connection, reply } => self.send_reply(connection, reply),
                NodeAction::Send { node, request } => self.links.pool.send(&node, request),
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

    fn report_changes(&mut self, engine: &Engine) {
        if self.health != *engine.get_health() {
            self.health = engine.get_health().clone();
            self.status.notify_health_change();
        }
        let replica_count = engine.list_replicas().count();
        if self.replica_count.replace(replica_count).is_some_and(|count| count < replica_count) {
            self.witness.request_advance();
        }
    }

    fn poll_timer(&mut self, deadline: Instant, context: &mut Context) -> Poll<()> {
        // `Sleep::reset` to a later time would still wake the thread at the earlier one.
        if self.timer.deadline() != deadline.into() {
            self.timer.set(tokio::time::sleep_until(deadline.into()));
        }
        self.timer.as_mut().poll(context)
    }
}

#[expect(unsafe_code, reason = "tokio has no safe way to register a file descriptor")]
fn register_notifier(disk: &FileDisk) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: the `AsyncFd` owns the `Arc`, which keeps the descriptor open and unchanged.
    Ok(unsafe { AsyncFd::register_with_interest(disk.get_notifier(), Interest::READABLE) }?)
}
