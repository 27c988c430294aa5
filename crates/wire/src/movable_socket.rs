//! A socket that follows its task from shard to shard.
//!
//! A socket that stayed in another shard's epoll set would still work, but each of its events would
//! wake two threads.

use std::{
    io::{self, IoSlice},
    os::fd::{AsFd, OwnedFd},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpStream, UnixStream},
};

use crate::balancer::get_current_shard_index;

pub trait RegisteredSocket: AsyncRead + AsyncWrite + AsFd + Send + Unpin + Sized + 'static {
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
    /// The shard that used it last, or `None` before the first.
    shard_index: Option<usize>,
}

impl<S: RegisteredSocket> MovableSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, shard_index: None }
    }

    /// Returns the socket, after registering it with the calling shard.
    pub(crate) fn get_local(&mut self) -> &mut S {
        let shard_index = get_current_shard_index();
        if std::mem::replace(&mut self.shard_index, shard_index) != shard_index {
            match self.socket.as_fd().try_clone_to_owned().and_then(S::register_descriptor) {
                Ok(socket) => self.socket = socket,
                Err(error) => tracing::warn!(%error, "cannot move a socket to another shard"),
            }
        }
        &mut self.socket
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
