//! Accepts NBD connections and runs one task for each.

use std::{io, os::fd::AsFd, sync::Arc, time::Duration};

use mirrorvol_nbd::{ConnectionError, Refusal, Server, TlsPolicy};
use mirrorvol_wire::{Credentials, Identity, Role, run_pinned};
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::Semaphore,
};

use crate::{connection::Transport, daemon::Gateway, export::VolumeProvider, socket::SocketFile};

/// An accept fails for as long as the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Lets the client take several long read replies without a context switch for each.
const UNIX_SEND_BUFFER_BYTES: usize = 2 << 20;

pub struct Acceptor {
    gateway: Arc<Gateway>,
    server: Server,
    connection_slots: Arc<Semaphore>,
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
        let connection_slots = Arc::new(Semaphore::new(max_connections));
        let server = Server::default();
        Self { gateway, server, connection_slots, open_connections, failed_connections }
    }

    pub async fn accept_unix(self: Arc<Self>, socket: SocketFile) {
        loop {
            let result = socket.listener.accept().await.and_then(|(stream, _)| {
                rustix::net::sockopt::set_socket_send_buffer_size(&stream, UNIX_SEND_BUFFER_BYTES)?;
                self.start_connection(stream, "unix".to_owned(), Transport::Unix, None)
            });
            handle_accept_result(result).await;
        }
    }

    pub async fn accept_tcp(
        self: Arc<Self>,
        listener: TcpListener,
        transport: Transport,
        tls: Option<TlsPolicy>,
    ) {
        loop {
            let result = listener.accept().await.and_then(|(stream, peer)| {
                configure_tcp_stream(&stream)?;
                self.start_connection(stream, peer.to_string(), transport, tls.clone())
            });
            handle_accept_result(result).await;
        }
    }

    fn start_connection(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + AsFd + Send + Unpin + 'static,
        peer: String,
        transport: Transport,
        tls: Option<TlsPolicy>,
    ) -> io::Result<()> {
        let Ok(slot) = self.connection_slots.clone().try_acquire_owned() else {
            self.failed_connections.inc();
            tracing::warn!(peer, "refused an NBD connection: max_connections is reached");
            return Ok(());
        };
        let socket = Arc::new(stream.as_fd().try_clone_to_owned()?);
        let provider = VolumeProvider { gateway: self.gateway.clone(), socket, transport };
        let acceptor = self.clone();
        self.gateway.tasks.spawn(run_pinned(async move {
            acceptor.open_connections.inc();
            let service = acceptor.server.serve_connection(stream, tls.as_ref(), &provider);
            let result = acceptor.gateway.shutdown.run_until_cancelled(service).await;
            if let Some(Err(error)) = result {
                acceptor.report_error(&peer, &error);
            }
            acceptor.open_connections.dec();
            drop(slot);
        }));
        Ok(())
    }

    fn report_error(&self, peer: &str, error: &ConnectionError) {
        if !error.is_disconnect() {
            self.failed_connections.inc();
            tracing::warn!(peer, %error, "closed an NBD connection");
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
