//! A pipelined client of NBD and of vhost-user-blk.
//!
//! Each call is one request, and any number of calls may run concurrently. Like QEMU, the client
//! can reconnect and resend its outstanding requests, so one write may be applied more than once
//! between its start and its completion. A write that fails has an unknown outcome.

mod connection;
mod handshake;
mod uri;
pub mod vhost_user;

use std::{io, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use mirrorvol_nbd::protocol as nbd;
pub use mirrorvol_nbd::protocol::MAX_PAYLOAD_BYTES;
use tokio::sync::{mpsc, oneshot};

use self::connection::Request;
pub use self::uri::{Address, NbdUri, UriError};

/// Callers wait while this many requests are queued for the socket.
const QUEUE_CAPACITY: usize = 1024;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error("the connection failed: {0}")]
    Connection(Arc<io::Error>),
    #[error("the server refused the export: {0}")]
    Refused(String),
    #[error("the server violated the protocol: {0}")]
    Protocol(&'static str),
    #[error("the server failed the request: {}", io::Error::from_raw_os_error(*errno as i32))]
    Request { errno: u32 },
    #[error("the connection is closed")]
    Closed,
}

impl From<io::Error> for ClientError {
    fn from(error: io::Error) -> Self {
        Self::Connection(Arc::new(error))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub length_bytes: u32,
    pub is_zero: bool,
}

/// Dropping the last clone sends `NBD_CMD_DISC` and closes the connection, without waiting for outstanding requests.
#[derive(Clone)]
pub struct Client {
    requests: mpsc::Sender<Request>,
    size_bytes: u64,
    is_read_only: bool,
    has_allocation_context: bool,
    task: tokio::task::AbortHandle,
}

impl Client {
    /// After a connection is lost, requests wait up to `reconnect_timeout` for a new one. Later
    /// requests fail until an attempt succeeds. With zero, the client never reconnects.
    pub async fn connect(uri: &NbdUri, reconnect_timeout: Duration) -> Result<Self, ClientError> {
        let (requests, receiver) = mpsc::channel(QUEUE_CAPACITY);
        if let Address::VhostUser(path) = &uri.address {
            if !uri.export.is_empty() {
                let reason = "a vhost-user socket cannot select an export: give an NBD address";
                return Err(ClientError::Refused(reason.into()));
            }
            let (guest, channel, size_bytes, is_read_only) =
                vhost_user::Guest::connect(path.clone()).await?;
            let task = tokio::spawn(guest.run_connection(channel, reconnect_timeout, receiver))
                .abort_handle();
            return Ok(Self {
                requests,
                size_bytes,
                is_read_only,
                has_allocation_context: false,
                task,
            });
        }
        let session = handshake::open_session(uri).await?;
        let handshake::NegotiatedStream {
            size_bytes, is_read_only, has_allocation_context, ..
        } = session;
        let task = connection::run_connection(session, uri.clone(), reconnect_timeout, receiver);
        let task = tokio::spawn(task).abort_handle();
        Ok(Self { requests, size_bytes, is_read_only, has_allocation_context, task })
    }

    /// Closes the connection without `NBD_CMD_DISC`.
    pub fn abort_connection(&self) {
        self.task.abort();
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// As of the first connection.
    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub async fn read(&self, offset_bytes: u64, length_bytes: u32) -> Result<Bytes, ClientError> {
        self.send_request(nbd::CMD_READ, offset_bytes, length_bytes, Bytes::new()).await
    }

    /// `data` holds at most [`MAX_PAYLOAD_BYTES`].
    pub async fn write(&self, offset_bytes: u64, data: Bytes) -> Result<(), ClientError> {
        assert!(data.len() <= MAX_PAYLOAD_BYTES as usize, "data has {} bytes", data.len());
        self.send_request(nbd::CMD_WRITE, offset_bytes, data.len() as u32, data).await.map(drop)
    }

    pub async fn write_zeroes(
        &self,
        offset_bytes: u64,
        length_bytes: u32,
    ) -> Result<(), ClientError> {
        self.send_request(nbd::CMD_WRITE_ZEROES, offset_bytes, length_bytes, Bytes::new())
            .await
            .map(drop)
    }

    pub async fn trim(&self, offset_bytes: u64, length_bytes: u32) -> Result<(), ClientError> {
        self.send_request(nbd::CMD_TRIM, offset_bytes, length_bytes, Bytes::new()).await.map(drop)
    }

    pub async fn flush(&self) -> Result<(), ClientError> {
        self.send_request(nbd::CMD_FLUSH, 0, 0, Bytes::new()).await.map(drop)
    }

    /// Describes a non-empty prefix of the range. Without `base:allocation`, all of it is data.
    pub async fn read_allocation(
        &self,
        offset_bytes: u64,
        length_bytes: u32,
    ) -> Result<Vec<Extent>, ClientError> {
        if !self.has_allocation_context {
            return Ok(vec![Extent { length_bytes, is_zero: false }]);
        }
        let mut descriptors = self
            .send_request(nbd::CMD_BLOCK_STATUS, offset_bytes, length_bytes, Bytes::new())
            .await?;
        let mut extents = Vec::new();
        let mut remaining_bytes = length_bytes;
        while descriptors.len() >= 8 && remaining_bytes > 0 {
            // The last extent may end beyond the range.
            let length_bytes = descriptors.get_u32().min(remaining_bytes);
            let is_zero = descriptors.get_u32() & nbd::STATE_ZERO != 0;
            extents.push(Extent { length_bytes, is_zero });
            remaining_bytes -= length_bytes;
        }
        if remaining_bytes == length_bytes {
            return Err(ClientError::Protocol("a block status reply describes no bytes"));
        }
        Ok(extents)
    }

    /// Returns once the server has completed the outstanding requests and closed the connection.
    pub async fn disconnect(&self) {
        // NBD_CMD_DISC has no reply, so this request always ends with the connection.
        let _ = self.send_request(nbd::CMD_DISC, 0, 0, Bytes::new()).await;
    }

    async fn send_request(
        &self,
        command: u16,
        offset_bytes: u64,
        length_bytes: u32,
        payload: Bytes,
    ) -> Result<Bytes, ClientError> {
        let (completion, result) = oneshot::channel();
        let request = Request { command, offset_bytes, length_bytes, payload, completion };
        self.requests.send(request).await.map_err(|_| ClientError::Closed)?;
        result.await.map_err(|_| ClientError::Closed)?
    }
}
