//! The reasons for which the server ends a connection.

use std::{io, time::Duration};

use crate::Refusal;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("socket error: {0}")]
    Io(#[from] io::Error),
    #[error("the negotiation did not finish within {0:?}")]
    NegotiationTimeout(Duration),
    #[error("unknown client flags {0:#x}")]
    UnknownClientFlags(u32),
    #[error("invalid magic number: expected {expected:#x}, got {actual:#x}")]
    InvalidMagic { expected: u64, actual: u64 },
    #[error("the export name is too long")]
    NameTooLong,
    #[error("the client did not use STARTTLS, which this address requires")]
    TlsRequired,
    #[error("the TLS handshake failed: {0}")]
    TlsHandshake(#[source] io::Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{0}")]
    ExportClosed(String),
}

impl ConnectionError {
    /// Returns whether the client closed the connection, which it may do at any time.
    pub fn is_disconnect(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        matches!(self, Self::Io(error)
            if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof))
    }
}
