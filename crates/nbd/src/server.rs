//! The life of a connection: negotiation, then transmission.

use std::{sync::Arc, time::Duration};

use mirrorvol_session::MemoryPool;
use tokio::time::timeout;

use crate::{
    ConnectionError, Export, ExportProvider, NegotiatedConnection, Stream, Suspension, TlsOffer,
    negotiation::negotiate_session, state::ConnectionState, transmission::serve_commands,
};

const NEGOTIATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves any number of connections within one memory limit.
#[derive(Default)]
pub struct Server {
    memory: Arc<MemoryPool>,
}

impl Server {
    pub fn new(memory: Arc<MemoryPool>) -> Self {
        Self { memory }
    }

    /// Returns `None` if the client aborts. `suspended` is `None` for a new connection, and otherwise
    /// in `Phase::Negotiation`.
    pub async fn negotiate_export<S: Stream, P: ExportProvider>(
        socket: S,
        suspended: Option<ConnectionState>,
        tls: Option<&TlsOffer>,
        provider: &P,
        suspension: &impl Suspension,
    ) -> Result<Option<NegotiatedConnection<S, P::Export>>, ConnectionError> {
        let negotiation = negotiate_session(socket, suspended, tls, provider, suspension);
        timeout(NEGOTIATION_TIMEOUT, negotiation)
            .await
            .map_err(|_| ConnectionError::NegotiationTimeout(NEGOTIATION_TIMEOUT))?
    }

    /// Returns when the connection has ended. It may run on another thread than the negotiation.
    pub async fn serve_connection(
        &self,
        connection: NegotiatedConnection<impl Stream, impl Export>,
        suspension: &impl Suspension,
    ) -> Result<(), ConnectionError> {
        let NegotiatedConnection { stream, session } = connection;
        let window = self.memory.open_window(session.export.get_volume_name());
        serve_commands(stream, session, &window, suspension).await
    }

    /// Returns the memory that is reserved for outstanding commands.
    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }
}
