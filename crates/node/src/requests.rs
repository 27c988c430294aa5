//! The connections' requests on the way to the node.
//!
//! Events are taken from the listener only while the node accepts requests. Otherwise the channel
//! fills, and the connections stop reading their sockets.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    task::{Context, Poll},
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use mirrorvol_core::{
    message::{AdminReply, AdminRequest, NodeError, Reply, Request},
    node::ConnectionId,
};
use mirrorvol_metadata::Witness;
use mirrorvol_storage::PinnedDirectory;
use mirrorvol_wire::{ListenerEvent, ReplySender, Role};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

use crate::discarded_writes::list_saved_files;

/// These bound how long a stream of requests delays the next commit, and the replies to earlier ones.
const MAX_INPUTS_PER_STEP: usize = 64;
const MAX_FRAME_BYTES_PER_STEP: u64 = 256 << 10;
const MAX_PENDING_DELETION_COUNT: usize = 1024;

pub(crate) enum Input {
    Opened(ConnectionId, ReplySender),
    Request(ConnectionId, Request),
    /// The reply to a request that must not reach the node.
    Reply(ConnectionId, Box<Reply>),
    Closed(ConnectionId),
}

pub(crate) struct RequestSource {
    events: mpsc::Receiver<ListenerEvent>,
    /// The connections of other nodes.
    peers: BTreeSet<ConnectionId>,
    inputs: VecDeque<Input>,
    /// What the present step has taken.
    step_input_count: usize,
    step_frame_bytes: u64,
    witness: Arc<Witness>,
    data_dir: PinnedDirectory,
    /// The results of the requests that wait for etcd or for the file system.
    pending_inputs: FuturesOrdered<BoxFuture<'static, Input>>,
    resync_received_bytes: Counter,
}

impl RequestSource {
    pub fn new(
        events: mpsc::Receiver<ListenerEvent>,
        witness: Arc<Witness>,
        data_dir: PinnedDirectory,
        resync_received_bytes: Counter,
    ) -> Self {
        Self {
            events,
            peers: BTreeSet::new(),
            inputs: VecDeque::new(),
            step_input_count: 0,
            step_frame_bytes: 0,
            witness,
            data_dir,
            pending_inputs: FuturesOrdered::new(),
            resync_received_bytes,
        }
    }

    /// Returns `None` if the step has used its quota, or if the task will be woken for the next input.
    pub fn poll_input(&mut self, context: &mut Context) -> Option<Input> {
        while !self.is_quota_used() {
            if let Some(input) = self.inputs.pop_front() {
                self.step_input_count += 1;
                return Some(input);
            }
            if let Poll::Ready(Some(input)) = self.pending_inputs.poll_next_unpin(context) {
                self.inputs.push_back(input);
            } else if let Poll::Ready(Some(event)) = self.events.poll_recv(context) {
                self.handle_event(event);
            } else {
                break;
            }
        }
        None
    }

    /// Ends a step. Returns whether it used its quota, so that another step must follow.
    pub fn reset_quota(&mut self) -> bool {
        let was_used = self.is_quota_used();
        (self.step_input_count, self.step_frame_bytes) = (0, 0);
        was_used
    }

    fn is_quota_used(&self) -> bool {
        self.step_input_count >= MAX_INPUTS_PER_STEP
            || self.inputs.is_empty() && self.step_frame_bytes >= MAX_FRAME_BYTES_PER_STEP
    }

    fn handle_event(&mut self, event: ListenerEvent) {
        match event {
            ListenerEvent::Opened { connection, peer, replies } => {
                self.peers.extend((peer.role == Role::Node).then_some(connection));
                self.inputs.push_back(Input::Opened(connection, replies));
            }
            ListenerEvent::Requests { connection, requests, frame_bytes } => {
                if self.peers.contains(&connection) {
                    self.resync_received_bytes.inc_by(frame_bytes);
                }
                self.step_frame_bytes += frame_bytes;
                requests.into_iter().for_each(|request| self.queue_request(connection, request));
            }
            ListenerEvent::Closed { connection } => {
                self.peers.remove(&connection);
                self.inputs.push_back(Input::Closed(connection));
            }
        }
    }

    fn queue_request(&mut self, connection: ConnectionId, request: Request) {
        match request {
            Request::Admin { id, body: body @ AdminRequest::DeleteReplica { .. } } => {
                let refusal = self.start_deletion_check(connection, id, body);
                self.inputs.extend(refusal);
            }
            Request::Admin { id, body: AdminRequest::ListSavedFiles } => {
                self.start_file_listing(connection, id);
            }
            request => self.inputs.push_back(Input::Request(connection, request)),
        }
    }

    fn start_file_listing(&mut self, connection: ConnectionId, id: u64) {
        let data_dir = self.data_dir.clone();
        let listing = tokio::task::spawn_blocking(move || list_saved_files(&data_dir));
        let reply = listing.map(move |outcome| {
            let result = (outcome.unwrap_or_else(|error| Err(error.into())))
                .map(AdminReply::SavedFiles)
                .map_err(|error| NodeError::DiskFailed(format!("cannot list data_dir: {error}")));
            Input::Reply(connection, Reply::Admin { id, result }.into())
        });
        self.pending_inputs.push_back(reply.boxed());
    }

    /// A controller that reads a rolled-back etcd takes live replicas for surplus ones. So a
    /// deletion proceeds only if etcd is as recent as this node has ever seen it.
    ///
    /// Returns the refusal if the check cannot start.
    fn start_deletion_check(
        &mut self,
        connection: ConnectionId,
        id: u64,
        body: AdminRequest,
    ) -> Option<Input> {
        if self.pending_inputs.len() >= MAX_PENDING_DELETION_COUNT {
            return Some(refuse_deletion(connection, id, "too many deletions are pending"));
        }
        let witness = self.witness.clone();
        // A task, because the check holds the witness's lock and backpressure stops `poll_input`.
        let check = tokio::spawn(async move { witness.confirm_metadata().await });
        let deletion = check.map(move |outcome| match outcome {
            Ok(Ok(())) => Input::Request(connection, Request::Admin { id, body }),
            Ok(Err(error)) => refuse_deletion(connection, id, &error.to_string()),
            Err(error) => refuse_deletion(connection, id, &error.to_string()),
        });
        self.pending_inputs.push_back(deletion.boxed());
        None
    }
}

fn refuse_deletion(connection: ConnectionId, id: u64, reason: &str) -> Input {
    tracing::warn!(reason, "refused to delete a replica");
    let error = NodeError::InvalidRequest(format!("cannot delete a replica now: {reason}"));
    Input::Reply(connection, Reply::Admin { id, result: Err(error) }.into())
}
