//! Accepts NBD connections and runs one task for each.

use std::{io, os::fd::AsFd, sync::Arc, time::Duration};

use mirrorvol_nbd::{ConnectionError, Refusal, Server, TlsPolicy};
use mirrorvol_wire::{ConnectionSource, Credentials, Identity, Role, run_pinned};
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
};

use crate::{
    connection::Transport, daemon::Gateway, export::VolumeProvider, quota::Quotas,
    socket::SocketFile, volume_list::VolumeList,
};

/// An accept fails for as long as the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Acceptor {
    gateway: Arc<Gateway>,
    server: Server,
    quotas: Arc<Quotas>,
    volume_list: Arc<VolumeList>,
    open_connections: Gauge,
    failed_connections: Counter,
}

pub fn build_tls_policy(credentials: &Credentials) -> TlsPolicy {
    let acceptor = Arc::new(credentials.build_server_config()).into();
    TlsPolicy { acceptor, authorize_client }
}

fn authorize_client(connection: &rustls::ServerConnection) -> Result<(), Refusal> {
    match Identity::from_peer(connection).map(|identity| identity.role) {
        Some(Role::NbdClient | Role::Operator) => Ok(()),
        _ => Err(Refusal::Denied("the certificate's role must be nbd-client or operator".into())),
    }
}

impl Acceptor {
    pub fn new(gateway: Arc<Gateway>, max_connections: usize, registry: &mut Registry) -> Self {
        let (open_connections, failed_connections) = (Gauge::default(), Counter::default());
        let registry = registry.sub_registry_with_prefix("mirrorvol_nbd");
        registry.register("connections", "Open NBD connections", open_connections.clone());
        let help = "NBD connections that the gateway ended because of an error";
        registry.register("connection_errors", help, failed_connections.clone());
        let (quotas, (server, volume_list)) = (Quotas::new(max_connections), Default::default());
        Self { gateway, server, quotas, volume_list, open_connections, failed_connections }
    }

    pub async fn accept_unix(self: Arc<Self>, socket: SocketFile) {
        loop {
            let result = async {
                let (stream, _) = socket.listener.accept().await?;
                let peer = ConnectionSource::Process(stream.peer_cred()?.pid());
                self.start_connection(stream, peer, Transport::Unix, None).await
            };
            handle_accept_result(result.await).await;
        }
    }

    pub async fn accept_tcp(
        self: Arc<Self>,
        listener: TcpListener,
        transport: Transport,
        tls: Option<TlsPolicy>,
    ) {
        loop {
            let result = async {
                let (stream, address) = listener.accept().await?;
                configure_tcp_stream(&stream)?;
                let peer = ConnectionSource::Address(address.ip());
                self.start_connection(stream, peer, transport, tls.clone()).await
            };
            handle_accept_result(result.await).await;
        }
    }

    async fn start_connection(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + AsFd + Send + Unpin + 'static,
        peer: ConnectionSource,
        transport: Transport,
        tls: Option<TlsPolicy>,
    ) -> io::Result<()> {
        let Some(quota) = self.quotas.admit_connection(peer).await else {
            self.failed_connections.inc();
            tracing::warn!(?peer, "refused an NBD connection: max_connections is reached");
            return Ok(());
        };
        let socket = Arc::new(stream.as_fd().try_clone_to_owned()?);
        let (gateway, volume_list) = (self.gateway.clone(), self.volume_list.clone());
        let provider = VolumeProvider { gateway, socket, transport, quota, volume_list };
        let acceptor = self.clone();
        self.gateway.tasks.spawn(run_pinned(async move {
            acceptor.open_connections.inc();
            let service = acceptor.server.serve_connection(stream, tls.as_ref(), &provider);
            let service = provider.quota.slot.run_until_evicted(service);
            let result = acceptor.gateway.shutdown.run_until_cancelled(service).await;
            if let Some(Err(error)) = result.flatten() {
                acceptor.report_error(peer, &error);
            }
            acceptor.open_connections.dec();
        }));
        Ok(())
    }

    fn report_error(&self, peer: ConnectionSource, error: &ConnectionError) {
        if !error.is_disconnect() {
            self.failed_connections.inc();
            tracing::warn!(?peer, %error, "closed an NBD connection");
        }
    }
}

/// Keepalive ends the connection of a client whose host has died, and so releases its volume.
fn configure_tcp_stream(stream: &tokio::net::TcpStream) -> io::Result<()> {
    use rustix::net::sockopt;
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, Duration::from_secs(15))?;
    sockopt::set_tcp_keepintvl(stream, Duration::from_secs(5))?;
    Ok(sockopt::set_tcp_keepcnt(stream, 6)?)
}

async fn handle_accept_result(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot accept an NBD connection");
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
