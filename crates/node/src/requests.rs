//! One shard's connections, and their requests on the way to the node.
//!
//! Events are taken from the listener only while the node's channel has room. So a node that cannot
//! accept requests fills both channels, and the connections stop reading their sockets.

use std::{
    collections::BTreeSet,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use mirrorvol_core::{
    message::{AdminReply, AdminRequest, NodeError, OwnerRequest, Reply, Request},
    node::{CheckedRequest, ConnectionId, WriteVerifier},
    replica::{Content, Write},
};
use mirrorvol_metadata::Witness;
use mirrorvol_storage::{BlockStager, PinnedDirectory, StagedBlocks};
use mirrorvol_wire::{ListenerEvent, ReplySender, Role};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

use crate::{discarded_writes::list_saved_files, known_nodes::KnownNodes};

/// A batch ends with the event that reaches either limit.
const MAX_BATCH_INPUT_COUNT: usize = 64;
const MAX_BATCH_BYTES: u64 = 128 << 10;
const MAX_PENDING_DELETION_COUNT: usize = 1024;

#[allow(clippy::large_enum_variant, reason = "nearly every input is a request")]
pub(crate) enum Input {
    Opened(ConnectionId, ReplySender),
    Request(ConnectionId, CheckedRequest, Option<StagedBlocks>),
    /// The reply to a request that must not reach the node.
    Reply(ConnectionId, Box<Reply>),
    Closed(ConnectionId),
    /// Ends a batch with this many writes, and has the time of its decoding.
    BatchEnd(u64, Instant),
}

pub(crate) struct RequestSource {
    events: mpsc::Receiver<ListenerEvent>,
    /// The connections of other nodes.
    peers: BTreeSet<ConnectionId>,
    batches: PollSender<Vec<Input>>,
    stager: BlockStager,
    verifier: WriteVerifier,
    witness: Arc<Witness>,
    known_nodes: KnownNodes,
    data_dir: PinnedDirectory,
    /// The results of the requests that wait for etcd or for the file system.
    pending_inputs: FuturesOrdered<BoxFuture<'static, Input>>,
    resync_received_bytes: Counter,
    batch_write_count: u64,
}

impl RequestSource {
    pub fn new(
        events: mpsc::Receiver<ListenerEvent>,
        batches: mpsc::Sender<Vec<Input>>,
        stager: BlockStager,
        witness: Arc<Witness>,
        known_nodes: KnownNodes,
        data_dir: PinnedDirectory,
        resync_received_bytes: Counter,
    ) -> Self {
        let (batches, (peers, verifier, pending_inputs)) =
            (PollSender::new(batches), Default::default());
        Self {
            events,
            peers,
            batches,
            stager,
            verifier,
            witness,
            known_nodes,
            data_dir,
            pending_inputs,
            resync_received_bytes,
            batch_write_count: 0,
        }
    }

    /// Moves at most one batch to the node's channel. The task is woken when it can move more.
    pub fn forward_batch(&mut self, context: &mut Context) {
        let Poll::Ready(Ok(())) = self.batches.poll_reserve(context) else { return };
        let mut inputs = Vec::new();
        if self.poll_inputs(context, &mut inputs).is_ready() {
            context.waker().wake_by_ref();
        }
        if self.batch_write_count > 0 {
            inputs
                .push(Input::BatchEnd(std::mem::take(&mut self.batch_write_count), Instant::now()));
        }
        if inputs.is_empty() {
            self.batches.abort_send();
        } else {
            self.batches.send_item(inputs).ok();
        }
    }

    /// Does all work on a small write's bytes, so that the thread which runs the node reads none.
    fn prepare_request(&mut self, connection: ConnectionId, mut request: Request) -> Input {
        let mut staged = None;
        self.batch_write_count +=
            u64::from(matches!(request, Request::Owner { body: OwnerRequest::Write { .. }, .. }));
        if let Request::Owner { body: OwnerRequest::Write { write, .. }, .. } = &mut request
            && let Some(Write { content: Content::Data(blocks), .. }) = Arc::get_mut(write)
        {
            staged = self.stager.stage_blocks(&mut blocks.data);
        }
        Input::Request(connection, self.verifier.check_request(request), staged)
    }

    /// Is ready once `inputs` is a full batch.
    fn poll_inputs(&mut self, context: &mut Context, inputs: &mut Vec<Input>) -> Poll<()> {
        let mut batch_bytes = 0;
        while inputs.len() < MAX_BATCH_INPUT_COUNT && batch_bytes < MAX_BATCH_BYTES {
            while let Poll::Ready(Some(input)) = self.pending_inputs.poll_next_unpin(context) {
                inputs.push(input);
            }
            match ready!(self.events.poll_recv(context)) {
                Some(ListenerEvent::Opened { connection, peer, replies }) => {
                    self.peers.extend((peer.role == Role::Node).then_some(connection));
                    inputs.push(Input::Opened(connection, replies));
                }
                Some(ListenerEvent::Requests { connection, requests, frame_bytes }) => {
                    if self.peers.contains(&connection) {
                        self.resync_received_bytes.inc_by(frame_bytes);
                    }
                    batch_bytes += frame_bytes;
                    inputs.reserve(requests.len());
                    inputs.extend(requests.into_iter().filter_map(|request| match request {
                        Request::Admin { id, body: body @ AdminRequest::DeleteReplica { .. } } => {
                            self.start_deletion_check(connection, id, body)
                        }
                        Request::Admin { id, body: AdminRequest::ListSavedFiles } => {
                            self.start_file_listing(connection, id);
                            None
                        }
                        Request::Admin { id, body: AdminRequest::ListKnownNodes } => {
                            let names = self.known_nodes.nodes.borrow().iter().cloned().collect();
                            let disk_id = self.known_nodes.disk_id;
                            let result = Ok(AdminReply::KnownNodes { names, disk_id });
                            Some(Input::Reply(connection, Reply::Admin { id, result }.into()))
                        }
                        request => Some(self.prepare_request(connection, request)),
                    }));
                }
                Some(ListenerEvent::Closed { connection }) => {
                    self.peers.remove(&connection);
                    inputs.push(Input::Closed(connection));
                }
                None => return Poll::Pending,
            }
        }
        Poll::Ready(())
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
        // A task, because the check holds the witness's lock and backpressure stops `poll_inputs`.
        let check = tokio::spawn(async move { witness.confirm_metadata().await });
        let deletion = check.map(move |outcome| match outcome {
            Ok(Ok(())) => Input::Request(connection, Request::Admin { id, body }.into(), None),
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
