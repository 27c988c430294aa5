//! The accepted connections, and their requests on the way to the node.
//!
//! Events are taken from the listener only when the previous batch has been consumed. So a node
//! that cannot accept requests fills the channel, and the connections stop reading their sockets.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::Arc,
    task::{Context, Poll, ready},
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use mirrorvol_core::{
    message::{AdminRequest, NodeError, Reply, Request},
    node::{ConnectionId, DiscardedWrites},
};
use mirrorvol_metadata::Witness;
use mirrorvol_wire::{ListenerEvent, ReplySender, Role};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

use crate::discarded_writes::save_writes;

const MAX_PENDING_DELETION_COUNT: usize = 1024;

pub(crate) enum Input {
    Request(ConnectionId, Request),
    ConnectionClosed(ConnectionId),
}

struct Client {
    role: Role,
    replies: Arc<ReplySender>,
}

struct CheckedDeletion {
    connection: ConnectionId,
    id: u64,
    result: Result<AdminRequest, String>,
}

pub(crate) struct RequestSource {
    events: mpsc::Receiver<ListenerEvent>,
    clients: BTreeMap<ConnectionId, Client>,
    batch_connection: ConnectionId,
    batch: std::vec::IntoIter<Request>,
    witness: Arc<Witness>,
    pending_deletions: FuturesOrdered<BoxFuture<'static, CheckedDeletion>>,
    resync_received_bytes: Counter,
    data_dir: PathBuf,
}

impl RequestSource {
    pub fn new(
        events: mpsc::Receiver<ListenerEvent>,
        witness: Arc<Witness>,
        resync_received_bytes: Counter,
        data_dir: PathBuf,
    ) -> Self {
        Self {
            events,
            clients: BTreeMap::new(),
            batch_connection: ConnectionId(0),
            batch: Default::default(),
            witness,
            pending_deletions: FuturesOrdered::new(),
            resync_received_bytes,
            data_dir,
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.clients.len()
    }

    pub fn send_reply(&self, connection: ConnectionId, reply: Reply) {
        if let Some(client) = self.clients.get(&connection) {
            client.replies.send(reply);
        }
    }

    /// Saves `writes` on a blocking thread, which then replies.
    pub fn save_writes(&self, writes: DiscardedWrites) {
        let Some(client) = self.clients.get(&writes.connection) else { return };
        let (replies, data_dir) = (client.replies.clone(), self.data_dir.clone());
        tokio::task::spawn_blocking(move || {
            let result = save_writes(&data_dir, &writes).map(|path| path.display().to_string());
            replies.send(writes.build_reply(result.map_err(|error| error.to_string())));
        });
    }

    pub fn poll_input(&mut self, context: &mut Context) -> Poll<Input> {
        loop {
            match self.batch.next() {
                Some(Request::Admin { id, body: body @ AdminRequest::DeleteReplica { .. } }) => {
                    self.start_deletion_check(id, body);
                    continue;
                }
                Some(request) => return Input::Request(self.batch_connection, request).into(),
                None => {}
            }
            while let Poll::Ready(Some(deletion)) = self.pending_deletions.poll_next_unpin(context)
            {
                let CheckedDeletion { connection, id, result } = deletion;
                match result {
                    Ok(body) => {
                        return Input::Request(connection, Request::Admin { id, body }).into();
                    }
                    Err(reason) => self.refuse_deletion(connection, id, &reason),
                }
            }
            match ready!(self.events.poll_recv(context)) {
                Some(ListenerEvent::Opened { connection, peer, replies }) => {
                    self.clients
                        .insert(connection, Client { role: peer.role, replies: replies.into() });
                }
                Some(ListenerEvent::Requests { connection, requests, frame_bytes }) => {
                    if self.clients[&connection].role == Role::Node {
                        self.resync_received_bytes.inc_by(frame_bytes);
                    }
                    (self.batch_connection, self.batch) = (connection, requests.into_iter());
                }
                Some(ListenerEvent::Closed { connection }) => {
                    self.clients.remove(&connection);
                    return Input::ConnectionClosed(connection).into();
                }
                None => return Poll::Pending,
            }
        }
    }

    /// A controller that reads a rolled-back etcd takes live replicas for surplus ones. So a
    /// deletion proceeds only if etcd is as recent as this node has ever seen it.
    fn start_deletion_check(&mut self, id: u64, body: AdminRequest) {
        let (connection, witness) = (self.batch_connection, self.witness.clone());
        if self.pending_deletions.len() >= MAX_PENDING_DELETION_COUNT {
            return self.refuse_deletion(connection, id, "too many deletions are pending");
        }
        // A task, because the check holds the witness's lock and backpressure stops `poll_input`.
        let check = tokio::spawn(async move { witness.confirm_metadata().await });
        let deletion = check.map(move |outcome| {
            let result = match outcome {
                Ok(result) => result.map(|()| body).map_err(|error| error.to_string()),
                Err(error) => Err(error.to_string()),
            };
            CheckedDeletion { connection, id, result }
        });
        self.pending_deletions.push_back(deletion.boxed());
    }

    fn refuse_deletion(&self, connection: ConnectionId, id: u64, reason: &str) {
        tracing::warn!(reason, "refused to delete a replica");
        let error = NodeError::InvalidRequest(format!("cannot delete a replica now: {reason}"));
        self.send_reply(connection, Reply::Admin { id, result: Err(error) });
    }
}
