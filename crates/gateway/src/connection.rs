//! One connection of any frontend, as the owner of its volume sees it.

use std::{
    io,
    mem::MaybeUninit,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use mirrorvol_core::{
    attachment::{ClientConnection, CloseCause, ConnectionId},
    coordinator::{IoError, IoReply},
};
use mirrorvol_session::{ReplySink, is_error_temporary};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
    net::sockopt::set_tcp_keepidle,
};
use tokio::sync::SetOnce;

static NEXT_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, PartialEq)]
pub enum Transport {
    Unix,
    VhostUser,
    Tcp { can_multi_conn: bool },
}

impl Transport {
    pub fn is_unix_socket(self) -> bool {
        matches!(self, Self::Unix | Self::VhostUser)
    }

    /// A lost TCP connection can deliver a write after another connection has overwritten its blocks.
    pub fn can_multi_conn(self, is_read_only: bool) -> bool {
        match self {
            Self::Unix | Self::VhostUser => true,
            Self::Tcp { can_multi_conn } => can_multi_conn && is_read_only,
        }
    }
}

pub struct Connection {
    pub id: ConnectionId,
    /// A duplicate of the descriptor that the frontend uses.
    socket: Arc<OwnedFd>,
    transport: Transport,
    replies: Arc<dyn ReplySink>,
    is_closed: AtomicBool,
    /// The first cause counts: a client also closes a connection that the gateway has closed.
    close_cause: OnceLock<CloseCause>,
    /// Set once the frontend reads no further command. It has a cause if the last was `NBD_CMD_DISC`.
    announced_cause: SetOnce<Option<CloseCause>>,
    /// The client was still connected when the gateway gave it the export.
    has_export: AtomicBool,
}

/// Returns an upper bound on the time since the peer of the TCP `socket` last sent an ACK.
#[expect(unsafe_code, reason = "rustix has no wrapper for TCP_INFO")]
fn read_acknowledgement_age(socket: BorrowedFd) -> io::Result<Duration> {
    /// The kernel measures the age in ticks, which last 10 ms at most.
    const MAX_ERROR: Duration = Duration::from_millis(20);
    let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    let (level, option, buffer) = (libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    if unsafe { libc::getsockopt(socket.as_raw_fd(), level, option, buffer, &mut length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: `info` was zeroed, and all its fields are integers.
    let info = unsafe { info.assume_init() };
    Ok(Duration::from_millis(info.tcpi_last_ack_recv.into()) + MAX_ERROR)
}

impl Connection {
    pub fn new(socket: Arc<OwnedFd>, transport: Transport, replies: Arc<dyn ReplySink>) -> Self {
        let id = ConnectionId(NEXT_ID.fetch_add(1, Ordering::Relaxed));
        let (is_closed, close_cause, announced_cause, has_export) = Default::default();
        Self { id, socket, transport, replies, is_closed, close_cause, announced_cause, has_export }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    /// Makes the kernel send a keepalive probe once the client's host has been silent for a second.
    /// While data is unacknowledged, retransmissions replace it. Returns the age of the last answer.
    pub fn probe_client(&self) -> io::Result<Duration> {
        set_tcp_keepidle(&self.socket, Duration::from_secs(1))?;
        read_acknowledgement_age(self.socket.as_fd())
    }

    pub fn close_if_disconnected(&self) {
        if self.is_disconnected() {
            let reason = "the client closed the connection";
            self.close_connection(reason);
            self.replies.close_session(reason.to_owned());
        }
    }

    pub fn note_export(&self) {
        self.has_export.store(true, Ordering::SeqCst);
    }

    pub fn note_disconnect_command(&self, has_writes: bool) {
        let cause = if has_writes { CloseCause::Client } else { CloseCause::ClientWithoutWrites };
        self.announced_cause.set(Some(cause)).ok();
    }

    /// A hangup is visible before the `NBD_CMD_DISC` that precedes it has been read. That command
    /// decides whether the client's implicit attachment ends.
    fn may_have_unread_disconnect(&self) -> bool {
        !self.announced_cause.initialized() && self.poll_hangup()
    }

    /// Returns once `get_close_cause` is final for a connection that its peer has closed.
    pub async fn wait_for_last_command(&self) {
        if self.may_have_unread_disconnect() {
            self.announced_cause.wait().await;
        }
    }

    fn note_close_cause(&self, cause: CloseCause) {
        self.close_cause.get_or_init(|| cause);
    }

    /// The frontend has stopped serving this connection.
    pub fn note_end(&self, cause: CloseCause) {
        self.note_close_cause(cause);
        self.announced_cause.set(None).ok();
    }

    pub fn get_close_cause(&self) -> CloseCause {
        if !self.has_export.load(Ordering::SeqCst) {
            return CloseCause::ClientWithoutWrites;
        }
        self.announced_cause.get().copied().flatten().unwrap_or_else(|| {
            self.poll_hangup();
            *self.close_cause.get_or_init(|| CloseCause::Gateway)
        })
    }

    fn poll_hangup(&self) -> bool {
        // `poll` always reports `HUP` and `ERR`. A Unix socket's peer that has shut down only its
        // writing side still waits for replies; TCP cannot tell that from a close.
        let events = match self.transport {
            Transport::Unix | Transport::VhostUser => PollFlags::empty(),
            Transport::Tcp { .. } => PollFlags::RDHUP,
        };
        let mut descriptors = [PollFd::new(&self.socket, events)];
        let has_hangup =
            retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))) != Ok(0);
        // Only the announcement shows that a vhost-user guest has no request to resend.
        if has_hangup && self.transport != Transport::VhostUser {
            self.note_close_cause(CloseCause::Hangup);
        }
        has_hangup
    }
}

impl ClientConnection for Connection {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.replies.complete_request(tag, result);
    }

    fn return_request(&self, tag: u64) {
        self.replies.return_request(tag);
    }

    fn repeats_request(&self, error: &IoError) -> bool {
        self.transport == Transport::VhostUser && is_error_temporary(error)
    }

    fn is_disconnected(&self) -> bool {
        self.is_closed() || self.poll_hangup()
    }

    fn close_connection(&self, reason: &str) {
        self.note_close_cause(CloseCause::Gateway);
        self.is_closed.store(true, Ordering::SeqCst);
        // Otherwise the server discards commands until the stream ends, or `close_if_disconnected`.
        // A device must leave the guest's queues to its successor at once.
        if self.transport == Transport::VhostUser || !self.may_have_unread_disconnect() {
            self.replies.close_session(reason.to_owned());
        }
    }
}
