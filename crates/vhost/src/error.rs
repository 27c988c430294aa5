//! What ends a connection, and what fails only a request or a queue.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    #[error("socket error: {0}")]
    Io(#[from] io::Error),
    #[error("invalid vhost-user message: {0}")]
    InvalidMessage(String),
    #[error("cannot map the guest's memory: {0}")]
    InvalidMemory(String),
    #[error(transparent)]
    Guest(#[from] GuestError),
    #[error(
        "the guest's memory may be stale, because its migration finished while the source's gateway \
         was down. Its attachment here ends, and this QEMU does not start it: kill this QEMU, and \
         continue the guest at the source, or else boot it again"
    )]
    StaleMemory,
    #[error("{0}")]
    SessionClosed(String),
}

impl DeviceError {
    /// Returns whether the front end closed the connection, which it may do at any time.
    pub fn is_disconnect(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        matches!(self, Self::Io(error)
            if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum GuestError {
    #[error("the address {0:#x} is outside the guest's memory, or misaligned")]
    InvalidAddress(u64),
    #[error("{0}")]
    Malformed(&'static str),
    #[error("the front end has truncated shared memory, or the host has no huge page for it")]
    MemoryLost,
    #[error("the front end's dirty page log does not cover the address {0:#x}")]
    LogTooShort(u64),
}

impl GuestError {
    /// Returns `Err` for a fault of the front end, which ends its connection.
    pub(crate) fn require_recoverable(self) -> Result<Self, Self> {
        match self {
            Self::InvalidAddress(_) | Self::Malformed(_) => Ok(self),
            Self::MemoryLost | Self::LogTooShort(_) => Err(self),
        }
    }
}
