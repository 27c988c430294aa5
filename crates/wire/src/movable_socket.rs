//! A socket that follows its task from thread to thread.
//!
//! A socket that stayed in another thread's epoll set would still work, but each of its events would
//! wake two threads.

use std::{
    io::{self, IoSlice},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpStream, UnixStream},
};

use crate::shard::access_current;

pub trait RegisteredSocket:
    AsyncRead + AsyncWrite + AsFd + Send + Sync + Unpin + Sized + 'static
{
    /// Adds `descriptor` to the epoll set of the calling runtime.
    fn register_descriptor(descriptor: OwnedFd) -> io::Result<Self>;
}

impl RegisteredSocket for UnixStream {
    fn register_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Self::from_std(descriptor.into())
    }
}

impl RegisteredSocket for TcpStream {
    fn register_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Self::from_std(descriptor.into())
    }
}

pub struct MovableSocket<S> {
    socket: S,
    /// The `ThreadState::id` of the thread that used it last, or `None` for a worker.
    thread_id: Option<usize>,
}

impl<S: RegisteredSocket> MovableSocket<S> {
    /// The first use on a shard or an offload thread registers `socket` there.
    pub fn new(socket: S) -> Self {
        Self { socket, thread_id: None }
    }

    /// Returns the socket, after registering it with the calling thread.
    pub(crate) fn get_local(&mut self) -> &mut S {
        let thread_id = access_current(|thread| thread.id);
        if std::mem::replace(&mut self.thread_id, thread_id) != thread_id {
            match self.socket.as_fd().try_clone_to_owned().and_then(S::register_descriptor) {
                Ok(socket) => self.socket = socket,
                Err(error) => tracing::warn!(%error, "cannot move a socket to another thread"),
            }
        }
        &mut self.socket
    }
}

impl<S: AsFd> AsFd for MovableSocket<S> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl<S: RegisteredSocket> AsyncRead for MovableSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(self.get_local()).poll_read(context, buffer)
    }
}

impl<S: RegisteredSocket> AsyncWrite for MovableSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.get_local()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.get_local()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.get_local()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.get_local()).poll_shutdown(context)
    }
}
