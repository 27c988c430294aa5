//! The connections' requests on the way to the node.
//!
//! Events are taken from the listener only while the node accepts requests. Otherwise the channel
//! fills, and the connections stop reading their sockets.

use std::{
    collections::BTreeSet,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use mirrorvol_core::{
    format::Gated,
    id::{Name, SnapshotId},
    message::{AdminReply, AdminRequest, NodeError, Reply, Request},
    node::{CheckedRequest, ConnectionId},
};
use mirrorvol_metadata::{SnapshotSocket, Witness};
use mirrorvol_storage::PinnedDirectory;
use mirrorvol_wire::{Credentials, ListenerEvent, ReplySender, Role};
use prometheus_client::metrics::counter::Counter;
use tokio::{sync::mpsc, time::timeout};

use crate::{
    discarded_writes::list_saved_files, known_nodes::KnownNodes, preparation::PreparedRequest,
};

const MAX_PENDING_DELETION_COUNT: usize = 1024;

#[allow(clippy::large_enum_variant, reason = "nearly every input is a request")]
pub(crate) enum Input {
    Opened(ConnectionId, ReplySender),
    Request(ConnectionId, CheckedRequest),
    /// The reply to a request that must not reach the node.
    Reply(ConnectionId, Box<Reply>),
    Closed(ConnectionId),
    /// Ends a batch with this many writes, and has the time of its preparation.
    BatchEnd(u64, Instant),
}

pub(crate) struct RequestSource {
    events: mpsc::Receiver<ListenerEvent<PreparedRequest>>,
    /// The rest of the last `ListenerEvent::Requests`.
    batch: (ConnectionId, std::vec::IntoIter<PreparedRequest>),
    /// The connections of other nodes.
    peers: BTreeSet<ConnectionId>,
    witness: Arc<Witness>,
    known_nodes: KnownNodes,
    credentials: Credentials,
    data_dir: PinnedDirectory,
    /// The results of the requests that wait for etcd or for the file system.
    pending_inputs: FuturesOrdered<BoxFuture<'static, Input>>,
    resync_received_bytes: Counter,
}

impl RequestSource {
    pub fn new(
        events: mpsc::Receiver<ListenerEvent<PreparedRequest>>,
        witness: Arc<Witness>,
        known_nodes: KnownNodes,
        credentials: Credentials,
        data_dir: PinnedDirectory,
        resync_received_bytes: Counter,
    ) -> Self {
        let (batch, (peers, pending_inputs)) =
            ((ConnectionId(0), Default::default()), Default::default());
        Self {
            events,
            batch,
            peers,
            witness,
            known_nodes,
            credentials,
            data_dir,
            pending_inputs,
            resync_received_bytes,
        }
    }

    pub fn poll_input(&mut self, context: &mut Context) -> Poll<Input> {
        loop {
            let connection = self.batch.0;
            let input = match self.batch.1.next() {
                Some(PreparedRequest::Checked(request)) => {
                    Some(Input::Request(connection, request))
                }
                Some(PreparedRequest::Admin { id, body }) => {
                    self.route_admin_request(connection, id, body)
                }
                Some(PreparedRequest::BatchEnd(write_count, time)) => {
                    Some(Input::BatchEnd(write_count, time))
                }
                None => ready!(self.poll_event(context)),
            };
            if let Some(input) = input {
                return Poll::Ready(input);
            }
        }
    }

    /// Returns `None` after it has refilled `batch`.
    fn poll_event(&mut self, context: &mut Context) -> Poll<Option<Input>> {
        if !self.pending_inputs.is_empty()
            && let Poll::Ready(input) = self.pending_inputs.poll_next_unpin(context)
        {
            return Poll::Ready(input);
        }
        let Some(event) = ready!(self.events.poll_recv(context)) else { return Poll::Pending };
        Poll::Ready(match event {
            ListenerEvent::Opened { connection, peer, replies } => {
                self.peers.extend((peer.role == Role::Node).then_some(connection));
                Some(Input::Opened(connection, replies))
            }
            ListenerEvent::Requests { connection, requests, frame_bytes, .. } => {
                if self.peers.contains(&connection) {
                    self.resync_received_bytes.inc_by(frame_bytes);
                }
                self.batch = (connection, requests.into_iter());
                None
            }
            ListenerEvent::Closed { connection } => {
                self.peers.remove(&connection);
                Some(Input::Closed(connection))
            }
        })
    }

    /// Returns `None` if the result follows through `pending_inputs`.
    fn route_admin_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        body: AdminRequest,
    ) -> Option<Input> {
        match body {
            AdminRequest::DeleteReplica { .. } => self.start_deletion_check(connection, id, body),
            AdminRequest::ListSavedFiles => {
                self.start_file_listing(connection, id);
                None
            }
            AdminRequest::ListKnownNodes => {
                let names = self.known_nodes.nodes.borrow().iter().cloned().collect();
                let result =
                    Ok(AdminReply::KnownNodes { names, disk_id: self.known_nodes.disk_id });
                Some(Input::Reply(connection, Reply::Admin { id, result }.into()))
            }
            AdminRequest::ExchangeRevocations(offer) => {
                let answer = offer.map(|offer| self.credentials.answer_revocation_offer(&offer));
                let result = Ok(AdminReply::Revocations(answer));
                Some(Input::Reply(connection, Reply::Admin { id, result }.into()))
            }
            AdminRequest::QuerySnapshotAttachment(query) => {
                self.start_attachment_query(connection, id, query)
            }
            body => Some(Input::Request(connection, Request::Admin { id, body }.into())),
        }
    }

    /// Returns the answer if the query cannot start.
    fn start_attachment_query(
        &mut self,
        connection: ConnectionId,
        id: u64,
        query: Gated<(Name, SnapshotId), 7>,
    ) -> Option<Input> {
        let (client, (key, snapshot_id)) = (self.witness.get_client().clone(), (*query).clone());
        let build_reply = move |is_stored| {
            let result = Ok(AdminReply::SnapshotAttachmentStored(query.map(|_| is_stored)));
            Input::Reply(connection, Reply::Admin { id, result }.into())
        };
        // The other half is left for deletions.
        if self.pending_inputs.len() >= MAX_PENDING_DELETION_COUNT / 2 {
            return Some(build_reply(false));
        }
        let read = tokio::spawn(async move {
            let read = client.has_snapshot_attachment(&key, snapshot_id);
            timeout(SnapshotSocket::LEASE_DURATION, read).await
        });
        let reply = read.map(|outcome| build_reply(matches!(outcome, Ok(Ok(Ok(true))))));
        self.pending_inputs.push_back(reply.boxed());
        None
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
            Ok(Ok(())) => Input::Request(connection, Request::Admin { id, body }.into()),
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
