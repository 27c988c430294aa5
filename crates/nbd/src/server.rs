//! The life of a connection: negotiation, then transmission.

use std::time::Duration;

use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    ConnectionError, Export, ExportProvider, memory::MemoryPool, negotiation::negotiate_session,
    transmission::serve_commands,
};

const NEGOTIATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves any number of connections within one memory limit.
#[derive(Default)]
pub struct Server {
    memory: MemoryPool,
}

impl Server {
    /// Returns when the connection has ended. With `tls`, the client must use STARTTLS.
    pub async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        tls: Option<&TlsAcceptor>,
        provider: &impl ExportProvider,
    ) -> Result<(), ConnectionError> {
        let negotiation = negotiate_session(Box::new(stream), tls, provider);
        let outcome = timeout(NEGOTIATION_TIMEOUT, negotiation)
            .await
            .map_err(|_| ConnectionError::NegotiationTimeout(NEGOTIATION_TIMEOUT))??;
        let Some((stream, session)) = outcome else { return Ok(()) };
        let window = self.memory.open_window(session.export.get_volume_name());
        serve_commands(stream, session, &window).await
    }

    /// Returns the memory that is reserved for outstanding commands.
    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }
}
