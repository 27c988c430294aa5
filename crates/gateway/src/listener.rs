//! Accepts NBD connections. Each negotiates on a worker thread, and then moves to its volume's shard.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use mirrorvol_nbd::{ConnectionError, Server, Stream, TlsOffer};
use mirrorvol_wire::ConnectionSource;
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
    provider::{ExportScope, VolumeProvider},
    quota::Quotas,
    socket::SocketFile,
    tcp_endpoint::TcpEndpoint,
};

/// An accept fails for as long as the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

trait ClientSocket: Stream + AsFd + Sized + 'static {
    /// Adds `descriptor` to the epoll set of the calling runtime.
    fn register_descriptor(descriptor: OwnedFd) -> io::Result<Self>;
}

impl ClientSocket for UnixStream {
    fn register_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Self::from_std(descriptor.into())
    }
}

impl ClientSocket for TcpStream {
    fn register_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Self::from_std(descriptor.into())
    }
}

pub struct Acceptor {
    gateway: Arc<Gateway>,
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
        while let Some(AttachmentListener { socket, export }) = listeners.recv().await {
            let removal = export.removal.clone();
            let service = self.clone().accept_unix(socket, ExportScope::Attachment(export));
            tasks.spawn(removal.run_until_cancelled_owned(service));
            while tasks.try_join_next().is_some() {}
        }
    }

    pub async fn accept_unix(self: Arc<Self>, socket: SocketFile, scope: ExportScope) {
        loop {
            let result = async {
                let (stream, _) = socket.listener.accept().await?;
                let credentials = stream.peer_cred()?;
                let (peer, uid) = (ConnectionSource::Process(credentials.pid()), credentials.uid());
                if let ExportScope::Attachment(export) = &scope
                    && !export.is_user_allowed(uid)
                {
                    self.failed_connections.inc();
                    tracing::warn!(
                        ?peer,
                        uid,
                        "refused a user that does not own {}",
                        export.attachment
                    );
                    return Ok(());
                }
                self.start_connection(stream, peer, Transport::Unix, None, scope.clone()).await
            };
            handle_accept_result(result.await).await;
        }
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
                self.start_connection(stream, peer, transport, tls, ExportScope::OwnAttachments)
                    .await
            };
            handle_accept_result(result.await).await;
        }
    }

    async fn start_connection(
        self: &Arc<Self>,
        stream: impl ClientSocket,
        peer: ConnectionSource,
        transport: Transport,
        tls: Option<TlsOffer>,
        scope: ExportScope,
    ) -> io::Result<()> {
        let Some(quota) = self.quotas.admit_connection(peer).await else {
            self.failed_connections.inc();
            tracing::warn!(?peer, "refused an NBD connection: max_connections is reached");
            return Ok(());
        };
        let socket = Arc::new(stream.as_fd().try_clone_to_owned()?);
        let (gateway, (certificate, certificate_summary, opened)) =
            (self.gateway.clone(), Default::default());
        let provider = VolumeProvider {
            gateway,
            socket,
            peer,
            transport,
            quota,
            scope,
            certificate,
            certificate_summary,
            opened,
        };
        let acceptor = self.clone();
        self.gateway.tasks.spawn(async move {
            acceptor.open_connections.inc();
            let service = acceptor.clone().serve_connection(stream, tls.as_ref(), &provider);
            let service = async {
                tokio::select! {
                    biased;
                    result = service => result,
                    never = provider.close_on_revocation() => never,
                }
            };
            let service = provider.quota.slot.run_until_evicted(service);
            let result = acceptor.gateway.shutdown.run_until_cancelled(service).await.flatten();
            if let (Some(opened), Some(result)) = (provider.opened.get(), &result) {
                opened.connection.note_result(result);
            }
            if let Some(Err(error)) = result {
                acceptor.report_error(peer, &error);
            }
            acceptor.open_connections.dec();
        });
        Ok(())
    }

    async fn serve_connection<S: ClientSocket>(
        self: Arc<Self>,
        socket: S,
        tls: Option<&TlsOffer>,
        provider: &VolumeProvider,
    ) -> Result<(), ConnectionError> {
        let Some(mut connection) = Server::negotiate_export(socket, tls, provider).await? else {
            return Ok(());
        };
        let runtime = connection.get_export().get_runtime().clone();
        let transmission = runtime.spawn(async move {
            let socket = connection.get_socket_mut();
            *socket = S::register_descriptor(socket.as_fd().try_clone_to_owned()?)?;
            self.server.serve_connection(connection).await
        });
        AbortOnDropHandle::new(transmission).await.map_err(io::Error::from)?
    }

    fn report_error(&self, peer: ConnectionSource, error: &ConnectionError) {
        if !error.is_disconnect() {
            self.failed_connections.inc();
            tracing::warn!(?peer, %error, "closed an NBD connection");
        }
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
