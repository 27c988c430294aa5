//! One shard's connections, and their requests on the way to the node.
//!
//! Events are taken from the listener only while few inputs wait for the node. So a node
//! that cannot accept requests fills the channel, and the connections stop reading their sockets.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    task::{Context, Poll, ready},
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use mirrorvol_core::{
    message::{AdminRequest, NodeError, Reply, Request},
    node::ConnectionId,
};
use mirrorvol_metadata::Witness;
use mirrorvol_wire::{ListenerEvent, ReplySender, Role};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

/// Bounds how long one shard holds the node, and so delays the replies to earlier requests.
const MAX_INPUTS_PER_STEP: usize = 128;
const MAX_BYTES_PER_STEP: u64 = 512 << 10;
const MAX_PENDING_DELETION_COUNT: usize = 1024;

pub(crate) enum Input {
    Opened(ConnectionId, ReplySender),
    Request(ConnectionId, Request),
    /// The reply to a request that must not reach the node.
    Refusal(ConnectionId, Box<Reply>),
    Closed(ConnectionId),
}

pub(crate) struct RequestSource {
    events: mpsc::Receiver<ListenerEvent>,
    /// The connections of other nodes.
    peers: BTreeSet<ConnectionId>,
    /// The frame bytes that were added to the caller's inputs since those were last empty.
    input_bytes: u64,
    witness: Arc<Witness>,
    pending_deletions: FuturesOrdered<BoxFuture<'static, Input>>,
    resync_received_bytes: Counter,
}

impl RequestSource {
    pub fn new(
        events: mpsc::Receiver<ListenerEvent>,
        witness: Arc<Witness>,
        resync_received_bytes: Counter,
    ) -> Self {
        let (peers, input_bytes, pending_deletions) = Default::default();
        Self { events, peers, input_bytes, witness, pending_deletions, resync_received_bytes }
    }

    /// Is ready once `inputs` has enough for one step. Then no further event wakes the task.
    pub fn poll_inputs(&mut self, context: &mut Context, inputs: &mut VecDeque<Input>) -> Poll<()> {
        if inputs.is_empty() {
            self.input_bytes = 0;
        }
        while inputs.len() < MAX_INPUTS_PER_STEP && self.input_bytes < MAX_BYTES_PER_STEP {
            while let Poll::Ready(Some(input)) = self.pending_deletions.poll_next_unpin(context) {
                inputs.push_back(input);
            }
            match ready!(self.events.poll_recv(context)) {
                Some(ListenerEvent::Opened { connection, peer, replies }) => {
                    self.peers.extend((peer.role == Role::Node).then_some(connection));
                    inputs.push_back(Input::Opened(connection, replies));
                }
                Some(ListenerEvent::Requests { connection, requests, frame_bytes }) => {
                    if self.peers.contains(&connection) {
                        self.resync_received_bytes.inc_by(frame_bytes);
                    }
                    self.input_bytes += frame_bytes;
                    inputs.extend(requests.into_iter().filter_map(|request| match request {
                        Request::Admin { id, body: body @ AdminRequest::DeleteReplica { .. } } => {
                            self.start_deletion_check(connection, id, body)
                        }
                        request => Some(Input::Request(connection, request)),
                    }));
                }
                Some(ListenerEvent::Closed { connection }) => {
                    self.peers.remove(&connection);
                    inputs.push_back(Input::Closed(connection));
                }
                None => return Poll::Pending,
            }
        }
        Poll::Ready(())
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
        if self.pending_deletions.len() >= MAX_PENDING_DELETION_COUNT {
            return Some(refuse_deletion(connection, id, "too many deletions are pending"));
        }
        let witness = self.witness.clone();
        // A task, because the check holds the witness's lock and backpressure stops `poll_inputs`.
        let check = tokio::spawn(async move { witness.confirm_metadata().await });
        let deletion = check.map(move |outcome| match outcome {
            Ok(Ok(())) => Input::Request(connection, Request::Admin { id, body }),
            Ok(Err(error)) => refuse_deletion(connection, id, &error.to_string()),
            Err(error) => refuse_deletion(connection, id, &error.to_string()),
        });
        self.pending_deletions.push_back(deletion.boxed());
        None
    }
}

fn refuse_deletion(connection: ConnectionId, id: u64, reason: &str) -> Input {
    tracing::warn!(reason, "refused to delete a replica");
    let error = NodeError::InvalidRequest(format!("cannot delete a replica now: {reason}"));
    Input::Refusal(connection, Reply::Admin { id, result: Err(error) }.into())
}
