//! The life of a connection: negotiation, then transmission.

use std::time::Duration;

use tokio::time::timeout;

use crate::{
    ConnectionError, Export, ExportProvider, NegotiatedConnection, Stream, TlsOffer,
    memory::MemoryPool, negotiation::negotiate_session, transmission::serve_commands,
};

const NEGOTIATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves any number of connections within one memory limit.
#[derive(Default)]
pub struct Server {
    memory: MemoryPool,
}

impl Server {
    /// Returns `None` if the client aborts.
    pub async fn negotiate_export<S: Stream, P: ExportProvider>(
        socket: S,
        tls: Option<&TlsOffer>,
        provider: &P,
    ) -> Result<Option<NegotiatedConnection<S, P::Export>>, ConnectionError> {
        timeout(NEGOTIATION_TIMEOUT, negotiate_session(socket, tls, provider))
            .await
            .map_err(|_| ConnectionError::NegotiationTimeout(NEGOTIATION_TIMEOUT))?
    }

    /// Returns when the connection has ended. It may run on another thread than the negotiation.
    pub async fn serve_connection(
        &self,
        connection: NegotiatedConnection<impl Stream + 'static, impl Export>,
    ) -> Result<(), ConnectionError> {
        let NegotiatedConnection { stream, session } = connection;
        let window = self.memory.open_window(session.export.get_volume_name());
        serve_commands(Box::new(stream), session, &window).await
    }

    /// Returns the memory that is reserved for outstanding commands.
    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }
}
