//! Accepts connections. Each negotiates on a worker thread, and then moves to its volume's shard.

use std::{fmt::Display, io, os::fd::AsFd, sync::Arc, time::Duration};

use mirrorvol_core::attachment::CloseCause;
use mirrorvol_nbd::{
    ConnectionError, NegotiatedConnection, ReplyQueue, Server, TlsOffer, state::ConnectionState,
};
use mirrorvol_session::MemoryPool;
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
    vhost_user::{DeviceConnection, InheritedDevice},
};

pub enum FrontendStart {
    Nbd(ConnectionStart),
    VhostUser(Option<InheritedDevice>),
}

/// Where the service of an NBD connection begins.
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
    memory: Arc<MemoryPool>,
    nbd_metrics: FrontendMetrics,
    vhost_user_metrics: FrontendMetrics,
}

#[derive(Clone, Default)]
struct FrontendMetrics {
    /// Names a connection in the log.
    description: &'static str,
    open_connections: Gauge,
    failed_connections: Counter,
}

impl FrontendMetrics {
    fn register_metrics(
        registry: &mut Registry,
        prefix: &str,
        protocol: &str,
        description: &'static str,
    ) -> Self {
        let metrics = Self { description, ..Self::default() };
        let registry = registry.sub_registry_with_prefix(prefix);
        let help = format!("Open {protocol} connections");
        registry.register("connections", help, metrics.open_connections.clone());
        let help = format!("{protocol} connections that the gateway ended because of an error");
        registry.register("connection_errors", help, metrics.failed_connections.clone());
        metrics
    }
}

impl Acceptor {
    pub fn new(gateway: Arc<Gateway>, max_connections: usize, registry: &mut Registry) -> Self {
        let nbd_metrics = FrontendMetrics::register_metrics(
            registry,
            "mirrorvol_nbd",
            "NBD",
            "an NBD connection",
        );
        let vhost_user_metrics = FrontendMetrics::register_metrics(
            registry,
            "mirrorvol_vhost_user",
            "vhost-user",
            "a vhost-user connection",
        );
        let (quotas, memory) = (Quotas::new(max_connections), Arc::<MemoryPool>::default());
        let server = Server::new(memory.clone());
        Self { gateway, server, quotas, memory, nbd_metrics, vhost_user_metrics }
    }

    fn get_metrics(&self, transport: Transport) -> &FrontendMetrics {
        if transport == Transport::VhostUser { &self.vhost_user_metrics } else { &self.nbd_metrics }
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
            for (descriptor, start) in inherited {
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
                    let start = match scope.get_attached_export() {
                        Some(export) if export.is_vhost_user() => FrontendStart::VhostUser(None),
                        _ => FrontendStart::Nbd(ConnectionStart::Negotiation(None, None)),
                    };
                    let result =
                        async { self.start_unix_connection(accepted?.0, &scope, start).await };
                    handle_accept_result(result.await).await;
                }
                let report = match listener.as_fd().try_clone_to_owned() {
                    Ok(descriptor) => {
                        Report::Suspended(descriptor.into(), state.clone().into(), Vec::new())
                    }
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
        start: FrontendStart,
    ) -> io::Result<()> {
        let credentials = stream.peer_cred()?;
        let (peer, uid) = (ConnectionSource::Process(credentials.pid()), credentials.uid());
        let device_export = scope.get_attached_export().filter(|export| export.is_vhost_user());
        let transport = device_export.map_or(Transport::Unix, |_| Transport::VhostUser);
        if let Some(export) = scope.get_attached_export().filter(|it| !it.is_user_allowed(uid)) {
            self.get_metrics(transport).failed_connections.inc();
            tracing::warn!(?peer, uid, "refused a user that does not own {}", export.attachment);
            return Ok(());
        }
        let provider = self.create_provider(&stream, peer, transport, Some(scope.clone())).await?;
        match (provider, start, device_export.cloned()) {
            (Some(provider), FrontendStart::Nbd(start), None) => {
                self.spawn_connection(stream, provider, start);
            }
            (Some(provider), FrontendStart::VhostUser(inherited), Some(attached)) => {
                let (provider, memory) = (Arc::new(provider), self.memory.clone());
                let connection = DeviceConnection { provider: provider.clone(), attached, memory };
                self.spawn_service(provider, async {
                    let error = connection.serve_device(stream, inherited).await.err();
                    error.filter(|error| !error.is_disconnect())
                });
            }
            // It is refused, or `volume attach --id` has changed the protocol during a restart.
            _ => {}
        }
        Ok(())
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
                let scope = Some(ExportScope::OwnAttachments);
                if let Some(provider) =
                    self.create_provider(&stream, peer, transport, scope).await?
                {
                    self.spawn_connection(stream, provider, start);
                }
                Ok(())
            };
            handle_accept_result(result.await).await;
        }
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
            self.get_metrics(transport).failed_connections.inc();
            tracing::warn!(?peer, "refused a connection: max_connections is reached");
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
            participant: transport.is_unix_socket().then(add_participant),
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
        let provider = Arc::new(provider);
        let service = self.clone().serve_connection(stream, start, provider.clone());
        self.spawn_service(provider.clone(), async move {
            let result = tokio::select! {
                biased;
                result = service => result,
                never = provider.close_on_revocation() => never,
            };
            if let Some((_, opened)) = provider.opened.get() {
                opened.connection.note_end(find_close_cause(&result));
            }
            result.err().filter(|error| !error.is_disconnect())
        });
    }

    /// `service` returns the error for which the gateway has ended the connection, if any.
    fn spawn_service<E: Display + Send>(
        &self,
        provider: Arc<VolumeProvider>,
        service: impl Future<Output = Option<E>> + Send + 'static,
    ) {
        let FrontendMetrics { description, open_connections, failed_connections } =
            self.get_metrics(provider.transport).clone();
        self.gateway.tasks.spawn(async move {
            open_connections.inc();
            let service = provider.quota.slot.run_until_evicted(service);
            if let Some(Some(Some(error))) =
                provider.gateway.shutdown.run_until_cancelled(service).await
            {
                failed_connections.inc();
                tracing::warn!(peer = ?provider.peer, %error, "closed {description}");
            }
            open_connections.dec();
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
        tracing::warn!(%error, "cannot accept a connection");
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
