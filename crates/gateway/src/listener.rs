//! Accepts NBD connections. Each negotiates on a worker thread, and then moves to its volume's shard.

use std::{io, os::fd::AsFd, sync::Arc, time::Duration};

use mirrorvol_core::attachment::CloseCause;
use mirrorvol_nbd::{
    ConnectionError, NegotiatedConnection, ReplyQueue, Server, TlsOffer, state::ConnectionState,
};
use mirrorvol_wire::{ConnectionSource, MovableSocket, RegisteredSocket, run_movable};
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::{
    net::{TcpListener, TcpStream, UnixStream},
    sync::mpsc,
    task::JoinSet,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    attached_exports::AttachmentListener,
    connection::Transport,
    daemon::Gateway,
    export::GatewayExport,
    provider::{ExportScope, VolumeProvider},
    quota::Quotas,
    restart::{
        format::{SnapshotState, SocketRole, SocketState},
        suspender::Report,
    },
    socket::{ACCEPT_RETRY_DELAY, InheritedConnection, SocketFile},
    tcp_endpoint::TcpEndpoint,
};

/// Where the service of a connection begins.
pub enum ConnectionStart {
    /// A new connection has no state.
    Negotiation(Option<TlsOffer>, Option<ConnectionState>),
    Volume(Box<GatewayExport>, Arc<ReplyQueue>, ConnectionState),
    Snapshot(SnapshotState, ConnectionState),
}

pub struct Acceptor {
    pub gateway: Arc<Gateway>,
    server: Server,
    quotas: Arc<Quotas>,
    open_connections: Gauge,
    failed_connections: Counter,
}

impl Acceptor {
    pub fn new(gateway: Arc<Gateway>, max_connections: usize, registry: &mut Registry) -> Self {
        let (open_connections, failed_connections) = (Gauge::default(), Counter::default());
        let registry = registry.sub_registry_with_prefix("mirrorvol_nbd");
        registry.register("connections", "Open NBD connections", open_connections.clone());
        let help = "NBD connections that the gateway ended because of an error";
        registry.register("connection_errors", help, failed_connections.clone());
        let (quotas, server) = (Quotas::new(max_connections), Server::default());
        Self { gateway, server, quotas, open_connections, failed_connections }
    }

    /// Accepts on each attachment's socket until the attachment ends.
    pub async fn accept_attached(
        self: Arc<Self>,
        mut listeners: mpsc::UnboundedReceiver<AttachmentListener>,
    ) {
        let mut tasks = JoinSet::new();
        while let Some(AttachmentListener { socket, export, connections }) = listeners.recv().await
        {
            let removal = export.removal.clone();
            let service =
                self.clone().accept_unix(socket, ExportScope::Attachment(export), connections);
            tasks.spawn(removal.run_until_cancelled_owned(service));
            while tasks.try_join_next().is_some() {}
        }
    }

    /// Continues the `inherited` connections first.
    pub fn accept_unix(
        self: Arc<Self>,
        socket: SocketFile,
        scope: ExportScope,
        inherited: Vec<InheritedConnection>,
    ) -> impl Future<Output = ()> {
        let participant = self.gateway.suspender.add_participant("a listener".into());
        let attachment = scope.get_attached_export().map(|export| export.attachment.id);
        let state = SocketState { attachment, role: SocketRole::Listener { inode: socket.inode } };
        async move {
            // The file must last as long as the listener.
            let SocketFile { listener, path: _path, .. } = { socket };
            for (descriptor, snapshot, state) in inherited {
                let start = match snapshot {
                    Some(snapshot) => ConnectionStart::Snapshot(snapshot, state),
                    None => ConnectionStart::Negotiation(None, Some(state)),
                };
                let result = async {
                    let stream = UnixStream::register_descriptor(descriptor)?;
                    self.start_unix_connection(stream, &scope, start).await
                };
                handle_accept_result(result.await).await;
            }
            loop {
                let suspension_request = self.gateway.suspender.create_request_token();
                while let Some(accepted) =
                    suspension_request.run_until_cancelled(listener.accept()).await
                {
                    let start = ConnectionStart::Negotiation(None, None);
                    let result =
                        async { self.start_unix_connection(accepted?.0, &scope, start).await };
                    handle_accept_result(result.await).await;
                }
                let report = match listener.as_fd().try_clone_to_owned() {
                    Ok(descriptor) => Report::Suspended(descriptor.into(), state.clone().into()),
                    Err(error) => Report::Refused(format!("cannot duplicate a listener ({error})")),
                };
                participant.report_state(report).await;
            }
        }
    }

    async fn start_unix_connection(
        self: &Arc<Self>,
        stream: UnixStream,
        scope: &ExportScope,
        start: ConnectionStart,
    ) -> io::Result<()> {
        let credentials = stream.peer_cred()?;
        let (peer, uid) = (ConnectionSource::Process(credentials.pid()), credentials.uid());
        if let Some(export) = scope.get_attached_export().filter(|it| !it.is_user_allowed(uid)) {
            self.failed_connections.inc();
            tracing::warn!(?peer, uid, "refused a user that does not own {}", export.attachment);
            return Ok(());
        }
        self.start_connection(stream, peer, Transport::Unix, scope.clone(), start).await
    }

    pub async fn accept_tcp(
        self: Arc<Self>,
        listener: TcpListener,
        transport: Transport,
        endpoint: Arc<TcpEndpoint>,
        tcp_timeout: Duration,
    ) {
        loop {
            let result = async {
                let (stream, address) = listener.accept().await?;
                configure_tcp_stream(&stream, tcp_timeout)?;
                let peer = ConnectionSource::Address(address.ip());
                let tls = endpoint.select_tls_offer(&stream);
                let start = ConnectionStart::Negotiation(tls, None);
                self.start_connection(stream, peer, transport, ExportScope::OwnAttachments, start)
                    .await
            };
            handle_accept_result(result.await).await;
        }
    }

    async fn start_connection(
        self: &Arc<Self>,
        stream: impl RegisteredSocket,
        peer: ConnectionSource,
        transport: Transport,
        scope: ExportScope,
        start: ConnectionStart,
    ) -> io::Result<()> {
        if let Some(provider) = self.create_provider(&stream, peer, transport, Some(scope)).await? {
            self.spawn_connection(stream, provider, start);
        }
        Ok(())
    }

    /// Returns `None` if the connection is refused.
    pub async fn create_provider(
        &self,
        stream: &(impl AsFd + Sync),
        peer: ConnectionSource,
        transport: Transport,
        scope: Option<ExportScope>,
    ) -> io::Result<Option<VolumeProvider>> {
        let socket = Arc::new(stream.as_fd().try_clone_to_owned()?);
        let Some(quota) = self.quotas.admit_connection(peer).await else {
            self.failed_connections.inc();
            tracing::warn!(?peer, "refused an NBD connection: max_connections is reached");
            return Ok(None);
        };
        let add_participant = || self.gateway.suspender.add_participant(format!("{peer:?}"));
        let (certificate, certificate_summary, opened, opened_snapshot) = Default::default();
        Ok(Some(VolumeProvider {
            gateway: self.gateway.clone(),
            socket,
            peer,
            transport,
            quota,
            scope,
            participant: (transport == Transport::Unix).then(add_participant),
            certificate,
            certificate_summary,
            opened,
            opened_snapshot,
        }))
    }

    pub fn spawn_connection(
        self: &Arc<Self>,
        stream: impl RegisteredSocket,
        provider: VolumeProvider,
        start: ConnectionStart,
    ) {
        let (acceptor, peer, provider) = (self.clone(), provider.peer, Arc::new(provider));
        self.gateway.tasks.spawn(async move {
            acceptor.open_connections.inc();
            let service = acceptor.clone().serve_connection(stream, start, provider.clone());
            let service = async {
                tokio::select! {
                    biased;
                    result = service => result,
                    never = provider.close_on_revocation() => never,
                }
            };
            let service = provider.quota.slot.run_until_evicted(service);
            let result = acceptor.gateway.shutdown.run_until_cancelled(service).await.flatten();
            if let (Some((_, opened)), Some(result)) = (provider.opened.get(), &result) {
                opened.connection.note_end(find_close_cause(result));
            }
            if let Some(Err(error)) = result {
                acceptor.report_error(peer, &error);
            }
            acceptor.open_connections.dec();
        });
    }

    async fn serve_connection<S: RegisteredSocket>(
        self: Arc<Self>,
        socket: S,
        start: ConnectionStart,
        provider: Arc<VolumeProvider>,
    ) -> Result<(), ConnectionError> {
        let socket = MovableSocket::new(socket);
        let connection = match start {
            ConnectionStart::Negotiation(tls, state) => {
                Server::negotiate_export(socket, state, tls.as_ref(), &*provider, &*provider)
                    .await?
            }
            ConnectionStart::Volume(export, replies, state) => {
                NegotiatedConnection::restore(socket, state, *export, replies)
            }
            ConnectionStart::Snapshot(snapshot, state) => {
                let replies = Arc::new(ReplyQueue::default());
                let export = provider.restore_snapshot(snapshot, replies.clone()).await?;
                NegotiatedConnection::restore(socket, state, export, replies)
            }
        };
        let Some(connection) = connection else { return Ok(()) };
        let runtime = connection.get_export().get_runtime().clone();
        let transmission = runtime.spawn(run_movable(async move {
            self.server.serve_connection(connection, &*provider).await
        }));
        AbortOnDropHandle::new(transmission).await.map_err(io::Error::from)?
    }

    fn report_error(&self, peer: ConnectionSource, error: &ConnectionError) {
        if !error.is_disconnect() {
            self.failed_connections.inc();
            tracing::warn!(?peer, %error, "closed an NBD connection");
        }
    }
}

fn find_close_cause(result: &Result<(), ConnectionError>) -> CloseCause {
    match result {
        Ok(()) | Err(ConnectionError::Io(_) | ConnectionError::InvalidMagic { .. }) => {
            CloseCause::Hangup
        }
        Err(_) => CloseCause::Gateway,
    }
}

/// Ends the connection of a client whose host has been silent for `timeout`. Keepalive probes cover
/// only an idle connection. Without the user timeout, an unacknowledged reply would be retransmitted
/// for 15 minutes.
fn configure_tcp_stream(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    use rustix::net::sockopt;
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, timeout / 3)?;
    sockopt::set_tcp_keepintvl(stream, timeout / 6)?;
    Ok(sockopt::set_tcp_user_timeout(stream, timeout.as_millis() as u32)?)
}

async fn handle_accept_result(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot accept an NBD connection");
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
