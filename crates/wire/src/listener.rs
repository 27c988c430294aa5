//! A node's listener, with one task per accepted connection.
//!
//! A connection stops reading while the event channel is full or many of its replies are unsent,
//! and keeps sending meanwhile. An error closes only the connection that it occurred on.

use std::{
    future::poll_fn,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use mirrorvol_core::{
    message::{AdminRequest, Reply, Request},
    node::ConnectionId,
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::{PollSemaphore, PollSender};

use crate::{
    ConnectionSlot, ConnectionSource, ConnectionTable, Credentials, Identity, LinkError, Role,
    connection::{Connection, configure_socket},
    credentials::Revocations,
    dialer::limit_duration,
    frame::Batch,
    list_protocol_names,
    offload::{record_written_bytes, run_movable},
    queue::{QueueReceiver, QueueSender, QueuedMessage, create_queue},
    shard::run_on_worker,
};

const MAX_CONNECTION_COUNT: usize = 8192;
const ACCEPT_BACKLOG: u32 = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most batches of one connection in the event channel. Those of other connections wait behind them.
const MAX_QUEUED_BATCH_COUNT: usize = 2;
/// With this many bytes of unsent replies, a connection stops reading requests.
const REPLY_PAUSE_BYTES: usize = 16 << 20;
/// With this many, caused by requests that it had already read, it closes.
const REPLY_LIMIT_BYTES: usize = 256 << 20;

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address} ({cause}): choose a free local address")]
pub struct ListenerError {
    address: SocketAddr,
    cause: io::Error,
}

/// Each connection produces `Opened`, any number of `Requests`, and `Closed`, in that order.
pub enum ListenerEvent<T = Request> {
    Opened {
        connection: ConnectionId,
        peer: Identity,
        replies: ReplySender,
    },
    /// The peer's role permits all of `requests`. `frame_bytes` is their size on the wire.
    Requests {
        connection: ConnectionId,
        requests: Vec<T>,
        frame_bytes: u64,
        /// Dropping it lets the connection read another batch.
        permit: OwnedSemaphorePermit,
    },
    Closed {
        connection: ConnectionId,
    },
}

pub struct ReplySender(QueueSender<Reply>);

impl ReplySender {
    /// Never blocks. A reply to a closed connection is dropped.
    pub fn send(&self, reply: Reply) {
        self.0.push_message(reply);
    }

    /// Like `send`, for a caller that holds a lock: it wakes the result after unlocking, because
    /// waking another shard is a system call.
    #[must_use]
    pub fn send_without_waking(&self, reply: Reply) -> Option<Waker> {
        self.0.push_without_waking(reply)
    }
}

pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    acceptor: TlsAcceptor,
    revocations: Arc<Revocations>,
}

impl Listener {
    /// Must be called within a tokio runtime.
    pub fn bind(address: SocketAddr, credentials: &Credentials) -> Result<Self, ListenerError> {
        let mut config = credentials.build_server_config();
        config.alpn_protocols = list_protocol_names();
        let bind_socket = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(ACCEPT_BACKLOG)?))
        };
        let (address, socket) = bind_socket().map_err(|cause| ListenerError { address, cause })?;
        let revocations = credentials.get_revocations().clone();
        Ok(Self { socket, address, acceptor: Arc::new(config).into(), revocations })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Serves on `shard` until the receiver of `events` or this future is dropped, which closes all
    /// connections. Each connection passes its batches through its own clone of `prepare_requests`.
    pub async fn serve<T: Send + 'static>(
        self,
        shard: Handle,
        events: mpsc::Sender<ListenerEvent<T>>,
        prepare_requests: impl FnMut(Vec<Request>) -> Vec<T> + Clone + Send + 'static,
    ) {
        let mut tasks = JoinSet::new();
        let table = ConnectionTable::new(MAX_CONNECTION_COUNT);
        for id in (0..).map(ConnectionId) {
            let accepted = tokio::select! {
                accepted = self.socket.accept() => accepted,
                Some(_) = tasks.join_next() => continue,
                () = events.closed() => return,
            };
            match accepted {
                Ok((socket, address)) => {
                    let source = ConnectionSource::Address(address.ip());
                    let Some(slot) = table.admit_connection(source).await else {
                        tracing::warn!(%address, MAX_CONNECTION_COUNT, "too many connections");
                        continue;
                    };
                    let acceptor = self.acceptor.clone();
                    let service = serve_connection(
                        id,
                        slot,
                        socket,
                        address,
                        acceptor,
                        self.revocations.clone(),
                        (events.clone(), Box::new(prepare_requests.clone())),
                    );
                    tasks.spawn_on(run_movable(service), &shard);
                }
                Err(error) => {
                    tracing::warn!(%error, "accept failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

async fn accept_connection(
    socket: TcpStream,
    acceptor: TlsAcceptor,
) -> Result<(Box<Connection>, Identity), LinkError> {
    configure_socket(&socket)?;
    let stream = run_on_worker(limit_duration(HANDSHAKE_TIMEOUT, acceptor.accept(socket))).await;
    let (socket, tls) = stream.map_err(LinkError::from_handshake)?.into_inner();
    let (connection, peer) = Connection::from_handshake(socket, tls.into())?;
    match peer.role {
        Role::Node | Role::Gateway | Role::Controller => Ok((Box::new(connection), peer)),
        Role::Operator | Role::Viewer | Role::Etcd | Role::NbdClient => {
            Err(LinkError::Forbidden(peer))
        }
    }
}

async fn serve_connection<T: Send + 'static>(
    id: ConnectionId,
    slot: Arc<ConnectionSlot>,
    socket: TcpStream,
    address: SocketAddr,
    acceptor: TlsAcceptor,
    revocations: Arc<Revocations>,
    (events, prepare_requests): (mpsc::Sender<ListenerEvent<T>>, Box<RequestPreparer<T>>),
) {
    // Boxed, so that the handshake's state is not a permanent part of this task.
    let handshake = Box::pin(accept_connection(socket, acceptor));
    let (connection, peer) = match slot.run_until_evicted(handshake).await {
        Some(Ok(accepted)) => accepted,
        Some(Err(LinkError::Handshake(cause))) if cause.kind() == io::ErrorKind::UnexpectedEof => {
            return tracing::debug!(%address, "a probe closed its connection");
        }
        Some(Err(error)) => return tracing::warn!(%address, %error, "connection refused"),
        None => return tracing::debug!(%address, "connection evicted during its handshake"),
    };
    let _guard = slot.prevent_eviction();
    let (sender, queue) = create_queue(REPLY_LIMIT_BYTES);
    let replies = ReplySender(sender);
    let opened = ListenerEvent::Opened { connection: id, peer: peer.clone(), replies };
    if events.send(opened).await.is_err() {
        return;
    }
    let certificate = connection.get_peer_certificate();
    let mut accepted = AcceptedConnection {
        id,
        peer,
        connection,
        queue,
        events: PollSender::new(events.clone()),
        prepare_requests,
        permits: PollSemaphore::new(Semaphore::new(MAX_QUEUED_BATCH_COUNT).into()),
        undelivered_batch: None,
    };
    let exchange = poll_fn(|context| match accepted.exchange_batches(context) {
        Ok(()) => Poll::Pending,
        Err(error) => Poll::Ready(error),
    });
    let error =
        revocations.run_until_revoked(certificate, exchange).await.unwrap_or(LinkError::Revoked);
    match error {
        LinkError::Closed => tracing::debug!(%address, peer = %accepted.peer, "connection closed"),
        _ => tracing::warn!(%address, peer = %accepted.peer, %error, "connection failed"),
    }
    drop(accepted);
    let _ = events.send(ListenerEvent::Closed { connection: id }).await;
}

type RequestPreparer<T> = dyn FnMut(Vec<Request>) -> Vec<T> + Send;

struct AcceptedConnection<T> {
    id: ConnectionId,
    peer: Identity,
    connection: Box<Connection>,
    queue: QueueReceiver<Reply>,
    events: PollSender<ListenerEvent<T>>,
    prepare_requests: Box<RequestPreparer<T>>,
    permits: PollSemaphore,
    /// It is prepared only once the channel has room, which bounds the memory of prepared requests.
    undelivered_batch: Option<(Batch<Request>, OwnedSemaphorePermit)>,
}

impl<T: Send + 'static> AcceptedConnection<T> {
    fn exchange_batches(&mut self, context: &mut Context) -> Result<(), LinkError> {
        self.connection.transmit_replies(context, &mut self.queue)?;
        if self.poll_deliver(context)?.is_ready()
            && self.queue.get_backlog_bytes() < REPLY_PAUSE_BYTES
            && let Poll::Ready(Some(permit)) = self.permits.poll_acquire(context)
            && let Poll::Ready(batch) = self.connection.poll_requests(context)?
        {
            if !batch.messages.iter().all(|request| is_permitted(self.peer.role, request)) {
                return Err(LinkError::Forbidden(self.peer.clone()));
            }
            let payloads = batch.messages.iter().filter_map(Request::get_payload);
            record_written_bytes(payloads.map(Bytes::len).sum());
            self.undelivered_batch = (!batch.messages.is_empty()).then_some((batch, permit));
            let _ = self.poll_deliver(context)?;
        }
        Ok(())
    }

    fn poll_deliver(&mut self, context: &mut Context) -> Poll<Result<(), LinkError>> {
        if self.undelivered_batch.is_none() {
            return Poll::Ready(Ok(()));
        }
        self.events.poll_reserve(context).map(|reservation| {
            let (Batch { messages, frame_bytes }, permit) =
                self.undelivered_batch.take().expect("checked above");
            let requests = (self.prepare_requests)(messages);
            let event =
                ListenerEvent::Requests { connection: self.id, requests, frame_bytes, permit };
            reservation.and_then(|()| self.events.send_item(event)).map_err(|_| LinkError::Closed)
        })
    }
}

fn is_permitted(role: Role, request: &Request) -> bool {
    match request {
        Request::Owner { .. }
        | Request::Admin {
            body:
                AdminRequest::ReadIntact { .. }
                | AdminRequest::ExchangeRevocations(_)
                | AdminRequest::QuerySnapshotAttachment(_),
            ..
        } => {
            matches!(role, Role::Gateway | Role::Controller)
        }
        Request::Peer { .. } => role == Role::Node,
        Request::Admin { .. } => role == Role::Controller,
    }
}
