//! The submission and completion of a session's requests.

use mirrorvol_core::{
    clones::ParentError,
    coordinator::{IoError, IoReply, IoRequest},
};

/// How long a frontend waits for its requests before it withdraws them for a restart, which fails after 1 s.
pub const SUSPENSION_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(400);

pub type FirstAttempt = mirrorvol_core::attachment::FirstAttempt<std::time::Instant>;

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
    /// The only temporary one: the same request can succeed later.
    #[error("{0}")]
    Unavailable(String),
}

/// One request to an export. A long command becomes several.
#[derive(Debug)]
pub struct Submission {
    /// The argument of `ReplySink::complete_request`.
    pub tag: u64,
    pub request: IoRequest,
    /// This is not the first request of its command.
    pub is_continuation: bool,
    /// Makes a `ReadAllocation` query that selected dirty bitmap. Its clean runs have `is_zero`.
    pub bitmap_index: Option<usize>,
    /// Set if the frontend repeats the request. The export decides whether a write runs again.
    pub first_attempt: Option<FirstAttempt>,
}

/// Receives the results of one session, from any thread. No call may block.
pub trait ReplySink: Send + Sync {
    /// Takes exactly one result for each `Submission`.
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>);

    /// Replaces `complete_request` for a withdrawn write that has certainly had no effect.
    fn return_request(&self, tag: u64) {
        self.complete_request(tag, Err(IoError::Timeout));
    }

    /// Ends the session without replies to its outstanding requests.
    fn close_session(&self, reason: String);
}

/// One session's handle of an export. Dropping it withdraws the requests that have not started.
///
/// A completed write must be durable and visible to every session: the frontend answers a flush
/// itself and ignores FUA.
pub trait Export: Send {
    /// The exports of one volume share a memory limit.
    fn get_volume_name(&self) -> &str;

    /// Starts the requests in order and leaves `batch` empty. It waits for the volume's limits. If
    /// the future is dropped, `batch` has the requests that have not started. After
    /// `ReplySink::close_session` it may discard them.
    fn submit_batch(&mut self, batch: &mut Vec<Submission>) -> impl Future<Output = ()> + Send;

    /// Makes each outstanding request fail with `IoError::Timeout` without a further wait. A write
    /// may still take effect, but only before every request that is submitted later, on any gateway.
    fn withdraw_requests(&mut self);

    /// Calls `ReplySink::close_session` if the client has closed its socket. The frontend calls this
    /// while it does not read from the socket, and so cannot see the end of the stream.
    fn check_connection(&self);

    /// Called when the client has announced its end, as with `NBD_CMD_DISC`, and so resends nothing.
    /// Earlier requests may be outstanding. `has_writes` tells whether any of its commands could
    /// change data.
    fn note_disconnect_command(&mut self, _has_writes: bool) {}
}

/// Returns whether the same request can succeed later. A frontend that can wait then repeats it.
pub fn is_error_temporary(error: &IoError) -> bool {
    match error {
        IoError::Timeout
        | IoError::NoSpace
        | IoError::FormerDiskNeeded { .. }
        | IoError::Parent(ParentError::Unavailable(_)) => true,
        IoError::OutOfRange
        | IoError::Corrupt { .. }
        | IoError::ReadFailed { .. }
        | IoError::Superseded
        | IoError::Parent(ParentError::Corrupt | ParentError::Lost(_)) => false,
    }
}
