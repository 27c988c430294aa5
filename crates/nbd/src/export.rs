//! The interface between the protocol and the storage behind it.

use std::sync::Arc;

use mirrorvol_core::coordinator::IoRequest;
use tokio_rustls::rustls::ServerConnection;

use crate::ReplyQueue;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExportInfo {
    pub size_bytes: u64,
    pub can_multi_conn: bool,
    pub is_read_only: bool,
}

/// Why an export is not available. The client shows the message to its user.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Denied(String),
}

/// One request to an export. A long command becomes several.
#[derive(Debug)]
pub struct Submission {
    /// The argument of `ReplyQueue::complete`.
    pub tag: u64,
    pub request: IoRequest,
    /// This is not the first request of its command.
    pub is_continuation: bool,
    /// Makes a `ReadAllocation` query that selected dirty bitmap. Its clean runs have `is_zero`.
    pub bitmap_index: Option<usize>,
}

/// The exports that one connection can select. Each future may be dropped before it completes.
pub trait ExportProvider: Send + Sync {
    type Export: Export;

    /// Decides after the TLS handshake whether the client may use the exports.
    fn authorize_client(&self, connection: &ServerConnection) -> Result<(), Refusal>;

    fn list_exports(&self) -> impl Future<Output = Result<Arc<[String]>, Refusal>> + Send;

    /// Has no side effect.
    fn describe_export(
        &self,
        name: &str,
    ) -> impl Future<Output = Result<ExportInfo, Refusal>> + Send;

    fn list_dirty_bitmaps(
        &self,
        _name: &str,
    ) -> impl Future<Output = Result<Vec<String>, Refusal>> + Send {
        async { Ok(Vec::new()) }
    }

    /// The export reports each result to `replies`. `Submission::bitmap_index` is an index into
    /// `bitmap_names`. The negotiation continues after a refusal, and ends after a success.
    fn open_export(
        &self,
        name: &str,
        bitmap_names: &[String],
        replies: Arc<ReplyQueue>,
    ) -> impl Future<Output = Result<(ExportInfo, Self::Export), Refusal>> + Send;
}

/// One connection's handle of an export. Dropping it withdraws the requests that have not started.
///
/// A completed write must be durable and visible to every connection: the server answers a flush
/// itself and ignores FUA.
pub trait Export: Send {
    /// The exports of one volume share a memory limit.
    fn get_volume_name(&self) -> &str;

    /// Starts the requests in order and leaves `batch` empty. While it waits, the server reads no
    /// further commands. After `ReplyQueue::close` it may discard them.
    fn submit_batch(&mut self, batch: &mut Vec<Submission>) -> impl Future<Output = ()> + Send;

    /// Calls `ReplyQueue::close` if the client has closed its socket. The server calls this while
    /// it does not read from the socket, and so cannot see the end of the stream.
    fn check_connection(&self);

    /// Called when the server has read `NBD_CMD_DISC`. Earlier requests may be outstanding.
    /// `has_writes` tells whether any of the connection's commands could change data.
    fn note_disconnect_command(&mut self, _has_writes: bool) {}
}
