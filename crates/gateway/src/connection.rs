//! One NBD connection, as the owner of its volume sees it.

use std::{
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use mirrorvol_core::coordinator::{IoError, IoReply};
use mirrorvol_nbd::ReplyQueue;
use mirrorvol_owner::ClientConnection;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Transport {
    Unix,
    Tcp { can_multi_conn: bool },
}

impl Transport {
    pub fn can_multi_conn(self) -> bool {
        self != Self::Tcp { can_multi_conn: false }
    }
}

pub struct Connection {
    /// A duplicate of the descriptor that the NBD server uses.
    socket: Arc<OwnedFd>,
    transport: Transport,
    replies: Arc<ReplyQueue>,
    is_closed: AtomicBool,
}

impl Connection {
    pub fn new(socket: Arc<OwnedFd>, transport: Transport, replies: Arc<ReplyQueue>) -> Self {
        Self { socket, transport, replies, is_closed: AtomicBool::new(false) }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }
}

impl ClientConnection for Connection {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.replies.complete(tag, result);
    }

    fn is_disconnected(&self) -> bool {
        // `poll` always reports `HUP` and `ERR`. A Unix socket's peer that has shut down only its
        // writing side still waits for replies; TCP cannot tell that from a close.
        let events = match self.transport {
            Transport::Unix => PollFlags::empty(),
            Transport::Tcp { .. } => PollFlags::RDHUP,
        };
        let mut descriptors = [PollFd::new(&self.socket, events)];
        self.is_closed()
            || retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))) != Ok(0)
    }

    fn is_exclusive(&self) -> bool {
        !self.transport.can_multi_conn()
    }

    fn close_connection(&self, reason: &str) {
        self.is_closed.store(true, Ordering::SeqCst);
        self.replies.close(reason.to_owned());
    }
}
